"""A new controller dates work by when it was done, and not by when it heard of it."""

from tests.chaos.scripted import Pool
from tests.site.test_site_planned_stops import save, without_a_controller
from tidepool.site.controller import ControllerCore


def dating_error(pool, job):
    saved = pool.oracle.records[job].saved
    return (
        saved.captured_at
        - saved.ran_seconds
        - pool.leader.reports.history("ada", job).instances[0].started_at
    )


def test_a_capture_is_not_dated_by_a_greeting_that_was_held_up(monkeypatch):
    def held_up(core, connection, name, campus, address, hello, *rest):
        connected(core, connection, name, campus, address, old if name == runner.node else hello, *rest)

    pool, connected = Pool(), ControllerCore.host_connected
    runner = pool.runner(job := pool.saved_job())
    [controller] = pool.controllers.values()
    controller.process.kill()
    pool.run(10)
    old = runner.agent.core.hello(1, 0, None, runner.agent.process.now)
    pool.run(20)
    monkeypatch.setattr(ControllerCore, "host_connected", held_up)
    controller.start()
    pool.until_saved(job)
    assert abs(dating_error(pool, job)) < 1


def test_the_last_capture_of_an_instance_that_ended_long_ago_is_as_old():
    pool = Pool()
    job = pool.saved_job(time_limit=100.0, checkpoint_every=1000.0)
    without_a_controller(pool, lambda: pool.run(200))
    pool.until_state(job, "failed")
    assert abs(dating_error(pool, job)) < 1


def test_controllers_that_follow_each_other_do_not_put_a_save_off():
    pool = Pool()
    job = pool.saved_job(checkpoint_every=None)
    pool.until_saved(job)
    for _ in range(140):
        pool.run(15)
        without_a_controller(pool, lambda: None)
    assert pool.status(job).at_risk_seconds < 1900


def test_a_save_that_is_asked_for_just_after_the_start_takes_one_capture():
    pool = Pool(imitates_snapshots=True)
    for _ in range(12):
        job = pool.submit(checkpoint="snapshot", checkpoint_every=3600.0)
        pool.until_state(job, "running")
        assert not save(pool, job).unsaved
        assert pool.status(job).saved_checkpoint == 1
        pool.call(lambda core, job=job: core.control.cancel("ada", job))
