"""The broker checks every rule again, whatever a controller asks for."""

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, SIGNER, Pool
from tidepool.model import site_messages as site
from tidepool.model.host_messages import AskTail, Holding, Tail
from tidepool.model.job import Cause, Checkpoint, Ending, Head, JobState, Outcome, Output, Stream
from tidepool.model.spec import GIB, Bundle
from tidepool.model.views import ReleaseRequest, UserRequest

HOLDERS = ("north-b1", "north-c1")


@pytest.fixture
def pool():
    return Pool()


@pytest.fixture
def job(pool):
    return pool.running()


def test_a_save_sets_checkpoint_holders_and_output_in_one_key(pool, job):
    change = site.Change(job, pool.record(job).version, site.Save(pool.proposal(job), HOLDERS))
    [batch] = pool.say("north", change)
    assert [key for key in batch.writes if not key.startswith("term/")] == [f"job/{job}"]
    assert job in batch.changed
    view = pool.status(job)
    assert (view.saved_checkpoint, view.output_bytes, view.host) == (1, 10, "north-a1")
    assert [holder.lab for holder in view.holders] == ["north-b", "north-c"]


@pytest.mark.parametrize(
    "holders",
    [
        (),
        ("north-b1",),
        ("north-b1", "north-b1"),
        ("north-b1", "north-b2"),
        ("north-a1", "north-b1"),
        ("north-b1", "stranger"),
        ("north-b1", "north-site"),
        ("north-b1", "north-c2"),
    ],
)
def test_a_save_needs_two_good_holders_in_two_labs(pool, job, holders):
    pool.core.members.revoke("north-c2")
    assert pool.save(job, holders)


@pytest.mark.parametrize(("epoch", "number"), [(0, 2), (2, 2), (1, 1), (1, 3)])
def test_a_save_must_be_the_runners_next(pool, job, epoch, number):
    assert not pool.save(job)
    assert pool.save(job, checkpoint=Checkpoint(epoch, number, "root"))


def test_output_must_chain_exactly_from_the_committed_head(pool, job):
    first = pool.proposal(job)
    assert not pool.save(job)
    [good] = pool.proposal(job).receipts
    for receipts in (
        (),
        (*first.receipts, good),
        (replace(good, mac="forged"),),
        (SIGNER.segment("99", Stream.STDOUT, good.before, good.after),),
        (SIGNER.segment(job, Stream.STDOUT, Head(10, "another history"), good.after),),
        (SIGNER.segment(job, Stream.STDERR, Head(), good.after),),
    ):
        assert pool.save(job, receipts=receipts)
    assert pool.save(job, written=0, output=Output())
    assert not pool.save(job, written=0)


def test_a_change_needs_the_current_version_and_the_jobs_own_campus(pool, job):
    save = site.Save(pool.proposal(job), HOLDERS)
    assert pool.change(job, save, version=pool.record(job).version - 1)
    assert pool.change(job, save, campus="south")


def test_after_a_takeover_the_old_runner_commits_nothing(pool, job):
    stale = pool.proposal(job)
    assert not pool.claim(job, "north-b1", ran_seconds=3.0)
    assert pool.change(job, site.Save(stale, ("north-a2", "north-c1")))
    assert pool.change(job, site.End(1, Ending(Outcome(Cause.EXITED, 0)), 1.0))
    first, second = pool.core.reports.history("ada", job).instances
    assert (first.ended, second.epoch, second.ended_at) == ("silent", 2, None)
    assert (first.ran_seconds, pool.record(job).ran_seconds) == (3.0, 0.0)


def test_a_candidate_must_descend_from_exactly_the_saved_checkpoint(pool, job):
    pool.save(job)
    for origin in (None, Checkpoint(1, 1, "other"), Checkpoint(1, 2, "root")):
        assert pool.change(job, site.Claim("north-b1", "t", origin, False, 0, ""))


