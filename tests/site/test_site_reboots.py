"""Hosts that reboot in good order keep their jobs, and the pool waits for them."""

import dataclasses

import pytest
from msgspec.structs import replace

from drills.chaos.disk import Disk
from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool
from tidepool.host.core.events import CopyDamaged, Going, Lending
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.job import Cause, Outcome
from tidepool.model.site_messages import Claim

HEAVY = replace(LONG, size=32 * MIB, delta_size=32 * MIB)
AS_GOOD = {"erased_seconds_a_gigabyte": 0.0, "erased_copy_seconds": 0.0}  # so that erased labs are used


def new_pool(erased=""):
    labs = tuple(LabPlan(f"north-{letter}", erased=True) for letter in erased)
    plans = (CampusPlan("north", daily_writes=100 * MIB, labs=labs),)
    return Pool(grid("north", 4, 2), plans, imitates_snapshots=True, **AS_GOOD)


def with_an_old_save(pool, **options):
    job = pool.saved_job(HEAVY, checkpoint_every=None, **options)
    pool.until(lambda: pool.status(job).at_risk_seconds > 600 and pool.status(job).draft_age_seconds, 3000)
    return job


def lose_draft(pool, job):
    for machine in pool.machines.values():
        if machine is not pool.runner(job):
            machine.agent.in_memory.pop(key := (job, pool.oracle.records[job].draft), None)
            machine.agent.tell(CopyDamaged(*key))


def reboot(pool, machine, off_seconds=180.0):
    def go_off():
        if machine.desktop.lab in pool.layout.erased:
            machine.replace_disk(Disk())
        machine.power_off()
        pool.clock.after(off_seconds, machine.start)

    machine.stop_agent(Going.REBOOT, lambda: pool.clock.after(0.5, go_off))


def reboot_all(pool, job, runner_is_off_for=200.0):
    runner = pool.runner(job)
    for machine in pool.machines.values():
        reboot(pool, machine, runner_is_off_for if machine is runner else 150.0)
    return runner


def repeated(pool, job, seconds=400):
    """Steps, once it runs for good again."""
    first = pool.starts(job)[0]
    pool.until(lambda: (view := pool.status(job)).state == "running" and view.epoch > first.epoch, seconds)
    pool.run(1)
    return len(first.lines) - len(pool.oracle.runs[pool.oracle.records[job].runner.ticket].began_with)


@pytest.mark.parametrize("loses_controller", [False, True])
def test_a_job_waits_for_its_rebooting_host_though_its_holders_are_back_first(loses_controller):
    job = with_an_old_save(pool := new_pool())
    others = [machine for machine in pool.machines.values() if machine is not pool.runner(job)]
    draft = job, pool.oracle.records[job].draft
    copies = [{*each.disk.written, *{draft} & set(each.agent.in_memory)} for each in others]
    runner = reboot_all(pool, job)
    pool.run(30)
    for controller in pool.controllers.values() if loses_controller else ():
        controller.process.kill()
        controller.start()
    pool.run(160)
    assert pool.status(job).reason_code == "host_restarts"
    assert [set(machine.disk.written) for machine in others] == copies
    assert (repeated(pool, job), pool.runner(job), len(pool.starts(job))) == (0, runner, 2)
    pool.finish(job)
    pool.until_clean()
    assert not runner.disk.notes


def test_a_host_that_reboots_alone_hands_its_job_over():
    job = with_an_old_save(pool := new_pool())
    reboot(pool, runner := pool.runner(job))
    assert repeated(pool, job, 15) == 0 and pool.runner(job) is not runner


def test_a_holder_that_reboots_is_not_replaced_unless_it_stays_away():
    job = with_an_old_save(pool := new_pool())
    first, second = holders = pool.holders(job)
    reboot(pool, first)
    pool.run(170)
    assert pool.holders(job) == holders
    pool.run(20)
    reboot(pool, second, 1e6)
    pool.until(lambda: second not in pool.holders(job), 500)


def test_a_host_that_never_comes_back_is_given_up():
    job = with_an_old_save(pool := new_pool())
    reboot_all(pool, job, 1e6)
    assert repeated(pool, job, 520) > 0


