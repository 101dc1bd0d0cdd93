"""`hold` says that a job is held only if it is."""

from tests.exits import exit_after


def test_a_job_whose_filter_is_still_at_work_is_saved_and_held(up):
    world = up()
    job = world.submit("--", "bash", "-c", "seq 3 > >(wc -l; sleep 1; echo ready; sleep 100; echo late)")
    world.until(lambda: "ready" in world.run("logs", job, "--live", check=False).stdout)
    assert world.run("hold", job).stderr == f"{job}: 1 job held.\n"
    assert world.status(job).state == "held"


def test_one_that_ends_before_it_can_be_saved_is_not_called_held(up):
    world = up()
    script = f"{exit_after()}; until [ -e $TIDEPOOL_DUE ]; do sleep 0.1; done"
    job = world.submit("--checkpoint=exit", "--checkpoint-every=1h", "--", "sh", "-c", script)
    world.saved(job)
    said = world.run("hold", job, check=False).stderr
    assert "1 job ended first" in said and "1 job held" not in said
    assert world.status(job).state == "succeeded"
