"""The core's time. It stands still while the agent does, as when the machine is suspended.

A job is stopped with its agent, for all that the agent can tell, so that time is not held against its limit.
"""

import time

from tidepool.tasks import next_tick

TICK_SECONDS = 1.0
LEAST_PAUSE_SECONDS = 2.0  # a busy machine may keep the agent waiting for less


class WakingClock:
    def __init__(self) -> None:
        self._read_at = time.monotonic()
        self.paused_seconds = 0.0
        self._is_ticking = False

    def now(self) -> float:
        before, self._read_at = self._read_at, time.monotonic()
        if self._is_ticking and self._read_at - before > TICK_SECONDS + LEAST_PAUSE_SECONDS:
            self.paused_seconds += self._read_at - before - TICK_SECONDS
        return self._read_at - self.paused_seconds

    async def keep_ticking(self) -> None:
        while True:
            self.now()
            self._is_ticking = True
            await next_tick(TICK_SECONDS)
