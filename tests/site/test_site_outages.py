import pytest
from msgspec.structs import replace

from drills.chaos import rollback
from drills.chaos.layout import Desktop, grid
from drills.chaos.machine import Machine
from tests.chaos.scripted import LONG, Pool
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import Bundle
from tidepool.model.views import Member, Role

TWO_CAMPUSES = (*grid("north", 3, 2), *grid("south", 3, 2))


def servers(pool):
    return [*pool.brokers.values(), *pool.controllers.values()]


def assert_saved_again_and_never_interrupted(pool, jobs):
    pool.until(lambda: pool.leader)
    for job in jobs:
        pool.until_saved(job)
    pool.finish(*jobs)
    assert [pool.status(job).epoch for job in jobs] == [1] * len(jobs)


@pytest.mark.parametrize("outage", ["pause", "kill"])
def test_no_job_restarts_when_the_servers_are_away_for_longer_than_every_timeout(outage):
    pool = Pool(TWO_CAMPUSES)
    jobs = [pool.saved_job() for _ in range(4)]
    for server in servers(pool):
        getattr(server.process, outage)()
    pool.run(700)
    for server in servers(pool):
        server.process.resume() if outage == "pause" else server.start()
    assert_saved_again_and_never_interrupted(pool, jobs)


def test_a_host_that_is_late_to_find_a_new_controller_keeps_its_job():
    pool = Pool()
    job = pool.saved_job()
    controller = pool.controllers["north-site"]
    controller.process.kill()
    pool.cut([pool.runner(job).node])
    controller.start()
    pool.run(25)
    pool.heal()
    assert_saved_again_and_never_interrupted(pool, [job])


def test_only_the_candidate_may_read_the_inputs_even_from_a_new_leader():
    pool, inputs = Pool(), Bundle("0" * 64, 100)
    number = pool.call(lambda core: core.storage.open_inputs("ada", inputs))
    pool.call(lambda core: core.storage.finish_inputs("ada", inputs.digest, number))
    job = pool.submit(inputs=inputs)
    assert pool.run_until(lambda: pool.oracle.runs, 5, step=0.0001)
    for broker in pool.brokers.values():
        broker.process.kill()
        broker.start()
    pool.until(lambda: pool.leader and pool.status(job).state == "running")
    assert len(pool.oracle.runs) == 1
    for other in pool.machines.keys() - {pool.status(job).host}:
        with pytest.raises(TidepoolError, match="named"):
            pool.leader.storage.inputs_for(other, job)


def test_another_controller_takes_a_dead_one_s_campus_and_saves_go_on():
    pool = Pool(TWO_CAMPUSES)
    job = pool.saved_job()
    pool.controllers[f"{pool.status(job).campus}-site"].process.kill(silently=True)
    assert_saved_again_and_never_interrupted(pool, [job])
    assert len(pool.starts(job)) == 1


@pytest.mark.parametrize("moment", range(8))
def test_a_first_save_does_not_wait_for_a_campus_that_lost_the_same_controller(moment):
    pool = Pool((*grid("north", 3, 8), *grid("south", 3, 2)))
    north, south = pool.controllers["north-site"], pool.controllers["south-site"]
    north.process.kill()
    pool.run(8)
    north.start()
    pool.run(8 + moment / 2)  # of the idle hosts' beats
    job = pool.submit(checkpoint_every=1.0)
    pool.until_state(job, "running")
    south.process.kill(silently=True)
    killed_at, campus = pool.clock.now, pool.status(job).campus

    def could_be_saved():
        """Idle hosts miss their controller only at a beat, so how soon this is depends on chance."""
        core = north.core._campuses.get(campus)
        if (
            core is None
            or job not in core.state.jobs
            or not all(lab.in_touch for lab in core.state.fleet.home_labs)
        ):
            return False
        return core.state.jobs[job].save.capture is not None

    pool.until(lambda: pool.status(job).saved_checkpoint or could_be_saved(), 5)
    pool.until(lambda: pool.status(job).saved_checkpoint, 0.6)
    assert pool.clock.now - killed_at < 4


