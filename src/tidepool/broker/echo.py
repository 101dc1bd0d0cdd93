"""A lone broker that resumes from a snapshot of its memory cannot tell so by itself (rule 15).

But its connections are dead, and a controller that dials again shows a stamp that halts it. So a change waits
for a word from any controller. Only if all stay silent for a while is it taken without.
"""

import asyncio
from typing import Any, NoReturn

from tidepool.model.host_messages import Beat
from tidepool.model.site_messages import SITE_BEAT_SECONDS, ToSite
from tidepool.net.channel import Channel

LOOK_SECONDS = 0.2
SILENT_LOOKS = 12  # not seconds, as the clock may jump when it resumes


class Echo:
    def __init__(self) -> None:
        self.is_wanted = True
        self.channels: set[Channel[Any, ToSite]] = set()
        self._silent_looks = SILENT_LOOKS
        self._awaited: asyncio.Event | None = None

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            self._silent_looks += 1
            if self._silent_looks >= SILENT_LOOKS:
                self._release()

    def heard(self) -> None:
        """From a controller whose stamp the core has seen."""
        self._silent_looks = 0
        self._release()

    async def wait(self) -> None:
        if not self.is_wanted or self._silent_looks >= SILENT_LOOKS:
            return
        if not self._awaited:
            self._awaited = asyncio.Event()
            for channel in self.channels:
                channel.send(Beat(SITE_BEAT_SECONDS, wants_answer=True))
        await self._awaited.wait()

    def _release(self) -> None:
        if self._awaited:
            self._awaited.set()
        self._awaited = None
