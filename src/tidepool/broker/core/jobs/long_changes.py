"""Carries a change to an array through its records a slice at a time, between other users' work (rule 21).

The array's submission says what is under way, so any leader goes on with it. Jobs that have a slot change at
once. The others cannot do anything meanwhile, since their owner's turns and her other changes to them wait.
"""

from collections.abc import Callable, Iterator
from itertools import islice

from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.placement.directory import Demand
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId, submission_of
from tidepool.model.job import FINAL_STATES, JobRecord
from tidepool.policy.fair_share import FairQueue

SLICE_RECORDS = 1_000


class LongChanges:
    def __init__(self, queue: FairQueue[Demand], on_end: Callable[[], None]) -> None:
        self._queue, self._on_end = queue, on_end
        self._left: dict[JobId, tuple[Family, Iterator[None]]] = {}  # each takes its turn

    def begin(self, family: Family, change: Callable[[JobRecord], object], end: Callable[[], None]) -> None:
        """An array of the usual size is done when this returns."""
        self.finish(str(family.number))
        placed = dict(family.progress.placed) if family.progress else {}

        def steps(tasks: list[int]) -> Iterator[None]:
            for task in tasks:
                if isinstance(record := family.records[task], JobRecord):
                    change(record)
                yield

        def the_others() -> Iterator[None]:
            records = ((task, x) for task, x in family.records.items() if isinstance(x, JobRecord))
            yield from steps(
                [task for task, x in records if x.state not in FINAL_STATES and task not in placed]
            )
            end()

        for _ in steps(list(placed)):
            pass
        self._left[str(family.number)] = family, the_others()
        self._advance(str(family.number), SLICE_RECORDS)

    def move_places(self, family: Family, steps: Iterator[None]) -> None:
        """After a change of its turns. This writes nothing, since a new leader lines every job up afresh."""
        self._left[name := f"{family.number}.places"] = family, steps
        self._advance(name, SLICE_RECORDS)

    def go_on(self) -> None:
        if self._left:
            self._advance(next(iter(self._left)), SLICE_RECORDS)

    def finish(self, job: JobId | None = None) -> None:
        """That job's array, or all. Only for a recovery, which has nobody to keep waiting."""
        for name in [name for name in self._left if job is None or name == submission_of(job)]:
            self._advance(name, None)

    def is_under_way(self, job: JobId) -> bool:
        return submission_of(job) in self._left

    def require_done(self, job: JobId) -> None:
        if self.is_under_way(job):
            why = f"An earlier change to {submission_of(job)} is still being made. Repeat the request."
            raise TidepoolError(Code.UNAVAILABLE, why)

    def _advance(self, name: JobId, most: int | None) -> None:
        family, steps = self._left.pop(name)
        if sum(1 for _ in islice(steps, most)) == most:
            self._left[name] = family, steps
        resting = {each.submission.user for each, _ in self._left.values()}
        if self._queue.resting - resting:
            self._on_end()
        self._queue.resting = resting
