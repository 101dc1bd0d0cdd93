"""Machines reboot in good order, and no job does a step twice."""

import os

import pytest

from drills.bench import reboot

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
