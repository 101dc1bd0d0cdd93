"""Machines reboot in good order, and no job does a step twice."""

import pytest

from drills.bench import reboot


@pytest.mark.parametrize(
    ("erased", "with_servers"), [(False, False), (False, True), (True, False)], ids=["hosts", "all", "erased"]
)
def test_a_reboot_of_every_host_repeats_no_step(up, erased, with_servers):
    world = up(labs=[f'labels = ["{reboot.LABEL}"]\nslots = 3\nerased = {str(erased).lower()}', "", ""])
    jobs = reboot.start_jobs(world.client, 3, 1)
    names = [node.name for node in world.pool.nodes] if with_servers else world.hosts
    outcome = reboot.reboot(world.pool, world.client, jobs, names, 1.0)
    assert (outcome.repeated, outcome.steps > 0) == (0, True)
    assert not [job for job in jobs if world.status(job).retries_used]
    world.until(lambda: not list(world.node("lab1-host1").glob("data/parked/*")))
