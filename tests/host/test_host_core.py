"""Transcripts of one host's core: what it is told, and what it does about it."""

from math import inf

import msgspec
import pytest
from msgspec.structs import replace

from tidepool.host.core import HostCore, effects, events
from tidepool.host.core.end import SLOW_END_SECONDS
from tidepool.host.core.pace import CAPTURE_RETRY_SECONDS
from tidepool.host.core.scrubs import SCRUB_EVERY_SECONDS
from tidepool.model.fleet import Offer, Peer
from tidepool.model.host_messages import (
    Abort,
    Ask,
    Discard,
    Due,
    Holding,
    News,
    Persist,
    Phase,
    Prepare,
    Transfer,
    TransferFailed,
    TransferFault,
    Vitals,
)
from tidepool.model.job import (
    Cause,
    Checkpoint,
    Ending,
    Head,
    JobRecord,
    JobState,
    Outcome,
    Output,
    Placement,
    Proposal,
    Saved,
    SegmentReceipt,
    Stamp,
    Stream,
)
from tidepool.model.spec import GIB, Bundle, JobSpec, Resources
from tidepool.net.channel import SMALL_FRAME_BYTES

SUCCESS = Outcome(Cause.EXITED, 0)
FIRST, SECOND, THIRD = (Checkpoint(1, number, f"root{number}") for number in (1, 2, 3))
ELSEWHERE = Placement("other", "theirs", 1)


class Script:
    """One host and one job. Each step returns the names of the work that it causes."""

    def __init__(self, copies=(), disk=50 * GIB, spec=None, daily_writes=None, sees_signals=False, **record):
        offer = Offer(1, Resources(2 * GIB, disk, 1), "x86_64", daily_writes=daily_writes)
        copies = [("7", events.Copy(c, GIB, 0)) for c in copies]
        self.core = HostCore("me", "run", offer, 0.0, copies, sees_signals=sees_signals)
        self.now = 0.0
        self.spec = spec or JobSpec(("true",))
        self.record = replace(
            JobRecord("7", "ada", 1, JobState.QUEUED, Resources(), campus="north"), **record
        )
        self.vitals = self.core.hello(1, 0, None, 0.0).vitals
        self.holdings = {}
        self.work = []

    @property
    def instance(self):
        return self.holdings["7"].instance

    @property
    def copies(self):
        return self.core.handle(Ask("7"), self.now)[-1].copies

    def tell(self, event):
        self.work = []
        for effect in self.core.handle(event, self.now):
            if isinstance(effect, Holding):
                self.holdings[effect.job] = effect
            elif isinstance(effect, Vitals):
                self.vitals = effect
            else:
                self.work.append(effect)
        assert self.core.next_wake > self.now
        assert self.vitals.room.slots >= 0
        return " ".join(type(effect).__name__ for effect in self.work)

    def wait(self, seconds):
        until, done = self.now + seconds, []
        while self.core.next_wake <= until:
            self.now = self.core.next_wake
            done.append(self.tell(events.Wake()))
        self.now = until
        return " ".join(filter(None, done))

    def change(self, **changes):
        self.record = replace(self.record, version=self.record.version + 1, **changes)
        return self.record

    def news(self, **changes):
        return self.tell(News("7", self.change(**changes), Stamp(1, "term", "seal")))

    def step(self, event, *details):
        return self.tell(event("7", self.instance.ticket, *details))

    def prepare(self):
        return self.tell(Prepare("7", self.record, self.spec))

    def grant(self, role="runner"):
        epoch = self.instance.epoch or self.record.last_epoch + 1
        placements = {"trial": None, role: Placement("me", self.instance.ticket, epoch)}
        return self.news(state=JobState.RUNNING, last_epoch=epoch, **placements)

    def run(self, role="runner"):
        assert self.prepare() == "MakeCandidate"
        assert self.step(events.Prepared) == ""
        assert self.grant(role) == "Start"
        return self

    def captured(self, checkpoint, end=None):
        proposal = Proposal(checkpoint, Output(), (), GIB, 1, 0.0, 0.0, end)
        return self.step(events.Captured, proposal, events.Copy(checkpoint, GIB, 1))

    def save(self, checkpoint):
        assert self.step(events.SafePoint) == "Capture"
        self.captured(checkpoint)
        self.news(saved=saved(checkpoint))
        return self

    def receive(self, checkpoint, job="7", size=GIB):
        assert self.tell(transfer(checkpoint, job=job, size=size)) == "ReceiveCopy"
        return self.tell(events.TransferEnded(job, "t", None, events.Copy(checkpoint, size, 1)))


