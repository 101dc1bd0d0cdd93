"""Waits for inputs, for the vault and for an export have an end."""

import pytest
from msgspec.structs import replace

from drills.chaos import worker
from drills.chaos.layout import MIB, grid
from drills.chaos.program import Program, digest_of
from tests.chaos.scripted import LONG, Pool
from tidepool.host.core import events
from tidepool.model.fleet import CampusPlan
from tidepool.model.spec import Bundle


def upload(pool, size):
    bundle = Bundle(digest_of(size), size)
    pool.call(
        lambda core: core.storage.finish_inputs("ada", bundle.digest, core.storage.open_inputs("ada", bundle))
    )
    return bundle


def cut_from_brokers(pool, machine):
    machine.has_been_broken = True
    pool.cut([machine.node], list(pool.brokers))
    pool.run(20)
    machine.agent.process.run(machine.agent.tell, events.CutOff(True))  # as its watch on the vault does


def the_one_with_a_worker(pool):
    assert pool.run_until(lambda: any(each.agent.workers for each in pool.machines.values()), 5, step=0.002)
    return next(each for each in pool.machines.values() if each.agent.workers)


def test_an_array_does_not_wait_for_a_host_that_cannot_fetch_its_inputs(monkeypatch):
    pool = Pool()
    monkeypatch.setattr(worker, "PREPARE_SECONDS", (1.0,))
    array = pool.submit(Program(steps=3), array=4, inputs=upload(pool, 8 * MIB))
    fetcher = the_one_with_a_worker(pool)
    cut_from_brokers(pool, fetcher)
    pool.until_state(array, "succeeded", 60)
    assert "cannot reach any broker" in pool.host(fetcher.node).reason


@pytest.mark.parametrize("program", [LONG, Program(steps=15, safe_every=0)], ids=["saving", "finishing"])
def test_a_job_leaves_a_host_that_cannot_reach_any_broker(program):
    pool = Pool()
    job = pool.submit(program)
    pool.run(12)
    runner = pool.runner(job)
    cut_from_brokers(pool, runner)
    pool.until(lambda: "cannot reach any broker" in pool.status(job).reason, 5)
    pool.until(lambda: pool.status(job).epoch == 2, 100)
    pool.finish(job)
    assert pool.status(job).retries_used == 0


def test_an_ended_job_leaves_it_although_its_owner_has_returned_and_the_wait_is_no_running_time():
    pool = Pool()
    job = pool.submit(Program(steps=15, safe_every=0), time_limit=40.0)
    pool.run(12)
    runner = pool.runner(job)
    cut_from_brokers(pool, runner)
    pool.until_state(job, "finishing")
    runner.lend(False)
    pool.until_state(job, "succeeded", 150)


def test_no_job_is_moved_because_the_brokers_were_away():
    pool = Pool()
    job = pool.saved_job()
    runner = pool.runner(job)
    pool.cut(list(pool.brokers))
    cut_from_brokers(pool, runner)
    pool.run(95)
    pool.heal()
    pool.run(12)
    runner.agent.process.run(runner.agent.tell, events.CutOff(False))
    pool.until_saved(job)
    pool.run(100)
    assert len(pool.starts(job)) == 1


def test_a_host_that_never_gets_a_job_ready_is_passed_over(monkeypatch):
    pool = Pool()
    with monkeypatch.context() as patch:
        patch.setattr(worker, "PREPARE_SECONDS", (1e6,))
        job = pool.submit()
        pool.run(5)
    pool.until_state(job, "running", 620)


@pytest.mark.parametrize(("before", "after"), [(MIB, 100 * MIB), (100 * MIB, MIB)])
def test_inputs_that_are_on_their_way_follow_a_change_of_the_link(before, after, monkeypatch):
    pool = Pool(grid("north", 1, 1), (CampusPlan("north", host_link=before),))
    monkeypatch.setattr(worker, "PREPARE_SECONDS", (100.0,))
    pool.submit(inputs=upload(pool, 100 * MIB))
    host = the_one_with_a_worker(pool)
    pool.call(lambda core: core.members.apply_plans([CampusPlan("north", host_link=after)]))
    pool.run(10)
    [fetching] = host.agent.workers.values()
    assert after / 4 < fetching._order.input_rate <= after


def test_a_checkpoint_is_exported_by_way_of_a_lent_host_while_its_holders_are_reclaimed():
    pool = Pool(grid("north", 3, 3))
    job = pool.saved_job(replace(LONG, size=MIB))
    pool.call(lambda core: core.control.hold("ada", job))
    pool.run(5)
    for machine in pool.machines.values():
        if any(key[0] == job for key in machine.disk.written):
            machine.lend(False)
    pool.run(5)
    pool.call(lambda core: core.exports.ask("ada", job))
    pool.until(lambda: pool.leader.exports.page("ada", job, None, 1).checkpoints[0].files, 30)


@pytest.mark.parametrize("trouble", ["full", "cut off"])
def test_a_checkpoint_is_exported_by_another_host_than_those_that_cannot(trouble, monkeypatch):
    pool = Pool(grid("north", 3, 3))
    job = pool.saved_job(replace(LONG, size=MIB))
    pool.call(lambda core: core.control.hold("ada", job))
    pool.run(5)
    for machine in pool.machines.values():
        if any(key[0] == job for key in machine.disk.written):
            if trouble == "full":
                monkeypatch.setattr(machine.agent.core, "would_write", lambda size: size > 0)
            else:
                cut_from_brokers(pool, machine)
    pool.run(5)
    pool.call(lambda core: core.exports.ask("ada", job))
    pool.until(lambda: pool.leader.exports.page("ada", job, None, 1).checkpoints[0].files, 60)
