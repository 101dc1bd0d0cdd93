"""Every submission and job record, and the indexes over them. A job changes only by `put` or `remark`."""

import bisect
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from dataclasses import dataclass, field
from itertools import islice

import msgspec
from msgspec.structs import replace

from tidepool.broker.core.accounts.footprint import Footprint, weight_of
from tidepool.broker.core.jobs.archive import Archive
from tidepool.broker.core.jobs.family import REST, Family, Volume, queue_place, stored_bytes
from tidepool.broker.core.jobs.history import Histories
from tidepool.broker.core.jobs.long_changes import LongChanges
from tidepool.broker.core.jobs.rerun_index import RerunIndex
from tidepool.broker.core.jobs.throttle import Throttle
from tidepool.broker.core.jobs.transitions import (
    CANCELLED_BY_OWNER,
    HELD_BY_OWNER,
    by_hand,
    dependency_failed,
    is_stuck,
)
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Demand, tally
from tidepool.broker.core.schema import LedgerRows, Submission, Table
from tidepool.model import limits
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import (
    JOB_ID_PATTERN,
    CampusName,
    Digest,
    HostName,
    JobId,
    UserName,
    submission_of,
    task_of,
)
from tidepool.model.job import FINAL_STATES, JobRecord, JobState
from tidepool.model.notes import must_be_written
from tidepool.model.reasons import Reason
from tidepool.model.site_messages import JobNews
from tidepool.policy.fair_share import FairQueue, slots_for

SUBMISSION_COUNTER = "submission"
PURGES_PER_TICK = 2_000

_is_job_id = re.compile(JOB_ID_PATTERN).match
_decode_record = msgspec.msgpack.Decoder(JobRecord | None).decode
_SLOTLESS = frozenset({JobState.STRANDED, JobState.FINISHING})
_STOPPED = frozenset({JobState.HELD, *FINAL_STATES})
_REASON_OF_REST = {JobState.HELD: HELD_BY_OWNER, JobState.CANCELLED: CANCELLED_BY_OWNER}


@dataclass
class Portfolio:
    """All that one user has."""

    numbers: list[int] = field(default_factory=list)  # of their submissions, ascending
    keys: dict[str, int] = field(default_factory=dict)
    counts: Counter[JobState] = field(default_factory=Counter)
    inputs: Counter[Digest] = field(default_factory=Counter)  # how many submissions name each bundle
    borrowed: dict[Digest, Counter[UserName]] = field(default_factory=dict)  # likewise, by other owners
    stored_bytes: int = 0  # of output and results
    # The submissions and tasks that may join the queue with no request: after parents, or under `max_running`
    waiting: dict[Demand, set[tuple[int, int]]] = field(default_factory=dict)


def looked_after_by(record: JobRecord) -> CampusName | None:
    return None if record.is_settled else record.campus


def _is_active(record: JobRecord) -> bool:
    """It has had its turn, and is neither held nor over."""
    return bool(record.campus) and record.state not in _STOPPED and not record.awaits_turn


def _turns_of(submission: Submission) -> object:
    """All of it that says whether and where its jobs stand in the queue."""
    return submission.is_waiting, submission.priority, submission.max_running


def _remains(family: Family) -> Iterator[JobId | Volume]:
    for task, entry in family.records.items():
        if not isinstance(entry, Volume):
            yield family.job_id(task)
        elif entry.members[0] == task:
            yield entry