def saved(checkpoint, end=None):
    return Saved(checkpoint, GIB, 0.0, end)


def transfer(checkpoint, job="7", source="other", target="me", size=GIB, rate=100):
    return Transfer(job, "t", checkpoint, Peer(source, "a:1"), Peer(target, "b:1"), size, rate)


def holder(end=None, **options):
    return Script([FIRST], saved=saved(FIRST, end), runner=ELSEWHERE, epoch=1, last_epoch=1, **options)


def test_a_job_runs_saves_and_ends():
    host = Script().run()
    assert (host.instance.phase, host.vitals.room.slots) == (Phase.RUNNING, 0)
    assert host.step(events.SafePoint) == "Capture"
    assert host.captured(FIRST) == ""
    assert (host.instance.proposal.checkpoint, host.copies) == (FIRST, (FIRST,))
    assert host.news(saved=saved(FIRST)) == ""
    assert host.instance.proposal is None
    assert host.step(events.Stopped, SUCCESS) == "UploadEnd"
    assert (host.instance.phase, host.vitals.room.slots) == (Phase.FINISHING, 1)
    host.step(events.EndUploaded, Ending(SUCCESS, Output()))
    host.wait(1)
    assert host.instance.ending == Ending(SUCCESS, Output())
    assert host.news(state=JobState.SUCCEEDED, runner=None) == "Remove DropCopy"
    assert (host.instance, host.core.is_busy, host.vitals.room.free.disk) == (None, False, 50 * GIB)


def test_a_ticket_starts_once_whatever_is_repeated():
    host = Script().run()
    assert [host.prepare(), host.news(), host.step(events.Prepared), host.step(Discard)] == [""] * 4
    assert host.instance.phase is Phase.RUNNING


def test_a_ticket_of_an_earlier_run_is_never_started():
    host = Script()
    host.prepare()
    host.step(events.Prepared)
    assert host.news(runner=Placement("me", "earlier-1", 1), last_epoch=1) == ""
    assert host.instance.phase is Phase.READY


def test_silence_stops_nothing():
    host = Script().run()
    assert (host.core.next_wake, host.wait(1e7)) == (inf, "")


def test_a_stale_instance_is_removed_and_an_older_record_does_not_bring_it_back():
    host = Script().run().save(FIRST)
    older, ticket = host.record, host.instance.ticket
    assert host.news(runner=Placement("other", "theirs", 2), last_epoch=2) == "Remove"
    assert host.tell(News("7", older, Stamp(1, "term", "seal"))) == ""
    assert host.tell(events.Stopped("7", ticket, SUCCESS)) == ""
    assert (host.instance, host.copies) == (None, (FIRST,))


def test_a_prepare_that_does_not_fit_ends_and_stays_listed_until_discarded():
    host = Script().run()
    assert host.tell(Prepare("8", replace(host.record, id="8", runner=None), host.spec)) == ""
    refused = host.holdings["8"].instance
    assert refused.ending.outcome.cause is Cause.NO_ROOM
    assert len(host.core.hello(1, 0, None, 0.0).holdings) == 2
    assert host.tell(Discard("8", refused.ticket)) == ""
    assert host.holdings["8"].instance is None


def test_a_prepare_replaces_the_instance_that_its_record_shows_to_be_stale():
    host = Script().run()
    first = host.instance.ticket
    host.change(runner=None)
    assert host.prepare() == "Remove MakeCandidate"
    assert host.instance.ticket != first


def test_no_copy_no_candidate():
    host = Script(saved=saved(FIRST))
    assert host.prepare() == ""
    assert host.instance.ending.outcome.cause is Cause.BAD_COPY


def test_a_candidate_goes_when_another_checkpoint_is_saved():
    host = holder()
    late = Prepare("7", host.record, host.spec)
    host.prepare()
    assert host.news(saved=saved(SECOND)) == "Remove"
    assert (host.tell(late), host.instance) == ("", None)


def test_a_trial_captures_and_uploads_nothing_until_it_is_promoted():
    host = holder().run("trial")
    host.tell(Due("7", 2, 2, 0.0, 60.0))
    assert host.step(events.SafePoint) == "Continue"
    assert host.core.ticket_of("7", 2) is None
    assert host.step(events.Stopped, SUCCESS) + host.wait(100) == ""
    assert host.instance.phase is Phase.FINISHING
    assert host.grant() == "UploadEnd"


