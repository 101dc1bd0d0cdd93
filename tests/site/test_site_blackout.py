"""Rule 13, while hosts come back one by one from a power cut."""

from random import Random

import pytest

from drills.chaos.layout import grid
from tests.chaos.scripted import Pool


@pytest.mark.parametrize("servers_too", [False, True])
@pytest.mark.parametrize(("seed", "gap"), [(0, 0.2), (3, 2.0), (5, 8.0), (3, 1.0), (4, 1.0)])
def test_no_queued_job_takes_a_slot_that_a_saved_job_is_about_to_need(seed, gap, servers_too):
    pool = Pool((*grid("north", 3, 2), *grid("south", 3, 2)))
    saved = [pool.submit() for _ in pool.machines]
    pool.until(lambda: all(pool.status(job).saved_checkpoint for job in saved))
    queued = [pool.submit() for _ in range(4)]
    for machine in pool.machines.values():
        machine.power_off()
    servers = [*pool.brokers.values(), *pool.controllers.values()] * servers_too
    for server in servers:
        server.process.kill(silently=True)
    pool.run(20)
    for server in servers:
        server.start()
    for machine in Random(seed).sample(list(pool.machines.values()), len(pool.machines)):
        machine.start()
        pool.run(gap)
    pool.run(60)
    assert [job for job in queued if pool.starts(job)] == []
    assert all(len(pool.starts(job)) > 1 for job in saved)
