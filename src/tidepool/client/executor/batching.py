"""Which calls share a job.

A call goes alone until others of its function have proved short, so long calls never wait for each other.
A batch that fails or overruns is split. That is safe, because a job affects nothing but its own results.
A job hands back the calls that it cannot keep apart from earlier ones.
"""

from collections import deque
from collections.abc import Hashable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from itertools import count
from math import inf
from typing import Any

from tidepool.client.session import Session

BATCH_SECONDS = 2.0  # about what a job costs to start and end
OVERRUN_SECONDS = 30.0
FORK_SECONDS = 0.003  # which a call that goes alone does not show
FEW_CALLS, LEAST_BATCHES = 150, 8  # a larger batch must leave work for other jobs
MAX_BATCH_BYTES = 16 << 20  # of arguments and results, which a job holds in memory
SPLIT_INTO = 8


@dataclass(eq=False)
class Call:
    kind: Hashable  # the same for calls of the same code
    name: str
    function: bytes
    arguments: bytes
    session: Session | None = None  # with its inputs, if they are not the first
    number: int = field(default_factory=count().__next__)  # among all of this process
    future: Future[Any] = field(default_factory=Future)
    largest_batch: float = inf
    _has_begun: bool = False

    def begin(self) -> bool:
        """Ends the time in which it can be cancelled, and says whether its outcome is still wanted."""
        if not self._has_begun:
            self._has_begun = True
            self.future.set_running_or_notify_cancel()
        return not self.future.done()


class Backlog:
    def __init__(self) -> None:
        self.calls: deque[Call] = deque()
        self._shares: dict[Hashable, float] = {}  # of a batch, that one call of each kind takes

    def learn(self, kind: Hashable, seconds: float, result_bytes: float) -> None:
        share = max(seconds / BATCH_SECONDS, result_bytes / MAX_BATCH_BYTES)
        self._shares[kind] = max(share, self._shares.get(kind, 0) / 2)

    def next_batch(self) -> list[Call]:
        batch: list[Call] = []
        taken, most = 0.0, max(FEW_CALLS, len(self.calls) / LEAST_BATCHES)
        while self.calls:
            call = self.calls[0]
            if call.future.cancelled():
                self.calls.popleft()
                continue
            taken += self._shares.get(call.kind, 1) + len(call.arguments) / MAX_BATCH_BYTES
            if batch:
                if call.function != batch[-1].function:
                    taken += len(call.function) / MAX_BATCH_BYTES
                is_full = taken > 1 or len(batch) >= min(most, call.largest_batch, batch[0].largest_batch)
                if is_full or (call.kind, call.session) != (batch[0].kind, batch[0].session):
                    break
            batch.append(self.calls.popleft())
        return batch

    def take_back(self, batch: Sequence[Call], largest_batch: int) -> None:
        for call in batch:
            call.largest_batch = max(1, largest_batch)
        self.calls.extendleft(reversed(batch))
