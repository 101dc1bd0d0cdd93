"""Takes an old ledger's holds, releases and edits of the unfinished jobs that the pool knows too.

As with settings, what only that ledger changed is taken. If both changed it, the pool's stands.
"""

from collections.abc import Callable
from functools import cache, partial
from typing import Any, NamedTuple, TypeVar

from msgspec import Struct
from msgspec.msgpack import decode, encode
from msgspec.structs import astuple, replace

from tidepool.broker.core.jobs import transitions
from tidepool.broker.core.jobs.archive import rows_in
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.stored_jobs import StoredJobs
from tidepool.broker.core.schema import Floors, LedgerRows, Submission, Sweep, Table
from tidepool.broker.ledger.interface import Record
from tidepool.model.job import FINAL_STATES, JobRecord, JobState
from tidepool.model.reasons import Reason
from tidepool.model.spec import Resources
from tidepool.model.views import EditRequest, InstanceView, ReleaseRequest

S = TypeVar("S", bound=Struct)

_REST = -1  # in place of a task, for those with no record
_BY_ADMIN = transitions.by_hand(JobState.HELD, by_admin=True)
_BY_HAND = (transitions.HELD_BY_OWNER, _BY_ADMIN)
_END_BY_THEMSELVES = (Reason.DEPENDENCY_FAILED, Reason.LATER_SAVE_POSSIBLE)


class _Choices(Struct, frozen=True):
    hold: str  # its reason
    memory: int
    disk: int
    cores: int
    time_limit: float | None
    priority: int | None


class _Sides(NamedTuple):
    common: Family
    ours: Family
    theirs: Family


def choices_to_take(
    ours: list[Record], theirs: list[Record], common: list[Record]
) -> tuple[dict[str, bytes | None], list[str]]:
    """The writes, and the jobs that differ all the same. One that `common` lacks began as submitted."""
    floors, before = LedgerRows(ours).floors(), StoredJobs(LedgerRows(common))
    here, there = StoredJobs(LedgerRows(ours)), StoredJobs(LedgerRows(theirs))
    writes, left = dict[str, bytes | None](), list[str]()
    for number in there.numbers():
        volume = here.volume_of_single(number)
        if (volume and volume.state in FINAL_STATES) or here.is_over(number):
            continue
        our, their = here.family(number), there.family(number)
        if not (our and their and our.submission.at == their.submission.at):
            continue
        first = before.family(number)
        submitted = Submission(our.submission.user, our.submission.spec, our.submission.at)
        sides = _Sides(first or Family.of(number, submitted), our, their)
        picker = _Picker(sides, floors, partial(_ends_only_here, here, there, number), first is not None)
        if changes := picker.writes():
            if volume and volume.key not in writes:
                writes |= {volume.key: None, **dict(rows_in(volume))}
            writes |= changes
        left += [f"job {number}"] * picker.has_left_some
    return writes, left


def _ends_only_here(here: StoredJobs, there: StoredJobs, number: int) -> dict[str, list[str]]:
    """By each history's key, how the instances ended that only this pool has started or seen end."""
    theirs, ends = there.rows(number), {}
    for key, row in here.rows(number).items():
        if key.startswith(Table.HISTORY.key("")):
            known = decode(theirs[key], type=list[InstanceView]) if key in theirs else []
            ends[key] = [each.ended for each in decode(row, type=list[InstanceView]) if each not in known]
    return ends


