"""What the rest of the pool does about a campus that is cut off, and about trials that cannot be adopted."""

from math import inf

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_alone import cut_off, on_north, with_a_holder_on_south
from tests.site.test_site_drafts import record
from tests.site.test_site_reboots import reboot
from tests.site.test_site_trials import history
from tidepool.host.core.events import CutOff, Probed
from tidepool.model.job import Cause, Outcome


def known(pool, job, campus="north"):
    return pool.controllers["north-site"].core._campuses[campus].state.jobs[job]


def on_trial_on_south(seconds=100):
    pool, job, south = with_a_holder_on_south(checkpoint_every=None)
    known(pool, job).rest_until = inf  # no more saves
    pool.run(seconds)
    cut_off(pool)
    pool.until(lambda: any(each.machine in south for each in pool.starts(job)))
    pool.run(20)
    return pool, job, next(each for each in pool.starts(job) if each.machine in south)


def test_a_job_with_nothing_saved_runs_on_trial_elsewhere_and_keeps_its_first_instance():
    pool = Pool([*grid("north", 3, 1), *grid("south", 3, 1)])
    south = [each for each in pool.machines.values() if each.desktop.campus == "south"]
    for machine in south:
        machine.lend(False)
    pool.run(5)
    job = pool.submit(replace(LONG, safe_every=0), checkpoint_every=None)
    pool.run(100)
    for machine in south:
        machine.lend(True)
    pool.run(5)
    assert record(pool, job).saved is None
    cut_off(pool)
    pool.until(lambda: len(pool.starts(job)) == 2, 30)
    pool.run(1000)
    pool.heal()
    pool.until(lambda: not pool.starts(job)[1].is_executing)
    pool.finish(job)
    assert record(pool, job).epoch == 1


def test_a_failed_trial_does_not_shorten_the_wait_for_a_cut_off_campus():
    pool, job, trial = on_trial_on_south()
    trial.mishap = "it was killed"
    trial.machine.agent.workers[trial.ticket]._exit(Outcome(Cause.KILLED, 137))
    pool.run(1000)
    assert record(pool, job).epoch == 1


@pytest.mark.parametrize("then_hold", [False, True])
def test_a_request_is_answered_while_its_job_is_on_trial_for_a_cut_off_campus(then_hold):
    pool, job, trial = on_trial_on_south()
    pool.call(lambda core: core.control.save("ada", job, then_hold=then_hold))
    pool.until(lambda: record(pool, job).save_request.has_failed, 20)
    pool.run(5)
    assert (record(pool, job).state == "held", trial.is_executing) == (then_hold, not then_hold)


def test_such_a_trial_leaves_a_drained_host_with_its_work():
    pool, job, trial = on_trial_on_south(200)
    pool.run(100)
    pool.call(lambda core: core.drainer.set(trial.machine.node, True))
    pool.until(lambda: pool.starts(job)[-1] is not trial and pool.starts(job)[-1].is_executing, 60)
    assert not trial.is_executing and len(trial.lines) - len(pool.starts(job)[-1].began_with) < 5


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_trial_leaves_a_host_that_reaches_no_broker(has_ended):
    pool = Pool(grid("north", 5, 1), imitates_snapshots=True)
    job = pool.saved_job(replace(LONG, size=4 * MIB))
    cut_off(pool)
    pool.run(30)
    pool.runner(job).kill()
    pool.until(lambda: len(pool.starts(job)) == 2)
    pool.run(20)
    pool.heal()
    pool.cut([(trial := pool.starts(job)[1]).machine.node], list(pool.brokers))
    pool.jobs_linger = not has_ended
    pool.run(20)
    trial.machine.has_been_broken = True
    trial.machine.agent.tell(CutOff(True))
    pool.until(lambda: record(pool, job).epoch > trial.epoch, 240)
    pool.finish(job)
    assert len(set(trial.lines) - set(pool.oracle.output(record(pool, job)))) < 5
    assert "could not reach any broker" in history(pool, job)[1].ended


