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
    job = world.submit("--time-limit", "10s", "--checkpoint", "files", "--", "sleep", "1000")
    host = world.status(job, lambda view: view.state == "running").host
    time.sleep(3)
    world.local(loss, host) if loss == "kill" else world.run("host", loss, world.node(host))
    assert world.status(job, lambda view: view.is_over).reason_code == "time_limit"
    lost, last = world.instances(job)
    assert lost.ran_seconds > 0 and last.ran_seconds > 9.9
