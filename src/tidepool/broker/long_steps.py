"""Tells a loop that is late because it computes from one that is paused or blocked.

The next leader would meet the same step, so this one is waited for. See journal/bounded-steps.md.
"""

import threading
import time

LONGEST_STEP_SECONDS = 60.0  # beyond this, it is taken for an endless one
LONG_STEP_SECONDS = 1.0
LEAST_SHARE = 0.1  # of a core. A machine that gives it less is at fault itself.


class Effort:
    """Of the thread that makes it. Any one thread may ask."""

    def __init__(self) -> None:
        self._clock = time.pthread_getcpuclockid(threading.get_ident())
        self._at, self._used = time.monotonic(), time.clock_gettime(self._clock)

    def seconds_computing(self) -> float:
        """All the time since the last call, or none of it."""
        at, used = self._at, self._used
        self._at, self._used = time.monotonic(), time.clock_gettime(self._clock)
        return self._at - at if self._used - used >= LEAST_SHARE * (self._at - at) else 0.0


class LongSteps:
    def __init__(self) -> None:
        self._effort = Effort()
        self._recent: list[tuple[float, float]] = []  # when each ended, and its seconds

    def note_turn(self) -> None:
        now, seconds = time.monotonic(), self._effort.seconds_computing()
        self._recent = [each for each in self._recent if now - each[0] < LONGEST_STEP_SECONDS]
        if seconds >= LONG_STEP_SECONDS:
            self._recent.append((now, min(seconds, LONGEST_STEP_SECONDS)))

    @property
    def longest(self) -> float:
        """Of the last minute."""
        return max((seconds for _, seconds in self._recent), default=0.0)
