"""The tasks of docs/administering.md, on a pool that is running jobs."""

import json
import os
import re
import shutil
import signal
import time
from datetime import timedelta

import pytest
from msgspec.structs import replace

from tests.acceptance.twins import both_ways
from tidepool.client import TidepoolError
from tidepool.node.authority import public_key_of
from tidepool.node.create import certify, write_settings
from tidepool.node.folder import Folder
from tidepool.node.renewal import expiry_of

MONTH = 30 * 86_400


def reissue(world, name, seconds):
    node, keys = Folder.load(world.node(name)), Folder.load(world.node(world.pool.nodes[0].name)).pool_keys()
    public_key = public_key_of(node.credentials.key.read_text())
    certificate = certify(keys, node.identity, public_key, node.address, timedelta(seconds=seconds))
    node.credentials.certificate.write_text(certificate)


def is_renewed(world, name):
    return expiry_of(Folder.load(world.node(name)).credentials.certificate.read_text()) > time.time() + MONTH


def test_a_pool_that_was_off_past_expiry_renews_itself_but_not_a_revoked_host(up):
    world = up(labs=4)
    *kept, revoked = names = [node.name for node in world.pool.nodes]
    world.run("revoke", revoked)
    world.pool.kill(*names)
    for name in names:
        reissue(world, name, -MONTH)
    world.pool.start(*names)  # each loads the expired one, and so must change it while it runs
    job = world.record()
    world.saved(job)
    world.finish(job)
    assert all(is_renewed(world, name) for name in kept)
    world.until(lambda: "it was revoked" in world.log(revoked))
    assert not is_renewed(world, revoked)


def test_hosts_and_their_controller_may_change_their_addresses(up):
    world = up()
    moved = [node.name for node in world.pool.nodes if node.role != "broker"]
    job = world.record()
    world.saved(job)
    world.pool.kill(*moved)
    for number, name in enumerate(moved, 200):
        settings = Folder.load(world.node(name)).settings
        listen = re.sub(r"\d+:", f"{number}:", settings.listen)
        write_settings(world.node(name), replace(settings, listen=listen))
    world.pool.launch(world.pool.select(moved))
    world.next_save(job)
    world.finish(job)


def test_a_drained_lab_empties_and_its_time_is_reported(up):
    world = up(labs=4)
    job = world.record()
    lab = world.saved(job).lab
    world.until(lambda: world.client.admin.usage().users)  # time is counted only once a second
    drained = json.loads(world.run("drain", lab, "--timeout", "2m", "--json").stdout)
    assert [(each["name"], each["jobs"], each["copies"]) for each in drained] == [(lab, 0, 0)]
    view = world.next_save(job)
    assert lab not in {view.lab, *(holder.lab for holder in view.holders)}
    assert "drained" in world.run("hosts", "--lab", lab).stdout
    world.run("undrain", lab)
    assert "no lab or host called 'slip'" in world.run("drain", lab, "slip", check=False).stderr
    assert world.run("drain").stdout == "Nothing is drained.\n"
    world.finish(job)
    assert all(word in world.run("usage").stdout for word in ("admin", "campus1", lab))
    assert "3 shares" in world.run("user", "admin", "--shares", 3).stdout
    assert "no user" in world.run("user", "amdin", "--shares", 3, check=False).stderr


@both_ways
def test_a_backup_of_three_brokers_restores_what_it_held_and_reuses_no_id(up, tmp_path):
    world, backup = up("--brokers", 3), tmp_path / "backup"
    brokers = [node.name for node in world.pool.nodes if node.role == "broker"]
    done = world.record()
    world.saved(done)
    lines = world.finish(done)
    running = world.record()
    world.saved(running)
    world.run("brokers", "--wait")
    chosen = world.node(brokers[1])
    world.run("backup", "take", chosen, backup)
    lost = world.submit("--", "echo", "lost")
    assert "still answers" in world.run("backup", "restore", backup, tmp_path / "new", check=False).stderr

    world.pool.kill(*brokers)
    shutil.rmtree(chosen)
    world.run("backup", "restore", backup, chosen, "--backup-only")
    world.pool.start(*brokers)  # the other two by mistake, with their later ledgers
    assert "no job" in world.run("status", lost, check=False).stderr
    assert [line.split() for line in world.run("logs", done).stdout.splitlines()] == lines
    world.run("fetch", done, tmp_path / "again")
    assert (tmp_path / "again/record").read_text() == (tmp_path / done / "record").read_text()
    world.next_save(running)
    world.run("cancel", running)
    new = world.submit("--", "echo", "new")
    assert int(new) > int(lost)
    world.run("wait", new)
    world.until(lambda: "restored from a backup" in world.log(brokers[0]))
    assert "Name a new folder" in world.run("backup", "take", chosen, backup, check=False).stderr


