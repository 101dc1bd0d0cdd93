"""What a restore has brought back outlasts a release, a drain and a second restore."""

import msgspec
import pytest
from msgspec.structs import replace

from tests.broker_core import test_core_cancellations as cancellations
from tests.broker_core.harness import Pool
from tests.broker_core.test_core_lost_ends import restore, roll_forward, save
from tests.broker_core.test_core_trust import Witnessed, give_back
from tidepool.broker.backup.restore import _recovered
from tidepool.model import site_messages as site
from tidepool.model.job import Cause, JobState
from tidepool.model.reasons import Reason


def test_a_job_that_a_controller_has_only_as_ended_is_not_taken_for_unfinished():
    pool = Pool()
    known = site.KnownSave(job := pool.running(), save(pool, job), ("north-b1",), has_ended=True)
    restore(pool, list(pool.ledger.items()), known)
    assert pool.status(job).may_lack_end


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_release_that_starts_nothing_erases_no_end_that_0_5_1_salvaged(is_cancelled):
    pool = Pool()
    last = save(pool, job := pool.running())
    assert not pool.end(job)
    saved = replace(last.saved, output=last.output)
    before = replace(pool.record(job), state=JobState.HELD, has_lost_end=True, saved=saved, results=None)
    pool.ledger[f"job/{job}"] = msgspec.msgpack.encode(before)
    pool.restart()
    pool.connect("north", "south")
    pool.core.control.release("ada", job)
    assert pool.record(job).output == last.output
    if is_cancelled:
        pool.core.control.cancel("ada", job)
    else:
        assert not pool.change(job, site.Hold("No copy is left.", Reason.ALL_COPIES_GONE))
    after = pool.record(job)
    assert (after.output, after.gaps, after.saved) == (before.output, before.gaps, before.saved)
    assert not after.may_lack_end


@pytest.mark.parametrize(("outcome", "copies"), [((), 0), ((Cause.TIME_LIMIT, None), 1)])
def test_a_drain_counts_the_checkpoint_of_a_failed_job_that_the_vault_never_had(outcome, copies):
    pool = Pool()
    save(pool, job := pool.running(time_limit=5))
    backup = list(pool.ledger.items())
    assert not pool.save(job) and not pool.end(job, *outcome)
    roll_forward(pool, backup)
    assert pool.core.drainer.set("north-b1", True).copies == copies


def test_a_second_restore_does_not_undo_the_revocation_of_every_token():
    pool = Witnessed()
    stamp, backup = pool.core.stamp(), list(pool.ledger.items())
    pool.ledger = dict(_recovered(backup, [], 0))
    pool.restart()
    pool.core.trust.issue_admin_token()
    pool.core.trust.revoke_all_tokens()
    pool.connect("north", "south", stamp=stamp)
    pool.ledger = dict(_recovered(backup, [], (stamp := pool.core.stamp()).sequence))
    pool.restart()
    pool.connect("south", "north", stamp=stamp)
    assert [pool.core.accounts.count_tokens(user) for user in ("ada", "admin")] == [0, 1]


@pytest.mark.parametrize("had_started", [False, True])
def test_an_arrays_cancellation_comes_back_only_for_the_jobs_that_it_stopped(had_started):
    pool = Witnessed()
    for job in (pool.wanted, pool.unwanted):
        pool.core.control.cancel("ada", job)
    pool.flush()
    backup, jobs = list(pool.ledger.items()), pool.open("north", 2)
    assert not any(pool.claim(job, "north-a1") for job in jobs)
    backup = list(pool.ledger.items()) if had_started else backup
    assert not pool.end(jobs[0])
    pool.core.control.cancel("ada", pool.array)
    cancellations.restore(pool, backup)
    assert pool.status(pool.array).counts == {"queued": 1, "cancelled": 2}
    assert pool.record(jobs[0]).state == "queued"


def test_an_old_copy_does_not_stand_for_a_job_that_the_salvaged_ledger_saw_end():
    pool = Pool()
    job = pool.running()
    backup, outlived = list(pool.ledger.items()), save(pool, job)
    assert not pool.save(job) and not pool.end(job)
    ended = pool.record(job)
    roll_forward(pool, backup)
    assert give_back(pool, job, outlived) == ended


@pytest.mark.parametrize("is_salvaged", [True, False])
def test_every_instance_since_the_backup_counts_against_the_time_limit(is_salvaged):
    pool = Pool()
    job = pool.running()
    backup = list(pool.ledger.items())
    save(pool, job)
    pool.core.control.hold("ada", job)
    pool.core.control.release("ada", job)
    assert pool.open("north", 1) == [job] and not pool.claim(job, "north-a1")
    copy = save(pool, job)
    if is_salvaged:
        roll_forward(pool, backup)
    else:
        restore(pool, backup, site.KnownSave(job, copy, ("north-b1",)))
    assert pool.record(job).ran_seconds == 2 * copy.saved.ran_seconds
