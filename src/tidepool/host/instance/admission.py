"""Lets a host's snapshots pause one at a time. The others' jobs run on meanwhile.

Captures that overlap share one interpreter, so each pause would last about as long as all of them together.
Each would also need memory of its own. See journal/admitting-captures.md.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from weakref import ref

from tidepool.checkpoint.capture.tracker import Tracker

TURN_SECONDS = 5.0  # after which a capture that hangs holds up no other
LOOK_SECONDS = 0.25


class Admission:
    def __init__(self) -> None:
        self._admitted: ref[Tracker] | None = None
        self._until = 0.0
        self._left = asyncio.Event()

    async def enter(self, tracker: Tracker, patience: float, lacks_room: Callable[[], bool]) -> None:
        """After `patience` seconds it goes ahead regardless, since a late checkpoint puts work at risk."""
        deadline = time.monotonic() + patience
        while (now := time.monotonic()) < deadline and (now < self._until or lacks_room()):
            self._left.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(min(LOOK_SECONDS, deadline - now)):
                    await self._left.wait()
        self._admitted, self._until = ref(tracker), now + TURN_SECONDS

    def leave(self, tracker: Tracker) -> None:
        if self._admitted and self._admitted() is tracker:
            self._admitted, self._until = None, 0.0
            self._left.set()