class Jobs:
    def __init__(
        self,
        ledger: LedgerRows,
        outbox: Outbox,
        queue: FairQueue[Demand],
        histories: Histories,
        volume_jobs: int,
    ) -> None:
        self._outbox = outbox
        self._queue = queue
        self._histories = histories
        self.families: dict[JobId, Family] = {}  # except the single jobs that are archived
        self.footprint = Footprint()
        self.archive = Archive(outbox, histories, self.families, self.footprint, volume_jobs)
        self.portfolios: defaultdict[UserName, Portfolio] = defaultdict(Portfolio)
        self.counts: Counter[JobState] = Counter()
        self.on_campus: defaultdict[CampusName, dict[JobId, Family]] = defaultdict(dict)
        self.invited: dict[JobId, tuple[HostName, ...]] = {}  # to read inputs, while a campus has the job
        self.queue_grew = False  # since dispatch last looked
        self.before_end: Callable[[JobRecord], JobRecord] = lambda record: record
        # Told of each change of state, with the tasks that it may have ended.
        self.on_change: Callable[[Family, Sequence[int]], None] = lambda family, ended: None
        self.to_tell: dict[int, Family] = {}  # have `notify`, and have changed since `notices` last looked
        self._throttles: dict[int, Throttle[Demand]] = {}  # of arrays with `max_running` and waiting jobs
        self._behind: dict[int, dict[int, tuple[Submission, Throttle[Demand] | None]]] = {}  # by task
        self._orphans: list[Iterator[JobId | Volume]] = []  # of removed submissions, still to be deleted
        self.long_changes = LongChanges(queue, self._note_growth)
        self._load(ledger)

    def numbered(self, number: int) -> Family:
        family = self._family(str(number))
        assert family is not None
        return family

    def family(self, number: int) -> Family | None:
        return self._family(str(number))

    def with_reruns(
        self, family: Family, counts: Callable[[Family], object] = lambda run: True, task: int | None = None
    ) -> list[Family]:
        """It, its reruns that count, theirs, and so on. If only those of one `task` count, it is quicker."""
        runs, seen = [family], {family.number}
        for run in runs:
            new = [number for number in self._reruns_of(run, task) if number not in seen]
            seen.update(new)
            runs += filter(counts, filter(None, map(self.family, new)))
        return runs

    def _reruns_of(self, run: Family, task: int | None) -> Sequence[int]:
        if task is None or not (run.is_array and run.submission.reruns):
            return run.submission.reruns
        index = run.rerun_index = run.rerun_index or RerunIndex()
        return index.candidates(
            run.submission.reruns, task, lambda n: x.tasks if (x := self.family(n)) else ()
        )

    def state_of(self, number: int, task: int) -> JobState | None:
        """None if it was removed. It opens no volume."""
        family = self.families.get(str(number))
        return family.state_of(task) if family else self.archive.state_of(number)

    def has_any(self, number: int, state: JobState) -> bool:
        """Whether a job of that submission is in that state. It opens no volume."""
        family = self.families.get(str(number))
        return state in family.counts if family else self.archive.state_of(number) is state

    def is_over(self, name: JobId) -> bool:
        """Of a job or an array. It opens no volume, and does not know one that was removed."""
        if family := self.families.get(submission_of(name)):
            if "." in name:
                return family.state_of(task_of(name)) in FINAL_STATES
            return FINAL_STATES.issuperset(family.counts)
        return "." not in name and self.archive.has_finished(int(name))

    def find(self, job: JobId) -> tuple[Family, JobRecord] | None:
        number, dot, index = job.partition(".")
        family = (self.families.get(number) or self.archive.family(int(number))) if _is_job_id(job) else None
        if family is None or (family.submission.spec.array is None) == bool(dot):
            return None
        if isinstance(entry := family.records.get(task := int(index or 0)), JobRecord):
            return family, entry
        record = self.record(family, task) if task in family.records or family.has(task) else None
        return (family, record) if record else None

    def owned(self, user: UserName, job: JobId) -> tuple[Family, JobRecord | None]:
        """A job with its record, or an array with None. Another user's looks like one that does not exist."""
        family = self.families.get(job)
        found = (family, None) if family and family.is_array else self.find(job)
        if found is None or found[0].submission.user != user:
            raise TidepoolError(
                Code.NOT_FOUND, f"You have no job {job[:80]!r}. `tidepool status` lists your jobs."
            )
        return found

    def is_packed_job_of(self, user: UserName, job: JobId) -> bool:
        """It opens no volume."""
        number, dot, task = job.partition(".")
        if not _is_job_id(job):
            return False
        if not dot:
            return self.archive.user_of(int(number)) == user
        entry = family.records.get(int(task)) if (family := self.families.get(number)) else None
        return isinstance(entry, Volume) and entry.group.user == user

    def to_change(self, user: UserName, job: JobId) -> tuple[Family, JobRecord | None]:
        """As `owned`."""
        found = self.owned(user, job)
        self.long_changes.require_done(job)
        return found

    def require_kinds(
        self, user: UserName, joining: Set[Demand], leaving: Counter[Demand] | None = None
    ) -> None:
        """Each dispatch looks at each kind. `leaving` counts the places that the same change gives up."""
        queued, waiting = self._queue.kinds(user), self.portfolios[user].waiting
        new = [kind for kind in joining if kind not in queued and kind not in waiting]
        if not new or len(queued) + len(waiting) + len(new) <= limits.MAX_KINDS_PER_USER:
            return
        kinds = waiting.keys() | queued
        for kind, count in (leaving or {}).items():
            if (
                kind not in joining
                and len(self._queue.places(user, kind)) + len(waiting.get(kind, ())) <= count
            ):
                kinds.discard(kind)
        if len(kinds) + len(new) > limits.MAX_KINDS_PER_USER:
            raise TidepoolError(
                Code.OVERLOADED,
                f"Your queued jobs would ask for {len(kinds) + len(new):,} different sizes and labels, "
                f"and the limit is {limits.MAX_KINDS_PER_USER:,}. Round the sizes up, or try again when "
                "some have started.",
            )

    def owned_job(self, user: UserName, job: JobId) -> tuple[Family, JobRecord]:
        family, record = self.owned(user, job)
        if record is None:
            example = family.job_id(family.tasks[0])
            raise TidepoolError(Code.INVALID, f"{job} is an array. Name one of its jobs, such as {example}.")
        return family, record

    def record(self, family: Family, task: int) -> JobRecord | None:
        """The task's record, made up if it is one of the rest. None if it was removed."""
        if task in family.records:
            entry = family.records[task]
            return self.archive.record(entry, task) if isinstance(entry, Volume) else entry
        submission, floors = family.submission, self._outbox.floors
        reason, code = _REASON_OF_REST.get(submission.rest, ""), ""
        if failed := submission.held_for:
            reason, code = dependency_failed(failed), Reason.DEPENDENCY_FAILED
        elif (hold := submission.rest_hold) and hold.by_admin:
            reason = by_hand(hold.state, by_admin=True)
            code = hold.code if hold.state is JobState.HELD else Reason.CANCELLED_BY_OWNER
        elif hold:
            reason, code = hold.reason, hold.code
        return JobRecord(
            family.job_id(task),
            submission.user,
            floors.version,
            submission.rest,
            *family.rest_limits,
            reason=reason,
            reason_code=code,
            last_epoch=floors.epoch,
        )

    def examples(self, family: Family) -> list[JobRecord]:
        """Of an array's jobs that are not over: its records, and one that stands for the rest."""
        has_rest = family.rest_count and family.submission.rest not in FINAL_STATES
        records = (*family.records.values(), self.record(family, family.next_of_rest()) if has_rest else None)
        return [each for each in records if isinstance(each, JobRecord) and each.state not in FINAL_STATES]

    def was_removed(self, job: JobId) -> bool:
        """True only of an id that was issued and is gone."""
        if not _is_job_id(job):
            return False
        family = self._family(submission_of(job))
        if family is None:
            return int(submission_of(job)) <= self._outbox.last_issued(SUBMISSION_COUNTER)
        return "." in job and family.state_of(task_of(job)) is None

    def add(self, submission: Submission) -> Family:
        self._outbox.skip_if_unvouched(SUBMISSION_COUNTER)
        family = Family.of(self._outbox.issue(SUBMISSION_COUNTER), submission)
        self._admit(family)
        self._count_rest(family, +1)
        self._outbox.put(Table.SUBMISSION.key(str(family.number)), submission)
        self.on_change(family, ())
        return family

    def add_rerun(self, submission: Submission, of: Sequence[Family]) -> Family:
        """Lists it in the submissions that it runs again. One write has it and the first of those."""
        if not of[0].is_array:
            self._unpack(of[0], 0)
        self._outbox.cut()
        family = self.add(submission)
        for run in of:
            self.relink(run, replace(run.submission, reruns=(*run.submission.reruns, family.number)))
        return family

    def relink(self, family: Family, submission: Submission) -> None:
        """Amends one that may be packed."""
        if not family.is_array:
            self._unpack(family, 0)
        self.amend(family, submission)
        self._outbox.boundary()

    def amend(self, family: Family, submission: Submission) -> None:
        if not family.is_array:
            self._unpack(family, 0)
        old = family.submission
        self._count_rest(family, -1)
        if has_new_turns := _turns_of(old) != _turns_of(submission):
            self._leave_behind(family, has_held=old.is_waiting != submission.is_waiting)
        family.submission = submission
        self._count_rest(family, +1)
        if has_new_turns:
            self.long_changes.move_places(family, self._catch_up_all(family))
        for task, record in family.records.items() if old.gathered != submission.gathered else ():
            if isinstance(record, JobRecord) and (campus := looked_after_by(record)):  # since a restore
                self._outbox.send(campus, JobNews(record, submission.spec_of(task)))
        has_ended = submission.rest is JobState.CANCELLED and old.rest is not JobState.CANCELLED
        self.on_change(family, family.tasks if has_ended else ())
        self._outbox.put(Table.SUBMISSION.key(str(family.number)), submission)
        self._outbox.note_change(f"{family.number}.*")

    def put(
        self,
        family: Family,
        old: JobRecord,
        new: JobRecord,
        answers: int | None = None,
        dispatched: bool = False,
        reserved: tuple[HostName, ...] = (),
        encoded: bytes = b"",
    ) -> None:
        """Writes the record, and tells the campus that had the job and the one that has it now."""
        if new.state in FINAL_STATES and old.state not in FINAL_STATES:
            new, encoded = self.before_end(new), b""
        self._swap(family, task_of(new.id), old, new)
        if not looked_after_by(new):
            self.invited.pop(new.id, None)
        outbox = self._outbox
        outbox.put_encoded(Table.JOB.key(new.id), encoded or msgspec.msgpack.encode(new))
        outbox.note_change(new.id, of_state=new.state is not old.state)
        if new.state is not old.state:
            self.on_change(family, [task_of(new.id)] if new.state in FINAL_STATES else ())
        if old.campus:
            outbox.send(old.campus, JobNews(new, dispatched=dispatched, answers=answers, reserved=reserved))
        if new.campus and new.campus != old.campus:
            spec = family.submission.spec_of(task_of(new.id))
            outbox.send(new.campus, JobNews(new, spec, dispatched, reserved=reserved))

    def remark(self, family: Family, old: JobRecord, new: JobRecord) -> None:
        """As `put`, for what the job's campus has said and so knows. Mere words wait for the next write."""
        self._swap(family, task_of(new.id), old, new)
        if must_be_written(old, new):
            self._outbox.put(Table.JOB.key(new.id), new)
        self._outbox.note_change(new.id, of_state=new.state is not old.state)
        if new.state is not old.state:
            self.on_change(family, ())

    def remove_task(self, family: Family, record: JobRecord) -> None:
        self._swap(family, task_of(record.id), record, None)
        self._outbox.put(Table.JOB.key(record.id), None)
        self._outbox.note_change(record.id)
        self._histories.forget(record.id)

    def remove_family(self, family: Family) -> None:
        """One write removes a submission whose jobs are all over. `purge` deletes their records later."""
        name, submission = str(family.number), family.submission
        if not family.is_array:
            self.archive.unpack(family, 0)
        self.archive.forget(family)
        portfolio = self.portfolios[submission.user]
        del self.families[name]
        self.footprint.add(submission.user, -weight_of(submission))
        del portfolio.numbers[bisect.bisect_left(portfolio.numbers, family.number)]
        if submission.key is not None:
            del portfolio.keys[submission.key]
        for bundle, owner in submission.uploads.items():
            self._count_upload(submission.user, owner, bundle.digest, -1)
        portfolio.stored_bytes -= family.stored_bytes
        portfolio.counts.subtract(family.counts)
        self.counts.subtract(family.counts)
        self._orphans.append(_remains(family))
        self._outbox.delete(Table.SUBMISSION.key(name))
        self._outbox.note_change(f"{name}.*")

    def pack(self) -> None:
        """Only a volume's first job stays in the queue. Its turn unpacks the others, which then rejoin."""
        for volume in self.archive.pack():
            if demand := volume.group.demand:
                for number in sorted(volume.members)[1:]:
                    place = queue_place(number, REST, volume.group.priority)
                    self._queue.discard(volume.group.user, demand, place)

    def purge(self) -> None:
        budget = PURGES_PER_TICK
        while self._orphans and budget:
            for orphan in islice(self._orphans[-1], budget):
                budget -= 1
                self._outbox.boundary()
                if isinstance(orphan, Volume):
                    self._outbox.delete(orphan.key)
                else:
                    self._outbox.delete(Table.JOB.key(orphan))
                    self._histories.forget(orphan)
            if budget:
                self._orphans.pop()

    def _family(self, name: JobId) -> Family | None:
        return self.families.get(name) or self.archive.family(int(name))

    def _load(self, ledger: LedgerRows) -> None:
        for name, submission in ledger.rows(Table.SUBMISSION, Submission):
            self._admit(Family.of(int(name), submission))
        orphans: list[JobId | Volume] = []
        for _, volume in ledger.rows(Table.VOLUME, Volume):
            if volume.group.array is None or str(volume.group.array) in self.families:
                self._admit_volume(volume)
            else:
                orphans.append(volume)
        for portfolio in self.portfolios.values():
            portfolio.numbers.sort()
        for job, value in sorted(ledger.raw(Table.JOB).items()):
            family = self.families.get(submission_of(job))
            if family is None:
                orphans.append(job)
            else:
                self._enter(family, task_of(job), _decode_record(value))
        for family in self.families.values():
            self._count_rest(family, +1)
        self._orphans.append(iter(orphans))

    def _admit(self, family: Family) -> None:
        submission = family.submission
        portfolio = self.portfolios[submission.user]
        self.families[str(family.number)] = family
        self.footprint.add(submission.user, weight_of(submission))
        portfolio.numbers.append(family.number)
        if submission.key is not None:
            portfolio.keys[submission.key] = family.number
        for bundle, owner in submission.uploads.items():
            self._count_upload(submission.user, owner, bundle.digest, +1)

    def _count_upload(self, user: UserName, owner: UserName, digest: Digest, change: int) -> None:
        self.portfolios[owner].inputs[digest] += change
        if owner != user:
            borrowed = self.portfolios[user].borrowed
            tally(borrowed.setdefault(digest, Counter()), owner, change)
            if not borrowed[digest]:
                del borrowed[digest]

    def _admit_volume(self, volume: Volume) -> None:
        group, members = volume.group, volume.members
        portfolio = self.portfolios[group.user]
        self.archive.shelve(volume)
        self.counts[group.state] += len(members)
        portfolio.counts[group.state] += len(members)
        portfolio.stored_bytes += volume.stored_bytes
        if group.array is not None:
            family = self.families[str(group.array)]
            family.recorded[group.state] = family.recorded.get(group.state, 0) + len(members)
            family.stored_bytes += volume.stored_bytes
            assert family.progress
            if volume.tally:
                family.progress.tally.add(volume.tally)
            else:
                family.progress.untallied.append(volume)
            return
        portfolio.numbers += members
        portfolio.keys.update(
            {key: n for key, n in zip(volume.keys, members, strict=True) if key is not None}
        )
        for owner, digest in volume.uploads:
            self._count_upload(group.user, owner, digest, +1)
        if group.demand:  # as the release that packed them saw it. They may no longer be alike.
            first = self.numbered(min(members))
            is_current = first.demand(first.rest_limits[0]) == group.demand
            self._line_up_packed([first.number] if is_current else members)

    def _line_up_packed(self, numbers: Iterable[int]) -> None:
        for family in map(self.numbered, numbers):
            demand = family.demand(family.rest_limits[0])
            place = queue_place(family.number, REST, family.submission.priority)
            self._queue.add(family.submission.user, demand, place)
            self.queue_grew = True

    def _unpack(self, family: Family, task: int) -> None:
        if (volume := self.archive.unpack(family, task)) and volume.state is JobState.QUEUED:
            self._line_up_packed(volume.members)

    def _leave_behind(self, family: Family, *, has_held: bool) -> None:
        """Its waiting jobs keep the places that its present submission gave them, until each catches up."""
        states = (JobState.QUEUED, *[JobState.HELD] * has_held)
        tasks = [task for task, x in family.records.items() if isinstance(x, JobRecord) and x.state in states]
        former = family.submission, self._throttles.pop(family.number, None)
        self._behind[family.number] = dict.fromkeys(tasks, former) | self._behind.get(family.number, {})

    def _catch_up_all(self, family: Family) -> Iterator[None]:
        for task in list(self._behind[family.number]):
            self._catch_up(family, task)
            yield
        del self._behind[family.number]

    def _catch_up(self, family: Family, task: int) -> None:
        if former := self._behind[family.number].pop(task, None):
            record = family.records[task]
            assert isinstance(record, JobRecord)
            present = family.submission, self._throttles.get(family.number)
            for change, (family.submission, throttle) in ((-1, former), (+1, present)):
                self._throttles[family.number] = throttle or Throttle(self._queue, record.user)
                self._count_record(family, task, record, change)
            self._throttle(family)

    def _swap(self, family: Family, task: int, old: JobRecord, new: JobRecord | None) -> None:
        if not isinstance(family.records.get(task), JobRecord) or old.state in FINAL_STATES:
            self._unpack(family, task)
        if family.number in self._behind:
            self._catch_up(family, task)
        if task not in family.records:
            self._count_state(family, family.submission.rest, -1)
            if family.rest_count == 1:
                self._line_up(family, family.demand(old.needs), REST, -1)
        elif (
            new
            and new.campus == old.campus
            and new.needs == old.needs
            and _is_active(old)
            and _is_active(new)
        ):
            self._swap_active(family, task, old, new)
            return
        else:
            self._count_record(family, task, old, -1)
        self._enter(family, task, new)

    def _swap_active(self, family: Family, task: int, old: JobRecord, new: JobRecord) -> None:
        """As counting the one out and the other in. Nearly every change is a start, a save or a note."""
        family.records[task] = new
        if new.output is not old.output or new.results is not old.results:
            self._count_bytes(family, stored_bytes(new) - stored_bytes(old))
        if new.state is not old.state:
            for state, change in ((old.state, -1), (new.state, +1)):
                family.recorded[state] = family.recorded.get(state, 0) + change
                self._count_state(family, state, change)
            if more := (old.state in _SLOTLESS) - (new.state in _SLOTLESS):
                self._queue.count_slots(new.user, more * slots_for(new.needs))
        if family.progress and (new.state is not old.state or new.use is not old.use):
            family.progress.count(task, old, -1)
            family.progress.count(task, new, +1)

    def _enter(self, family: Family, task: int, record: JobRecord | None) -> None:
        family.records[task] = record
        if record:
            self._count_record(family, task, record, +1)
        else:
            family.removed += 1

    def _count_rest(self, family: Family, change: int) -> None:
        if count := family.rest_count:
            self._count_state(family, family.submission.rest, change * count)
            if family.submission.rest is JobState.QUEUED:
                self._line_up(family, family.demand(family.rest_limits[0]), REST, change)
            elif family.submission.rest is JobState.HELD and family.submission.is_waiting:
                self._note_waiting(family, family.demand(family.rest_limits[0]), REST, change)

    def _count_record(self, family: Family, task: int, record: JobRecord, change: int) -> None:
        family.recorded[record.state] = family.recorded.get(record.state, 0) + change
        family.stuck += change * is_stuck(record)
        self._count_state(family, record.state, change)
        self._count_bytes(family, change * stored_bytes(record))
        if family.progress:
            family.progress.count(task, record, change)
        if campus := looked_after_by(record):
            if change > 0:
                self.on_campus[campus][record.id] = family
            else:
                del self.on_campus[campus][record.id]
            if record.awaits_turn:
                self._line_up(family, replace(family.demand(record.needs), home=campus), task, change, record)
            elif record.state not in _STOPPED:
                family.active += change  # a stranded or finishing job may run again without another turn
                self._throttle(family)
                if record.state not in _SLOTLESS:
                    self._queue.count_slots(record.user, change * slots_for(record.needs))
        elif record.state is JobState.QUEUED:
            self._line_up(family, family.demand(record.needs), task, change, record)
        elif record.state is JobState.HELD and family.submission.is_waiting:
            self._note_waiting(family, family.demand(record.needs), task, change)
        elif record.state in FINAL_STATES:
            self.archive.count(family, task, record.state, None, change)

    def _count_state(self, family: Family, state: JobState, change: int) -> None:
        self.portfolios[family.submission.user].counts[state] += change
        self.counts[state] += change
        if family.submission.spec.notify:
            self.to_tell[family.number] = family

    def _count_bytes(self, family: Family, change: int) -> None:
        family.stored_bytes += change
        self.portfolios[family.submission.user].stored_bytes += change

    def _note_growth(self) -> None:
        self.queue_grew = True

    def _note_waiting(self, family: Family, demand: Demand, task: int, change: int) -> None:
        waiting = self.portfolios[family.submission.user].waiting
        places = waiting.setdefault(demand, set())
        (places.add if change > 0 else places.discard)((family.number, task))
        if not places:
            del waiting[demand]

    def _line_up(
        self, family: Family, demand: Demand, task: int, change: int, record: JobRecord | None = None
    ) -> None:
        if family.submission.is_waiting or family.submission.max_running:
            self._note_waiting(family, demand, task, change)
        if family.submission.is_waiting:
            return
        # One that reads other jobs' results is not packed, or a new leader would not know to keep those.
        if task == REST and not (family.is_array or family.submission.gathered):
            self.archive.count(family, 0, JobState.QUEUED, demand, change)
        user, place = family.submission.user, queue_place(family.number, task, family.priority_of(record))
        if family.submission.max_running:
            throttle = self._throttles.setdefault(family.number, Throttle(self._queue, user))
            throttle.add(demand, place) if change > 0 else throttle.discard(place)
            self._throttle(family)
        elif change > 0:
            self._queue.add(user, demand, place)
        else:
            self._queue.discard(user, demand, place)
        self.queue_grew |= change > 0

    def _throttle(self, family: Family) -> None:
        if throttle := self._throttles.get(family.number):
            self.queue_grew |= throttle.allow(family.room)
        else:
            self._throttles.pop(family.number, None)
