"""What a host is, and what it allows, at the moment when it starts or restores a job."""

import pytest

from tests.runtime.test_cgroups import jobs, unit  # noqa: F401
from tidepool.drivers.sandbox import cgroups
from tidepool.drivers.snapshot.platform import this_platform
from tidepool.engine import source
from tidepool.model.errors import TidepoolError


async def test_an_upgraded_host_starts_nothing_as_its_old_release(start, tmp_path, monkeypatch, request):
    request.addfinalizer(this_platform.cache_clear)
    this_platform()
    (tmp_path / "os-release").write_text('# a comment\nID=debian\nVERSION_ID="99"\n')
    monkeypatch.setattr(source, "OS_RELEASE", [tmp_path / "os-release"], raising=False)
    with pytest.raises(TidepoolError, match="release has just changed"):
        await start("true")
    this_platform.cache_clear()  # as before each proof
    assert this_platform().os == "debian-99"
    assert (await (await start("echo x")).finish()).stdout == "x\n"


async def test_a_restores_own_memory_is_not_taken_from_the_jobs(start, jobs, monkeypatch):  # noqa: F811
    """The kernel's side is not tested here."""

    def limit():
        path = max(jobs.glob("*/memory.max"), key=lambda each: each.stat().st_mtime_ns)
        return int(path.read_text())

    at_starts = []
    monkeypatch.setattr(cgroups.JobCgroup, "take", lambda *_: at_starts.append(limit()))
    job = await start("for n in $(seq 50); do sleep 999 & done; touch waiting; wait")
    assert await job.at_move()
    await job.restore(await job.save())
    assert at_starts[1] > at_starts[0] + (50 << 20) and limit() == at_starts[0]
