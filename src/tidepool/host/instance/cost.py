"""Measures what each checkpoint takes from a job: its own saving, the pause, its start after exit 85,
and its wait for a core that saving was using.

The work that a job goes on doing between a checkpoint's falling due and its noticing is not a cost.
"""

import asyncio
import time
from math import inf

from msgspec.structs import replace

from tidepool.host.runtime import usage
from tidepool.host.runtime.looks import LookFolder, Looks
from tidepool.model.job import SaveCost
from tidepool.model.spec import JobSpec

LONGEST_START_SECONDS = 600.0
SHORTEST_POLL_SECONDS = 0.05
POLL_SHARE = 0.05  # of the time since the start, which bounds the error
KERNEL_FACTOR = 1.5  # the agent's CPU, with what the kernel does for it elsewhere


class CostMeter:
    def __init__(self, looks: LookFolder, spec: JobSpec, origin: SaveCost | None = None) -> None:
        self._looks = Looks(looks)
        self._is_asked = not spec.snapshots
        self._due_at: float | None = None
        self._quickest_answer = inf
        self._offers_unasked = False
        self._start = origin.restart if origin else 0.0
        self._so_far = origin.so_far if origin else 0.0
        self._cost = SaveCost()
        self._cores = spec.cores
        self._waits: tuple[dict[str, float], float] = {}, time.process_time()
        self.can_be_saved = spec.snapshots  # or it has looked for TIDEPOOL_DUE, or offered a safe point

    def falls_due(self) -> None:
        """Call just before the job is told."""
        self._looks.forget()
        self._due_at = time.monotonic()

    def has_seen_due(self) -> bool:
        return self._is_asked and self._due_at is not None and self._looks.first() is not None

    def safe_point(self, exited: bool) -> None:
        """A job that saves unasked would do so whether or not the pool took the checkpoint."""
        self.can_be_saved = True
        self._cost, now = SaveCost(), time.monotonic()
        if self._due_at is None or not self._is_asked:
            self._offers_unasked = True
            return
        self._quickest_answer = min(self._quickest_answer, now - self._due_at)
        restart = self._start if exited else 0.0
        if (looked_at := self._looks.first()) is not None:
            self._cost = SaveCost(own=now - looked_at, restart=restart)
        elif not (self._looks.are_stamped or self._offers_unasked):
            self._cost = SaveCost(own=self._quickest_answer, restart=restart)  # it had the least work in it
        self._looks.forget()

    def shared_cpu(self, pids: list[int]) -> float:
        """Call after `taken`. It blocks. A wait that the agent's work cannot explain is not saving's."""
        (before, agent_before), now = self._waits, (usage.waits_for_cores(pids), time.process_time())
        waited = sum(max(seconds - before.get(thread, 0.0), 0.0) for thread, seconds in now[0].items())
        self._waits = now
        seconds = min(waited, KERNEL_FACTOR * (now[1] - agent_before)) / self._cores
        self._so_far += seconds
        return seconds

    def taken(self, pause: float) -> SaveCost:
        self._due_at, self._offers_unasked = None, False
        cost = replace(self._cost, pause=pause, earlier=self._so_far)
        self._so_far = cost.so_far
        return cost

    def at_end(self) -> SaveCost:
        return SaveCost(earlier=self._so_far)

    async def time_start(self) -> None:
        """Call as the command starts. Its first look comes after its start-up, and one step of its work."""
        if not self._is_asked:
            return
        began = time.monotonic()
        self._looks.forget()
        if (first := await self._next_look(began)) is None:
            return
        self._looks.forget()
        stepping_since = time.monotonic()
        if (second := await self._next_look(began)) is not None:
            self._start = max(0.0, first - began - (second - stepping_since))

    async def _next_look(self, began: float) -> float | None:
        while self._due_at is None and (age := time.monotonic() - began) < LONGEST_START_SECONDS:
            if (looked_at := self._looks.first()) is not None:
                self.can_be_saved = True
                return looked_at
            await asyncio.sleep(max(SHORTEST_POLL_SECONDS, POLL_SHARE * age))
        return None
