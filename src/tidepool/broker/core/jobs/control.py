"""An owner's save, hold, release, cancellation and removal of a job, a task or an array.

A change to a whole array may take many batches. Its first write says what is under way, so a broker that
starts from any of them finishes it.
"""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from tidepool.broker.core.accounts.storage import Storage
from tidepool.broker.core.jobs import transitions
from tidepool.broker.core.jobs.admission import require_offered
from tidepool.broker.core.jobs.dependencies import Dependencies
from tidepool.broker.core.jobs.exports import Exports
from tidepool.broker.core.jobs.family import Family, raised
from tidepool.broker.core.jobs.history import Histories
from tidepool.broker.core.jobs.mending import Runs
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.assignments import Assignments
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.recovery import cancellations
from tidepool.broker.core.recovery.lost_saves import gaps_up_to
from tidepool.broker.core.schema import Sweep, chosen
from tidepool.model import limits
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId, UserName, submission_of, task_of
from tidepool.model.job import FINAL_STATES, JobRecord, JobState
from tidepool.model.limits import MAX_ARRAY
from tidepool.model.reasons import Reason
from tidepool.model.revocations import Revoked
from tidepool.model.spec import VM
from tidepool.model.views import Affected, ReleaseRequest, Saving

_NO_LARGER = ReleaseRequest()
_OWN_ENDS = (JobState.SUCCEEDED, JobState.FAILED)


