"""On a real pool, what stops or reads a job on purpose has it saved first."""

import subprocess

from tests.acceptance.unchanged import finish, saved_with_output, submit
from tidepool.client import saves

LINE_BYTES = 50


def printed(world, job):
    """The bytes that it has printed so far, once some of them are not committed."""
    committed = world.client.status(job).output.stdout.length
    tail = world.until(lambda: (tail := world.client.tail(job, offset=committed)).data and tail)
    return tail.offset + len(tail.data)


def test_each_command_gets_the_work_that_was_done_before_it(up, tmp_path, monkeypatch):
    world = up(labs=4)
    job = submit(world, every="1h")
    world.status(job, lambda view: view.host)
    printed(world, job)  # or the save may come before its first line
    world.run("save", job)
    saved_with_output(world, job)
    for command in (
        ("fetch", "--checkpoint", job, tmp_path / "saved"),
        ("rerun", "--resume", job),
        ("hold", job),
    ):
        length = printed(world, job)
        world.run(*command)
        assert world.client.status(job).output.stdout.length >= length
    assert world.client.status(job).state == "held"
    world.run("release", job)

    world.status(job, lambda view: view.host)
    length = printed(world, job)
    monkeypatch.setattr(saves, "OLD_OUTPUT_SECONDS", 0.0)
    world.client.commit_old_output(job, wait=100)
    assert len(b"".join(world.client.logs(job))) >= length
    assert len(finish(world, job)) == 2


def test_a_job_that_cannot_be_saved_is_held_all_the_same_and_its_owner_is_told(up):
    world = up()
    job = world.submit("--checkpoint=exit", "--", "sleep", "1000")
    world.status(job, lambda view: view.host)
    assert "1 job could not be saved" in world.run("save", job, check=False).stderr
    assert "1 job could not be saved" in world.run("hold", job).stderr
    assert world.client.status(job).state == "held"


def begin_slow_hold(world, job):
    """One of its two holders is paused, so the save cannot end."""
    holder = next(each for each in world.hosts if each != world.status(job).host)
    world.local("pause", holder)
    hold = world.begin("hold", job, stderr=subprocess.PIPE, text=True)
    world.status(job, lambda view: view.reason_code == "saving_before_hold")
    return hold, holder


def test_a_hold_keeps_what_was_done_during_its_slow_save_and_says_if_it_was_called_off(up):
    world = up()
    job = submit(world, every="1h")
    world.status(job, lambda view: view.host)
    printed(world, job)
    world.run("save", job)

    hold, holder = begin_slow_hold(world, job)
    world.run("release", job)
    world.local("resume", holder)
    assert hold.communicate()[1] == f"{job}: 1 job released meanwhile.\n{job}: nothing left to be held.\n"

    hold, holder = begin_slow_hold(world, job)
    later = printed(world, job) + 60 * LINE_BYTES  # three seconds' worth
    world.until(lambda: printed(world, job) >= later)
    world.local("resume", holder)
    assert hold.communicate()[1] == f"{job}: 1 job held.\n"
    assert world.status(job).output.stdout.length >= later
    world.run("release", job)
    assert [each.ended for each in finish(world, job)][:-1] == ["held by its owner"]