def test_a_job_is_parked_with_no_server_in_reach_and_outranks_a_trial_from_its_older_save():
    job = with_an_old_save(pool := new_pool())
    pool.cut(list(pool.machines))
    pool.run(5)
    runner = reboot_all(pool, job, 175.0)
    pool.run(10)
    for machine in pool.machines.values():  # or the trial would be from that, and soon be further ahead
        machine.disk.written.pop((job, pool.oracle.records[job].draft), None)
        machine.disk.sync()
    pool.heal()
    pool.until(lambda: len(pool.starts(job)) == 2, 170)
    assert (repeated(pool, job), pool.runner(job)) == (0, runner)


@pytest.mark.parametrize("seconds", [1.0, 1.05, 1.1, 1.15, 1.2, 1.3])
def test_a_power_cut_while_a_job_is_parked_loses_nothing_saved(seconds):
    job = (pool := new_pool()).saved_job(HEAVY)
    (runner := pool.runner(job)).stop_agent(Going.RESTART)
    pool.run(seconds)
    runner.power_off()
    saved = len(pool.oracle.output(pool.oracle.records[job]))
    runner.start()
    pool.finish(job)
    assert len(pool.starts(job)[-1].began_with) >= saved


def test_an_erased_host_stays_until_the_others_are_back_to_take_its_job():
    pool = new_pool("a")
    for machine in pool.machines.values():
        machine.lend(machine.desktop.lab == "north-a")
    pool.run(2)
    job = pool.submit(HEAVY, checkpoint_every=None)
    pool.until_state(job, "running")
    for machine in pool.machines.values():
        machine.lend(True)
    pool.run(600)
    assert reboot_all(pool, job).desktop.lab == "north-a"
    assert repeated(pool, job, 200) == 0


def test_no_job_has_both_copies_in_erased_labs_unless_the_pool_has_no_others():
    pool = new_pool("abc")
    for job in [pool.saved_job() for _ in range(6)]:
        assert "north-d" in {each.desktop.lab for each in pool.holders(job)}
    new_pool("abcd").saved_job()


def test_erased_labs_will_do_once_every_other_labs_hosts_are_revoked():
    pool = new_pool("abc")
    for name in ("north-d1", "north-d2"):
        pool.machines[name].is_revoked = True
        pool.call(lambda core, name=name: core.members.revoke(name))
    pool.saved_job()


def test_jobs_and_copies_leave_an_erased_lab_before_a_declared_restart():
    plan = CampusPlan("north", labs=(LabPlan("north-a", erased=True),), restarts_at=500)
    pool = Pool(grid("north", 4, 2), (plan,), evacuate_seconds=200.0, **AS_GOOD)
    jobs = [pool.saved_job(checkpoint_every=60.0) for _ in range(3)]

    def labs():
        return {each.desktop.lab for job in jobs for each in (pool.runner(job), *pool.holders(job))}

    assert labs() & pool.layout.erased
    pool.run(495 - pool.clock.now)
    assert not labs() & pool.layout.erased


def test_a_hand_over_is_not_given_up_for_the_queue_that_it_makes_itself():
    labs = tuple(LabPlan(f"north-{letter}", link=5 * MIB) for letter in "abcd")
    pool = Pool(grid("north", 4, 2), (CampusPlan("north", labs=labs),), imitates_snapshots=True)
    job = pool.saved_job(HEAVY, checkpoint_every=None)
    pool.run(60)
    reboot(pool, runner := pool.runner(job))
    assert repeated(pool, job, 60) == 0 and pool.runner(job) is not runner


def test_a_parked_job_waits_minutes_for_a_busy_vault_to_take_its_output():
    job = (pool := new_pool()).saved_job(HEAVY)
    pool.run(3)
    pool.cut(list(pool.machines), list(pool.brokers))
    runner = reboot_all(pool, job, 20.0)
    pool.run(240)
    pool.heal()
    assert (repeated(pool, job), pool.runner(job)) == (0, runner)


def seeing_signals():
    desktops = tuple(dataclasses.replace(each, sees_signals=True) for each in grid("north", 4, 2))
    return Pool(desktops, (CampusPlan("north", daily_writes=100 * MIB),), imitates_snapshots=True)


