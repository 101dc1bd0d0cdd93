"""A batch ends exactly right on three brokers, beside strangers, late requests and unruly jobs."""

import hashlib
import os
import secrets
import shutil
import subprocess

import pytest
from msgspec.structs import replace

from tests.exits import exit_after
from tests.server.test_forwarded_authority import DISGUISES, FOR_MEMBERS, ask
from tidepool.client import Client, JobSpec, JobState, TidepoolError
from tidepool.net.tls import visitor_context

BROKERS, SITE, TASKS = ("broker1", "broker2", "broker3"), "campus1-site", 8
CHAIN = """
import hashlib, os, sys, time
from tidepool import guest
open("chain", "a").close()
links = [os.environ["TIDEPOOL_TASK"], *open("chain").read().split()]
while not os.path.exists("/tmp/finish-" + os.environ["TIDEPOOL_JOB"]):
    links.append(hashlib.sha256(links[-1].encode()).hexdigest())
    print(links[-1])
    with open("chain", "a") as chain:
        print(links[-1], file=chain)
    if guest.due():
        sys.exit(85)
    time.sleep(0.2)
"""
LOUD = """
import os, sys
if (step := len(os.listdir())) < 8:
    print(step // 2 if step % 2 else "x" * (6 << 20)); os.mkdir(str(step)); sys.exit(85)
"""
SMALL = {"memory": 128 << 20, "disk": 20 << 20}


def call_as_a_stranger(world):
    context = visitor_context(world.client.config.ca)
    for address in world.client.config.brokers:
        for method, path in FOR_MEMBERS:
            assert all(
                ask(address, context, method, way + path, {})[0] in (403, 404) for way in ("", *DISGUISES)
            )
    assert world.run("revoke", "--token", "miscopied", check=False).returncode


def leave_a_request_in_a_paused_follower(world):
    follower = min(set(BROKERS) - {world.leader()})
    [address] = (node.address for node in world.pool.ps() if node.name == follower)
    config = world.client.config
    with Client(replace(config, brokers=tuple(sorted(config.brokers, key=address.__ne__)))) as client:
        client.me()
        world.local("pause", follower)
        job = client.submit(JobSpec(("true",), checkpoint="exit", name="once", **SMALL))
        client.wait(job, timeout=120)
        client.remove(job)
    world.local("resume", follower)


def submit_jobs_that_strain_a_node(world):
    often = JobSpec(("sh", "-c", exit_after()), checkpoint="exit", checkpoint_every=1e-200, **SMALL)
    for job in world.client.submit_many(
        [often, JobSpec(("python3", "-c", LOUD), checkpoint="exit", **SMALL)]
    ):
        assert world.client.wait(job, timeout=240).state is JobState.SUCCEEDED


def copy_the_controller(world):
    [address] = (node.address for node in world.pool.ps() if node.name == SITE)
    shutil.copytree(world.node(SITE) / "credentials", (copy := world.folder / "copy") / "credentials")
    elsewhere = address.rpartition(".")[0] + ".200:" + address.rpartition(":")[2]
    (copy / "node.toml").write_text((world.node(SITE) / "node.toml").read_text().replace(address, elsewhere))
    world.begin("site", "run", copy, stderr=subprocess.DEVNULL)


def fill_the_brokers(world):
    admin = world.client.admin
    with Client(replace(world.client.config, token=admin.add_token(admin.set_user("ada").name).token)) as ada:
        jobs = []
        with pytest.raises(TidepoolError, match="The ledger has"):
            while len(jobs) < 2000:
                jobs.append(
                    ada.submit(
                        JobSpec(
                            ("sleep", "600"),
                            checkpoint="exit",
                            env={"A": secrets.token_hex(60_000)},
                            **SMALL,
                        )
                    )
                )
        for job in reversed(jobs):
            ada.cancel(job)


def test_a_batch_ends_exactly_right(mount, up):
    world = up("--brokers", "3", labs=["slots = 3"] * 4)
    for name in BROKERS:
        world.run("brokers", "--wait")
        world.local("kill", name)
        mount(world.node(name) / "data", "-t", "tmpfs", "-o", "size=800m,mode=700", "small")
        world.local("start", name)
    world.run("brokers", "--wait")
    batch = world.client.submit(
        JobSpec(("python3", "-c", CHAIN), checkpoint="exit", array=TASKS, checkpoint_every=1.0, **SMALL)
    )
    jobs = [f"{batch}.{task}" for task in range(TASKS)]
    for job in jobs:
        world.saved(job)

    call_as_a_stranger(world)
    copy_the_controller(world)
    leave_a_request_in_a_paused_follower(world)
    submit_jobs_that_strain_a_node(world)
    fill_the_brokers(world)

    for task, job in enumerate(jobs):
        world.next_save(job)
        world.status(
            job, lambda view: view.is_over or (view.host and world.tell_to_finish(view.id, view.host))
        )
        world.run("wait", job)
        world.run("fetch", job, world.folder / job)
        links = (output := world.run("logs", job).stdout).split()
        assert links == [hashlib.sha256(each.encode()).hexdigest() for each in [str(task), *links[:-1]]]
        assert (os.listdir(world.folder / job), len(world.instances(job))) == (["chain"], 1)
        assert (world.folder / job / "chain").read_text() == output
    assert "once" not in [view.name for view in world.client.jobs()]
    assert {node.state for node in world.pool.ps()} == {"running"}
