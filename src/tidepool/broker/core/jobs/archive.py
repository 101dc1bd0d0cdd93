"""Packs dormant jobs into volumes, so that a new leader's start and its memory barely depend on them.

A job is dormant if it is over, or if it is queued, not of an array, and has never had a turn. A volume is one
ledger record that replaces those of its jobs, in one write. It says enough of them to rebuild every count and
index, and is opened only when one of them is asked for. Before any of them changes, one write undoes it.
"""

from collections.abc import Iterator
from functools import lru_cache

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import replace

from tidepool.broker.core.accounts.footprint import Footprint, weight_of, weight_of_packed
from tidepool.broker.core.jobs.family import Family, Group, Volume, stored_bytes
from tidepool.broker.core.jobs.history import Histories
from tidepool.broker.core.jobs.tally import Tally
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Demand
from tidepool.broker.core.schema import Submission, Table
from tidepool.model.ids import JobId, UserName, submission_of, task_of
from tidepool.model.job import FINAL_STATES, JobRecord, JobState

FULL_AT_BYTES = 256 << 10  # before compression; with one more job, that still fits in one write
FEWEST_JOBS_SHARE = 8  # an array that is over fills a last volume, if it has an eighth of one left
VOLUMES_PER_TICK = 16
OPEN_VOLUMES = 64


class _Rows(Struct, array_like=True):
    """One job's records, as the ledger would hold them."""

    submission: bytes | None
    record: bytes | None
    history: bytes | None

    def keyed(self, job: JobId) -> Iterator[tuple[str, bytes]]:
        tables = (Table.SUBMISSION, Table.JOB, Table.HISTORY)
        values = (self.submission, self.record, self.history)
        return ((table.key(job), value) for table, value in zip(tables, values, strict=True) if value)


_encode = msgspec.msgpack.encode
_decode_rows = msgspec.msgpack.Decoder(dict[int, _Rows]).decode
# One request looks its job up several times.
_decode_record = lru_cache(8)(msgspec.msgpack.Decoder(JobRecord).decode)
_decode_submission = lru_cache(8)(msgspec.msgpack.Decoder(Submission).decode)