def test_a_void_trial_is_removed():
    assert holder().run("trial").news(trial=None) == "Remove"


def test_a_due_may_be_moved_and_waits_for_the_save_before_it():
    host = Script().run()
    assert host.step(events.SafePoint) == "Capture"
    host.captured(FIRST)
    assert host.tell(Due("7", 1, 1, 0.0, 600.0)) == ""
    host.tell(Due("7", 1, 2, 100.0, 600.0))
    host.tell(Due("7", 1, 2, 5.0, 600.0))
    assert host.wait(10) + host.step(events.SafePoint) == "Continue"
    assert host.news(saved=saved(FIRST)) == "SetDue"
    assert host.step(events.SafePoint) == "Capture"
    assert (host.work[0].number, host.work[0].base) == (2, FIRST)
    host.captured(SECOND)
    assert host.news(saved=saved(SECOND)) == "DropCopy"
    assert host.copies == (SECOND,)


def test_an_undue_safe_point_is_taken_only_if_they_are_rare():
    host = Script().run().save(FIRST)
    host.tell(Due("7", 1, 2, 600.0, 600.0))
    assert host.wait(10) + host.step(events.SafePoint) == "Continue"
    assert host.wait(400) + host.step(events.SafePoint) == "Capture"


def test_a_rare_safe_point_during_a_save_is_made_up_for_at_the_next():
    host = Script().run()
    host.step(events.SafePoint)
    host.captured(FIRST)
    assert host.wait(1000) + host.step(events.SafePoint) == "Continue"
    host.news(saved=saved(FIRST))
    assert host.wait(1) + host.step(events.SafePoint) == "Capture"


def test_a_failed_capture_is_tried_again_under_the_same_number():
    host = Script().run()
    host.step(events.SafePoint)
    assert host.step(events.CaptureFailed) + host.step(events.SafePoint) == "Continue"
    assert host.wait(CAPTURE_RETRY_SECONDS) + host.step(events.SafePoint) == "Capture"
    assert host.work[0].number == 1


def test_a_failed_capture_is_reported_until_one_succeeds():
    host = Script().run()
    host.step(events.SafePoint)
    host.step(events.CaptureFailed, "no room")
    assert host.instance.trouble == "no room"
    host.wait(CAPTURE_RETRY_SECONDS)
    assert host.save(FIRST).instance.trouble == ""


def test_inputs_count_against_the_disk_until_they_are_unpacked():
    spec = JobSpec(("true",), inputs=Bundle("digest", 3 * GIB), checkpoint="exit")
    host = Script(disk=10 * GIB, spec=spec)
    host.prepare()
    assert (host.vitals.room.free.disk, host.core.instance_bytes) == (GIB, 9 * GIB)
    host.step(events.Prepared)
    assert (host.vitals.room.free.disk, host.core.instance_bytes) == (4 * GIB, 6 * GIB)

    crowded = Script(disk=10 * GIB, spec=spec)
    crowded.receive(FIRST, job="8", size=2 * GIB)
    crowded.prepare()
    assert crowded.instance.ending.outcome.cause is Cause.NO_ROOM


def test_a_restore_does_not_reset_the_time_limit():
    host = holder(time_limit=100.0, ran_seconds=70.0).run()
    assert host.wait(19) == ""
    assert host.wait(1) == "SetDue"
    assert host.wait(9) == ""
    assert host.wait(1) == "Kill UploadEnd"
    assert host.work[1].outcome.cause is Cause.TIME_LIMIT


def test_a_failure_that_will_be_retried_uploads_nothing():
    host = Script(spec=JobSpec(("false",), retries=1)).run()
    assert host.step(events.Stopped, Outcome(Cause.EXITED, 1)) + host.wait(60) == ""
    assert host.instance.ending == Ending(Outcome(Cause.EXITED, 1))


def test_one_for_killed_leftovers_is_not_retried_and_uploads_its_end():
    host = Script(spec=JobSpec(("true",), retries=1)).run()
    assert host.step(events.Stopped, Outcome.of_leftovers(0, "killed vmstat")) == "UploadEnd"


