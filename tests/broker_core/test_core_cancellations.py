"""A cancellation that a restored ledger repeats brings the job's committed output with it."""

import pytest

from tests.broker_core.harness import commit
from tests.broker_core.test_core_trust import Witnessed
from tidepool.broker.backup.restore import _recovered
from tidepool.broker.core.recovery import cancellations
from tidepool.model.job import Gap, JobState, Stream


def start(pool, **spec):
    for job in (pool.wanted, pool.unwanted, pool.array):
        pool.core.control.cancel("ada", job)
    name = pool.submit(**spec)
    jobs = pool.open("north", 9)
    for job in jobs:
        assert not pool.claim(job, "north-a1")
        assert not pool.save(job)
    return name, jobs


def restore(pool, backup):
    pool.flush()
    stamp, pool.ledger = pool.core.stamp(), {}
    commit(pool.ledger, dict(_recovered(backup, [], 0)))
    pool.restart()
    pool.connect("north", "south", stamp=stamp)


@pytest.mark.parametrize("array", [None, 5])
def test_output_since_the_backup_is_kept_or_named(array, monkeypatch):
    monkeypatch.setattr(cancellations, "OUTPUTS_IN_A_NAME", 2)
    pool = Witnessed()
    name, jobs = start(pool, array=array)
    backup, before = list(pool.ledger.items()), pool.record(jobs[0]).output
    for job in jobs:
        assert not pool.save(job)
    after = pool.record(jobs[0]).output
    pool.core.control.cancel("ada", name)
    restore(pool, backup)
    for view in map(pool.status, jobs):
        assert (view.state, view.output, view.may_lack_end) == (JobState.CANCELLED, after, False)
        assert view.gaps == (Gap(Stream.STDOUT, before.stdout, after.stdout),)


def test_a_task_that_ended_between_the_backup_and_the_cancellation_may_lack_its_end():
    pool = Witnessed()
    name, jobs = start(pool, array=2)
    backup = list(pool.ledger.items())
    assert not pool.end(jobs[0])
    pool.core.control.cancel("ada", name)
    restore(pool, backup)
    assert pool.status(jobs[0]).may_lack_end


def test_a_cancellation_by_an_earlier_release_is_repeated_and_may_lack_its_end(monkeypatch):
    pool = Witnessed()
    job, _ = start(pool)
    backup = list(pool.ledger.items())
    monkeypatch.setattr(cancellations, "names_of", lambda user, job, *_: [f"{user}/{job}"])
    pool.core.control.cancel("ada", job)
    restore(pool, backup)
    assert (pool.status(job).state, pool.status(job).may_lack_end) == (JobState.CANCELLED, True)
