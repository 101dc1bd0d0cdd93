"""A job is not blamed for time that it did not run, on the word of one lab, or for a trial."""

import pytest
from msgspec.structs import replace

from drills.chaos.layout import grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_health import endings, lab  # noqa: F401
from tests.site.test_site_hosts import SHORT
from tests.site.test_site_second_tries import STORES
from tidepool.host.core.events import Probed
from tidepool.model.job import Cause, Outcome

# ruff: noqa: F811


@pytest.mark.parametrize("returns", [1, 2])
def test_a_night_with_the_labs_off_is_no_running_time(returns):
    pool = Pool()
    job = pool.saved_job(time_limit=200.0)
    runner = pool.runner(job)
    for machine in pool.machines.values():
        machine.kill()
    for _ in range(returns):
        runner.kill()
        pool.run(300)
        runner.start()
        pool.run(10)
    for machine in pool.machines.values():
        machine.start()
    pool.finish(job)
    assert pool.leader.reports.history("ada", job).instances[0].ran_seconds < 30


def test_the_time_that_a_lost_runner_had_saved_is_counted_and_no_more():
    pool = Pool()
    job = pool.saved_job(time_limit=500.0, checkpoint_every=1000.0)
    pool.run(300)
    saved = pool.oracle.records[job].saved.ran_seconds
    assert 15 < saved < 285  # so that some is kept and some lost
    pool.runner(job).kill()
    pool.run(500 - saved)
    assert pool.status(job).state == "running"
    pool.until_state(job, "failed", 10)


def test_a_broken_lab_fails_no_job_while_the_sound_ones_are_busy(endings):
    pool = Pool((*lab("north-x", 3), *grid("north", 3, 1)))
    broken = [machine for name, machine in pool.machines.items() if name.startswith("north-x")]
    for machine in broken:
        machine.kill()
        endings[machine.node] = Outcome(Cause.EXITED, 1)
    pool.run(10)
    busy = pool.submit(array=3)
    pool.until(lambda: pool.status(busy).counts == {"running": 3})
    for machine in broken:
        machine.start()
    array = pool.submit(SHORT, array=10)
    pool.run(300)
    pool.finish(busy, array)


def move_to_a_broken_host(pool, job, endings):
    epoch, runner = pool.status(job).epoch, pool.runner(job)
    endings.update(dict.fromkeys(pool.machines, Outcome(Cause.EXITED, 1)))
    runner.kill()
    pool.until(lambda: any(run.epoch > epoch for run in pool.starts(job)))
    endings.clear()
    runner.start()


def test_a_job_that_has_run_well_since_gets_another_second_opinion(endings):
    pool = Pool(grid("north", 5, 1))
    job = pool.saved_job()
    for _ in range(2):
        move_to_a_broken_host(pool, job, endings)
        pool.run(60)
    pool.finish(job)


def fail_after(pool, job, seconds):
    pool.run(seconds)
    runner = pool.runner(job)
    runner.has_been_broken = True
    [worker] = runner.agent.workers.values()
    worker._exit(Outcome(Cause.EXITED, 1))
    pool.run(30)


@pytest.mark.parametrize("safe_every", [0, 1])
def test_a_failure_after_ten_minutes_gets_a_second_opinion(safe_every):
    pool = Pool()
    job = pool.submit(replace(LONG, safe_every=safe_every), checkpoint_every=60.0)
    fail_after(pool, job, 700)
    assert pool.status(job).state == "running"


def test_a_late_failure_that_repeats_is_the_jobs_own_and_not_its_time_limit():
    pool = Pool()
    job = pool.submit(replace(LONG, safe_every=0, step_seconds=100), time_limit=6000.0)
    fail_after(pool, job, 4000)
    fail_after(pool, job, 4000)
    assert (pool.status(job).state, pool.status(job).exit_code) == ("failed", 1)
    assert [each.ran_seconds > 3900 for each in pool.leader.reports.history("ada", job).instances] == [
        True
    ] * 2


