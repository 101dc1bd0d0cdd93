"""What the README's known issues say of a job's sandbox. Each test asserts the right behaviour."""

from pathlib import Path

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 509: the first second of a new session")
async def test_a_new_session_of_a_job_gives_way_to_the_owner_at_once(start):
    if not Path("/proc/self/autogroup").exists():
        pytest.skip("this kernel has no autogroups")
    job = await start("setsid -w cat /proc/self/autogroup")
    await job.finish()
    assert job.stdout.endswith("nice 19\n")