class _Picker:
    def __init__(
        self, sides: _Sides, floors: Floors, own_ends: Callable[[], dict[str, list[str]]], is_sure: bool
    ) -> None:
        self._sides = sides
        self._floors = floors
        self._own_ends = cache(own_ends)
        self._is_sure = is_sure
        self.has_left_some = False

    def writes(self) -> dict[str, bytes]:
        (_, ours, theirs), floors = self._sides, self._floors
        new, writes = Family.of(ours.number, self._submission()), {}
        if new.submission != ours.submission:
            writes[Table.SUBMISSION.key(str(ours.number))] = encode(new.submission)
        for task in sorted({*ours.records, *theirs.records}):
            if ours.state_of(task) in (None, *FINAL_STATES):
                continue
            choices, record = self._choices(task), ours.records.get(task)
            if choices == _choices_in(ours if record else new, task):
                continue
            if not isinstance(record, JobRecord):
                job, user = ours.job_id(task), ours.submission.user
                record = JobRecord(job, user, floors.version, JobState.QUEUED, ours.submission.spec.needs)
                record = replace(record, last_epoch=floors.epoch)
            writes[Table.JOB.key(record.id)] = encode(_as_chosen(record, choices))
        return writes

    def _submission(self) -> Submission:
        old = (ours := self._sides.ours).submission
        edits = self._pick(*(each.submission.edits or EditRequest() for each in self._sides))
        new = replace(old, edits=None if edits == EditRequest() else edits)
        if not ours.rest_count or old.rest in FINAL_STATES:
            return new
        rest, was = self._choices(_REST), _choices_in(ours, _REST)
        if rest.hold != was.hold:
            hold = Sweep(JobState.HELD, by_admin=True) if rest.hold == _BY_ADMIN else None
            new = replace(
                new, rest=JobState.HELD if rest.hold else JobState.QUEUED, rest_hold=hold, held_for=None
            )
        if rest != _choices_in(Family.of(ours.number, new), _REST):
            new = replace(new, limits=ReleaseRequest(rest.memory, rest.disk, rest.cores, rest.time_limit))
        return new

    def _choices(self, task: int) -> _Choices:
        common, ours, theirs = (_choices_in(each, task) for each in self._sides)
        is_lost = task in self._sides.common.records and task not in self._sides.theirs.records
        if is_lost or self._sides.theirs.state_of(task) in (None, *FINAL_STATES):
            return ours
        if theirs.hold not in ("", *_BY_HAND):  # the pool will find that out for itself
            theirs = replace(theirs, hold=common.hold)
        if self._is_sure and ours.hold == common.hold != theirs.hold and self._was_changed_back(task, ours):
            theirs, self.has_left_some = replace(theirs, hold=ours.hold), True
        self.has_left_some |= not self._is_sure and ours.hold in _BY_HAND and not theirs.hold
        return self._pick(common, ours, theirs)

    def _was_changed_back(self, task: int, ours: _Choices) -> bool:
        """Whether the pool may have released it and held it again, or has held it and released it."""
        record, first = self._sides.ours.records.get(task), self._sides.common.records.get(task)
        if not isinstance(record, JobRecord):
            return bool(ours.hold)  # nothing would show it
        ends = self._own_ends().get(Table.HISTORY.key(record.id), [])
        if not ours.hold:
            return any(hold in end for end in ends for hold in _BY_HAND)
        parted_at = max(self._floors.version, first.version if isinstance(first, JobRecord) else 0)
        return bool(ends) or record.version >= parted_at + 2  # a release and a hold add one each

    def _pick(self, common: S, ours: S, theirs: S) -> S:
        fields: list[tuple[Any, ...]] = list(zip(*map(astuple, (common, ours, theirs)), strict=True))
        self.has_left_some |= any(len(set(each)) == len(each) for each in fields)
        return type(ours)(*(their if our == first else our for first, our, their in fields))


def _choices_in(family: Family, task: int) -> _Choices:
    if isinstance(record := family.records.get(task), JobRecord):
        is_held = record.state is JobState.HELD and record.reason_code not in _END_BY_THEMSELVES
        hold = record.reason if is_held else record.pending_hold
        needs = record.needs
        return _Choices(hold, needs.memory, needs.disk, needs.cores, record.time_limit, record.priority)
    submission, (needs, time_limit) = family.submission, family.rest_limits
    sweep = submission.rest_hold or Sweep(JobState.HELD)
    is_held = submission.rest is JobState.HELD and not (submission.held_for or sweep.is_provisional)
    hold = (sweep.reason or transitions.by_hand(JobState.HELD, sweep.by_admin)) * is_held
    return _Choices(hold, needs.memory, needs.disk, needs.cores, time_limit, None)


def _as_chosen(record: JobRecord, choices: _Choices) -> JobRecord:
    is_held = record.state is JobState.HELD and record.reason_code not in _END_BY_THEMSELVES
    if choices.hold and not (is_held and record.reason == choices.hold):
        record = transitions.held(record, choices.hold, code=Reason.HELD_BY_OWNER)
    elif not choices.hold and (is_held or record.pending_hold):
        record = transitions.released(record, ReleaseRequest())
    needs = Resources(choices.memory, choices.disk, choices.cores)
    return replace(record, needs=needs, time_limit=choices.time_limit, priority=choices.priority)