@pytest.mark.parametrize("code", [1, 127])
def test_a_trial_that_fails_takes_nothing_from_a_paused_runner(endings, code):
    pool = Pool()
    job = pool.saved_job(checkpoint_every=1000.0)
    pool.run(60)
    runner = pool.runner(job)
    endings.update(dict.fromkeys(pool.machines, Outcome(Cause.EXITED, code)))
    runner.pause()
    pool.run(15)
    runner.resume()
    pool.run(10)
    assert len(pool.starts(job)) > 1
    assert (pool.status(job).state, pool.status(job).epoch) == ("running", 1)


def fail_soon_after_each_save(pool, job, seconds, is_broken):
    saved = 0
    for _ in range(2 * seconds):
        pool.run(0.5)
        view = pool.status(job)
        if view.host and view.saved_checkpoint > saved and is_broken(view.host):
            saved = view.saved_checkpoint
            for worker in list(pool.machines[view.host].agent.workers.values()):
                if worker.run.is_executing:
                    worker._exit(Outcome(Cause.EXITED, 1))


@pytest.mark.parametrize("goes_back", [False, True])
def test_a_broken_lab_fails_no_job_that_saves_first(monkeypatch, goes_back):
    if goes_back:  # however often it fails there, that is one lab's word
        monkeypatch.setattr("tidepool.site.services.health.Health.spent_labs", lambda *_: set())
    pool = Pool((*lab("north-x", 3), *grid("north", 3, 1)))
    broken = [machine for name, machine in pool.machines.items() if name.startswith("north-x")]
    for machine in broken:
        machine.kill()
    pool.run(10)
    busy = pool.submit(array=3)
    pool.until(lambda: pool.status(busy).counts == {"running": 3})
    for machine in broken:
        machine.start()
    job = pool.submit(checkpoint_every=1.0)
    fail_soon_after_each_save(pool, job, 60, lambda host: host.startswith("north-x"))
    assert pool.oracle.records[job].faults and pool.status(job).state != "failed"
    assert (len(pool.starts(job)) > 2) is goes_back
    pool.finish(busy, job)


def test_a_job_that_saves_and_then_fails_does_not_go_between_campuses_for_ever():
    pool = Pool(tuple(host for campus in ("north", "south", "west") for host in grid(campus, 1, 1)))
    job = pool.submit(checkpoint_every=1.0)
    fail_soon_after_each_save(pool, job, 200, bool)
    assert pool.status(job).state == "failed"


def test_nor_does_one_that_fails_an_hour_after_each_start():
    pool = Pool(tuple(host for campus in ("north", "south", "west") for host in grid(campus, 1, 1)))
    job = pool.submit(replace(LONG, step_seconds=60), checkpoint_every=60.0)
    for _ in range(2):
        fail_after(pool, job, 3600)
    assert pool.status(job).state == "failed"


def test_nor_does_one_that_is_slow_to_start():
    pool = Pool(tuple(host for campus in ("north", "south", "west") for host in grid(campus, 1, 1)))
    job = pool.submit(replace(LONG, step_seconds=40), checkpoint_every=1.0)
    fail_soon_after_each_save(pool, job, 400, bool)
    assert pool.status(job).state == "failed"


def test_no_second_opinion_is_awaited_for_ever_from_a_lab_that_is_in_use(endings):
    pool = Pool((*lab("north-x", 4), *lab("north-y", 1)))
    for name, machine in pool.machines.items():
        endings[name] = Outcome(Cause.EXITED, 1)
        machine.lend(name.startswith("north-x"))
    pool.run(5)
    pool.until_state(pool.submit(), "failed", 3600)


def probe(pool, trouble):
    machine = pool.machines["north-y0"]
    agent, machine.has_been_broken = machine.agent, True
    agent.process.run(agent.tell, Probed(trouble))


def pool_whose_other_lab_is_unfit(endings, outcome):
    pool = Pool((*lab("north-x", 4), *lab("north-y", 1)))
    endings.update({name: outcome for name in pool.machines if name.startswith("north-x")})
    probe(pool, "no bubblewrap")
    pool.run(5)
    return pool