def test_a_crowd_that_reconnects_slowly_is_not_declared_dead():
    pool = Pool(grid("north", 6, 20))
    array = pool.submit(replace(LONG, safe_every=0), array=60)
    pool.until(lambda: pool.status(array).counts == {"running": 60})
    controller = pool.controllers["north-site"]
    controller.process.kill()
    controller.start()
    crowd = list(pool.machines.values())
    for machine in crowd:
        machine.pause(jobs_too=False)
    for machine in crowd:  # for four times as long as a controller usually waits
        machine.resume()
        pool.run(0.2)
    pool.run(15)
    assert sum(run.epoch > 0 for run in pool.oracle.runs.values()) == 60
    assert pool.status(array).counts == {"running": 60}


def test_a_cut_off_campus_keeps_its_jobs_and_commits_when_it_is_back():
    pool = Pool(TWO_CAMPUSES)
    job = pool.saved_job()
    campus = pool.status(job).campus
    pool.cut([node for node in (*pool.machines, *pool.controllers) if node.startswith(campus)])
    pool.run(200)
    assert "out of touch" in pool.status(job).reason
    pool.heal()
    assert_saved_again_and_never_interrupted(pool, [job])
    assert len(pool.starts(job)) == 1


def test_a_campus_that_stays_cut_off_loses_a_job_whose_checkpoint_is_in_reach():
    pool = Pool((*grid("north", 1, 4), *grid("south", 1, 4)), cut_off_seconds=100.0)
    job = pool.saved_job()
    campus = pool.status(job).campus
    pool.cut([node for node in (*pool.machines, *pool.controllers) if node.startswith(campus)])
    pool.run(90)
    assert pool.status(job).campus == campus
    pool.until(lambda: pool.status(job).campus != campus, 30)
    pool.heal()
    pool.finish(job)
    pool.until_clean()


def test_a_trial_that_finishes_elsewhere_does_not_take_a_job_from_a_cut_off_campus():
    pool = Pool((*grid("north", 1, 4), *grid("south", 1, 4)))
    job = pool.saved_job(replace(LONG, steps=40, lingers=False))
    campus = pool.status(job).campus
    pool.cut([node for node in (*pool.machines, *pool.controllers) if node.startswith(campus)])
    pool.run(200)
    assert len(pool.starts(job)) == 2 and pool.status(job).epoch == 1
    pool.heal()
    pool.finish(job)
    assert (pool.status(job).epoch, pool.status(job).campus) == (1, campus)


@pytest.mark.parametrize("moment", range(4))
def test_a_campus_that_is_cut_off_from_its_controller_keeps_a_job_with_little_unsaved_work(moment):
    """Its idle hosts are missed seconds after the runner, and a short trial would be over by then."""
    pool = Pool((*grid("north", 1, 12), *grid("south", 1, 12)))
    job = pool.saved_job(replace(LONG, size=256_000, delta_size=16_000), checkpoint_every=1.0)
    campus = pool.status(job).campus
    pool.run(moment)
    pool.cut([node for node in pool.machines if node.startswith(campus)])
    pool.run(60)
    assert len(pool.starts(job)) == 2
    pool.heal()
    assert_saved_again_and_never_interrupted(pool, [job])


def test_wall_clocks_that_jump_a_month_change_nothing():
    pool = Pool()
    job = pool.saved_job()
    for days in (30, -30):
        pool.wall_errors = {server.name: days * 86_400.0 for server in servers(pool)}
        pool.until_saved(job, 10)
    assert_saved_again_and_never_interrupted(pool, [job])


def test_hosts_that_a_recovered_ledger_lacks_are_taken_back_and_run_jobs():
    pool = Pool(grid("north", 1, 1))
    backup = dict(pool.ledger.pairs)
    late = Desktop("late", "north", "north-b", labels=("late",))
    pool.call(lambda core: core.members.add(Member(late.name, Role.HOST, late.campus, late.lab)))
    pool.machines[late.name] = Machine(pool, late, late.name)
    pool.machines[late.name].start()
    pool.run(10)
    rollback.put_back(pool, backup)
    rollback.expect_halt_and_recover(pool)
    assert pool.reached["the broker halted on an old ledger"]
    pool.run(30)
    pool.finish(pool.submit(labels=("late",)))