def test_a_slow_end_is_saved_once_as_a_last_checkpoint():
    host = Script().run()
    host.step(events.Stopped, SUCCESS)
    assert host.wait(SLOW_END_SECONDS) == "Capture"
    assert host.work[0].end == SUCCESS
    host.captured(FIRST, SUCCESS)
    assert host.news(saved=saved(FIRST, SUCCESS)) + host.wait(1000) == ""
    host.step(events.EndUploaded, Ending(SUCCESS, Output()))
    assert host.instance.phase is Phase.ENDED


def test_an_end_over_quota_is_saved_before_the_job_is_held():
    host = Script().run()
    host.step(events.Stopped, SUCCESS)
    host.wait(1)
    assert host.step(events.ResultsRefused, "full") == "Capture"
    host.captured(FIRST, SUCCESS)
    assert host.instance.phase is Phase.FINISHING
    assert host.news(saved=saved(FIRST, SUCCESS)) == "Remove"
    assert host.instance.ending == Ending(Outcome(Cause.OVER_QUOTA, detail="full"))


def test_a_saved_end_takes_no_slot_and_runs_no_command():
    host = holder(SUCCESS)
    host.prepare()
    host.step(events.Prepared)
    assert (host.vitals.room.slots, host.grant(), host.wait(1000)) == (1, "UploadEnd", "")


@pytest.mark.parametrize("outcome", [SUCCESS, Outcome(Cause.EXITED, 143), Outcome(Cause.KILLED)])
def test_an_exit_just_before_a_shutdown_is_a_lost_instance(outcome):
    host = Script().run()
    host.step(events.Stopped, outcome)
    host.step(events.EndUploaded, Ending(outcome, Output()))
    host.wait(0.1)
    assert host.instance.ending is None
    assert host.tell(events.Shutdown()) == "Remove"
    assert host.instance.ending.outcome.cause is Cause.LOST


def test_a_reclaimed_host_loses_its_job_takes_nothing_and_serves_its_copies():
    host = Script().run().save(FIRST)
    assert host.tell(events.Lending(False, saves=False)) == "Remove"
    assert (host.instance.ending.outcome.cause, host.vitals.lending) == (Cause.LOST, False)
    host.tell(transfer(FIRST, job="8"))
    assert host.work == [TransferFailed("8", "t", TransferFault.FULL)]
    assert host.tell(transfer(FIRST, source="me", target="other")) == "SendCopy"
    host.tell(events.Lending(True))
    assert host.vitals.lending


def test_an_unfit_host_names_the_fix_and_takes_no_job():
    host = Script()
    host.tell(events.Probed("Install bubblewrap."))
    assert (host.vitals.fit, host.vitals.reason, host.prepare()) == (False, "Install bubblewrap.", "")
    host.tell(events.Probed(""))
    assert host.vitals.fit


def test_a_copy_is_kept_until_a_record_outlives_it():
    host = holder()
    host.receive(SECOND)
    assert host.news(state=JobState.STRANDED) == ""
    assert host.copies == (FIRST, SECOND)
    assert host.news(runner=None, state=JobState.HELD) == "DropCopy"
    assert host.copies == (FIRST,)
    assert host.tell(News("7", None, Stamp(1, "term", "seal"))) == "DropCopy"
    assert host.copies == ()


def test_an_outlived_copy_is_a_base_that_counts_as_free_and_gives_way():
    host = holder(disk=4 * GIB)
    assert host.news(saved=saved(THIRD)) == ""
    assert (host.copies, host.vitals.room.free.disk) == ((FIRST,), 4 * GIB)
    assert host.tell(transfer(FIRST, job="8", size=4 * GIB)) == "ReceiveCopy DropCopy"


def test_a_base_also_gives_way_to_a_copy_that_needs_more_than_its_order_said():
    host = holder(disk=4 * GIB)
    host.news(saved=saved(THIRD))
    assert host.tell(transfer(FIRST, job="8", size=1000)) == "ReceiveCopy"
    assert "DropCopy" in host.tell(events.TransferEnded("8", "t", TransferFault.FULL))


def test_a_base_goes_once_the_saved_checkpoint_is_here():
    host = holder()
    host.news(saved=saved(THIRD))
    assert host.receive(THIRD) == "DropCopy"
    assert host.copies == (THIRD,)


