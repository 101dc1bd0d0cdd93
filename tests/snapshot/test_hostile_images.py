"""Neither a job nor an image from another host gets more than a new job has."""

# ruff: noqa: E501
import os
import struct

import pytest

from tidepool.model.job import Cause

CONFINED = """import ctypes, glob, resource
libc = ctypes.CDLL(None)
def look():
    status = dict(line.split(":\\t") for line in open("/proc/self/status").read().splitlines() if ":\\t" in line)
    assert not any(int(status["Cap" + name], 16) for name in ("Inh", "Prm", "Eff", "Amb"))
    assert (status["Seccomp"], status["NoNewPrivs"]) == ("2", "1")
    assert resource.getrlimit(resource.RLIMIT_NPROC)[1] < 1100 and resource.getrlimit(resource.RLIMIT_NICE) == (0, 0)
    assert libc.unshare(0x10000000) and libc.ptrace(0x4206, 1, 0, 0) and not os.access("/proc/1/fd", os.R_OK)
    assert not glob.glob("/run/tidepool-host/*/*") and not os.access("/run/tidepool-host/image", os.W_OK)
    assert libc.syscall(252, 1, 0) >> 13 == 3 and sorted(os.listdir("/proc/self/fd")) == list("01237")
    print(os.nice(0), int(open("/proc/self/oom_score_adj").read()) in range(1, 1000))
look(); open("/proc/self/oom_score_adj", "w").write("0"); move(); look()
"""


@pytest.fixture
async def saved(start):
    job = await start(
        python="file = open('x' * 60, 'w'); print(open(file.name).fileno(), end=''); held = open(file.name)\n"
        "file.close(); move(); open('ran', 'w')"
    )
    await job.at_move()
    return job, await job.save()


async def refusal(job, saved):
    (saved.directory / "work/waiting").unlink(missing_ok=True)
    await job.restore(saved)
    outcome = await job.sandbox.next_event()
    assert outcome.cause is Cause.CANNOT_RESTORE
    assert not (job.work / "ran").exists()
    return outcome.detail


async def test_a_job_is_as_confined_after_a_restore_and_as_this_host_wants(start):
    job = await start(python=CONFINED, memory=256 << 20)
    assert await job.at_move(), job.launch.stderr.read_text()
    saved = await job.save()
    await job.restore(type(saved)(**vars(saved) | {"gives_way": True}))
    job.go_on()
    result = await job.finish()
    assert (result.stdout, result.stderr) == (f"{os.nice(0)} True\n19 True\n", "")


async def test_an_image_that_claims_a_capability(saved):
    for core in saved[1].directory.glob(
        "image/core-*.img"
    ):  # the permitted set is field 10 of the credentials
        none = b"\x48\0\x48\0\x50\0\x50\0"
        assert none in core.read_bytes()
        core.write_bytes(core.read_bytes().replace(none, b"\x48\0\x48\0\x50\x02\x50\0"))
    assert "capabilities" in await refusal(*saved)


@pytest.mark.parametrize("path", ["/proc/1/maps", "/proc/1/mem"])
async def test_an_image_that_opens_what_is_process_1s(saved, path):
    files = saved[1].directory / "image/files.img"
    name, mode = b"/work/" + b"x" * 60, b"\x50\xa4\x83\x02"  # field 10, which is 0o100644
    before, after = files.read_bytes().split(name)
    files.write_bytes(
        before
        + b"/proc"
        + path[5:].encode().rjust(len(name) - 5, b"/")
        + after.replace(mode, b"\x50\xa4\x82\x02", 1)
    )
    detail = await refusal(*saved)
    assert "not the job's" in detail or "Permission denied" in detail


@pytest.mark.parametrize("name", ["work", "tmp", "image", "image/pstree.img"])
async def test_a_link_in_the_state_is_not_followed(saved, tmp_path, name):
    (saved[1].directory / name).rename(tmp_path / "elsewhere")
    (saved[1].directory / name).symlink_to(tmp_path / "elsewhere")
    await refusal(*saved)


@pytest.mark.parametrize("name", ["records.json", "host-name", "pstree.img", "files.img", "core-299.img"])
@pytest.mark.parametrize("content", [None, b"[]" + struct.pack("q", -1)], ids=["missing", "damaged"])
async def test_a_damaged_image_never_starts_the_job_afresh(saved, name, content):
    file = saved[1].directory / "image" / name
    file.write_bytes(file.read_bytes()[:8] + content) if content else file.unlink()
    await refusal(*saved)
