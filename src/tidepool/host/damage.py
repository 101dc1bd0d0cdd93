"""What this host has found damaged on its own disk, for its log and for `tidepool hosts`."""

import asyncio
import logging

from tidepool.host.core import events
from tidepool.host.tasks import Tell

log = logging.getLogger(__name__)


class Damage:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._found: asyncio.Queue[str] = asyncio.Queue()

    def found(self, what: str) -> None:
        """From any thread, and even before there is a core to tell."""
        log.warning("The disk has damaged %s. If that happens again, replace it.", what)
        self._loop.call_soon_threadsafe(self._found.put_nowait, what)

    async def keep_telling(self, tell: Tell) -> None:
        while True:
            tell(events.Damaged(await self._found.get()))