class Control:
    def __init__(
        self,
        outbox: Outbox,
        jobs: Jobs,
        histories: Histories,
        directory: Directory,
        storage: Storage,
        exports: Exports,
        dependencies: Dependencies,
        assignments: Assignments,
    ) -> None:
        self._outbox = outbox
        self._jobs = jobs
        self._histories = histories
        self._directory = directory
        self._storage = storage
        self._exports = exports
        self._dependencies = dependencies
        self._assignments = assignments

    def hold(self, user: UserName, job: JobId, by_admin: bool = False) -> Affected:
        return self._apply(*self._jobs.to_change(user, job), Sweep(JobState.HELD, by_admin=by_admin))

    def save(self, user: UserName, job: JobId, by_admin: bool = False, *, then_hold: bool = False) -> Saving:
        family, only = self._jobs.to_change(user, job)
        count = 0
        for old in _records(family, only):
            if transitions.has_unsaved_work(old) and not then_hold:
                count, new = count + 1, transitions.asked_to_save(old)
            elif old.save_request and not old.pending_save and old.state not in FINAL_STATES:
                new = replace(old, version=old.version + 1, save_request=None)  # an earlier one's failure
            else:
                continue
            if new is not old:
                self._outbox.boundary()
                self._jobs.put(family, old, new)
        if then_hold:
            sweep = Sweep(JobState.HELD, by_admin=by_admin, saves_first=True)
            count = self._apply(*self._jobs.owned(user, job), sweep, answers_early=False).jobs
        return replace(self.saving(user, job), jobs=count)

    def saving(self, user: UserName, job: JobId) -> Saving:
        records = _records(*self._jobs.owned(user, job))
        asked = [each for each in records if each.save_request and each.state not in FINAL_STATES]
        pending = [each for each in asked if each.pending_save]
        unserved = sum(not self._assignments.hears_save_requests(each.campus) for each in pending)
        stopped = sum(1 for x in records if x.save_request and x.state in FINAL_STATES and not x.results)
        return Saving(0, len(pending), unserved, len(asked) - len(pending), stopped)

    def cancel(self, user: UserName, job: JobId, by_admin: bool = False) -> Affected:
        family, record = self._jobs.to_change(user, job)
        stopped = [
            each
            for each in ([record] if record else family.records.values())
            if isinstance(each, JobRecord) and each.state not in FINAL_STATES
        ]

        def log(count: int) -> None:
            spared = (
                task for task in (() if record else family.records) if family.state_of(task) in _OWN_ENDS
            )
            names = list(cancellations.names_of(user, job, stopped, count, by_admin, spared))
            for number, name in enumerate(names):
                if number:
                    self._outbox.boundary()
                self._outbox.log_revocation(Revoked.JOB, name)

        return self._apply(family, record, Sweep(JobState.CANCELLED, by_admin=by_admin), log)

    def key_of(self, user: UserName, job: JobId) -> str | None:
        """The key that removing that job would free."""
        try:
            family, record = self._jobs.owned(user, job)
        except TidepoolError:
            return None
        return None if record and len(family.tasks) - family.removed > 1 else family.submission.key

    def cancel_again(self, name: str) -> None:
        """From the revocation of one that the ledger has lost, with what had been committed by then."""
        user, job, account = cancellations.parse(name)
        self._jobs.long_changes.finish(job)
        family, record = self._jobs.owned(user, job)
        counts = {record.state: 1} if record else family.counts
        unfinished = sum(count for state, count in counts.items() if state not in FINAL_STATES)
        spared = {task for each in account.spared for task in range(*each)}
        unfinished -= sum(family.state_of(task) not in (None, *FINAL_STATES) for task in spared)
        is_whole = unfinished in (0, account.jobs)  # or some ended before it, with output of their own
        for task, output in account.outputs.items():
            if not (found := self._jobs.find(task)):
                continue
            old, gaps = found[1], gaps_up_to(found[1], output)
            if old.state in FINAL_STATES or any(gap.after.length <= gap.before.length for gap in gaps):
                is_whole &= old.output == output  # or it has run again since
                self.cancel(user, task, account.by_admin)
                continue
            self._outbox.boundary()
            new = replace(transitions.cancelled(old, account.by_admin), output=output, gaps=gaps)
            if (last := account.saves.get(task)) and old.may_have_lost(last.checkpoint):
                holders = tuple(filter(self._directory.usable, last.holders))
                new = replace(new, saved=last.saved, holders=holders, campus=old.campus or last.campus)
            self._jobs.put(family, old, new)
            self._histories.follow(old, new, new.reason)
        if not is_whole:
            self._outbox.boundary()
            self._jobs.amend(family, replace(family.submission, may_lack_ends=True))
        if spared:
            self._cancel_all_but(family, spared, account)
        elif account.is_last:
            self.cancel(user, job, account.by_admin)

    def _cancel_all_but(self, family: Family, spared: set[int], account: cancellations.Account) -> None:
        sweep = Sweep(JobState.CANCELLED, by_admin=account.by_admin)
        window = range(*account.window) if account.window else range(MAX_ARRAY)
        for task in sorted(spared.difference(family.records)):
            if old := self._jobs.record(family, task):  # which parts it from the rest
                self._outbox.boundary()
                self._jobs.put(family, old, replace(old, version=old.version + 1))
        if account.is_last and family.rest_count and family.submission.rest is not sweep.state:
            self._outbox.boundary()
            hold = sweep if sweep.by_admin else None
            self._jobs.amend(
                family, replace(family.submission, rest=sweep.state, held_for=None, rest_hold=hold)
            )
        for record in _records(family, None):
            if task_of(record.id) in window and task_of(record.id) not in spared:
                self._change(family, record, sweep)

    def sweep(self, job: JobId, sweep: Sweep) -> None:
        """Of a job or an array, if it is still there."""
        self._jobs.long_changes.finish(job)
        if not self._jobs.was_removed(job):
            self._apply(
                *self._jobs.owned(self._jobs.numbered(int(submission_of(job))).submission.user, job), sweep
            )

    def sweep_all(self, sweep: Sweep) -> None:
        """Holds or releases every job that is not over."""
        self._jobs.long_changes.finish()
        for portfolio in list(self._jobs.portfolios.values()):
            for number in list(portfolio.numbers):
                if any(self._jobs.has_any(number, state) for state in JobState if state not in FINAL_STATES):
                    family = self._jobs.numbered(number)
                    self._apply(family, None if family.is_array else self._jobs.record(family, 0), sweep)

    def release(self, user: UserName, job: JobId, request: ReleaseRequest = _NO_LARGER) -> Affected:
        family, record = self._jobs.to_change(user, job)
        if record and record.reason_code == Reason.DEPENDENCY_FAILED:
            raise TidepoolError(Code.CONFLICT, f"{job} cannot be released: {record.reason}")
        if not record and family.rest_count and (failed := family.submission.held_for):
            raise TidepoolError(
                Code.CONFLICT, f"{job} cannot be released: {transitions.dependency_failed(failed)}"
            )
        if request != _NO_LARGER:
            if any(each.pending_hold for each in _records(family, record)):
                raise TidepoolError(
                    Code.CONFLICT, f"{job} is still being saved. Raise its limits once it is held."
                )
            self._check_limits(family, record, request)
        sweep = Sweep(JobState.QUEUED, request)
        held = [
            each for each in ([record] if record else self._jobs.examples(family)) if _applies(sweep, each)
        ]
        sizes = {raised(needs, None, request)[0] for needs in {each.needs for each in held}}
        self._jobs.require_kinds(user, set(map(family.demand, sizes)))
        return self._apply(family, record, sweep)

    def remove(self, user: UserName, job: JobId) -> Affected:
        """Forgets jobs that are over, with their output, results, checkpoints and history."""
        if self._jobs.was_removed(job):
            return Affected(job, 0)  # perhaps by this very request, whose answer was lost
        family, record = self._jobs.to_change(user, job)
        if not FINAL_STATES.issuperset([record.state] if record else family.counts):
            raise TidepoolError(Code.CONFLICT, f"{job} is not over. Wait for it, or cancel it first.")
        left = len(family.tasks) - family.removed
        self._dependencies.require_removable(family, record if left > 1 else None)
        self._exports.forget(family, record)
        family, record = self._jobs.owned(user, job)  # as that has left them
        self._outbox.boundary()
        if record and left > 1:
            self._jobs.remove_task(family, record)
            self._dependencies.refresh([family.number], [task_of(record.id)])
            return Affected(job, 1)
        if family.submission.rerun_of:
            Runs(self._jobs, family).outlast_removal()
        self._jobs.remove_family(family)
        self._dependencies.refresh([family.number])
        self._answer_early(Affected(job, left))
        for bundle, owner in family.submission.uploads.items():
            self._outbox.boundary()
            self._storage.stop_charging(owner, bundle.digest)
        return Affected(job, left)

    def resume_sweeps(self) -> None:
        last = self._outbox.revocations.get(self._outbox.last_revocation)
        if last and last.kind is Revoked.JOB:
            user, job, account = cancellations.parse(last.name)
            if not account.is_last and (found := self._jobs.families.get(job)) and found.submission.sweep:
                self._outbox.log_revocation(Revoked.JOB, f"{user}/{job}")  # its log was cut short
        for family in self._jobs.families.values():
            if family.submission.sweep:
                self._sweep_records(family, family.submission.sweep)

    def _check_limits(self, family: Family, record: JobRecord | None, request: ReleaseRequest) -> None:
        spec = family.submission.spec
        now = (record.needs, record.time_limit) if record else family.first_limits
        needs, time_limit = raised(*now, request)
        for what, asked, kept in (
            ("memory", request.memory, needs.memory),
            ("disk", request.disk, needs.disk),
            ("cores", request.cores, needs.cores),
            ("time_limit", request.time_limit, time_limit),
        ):
            if asked is not None and asked != kept:
                raise TidepoolError(
                    Code.INVALID,
                    f"A release can only raise a limit, and that would lower {what}. Leave it out.",
                )
        if spec.runtime == VM and (needs.memory, needs.cores) != (now[0].memory, now[0].cores):
            raise TidepoolError(Code.INVALID, "A VM keeps its memory and cores. Submit it again with more.")
        limits.check_needs(needs, time_limit)
        require_offered(family.demand(needs), self._directory)

    def _apply(
        self,
        family: Family,
        record: JobRecord | None,
        sweep: Sweep,
        on_begun: Callable[[int], None] = lambda count: None,
        *,
        answers_early: bool = True,
    ) -> Affected:
        """`on_begun` adds to its first write, since another leader may make the rest."""
        if record:
            if count := self._change(family, record, sweep, sweep.choices):
                on_begun(count)
            return Affected(record.id, count)
        count = sum(_applies(sweep, each) for each in family.records.values() if isinstance(each, JobRecord))
        one_of_rest = self._jobs.record(family, family.next_of_rest()) if family.rest_count else None
        changes_rest = one_of_rest is not None and _applies(sweep, one_of_rest)
        if count := count + changes_rest * family.rest_count:
            submission = replace(family.submission, sweep=sweep)
            if changes_rest:
                needs, time_limit = raised(*family.rest_limits, sweep.limits)
                kept = ReleaseRequest(needs.memory, needs.disk, needs.cores, time_limit)
                submission = replace(
                    submission,
                    rest=sweep.state,
                    limits=kept,
                    held_for=None,
                    rest_hold=sweep if sweep.reason or sweep.by_admin else None,
                )
            self._outbox.boundary()
            self._jobs.amend(family, chosen(submission, sweep.choices, self._outbox.next_position))
            if answers_early:
                self._answer_early(Affected(str(family.number), count))
            on_begun(count)
            self._sweep_records(family, sweep)
        return Affected(str(family.number), count)

    def _answer_early(self, answer: Affected) -> None:
        if self._outbox.answer_early:
            self._outbox.answer_early(answer)

    def _sweep_records(self, family: Family, sweep: Sweep) -> None:
        def end() -> None:
            self._outbox.boundary()
            self._jobs.amend(family, replace(family.submission, sweep=None))

        self._jobs.long_changes.begin(family, lambda record: self._change(family, record, sweep), end)

    def _change(self, family: Family, old: JobRecord, sweep: Sweep, choices: Iterable[str] = ()) -> int:
        if not _applies(sweep, old):
            return 0
        if sweep.saves_first and transitions.has_unsaved_work(old):
            new = transitions.asked_to_save(old, transitions.by_hand(sweep.state, sweep.by_admin))
        elif sweep.state is JobState.HELD:
            reason = old.reason if old.waits_for_a_copy else sweep.reason  # by which it is known to have none
            reason = reason or transitions.by_hand(sweep.state, sweep.by_admin)
            new = transitions.held(old, reason, code=sweep.code)
        elif sweep.state is JobState.CANCELLED:
            new = transitions.cancelled(old, sweep.by_admin)
        else:
            new = transitions.released(old, sweep.limits)
        if new is not old:
            self._outbox.boundary()
            new = chosen(new, choices, self._outbox.next_position)
            self._jobs.put(family, old, new)
            self._histories.follow(old, new, new.reason)
        return 1


def _records(family: Family, only: JobRecord | None) -> list[JobRecord]:
    """Without those that are packed, or have never left the queue."""
    return [only] if only else [each for each in family.records.values() if isinstance(each, JobRecord)]


def _applies(sweep: Sweep, record: JobRecord) -> bool:
    if record.pending_hold and sweep.state is JobState.QUEUED:
        return not sweep.is_provisional
    if record.state is not JobState.HELD or sweep.state is JobState.CANCELLED:
        return sweep.state is not JobState.QUEUED and record.state not in FINAL_STATES
    is_provisional = record.reason_code == Reason.LATER_SAVE_POSSIBLE
    if sweep.state is JobState.QUEUED:
        return is_provisional or not sweep.is_provisional
    # These holds would end by themselves, and the new one must not.
    return (
        record.reason_code == Reason.DEPENDENCY_FAILED
        or (is_provisional and not sweep.is_provisional)
        or (record.waits_for_a_copy and not sweep.reason)
    )
