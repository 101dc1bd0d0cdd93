"""The engine works at the agent's priority while the job waits for it. The job always gives way."""

import asyncio
import threading
from pathlib import Path

import pytest

from tidepool.drivers.sandbox import autogroups

pytestmark = pytest.mark.skipif(not autogroups.are_used(), reason="this kernel has no autogroups")


def nices(job):
    init, *_, command = job.launch.use.pids()
    return [int(Path(f"/proc/{pid}/autogroup").read_text().split()[-1]) for pid in (init, command)]


async def freeze(job):
    job.sandbox.set_due(True)
    await job.sandbox.next_event()
    assert await job.sandbox.freeze()


async def test_only_the_engine_leaves_the_lowest_priority_and_only_for_a_snapshot(start):
    job = await start(python="move()", launch={"gives_way": True})
    await job.at_move()
    assert await job.until(lambda: nices(job) == [19, 19])
    await freeze(job)
    assert nices(job) == [0, 19]
    job.sandbox.set_due(False)
    await job.sandbox.resume()
    assert await job.until(lambda: nices(job) == [19, 19])


async def test_a_look_that_began_before_the_snapshot_leaves_the_engine_alone(start, monkeypatch):
    looks, is_frozen = [], threading.Event()

    def slowly(pids, find=autogroups._one_of_each_session):
        looks.append(pids)
        is_frozen.wait(100 if pids else 0)
        return find(pids)

    monkeypatch.setattr(autogroups, "QUICK_SECONDS", 0)
    monkeypatch.setattr(autogroups, "_one_of_each_session", slowly)
    job = await start(python="move()", launch={"gives_way": True})
    await job.at_move()
    assert await job.until(lambda: any(looks))
    await freeze(job)
    before = len(looks)
    is_frozen.set()
    while len(looks) < before + 2:  # so one whole look has followed
        await asyncio.sleep(0.01)
    assert nices(job) == [0, 19]


async def test_a_snapshot_waits_for_its_turn_to_change_a_priority(start, monkeypatch):
    """The kernel gives all ordinary users one turn in 0.1 s."""
    job = await start(python="move()", launch={"gives_way": True})
    await job.at_move()
    assert await job.until(lambda: nices(job) == [19, 19])
    turns, change = iter([False] * 3), autogroups.set_nice
    monkeypatch.setattr(autogroups, "set_nice", lambda *what: next(turns, True) and change(*what))
    await freeze(job)
    assert nices(job) == [0, 19]


async def test_but_not_for_ever(start, monkeypatch):
    job = await start(python="move()", launch={"gives_way": True})
    await job.at_move()
    monkeypatch.setattr(autogroups, "set_nice", lambda *_: False)
    await freeze(job)
