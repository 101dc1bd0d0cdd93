"""Every broker hears every controller's beats, so that a new leader need not wait for one that is dead.

It gives a controller as long as a leader would have. See journal/failover-at-scale.md.
"""

import asyncio
from collections.abc import Callable
from typing import NoReturn

from aiohttp import web

from tidepool.model.host_messages import Beat
from tidepool.model.site_messages import SITE_SILENCE_SECONDS
from tidepool.net.channel import accept
from tidepool.net.http import require_member
from tidepool.net.identity import Role

LOOK_SECONDS = 0.1
SILENT_LOOKS = round(SITE_SILENCE_SECONDS / LOOK_SECONDS)  # not seconds, so our own pauses do not count
FORGOTTEN_LOOKS = 10 * SILENT_LOOKS
_FRAME_BYTES = 4096


class Vigil:
    def __init__(self) -> None:
        self._unheard: dict[str, int] = {}  # looks, by controller

    @property
    def lost(self) -> str | None:
        """The one that has fallen silent. If more have, the fault may be ours."""
        silent = [name for name, looks in self._unheard.items() if looks > SILENT_LOOKS]
        return silent[0] if len(silent) == 1 < len(self._unheard) else None

    async def serve(self, request: web.Request) -> web.StreamResponse:
        name = require_member(request, Role.SITE).name
        async with accept(request, Beat, _FRAME_BYTES) as channel:
            # A controller that lost power leaves its socket open for ever.
            timer = asyncio.get_running_loop().call_later
            abandon = timer(FORGOTTEN_LOOKS * LOOK_SECONDS, channel.abort)
            async for _ in channel:
                self.heard(name)
                abandon.cancel()
                abandon = timer(FORGOTTEN_LOOKS * LOOK_SECONDS, channel.abort)
        return channel.response

    def heard(self, name: str) -> None:
        self._unheard[name] = 0

    def look(self) -> None:
        self._unheard = {name: looks + 1 for name, looks in self._unheard.items() if looks < FORGOTTEN_LOOKS}

    async def run(self, on_change: Callable[[], None]) -> NoReturn:
        told = None
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            self.look()
            if self.lost != told:
                told = self.lost
                on_change()