def test_a_full_disk_refuses_a_copy_and_keeps_the_rest():
    host = holder(disk=3 * GIB)
    assert host.tell(transfer(FIRST, job="8", size=2 * GIB)) == "ReceiveCopy"
    host.tell(transfer(FIRST, job="9"))
    assert (host.work, host.copies) == ([TransferFailed("9", "t", TransferFault.FULL)], (FIRST,))
    assert host.tell(Abort("8", "t")) == "CancelTransfer"
    assert host.tell(transfer(FIRST, job="9")) == "ReceiveCopy"


def test_a_repeated_transfer_only_changes_the_rate():
    host = Script()
    orders = [transfer(FIRST), transfer(FIRST), transfer(FIRST, rate=5)]
    assert [host.tell(order) for order in orders] == ["ReceiveCopy", "", "SetRate"]


def test_a_source_whose_copy_is_rejected_checks_it_and_stops_vouching():
    host = holder()
    host.tell(transfer(FIRST, source="me", target="other"))
    assert host.tell(events.TransferEnded("7", "t", TransferFault.BAD_SOURCE)) == "TransferFailed VerifyCopy"
    host.tell(events.CopyDamaged("7", FIRST))
    assert host.holdings["7"].copies == ()


def test_copies_are_scrubbed_but_not_while_the_owner_is_there():
    host = holder()
    assert host.wait(SCRUB_EVERY_SECONDS) == "VerifyCopy"
    assert host.work == [effects.VerifyCopy("7", FIRST)]
    host.tell(events.Lending(False))
    assert host.wait(2 * SCRUB_EVERY_SECONDS) == ""


