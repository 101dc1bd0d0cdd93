"""Where saves are hours apart, whatever stops a job on purpose saves it first."""

import pytest
from msgspec.structs import force_setattr, replace

from drills.chaos import worker as workers
from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_replicas import NORTH, SOUTH, plans, start_on_north
from tidepool.host.core import events
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.job import Cause, Outcome
from tidepool.model.views import ReleaseRequest

HEAVY = replace(LONG, size=32 * MIB, delta_size=32 * MIB)


@pytest.fixture
def pool():
    return Pool(grid("north", 4, 2), (CampusPlan("north", daily_writes=100 * MIB),))


def with_an_old_save(pool, program=HEAVY, **options):
    job = pool.saved_job(program, checkpoint_every=None, **options)
    pool.until(lambda: pool.status(job).at_risk_seconds > 900 and pool.status(job).draft_age_seconds, 3000)
    return job


def save(pool, job, **options):
    pool.call(lambda core: core.control.save("ada", job, **options))
    pool.until(lambda: not pool.leader.control.saving("ada", job).pending, 200)
    pool.run(0.5)
    return pool.leader.control.saving("ada", job)


def lost_seconds(pool, job):
    return pool.leader.reports.history("ada", job).instances[0].unsaved_seconds


def test_a_save_on_request_commits_the_output_and_drafts_go_on(pool):
    job = with_an_old_save(pool)
    printed = len(pool.starts(job)[0].lines)
    assert not save(pool, job).unsaved
    assert len(pool.oracle.output(pool.oracle.records[job])) >= printed
    pool.until(lambda: pool.status(job).draft_age_seconds, 3000)
    assert len(pool.starts(job)) == 1


def test_a_hold_of_an_array_loses_seconds_and_outlasts_the_controller(pool):
    array = pool.submit(HEAVY, checkpoint_every=None, array=9)
    pool.run(1500)
    assert pool.status(f"{array}.0").at_risk_seconds > 600
    assert pool.call(lambda core: core.control.save("ada", array, then_hold=True)).jobs == 9
    assert pool.status(f"{array}.0").reason_code == "saving_before_hold"
    assert pool.status(f"{array}.8").state == "held"
    [controller] = pool.controllers.values()
    controller.process.kill()
    controller.start()
    pool.until_state(array, "held")
    assert max(lost_seconds(pool, f"{array}.{task}") for task in range(8)) < 10


def test_a_job_that_offers_no_more_safe_points_is_held_from_its_draft_and_its_owner_is_told(pool):
    job = with_an_old_save(pool)
    force_setattr(pool.starts(job)[0].program, "safe_every", 0)
    pool.run(5)
    draft = pool.oracle.records[job].draft
    assert save(pool, job, then_hold=True).failed == 1
    assert (pool.status(job).state, pool.oracle.records[job].checkpoint) == ("held", draft)


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_job_whose_host_goes_before_the_save_is_held_and_not_restored(pool, is_silent):
    job = with_an_old_save(pool)
    draft = pool.oracle.records[job].draft
    pool.runner(job).kill(silently=is_silent)
    assert save(pool, job, then_hold=True).failed == 1
    assert (pool.status(job).state, pool.oracle.records[job].checkpoint) == ("held", draft)
    assert len(pool.starts(job)) == 1


def in_a_slow_move(pool, monkeypatch, prepare_seconds=1e6):
    job = pool.saved_job(checkpoint_every=None)
    monkeypatch.setattr(workers, "PREPARE_SECONDS", (prepare_seconds,))
    pool.call(lambda core: core.drainer.set(pool.runner(job).node, True))
    pool.run(90)
    assert pool.status(job).at_risk_seconds > 80
    return job


def test_a_hold_calls_off_a_move_and_keeps_the_work_since_it_began(pool, monkeypatch):
    job = in_a_slow_move(pool, monkeypatch)
    assert not save(pool, job, then_hold=True).unsaved
    assert pool.status(job).state == "held"
    assert lost_seconds(pool, job) < 5


