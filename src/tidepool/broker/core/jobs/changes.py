"""A controller's changes to a job. Every rule is checked again here, whatever the controller has checked."""

from contextlib import suppress
from itertools import takewhile
from typing import assert_never

import msgspec
from msgspec.structs import replace

from tidepool.broker.core.accounts.storage import Storage
from tidepool.broker.core.jobs import endings, transitions
from tidepool.broker.core.jobs.endings import Verdict
from tidepool.broker.core.jobs.exports import Exports
from tidepool.broker.core.jobs.family import Family, stored_bytes
from tidepool.broker.core.jobs.history import Histories
from tidepool.broker.core.jobs.outgrowing import room_to_go_on
from tidepool.broker.core.jobs.records import Jobs, looked_after_by
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.placement.dispatch import Dispatcher
from tidepool.broker.core.schema import MAX_REPORTED_BYTES, is_oversized
from tidepool.broker.core.settings import Clock
from tidepool.broker.signer import Signer, is_of_series
from tidepool.model import line
from tidepool.model.campuses import allows
from tidepool.model.fleet import HostInfo, bound_platform
from tidepool.model.growth import grown_to
from tidepool.model.ids import CampusName, HostName, Ticket, submission_of, task_of
from tidepool.model.job import (
    FINAL_STATES,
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
    ResourceUse,
    Saved,
    SegmentReceipt,
    Stream,
    Trial,
    beyond,
    chain,
)
from tidepool.model.notes import MAX_CODE, as_noted, can_be_said, with_note
from tidepool.model.reasons import Reason
from tidepool.model.site_messages import (
    Action,
    Borrow,
    CatchUp,
    Change,
    Claim,
    End,
    Exported,
    Grow,
    HandBack,
    Hold,
    JobNews,
    Note,
    Save,
    SaveAnswer,
    SetHolders,
    Skip,
)
from tidepool.model.spec import JobSpec, Resources

MAX_HOLDERS = 64
MAX_FAULTS_KEPT = 16
_OF_RESCUES = (Reason.RESCUING, Reason.SAVING_AFTER_RECLAIM)
UPLOADS_LOST = "its latest output or results went to a broker's disk that the pool has since lost"


class RefusedError(Exception):
    """The change breaks a rule. Nothing has been changed."""


