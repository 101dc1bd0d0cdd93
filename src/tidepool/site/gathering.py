"""Lets a busy controller's messages gather in their sockets. See journal/leader-at-scale.md.

Woken for each one, it finds its caches cold, looks at a job once for each report, and sends the leader
a frame for each decision.
"""

import asyncio
import time

TURN_SECONDS = 0.025  # from the start of one turn to the next, at least
BUSY_SHARE = 0.25  # of a core
MEASURE_SECONDS = 0.5
PASSES_TO_READ = 3  # of the loop: from a socket to its channel, and on to the task that reads that


class Gathering:
    def __init__(self) -> None:
        self._is_busy = False
        self._turn_at = self._measured_at = time.monotonic()
        self._used = time.process_time()

    async def before_turn(self) -> None:
        now = time.monotonic()
        if now > self._measured_at + MEASURE_SECONDS:
            used = time.process_time()
            self._is_busy = used - self._used > BUSY_SHARE * (now - self._measured_at)
            self._used, self._measured_at = used, now
        if self._is_busy and (early := self._turn_at + TURN_SECONDS - now) > 0:
            time.sleep(early)  # the whole loop, or it would read each message as it came
            self._turn_at = time.monotonic()
            for _ in range(PASSES_TO_READ):
                await asyncio.sleep(0)
        else:
            self._turn_at = now