@pytest.mark.parametrize(("prepare_seconds", "arrives"), [(1e6, False), (100.0, True)])
def test_a_moving_job_is_called_saved_only_if_it_is(pool, monkeypatch, prepare_seconds, arrives):
    job = in_a_slow_move(pool, monkeypatch, prepare_seconds)
    printed = len(pool.starts(job)[0].lines)
    is_called_saved = not save(pool, job).unsaved
    assert is_called_saved == (len(pool.oracle.output(pool.oracle.records[job])) >= printed)
    assert len(pool.starts(job)) == 1 + arrives


def test_a_job_that_is_being_restored_is_not_called_saved(pool, monkeypatch):
    job = pool.saved_job(checkpoint_every=None)
    monkeypatch.setattr(workers, "PREPARE_SECONDS", (10.0,))
    pool.run(5)
    pool.runner(job).kill()
    pool.until(lambda: pool.status(job).reason.startswith("Being restored"))
    assert save(pool, job).unsaved


def test_a_release_calls_off_a_hold_that_still_waits_but_cannot_raise_its_limits(pool):
    job = with_an_old_save(pool)
    control = pool.leader.control
    control.save("ada", job, then_hold=True)
    with pytest.raises(TidepoolError) as refusal:
        control.release("ada", job, ReleaseRequest(cores=2))
    assert refusal.value.code is Code.CONFLICT
    assert control.release("ada", job).jobs == 1
    pool.until_saved(job)
    pool.run(10)
    assert (pool.status(job).state, len(pool.starts(job))) == ("running", 1)


def test_an_agent_that_is_stopped_has_its_jobs_saved_first(pool):
    job = with_an_old_save(pool)
    pool.until(lambda: pool.status(job).draft_age_seconds > 30, 1000)
    pool.runner(job).stop_agent()
    pool.until(lambda: len(pool.starts(job)) == 2, 15)
    assert lost_seconds(pool, job) < 10


def test_a_job_that_ends_while_its_agent_is_stopping_has_not_succeeded(pool):
    job = with_an_old_save(pool)
    machine = pool.runner(job)
    [worker] = machine.agent.workers.values()
    machine.stop_agent()
    worker.signal(Outcome(Cause.EXITED, 0))
    pool.until(lambda: len(pool.starts(job)) == 2, 15)


@pytest.mark.parametrize("cause", [Cause.EXITED, Cause.KILLED, Cause.MEMORY_LIMIT, Cause.DISK_LIMIT])
def test_after_any_failure_a_job_goes_on_from_its_draft(pool, cause):
    job = with_an_old_save(pool, retries=1)
    draft = pool.oracle.records[job].draft
    [worker] = pool.runner(job).agent.workers.values()
    worker.signal(Outcome(cause, 3 if cause is Cause.EXITED else None))
    pool.until(lambda: pool.status(job).state == "held" or len(pool.starts(job)) == 2)
    assert pool.status(job).saved_checkpoint == draft.number


def test_a_time_limit_loses_under_a_minute(pool):
    job = with_an_old_save(pool, time_limit=3500.0)
    pool.until_state(job, "failed", 3500)
    assert lost_seconds(pool, job) < 60


@pytest.mark.parametrize("asked", [0.2, 60.0])
def test_the_budget_for_writes_does_not_put_off_saves_that_the_owner_asked_for(asked):
    def saves(daily_writes):
        pool = Pool(grid("north", 4, 2), (CampusPlan("north", daily_writes=daily_writes),), link_fill=0.1)
        job = pool.saved_job(HEAVY, checkpoint_every=asked)
        seen = set()
        pool.run_until(lambda: seen.add(pool.status(job).saved_checkpoint), 400)
        return len(seen)

    assert saves(100 * MIB) >= 0.9 * saves(2**50) > 3


