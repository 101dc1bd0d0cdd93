"""Measures what each checkpoint takes from a job: its own saving, the pause, its start after exit 85,
and its wait for a core that saving was using.

The work that a job goes on doing between a checkpoint's falling due and its noticing is not a cost.
"""

import asyncio
import os
import threading
import time
from contextlib import suppress
from math import inf
from pathlib import Path

from msgspec.structs import replace

from tidepool.drivers.interface import LookFolder, Use, traits_of
from tidepool.model.job import SaveCost
from tidepool.model.spec import JobSpec
from tidepool.tasks import in_thread

LONGEST_START_SECONDS = 600.0
SHORTEST_POLL_SECONDS = 0.05
POLL_SHARE = 0.05  # of the time since the start, which bounds the error
KERNEL_FACTOR = 1.5  # the agent's CPU, with what the kernel does for it elsewhere
LOOK_GAPS = [0.5 * 1.2**step for step in range(22)]  # seconds, after a capture
QUIET_SHARE = 0.05  # of a core


def waits_for_cores(pids: list[int]) -> dict[str, float]:
    """For each thread, the seconds for which it has been ready to run while something else ran."""
    waits = {}
    for pid in pids:
        with suppress(OSError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                waits[thread] = (
                    int(Path(f"/proc/{pid}/task/{thread}/schedstat").read_bytes().split()[1]) / 1e9
                )
    return waits


class CostMeter:
    def __init__(
        self, looks: LookFolder, spec: JobSpec, origin: SaveCost | None = None, use: Use | None = None
    ) -> None:
        self._use = use or Use()
        self._looks = looks.watch()
        self._is_asked = not traits_of(spec).stops_on_demand
        self._due_at: float | None = None
        self._quickest_answer = inf
        self._saves_unasked = False
        self._start = origin.restart if origin else 0.0
        self._so_far = origin.so_far if origin else 0.0
        self._cost = SaveCost()
        self._cores = spec.cores
        self._waits: dict[str, float] = {}
        self._waited = self._shared = 0.0  # since the last capture
        self._worked_before, self._lock = self._worked(), threading.RLock()
        self.can_be_saved = not self._is_asked  # or it has looked for TIDEPOOL_DUE, or reached a safe point

    def falls_due(self) -> None:
        """Call just before the job is told."""
        self.can_be_saved |= self._looks.first() is not None
        self._looks.forget()
        self._due_at = time.monotonic()

    def safe_point(self, exited: bool) -> None:
        """A job that saves unasked would do so whether or not the pool took the checkpoint."""
        self.can_be_saved = True
        self._cost, now = SaveCost(), time.monotonic()
        if self._due_at is None or not self._is_asked:
            self._saves_unasked = True
            return
        self._quickest_answer = min(self._quickest_answer, now - self._due_at)
        restart = self._start if exited else 0.0
        if (looked_at := self._looks.first()) is not None:
            self._cost = SaveCost(own=now - looked_at, restart=restart)
        elif not (self._looks.are_stamped or self._saves_unasked):
            self._cost = SaveCost(own=self._quickest_answer, restart=restart)  # it had the least work in it
        self._looks.forget()

    def shared_cpu(self, pids: list[int]) -> float:
        """The job's wait for cores that saving used since the last capture. Call after `taken`. It blocks."""
        self.look(pids)
        with self._lock:
            seconds, self._shared, self._waited, self._worked_before = self._shared, 0.0, 0.0, self._worked()
            self.add(seconds)
        return seconds

    def look(self, pids: list[int]) -> None:
        """Adds up the job's waits for cores, as far as the agent's own work explains them. It blocks."""
        waits = waits_for_cores(pids)
        with self._lock:
            before, self._waits = self._waits, waits
            self._waited += sum(max(seconds - before.get(each, 0.0), 0.0) for each, seconds in waits.items())
            self._shared = (
                min(self._waited, KERNEL_FACTOR * (self._worked() - self._worked_before)) / self._cores
            )
            self.add(0.0)

    async def keep_looking(self) -> None:
        """Looks while a capture is rehearsed and sent, since a process that ends takes its waits along."""
        for gap in LOOK_GAPS:
            before = self._worked()
            await asyncio.sleep(gap)
            if self._worked() - before > QUIET_SHARE * gap:
                await in_thread(lambda: self.look(self._use.pids()))

    def add(self, seconds: float) -> None:
        with self._lock:
            self._so_far += seconds
            self._use.saving_seconds = self._so_far + self._shared

    def _worked(self) -> float:
        return time.process_time() + self._use.rehearsing_seconds

    def taken(self, pause: float) -> SaveCost:
        self._due_at, self._saves_unasked = None, False
        cost = replace(self._cost, pause=pause, earlier=self._so_far)
        self.add(cost.seconds)
        return cost

    def at_end(self) -> SaveCost:
        return SaveCost(earlier=self._so_far + self._shared)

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
