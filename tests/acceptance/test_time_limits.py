"""Only the time for which a job could run counts against its limit."""

import time

import pytest


def test_a_pause_of_its_host_is_no_running_time(up):
    world = up(labs=1)
    script = "until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do sleep 0.1; done"
    job = world.submit("--time-limit", "12s", "--", "sh", "-c", script)
    host = world.status(job, lambda view: view.state == "running").host
    world.until(lambda: world.tmp_folders(host))
    world.local("pause", host)
    time.sleep(13)
    world.local("resume", host)
    time.sleep(1)
    world.tell_to_finish(job, host)
    assert world.status(job, lambda view: view.is_over).state == "succeeded"
    assert world.instances(job)[0].ran_seconds < 12


@pytest.mark.parametrize("loss", ["kill", "reclaim"])
def test_neither_is_the_work_that_a_lost_host_took_with_it(up, loss):
    world = up(labs=2)
    job = world.submit("--time-limit", "10s", "--checkpoint", "exit", "--", "sleep", "1000")
    host = world.status(job, lambda view: view.state == "running").host
    time.sleep(3)
    world.local(loss, host) if loss == "kill" else world.run("host", loss, world.node(host))
    assert world.status(job, lambda view: view.is_over).reason_code == "time_limit"
    lost, last = world.instances(job)
    assert lost.ran_seconds > 0 and last.ran_seconds > 9.9


def test_nor_is_the_wait_for_an_idle_leftover_though_one_that_works_is_held_to_the_limit(up):
    world = up(labs=2)
    idle, busy = (
        world.submit("--time-limit", "5s", "--", "sh", "-c", f"{each} &")
        for each in ("sleep 8", "yes >/dev/null")
    )
    assert world.status(idle, lambda view: view.is_over).state == "succeeded"
    assert world.status(busy, lambda view: view.is_over).reason_code == "time_limit"


def through_an_outage(world, script):
    """The script begins once the broker has gone, which returns after the job's limit."""
    script = f"until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do sleep 0.1; done; {script}"
    job = world.submit("--time-limit", "15s", "--disk", "20MB", "--", "sh", "-c", script)
    host = world.status(job, lambda view: view.state == "running").host
    world.until(lambda: world.tmp_folders(host))
    world.local("kill", "broker1")
    world.tell_to_finish(job, host)
    time.sleep(17)
    world.local("start", "broker1")
    return world.status(job, lambda view: view.is_over)


def test_nor_is_the_time_for_which_an_outage_keeps_it_from_printing(up):
    view = through_an_outage(up(), "seq 1500000")
    assert (view.state, view.output.stdout.length) == ("succeeded", 10888896)


def test_output_that_is_being_uploaded_does_not_cost_the_last_save_before_the_limit(up, tmp_path):
    view = through_an_outage(world := up(), "seq 600000; sleep 5; touch late; sleep 500")
    assert view.reason_code == "time_limit" and view.saved_checkpoint
    world.run("fetch", "--checkpoint", view.id, tmp_path / "saved")
    assert (tmp_path / "saved/late").exists()