def test_no_host_of_a_cut_off_campus_is_called_empty_while_that_has_jobs():
    pool, job = on_north(grid("north", 5, 1))
    idle = next(each for each in pool.machines.values() if each not in (pool.runner(job), *pool.holders(job)))
    cut_off(pool)
    pool.run(20)
    assert not pool.call(lambda core: core.drainer.set(idle.node, True)).is_empty
    pool.heal()
    pool.until(lambda: pool.leader.drainer.views()[0].is_empty)


def test_a_line_that_is_handed_in_does_not_replace_a_trial_that_is_further():
    pool, job, trial = on_trial_on_south(60)
    north = [each for each in pool.machines.values() if each.desktop.campus == "north"]
    known(pool, job).rest_until = 0.0
    pool.controllers["north-site"].core._campuses["north"].state.mark(known(pool, job))
    pool.until(lambda: job in pool.oracle.ahead and pool.oracle.ahead[job].draft, 300)
    for machine in north:
        machine.agent.tell(Probed("It takes no jobs, and keeps its draft."))
    pool.starts(job)[0].machine.kill()
    pool.run(700)
    for machine in (each for each in north if each.agent):
        machine.has_been_broken = True
    pool.heal()
    pool.run(60)
    assert trial.is_executing
    pool.finish(job)
    assert record(pool, job).epoch == trial.epoch


def test_a_new_controller_awaits_a_runner_that_it_never_met_by_the_work_that_is_not_saved():
    pool = Pool(grid("north", 4, 1))
    job = pool.saved_job(checkpoint_every=None)
    known(pool, job).rest_until = inf  # no more saves
    pool.run(3000)
    (runner := pool.runner(job)).pause()
    pool.controllers["north-site"].process.kill()
    pool.controllers["north-site"].start()
    pool.run(200)
    runner.resume()
    pool.run(60)
    assert record(pool, job).epoch == 1 and pool.starts(job)[0].is_executing


def test_a_parked_capture_is_taken_up_though_the_drafts_before_it_are_forgotten():
    pool = Pool(grid("north", 4, 1), imitates_snapshots=True)
    job = pool.saved_job()
    cut_off(pool)
    pool.run(60)
    pool.controllers["north-site"].process.kill()
    (runner := pool.runner(job)).agent.core._shares[job].ahead = None  # as a host of 0.6.0 does not note it
    for machine in pool.machines.values():
        reboot(pool, machine, 30.0)
    pool.run(20)
    pool.heal()
    pool.run(20)
    pool.controllers["north-site"].start()
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert (pool.starts(job)[1].machine, pool.starts(job)[1].began_with) == (
        runner,
        pool.starts(job)[0].lines,
    )


@pytest.mark.parametrize("is_a_crowd", [False, True])
def test_a_cut_off_line_is_awaited_though_its_lost_runner_is_the_first_to_call(is_a_crowd):
    pool, job, _ = with_a_holder_on_south(checkpoint_every=100.0)
    pool.until_saved(job, 200)
    pool.run(80)
    first = pool.runner(job)
    cut_off(pool)
    pool.run(150)
    first.power_off()
    pool.until(lambda: len(pool.starts(job)) == 3)
    pool.run(30)
    far, trial = pool.starts(job)[1:]
    assert far.machine.desktop.campus == "south" and len(far.lines) < len(trial.lines)
    pool.heal()
    pool.cut([name for name in (*pool.machines, "north-site") if name[0] == "n" and name != first.node])
    first.start()
    campus = pool.controllers["south-site"].core._campuses["north"]
    pool.until(lambda: campus.host(first.node).in_touch)
    if is_a_crowd:
        pool.run(0.01)
        campus.begin_grace(campus.state.clock.now + 0.001, is_busy=True)
    pool.run(1)
    pool.heal()
    pool.until(lambda: record(pool, job).epoch > 1, 300)
    assert record(pool, job).epoch == trial.epoch
