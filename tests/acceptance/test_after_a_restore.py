"""What administrators and owners did since a backup, and what they are told, once it is restored."""

import shutil
from datetime import timedelta

import pytest
from msgspec.structs import replace

from tests.acceptance.twins import both_ways
from tests.server.conftest import use_new_admin_token
from tidepool.client import Client
from tidepool.client.deployment import join_pool
from tidepool.local.plan import regular_fleet
from tidepool.model.errors import TidepoolError
from tidepool.node.authority import public_key_of
from tidepool.node.create import certify
from tidepool.node.folder import Folder
from tidepool.node.tokens import JoinToken

BROKER, SITE = "broker1", "campus1-site"
DEMOTED = "no longer an administrator's"


def back_up(world):
    world.run("backup", "take", world.node(BROKER), world.folder / "backup")


def restore(world, *options):
    world.pool.kill(BROKER)
    shutil.rmtree(world.node(BROKER))
    world.run("backup", "restore", world.folder / "backup", world.node(BROKER), *options)
    use_new_admin_token(world.pool)
    world.pool.start(BROKER)


def refusal(client_file):
    with Client(client_file, patience=0) as client:
        try:
            client.admin.users()
        except TidepoolError as error:
            return error.message
    return ""


def has_heard_of(world, revoked):
    path = world.node(SITE) / "data/withdrawals.json"
    return path.exists() and revoked in path.read_text()


def retire_admin(world, tidepool, *heirs):
    files = [world.folder / f"{name}.toml" for name in heirs]
    for file in files:
        file.write_text(world.run("token", "user", file.stem, "--admin").stdout)
    back_up(world)
    tidepool("revoke", "--user", "admin", config=files[0])
    world.until(lambda: has_heard_of(world, "admin"))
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
    world.until(lambda: DEMOTED in refusal(bob))
    assert "revoked" in refusal(eve)


@pytest.mark.parametrize("is_heard", [False, True])
def test_a_restore_gives_a_revoked_admin_no_rights_and_ends_as_it_says(up, tidepool, is_heard):
    world = up(labs=1)
    old = shutil.copy(world.pool.client_file, world.folder / "old.toml")
    if is_heard:
        [bob] = retire_admin(world, tidepool, "bob")
    else:
        (bob := world.folder / "bob.toml").write_text(world.run("token", "user", "bob", "--admin").stdout)
        back_up(world)
        world.pool.kill(SITE)
        tidepool("revoke", "--user", "admin", config=bob)
    restore(world)
    world.pool.start(SITE)
    world.until(lambda: "were away" in (said := refusal(old)) or not said)
    assert "were away" in refusal(old)
    world.run("brokers", "--wait")
    assert ("revoked" if is_heard else "suspended") in refusal(old)
    if not is_heard:
        world.run("broker", "recover", world.node(BROKER))
        world.until(lambda: DEMOTED in refusal(old))
    (new := world.folder / "new.toml").write_text(world.run("token", "user", "bob").stdout)
    assert not refusal(new)


def test_a_restore_can_revoke_every_token_in_case_a_revocation_was_lost(up):
    world = up(labs=1)
    (ada := world.folder / "ada.toml").write_text(world.run("token", "user", "ada").stdout)
    back_up(world)
    restore(world, "--revoke-tokens")
    world.run("brokers", "--wait")
    assert "revoked" in refusal(ada)
    world.run("wait", world.run("submit", "--", "true").stdout.strip())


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
@both_ways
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


@pytest.mark.parametrize("is_revoked", [False, True], ids=["enrolled", "revoked"])
def test_a_host_that_joined_since_the_backup_renews_after_its_expiry_unless_revoked(up, is_revoked):
    world = up(labs=1)
    back_up(world)
    plan = replace(world.pool.plan, fleet=regular_fleet(campuses=1, labs=3, hosts_per_lab=1))
    late = plan.nodes()[-1]  # the one before has the address of this pool's broker
    token = JoinToken.decode(world.client.admin.add_join_token(late.grant))
    join_pool(world.node(late.name), token, late.name, late.settings)
    if is_revoked:
        world.run("revoke", late.name)
        world.until(lambda: has_heard_of(world, late.name))
    host, keys = Folder.load(world.node(late.name)), Folder.load(world.node(BROKER)).pool_keys()
    key = public_key_of(host.credentials.key.read_text())
    host.credentials.certificate.write_text(certify(keys, host.identity, key, None, timedelta(days=-2)))
    restore(world)
    world.run("brokers", "--wait")
    world.pool.nodes.append(late)
    world.pool.start(late.name)
    world.until(lambda: any(words in world.log(late.name) for words in ("Renewed", "it was revoked")))
    assert ("Renewed" in world.log(late.name)) != is_revoked
    if not is_revoked:
        world.until(lambda: [each.state for each in world.client.hosts()] == ["ready", "ready"])