class Changes:
    def __init__(
        self,
        outbox: Outbox,
        jobs: Jobs,
        histories: Histories,
        directory: Directory,
        storage: Storage,
        exports: Exports,
        dispatcher: Dispatcher,
        signer: Signer,
        clock: Clock,
    ) -> None:
        self._outbox = outbox
        self._jobs = jobs
        self._histories = histories
        self._directory = directory
        self._storage = storage
        self._exports = exports
        self._dispatcher = dispatcher
        self._signer = signer
        self._clock = clock

    def apply(self, campus: CampusName, change: Change) -> None:
        found = self._jobs.find(change.job)
        if found is None:
            return  # if it was removed, its campus has been sent the final record
        family, old = found
        action = change.action
        if isinstance(action, Note) and action.is_remark:
            with suppress(RefusedError):  # a later record is on its way to the campus, which speaks again
                _check_standing(old, campus, change)
                self._remark(family, old, action)
            return
        if isinstance(action, End):
            action = endings.by_the_ledger(old, action)
        try:
            _check_standing(old, campus, change)
            new = self._decide(old, family, action)
            new = _held_if_asked(old, new)
            if old.state is JobState.HELD and new.state is JobState.RESTORING and family.room <= 0:
                new = replace(new, state=JobState.QUEUED)  # a copy has turned up, but not its turn
            if change.author and new.state not in FINAL_STATES:
                new = line.lending_to(new, change.author)
            if len(encoded := msgspec.msgpack.encode(new)) > MAX_REPORTED_BYTES:
                raise RefusedError("the record would be too large")
        except RefusedError as refusal:
            self._outbox.send(campus, JobNews(old, answers=change.version, refusal=str(refusal)))
            return
        self._outbox.boundary()
        self._jobs.put(family, old, new, answers=change.version, encoded=encoded)
        if isinstance(action, Save) and action.adopts and new.checkpoint != old.checkpoint:
            before, old = old, transitions.adopted(old)  # which the same write may go on to hold
            self._histories.follow(before, old, "")
        if old.runner is not new.runner or old.trial is not new.trial:
            ran = action.ran_seconds if isinstance(action, End | Claim) else 0.0
            self._histories.follow(old, new, *_account(old, new, action), ran)
        if isinstance(action, HandBack):
            self._dispatcher.handed_back(campus, family.demand(new.needs))

    def lend(self, campus: CampusName, borrow: Borrow) -> None:
        for job, author in borrow.authors.items():
            if (found := self._jobs.find(job)) and looked_after_by(old := found[1]) == campus:
                new = line.lending_to(old, author)
                if not (old.state in (JobState.HELD, *FINAL_STATES) or is_oversized(new)):
                    self._outbox.boundary()
                    self._jobs.put(found[0], old, new)

    def _remark(self, family: Family, record: JobRecord, note: Note) -> None:
        noted = with_note(record, note, self._clock.wall)
        if can_be_said(record, note.state) and not is_oversized(noted):
            self._outbox.boundary()
            self._jobs.remark(family, record, noted)

    def _decide(self, record: JobRecord, family: Family, action: Action) -> JobRecord:
        def spec() -> JobSpec:
            return family.submission.spec_of(task_of(record.id))

        if isinstance(action, Save | End) and self._rests_on_a_lost_disk(record, action):
            _on_the_line(
                record, action.epoch if isinstance(action, End) else action.proposal.checkpoint.epoch
            )
            state = transitions.waiting_state(record)
            return transitions.closed(record, state, UPLOADS_LOST, code=Reason.LEDGER_RECOVERED)
        match action:
            case Save():
                return self._save(record, action)
            case Skip():
                return self._draft(record, action)
            case Claim():
                return self._claim(record, spec(), action)
            case CatchUp():
                return self._catch_up(record, spec(), action.ahead)
            case SetHolders():
                return self._set_holders(record, action)
            case Note():
                return _note(record, action, self._clock.wall)
            case End():
                return self._end(record, spec(), action)
            case Hold():
                record = replace(record, failed_restores=())  # its release tries those hosts again
                return transitions.held(record, action.reason, code=action.code[:MAX_CODE])
            case HandBack():
                if record.saved or (record.runner and record.lost_at is None):
                    raise RefusedError("a job with a live runner or a saved checkpoint cannot be handed back")
                return replace(transitions.closed(record, JobState.QUEUED, ""), campus=None)
            case Exported():
                if record.export is None:
                    raise RefusedError("no export is wanted")
                return self._exports.take(record, action)
            case Grow():
                _on_the_line(record, action.epoch)
                needs = grown_to(record.needs, spec(), action.needs)
                return replace(record, version=record.version + 1, needs=needs)
            case SaveAnswer():
                if record.pending_save is None:
                    raise RefusedError("no save is wanted")
                request = None if action.is_saved else transitions.unmet(record.save_request)
                return replace(record, version=record.version + 1, save_request=request)
            case _:
                assert_never(action)

    def _draft(self, record: JobRecord, draft: Skip) -> JobRecord:
        seen = _on_the_line(record, draft.checkpoint.epoch)
        if draft.keeps_draft or draft.checkpoint != seen.skipped:  # which a peer may have got since
            _check_is_next(seen, draft.checkpoint)
        if draft.keeps_draft:
            return replace(line.with_skipped(record, draft.checkpoint), version=record.version + 1)
        at = None if draft.age is None else self._clock.wall - draft.age
        kept = self._abridged(record, draft.proposal) if draft.proposal else None
        return replace(line.with_draft(record, draft.checkpoint, at, kept), version=record.version + 1)

    def _catch_up(self, record: JobRecord, spec: JobSpec, ahead: JobRecord) -> JobRecord:
        new, lent = line.joined(record, ahead), record.lent
        if new is record or new.last_epoch > max(
            record.last_epoch, lent.first + line.LENT_EPOCHS - 1 if lent else 0
        ):
            raise RefusedError("the line has nothing new, or an epoch that was not lent")

        def kept(draft: Proposal | None) -> Proposal | None:
            return draft and self._abridged(record, draft)

        def is_allowed(trial: Trial) -> bool:
            host = self._directory.usable(trial.placement.host)
            return host is not None and allows(spec.campuses, host.campus)

        trials = [
            replace(
                each, draft_proposal=kept(each.draft_proposal), origin_proposal=kept(each.origin_proposal)
            )
            for each in takewhile(is_allowed, new.trials)
        ]
        new = line.shortened(line.with_trials(new, tuple(trials)))
        if new.trial and new.trial != record.trial:  # its controller may be long in hearing from that host
            why = f"A trial began on {new.trial.host} while its campus could reach no broker."
            lost = max(0.0, self._clock.wall - (new.trials[0].started_at or self._clock.wall))
            note = Note(JobState.RESTORING, why, False, Reason.ON_TRIAL, lost, record.is_cut_off)
            new = with_note(new, note, self._clock.wall)
        return replace(new, version=record.version + 1, draft_proposal=kept(new.draft_proposal))

    def _abridged(self, record: JobRecord, proposal: Proposal) -> Proposal | None:
        """With one receipt for each stretch, so that the record stays small. None if it cannot be saved."""
        shown, series = beyond(record.output, proposal.receipts), self._storage.series
        if not all(self._signer.made_segment(record.id, each, series) for each in shown):
            return None
        if not (
            proposal.carries_output or chain(record.output, shown, proposal.output)[1] == proposal.output
        ):
            return None
        runs: list[tuple[Stream, Head, Head]] = []  # what it carries may lie between two of them
        for each in sorted(shown, key=lambda each: (each.stream, each.before.length)):
            is_next = bool(runs) and (runs[-1][0], runs[-1][2]) == (each.stream, each.before)
            runs.append((each.stream, runs.pop()[1] if is_next else each.before, each.after))
        return replace(
            proposal, receipts=tuple(self._signer.segment(record.id, *run, series) for run in runs)
        )

    def _rests_on_a_lost_disk(self, record: JobRecord, action: Save | End) -> bool:
        series = self._storage.series
        if (
            isinstance(action, End)
            and action.ending.results
            and not is_of_series(action.ending.results, series)
        ):
            return True
        receipts = action.ending.receipts if isinstance(action, End) else action.proposal.receipts
        return not all(is_of_series(each, series) for each in beyond(record.output, receipts))

    def _save(self, record: JobRecord, save: Save) -> JobRecord:
        proposal = save.proposal
        maker = _runner_of(_on_the_line(record, proposal.checkpoint.epoch), proposal.checkpoint.epoch)
        self._host(maker.host)
        if save.adopts:
            record = self._adopt(record, save.adopts)
        runner = record.runner
        if runner is None:
            raise RefusedError("only a save that adopts a trial may be of its work")
        if proposal.checkpoint not in (record.draft, record.skipped):
            _check_is_next(record, proposal.checkpoint)
        if endings.is_under_time_limit(record, proposal.end, proposal.ran_seconds, proposal.use):
            why = endings.describe(endings.RAISED_LIMIT, record)  # a saved end would be final
            return transitions.closed(record, transitions.waiting_state(record), why, code=Cause.LOST)
        if runner.host in save.holders or maker.host in save.holders:
            raise RefusedError("the runner is not one of the copies")
        holders = self._holders(save.holders)
        if len({holder.lab for holder in holders}) < 2:
            raise RefusedError("the holders are not in two labs")
        for holder in filter(self._directory.is_drained, holders):
            if holder.name not in record.holders:  # it may have been called empty
                raise RefusedError(f"{holder.name} is drained")
        growth = self._check_chain(record, proposal.receipts, proposal.output)
        on_the_way = 0.0 if save.sent_at is None else max(0.0, self._clock.wall - save.sent_at)
        new = replace(
            record,
            version=record.version + 1,
            state=JobState.FINISHING if proposal.end else JobState.RUNNING,
            reason="",
            reason_code="",
            lost_at=None,
            is_cut_off=False,
            draft=None,
            drafted_at=None,
            draft_proposal=None,
            skipped=line.skipped_after(record, proposal.checkpoint),
            saved=Saved(
                proposal.checkpoint,
                proposal.size,
                self._clock.wall,
                proposal.end,
                proposal.ran_seconds,
                save.age + on_the_way,
                proposal.cost,
                self._signer.save(
                    record.id, proposal.checkpoint, proposal.end, proposal.output, proposal.platform
                ),
                proposal.platform,
                limits=proposal.limits,
                taken_on=record.runner.host if record.runner else "",
            ),
            holders=save.holders,
            former_holders=(),
            output=proposal.output,
            use=_use_with(record, proposal.use),
            faults=record.faults if proposal.ran_seconds < record.faults_until else (),
            failed_restores=(),
            save_request=record.pending_save,
        )
        if line.is_only_trial_from(record, proposal.checkpoint):
            new = replace(new, state=record.state, lost_at=record.lost_at, is_cut_off=record.is_cut_off)
        else:
            new = line.with_trials(new, ())
            if record.reason_code in _OF_RESCUES and not proposal.end:  # its runner does not go on
                new = as_noted(new, record)
        if growth and growth > self._storage.quota_left(record.user):
            return replace(_held_for(new, Outcome(Cause.OVER_QUOTA)), version=new.version)
        return new

    def _adopt(self, record: JobRecord, ticket: Ticket) -> JobRecord:
        if record.trial is None or record.trial.ticket != ticket:
            raise RefusedError("that ticket is not the job's latest trial")
        if line.trials_of(record)[-1].origin != record.checkpoint:
            for placement in (*line.placements_of(record), *line.left_out(record)):
                self._host(placement.host)  # a revoked host's work is not taken
        campus = self._host(record.trial.host).campus
        return replace(transitions.adopted(record), campus=campus, started_at=self._clock.wall)

    def _claim(self, record: JobRecord, spec: JobSpec, claim: Claim) -> JobRecord:
        host, version = self._host(claim.host), record.version + 1
        if not allows(spec.campuses, host.campus):  # which would then look after the job
            raise RefusedError(f"{host.name} is outside the job's campuses")
        if _names(record.trial, claim) and not claim.on_trial:  # it runs, whatever its host has since become
            if line.trials_of(record)[-1].origin != record.checkpoint:  # as a controller of 0.5.1 would ask
                return replace(line.with_trials(record, ()), version=version)
            if claim.origin == record.checkpoint:
                return replace(self._adopt(record, claim.ticket), version=version)
        if claim.expires_at is not None and self._clock.wall > claim.expires_at:
            raise RefusedError("the move was read so late that it would repeat much work")
        draft = self._origin_of(record, claim)
        if host.offer and not host.offer.suits(spec):
            raise RefusedError(f"{host.name} does not suit the job")
        if host.offer and (
            lack := host.offer.lacks(draft.platform if draft else bound_platform(record, spec))
        ):
            raise RefusedError(f"{host.name} lacks {lack}")
        if any(_names(each, claim) for each in line.placements_of(record)):
            raise RefusedError("that ticket has already been granted an epoch")
        if self._directory.is_drained(host):  # it may have been called empty
            raise RefusedError(f"{host.name} is drained")
        placement = Placement(claim.host, claim.ticket, line.next_epoch(record))
        if claim.on_trial:
            trial = claim.trial(placement)
            new = line.with_trial(record, trial, draft, self._clock.wall - claim.draft_age, claim.keeps_draft)
            return replace(line.shortened(new), version=version)
        state = JobState.FINISHING if record.saved and record.saved.end else JobState.RUNNING
        return replace(
            transitions.closed(record, state, ""),
            campus=host.campus,
            epoch=placement.epoch,
            last_epoch=placement.epoch,
            runner=placement,
            started_at=self._clock.wall,
            has_lost_end=False,
            salvaged_end=None,
        )

    def _origin_of(self, record: JobRecord, claim: Claim) -> Proposal | None:
        """The draft from which the candidate was prepared, or None for the saved checkpoint."""
        if claim.origin == record.checkpoint:
            return None
        draft = claim.draft
        if not (claim.on_trial and draft and draft.checkpoint == claim.origin):
            raise RefusedError("the candidate does not descend from the saved checkpoint")
        seen = _on_the_line(record, draft.checkpoint.epoch)
        self._host(_runner_of(seen, draft.checkpoint.epoch).host)
        if draft.checkpoint not in (seen.draft, seen.skipped):
            _check_is_next(seen, draft.checkpoint)
        return self._abridged(record, draft) or replace(draft, receipts=())

    def _set_holders(self, record: JobRecord, change: SetHolders) -> JobRecord:
        if change.checkpoint != record.checkpoint:
            raise RefusedError("that is not the saved checkpoint")
        self._holders(change.holders)
        had_it = (*record.holders, *(self._host(name).name for name in change.others))
        former = transitions.former_holders(record, (h for h in had_it if h not in change.holders))
        new = replace(record, version=record.version + 1, holders=change.holders, former_holders=former)
        if record.waits_for_a_copy:  # one has turned up
            return replace(new, state=transitions.waiting_state(record), reason="", reason_code="")
        return replace(new, reason=transitions.HELD_BY_OWNER) if record.has_no_copy_left else new

    def _end(self, record: JobRecord, spec: JobSpec, end: End) -> JobRecord:
        host = _runner_of(record, end.epoch).host
        outcome = end.ending.outcome
        verdict = endings.judge(record, end, spec.retries, host, self._histories.killed_on(record))
        reason, use = endings.describe(outcome, record), end.ending.use
        if use and verdict not in (Verdict.SUCCEED, Verdict.FAIL):
            use = replace(use, cpu_seconds=0.0)  # the work since its save will be done again
        record = replace(record, use=_use_with(record, use))
        if verdict is Verdict.HOLD:
            room = self._room_to_go_on(record, spec, outcome)
            if isinstance(room, str):
                return _held_for(record, outcome, room)
            record = replace(record, needs=room)
        if verdict in (Verdict.SUCCEED, Verdict.FAIL):
            self._host(host)
            if self._results_pass_quota(record, end.ending):
                return _held_for(record, Outcome(Cause.OVER_QUOTA))
            if verdict is Verdict.SUCCEED:
                return self._with_end(
                    transitions.closed(record, JobState.SUCCEEDED, outcome.detail, end.ran_seconds), end
                )
            code = outcome.detail_code if outcome.is_of_leftovers else outcome.cause
            failed = transitions.closed(record, JobState.FAILED, reason, end.ran_seconds, code=code)
            return self._with_end(failed, end)
        # Work that must be done again counts twice only if the job's own failure lost it.
        counted = end.ran_seconds if verdict is Verdict.RETRY else 0.0
        again = transitions.closed(
            record, transitions.waiting_state(record), reason, counted, code=outcome.cause
        )
        again = replace(
            again,
            signal_after=max(record.signal_after, outcome.signal_after),
            footprint=max(record.footprint, outcome.footprint),
        )
        if outcome.cause is Cause.CANNOT_RESTORE:
            return replace(again, failed_restores=(*record.failed_restores, host)[-MAX_FAULTS_KEPT:])
        if verdict is Verdict.RETRY:
            return replace(again, failures=record.failures + 1, faults=())
        if verdict is Verdict.BLAME_HOST:
            starts = (*(record.failed_starts if record.faults else ()), *[host] * outcome.is_failed_start)
            faults = (*record.faults, host)
            again = replace(again, faults_until=endings.seconds_to_get_past(end, record))
            return replace(again, faults=faults[-MAX_FAULTS_KEPT:], failed_starts=starts[-MAX_FAULTS_KEPT:])
        return again

    def _room_to_go_on(self, record: JobRecord, spec: JobSpec, outcome: Outcome) -> Resources | str:
        demand = self._jobs.numbered(int(submission_of(record.id))).demand(record.needs)
        platform = bound_platform(record, spec)
        offers = (offer for offer in self._directory.offers_on(spec.campuses) if not offer.lacks(platform))
        return room_to_go_on(outcome, spec, demand, offers)

    def _results_pass_quota(self, record: JobRecord, ending: Ending) -> bool:
        """The vault had room for them, but another job's end may have taken it since."""
        if not (ending.results and ending.results.bundle.size):
            return False
        ended = replace(record, output=ending.output or record.output, results=ending.results.bundle)
        return stored_bytes(ended) - stored_bytes(record) > self._storage.quota_left(record.user)

    def _with_end(self, record: JobRecord, end: End) -> JobRecord:
        ending = end.ending
        if ending.output:
            self._check_chain(record, beyond(record.output, ending.receipts), ending.output)
        if ending.results and not self._signer.made_results(record.id, ending.results, self._storage.series):
            raise RefusedError("the vault has not vouched for the results")
        if record.saved and ending.output not in (None, record.output):
            record = replace(record, saved=replace(record.saved, output=record.output))
        return replace(
            record,
            output=ending.output or record.output,
            exit_code=ending.outcome.shown_code,
            results=ending.results.bundle if ending.results else None,
        )

    def _check_chain(self, record: JobRecord, receipts: tuple[SegmentReceipt, ...], goal: Output) -> int:
        """Returns the bytes that it adds."""
        heads = {Stream.STDOUT: record.output.stdout, Stream.STDERR: record.output.stderr}
        for receipt in receipts:
            if receipt.before != heads[receipt.stream]:
                raise RefusedError("the output does not extend what is committed")
            if not self._signer.made_segment(record.id, receipt, self._storage.series):
                raise RefusedError("the vault has not vouched for the output")
            heads[receipt.stream] = receipt.after
        if heads[Stream.STDOUT] != goal.stdout or heads[Stream.STDERR] != goal.stderr:
            raise RefusedError("the receipts do not lead to that output")
        return sum(goal.head(stream).length - record.output.head(stream).length for stream in Stream)

    def _holders(self, names: tuple[HostName, ...]) -> list[HostInfo]:
        if not 0 < len(names) <= MAX_HOLDERS or len(set(names)) != len(names):
            raise RefusedError(f"the holders must be 1 to {MAX_HOLDERS} different hosts")
        return [self._host(name) for name in names]

    def _host(self, name: HostName) -> HostInfo:
        host = self._directory.usable(name)
        if host is None:
            raise RefusedError(f"{name[:80]} is not an enrolled host, or it was revoked")
        return host


