"""What administrators and owners did since a backup, and what they are told, once it is restored."""

import shutil

import pytest

from tidepool.client import Client
from tidepool.model.errors import TidepoolError

BROKER, SITE = "broker1", "campus1-site"


def back_up(world):
    world.run("backup", "take", world.node(BROKER), world.folder / "backup")


def restore(world):
    world.pool.kill(BROKER)
    shutil.rmtree(world.node(BROKER))
    world.run("backup", "restore", world.folder / "backup", world.node(BROKER))
    world.pool.start(BROKER)


def refusal(client_file):
    with Client(client_file, patience=0) as client:
        try:
            client.admin.users()
        except TidepoolError as error:
            return error.message
    return ""


def retire_admin(world, tidepool, *heirs):
    files = [world.folder / f"{name}.toml" for name in heirs]
    for file in files:
        file.write_text(world.run("token", "user", file.stem, "--admin").stdout)
    back_up(world)
    tidepool("revoke", "--user", "admin", config=files[0])
    world.until(lambda: b"admin" in b"".join(p.read_bytes() for p in world.node(SITE).glob("data/withdr*")))
    world.pool.kill(SITE)
    return files


def test_an_administrator_who_was_revoked_unheard_cannot_end_the_review(up, tidepool):
    world = up(labs=1)
    bob, eve = retire_admin(world, tidepool, "bob", "eve")
    tidepool("revoke", "--user", "eve", config=bob)
    restore(world)
    world.pool.start(SITE)
    world.until(lambda: "were away" in (said := refusal(eve)) or not said)
    assert "were away" in refusal(eve)
    world.until(lambda: "repeat any lost `revoke`" in refusal(bob))
    world.until((rescue := world.node(BROKER) / "admin.toml").exists)
    tidepool("revoke", "--user", "eve", config=rescue)
    world.run("broker", "recover", world.node(BROKER))
    world.until(lambda: not refusal(bob))
    assert "revoked" in refusal(eve)


@pytest.mark.parametrize("heirs", [["bob"], ["bob", "eve"]], ids=["one", "two"])
def test_the_review_of_a_pool_without_admin_ends_as_it_says(up, tidepool, heirs):
    world = up(labs=1)
    files = retire_admin(world, tidepool, *heirs)
    restore(world)
    world.pool.start(SITE)
    if len(heirs) > 1:
        world.until(lambda: all("admin.toml" in refusal(file) for file in files))
        world.until((rescue := world.node(BROKER) / "admin.toml").exists)
        tidepool("brokers", config=rescue)
    world.until(lambda: not refusal(files[0]))


def test_revoking_a_name_that_no_machine_has_fails(up):
    world = up(labs=1)
    world.run("token", "user", "eve")
    back_up(world)
    restore(world)
    world.run("brokers", "--wait")
    for name in ("lab1-hots1", "eve"):
        done = world.run("revoke", name, check=False)
        assert (done.returncode, "barred" in done.stdout + done.stderr) == (1, True)
    world.run("revoke", "lab1-host1")


@pytest.mark.parametrize("witness", ["controller", "holders"])
def test_a_job_keeps_the_limits_that_it_was_released_with(up, witness):
    world = up()
    job = world.record("--time-limit", "1h", "--memory", "500MB")
    world.saved(job)
    back_up(world)
    world.run("hold", job)
    world.run("release", job, "--time-limit", "2h", "--memory", "600MB")
    world.next_save(job)
    before = world.next_save(job)
    if witness == "holders":
        world.pool.kill(SITE)
        (world.node(SITE) / "data/saves.json").unlink(missing_ok=True)
    restore(world)
    world.pool.start(SITE)
    world.run("brokers", "--wait")
    after = world.status(job, lambda view: view.saved_checkpoint >= before.saved_checkpoint)
    assert (after.time_limit, after.needs) == (7200, before.needs)
    world.next_save(job)
