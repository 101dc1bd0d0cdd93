"""Machines reboot in good order, and no job does a step twice."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from drills.bench import reboot
from tidepool.drivers.sandbox.guards import signal_watch
from tidepool.host.lending import owner, status
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role
from tidepool.node.folder import Layout

AS_IF_FULL = """
import sys
if "tidepool.local.launcher" in sys.orig_argv:
    from tidepool.host import store_adapter
    store_adapter.EARLY_CHECK_SECONDS = 0
"""


@pytest.mark.parametrize(
    ("erased", "with_servers"), [(False, False), (False, True), (True, False)], ids=["hosts", "all", "erased"]
)
def test_a_reboot_of_every_host_repeats_no_step(up, erased, with_servers, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(AS_IF_FULL)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    world = up(labs=[f'labels = ["{reboot.LABEL}"]\nslots = 3\nerased = {str(erased).lower()}', "", ""])
    jobs = reboot.start_jobs(world.client, 3, 1, every=3.0)
    for job in jobs:
        world.status(job, lambda view: view.saved_checkpoint)
    names = [node.name for node in world.pool.nodes] if with_servers else world.hosts
    outcome = reboot.reboot(world.pool, world.client, jobs, names, 1.0)
    assert (outcome.repeated, outcome.steps > 0) == (0, True)
    assert not [job for job in jobs if world.status(job).retries_used]
    world.until(lambda: not list(world.node("lab1-host1").glob("data/parked/*")))


ENDS_WHEN_TOLD = """
import os, time
print(os.urandom(8).hex(), flush=True)
while not os.path.exists("go"):
    time.sleep(0.02)
print(os.urandom(8).hex())
"""


@pytest.mark.skipif(not signal_watch.is_available(), reason="its agents could not believe the job")
@pytest.mark.parametrize("then", ["end", "reclaim"])
def test_nor_does_an_end_or_a_reclaim_just_as_it_begins_with_no_server_in_reach(up, then):
    world = up(labs=[f'labels = ["{reboot.LABEL}"]', "", ""])
    job = world.client.submit(JobSpec(("python3", "-c", ENDS_WHEN_TOLD), labels=(reboot.LABEL,)))
    node = world.node("lab1-host1")
    world.until(lambda: any(path.stat().st_size for path in node.glob("data/work/*/stdout")))
    (spool,), servers = (
        node.glob("data/work/*/stdout"),
        [e.name for e in world.pool.nodes if e.name not in world.hosts],
    )
    first = spool.read_bytes()

    def let_it_end():
        for work in node.glob("data/work/*/*/work"):
            (work / "go").touch()

    with spool.open("rb") as printed, ThreadPoolExecutor() as threads:
        world.pool.pause(*servers)
        rebooted = threads.submit(world.pool.reboot, "lab1-host1")
        world.until(lambda: not Layout(node).rebooting.exists() and (now := status.ask(node)) and now.reason)
        let_it_end() if then == "end" else owner.reclaim(node)
        rebooted.result()
        before = printed.read()
    owner.lend(node)
    world.pool.resume(*servers)
    world.until(lambda: let_it_end() or world.status(job).state == "succeeded")
    assert b"".join(world.client.logs(job)).startswith(before) and (before == first) == (then == "reclaim")


def test_a_parked_job_goes_on_with_no_broker_to_take_its_output(up):
    world = up(labs=[f'labels = ["{reboot.LABEL}"]', "", ""])
    [job] = reboot.start_jobs(world.client, 1, 1, every=1000.0)
    world.status(job, lambda view: view.saved_checkpoint)
    node, brokers = world.node("lab1-host1"), [each.name for each in world.pool.with_role(Role.BROKER)]
    (spool,) = node.glob("data/work/*/stdout")
    with spool.open("rb") as printed:
        world.pool.pause(*brokers)
        printed.seek(0, os.SEEK_END)
        world.until(lambda: spool.stat().st_size > printed.tell())
        world.pool.reboot(*world.hosts)
        world.until(
            lambda: any(each != spool and each.stat().st_size for each in node.glob("data/work/*/stdout"))
        )
        printed.seek(0)
        before = printed.read()
    world.pool.resume(*brokers)
    world.status(job, lambda view: view.state == "running" and view.epoch > 1)
    assert b"".join(world.client.logs(job)).startswith(before)