FAILURES = [Outcome(Cause.EXITED, 1), Outcome(Cause.EXITED, 127), Outcome(Cause.KILLED)]


@pytest.mark.parametrize("outcome", FAILURES)
def test_a_second_opinion_is_awaited_from_a_host_that_has_just_become_unfit(endings, outcome):
    pool = pool_whose_other_lab_is_unfit(endings, outcome)
    job = pool.submit()
    pool.run(400)
    assert pool.status(job).state != "failed"
    probe(pool, "")
    pool.finish(job)


@pytest.mark.parametrize("outcome", FAILURES)
def test_but_not_for_ever_though_it_is_fit_for_a_moment_now_and_then(endings, outcome):
    pool = pool_whose_other_lab_is_unfit(endings, outcome)
    pool.machines["north-y0"].lend(False)
    job = pool.submit()
    for _ in range(12):
        probe(pool, "")
        pool.run(1)
        probe(pool, "no bubblewrap")
        pool.run(99)
    assert pool.status(job).state == "failed"


@pytest.mark.parametrize("outcome", FAILURES)
def test_nor_at_all_from_one_that_has_long_been_unfit(endings, outcome):
    pool = pool_whose_other_lab_is_unfit(endings, outcome)
    pool.run(600)
    pool.until_state(pool.submit(), "failed", 120)


def test_a_controllers_pause_is_no_running_time_of_a_host_that_died_meanwhile():
    pool = Pool()
    job = pool.saved_job(time_limit=200.0)
    [controller] = [server.process for server in pool.controllers.values()]
    controller.pause()
    pool.runner(job).kill()
    pool.run(300)
    controller.resume()
    pool.finish(job)


def test_the_wait_to_hand_in_an_end_is_no_running_time():
    pool = Pool()
    job = pool.saved_job(time_limit=200.0)
    runner = pool.runner(job)
    others = [machine for machine in pool.machines.values() if machine is not runner]
    for machine in others:  # so that its end cannot be saved
        machine.kill()
    pool.cut([runner.node], ["vault", *pool.brokers])
    pool.jobs_linger = False
    pool.until_state(job, "finishing")
    pool.run(300)
    assert pool.status(job).state == "finishing"
    runner.kill()
    pool.heal()
    for machine in others:
        machine.start()
    pool.finish(job)
    assert pool.leader.reports.history("ada", job).instances[0].ran_seconds < 30


def paused_for_a_minute(after=0):
    pool = Pool((*grid("north", 1, 1), *STORES))
    job = pool.saved_job(checkpoint_every=30.0)
    pool.run(after)
    (runner := pool.runner(job)).pause(clock_too=True)
    pool.run(60)
    runner.resume()
    return pool, job, runner


@pytest.mark.parametrize("seconds", [0.02, 3])
def test_a_pause_is_no_running_time_although_its_host_is_lost_soon_after(seconds):
    pool, job, runner = paused_for_a_minute()
    pool.run(seconds)
    runner.kill()
    pool.run(10)
    runner.start()
    pool.finish(job)
    assert pool.leader.reports.history("ada", job).instances[0].ran_seconds < 15


def test_nor_is_it_work_at_risk_after_the_next_save():
    pool, job, _ = paused_for_a_minute()
    pool.until_saved(job)
    assert pool.status(job).at_risk_seconds < 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="8601: the ledger knows nothing of the pause")
def test_nor_before_it():
    pool = Pool((*grid("north", 1, 1), *STORES))
    job = pool.saved_job(checkpoint_every=1000.0, seconds=2000)
    pool.until(lambda: pool.status(job).at_risk_seconds > 25)
    (runner := pool.runner(job)).pause(clock_too=True)
    pool.run(12)
    runner.resume()
    pool.run(2)
    assert pool.status(job).at_risk_seconds < 25 + 2 + 5


def test_nor_after_a_save_that_comes_as_the_host_wakes():
    pool, job, _ = paused_for_a_minute(after=29.5)
    pool.until_saved(job)
    assert pool.status(job).at_risk_seconds < 5
