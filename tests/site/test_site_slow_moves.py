"""A job whose last changes are slow to send stops at them, and makes drafts while its whole copy is sent."""

import dataclasses
from math import inf

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import Pool
from tests.site.test_site_drains import drain
from tests.site.test_site_furthest_work import history, reclaim
from tests.site.test_site_futile_work import north
from tests.site.test_site_reboots import HEAVY, reboot
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.job import Cause, Outcome
from tidepool.model.views import ReleaseRequest


def thin_pool():
    thin = tuple(LabPlan(f"north-{lab}", link=MIB) for lab in "abcde")
    return Pool(grid("north", 5, 1), (CampusPlan("north", labs=thin),), imitates_snapshots=True)


def drained(program=HEAVY, **options):
    pool = thin_pool()
    job = pool.saved_job(program, 600, checkpoint_every=None, **options)
    [first] = pool.starts(job)
    drain(pool, first.machine.node)
    return pool, job, first


def until_told_to_stop(pool, job):
    pace = north(pool).state.jobs[job].pace
    assert pool.run_until(lambda: pace.ordered and pace.ordered.stops_for, 600, step=0.001)


@pytest.mark.parametrize("checkpoint", ["snapshot", "exit"])
def test_a_move_over_thin_links_repeats_nothing(checkpoint):
    pool, job, first = drained(checkpoint=checkpoint)
    pool.until(lambda: len(pool.starts(job)) == 2, 900)
    assert pool.starts(job)[1].began_with == first.lines
    pool.finish(job)
    moved = history(pool, job)[0]
    assert (moved.ended, moved.cause) == ("moved off a drained host", None)


@pytest.mark.parametrize("lost", ["next host", "controller", "broker"])
def test_nor_if_something_else_goes_once_it_has_stopped(lost):
    pool, job, first = drained()
    pool.until(lambda: not first.is_executing, 900)
    pool.run(2)
    if lost == "next host":
        pool.machines[north(pool).state.jobs[job].run.next_host.name].power_off()
    else:
        [server] = (pool.controllers if lost == "controller" else pool.brokers).values()
        server.process.kill()
        pool.clock.after(30, server.start)
    pool.until(lambda: len(pool.starts(job)) == 2, 900)
    assert pool.starts(job)[1].began_with == first.lines


def test_a_job_whose_last_snapshot_is_declined_runs_on_under_its_time_limit():
    pool, job, first = drained(time_limit=900.0)
    until_told_to_stop(pool, job)
    first.machine.declines = True
    pool.run(100)
    assert first.is_executing and pool.status(job).state == "running"
    pool.until_state(job, "failed", 900)


def test_no_job_is_stopped_for_a_host_that_cannot_make_a_candidate():
    pool, _, first = drained()
    for machine in pool.machines.values():
        machine.trouble = None if machine is first.machine else Cause.HOST_FAULT
        machine.has_been_broken = True
    pool.run(600)
    assert first.is_executing


def test_an_old_order_stops_no_job():
    pool, job, first = drained()
    until_told_to_stop(pool, job)
    first.machine.declines = True
    pool.run(1)
    pool.controllers["north-site"].process.kill()
    pool.run(30)
    first.machine.declines = False
    pool.run(200)
    assert first.is_executing and first.machine.agent.core._capacity.instances[job].save.proposal