def test_a_trial_commits_nothing_until_it_is_promoted(pool, job):
    assert not pool.claim(job, "north-b2", on_trial=True, ticket="trial")
    assert pool.claim(job, "north-b2", on_trial=True, ticket="trial")
    assert pool.save(job, checkpoint=Checkpoint(2, 1, "root"))
    assert pool.status(job).host == "north-a1"
    assert not pool.claim(job, "north-b2", ticket="trial")
    assert pool.claim(job, "north-b2", ticket="trial")
    assert (pool.record(job).epoch, pool.record(job).trial) == (2, None)


def test_a_save_voids_the_trial_and_its_epoch_is_not_reused(pool, job):
    pool.claim(job, "north-b2", on_trial=True)
    pool.save(job)
    assert pool.record(job).has_closed(2)
    pool.claim(job, "north-c2")
    assert pool.record(job).epoch == 3


def test_a_claim_on_another_campus_moves_the_job_with_its_spec(pool, job):
    pool.claim(job, "south-a1", on_trial=True, ticket="t")
    assert pool.record(job).campus == "north"
    pool.mail.clear()
    pool.claim(job, "south-a1", ticket="t")
    news = dict(pool.take_mail(site.JobNews))
    assert news["north"].record.campus == "south"
    assert news["south"].spec and not news["south"].dispatched and news["south"].answers is None


def test_a_held_job_keeps_its_campus_only_to_have_its_copies_repaired(pool, job):
    pool.save(job)
    pool.core.control.hold("ada", job)
    record = pool.record(job)
    assert (record.campus, record.runner, record.ran_seconds) == ("north", None, 5.0)
    assert pool.claim(job, "north-b1")
    assert pool.change(job, site.Note(JobState.RESTORING, ""))
    assert pool.change(job, site.SetHolders(record.checkpoint, ()))
    assert pool.change(job, site.SetHolders(Checkpoint(1, 9, "root"), HOLDERS))
    assert not pool.change(job, site.SetHolders(record.checkpoint, ("north-a1", "north-b2")))
    pool.core.control.release("ada", job)
    assert pool.record(job).awaits_turn
    assert pool.change(job, site.HandBack())


def test_text_from_a_host_cannot_make_a_write_that_the_ledger_would_refuse(pool, job):
    huge = "x" * 2_000_000
    assert pool.claim(job, "north-a2", ticket=huge)
    pool.report("north", "north-a2", offer=replace(OFFER, labels=(huge,)))
    assert not pool.end(job, code=1, outcome=Outcome(Cause.EXITED, 1, huge))
    assert max(map(len, pool.ledger.values())) < 10_000


def test_a_note_cannot_end_a_job_or_be_repeated(pool, job):
    assert pool.change(job, site.Note(JobState.SUCCEEDED, ""))
    assert not pool.change(job, site.Note(JobState.STRANDED, "waits for north-b1"))
    assert pool.change(job, site.Note(JobState.STRANDED, "waits for north-b1"))
    assert not pool.save(job), "a returning runner keeps its job"
    assert pool.record(job).state is JobState.RUNNING


def test_a_save_past_the_quota_commits_and_holds(pool, job):
    pool.core.accounts.set_user(UserRequest("ada", quota=15))
    pool.save(job)
    assert pool.record(job).state is JobState.RUNNING
    pool.save(job)
    view = pool.status(job)
    assert (view.state, view.saved_checkpoint, view.output_bytes) == (JobState.HELD, 2, 20)
    assert "quota" in view.reason


def test_an_end_may_repeat_receipts_that_a_save_has_committed(pool, job):
    first = pool.proposal(job)
    pool.save(job)
    results = SIGNER.results(job, Bundle("f" * 64, 7))
    assert pool.end(job, results=SIGNER.results("99", results.bundle))
    assert pool.end(job, output=Output(), receipts=())
    assert not pool.end(job, receipts=first.receipts + pool.proposal(job).receipts, results=results)
    view = pool.status(job)
    assert (view.state, view.output_bytes, view.exit_code) == (JobState.SUCCEEDED, 20, 0)
    assert pool.core.storage.used("ada") == 27
    assert pool.claim(job, "north-b1"), "a job whose end is recorded never runs again"
    assert pool.core.control.cancel("ada", job).jobs == 0


