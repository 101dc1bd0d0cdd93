"""What a controller says of a job holds up nothing, and is written only if something lasting has changed."""

import pytest
from msgspec.structs import replace

from drills.chaos.layout import grid
from tests.chaos.mutants import on_the_wire
from tests.chaos.scripted import Pool
from tests.site.test_site_futile_work import north
from tidepool.host.core import events
from tidepool.model.job import JobState
from tidepool.model.site_messages import Assign, Change, Claim, Note


def overheard(pool):
    actions = []
    pool.on_message = lambda sender, receiver, item: isinstance(item, Change) and actions.append(item)
    return actions


def a_job_that_waits_for_a_slot(pool):
    jobs = [pool.saved_job() for _ in pool.machines]
    pool.runner(jobs[0]).kill()
    pool.until(lambda: pool.status(jobs[0]).reason_code == "restore_waits_for_slot")
    pool.run(5)
    return jobs[0]


def test_a_restore_claims_the_version_that_it_began_with_and_history_still_knows_when_the_job_stopped():
    job = (pool := Pool()).saved_job(checkpoint_every=1000.0)
    pool.run(5)
    changes, lost_at = overheard(pool), pool.wall("broker1")
    pool.runner(job).kill()
    pool.until(lambda: pool.status(job).epoch > 1)
    note, claim = (next(each for each in changes if isinstance(each.action, kind)) for kind in (Note, Claim))
    assert note.version == claim.version
    assert pool.leader.reports.history("ada", job).instances[0].stopped_at == pytest.approx(lost_at, abs=0.1)


def test_a_lost_job_that_must_wait_is_written_as_lost():
    job = a_job_that_waits_for_a_slot(pool := Pool())
    record = pool.ledger.reread().storage.record(job)
    assert record.state == "restoring" and record.lost_at == pool.leader.storage.record(job).lost_at > 0


def test_words_are_not_written_and_a_new_leader_is_told_them_again():
    pool = Pool(grid("north", 4, 1), brokers=2)
    job = pool.saved_job(checkpoint_every=1000.0)
    pool.run(30)
    pool.until_saved(job)
    pool.runner(job).agent.tell(events.Awaits(job, pool.starts(job)[0].ticket, "vmstat"))
    pool.until(lambda: "vmstat" in pool.status(job).reason, 0.3)
    pool.run(2)
    assert pool.ledger.reread().storage.record(job).reason == ""
    old = pool.leader
    next(each for each in pool.brokers.values() if each.commit_loop).process.kill()
    pool.until(lambda: pool.leader not in (None, old) and pool.status(job).reason_code != "no_controller")
    pool.until(lambda: "vmstat" in pool.status(job).reason, 0.3)


def test_a_leader_of_0_6_0_is_sent_only_notes_that_it_answers(monkeypatch):
    def as_of_old(item, records):
        return [replace(item, takes_remarks=False) if isinstance(item, Assign) else item]

    on_the_wire(monkeypatch.setattr, as_of_old)
    changes = overheard(pool := Pool())
    a_job_that_waits_for_a_slot(pool)
    assert {each.action.is_remark for each in changes if isinstance(each.action, Note)} == {False}


def test_a_remark_on_an_earlier_version_changes_nothing():
    job = (pool := Pool()).saved_job(checkpoint_every=1000.0)
    pool.run(1)
    record = pool.leader.storage.record(job)
    late = Change(job, record.version - 1, Note(JobState.STRANDED, "It is late.", is_remark=True))
    pool.call(lambda core: core.sites._changes.apply("north", late))
    assert pool.leader.storage.record(job) == record


def test_that_there_are_no_holders_is_no_mere_remark_since_a_stopped_job_s_host_acts_on_it():
    pool = Pool(grid("north", 3, 1))
    job = pool.saved_job(checkpoint_every=100.0)
    pool.holders(job)[0].kill()
    pool.until(lambda: pool.status(job).reason_code == "no_second_lab", 200)
    pool.run(0.1)
    assert north(pool).state.jobs[job].ledger.reason_code == "no_second_lab"
