"""Damage to a host's files while a job uses them."""

import pytest


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 224: software that is damaged while in use"
)
def test_a_job_does_not_succeed_on_software_that_was_damaged_under_it(up, tmp_path):
    (tmp_path / "tools").mkdir()
    (tmp_path / "tools" / "table").write_text("right")
    world = up(labs=1)
    script = "[ $TIDEPOOL_EPOCH = 1 ] && until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do sleep 0.1; done; "
    script += "cat /software/table"
    job = world.submit("--software", tmp_path / "tools", "--", "sh", "-c", script)
    host = world.status(job, lambda view: view.state == "running").host
    world.until(lambda: list(world.node(host).glob("data/work/*/scratch/tmp")))
    next(world.node(host).glob("data/work/inputs/*/files/table")).write_text("wrong")
    world.tell_to_finish(job, host)
    world.status(job, lambda view: view.is_over)
    assert world.run("logs", job).stdout == "right"
