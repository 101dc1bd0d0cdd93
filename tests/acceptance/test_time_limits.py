"""Only the time for which a job could run counts against its limit."""

import time


def test_a_pause_of_its_host_is_no_running_time(up):
    world = up(labs=1)
    script = "until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do sleep 0.1; done"
    job = world.submit("--time-limit", "12s", "--", "sh", "-c", script)
    host = world.status(job, lambda view: view.state == "running").host
    world.until(lambda: list(world.node(host).glob("data/work/*/scratch/tmp")))
    world.local("pause", host)
    time.sleep(13)
    world.local("resume", host)
    time.sleep(1)
    world.tell_to_finish(job, host)
    assert world.status(job, lambda view: view.is_over).state == "succeeded"
    assert world.instances(job)[0].ran_seconds < 12
