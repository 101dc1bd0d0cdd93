"""What the README's known issues say of a job's sandbox. Each test asserts the right behaviour."""

import fcntl
import os
import secrets
import subprocess
from pathlib import Path

import pytest

from tidepool import process_tree
from tidepool.drivers.sandbox import autogroups
from tidepool.host.lending.writes import WriteMeter

MIB = 2**20
UNCOLLECTED_WRITER = """
import contextlib, os, signal
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
if not os.fork():
    os.execvp("dd", "dd if=/dev/zero of=out bs=1M count=8".split())
with contextlib.suppress(ChildProcessError):
    os.wait()
os.write(offers := int(os.environ["TIDEPOOL_FD"]), b"x"), os.read(offers, 1)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 509: the first second of a new session")
async def test_a_new_session_of_a_job_gives_way_to_the_owner_at_once(start, monkeypatch):
    if not Path("/proc/self/autogroup").exists():
        pytest.skip("this kernel has no autogroups")
    monkeypatch.setattr(autogroups, "LOOK_SECONDS", 1e9)  # or a look may come just in time, by luck
    job = await start("setsid -w cat /proc/self/autogroup")
    await job.finish()
    assert job.stdout.endswith("nice 19\n")


async def test_the_writes_of_a_child_count_if_its_parent_ignores_sigchld(start, tmp_path):
    meter = WriteMeter(tmp_path, 2**40)
    job = await start(["python3", "-c", UNCOLLECTED_WRITER])
    await job.reach_safe_point()
    meter._count(0)
    assert meter.last_day >= (job.work / "out").stat().st_size == 8 * MIB


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 116: arguments show in ps")
async def test_a_jobs_arguments_are_hidden_on_a_host_that_is_no_service(start):
    if "hidepid" in Path("/proc/mounts").read_text():
        pytest.skip("this machine hides users' processes from each other")
    job = await start(
        ["sh", "-c", "printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD; :", word := secrets.token_hex(8)]
    )
    await job.reach_safe_point()
    stranger = {"user": 12345} if os.geteuid() == 0 else {}
    files = [f"/proc/{pid}/cmdline" for pid in process_tree.tree(job.sandbox._init())]
    seen = subprocess.run(["cat", *files], capture_output=True, cwd="/", **stranger)
    assert word.encode() not in seen.stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="5302: the host's own files are shared")
async def test_a_job_meets_no_other_lock_on_a_file_of_the_host(start):
    with open("/usr/bin/tsort") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        job = await start("flock -n /usr/bin/tsort echo alone")
        await job.finish()
    assert job.stdout == "alone\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="6304: a host's jobs are all one user")
async def test_each_job_has_its_own_allowance_of_pipes_and_watches(start):
    """The kernel counts them by user. To use them up would harm the tests beside this."""
    users = set()
    for job in [await start("printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD") for _ in range(2)]:
        await job.reach_safe_point()
        users.add(process_tree.read_fields(f"/proc/{job.sandbox._init()}/status")["Uid"])
    assert len(users) == 2
