"""A job's status says what is known, and no more."""

import pytest

from tests.broker_core.harness import Pool
from tidepool.model.job import JobState
from tidepool.model.site_messages import Note

HOLDERS = ("north-b1", "north-c1")


@pytest.fixture
def saved():
    pool = Pool()
    job = pool.running()
    assert not pool.save(job, HOLDERS)
    return pool, job


def test_with_no_controller_no_copy_is_said_to_be_in_reach_and_nothing_waits_in_silence(saved):
    pool, job = saved
    assert [each.in_touch for each in pool.status(job).holders] == [True, True]
    assert not pool.change(job, Note(JobState.STRANDED, "it waits"))
    pool.core.exports.ask("ada", job)
    for campus in ("south", "north"):
        pool.disconnect(campus)
    view = pool.status(job)
    assert [each.in_touch for each in view.holders] == [False, False]
    assert all(host in view.reason for host in HOLDERS)
    [checkpoint] = pool.core.exports.page("ada", job, None, 1).checkpoints
    assert checkpoint.pending and "No site controller" in checkpoint.reason


def test_a_job_that_is_over_lists_no_holders(saved):
    pool, job = saved
    pool.core.control.cancel("ada", job)
    assert pool.status(job).holders == ()


def test_a_drained_hosts_idle_slot_is_not_counted(saved):
    pool, _ = saved
    before = pool.core.reports.pool().campuses[0]
    pool.core.drainer.set("north-c", True)
    after = pool.core.reports.pool().campuses[0]
    assert (after.slots, after.busy_slots) == (before.slots - 2, before.busy_slots)