@pytest.mark.parametrize("seconds", [-0.1, -0.005, 0.0, 0.5, 1.005, 1.0105, 1.05])
def test_a_reclaim_at_any_moment_of_a_reboot_of_all_repeats_nothing(seconds):
    job = with_an_old_save(pool := seeing_signals())
    runner = pool.runner(job)
    pool.clock.after(1 + seconds, runner._befall, "its host was reclaimed")
    pool.clock.after(1 + seconds, runner.agent.tell, Lending(False))  # `lend` may draw an owner who kills
    pool.run(1)
    reboot_all(pool, job)
    assert repeated(pool, job, 600) == 0
    assert pool.reached["a reclaim found a job stopped for its last capture"] or seconds != 1.0105


def test_a_job_that_ends_as_everything_reboots_does_not_run_again():
    job = with_an_old_save(pool := seeing_signals())
    pool.cut(list(pool.machines))
    runner = reboot_all(pool, job, 100.0)
    runner.agent.workers[pool.starts(job)[0].ticket]._exit(Outcome(Cause.EXITED, 0))
    pool.run(10)
    pool.heal()
    pool.until(lambda: pool.oracle.records[job].state == "succeeded", 400)
    assert pool.oracle.output(pool.oracle.records[job]) == pool.starts(job)[0].lines


def test_hosts_that_are_overdue_are_not_awaited_behind_one_that_stays():
    stays, *others = (pool := new_pool()).machines.values()
    detector = pool.controllers["north-site"].core._campuses["north"].state.detector
    stays.agent.core.may_leave = lambda now, is_heard: False
    reboot(pool, stays)
    pool.run(1)
    for machine in others[:2]:
        reboot(pool, machine, 1e6)
    pool.until(detector.are_many_due)
    pool.until(lambda: not detector.are_many_due(), 500)
    assert stays.agent


@pytest.mark.parametrize("is_back", [True, False])
def test_a_trial_with_the_only_copy_of_much_work_is_awaited_through_a_pause(is_back):
    job = with_an_old_save(pool := new_pool())
    lose_draft(pool, job)
    runner = reboot_all(pool, job)
    pool.until(lambda: len(pool.starts(job)) == 2, 400)
    runner.pause()
    pool.run(40)
    if is_back:
        runner.resume()
        assert repeated(pool, job) == 0
    else:
        pool.until(lambda: len(pool.starts(job)) == 3, 55)


def test_an_end_that_is_parked_after_it_was_saved_unheard_does_not_hold_its_job_up():
    pool = seeing_signals()
    job = pool.submit(replace(LONG, lingers=False, results_seconds=100.0), checkpoint_every=None)
    pool.until(lambda: pool.starts(job))
    assert pool.run_until(lambda: (it := pool.oracle.records[job].saved) and it.end, 60, step=0.0005)
    pool.cut([*pool.brokers, "ledger"])
    pool.run(30)
    (runner := pool.starts(job)[0].machine).stop_agent(Going.REBOOT, lambda: None)
    pool.run(3)
    runner.power_off()
    for machine in pool.machines.values():
        machine.lend(machine is runner)
    pool.heal()
    pool.run(10)
    runner.start()
    pool.until_state(job, "succeeded", 300)


def test_a_parked_job_is_claimed_with_no_write_before():
    job = with_an_old_save(pool := new_pool())
    reboot_all(pool, job)
    pool.run(100)
    changes = []
    pool.on_change = lambda change: changes.append(change.action)
    assert repeated(pool, job) == 0
    assert next(type(each) for each in changes if not getattr(each, "is_remark", False)) is Claim


@pytest.mark.parametrize("trouble", ["no controller", "holders reboot"])
def test_a_job_at_its_time_limit_keeps_its_last_capture_through_a_reboot(trouble):
    pool = new_pool()
    job = pool.saved_job(HEAVY, checkpoint_every=1000.0, time_limit=200.0)
    runner, first = pool.runner(job), pool.starts(job)[0]
    pool.run(150)
    if trouble == "no controller":
        for controller in pool.controllers.values():
            controller.process.kill()
            pool.clock.after(100, controller.start)
    else:
        for machine in (each for each in pool.machines.values() if each is not runner):
            reboot(pool, machine, 100.0)
    pool.run(55)
    reboot(pool, runner, 100.0)
    pool.until(lambda: pool.status(job).state == "failed", 1500)
    assert sum(len(each.lines) - len(each.began_with) for each in pool.starts(job)) < 1.2 * len(first.lines)
    assert pool.oracle.records[job].ran_seconds > 170
