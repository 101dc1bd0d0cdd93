"""Which jobs count against a fair share."""

from tests.broker_core.harness import Pool
from tidepool.model.job import JobState
from tidepool.model.site_messages import Note


def test_a_stranded_job_takes_none_of_its_owners_share():
    pool = Pool()
    job = pool.running()
    assert not pool.save(job, ("north-b1", "north-c1"))
    assert not pool.change(job, Note(JobState.STRANDED, "it waits"))
    assert pool.core._jobs._queue.slots("ada") == 0
    assert not pool.change(job, Note(JobState.RESTORING, "a holder is back"))
    assert pool.core._jobs._queue.slots("ada") == 1


def test_a_job_that_only_sends_its_results_takes_none_of_its_owners_share():
    pool = Pool()
    for job in [pool.running() for _ in range(2)]:
        assert not pool.change(job, Note(JobState.FINISHING, ""))
    pool.submit("bob")
    pool.open("north", 1)
    pool.submit("bob")
    pool.submit("ada")
    assert [pool.record(job).user for job in pool.open("north", 1)] == ["ada"]


def test_a_released_job_waits_behind_a_user_with_fewer_slots():
    pool = Pool()
    job = pool.running()
    pool.save(job, ("north-b1", "north-c1"))
    pool.core.control.hold("ada", job)
    pool.submit("ada")
    pool.open("north", 1)
    pool.submit("bob")
    pool.core.control.release("ada", job)
    pool.flush()
    assert pool.core._jobs._queue.slots("ada") == 1
