"""Brokers and controllers are killed, paused and rolled back under running jobs."""

import random
import shutil
import subprocess
import time

import pytest

from tests.acceptance.twins import both_ways
from tests.server.conftest import use_new_admin_token
from tidepool.client import Client
from tidepool.host.servers import vault
from tidepool.model.errors import TidepoolError

SITE = "campus1-site"


@both_ways
def test_a_broker_that_is_killed_at_any_moment_loses_nothing_and_restarts_no_job(up):
    world, chance = up(labs=4), random.Random(1)
    jobs = [world.record(), world.record()]
    for job in jobs:
        world.saved(job)
    for _ in range(6):
        time.sleep(chance.uniform(0, 1))  # picks the moment within a save
        seen = [(world.status(job).saved_checkpoint, world.run("logs", job).stdout) for job in jobs]
        acknowledged = world.submit("--", "echo", "once")
        world.local("kill", "broker1")
        world.local("start", "broker1")
        for job, (checkpoint, output) in zip(jobs, seen, strict=True):
            assert world.status(job).saved_checkpoint >= checkpoint
            assert world.run("logs", job).stdout.startswith(output)
        world.run("wait", acknowledged)
        assert world.run("logs", acknowledged).stdout == "once\n"
    for job in jobs:
        world.next_save(job)
        world.finish(job)
        assert len(world.instances(job)) == 1


@pytest.mark.parametrize(("fault", "repair"), [("pause", "resume"), ("kill", "start")])
@both_ways
def test_no_job_restarts_when_the_servers_are_away_for_longer_than_any_request_waits(up, fault, repair):
    world = up()
    job = world.record()
    [record] = world.node(world.saved(job).host).glob(f"data/work/*/{world.work}/record")
    world.local(fault, "broker1", SITE)
    time.sleep(vault.PATIENCE_SECONDS + 5)  # the fault itself: no request of a host's waits longer
    size = record.stat().st_size
    world.until(lambda: record.stat().st_size > size)
    world.local(repair, "broker1", SITE)
    world.next_save(job)
    world.finish(job)
    assert len(world.instances(job)) == 1


def test_a_submission_that_is_repeated_across_failovers_makes_one_job(up):
    world = up("--brokers", "3")
    arguments = ("submit", "--key", "thesis", "--", "echo", "once")
    first = world.leader()
    world.local("pause", first)  # it takes the request, and acts on it only when it wakes
    submitting = world.begin(*arguments, stdout=subprocess.PIPE, text=True)
    job = submitting.communicate()[0].strip()
    world.local("resume", first)
    world.until(lambda: all(world.pool.broker_state(node).ready for node in world.pool.with_role("broker")))
    world.local("kill", world.leader())
    assert world.run(*arguments).stdout.strip() == job
    world.run("wait", job)
    assert [view.id for view in world.client.jobs()] == [job]
    assert world.run("logs", job).stdout == "once\n"


@both_ways
def test_a_reader_sees_each_byte_once_through_restores_and_a_failover(up):
    world = up("--brokers", "3", labs=4)
    job = world.record()
    with (world.folder / "followed").open("w") as file:
        reader = world.begin("logs", "-f", job, stdout=file)
    for losses in range(3):
        before = world.next_save(job)
        world.local("kill", before.host, *([world.leader()] if losses == 1 else []))
        world.restored(job, before)
        world.local("start", before.host)
    world.finish(job)
    assert reader.wait() == 0
    assert (world.folder / "followed").read_text() == world.run("logs", job).stdout


def has_halted(world):
    try:
        with Client(world.pool.client_file, patience=0) as client:
            client.pool()
    except TidepoolError as error:
        return "tidepool broker recover" in error.message
    return False


def recover_and_use_every_host(world, lost_controller=None):
    world.until(lambda: has_halted(world))
    world.run("broker", "recover", world.node("broker1"))
    if lost_controller:  # it may know of saves that nothing else in reach does
        world.until(lambda: f"It waits for {lost_controller} to say" in world.log("broker1"))
        use_new_admin_token(world.pool)
        world.run("revoke", lost_controller)
    world.until(lambda: [host.name for host in world.client.hosts() if host.state == "ready"] == world.hosts)
    job = world.record()
    world.saved(job)
    world.finish(job)
    return job


@both_ways
def test_a_wiped_ledger_is_recovered_with_no_visit_to_any_host(up):
    world = up()
    lost = world.record()
    runner = world.saved(lost).host
    world.local("kill", "broker1")
    world.local("wipe", "broker1")
    world.local("start", "broker1")
    assert recover_and_use_every_host(world) != lost
    world.until(lambda: not world.job_processes(runner))


def test_an_old_ledger_is_noticed_and_recovered_when_only_idle_hosts_know_better(up):
    world = up()
    data, old = world.node("broker1") / "data", world.folder / "old"
    world.local("pause", "broker1")
    shutil.copytree(data, old)
    world.local("resume", "broker1")
    before = world.client.pool().campuses[0].generation
    token = world.run("token", "site", "--campus", "campus1").stdout.strip()
    listen = world.pool.select([SITE])[0].settings.listen.rpartition(":")[0] + f":{world.pool.plan.port + 1}"
    world.run("site", "join", world.folder / "spare", token, "--name", "spare", "--listen", listen)
    spare = world.begin("site", "run", world.folder / "spare")
    world.local("kill", SITE)
    world.until(lambda: all(f"Served by the controller at {listen}" in world.log(h) for h in world.hosts))
    assert world.client.pool().campuses[0].generation > before

    spare.kill()
    world.local("kill", "broker1")
    shutil.rmtree(data)
    old.rename(data)
    world.local("start", "broker1", SITE)
    recover_and_use_every_host(world, lost_controller="spare")