def test_a_host_that_is_asked_for_a_copy_that_it_lacks_says_what_it_has(monkeypatch):
    monkeypatch.setattr("tidepool.host.core.share.Share.lost_save", None)  # 0.3.0 gives none back
    monkeypatch.setattr("tidepool.site.controller.ControllerCore.known_saves", lambda *_: ())
    pool = Pool(grid("north", 4, 2))
    job = pool.saved_job()
    pool.run(1)
    backup = dict(pool.ledger.pairs)
    pool.until_saved(job)
    pool.run(1)  # its hosts delete the checkpoint that the backup names, and need not say so
    for machine in (pool.runner(job), *pool.holders(job)):
        machine.lend(False)
    rollback.put_back(pool, backup)
    rollback.expect_halt_and_recover(pool)
    pool.until(lambda: pool.leader)
    pool.until_state(job, "held")


def test_an_old_copy_that_a_recovered_ledger_names_again_is_served():
    pool = Pool(grid("north", 4, 2))
    job = pool.saved_job()
    pool.run(1)
    backup, former = dict(pool.ledger.pairs), pool.holders(job)[0]
    former.kill()
    pool.run(30)
    former.is_lent = False  # so it can only send its copy
    former.start()
    pool.run(30)
    assert former not in pool.holders(job) and former.disk.synced
    rollback.put_back(pool, backup)
    rollback.expect_halt_and_recover(pool)
    pool.until(lambda: pool.leader)
    pool.finish(job)


def controlled(pool, job):
    [campus] = pool.controllers["north-site"].core._campuses.values()
    return campus.state.jobs[job]


@pytest.mark.parametrize("late", ["report", "save"])
@pytest.mark.parametrize("paused", ["controllers", "brokers", "both"])
@pytest.mark.parametrize("clock_error", [0, -600, 600])
def test_a_save_that_waited_for_a_paused_server_keeps_the_time_of_its_safe_point(late, paused, clock_error):
    pool = Pool(grid("north", 3, 2))
    pool.wall_errors["north-site"] = clock_error
    job = pool.saved_job(checkpoint_every=2.0)
    its, runner = controlled(pool, job), pool.runner(job)
    first = its.record.saved
    is_in_flight = {
        "report": lambda: its.pace.ordered and its.pace.ordered[1] == its.record.next_number,
        "save": lambda: its.changing,
    }
    assert pool.run_until(is_in_flight[late], 10, step=0.0001)
    asleep = servers(pool) if paused == "both" else list(getattr(pool, paused).values())
    for server in asleep:
        server.process.pause()
    pool.run(40)
    for server in asleep:
        server.process.resume()
    for _ in range(500):
        pool.run(0.01)
        saved = its.record.saved
        worked = saved.ran_seconds - first.ran_seconds
        assert saved.captured_at - first.captured_at == pytest.approx(worked, abs=1)
    assert saved != first
    assert pool.status(job).at_risk_seconds < 4
    assert pool.runner(job) is runner


def test_a_pause_of_the_runner_soon_stops_counting_as_work_at_risk():
    pool = Pool(grid("north", 3, 2))
    job = pool.saved_job(checkpoint_every=2.0)
    runner = pool.runner(job)
    runner.pause(clock_too=True)
    for server in servers(pool):  # so that nobody takes the job
        server.process.pause()
    pool.run(40)
    runner.resume()
    for server in servers(pool):
        server.process.resume()
    pool.run(8)
    assert pool.status(job).epoch == 1
    assert pool.status(job).at_risk_seconds < 4


@pytest.mark.parametrize(("hosts_in_a_lab", "seconds"), [(4, 330), (1, 100)])
def test_the_first_hosts_back_from_a_long_cut_do_not_take_the_others_jobs(hosts_in_a_lab, seconds):
    pool = Pool(grid("north", 3, hosts_in_a_lab))
    job = pool.saved_job()
    late, others = pool.runner(job), [each.node for each in pool.machines.values()]
    pool.cut(others)
    pool.run(seconds)
    pool.heal()
    pool.cut([late.node])
    pool.run(25)
    pool.heal()
    assert_saved_again_and_never_interrupted(pool, [job])
