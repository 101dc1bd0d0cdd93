"""Takes an old ledger's holds, releases and edits of the unfinished jobs that the pool knows too.

As with settings, what only that ledger changed is taken. If both changed it, the pool's stands,
unless it came from another old ledger, and is of an earlier write.
A side has changed what it has set by hand since they parted. Only values show the changes of 0.6.0.
"""

from collections.abc import Callable
from typing import NamedTuple, TypeVar

from msgspec import Struct
from msgspec.msgpack import encode
from msgspec.structs import replace

from tidepool.broker.core.jobs import transitions
from tidepool.broker.core.jobs.archive import rows_in
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.stored_jobs import StoredJobs
from tidepool.broker.core.schema import HOLD, Floors, LedgerRows, Submission, Sweep, Table
from tidepool.broker.ledger.checksum import terms
from tidepool.broker.ledger.interface import Record
from tidepool.broker.replication.lineage import parted_at
from tidepool.model.job import FINAL_STATES, SEQUENCES_PER_ERA, JobRecord, JobState
from tidepool.model.reasons import Reason
from tidepool.model.spec import Resources
from tidepool.model.views import EditRequest, ReleaseRequest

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
    ours: list[Record], theirs: list[Record], common: list[Record], *, is_real: bool
) -> tuple[dict[str, bytes | None], list[str]]:
    """The writes, and the jobs that differ all the same. One that `common` lacks began as submitted.

    Unless theirs `is_real`, it may be a rehearsal's, which overrules nobody.
    """
    floors, before = LedgerRows(ours).floors(), StoredJobs(LedgerRows(common))
    here, there = StoredJobs(LedgerRows(ours)), StoredJobs(LedgerRows(theirs))
    writes, left, since = dict[str, bytes | None](), list[str](), parted_at(ours, theirs)
    ends = terms(ours).values()

    def may_give_way(position: int) -> bool:
        era = position // SEQUENCES_PER_ERA
        return is_real and not any(position <= end and end // SEQUENCES_PER_ERA == era for end in ends)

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
        picker = _Picker(sides, floors, since, first is not None, may_give_way)
        if changes := picker.writes():
            if volume and volume.key not in writes:
                writes |= {volume.key: None, **dict(rows_in(volume))}
            writes |= changes
        left += [f"job {number}"] * picker.has_left_some
    return writes, left


class _Picker:
    def __init__(
        self,
        sides: _Sides,
        floors: Floors,
        parted_at: int,
        is_sure: bool,
        may_give_way: Callable[[int], bool],
    ) -> None:
        """Unless it `is_sure`, the common side is only the job as it was submitted."""
        self._sides = sides
        self._floors = floors
        self._parted_at = parted_at
        self._is_sure = is_sure
        self._may_give_way = may_give_way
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
            chosen_at = _latest(*(each.records.get(task) for each in (ours, theirs)))
            if choices == _choices_in(ours if record else new, task) and chosen_at == _latest(record):
                continue
            if not isinstance(record, JobRecord):
                job, user = ours.job_id(task), ours.submission.user
                record = JobRecord(job, user, floors.version, JobState.QUEUED, ours.submission.spec.needs)
                record = replace(record, last_epoch=floors.epoch)
            writes[Table.JOB.key(record.id)] = encode(
                replace(_as_chosen(record, choices), chosen_at=chosen_at)
            )
        return writes

    def _submission(self) -> Submission:
        old = (ours := self._sides.ours).submission
        edits = self._pick(_REST, *(each.submission.edits or EditRequest() for each in self._sides))
        chosen_at = _latest(old, self._sides.theirs.submission)
        new = replace(old, edits=None if edits == EditRequest() else edits, chosen_at=chosen_at)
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
        return self._pick(task, common, ours, theirs)

    def _pick(self, task: int, common: S, ours: S, theirs: S) -> S:
        set_here, set_there = (self._set_since(each, task) for each in self._sides[1:])
        taken = {}
        for name in ours.__struct_fields__:
            first, our, their = (getattr(each, name) for each in (common, ours, theirs))
            is_the_pools = name == HOLD and our not in ("", *_BY_HAND)
            at = set_here.get(name, 0)
            is_older = set_there.get(name, 0) > at and not is_the_pools and (not at or self._may_give_way(at))
            if is_older or (our == first and not at):
                taken[name] = their
            elif our != their:
                may_be_released = name == HOLD and our in _BY_HAND and not (self._is_sure or name in set_here)
                is_unnoted = name not in _latest(*_rows_of(self._sides.theirs, task))
                self.has_left_some |= name in set_there or (
                    is_unnoted and (their != first or may_be_released)
                )
        return replace(ours, **taken)

    def _set_since(self, side: Family, task: int) -> dict[str, int]:
        chosen_at = _latest(*_rows_of(side, task))
        return {name: position for name, position in chosen_at.items() if position > self._parted_at}


def _rows_of(side: Family, task: int) -> tuple[object, object]:
    return side.submission, side.records.get(task)


def _latest(*rows: object) -> dict[str, int]:
    pairs = (
        pair for row in rows if isinstance(row, Submission | JobRecord) for pair in row.chosen_at.items()
    )
    return dict(sorted(pairs))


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
