"""Read-only data: in no checkpoint, outside `disk`, and on the holders before a restore needs it."""

import random
import shutil

import pytest

from tidepool.client import JobSpec, TidepoolError
from tidepool.client.inputs import data_sources
from tidepool.client.job_file import JobFile, read_job_file
from tidepool.host.inputs.cache import data_in

MIB = 1 << 20
READER = """
[ -e /tmp/read ] || { cat /data/table.txt; cksum < '/data/my ref/large'; : >/tmp/read; }
! touch '/data/my ref/new' /data/table.txt 2>/dev/null || exit 1
[ $TIDEPOOL_CHECKPOINT != 0 ] || { sleep 0.1; exit 85; }
"""


@pytest.fixture
def job_file(tmp_path):
    (tmp_path / "my ref").mkdir()
    (tmp_path / "my ref" / "large").write_bytes(random.Random(1).randbytes(24 * MIB))
    (tmp_path / "table.txt").write_text("table\n")
    (tmp_path / "read.sh").write_text(READER)
    (tmp_path / "job.toml").write_text(
        'command = ["bash", "read.sh"]\ninputs = ["read.sh"]\ndata = ["my ref/", "table.txt"]\ndisk = "4MB"\n'
    )
    return tmp_path / "job.toml"


def test_data_is_in_no_checkpoint_and_a_restore_needs_neither_runner_nor_vault(up, job_file):
    world = up(labs=['disk = "200MB"'] * 3)  # of which a cache may otherwise take only a tenth
    job = world.submit("--checkpoint=exit", job_file)
    view = world.saved(job)
    copies = world.path.glob("nodes/*/data/copies/**/*")
    assert sum(path.stat().st_blocks * 512 for path in copies if path.is_file()) < 4 * MIB
    world.until(lambda: len(list(world.path.glob("nodes/*/data/work/inputs/*/files/data/large"))) == 3)
    for shelf in world.path.glob("nodes/*/data/vault/users/*/inputs/*"):
        if sum(path.stat().st_size for path in shelf.rglob("*")) > MIB:
            shutil.rmtree(shelf)
    world.local("kill", view.host)
    world.run("wait", job)
    lines = world.run("logs", job).stdout.splitlines()
    assert lines == ["table", lines[1]] * 2 and lines[1].endswith(f" {24 * MIB}")
    assert world.client.fetch(job, world.folder / "results") == []


def test_data_that_no_host_could_take_or_that_leads_out_of_itself_is_refused(up, job_file, tmp_path):
    world = up(labs=['disk = "40MB"'])
    assert "its data takes" in world.run("submit", job_file, check=False).stderr
    (tmp_path / "bundle").mkdir()
    (tmp_path / "bundle" / "data").symlink_to("/usr")
    link = world.client.upload([f"{tmp_path}/bundle/"])
    with pytest.raises(TidepoolError, match="cannot be a name in /data"):
        world.client.submit(JobSpec(("true",), data={"../usr": link}))
    with pytest.raises(TidepoolError, match="not one that"):
        data_in(tmp_path / "bundle")


def test_check_gives_a_job_its_data_and_a_flag_replaces_that_of_the_same_name(tidepool, job_file, tmp_path):
    (tmp_path / "other").mkdir()
    (tmp_path / "other" / "table.txt").write_text("other\n")
    job = read_job_file(job_file).overridden_by(JobFile(data=(f"{tmp_path}/other/table.txt",)))
    assert data_sources(job.data) == {
        "my ref": tmp_path / "my ref",
        "table.txt": tmp_path / "other/table.txt",
    }
    (tmp_path / "read.sh").write_text(
        "[ -e n ] || echo 0 > n; while n=$(cat n); [ $n -lt 9 ]; do cat /data/table.txt || exit\n"
        "echo $((n + 1)) > n; exit 85; done"
    )
    job_file.write_text(f'checkpoint = "exit"\n{job_file.read_text()}')
    assert "resumes properly: 9 lines" in tidepool("check", job_file).stdout


@pytest.mark.parametrize("option", ["--data", "--input"])
def test_small_files_are_not_unpacked_beyond_the_room_that_a_job_has(up, tmp_path, option):
    (samples := tmp_path / "samples").mkdir()
    for number in range(2000):
        (samples / str(number)).write_text("1")
    world = up(labs=1)
    job = world.submit("--disk", "4MB", option, samples, "--", "true")
    view = world.status(job, lambda view: view.is_over or view.state == "held")
    assert "small files" in view.reason
    world.run("release", job, "--disk", "16MB")
    world.run("wait", job)


def test_small_files_of_data_leave_a_job_less_of_its_disk(up, tmp_path):
    (samples := tmp_path / "samples").mkdir()
    for number in range(2000):
        (samples / str(number)).write_text("1")
    world = up(labs=1)
    job = world.submit("--disk", "10MB", "--data", samples, "--", "sh", "-c", "yes | head -c 5M >large")
    assert world.status(job, lambda view: view.is_over or view.state == "held").state == "held"


def test_jobs_on_one_host_share_no_locks_on_their_software_or_data(up, job_file):
    world = up(labs=["slots = 2"])
    flags = ("--software", job_file.with_name("my ref"), "--data", job_file.with_name("table.txt"))
    locks = (
        "--disk=50MB",
        "--memory=100MB",
        "--",
        "flock",
        "-n",
        "/software",
        "flock",
        "-n",
        "/data/table.txt",
    )
    first = world.submit(*flags, *locks, "sh", "-c", "echo locked; sleep 600")
    world.until(lambda: "locked" in world.run("logs", "--live", first).stdout)
    second = world.submit(
        *flags, "--retries=0", *locks[:3], "sh", "-c", f"{' '.join(locks[3:])} true; echo $?"
    )
    world.run("wait", second)
    assert world.run("logs", second).stdout == "0\n"