def test_a_saved_end_stays_finishing_through_a_lost_host(pool, job):
    pool.save(job, end=Outcome(Cause.EXITED, 0))
    assert pool.save(job)
    pool.end(job, Cause.LOST)
    assert pool.record(job).state is JobState.FINISHING
    pool.claim(job, "north-b1")
    assert pool.record(job).state is JobState.FINISHING


def test_a_retry_commits_nothing_and_the_last_failure_does(pool):
    job = pool.running(retries=1)
    pool.end(job, code=3)
    assert (pool.record(job).state, pool.status(job).output_bytes) == (JobState.QUEUED, 0)
    pool.claim(job, "north-a1")
    pool.end(job, code=3)
    view = pool.status(job)
    assert (view.state, view.output_bytes, view.exit_code, view.retries_used) == (JobState.FAILED, 10, 3, 1)


def test_killed_leftovers_fail_a_job_at_once_and_its_output_is_kept(pool):
    job = pool.running(retries=1)
    pool.end(job, outcome=Outcome.of_leftovers(0, "killed vmstat"))
    view = pool.status(job)
    assert (view.state, view.output_bytes, view.exit_code, view.retries_used) == (JobState.FAILED, 10, 0, 0)
    assert (view.reason_code, "killed vmstat" in view.reason) == ("leftovers_killed", True)


def test_losing_hosts_uses_no_retries(pool, job):
    pool.save(job)
    for cause in [Cause.LOST, Cause.HOST_FAULT, Cause.NO_ROOM, Cause.BAD_COPY] * 2:
        pool.end(job, cause)
        assert (pool.record(job).state, pool.record(job).failures) == (JobState.RESTORING, 0)
        pool.claim(job, "north-a2")
    assert pool.record(job).ran_seconds == pool.record(job).saved.ran_seconds > 0


@pytest.mark.parametrize(
    "faults",
    [
        [("a1", Cause.KILLED), ("a2", Cause.KILLED)],
        [("a1", Cause.KILLED)] * 3,
        [("a1", Cause.CANNOT_START), ("a2", Cause.CANNOT_START), ("b1", Cause.CANNOT_START)],
        [("a1", Cause.CANNOT_START), ("a2", Cause.KILLED), ("b1", Cause.KILLED)],
    ],
)
def test_kills_and_failed_starts_fail_the_job_only_when_they_repeat(pool, job, faults):
    for host, cause in faults:
        assert not pool.claim(job, f"north-{host}")
        pool.end(job, cause, None)
    assert pool.record(job).state is JobState.FAILED


def test_a_kill_does_not_count_as_a_failed_start(pool, job):
    faults = [("b1", Cause.CANNOT_START), ("a1", Cause.KILLED), *[("b1", Cause.CANNOT_START)] * 2]
    for host, cause in faults:
        assert pool.record(job).state is not JobState.FAILED
        assert not pool.claim(job, f"north-{host}")
        pool.end(job, cause, None)
    assert pool.record(job).state is JobState.FAILED


def test_a_doubted_exit_is_no_evidence_against_a_job_that_is_then_killed(pool, job):
    exited = Ending(Outcome(Cause.EXITED, 1))
    assert not pool.change(job, site.End(pool.record(job).epoch, exited, 1.0, doubted=True))
    for state in (JobState.QUEUED, JobState.QUEUED, JobState.FAILED):
        assert not pool.claim(job, "north-a2")
        pool.end(job, Cause.KILLED, None)
        assert pool.record(job).state is state


def test_a_save_forgives_earlier_kills(pool, job):
    pool.end(job, Cause.KILLED, None)
    pool.claim(job, "north-a2")
    pool.save(job)
    pool.end(job, Cause.KILLED, None)
    assert pool.record(job).state is JobState.RESTORING