def test_the_budget_for_writes_does_not_add_to_the_delay_of_saves_that_a_link_slows():
    def saves(daily_writes):
        hosts = tuple(Desktop(f"h{n}", "north", f"lab{n}", 32, spare_disk=40_000 * MIB) for n in range(4))
        pool = Pool(hosts, (CampusPlan("north", daily_writes=daily_writes),))
        for machine in pool.machines.values():
            machine.kill()
            machine.start()
        pool.run(20)
        job = pool.saved_job(replace(LONG, size=500 * MIB, delta_size=500 * MIB), checkpoint_every=2.0)
        seen = set()
        pool.run_until(lambda: seen.add(pool.status(job).saved_checkpoint), 150, step=1.0)
        return len(seen)

    assert saves(100 * MIB) >= 0.9 * saves(2**50) > 10


@pytest.mark.parametrize(("slots", "asked"), [(24, None), (2, 600.0)], ids=["memory for drafts", "asked"])
def test_a_heavy_job_among_hosts_that_lend_every_core_has_under_a_quarter_of_an_hour_to_redo(slots, asked):
    pool = Pool(tuple(Desktop(f"h{n}", "north", f"lab{n}", slots, spare_disk=40_000 * MIB) for n in range(3)))
    pool.submit(replace(LONG, step_seconds=1000, safe_every=0), array=3 * slots - 1, memory=MIB)
    heavy = replace(LONG, size=2000 * MIB, delta_size=2000 * MIB, step_seconds=10)
    job = pool.saved_job(heavy, 300, checkpoint_every=asked, memory=MIB)
    for _ in range(250):
        pool.run(10)
        assert (pool.status(job).draft_age_seconds or pool.status(job).at_risk_seconds) < 900


def without_a_controller(pool, meanwhile):
    [controller] = pool.controllers.values()
    controller.process.kill()
    meanwhile()
    controller.start()


@pytest.mark.parametrize("returns", [False, True])
def test_a_draft_outlasts_the_loss_of_its_runner_and_controller_together(pool, returns):
    job = with_an_old_save(pool)
    draft, runner = pool.oracle.records[job].draft, pool.runner(job)
    without_a_controller(pool, runner.kill)
    if returns:
        runner.start()
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert pool.starts(job)[1].origin == draft


def test_a_job_that_fails_while_its_controller_is_away_goes_on_from_its_draft(pool):
    job = with_an_old_save(pool, retries=1)
    draft, [worker] = pool.oracle.records[job].draft, pool.runner(job).agent.workers.values()
    without_a_controller(pool, lambda: (worker.signal(Outcome(Cause.EXITED, 3)), pool.run(5)))
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert pool.starts(job)[1].origin.number >= draft.number


def test_the_last_capture_before_a_time_limit_waits_for_a_controller(pool):
    job = with_an_old_save(pool, time_limit=4000.0)
    pool.until(lambda: len(pool.starts(job)[0].lines) > 3800, 4000)
    without_a_controller(pool, lambda: pool.run(220))
    pool.until_state(job, "failed")
    assert pool.oracle.records[job].saved.ran_seconds > 3800


def test_an_agent_that_is_stopped_during_a_move_has_its_job_saved_first(pool, monkeypatch):
    job = in_a_slow_move(pool, monkeypatch)
    pool.runner(job).stop_agent()
    pool.until(lambda: not pool.oracle.records[job].runner, 15)
    assert pool.oracle.records[job].saved.ran_seconds > 90


@pytest.mark.parametrize("waited", [10, 120])
def test_an_agent_that_is_stopped_behind_a_first_replica_has_its_job_saved_first(waited):
    pool = Pool((*NORTH, *SOUTH), plans(2 * MIB))
    [job] = start_on_north(pool, replace(LONG, size=100 * MIB, delta_size=1000), checkpoint_every=None)
    campus = pool.controllers["north-site"].core._campuses["north"]
    pool.until(lambda: campus._reconciler.replicas.puts_off_saves(campus.state.jobs[job]), 600)
    pool.run(waited)
    pool.runner(job).stop_agent()
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert lost_seconds(pool, job) < 10