def _held_if_asked(old: JobRecord, new: JobRecord) -> JobRecord:
    """A hold waits only for its own runner's save."""
    if not old.pending_hold or new.pending_save or new.state is JobState.HELD or new.state in FINAL_STATES:
        return new
    held = transitions.held(new, old.pending_hold, code=Reason.HELD_BY_OWNER)
    return replace(held, version=new.version)


def _check_standing(record: JobRecord, campus: CampusName, change: Change) -> None:
    if record.version != change.version:
        raise RefusedError("the record has changed")
    if looked_after_by(record) != campus:
        raise RefusedError("this campus does not look after the job")
    is_stopped = record.state is JobState.HELD or record.state in FINAL_STATES
    if is_stopped and not isinstance(change.action, SetHolders | Exported):
        raise RefusedError(f"the job is {record.state}")


def _runner_of(record: JobRecord, epoch: int) -> Placement:
    if record.runner is None or record.runner.epoch != epoch:
        raise RefusedError(f"epoch {epoch} is not the runner's")
    return record.runner


def _on_the_line(record: JobRecord, epoch: int) -> JobRecord:
    """The record as the runner or trial with that epoch sees it."""
    _runner_of(seen := line.seen_by(record, epoch), epoch)
    return seen


def _check_is_next(record: JobRecord, checkpoint: Checkpoint) -> None:
    _runner_of(record, checkpoint.epoch)
    if record.saved and record.saved.end:
        raise RefusedError("the job's end is already saved")
    if checkpoint.number != record.next_number:
        raise RefusedError("the checkpoint is not the next one")


