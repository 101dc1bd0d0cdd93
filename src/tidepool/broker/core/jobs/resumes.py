"""How old a checkpoint a job may be resumed from while it still runs.

It may save faster than a checkpoint can reach the vault, so the latest cannot be required. What is required
is the one that was the latest when its owner began to resume it. A new leader knows of no beginning, and so
requires the latest.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from tidepool.broker.core.settings import Clock
from tidepool.model.ids import JobId
from tidepool.model.job import JobRecord
from tidepool.model.lru import LruCache

# Without a key, nothing else tells the rest of one attempt from a later attempt.
KEYLESS_SECONDS = 10.0
REMEMBERED_CHECKPOINTS = 200_000


@dataclass
class _Beginning:
    numbers: dict[JobId, int]
    moved_at: float  # when it began, or the vault got one of those


class Resumes:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._begun: LruCache[tuple[JobId, str | None], _Beginning] = LruCache(REMEMBERED_CHECKPOINTS)

    def begin(self, subject: JobId, key: str | None, records: Iterable[JobRecord]) -> None:
        numbers = {record.id: record.checkpoint.number for record in records if record.checkpoint}
        self._begun.put((subject, key), _Beginning(numbers, self._clock.now), len(numbers) + 1)

    def end(self, subject: JobId) -> None:
        self._begun.discard((subject, None))

    def arrived(self, subjects: Iterable[JobId], job: JobId, before: int, number: int) -> None:
        """The vault has that checkpoint, in the place of the one `before`."""
        for subject in subjects:
            begun = self._begun.get((subject, None))
            if begun and before < begun.numbers.get(job, 0) <= number:
                begun.moved_at = self._clock.now

    def least(self, subject: JobId, key: str | None) -> dict[JobId, int] | None:
        """The oldest checkpoints that will do, if this attempt has begun."""
        if key is not None and (begun := self._begun.get((subject, key))):
            return begun.numbers
        begun = self._begun.get((subject, None))
        return begun.numbers if begun and self._clock.now <= begun.moved_at + KEYLESS_SECONDS else None
