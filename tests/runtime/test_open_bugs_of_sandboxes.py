"""What the README's known issues say of a job's sandbox. Each test asserts the right behaviour."""

from pathlib import Path

import pytest

from tidepool.host.runtime import autogroups, usage

MIB = 2**20
UNCOLLECTED_WRITER = """
import contextlib, os, signal
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
if not os.fork():
    os.execvp("dd", "dd if=/dev/zero of=out bs=1M count=8".split())
with contextlib.suppress(ChildProcessError):
    os.wait()
open(os.environ["TIDEPOOL_SAFE_POINT"]).read()
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 509: the first second of a new session")
async def test_a_new_session_of_a_job_gives_way_to_the_owner_at_once(start, monkeypatch):
    if not Path("/proc/self/autogroup").exists():
        pytest.skip("this kernel has no autogroups")
    monkeypatch.setattr(autogroups, "LOOK_SECONDS", 1e9)  # or a look may come just in time, by luck
    job = await start("setsid -w cat /proc/self/autogroup")
    await job.finish()
    assert job.stdout.endswith("nice 19\n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 509: the kernel drops that child's count")
async def test_the_writes_of_a_child_count_if_its_parent_ignores_sigchld(start):
    job = await start(["python3", "-c", UNCOLLECTED_WRITER])
    await job.reach_safe_point()
    assert usage.written(job.launch.use.pids()) >= (job.work / "out").stat().st_size == 8 * MIB