def test_it_does_so_even_if_it_comes_too_soon_to_forgive_an_exit(pool, job):
    pool.end(job, Cause.KILLED, None)
    pool.claim(job, "north-a2")
    exited = Ending(Outcome(Cause.EXITED, 1))
    assert not pool.change(job, site.End(pool.record(job).epoch, exited, 1000.0, doubted=True))
    assert not pool.claim(job, "north-a2") and not pool.save(job)
    pool.end(job, Cause.KILLED, None)
    assert pool.record(job).state is JobState.RESTORING


def test_a_job_past_its_limit_is_held_and_released_with_more(pool, job):
    pool.save(job)
    pool.end(job, Cause.MEMORY_LIMIT)
    assert "memory limit of 2" in pool.status(job).reason
    pool.core.control.release("ada", job, ReleaseRequest(memory=4 * GIB))
    record = pool.record(job)
    assert (record.state, record.needs.memory, record.checkpoint.number) == (JobState.QUEUED, 4 * GIB, 1)


def test_reports_from_abroad_reach_the_keeper_or_get_the_ledgers_word(pool, job):
    copy = Checkpoint(1, 1, "root")

    def heard(job, copies=(copy,)):
        pool.mail.clear()
        pool.say("south", site.Heard("south-a1", Holding(job, "run", 1, copies=copies)))
        return pool.mail

    for mail in (list(heard(job)), heard(job, copies=())):
        assert [(campus, type(item)) for campus, item in mail] == [("north", site.Heard)]
    pool.core.control.cancel("ada", job)
    pool.flush()
    for copies in ((copy,), ()):
        assert heard(job, copies)[0][1].order.record.state is JobState.CANCELLED
    pool.core.control.remove("ada", job)
    pool.flush()
    for copies in ((copy,), ()):
        assert heard(job, copies)[0][1].order.record is None
        assert heard("2", copies) == heard("not an id", copies) == []


def test_only_the_runners_tail_is_handed_over(pool, job):
    assert pool.core.sites.ask_tail("ada", job, "q", Stream.STDOUT, 0)
    pool.flush()
    assert pool.take_mail(site.Tell) == [
        ("north", site.Tell("north-a1", AskTail(job, "q", 1, Stream.STDOUT, 0)))
    ]
    tail = Tail(job, "q", 0, b"live")
    [batch] = pool.say("north", site.Heard("north-b1", tail), site.Heard("north-a1", tail))
    assert (batch.tails, batch.messages) == ([tail], [])


def test_only_the_latest_draft_or_the_checkpoint_after_it_can_be_saved(pool, job):
    first, second, third, fourth = (Checkpoint(1, number, "root") for number in (1, 2, 3, 4))
    assert pool.change(job, site.Skip(second))
    assert not pool.change(job, site.Skip(first))
    assert not pool.change(job, site.Skip(second))
    assert [pool.record(job).has_outlived(each) for each in (first, second, third)] == [True, False, False]
    assert pool.status(job).saved_checkpoint == 0
    for refused in (first, replace(second, root="another"), fourth):
        assert pool.save(job, checkpoint=refused)
    assert not pool.save(job, checkpoint=second)
    assert not pool.change(job, site.Skip(third))
    assert not pool.save(job, checkpoint=fourth)
    assert pool.save(job, checkpoint=third)


def test_a_takeover_ends_the_old_runners_draft(pool, job):
    draft = Checkpoint(1, 1, "root")
    assert not pool.change(job, site.Skip(draft))
    assert not pool.claim(job, "north-a2")
    assert pool.record(job).has_outlived(draft)
    assert pool.save(job, checkpoint=draft)
    assert not pool.save(job)


def test_a_job_that_is_over_shows_no_copies_since_hosts_keep_none(pool):
    job = pool.running()
    assert not pool.save(job)
    assert pool.status(job).holders
    assert not pool.end(job)
    assert not pool.status(job).holders


def test_the_time_for_which_a_lost_job_stood_still_is_not_unsaved_work(pool):
    job = pool.running()
    assert not pool.save(job, ran_seconds=6.0)
    pool.wait(9)
    assert not pool.end(job, Cause.LOST, None)  # after 7 s of running
    assert pool.core.reports.history("ada", job).instances[0].unsaved_seconds == 1