def _names(placement: Placement | None, claim: Claim) -> bool:
    return placement is not None and placement.host == claim.host and placement.ticket == claim.ticket


def _note(record: JobRecord, note: Note, wall: float) -> JobRecord:
    if not can_be_said(record, note.state):
        raise RefusedError(f"the job cannot be said to be {note.state}")
    noted = line.without_top(record) if note.void_trial else record
    if record.trial and not (noted.trial or noted.runner):  # nothing is left to answer it
        noted = replace(noted, save_request=transitions.unmet(record.save_request))
    noted = with_note(noted, note, wall)
    if noted == record:
        raise RefusedError("the record already says so")  # or a corrected note would be repeated for ever
    return replace(noted, version=record.version + 1)


def _use_with(record: JobRecord, reported: ResourceUse | None) -> ResourceUse | None:
    return (record.use or ResourceUse()).joined(reported) if reported else record.use


def _held_for(record: JobRecord, outcome: Outcome, more: str = "") -> JobRecord:
    words = f"{endings.describe(outcome, record).rstrip('.')}.", more, endings.remedy(outcome, record)
    reason = " ".join(filter(None, words))
    return transitions.held(record, reason, code=outcome.cause)


def _account(old: JobRecord, new: JobRecord, action: Action) -> tuple[str, Outcome | None]:
    """What became of the old runner, for the history."""
    if isinstance(action, End) and new.reason != UPLOADS_LOST:
        return endings.describe(action.ending.outcome, old), action.ending.outcome
    if isinstance(action, HandBack):
        return "its host was lost", None
    if isinstance(action, Claim):
        return action.why, None
    return new.reason, None
