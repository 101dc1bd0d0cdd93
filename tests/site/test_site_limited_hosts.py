"""An owner's limits bear only on the jobs that have to use that host."""

from dataclasses import replace

import pytest
from msgspec import structs

from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drafts import THIN
from tidepool.model.spec import Bundle


def test_a_job_that_leaves_a_host_with_a_limit_on_writes_saves_as_often_as_it_asks():
    limited = Desktop("north-w1", "north", "north-w", labels=("w",), daily_writes=100 * MIB)
    free = Desktop("north-w2", "north", "north-w", labels=("w",), daily_writes=10**7 * MIB)
    pool = Pool((limited, free, *grid("north", 2, 1)))
    pool.call(lambda core: core.drainer.set(free.name, True))
    job = pool.saved_job(labels=("w",), checkpoint_every=5.0)
    pool.run(30)
    pool.call(lambda core: core.drainer.set(free.name, False))
    pool.call(lambda core: core.drainer.set(limited.name, True))
    pool.until(lambda: pool.status(job).host == free.name)
    pool.run(10)
    pool.until_saved(job, seconds=30)
    assert limited.name not in pool.status(job).reason


@pytest.mark.parametrize("quick", "abc")
def test_large_inputs_go_to_the_lab_whose_owners_allow_the_network(quick):
    hosts = (replace(d, network_rate=None if d.lab.endswith(quick) else 125_000) for d in grid("north", 3, 2))
    pool, inputs = Pool(tuple(hosts)), Bundle("0" * 64, 64 * MIB)
    pool.call(
        lambda core: core.storage.finish_inputs("ada", "0" * 64, core.storage.open_inputs("ada", inputs))
    )
    job = pool.submit(inputs=inputs)
    pool.until_state(job, "running", seconds=60)
    assert pool.status(job).lab == f"north-{quick}"


@pytest.mark.parametrize("limit", [None, 10**7 * MIB])
def test_young_jobs_that_wait_for_a_link_get_drafts_unless_their_host_has_a_limit(limit):
    runner = Desktop("north-a9", "north", "north-a", 3, labels=("w",), daily_writes=limit)
    pool = Pool((runner, *grid("north", 3, 1)), THIN)
    jobs = [pool.submit(structs.replace(LONG, size=100 * MIB), labels=("w",)) for _ in range(3)]
    drafts = set()
    while not all(pool.status(job).saved_checkpoint for job in jobs):
        pool.run(0.5)
        assert pool.clock.now < 600
        drafts.update(job for job in jobs if pool.status(job).draft_age_seconds is not None)
    assert bool(drafts) is (limit is None)
