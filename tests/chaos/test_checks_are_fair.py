"""The checks ask of a pool only what it could know and do, and still all of that."""

import dataclasses
from math import inf

import msgspec
import pytest
from msgspec.structs import replace

from drills.chaos.duties import SOON_SECONDS, Duties, plans_in_force
from drills.chaos.layout import MIB, PLATFORM, Engine, grid
from drills.chaos.users import Users
from drills.chaos.verdict import Broken
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_last_chances import on_a_small_host
from tests.site.test_site_networks import pool_of
from tests.site.test_site_platforms import OTHER, drain, labs, saved_in
from tests.site.test_site_replicas import NORTH, SOUTH, plans, start_on_north
from tidepool.broker.core import Batch
from tidepool.broker.core.schema import Submission, Table
from tidepool.model.fleet import CampusPlan
from tidepool.model.job import Cause
from tidepool.model.views import RerunRequest
from tidepool.site.links.transfers import Transfers


def seconds_until(pool, jobs, is_done):
    """With the pool held to its duties meanwhile."""
    users, began = Users(pool, pool.random), pool.clock.now
    users.owners |= dict.fromkeys(jobs, "ada")
    duties = Duties(pool, users)
    assert pool.run_until(
        lambda: duties.check() or all(is_done(pool.status(job)) for job in jobs), 900, step=2.0
    )
    return pool.clock.now - began


def restores_queue_for_an_uplink(before=lambda: None):
    pool = Pool((*NORTH, *SOUTH), plans(200 * MIB))
    jobs = start_on_north(
        pool, *[replace(LONG, size=96 * MIB, delta_size=96 * MIB)] * 3, checkpoint_every=None
    )
    before()
    for each in NORTH:
        pool.machines[each.name].lend(False)
    for each in NORTH:
        drain(pool, each.name)
    pool.until(lambda: all("on south" in pool.status(job).reason for job in jobs))
    pool.call(lambda core: core.members.apply_plans(plans(4 * MIB)))
    assert plans_in_force(pool).campus("south").uplink == 4 * MIB
    return seconds_until(pool, jobs, lambda view: view.epoch > 1)


def first_saves_queue_for_a_relay(before=lambda: None):
    pool = pool_of(NORTH, (CampusPlan("north", 4 * MIB, 4 * MIB),), closed={each.lab for each in NORTH})
    before()
    jobs = [pool.submit(replace(LONG, size=96 * MIB, delta_size=1000)) for _ in range(4)]
    return seconds_until(pool, jobs, lambda view: view.saved_checkpoint)


@pytest.mark.parametrize("story", [restores_queue_for_an_uplink, first_saves_queue_for_a_relay])
def test_a_full_link_excuses_no_wait(story):
    with pytest.raises(Broken, match=f"for {SOON_SECONDS:.0f} s"):
        story()


@pytest.mark.parametrize("story", [restores_queue_for_an_uplink, first_saves_queue_for_a_relay])
def test_what_queues_for_a_full_link_arrives_as_soon_as_it_can_be_carried(monkeypatch, story):
    monkeypatch.setattr("drills.chaos.duties.SOON_SECONDS", 2 * SOON_SECONDS)
    assert story() > SOON_SECONDS + 10
    with pytest.raises(Broken, match="could have been"):
        story(lambda: monkeypatch.setattr(Transfers, "_ceiling", lambda *_: MIB / 8))


def test_a_job_that_outgrew_its_host_must_be_moved(monkeypatch):
    def story():
        pool, job, roomy = on_a_small_host(240 * MIB)
        pool.run(30)
        for machine in roomy:
            machine.lend(True)
        seconds_until(pool, [job], lambda view: view.saved_checkpoint)

    story()
    monkeypatch.setattr("tidepool.site.reconcile.running.move_from_small_host", lambda *_: None)
    with pytest.raises(Broken, match="could have been moved"):
        story()


def test_a_capture_out_of_turn_is_not_made_twice():
    pool = Pool()
    [run] = pool.starts(pool.saved_job())
    number = pool.oracle._answered[run.job, run.epoch] + 2
    pool.oracle.capturing(run, run.epoch, number, "leaving")
    with pytest.raises(Broken, match="two saves in flight"):
        pool.oracle.capturing(run, run.epoch, number, "leaving")
    with pytest.raises(Broken, match="two saves in flight"):
        pool.oracle.capturing(run, run.epoch, number + 1, "time limit")


def resumed(pool, job):
    pool.call(lambda core: core.exports.ask("ada", job))
    pool.until(lambda: not pool.oracle.records[job].export)
    return pool.call(lambda core: core.admission.rerun("ada", job, RerunRequest(resume=True)).id)


def test_a_child_waits_for_a_parent_that_may_yet_succeed_though_its_rerun_has():
    pool = Pool()
    parent = pool.saved_job()
    child = pool.submit(after=(parent,))
    pool.call(lambda core: core.control.hold("ada", parent))
    pool.until_state(parent, "held")
    pool.finish(resumed(pool, parent))
    pool.run(10)
    assert pool.oracle.lineage.awaited_by(child) == [parent]
    with pytest.raises(Broken, match="started before"):
        pool.oracle.lineage.starting(child)
    pool.call(lambda core: core.control.cancel("ada", parent))
    pool.finish(child)


def test_a_number_that_is_given_out_again_has_its_new_parents():
    pool = Pool()
    parent, number = pool.submit(), pool.submit()
    again = Submission("ada", LONG.spec(after=(parent,)), pool.wall("") + 1)
    pool.oracle.lineage.written(Batch({f"{Table.SUBMISSION}/{number}": msgspec.msgpack.encode(again)}))
    assert pool.oracle.lineage.awaited_by(number) == [parent]


def test_one_job_that_resumes_a_snapshot_may_go_before_another():
    pool = Pool(labs(PLATFORM, OTHER, OTHER))
    pool.oracle.faults_stopped_at = -inf
    job = saved_in(pool, "north-a")
    pool.call(lambda core: core.control.cancel("ada", job))
    reruns = [resumed(pool, job) for _ in range(3)]
    pool.run(30)
    assert [pool.status(each).reason_code for each in reruns[1:]] == ["restore_waits_for_slot"] * 2
    pool.finish(*reruns)


def test_a_host_that_has_never_said_that_it_suits_a_job_need_not_be_awaited():
    broken, proven = grid("north", 2, 1)
    pool = Pool((broken, dataclasses.replace(proven, engine=Engine.UNPROVEN)))
    pool.machines[broken.name].trouble = Cause.CANNOT_START
    pool.machines[proven.name].power_off()
    pool.machines[proven.name].become(proven)
    pool.run(30)
    pool.until_state(pool.submit(checkpoint="snapshot"), "failed")