def test_the_last_save_before_a_lab_closes_allows_for_the_uplink():
    stores = [Desktop(f"store{n}", "south", f"south-{n}", architecture="none") for n in range(2)]
    north = CampusPlan("north", uplink=MIB, labs=(LabPlan("north-a", closes_at=7200),), daily_writes=10 * MIB)
    pool = Pool((*grid("north", 1, 1), *stores), (north, CampusPlan("south")))
    job = pool.saved_job(HEAVY, 600, checkpoint_every=None)
    pool.run(7200 - pool.clock.now)
    assert pool.status(job).at_risk_seconds < 100


@pytest.mark.parametrize("asked", [None, 20.0])
def test_a_capture_that_waits_for_a_controller_does_not_keep_out_the_last_before_a_time_limit(pool, asked):
    job = pool.saved_job(HEAVY, checkpoint_every=asked, time_limit=2000.0)
    pool.run(1000)
    without_a_controller(pool, lambda: pool.run(1100))
    pool.until_state(job, "failed")
    assert pool.oracle.records[job].saved.ran_seconds > 1950


def test_a_draft_is_saved_before_its_job_leaves_a_host_that_reaches_no_broker(pool):
    job = with_an_old_save(pool)
    draft = pool.oracle.records[job].draft
    pool.cut([pool.runner(job).node], pool.brokers)
    pool.runner(job).has_been_broken = True  # so it may be benched
    pool.runner(job).agent.tell(events.CutOff(True))
    pool.until(lambda: len(pool.starts(job)) == 2, 2000)
    assert pool.starts(job)[1].origin.number >= draft.number


def test_a_draft_is_saved_though_a_holder_has_a_limit_on_writes():
    limited = [Desktop(f"store{n}", "north", f"lab{n}", 0, daily_writes=1000 * MIB) for n in range(2)]
    pool = Pool((*grid("north", 1, 3), *limited), (CampusPlan("north", daily_writes=100 * MIB),))
    job = with_an_old_save(pool)
    draft = pool.oracle.records[job].draft
    pool.runner(job).kill()
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert pool.starts(job)[1].origin == draft


def test_a_new_controller_waits_as_long_for_a_paused_runner(pool):
    job = with_an_old_save(pool)
    force_setattr(pool.starts(job)[0].program, "safe_every", 0)
    save(pool, job)
    pool.run(600)
    without_a_controller(pool, lambda: None)
    pool.run(12)
    (runner := pool.runner(job)).pause()
    pool.run(35)
    runner.resume()
    pool.run(10)
    assert len(pool.starts(job)) == 2 and pool.status(job).epoch == 1


def saved_at_a_closing(before, after, grows_at, closes_at, **runner):
    """Sizes are in MiB, of which its uplink carries one a second."""
    stores = [Desktop(f"store{n}", "south", f"south-{n}", architecture="none") for n in range(2)]
    north, south = CampusPlan("north", uplink=2 * MIB, daily_writes=10 * MIB), CampusPlan("south")
    pool = Pool((Desktop("north-a1", "north", "north-a", **runner), *stores), (north, south))
    program = replace(LONG, size=before * MIB, delta_size=before * MIB)
    job = pool.saved_job(program, grows_at, checkpoint_every=None)
    pool.run(grows_at - pool.clock.now)
    pool.starts(job)[0].program = replace(LONG, size=after * MIB, delta_size=after * MIB)
    closing = replace(north, labs=(LabPlan("north-a", closes_at=closes_at),))
    pool.call(lambda core: core.members.apply_plans((closing, south)))
    pool.run(closes_at - grows_at)
    return pool.oracle.records[job].saved.size / MIB


def test_a_job_that_has_just_grown_is_saved_before_its_lab_closes():
    assert saved_at_a_closing(1, 48, 90, 170) == 48


@pytest.mark.parametrize("runner", [{}, {"network_rate": 100 * MIB}], ids=["with drafts", "without"])
def test_a_job_that_has_grown_by_minutes_of_its_link_is_saved_before_its_lab_closes(runner):
    assert saved_at_a_closing(20, 120, 300, 600, **runner) == 120


def test_a_job_whose_saves_are_slow_is_saved_before_its_lab_closes():
    assert saved_at_a_closing(40, 41, 300, 600) == 41
