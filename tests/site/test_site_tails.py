"""The slowest saves and restores: what they must not wait for."""

import dataclasses
import itertools
from collections import Counter

import pytest
from msgspec.structs import force_setattr, replace

from drills.chaos.layout import MIB, grid
from drills.chaos.program import Program
from tests.chaos.scripted import LONG, Pool
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.site.copies.holders import Holders
from tidepool.site.copies.naming import MOST_HOLDERS

TINY = replace(LONG, size=256_000, delta_size=16_000)
HEAVY = replace(LONG, size=32 * MIB, delta_size=32 * MIB)


def thin_pool(labs, hosts_per_lab, link):
    desktops = grid("north", labs, hosts_per_lab)
    names = dict.fromkeys(desktop.lab for desktop in desktops)
    return Pool(desktops, (CampusPlan("north", labs=tuple(LabPlan(name, link) for name in names)),))


def submit_array(pool, program: Program, size):
    array = pool.submit(program, array=size)
    return [f"{array}.{task}" for task in range(size)]


def test_a_tiny_job_is_saved_as_often_as_it_asks_in_a_storm():
    pool = thin_pool(3, 8, 10 * MIB)
    tiny = pool.saved_job(replace(TINY, step_seconds=0.25), checkpoint_every=1.0)
    submit_array(pool, HEAVY, 18)
    pool.run(60)
    for _ in range(20):
        pool.until_saved(tiny, 3)


def test_first_copies_are_spread_though_one_lab_has_carried_no_delta():
    pool = thin_pool(5, 8, 50 * MIB)
    first = pool.saved_job(HEAVY)
    pool.until_saved(first)
    jobs = submit_array(pool, HEAVY, 15)
    pool.until(lambda: all(pool.status(job).holders for job in jobs))
    held = Counter(holder.lab for job in jobs for holder in pool.status(job).holders)
    assert len(held) == 5 and max(held.values()) <= 9


def test_a_job_whose_holders_get_work_of_their_own_finds_a_free_one_before_its_next_save():
    pool = Pool(tuple(dataclasses.replace(each, labels=(each.name,)) for each in grid("north", 4, 3)))
    job = pool.saved_job(replace(LONG, safe_every=100), seconds=200, checkpoint_every=100.0)
    saved, holders = pool.status(job).saved_checkpoint, pool.holders(job)
    for holder in holders:
        pool.until_state(pool.submit(replace(LONG, safe_every=0), labels=(holder.node,)), "running")
    pool.until(lambda: set(pool.holders(job)) - set(holders), 10)
    assert pool.status(job).saved_checkpoint == saved


def test_a_tiny_job_does_not_wait_for_a_holder_that_has_not_found_the_new_controller():
    pool = Pool(grid("north", 4, 2))
    job = pool.saved_job(TINY, checkpoint_every=1.0)
    controller = pool.controllers["north-site"]
    controller.process.kill()
    pool.cut([pool.holders(job)[0].node])
    pool.run(1)
    controller.start()
    pool.until_saved(job, 5)


def test_a_runner_lost_with_the_leader_is_tried_elsewhere_as_soon_as_there_is_a_new_one(monkeypatch):
    monkeypatch.setattr("drills.chaos.worker.PREPARE_SECONDS", (0.3,))
    pool = Pool(grid("north", 4, 26))
    job = pool.saved_job()
    runner, (broker,) = pool.runner(job), pool.brokers.values()
    runner.pause()
    broker.process.kill()
    pool.run(3)
    broker.start()
    pool.until(lambda: pool.leader)
    pool.until(lambda: len(pool.starts(job)) == 2, 4)
    assert pool.runner(job) is runner


def test_a_new_controller_counts_the_asked_interval_from_the_last_save():
    pool = Pool(grid("north", 4, 2))
    job = pool.saved_job(TINY, checkpoint_every=15.0)
    pool.until_saved(job, 20)
    controller = pool.controllers["north-site"]
    pool.run(8)
    controller.process.kill()
    controller.start()
    pool.until_saved(job, 11)


@pytest.mark.parametrize("mishap", ["a new controller", "both ends paused"])
def test_a_transfer_for_which_no_link_is_booked_any_more_is_stopped(mishap):
    pool = thin_pool(3, 2, 4 * MIB)
    force_setattr(pool.layout.tuning, "relays", False)  # so that the second hop goes by itself
    job, controller = pool.submit(HEAVY), pool.controllers["north-site"]

    def moving():
        return {each for machine in pool.machines.values() for each in machine.port.sessions}

    pool.until(moving)
    pool.until(lambda: not pool.runner(job).port.sessions)  # one holder relays to the other
    pool.run(1)
    [first] = moving()
    ends = [machine for machine in pool.machines.values() if machine.port.sessions]
    if mishap == "a new controller":
        controller.process.kill()
        controller.start()
    else:
        [campus], now = controller.core._campuses.values(), controller.process.now
        for machine in ends:  # both are missed in one check, so neither is sent the abort
            machine.pause()
            campus.host_silent(campus.host(machine.node), now, now)
        pool.run(6)
        for machine in ends:
            machine.resume()
    pool.until(lambda: first not in moving(), 5)
    pool.until_saved(job, 600)


@pytest.mark.parametrize(("least", "is_quick"), [(5.0, True), (1e9, False)])
def test_a_large_job_that_changes_little_replaces_a_lost_holder_with_a_delta(least, is_quick):
    plans = (CampusPlan("north", host_link=4 * MIB),)
    pool = Pool(grid("north", 5, 1), plans, spare_from_seconds=least, save_cost_seconds=10.0)
    job = pool.saved_job(replace(LONG, size=64 * MIB, delta_size=MIB), checkpoint_every=60.0)
    for _ in range(4):
        pool.until_saved(job)
    lost = pool.holders(job)[0]
    lost.kill()
    pool.run(5)
    assert (len(set(pool.holders(job)) - {lost}) == 2) == is_quick
    lost.start()
    pool.finish(job)
    pool.until_clean()


def test_the_holders_on_record_settle_though_more_have_the_copy_than_fit(monkeypatch):
    pool = Pool(grid("north", 9, 1))
    saved = pool.saved_job(replace(LONG, safe_every=1000), seconds=2000, checkpoint_every=1000.0)
    [campus] = pool.controllers["north-site"].core._campuses.values()
    job, runner = campus.state.jobs[saved], pool.runner(saved).node
    first, *others = (host for host in campus.state.fleet.hosts.values() if host.name != runner)
    turns = itertools.cycle(others)
    monkeypatch.setattr(Holders, "choose", lambda *_: None)
    for host in itertools.islice(turns, len(others)):
        job.save.holders = [first, host]
        campus.state.mark(job)
        pool.run(5)
    assert len(campus.state.holders(job, job.record.checkpoint)) > MOST_HOLDERS
    before, flapping = job.record.version, [host for host in others if host.name not in job.record.holders]
    for holders in [[first, flapping[0]], [first]] * 5:
        job.save.holders = holders
        campus.state.mark(job)
        pool.run(5)
    assert job.record.version == before + 1
