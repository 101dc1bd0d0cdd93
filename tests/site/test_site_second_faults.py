"""A job's work is kept, and charged, though its controller is new or cut off, or two hosts go in turn."""

import dataclasses

import pytest

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import Pool
from tests.site.test_site_alone import cut_off
from tests.site.test_site_reboots import new_pool, reboot, reboot_all, repeated, with_an_old_save
from tidepool.broker.core.schema import Account


@pytest.mark.parametrize("seconds", [700, 10])
def test_a_controller_that_restarted_before_a_cut_restores_a_lost_job(seconds):
    pool = Pool(grid("north", 5, 2), imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=600.0)
    for controller in pool.controllers.values():
        controller.process.kill()
        controller.start()
    pool.run(seconds)
    cut_off(pool)
    pool.run(60)
    pool.runner(job).power_off()
    pool.until(lambda: len(pool.starts(job)) == 2, 600)


@pytest.mark.parametrize("seconds", [30, 2])
def test_a_job_that_is_parked_early_in_a_cut_repeats_nothing(seconds):
    pool = Pool(grid("north", 5, 2), imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=600.0)
    pool.run(100)
    first = pool.starts(job)[0]
    cut_off(pool)
    pool.run(seconds)
    reboot(pool, first.machine, 20)
    pool.until(lambda: len(pool.starts(job)) == 2, 600)
    assert pool.starts(job)[1].began_with == first.lines


@pytest.mark.parametrize("loses_host", [False, True])
@pytest.mark.parametrize("south", [0, 3], ids=["alone", "with a stand-in"])
def test_work_that_is_kept_from_a_long_cut_is_charged(south, loses_host):
    pool = Pool([*grid("north", 4, 1), *grid("south", south, 1)])
    job = pool.saved_job(campuses=("north",))
    cut_off(pool)
    pool.run(300)
    if loses_host:
        pool.runner(job).power_off()
    pool.run(300)
    pool.heal()
    pool.finish(job)
    pool.run(3)
    report = pool.leader.meter.report(Account("ada", True, 1, 0), None, None)
    [usage], kept = report.users, pool.oracle.records[job].ran_seconds
    assert len(pool.starts(job)[-1].lines) - 1 <= kept <= usage.slot_seconds + 1 < kept + 40
    assert usage.slot_seconds > (590 if loses_host else 600)  # a lost host takes some work with it


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_job_goes_on_from_a_save_that_had_reached_one_holder(is_replaced):
    pool = Pool(grid("north", 4, 1), imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=100.0)
    holders, first = pool.holders(job), pool.starts(job)[0]

    def having_more():
        return [each for each in holders if len(each.disk.written) > 1]

    pool.run(5)
    for thin in holders:
        pool.barriers.rates[thin.node] = MIB / 4
    pool.until(having_more, 200)
    assert len(having_more()) == 1
    first.machine.power_off()
    for controller in pool.controllers.values() if is_replaced else ():
        controller.process.kill()
        controller.start()
    pool.until(lambda: len(pool.starts(job)) == 2, 600)
    assert len(first.lines) - len(pool.starts(job)[1].began_with) < 20


def test_a_job_keeps_its_draft_if_its_host_is_lost_just_after_a_reboot():
    job = with_an_old_save(pool := new_pool())
    runner, draft = pool.runner(job), pool.oracle.records[job].draft
    pool.barriers.rates[runner.node] = MIB / 4
    reboot(pool, runner, 20.0)
    pool.until(lambda: len(pool.starts(job)) == 2)
    pool.run(5)
    runner.power_off()
    pool.until(lambda: len(pool.starts(job)) == 3, 600)
    assert pool.starts(job)[2].origin.number >= draft.number


@pytest.mark.parametrize(("undrafted", "pause"), [(0, 40), (300, 100), (300, 290), (300, 800)])
def test_a_paused_trial_is_awaited_for_as_long_as_the_work_took_that_the_draft_lacks(undrafted, pause):
    job = with_an_old_save(pool := new_pool())
    pool.runner(job).declines = True
    pool.run(undrafted)
    pool.runner(job).declines = False
    at_stake = pool.status(job).draft_age_seconds
    runner = reboot_all(pool, job)
    pool.until(lambda: len(pool.starts(job)) == 2, 400)
    began, trial = pool.clock.now, pool.starts(job)[1]
    runner.pause()
    pool.run(pause)
    runner.resume()
    again = repeated(pool, job)
    lost = len(trial.began_with) + pool.clock.now - began - len(pool.starts(job)[-1].lines)
    assert again == 0 if pause < at_stake else again < at_stake + 2
    assert lost < min(pause, 2 * at_stake) + 5


def test_a_parked_capture_that_waits_for_a_slot_outlives_no_draft_either():
    job = with_an_old_save(pool := new_pool())
    runner, draft = pool.runner(job), pool.oracle.records[job].draft
    pool.barriers.rates[runner.node] = MIB / 4
    reboot(pool, runner, 20.0)
    pool.until(lambda: runner.agent is None)
    runner.become(dataclasses.replace(runner.desktop, slots=0))
    pool.until(lambda: runner.agent and runner.agent.link.is_connected)
    pool.run(10)
    runner.power_off()
    pool.until(lambda: len(pool.starts(job)) == 2, 600)
    assert pool.starts(job)[1].origin.number >= draft.number


def test_a_host_that_reboots_while_its_controller_is_paused_first_tells_the_next():
    pool = Pool([*grid("north", 4, 1), *grid("south", 3, 1)], imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=600.0)
    pool.run(50)
    [first] = pool.starts(job)
    pool.controllers[f"{first.machine.desktop.campus}-site"].process.pause()
    reboot(pool, first.machine)
    assert repeated(pool, job) == 0


def test_a_new_leader_whose_clock_is_then_put_right_charges_nothing_twice():
    pool = Pool(grid("north", 2, 1))  # so it is saved only by its end
    job = pool.submit()
    pool.run(300)
    [(name, broker)] = pool.brokers.items()
    broker.process.kill()
    pool.wall_errors[name] = -200.0
    broker.start()
    pool.run(30)
    pool.wall_errors[name] = 0.0
    pool.finish(job)
    pool.run(3)
    [usage] = pool.leader.meter.report(Account("ada", True, 1, 0), None, None).users
    assert 300 < usage.slot_seconds < pool.clock.now