@pytest.mark.parametrize("salvage", [False, True])
@both_ways
def test_jobs_carry_on_from_their_latest_saves_after_a_restore(up, tmp_path, salvage):
    world, backup = up(labs=4), tmp_path / "backup"
    broker = world.pool.nodes[0].name
    running, queued = world.record(), world.record()
    world.saved(running)
    world.run("hold", queued)
    world.run("backup", "take", world.node(broker), backup)
    world.run("release", queued)
    for _ in range(3):
        latest = {job: world.next_save(job).saved_checkpoint for job in (running, queued)}
    world.pool.kill(broker)
    if salvage:  # and with agents that know only what is on their disks
        for host in world.pool.select(world.hosts):
            os.kill(world.pool.process(host).pid, signal.SIGTERM)
        world.until(lambda: not any(map(world.pool.process, world.pool.select(world.hosts))))
        world.pool.start(*world.hosts)
    old = world.node(broker).rename(tmp_path / "old")
    shutil.rmtree(old / "data/ledger")  # so that the saves must come back from the other nodes
    world.run("backup", "restore", backup, world.node(broker), *["--salvage", old] * salvage)
    world.pool.start(broker)
    world.run("brokers", check=False)
    world.status(queued, lambda view: view.saved_checkpoint >= latest[queued])
    world.run("release", queued)
    for job, number in latest.items():
        world.status(job, lambda view, number=number: view.saved_checkpoint > number + 2)
        assert world.instances(job)[-1].resumed_from >= number
        world.status(
            job, lambda view: view.is_over or (view.host and world.tell_to_finish(view.id, view.host))
        )
        world.run("fetch", job, tmp_path / job)
        whole, shown = (tmp_path / job / "record").read_text(), world.run("logs", job, check=False)
        [gap] = world.client.status(job).gaps
        if not salvage:
            whole = whole[: gap.before.length] + whole[gap.after.length :]
            assert "were lost with the brokers' disks" in shown.stderr
            with pytest.raises(TidepoolError, match=f"goes on at offset {gap.after.length}"):
                list(world.client.logs(job))
        assert (shown.stdout, shown.returncode) == (whole, 0 if salvage else 1)
    assert "2 jobs" in world.run("backup", "take", world.node(broker), tmp_path / "next").stdout


def test_a_backup_of_one_broker_follows_the_pool_and_shows_damage(up, tmp_path):
    world, backup = up(labs=1), tmp_path / "backup"
    broker = world.pool.nodes[0].name
    kept, removed = (world.submit("--", "echo", word) for word in ("kept", "removed"))
    world.run("wait", kept)
    world.run("wait", removed)
    assert "2 jobs" in world.run("backup", "take", world.node(broker), backup).stdout
    world.client.remove(removed)
    blob = max(backup.glob(f"vault/users/admin/jobs/{kept}/*"))
    blob.write_bytes(blob.read_bytes()[:-1])
    assert "damaged" in world.run("backup", "verify", backup, check=False).stderr
    world.run("backup", "take", world.node(broker), backup)
    assert not (backup / f"vault/users/admin/jobs/{removed}").exists()

    ids = {kept, removed}
    for _ in range(2):
        world.pool.kill(broker)
        shutil.rmtree(world.node(broker))
        world.run("backup", "restore", backup, world.node(broker))
        world.pool.start(broker)
        assert b"".join(world.client.logs(kept)) == b"kept\n"
        ids.add(world.submit("--", "true"))
    assert len(ids) == 4
