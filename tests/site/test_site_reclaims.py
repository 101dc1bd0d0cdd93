"""A reclaimed host's last capture is awaited only while that is quicker than doing its work again."""

from math import inf

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop, grid
from drills.chaos.peers import Peers
from drills.chaos.process import sleep
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_room import grown
from tidepool.host.core.events import Lending
from tidepool.model.fleet import CampusPlan
from tidepool.model.host_messages import TransferFault


@pytest.mark.parametrize(("unsaved_seconds", "is_saved"), [(10, False), (600, True)])
def test_a_thin_link_carries_a_last_capture_only_if_it_holds_much_work(unsaved_seconds, is_saved):
    runner = Desktop("runner", "north", "north-a", network_rate=100 * MIB)  # which makes no drafts
    plans = (CampusPlan("north", uplink=2 * MIB), CampusPlan("south"))
    pool = Pool((runner, *grid("south", 3, 1)), plans)
    south = [each for each in pool.machines.values() if each.desktop.campus == "south"]
    for machine in south:
        machine.lend(False)
    pool.run(5)
    job = pool.submit(replace(LONG, size=MIB), checkpoint_every=None)
    pool.until_state(job, "running")
    for machine in south:
        machine.lend(True)
    pool.until_saved(job)
    kept = pool.controllers["north-site"].core._campuses["north"].state.jobs[job]
    kept.rest_until = inf  # no more saves
    grown(pool, job, 64)
    pool.run(unsaved_seconds)
    saved = pool.oracle.records[job].checkpoint
    agent = pool.runner(job).agent
    pool.runner(job).is_lent, pool.starts(job)[0].mishap = False, "its host was reclaimed"
    agent.process.run(agent.tell, Lending(False, saves=True))  # `lend` may draw an owner who kills
    kept.rest_until = 0.0
    pool.until(lambda: len(pool.starts(job)) == 2, 200 if is_saved else 30)
    assert (pool.starts(job)[1].origin != saved) == is_saved


def test_a_job_whose_capture_cannot_leave_resumes_on_its_host_once_that_is_lent_again():
    pool = Pool(grid("north", 4, 1), imitates_snapshots=True, first_save_seconds=1000.0)
    job = pool.submit(checkpoint_every=None)
    pool.run(30)
    first = pool.starts(job)[0]
    runner, first.mishap = first.machine, "its host was reclaimed"
    others = [each for each in pool.machines.values() if each is not runner]
    for machine in others:
        machine.lend(False)
    runner.agent.tell(Lending(False))
    pool.run(5)
    runner.lend(True)
    pool.until(lambda: len(pool.starts(job)) == 2, 10)
    assert (pool.starts(job)[1].machine, pool.starts(job)[1].began_with) == (runner, first.lines)
    for machine in others:
        machine.lend(True)
    pool.finish(job)
    pool.until_clean()


@pytest.mark.parametrize("answer", ["a relay", "a later save"])
def test_a_last_capture_is_awaited_though_an_earlier_copy_found_no_way(monkeypatch, answer):
    pool = Pool(grid("north", 4, 2), imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=10.0)
    pool.until_saved(job)
    first, receive, unreached = pool.starts(job)[0], Peers._receive, []
    walled_until = held_until = 0.0

    async def hinder(peers, session):
        if pool.clock.now < walled_until and not (answer == "a relay" and unreached):
            unreached.append(session)
            await sleep(0.5)
            return TransferFault.UNREACHABLE
        while pool.clock.now < held_until and session.is_current:
            await sleep(1.0)
        return await receive(peers, session) if session.is_current else TransferFault.BROKEN

    monkeypatch.setattr(Peers, "_receive", hinder)
    walled_until = pool.clock.now + 15
    if answer == "a later save":
        pool.run(15)
        pool.until_saved(job)
    pool.run(3)
    held_until = pool.clock.now + 45
    agent, first.machine.is_lent, first.mishap = first.machine.agent, False, "its host was reclaimed"
    agent.process.run(agent.tell, Lending(False, saves=True))
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert unreached
    assert pool.starts(job)[1].began_with == first.lines


def test_a_last_capture_that_finds_no_way_at_all_is_not_awaited_for_minutes(monkeypatch):
    pool = Pool(grid("north", 4, 2), imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=10.0)
    pool.until_saved(job)
    pool.run(3)
    first, meet = pool.starts(job)[0], Peers._meet

    async def wall_in(peers, session):
        if session.order.source.name != first.machine.node:
            return await meet(peers, session)
        await sleep(2.0)
        return TransferFault.UNREACHABLE

    monkeypatch.setattr(Peers, "_meet", wall_in)
    agent, first.machine.is_lent, first.mishap = first.machine.agent, False, "its host was reclaimed"
    agent.process.run(agent.tell, Lending(False, saves=True))
    pool.until(lambda: len(pool.starts(job)) == 2, 30)
