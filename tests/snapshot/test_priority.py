"""The engine works at the agent's priority while the job waits for it. The job always gives way."""

from pathlib import Path

import pytest

from tidepool.host.runtime import autogroups


@pytest.mark.skipif(not autogroups.are_used(), reason="this kernel has no autogroups")
async def test_only_the_engine_leaves_the_lowest_priority_and_only_for_a_snapshot(start, monkeypatch):
    def set_nice(pid, nice, once=autogroups.set_nice):
        while not once(pid, nice):  # an ordinary user's turn may go to another test
            pass
        return True

    def nices():
        init, *_, command = job.launch.use.pids()
        return [int(Path(f"/proc/{pid}/autogroup").read_text().split()[-1]) for pid in (init, command)]

    monkeypatch.setattr(autogroups, "set_nice", set_nice)
    job = await start(python="move()", launch={"gives_way": True})
    await job.at_move()
    assert await job.until(lambda: nices() == [19, 19])
    job.sandbox.set_due(True)
    await job.sandbox.next_event()
    assert await job.sandbox.freeze()
    assert nices() == [0, 19]
    job.sandbox.set_due(False)
    await job.sandbox.resume()
    assert await job.until(lambda: nices() == [19, 19])
