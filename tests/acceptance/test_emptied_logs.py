"""A job does not succeed with a log that a new start has emptied."""

import pytest

STEPS = "sh -c 'echo $$; [ -e again ] || {{ touch again; {}; }}' >log"


def test_after_exit_85(up):
    world = up()
    job = world.submit("--", "sh", "-c", STEPS.format("exit 85"))
    view = world.status(job, lambda view: view.is_over or view.state == "held")
    assert view.state == "failed" and "emptied 'log'" in view.reason, view.reason


@pytest.mark.parametrize(("results", "state"), [("log", "failed"), ("again", "succeeded")])
def test_after_a_restore_if_it_is_a_result(up, results, state):
    world = up()
    script = STEPS.format("exit 85")
    script = f"[ -e again ] && [ $TIDEPOOL_CHECKPOINT = 0 ] && sleep 500; {script}"
    job = world.submit("--checkpoint=exit", "--results", results, "--", "sh", "-c", script)
    world.local("kill", world.saved(job).host)
    assert world.status(job, lambda view: view.is_over).state == state