class Archive:
    """It takes single jobs out of `families`, and puts an array's volumes in the place of their records."""

    def __init__(
        self,
        outbox: Outbox,
        histories: Histories,
        families: dict[JobId, Family],
        footprint: Footprint,
        volume_jobs: int,
    ) -> None:
        self._outbox = outbox
        self._histories = histories
        self._families = families
        self._footprint = footprint
        self._volume_jobs = volume_jobs
        self._singles: dict[int, Volume] = {}
        self._piles: dict[Group, dict[int, Family]] = {}  # dormant, and not yet packed
        self._grown: dict[Group, None] = {}
        self._open = lru_cache(OPEN_VOLUMES)(_open)
        histories.archived = self._history

    def shelve(self, volume: Volume) -> None:
        if volume.group.array is None:
            self._singles.update(dict.fromkeys(volume.members, volume))
            self._footprint.add(volume.group.user, weight_of_packed(volume))
        else:
            self._families[str(volume.group.array)].records.update(dict.fromkeys(volume.members, volume))

    def family(self, number: int) -> Family | None:
        """A copy of an archived single job."""
        volume = self._singles.get(number)
        if volume is None:
            return None
        rows = self._open(volume)[number]
        assert rows.submission
        family = Family.of(number, _decode_submission(rows.submission))
        if rows.record:
            record = family.records[0] = _decode_record(rows.record)
            family.recorded[record.state] = 1
            family.stored_bytes = stored_bytes(record)
        return family

    def state_of(self, number: int) -> JobState | None:
        return volume.state if (volume := self._singles.get(number)) else None

    def user_of(self, number: int) -> UserName | None:
        return volume.group.user if (volume := self._singles.get(number)) else None

    def has_finished(self, number: int) -> bool:
        return self.state_of(number) in FINAL_STATES

    def record(self, volume: Volume, task: int) -> JobRecord:
        return _decode_record(self._open(volume)[task].record or b"")

    def count(self, family: Family, task: int, state: JobState, demand: Demand | None, change: int) -> None:
        """A job has become dormant, or has stopped being so."""
        array, member = (family.number, task) if family.is_array else (None, family.number)
        group = Group(family.submission.user, state, array, demand, family.priority_of(None) if demand else 0)
        if change > 0:
            self._piles.setdefault(group, {})[member] = family
            self._grown[group] = None
        elif (pile := self._piles.get(group)) and pile.pop(member, None) and not pile:
            del self._piles[group]

    def forget(self, family: Family) -> None:
        """The family, which is over, is being removed."""
        for state in FINAL_STATES:
            if family.is_array:
                self._piles.pop(Group(family.submission.user, state, family.number), None)
            else:
                self.count(family, 0, state, None, -1)

    def pack(self) -> list[Volume]:
        packed: list[Volume] = []
        while self._grown and len(packed) < VOLUMES_PER_TICK:
            group = next(iter(self._grown))
            if self._is_ready(group):
                packed.append(self._pack(group))
            else:
                del self._grown[group]
        return packed

    def unpack(self, family: Family, task: int) -> Volume | None:
        """Call at a boundary, before changing that job. Returns the volume that it was in.

        Its neighbours are likely to change next, so they are not packed again by this leader.
        """
        volume = family.records.get(task) if family.is_array else self._singles.get(family.number)
        if not isinstance(volume, Volume):
            return None
        self._outbox.cut()
        self._outbox.delete(volume.key)
        if not family.is_array:
            self._footprint.add(volume.group.user, -weight_of_packed(volume))
        for member, rows in self._open(volume).items():
            job = volume.group.job_id(member)
            for key, value in rows.keyed(job):
                self._outbox.put_encoded(key, value)
            if rows.history:
                self._histories.encoded[job] = rows.history
            if family.is_array:
                family.records[member] = self.record(volume, member)
            else:
                single = family if member == family.number else self.family(member)
                assert single
                self._families[job] = single
                self._footprint.add(volume.group.user, weight_of(single.submission))
                del self._singles[member]
        self._outbox.boundary()
        return volume

    def _is_ready(self, group: Group) -> bool:
        size = len(self._piles.get(group, ()))
        if size >= self._volume_jobs:
            return True
        if group.array is None or size * FEWEST_JOBS_SHARE < self._volume_jobs:
            return False
        return FINAL_STATES.issuperset(self._families[str(group.array)].counts)

    def _pack(self, group: Group) -> Volume:
        pile, contents, size = self._piles[group], dict[int, _Rows](), 0
        singles, stored, tally = list[Submission](), 0, Tally()
        self._outbox.cut()
        records = list[JobRecord]()
        for member, family in pile.items():
            if len(contents) == self._volume_jobs or size >= FULL_AT_BYTES:
                break
            job, record = group.job_id(member), family.records.get(member if family.is_array else 0)
            assert not isinstance(record, Volume)
            submission = None if family.is_array else self._families.pop(job).submission
            rows = contents[member] = _Rows(
                _encode(submission) if submission else None,
                _encode(record) if record else None,
                self._histories.encoded.pop(job, None),
            )
            for key, value in rows.keyed(job):
                self._outbox.delete(key)
                size += len(value)
            singles += [submission] if submission else []
            if record:
                stored += stored_bytes(record)
                tally.count(record, +1)
                records.append(record)
        for member in contents:
            del pile[member]
        if not pile:
            del self._piles[group]
        self._footprint.add(group.user, -sum(map(weight_of, singles)))
        keys = tuple(each.key for each in singles)
        uploads = tuple((owner, bundle.digest) for each in singles for bundle, owner in each.uploads.items())
        packed = _compress(_encode(contents))
        volume = Volume(group, tuple(contents), keys, uploads, stored, packed, None if singles else tally)
        if not singles:
            limits = {(each.needs, each.time_limit) for each in records}
            has_saves = any(x.resumable or (x.checkpoint and x.checkpoint.number > 1) for x in records)
            volume = replace(
                volume, limits=limits.pop() if len(limits) == 1 else None, may_have_saves=has_saves
            )
        self._outbox.put(volume.key, volume)
        self.shelve(volume)
        return volume

    def _history(self, job: JobId) -> bytes | None:
        number, task = submission_of(job), task_of(job)
        if volume := self._singles.get(int(number)):
            return self._open(volume)[int(number)].history
        entry = self._families[number].records.get(task) if number in self._families else None
        return self._open(entry)[task].history if isinstance(entry, Volume) else None


def rows_in(volume: Volume) -> Iterator[tuple[str, bytes]]:
    """The records that it stands for."""
    for member, rows in _open(volume).items():
        yield from rows.keyed(volume.group.job_id(member))


def tally_of(volume: Volume) -> Tally:
    tally = Tally()
    for rows in _open(volume).values():
        tally.count(_decode_record(rows.record or b""), +1)
    return tally


def _compress(rows: bytes) -> bytes:
    return bytes(memoryview(zstandard.compress(rows)))  # a copy, which sheds the compressor's spare room


def _open(volume: Volume) -> dict[int, _Rows]:
    return _decode_rows(zstandard.decompress(volume.rows))
