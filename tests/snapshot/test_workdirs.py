"""A job that sees its directory at another path than /work."""

import os

import pytest

from tidepool.files.links import Links
from tidepool.model.errors import TidepoolError
from tidepool.model.job import Cause
from tidepool.model.limits import check_spec
from tidepool.model.software_links import SoftwareLink
from tidepool.model.spec import Bundle, JobSpec

HOLDS_FILES = """
import ctypes, mmap, os, time
def state():
    return os.getcwd(), os.listdir(), [(each.inode(), each.stat().st_dev) for each in os.scandir("d")]
def make(name):
    os.write(file := os.open(name, os.O_RDWR | os.O_CREAT), name.encode())
    return file
os.mkdir("d")
deleted, mapped, _ = map(make, ["d/deleted", "d/mapped", "d/kept"])
view = mmap.mmap(mapped, 0); os.close(mapped); os.unlink("d/deleted"); os.unlink("d/mapped")
libc = ctypes.CDLL(None); queue = libc.inotify_init(); libc.inotify_add_watch(queue, b"d/kept", 2)
for turn in range(2):
    os.close(make(f"d/{turn}"))
    before = state()
    open("waiting", "w").close()
    while os.access("waiting", os.F_OK): time.sleep(0.005)
    assert state() == before
open("d/kept", "w").close()
print(os.getcwd(), os.environ["PWD"], os.pread(deleted, 99, 0), view[:], len(os.read(queue, 99)))
"""


@pytest.mark.parametrize("path", ["/home/zoë/my project", "/tmp/a/b", "/work/lab/x"])
async def test_its_files_are_as_they_were_after_restores(start, path):
    job = await start(["python3", "-c", HOLDS_FILES], workdir=path)
    for _ in range(2):
        assert await job.at_move(), job.launch.stderr.read_text()
        await job.restore(await job.save())
        job.go_on()
    result = await job.finish()
    assert result.stdout == f"{path} {path} b'd/deleted' b'd/mapped' 16\n", result


async def test_a_link_that_the_job_left_on_the_way_is_not_followed(start):
    job = await start("touch waiting; sleep 99", workdir="/tmp/a/b")
    await job.at_move()
    saved = await job.save()
    os.rename(saved.directory / "tmp/a", saved.directory / "tmp/c")
    (saved.directory / "tmp/a").symlink_to("c")
    await job.restore(saved)
    assert (await job.finish()).outcome.cause is Cause.CANNOT_START


@pytest.mark.parametrize(
    "path",
    [
        *("/", "x", "/a/../b", "/a/", "/a\n", "/tmp", "/var", "/var/lib", "/usr/x", "/etc/x", "/dev/x"),
        *("/proc/1", "/run/tidepool-host", "/software/x", "/data", "/data/ref/x", "/opt/env/x"),
    ],
)
def test_a_path_that_the_sandbox_needs_is_refused(path):
    software = Bundle("1" * 64, 0, (SoftwareLink("/opt/env", "/software"),))
    with pytest.raises(TidepoolError, match="directory cannot be at"):
        check_spec(JobSpec(("true",), workdir=path, software=software, data={"ref": Bundle("1" * 64, 0)}))


def test_only_a_host_that_knows_the_field_gets_the_job():
    check_spec(spec := JobSpec(("true",), workdir="/data/lab"))
    assert "workdir" in spec.features


@pytest.mark.parametrize(
    ("target", "outside"),
    [(b"/home/a/p/x", None), (b"../p/x", None), (b"../../a/p/x", None), (b"../q", b"/home/a/q")],
)
def test_a_results_link_is_followed_from_that_path(target, outside):
    way = Links({b"link", b"x"}, {b"link": target}.get, b"/home/a/p").way_from(b"link")
    assert (way.outside or None, way.passed[1:]) == (outside, [] if outside else [b"x"])


@pytest.mark.parametrize(("writing", "code"), [(">", 1), (">>", 0)])
async def test_a_log_that_a_new_start_empties_is_noticed_there_too(start, writing, code):
    program = "sh -c '[ -e once ] && exec echo late; : >once; echo early; exit 85'"
    outcome = (await (await start(f"{program} {writing}log", workdir="/home/ada/run")).finish()).outcome
    assert (outcome.exit_code, "emptied 'log'" in outcome.detail) == (code, bool(code))
