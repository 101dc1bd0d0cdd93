"""The rows of a ledger's jobs, packed or not, for work that no core does."""

from collections import defaultdict
from functools import lru_cache

import msgspec

from tidepool.broker.core.jobs.archive import rows_in
from tidepool.broker.core.jobs.family import Family, Volume
from tidepool.broker.core.schema import LedgerRows, Submission, Table
from tidepool.model.ids import JobId, submission_of, task_of
from tidepool.model.job import FINAL_STATES, JobRecord, JobState

_FAILED = (JobState.FAILED, JobState.CANCELLED)
_decode_record = msgspec.msgpack.Decoder(JobRecord | None).decode


class StoredJobs:
    def __init__(self, ledger: LedgerRows) -> None:
        self._loose: defaultdict[int, dict[str, bytes]] = defaultdict(dict)
        self._volumes: defaultdict[int, list[Volume]] = defaultdict(list)
        self._unpacked = set(map(int, ledger.raw(Table.SUBMISSION)))
        self._open = lru_cache(8)(_by_submission)
        self._rows_of = lru_cache(8)(self.rows)
        for table in (Table.SUBMISSION, Table.JOB, Table.HISTORY, Table.KEPT):
            for job, row in ledger.raw(table).items():
                self._loose[int(submission_of(job))][table.key(job)] = row
        for _, volume in ledger.rows(Table.VOLUME, Volume):
            for number in volume.members if volume.group.array is None else [volume.group.array]:
                self._volumes[number].append(volume)

    def numbers(self) -> list[int]:
        return sorted(self._unpacked.union(filter(self.volume_of_single, self._volumes)))

    def that_may_have_reruns(self) -> list[int]:
        return [
            n for n in self.numbers() if not (volume := self.volume_of_single(n)) or volume.state in _FAILED
        ]

    def volume_of_single(self, number: int) -> Volume | None:
        return next((each for each in self._volumes.get(number, ()) if each.group.array is None), None)

    def rows(self, number: int) -> dict[str, bytes]:
        rows = dict(self._loose.get(number, {}))
        for volume in self._volumes.get(number, ()):
            rows |= self._open(volume)[number]
        return rows

    def submission(self, number: int) -> Submission | None:
        key = Table.SUBMISSION.key(str(number))
        row = self._loose.get(number, {}).get(key) or self.rows(number).get(key)
        return msgspec.msgpack.decode(row, type=Submission) if row else None

    def removed_tasks(self, number: int) -> frozenset[int]:
        """Those that no rerun stands for either."""
        removed = frozenset(task for task, record in self.records(number).items() if record is None)
        return removed and removed - self.tasks(number)

    def tasks(self, number: int) -> set[int]:
        return {task for task, _ in self._runs(number)}

    def is_over(self, number: int) -> bool:
        return FINAL_STATES.issuperset(self._states(number).values())

    def tasks_not_failed(self, number: int) -> set[int]:
        return {task for task, state in self._runs(number) if state not in _FAILED}

    def _runs(self, number: int) -> list[tuple[int, JobState]]:
        """In it, or in any of its reruns."""
        numbers = [number]
        for each in numbers:
            numbers += submission.reruns if (submission := self.submission(each)) else ()
        return [run for each in numbers for run in self._states(each).items()]

    def family(self, number: int) -> Family | None:
        """With its records, and none of its counts."""
        if (submission := self.submission(number)) is None:
            return None
        family = Family.of(number, submission)
        family.records.update(self.records(number))
        return family

    def _states(self, number: int) -> dict[int, JobState]:
        if (family := self.family(number)) is None:
            return {}
        return {task: state for task in family.tasks if (state := family.state_of(task))}

    def record(self, job: JobId) -> JobRecord | None:
        row = self._rows_of(int(submission_of(job))).get(Table.JOB.key(job))
        return _decode_record(row) if row else None

    def records(self, number: int) -> dict[int, JobRecord | None]:
        rows = ((key.partition("/"), row) for key, row in self.rows(number).items())
        return {task_of(job): _decode_record(row) for (table, _, job), row in rows if table == Table.JOB}


def _by_submission(volume: Volume) -> dict[int, dict[str, bytes]]:
    found: defaultdict[int, dict[str, bytes]] = defaultdict(dict)
    for key, row in rows_in(volume):
        found[int(submission_of(key.partition("/")[2]))][key] = row
    return found
