"""A snapshot says whether the job can have read from a disk since the last."""

import os

import pytest

from tidepool.drivers.sandbox import machine


@pytest.mark.skipif(not os.path.exists("/proc/self/io"), reason="this kernel counts no process's reads")
async def test_only_a_job_that_has_started_nothing_is_known_not_to_have_read(start, monkeypatch):
    async def reads():
        job.sandbox.set_due(True)
        await job.sandbox.next_event()
        frozen = await job.sandbox.freeze()
        job.sandbox.set_due(False)
        await job.sandbox.resume()
        return frozen.reads

    monkeypatch.setattr(machine, "pid_era", lambda: 0)
    job = await start(python="move(); os.system('true'); move()")
    await job.at_move()
    seen = [await reads()]
    while (latest := await reads()) not in seen:  # it may have met a page that was not cached
        seen.append(latest)
        assert len(seen) < 50
    job.go_on()
    await job.at_move()
    assert await reads() != latest
