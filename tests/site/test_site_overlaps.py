"""A host that lacks a job's copy is told to prepare while that arrives, and is claimed only once it has."""

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool
from tidepool.site.job import Job


@pytest.mark.parametrize("loses_a_source", [False, True])
def test_a_candidate_is_made_while_its_copy_arrives(monkeypatch, loses_a_source):
    pool = Pool(grid("north", 4, 2), overlap_bytes=MIB)
    job = pool.saved_job(replace(LONG, size=48 * MIB), checkpoint_every=600.0)
    holders, could_run_on = pool.holders(job), Job.could_run_on
    barred = [each.node for each in holders]
    monkeypatch.setattr(
        Job, "could_run_on", lambda job, host: host.name not in barred and could_run_on(job, host)
    )
    pool.runner(job).kill()

    def early():
        return [pool.oracle.runs[ticket] for ticket, order in pool.oracle.orders.items() if order.awaits_copy]

    pool.until(early)
    [run] = early()
    assert (job, run.origin) not in run.machine.agent.disk.synced and pool.status(job).epoch == 1
    if loses_a_source:
        holders[0].kill()
    pool.until(lambda: pool.status(job).epoch == 2)
    assert pool.runner(job) is run.machine and early() == [run]
    assert (job, run.origin) in run.machine.agent.disk.synced
    pool.finish(job)
