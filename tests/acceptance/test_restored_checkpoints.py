"""Holders delete a stopped job's checkpoint once it is exported, which may be later than the backup."""

import shutil

import pytest

from tests.acceptance.test_after_a_restore import BROKER, SITE, back_up, has_heard_of
from tests.acceptance.twins import both_ways
from tests.exits import EXIT_IF_DUE

COUNT = f"""
until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do
    echo x; echo x >>count
    {EXIT_IF_DUE}; sleep 0.1
done
echo failing >&2; exit 3
"""


def count(world):
    return world.submit(*world.saving, "--checkpoint-every", "1s", "--", "sh", "-c", COUNT)


def fetch(world, job, name):
    world.run("fetch", "--checkpoint", job, world.folder / name)
    return (world.folder / name / "count").read_text()


def restore(world, job, *, salvage=True):
    """Once only the vault knows of the checkpoint. Nothing but the vault is left of the broker."""
    saves = world.node(SITE) / "data/saves.json"
    world.until(lambda: not saves.exists() or f'"{job}"' not in saves.read_text())
    world.pool.kill(BROKER)
    (old := world.folder / "old/data").mkdir(parents=True)
    (world.node(BROKER) / "data/vault").rename(old / "vault")
    shutil.rmtree(world.node(BROKER))
    flags = ["--salvage", old.parent] if salvage else []
    assert not world.run("backup", "restore", world.folder / "backup", world.node(BROKER), *flags).stderr
    world.pool.start(BROKER)
    world.run("brokers", "--wait")


@pytest.mark.parametrize("how", ["cancelled", "fetched and cancelled", "failed"])
@pytest.mark.parametrize("backup_has", ["nothing", "an older export"])
@both_ways
def test_the_last_checkpoint_of_a_job_that_stopped_since_the_backup_is_salvaged(up, how, backup_has):
    world = up()
    job = count(world)
    if backup_has == "an older export":
        world.saved(job)
    world.run("hold", job)
    if backup_has == "an older export":
        fetch(world, job, "older")
    back_up(world)
    world.run("release", job)
    world.next_save(job)
    world.next_save(job)
    if how == "failed":
        world.status(job, lambda view: view.is_over or (view.host and world.tell_to_finish(job, view.host)))
    else:
        if how == "fetched and cancelled":
            world.run("hold", job)
            fetch(world, job, "held")
        world.run("cancel", job)
    files, last = fetch(world, job, "before"), world.status(job).saved_checkpoint
    restore(world, job)
    assert world.status(job).saved_checkpoint == last
    assert fetch(world, job, "after") == files
    logs = world.run("logs", job, check=False)
    assert logs.returncode == (how == "failed")  # nothing tells where that one's ended
    assert logs.stdout in (files, files + "x\n" * world.snapshots)  # which may come between the two `echo`s
    resumed = world.run("rerun", "--resume", job).stdout.strip()
    if world.snapshots and how == "failed":  # its snapshot may have been told to fail already
        end = world.status(resumed, lambda v: v.is_over or (v.host and world.tell_to_finish(job, v.host)))
        world.client.fetch(resumed, world.folder / "end")
        printed = logs.stdout + world.run("logs", resumed).stdout
        assert (end.exit_code, (world.folder / "end/count").read_text()) == (3, printed)
    else:
        world.saved(resumed)
        assert fetch(world, resumed, "resumed").startswith(files + "x")


@both_ways
def test_without_salvage_an_older_checkpoint_does_not_pass_for_a_cancelled_jobs_last(up):
    world = up()
    world.saved(job := count(world))
    world.run("hold", job)
    fetch(world, job, "older")
    back_up(world)
    world.run("release", job)
    world.next_save(job)
    world.next_save(job)
    world.run("cancel", job)
    fetch(world, job, "before")
    last = world.status(job).saved_checkpoint
    world.until(lambda: has_heard_of(world, f"admin/{job}"))
    restore(world, job, salvage=False)
    done = world.run("fetch", "--checkpoint", job, world.folder / "after", check=False)
    assert done.returncode == 1 and f"Every copy of checkpoint {last} is gone" in done.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="1120: holders delete what the vault has")
def test_a_failed_jobs_last_checkpoint_outlasts_the_loss_of_every_vault(up):
    world = up()
    world.run("hold", job := count(world))
    back_up(world)
    world.run("release", job)
    world.next_save(job)
    world.status(job, lambda view: view.is_over or (view.host and world.tell_to_finish(job, view.host)))
    files = fetch(world, job, "before")
    restore(world, job, salvage=False)
    assert fetch(world, job, "after") == files
