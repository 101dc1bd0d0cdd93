"""What is set for an agent, or for its disk, changes no job's answer."""

import os
import resource
import shutil

import pytest

from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.model.errors import TidepoolError
from tidepool.model.job import Cause, Outcome


async def test_a_job_has_neither_the_soft_limits_nor_the_umask_of_its_agent(start):
    limits, umask = resource.getrlimit(resource.RLIMIT_FSIZE), os.umask(0o002)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, limits[1]))
    stack = resource.getrlimit(resource.RLIMIT_STACK)
    resource.setrlimit(resource.RLIMIT_STACK, (4 << 20, stack[1]))
    try:
        job = await start("ulimit -f; ulimit -s; umask")
        await job.finish()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        resource.setrlimit(resource.RLIMIT_STACK, stack)
        os.umask(umask)
    assert job.stdout.split() == ["unlimited", "8192", "0022"]


async def test_a_host_with_a_hard_limit_takes_no_jobs(tmp_path, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (1 << 30, 1 << 30))
    with pytest.raises(TidepoolError, match="RLIMIT_FSIZE"):
        await ProcessRuntime().probe(tmp_path)


async def test_nor_does_one_whose_disk_runs_no_programs(tmp_path, mount):
    with pytest.raises(TidepoolError, match="noexec"):
        await ProcessRuntime().probe(mount(tmp_path / "disk", "-t", "tmpfs", "-o", "noexec", "none"))


@pytest.mark.parametrize(
    "script",
    [r"pdflatex '\documentclass{article}\begin{document}x\end{document}'", "csharp -e 'print(1)'"],
)
async def test_the_hosts_programs_find_their_files_in_etc_and_var(start, script):
    if not shutil.which(script.split()[0], path="/usr/bin"):
        pytest.skip("it is not installed")
    assert await (await start(script)).finish() == Outcome(Cause.EXITED, 0)