def crossing(size=100 * MIB):
    plans = tuple(CampusPlan(name, uplink=MIB) for name in ("north", "south"))
    pool = Pool([*grid("north", 3, 1), *grid("south", 3, 1)], plans, imitates_snapshots=True)
    job = pool.saved_job(replace(HEAVY, size=size, delta_size=MIB // 16), 600, checkpoint_every=10.0)
    [first] = pool.starts(job)
    for machine in pool.holders(job):
        machine.become(dataclasses.replace(machine.desktop, slots=0))
        machine.kill()
        machine.start()
    pool.run(30)
    drain(pool, first.machine.node)
    pool.until(lambda: pool.status(job).at_risk_seconds > 60, 900)
    return pool, job, first


@pytest.mark.parametrize("then_hold", [False, True])
def test_a_save_or_a_hold_is_met_while_a_copy_crosses_an_uplink(then_hold):
    pool, job, first = crossing()
    done = len(first.lines)
    pool.call(lambda core: core.control.save("ada", job, then_hold=then_hold))
    pool.run(10)
    assert len(pool.oracle.output(pool.oracle.records[job])) >= done


def test_a_job_makes_drafts_while_its_copy_crosses_an_uplink():
    pool, job, first = crossing()
    view = pool.status(job)
    assert view.draft_age_seconds is not None and view.draft_age_seconds < 20
    pool.until(lambda: len(pool.starts(job)) == 2, 900)
    assert len(first.lines) - len(pool.starts(job)[1].began_with) < 5
    assert pool.starts(job)[1].machine.desktop.campus != first.machine.desktop.campus
    pool.finish(job)


@pytest.mark.parametrize(
    ("seconds", "is_released_early"), [(5, False), (30, False), (200, False), (200, True)]
)
def test_a_hold_over_thin_links_repeats_nothing_either(seconds, is_released_early):
    job = (pool := thin_pool()).submit(HEAVY, checkpoint_every=None)
    pool.run(seconds)
    [first] = pool.starts(job)
    pool.call(lambda core: core.control.save("ada", job, then_hold=True))
    if is_released_early:
        pool.until(lambda: not first.is_executing, 600)
    else:
        pool.until_state(job, "held", 600)
        [held] = history(pool, job)
        assert held.ended == "held by its owner" and held.unsaved_seconds < 1
    pool.call(lambda core: core.control.release("ada", job, ReleaseRequest()))
    pool.until(lambda: len(pool.starts(job)) == 2, 600)
    assert pool.starts(job)[1].began_with == first.lines
    pool.finish(job)


@pytest.mark.parametrize("stop", ["hold", "reclaim", "reboot"])
def test_a_last_capture_is_saved_on_drained_holders(stop):
    pool = Pool(grid("north", 3, 1), imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=3600.0)
    [first] = pool.starts(job)
    drain(pool, pool.holders(job)[0].node)
    pool.run(30)
    if stop == "hold":
        pool.call(lambda core: core.control.save("ada", job, then_hold=True))
    elif stop == "reboot":
        reboot(pool, first.machine, 10.0)
    else:
        reclaim(first.machine)
    pool.run(30)
    assert len(pool.oracle.output(pool.oracle.records[job])) >= len(first.lines) - 1


def test_a_job_is_not_stopped_for_a_hold_before_a_save_has_gone_well():
    pool = Pool(grid("north", 6, 1), imitates_snapshots=True)
    job = pool.saved_job(HEAVY, checkpoint_every=3600.0)
    pool.run(10)
    for holder in pool.holders(job):
        holder.pause()
    pool.call(lambda core: core.control.save("ada", job, then_hold=True))
    pool.until_saved(job, 60)


def reboot_in_the_capture_for_a_hold(is_signalled):
    job = (pool := thin_pool()).submit(HEAVY, checkpoint_every=None)
    pool.run(5)
    [first] = pool.starts(job)
    assert not first.machine.desktop.sees_signals
    instance = first.machine.agent.core._capacity.instances[job]
    pool.call(lambda core: core.control.save("ada", job, then_hold=True))
    assert pool.run_until(lambda: instance.stays_stopped, 600, step=0.001) and instance.save.is_capturing
    if is_signalled:
        first.machine.agent.workers[first.ticket].signal(Outcome(Cause.EXITED, 0))
    reboot(pool, first.machine, 20.0)
    assert is_signalled or pool.run_until(lambda: not instance.stays_stopped, 1, step=0.001)
    pool.until_state(job, "held", 600)
    pool.call(lambda core: core.control.release("ada", job, ReleaseRequest()))
    pool.until(lambda: len(pool.starts(job)) == 2, 600)
    pool.finish(job)
    return len(first.lines) - len(pool.starts(job)[1].began_with)


def test_a_reboot_in_the_capture_for_a_hold_repeats_nothing():
    assert reboot_in_the_capture_for_a_hold(is_signalled=False) == 0


def test_that_capture_does_not_count_if_the_job_was_signalled_too():
    assert reboot_in_the_capture_for_a_hold(is_signalled=True) > 10


def slow_hold_of_a_job_that_saves_itself(safe_every):
    pool = thin_pool()
    program = replace(HEAVY, size=4 * MIB, delta_size=4 * MIB, safe_every=safe_every)
    job = pool.submit(program, checkpoint="exit", checkpoint_every=3600.0)
    pool.run(10)
    pool.call(lambda core: core.control.save("ada", job, then_hold=True))
    pool.run(0.5)
    asked = north(pool).state.jobs[job].save.asked
    assert pool.run_until(lambda: asked.stops_since > -inf, 100, step=0.01)
    return pool, job


def test_a_hold_that_is_released_after_its_first_save_stops_nothing():
    pool, job = slow_hold_of_a_job_that_saves_itself(safe_every=12)
    pool.call(lambda core: core.control.release("ada", job, ReleaseRequest()))
    pool.run(60)
    assert [each.is_executing for each in pool.starts(job)] == [True]


def test_a_hold_awaits_a_second_safe_point_no_longer_than_the_work_that_it_would_keep():
    pool, job = slow_hold_of_a_job_that_saves_itself(safe_every=19)
    pool.until_state(job, "held", pool.status(job).at_risk_seconds + 1)
    assert len(pool.starts(job)[0].lines) < 2 * 19