def unsaved_for_30_hours(monkeypatch):
    monkeypatch.setattr("tidepool.host.core.scrubs.Scrubs.copy_added", lambda *_: None)
    host, receipts = Script().run(), ()
    for _ in range(30 * 60):
        host.wait(60)
        if host.step(events.SafePoint) == "Capture":
            receipts += (SegmentReceipt(Stream.STDOUT, Head(), Head(), ""),) * 2
            checkpoint = Checkpoint(1, len(receipts) // 2, "root")
            proposal = Proposal(checkpoint, Output(), receipts, GIB, 1, 0.0, host.now)
            host.step(events.Captured, proposal, events.Copy(checkpoint, 0, 0, in_memory=True))
            host.news(draft=checkpoint)
    return host, receipts


def test_captures_that_are_never_saved_do_not_pile_up_receipts_without_end(monkeypatch):
    _, receipts = unsaved_for_30_hours(monkeypatch)
    assert 200 < len(receipts) < 400


def test_a_host_with_1000_unsaved_jobs_can_greet_and_then_reports_every_receipt(monkeypatch):
    _, receipts = unsaved_for_30_hours(monkeypatch)
    head = Head(GIB, "d" * 64)
    real = tuple(SegmentReceipt(each.stream, head, head, "m" * 32) for each in receipts)
    proposal, jobs = Proposal(FIRST, Output(), real, 1, 1, 0.0, 0.0), [f"7.{task}" for task in range(1000)]
    core = HostCore("me", "run", Offer(1000, Resources(4000 * GIB, 20_000 * GIB, 1000), "x86_64"), 0.0)
    for job in jobs:
        record = JobRecord(job, "ada", 1, JobState.QUEUED, Resources(), campus="north")
        runner = Placement("me", core.handle(Prepare(job, record, JobSpec(("true",))), 0.0)[0].ticket, 1)
        record = replace(record, version=2, state=JobState.RUNNING, last_epoch=1, runner=runner)
        core.handle(events.Prepared(job, runner.ticket), 0.0)
        core.handle(News(job, record, Stamp(1, "term", "seal")), 0.0)
        core.handle(events.SafePoint(job, runner.ticket), 0.0)
        core.handle(
            events.Captured(job, runner.ticket, proposal, events.Copy(FIRST, 0, 0, in_memory=True)), 0.0
        )
    hello = core.hello(1, 1, None, 0.0)
    assert len(msgspec.msgpack.encode(hello)) <= SMALL_FRAME_BYTES
    assert [each.instance.epoch for each in hello.holdings] == [1] * 1000
    reports = [*hello.holdings, *core.handle(events.Welcomed(True), 0.0)]
    latest = {each.job: each.instance.proposal for each in sorted(reports, key=lambda each: each.sequence)}
    assert latest == dict.fromkeys(jobs, proposal)


def test_the_greeting_of_a_host_with_very_many_copies_is_not_too_large():
    copies = [(f"1000000.{task}", events.Copy(FIRST, 1, 0)) for task in range(100_000)]
    core = HostCore("me", "run", Script().core.offer, 0.0, copies)
    assert len(msgspec.msgpack.encode(core.hello(1, 1, None, 0.0))) <= SMALL_FRAME_BYTES


def test_a_host_takes_copies_of_no_more_jobs_than_a_greeting_holds(monkeypatch):
    monkeypatch.setattr("tidepool.host.core.host.MOST_JOBS", 2)
    host = holder()
    assert [host.tell(transfer(FIRST, job=job)) for job in "89"] == ["ReceiveCopy", "TransferFailed"]
    assert host.tell(transfer(SECOND)) == "ReceiveCopy"


def test_a_host_reports_for_how_long_its_clock_has_stood_still():
    host = Script().run()
    host.core.paused_seconds = 60.0
    host.tell(Ask("7"))
    assert host.instance.paused_seconds == 60.0


@pytest.mark.parametrize(("lent", "set_aside"), [(50 * GIB, 2 * GIB), (2 * GIB, GIB)])
def test_a_snapshot_has_disk_set_aside_for_its_memory_but_none_that_is_not_lent(lent, set_aside):
    spec = JobSpec(("true",), disk=GIB, checkpoint="snapshot")
    host = Script(disk=lent, spec=spec, needs=spec.needs).run()
    assert host.core.spare_disk == (set_aside, lent - GIB - set_aside)


def test_a_jobs_software_and_disk_together_stay_within_what_the_host_lends():
    spec = JobSpec(("true",), disk=GIB, software=Bundle("a" * 64, GIB // 4))
    host = Script(disk=GIB, spec=spec, needs=spec.needs)
    host.run()
    assert host.core.instance_bytes <= GIB
    assert host.step(events.DiskUsed, GIB // 2) == ""
    assert host.step(events.DiskUsed, GIB * 3 // 4) == "Remove"


def test_a_job_that_a_reclaim_has_killed_is_not_counted_while_no_controller_has_heard():
    host = Script().run()
    assert host.core.instances == 1
    assert host.tell(events.Lending(False, serving=False)) == "Remove"
    assert host.core.instances == 0


def test_a_wait_for_the_pool_is_no_running_time():
    host = Script(time_limit=100.0).run()
    host.wait(10)
    host.step(events.Stood)
    assert "Kill" not in host.wait(500)
    host.step(events.WentOn)
    assert "Kill" not in host.wait(89)
    assert host.wait(1) == "Kill UploadEnd"


def test_work_after_the_commands_end_is():
    host = Script(time_limit=100.0).run()
    host.step(events.Stood)
    assert "Kill" not in host.wait(101)
    assert "Kill" in host.step(events.Stood) + host.wait(1)


def test_an_exit_with_85_is_saved_though_no_save_is_due():
    host = Script().run().save(FIRST)
    host.wait(8)
    assert host.step(events.SafePoint) == "Continue"
    assert host.step(events.SafePoint, 0, True) == "Capture"


def test_a_draft_that_is_being_written_is_not_dropped_by_a_repeated_order_after_a_reclaim():
    host = holder()
    host.tell(replace(transfer(SECOND, size=1), in_memory=True))
    host.tell(events.TransferEnded("7", "t", copy=events.Copy(SECOND, 1, 0, in_memory=True)))
    assert host.tell(Persist("7", SECOND)) == "PersistCopy"
    host.tell(events.Lending(False))
    assert host.tell(Persist("7", SECOND)) == ""


def test_a_host_falls_idle_when_a_reclaim_turns_away_all_that_it_had_of_a_job():
    host = Script()
    host.tell(replace(transfer(FIRST, size=1), in_memory=True))
    assert host.core.is_busy
    host.tell(events.Lending(False))
    assert not host.core.is_busy


@pytest.mark.parametrize("failure", [Outcome(Cause.EXITED, 1), Outcome(Cause.MISSING_RESULT, 0)])
def test_a_failure_that_another_lab_may_yet_try_is_never_saved_as_the_end(failure):
    host = Script().run()
    assert host.step(events.Stopped, failure) + host.wait(10 * SLOW_END_SECONDS) == "UploadEnd"
    assert host.step(events.ResultsRefused, "full") == "Remove"
    assert host.instance.ending.outcome.cause is Cause.OVER_QUOTA
