"""A controller's end of its relay, which is a process of its own so that no transfer delays a decision."""

import asyncio
import logging
import sys
from contextlib import suppress
from typing import NoReturn

from tidepool.net import handover
from tidepool.relay.protocol import BEAT_SECONDS, GRANT, MARK

RESTART_SECONDS = 0.2
MISSED_BEATS = 6  # counted, not timed, so that a pause of both processes condemns neither

log = logging.getLogger(__name__)


class RelayProcess:
    """Give `handover` to the controller's listener. Connections and grants wait while the relay restarts."""

    def __init__(self) -> None:
        self._connections, self._grants = handover.line_for_connections(), handover.line_for_connections()
        self.handover = handover.Sender([MARK], self._connections[0])
        self._unsent = asyncio.Queue[bytes](1 << 16)

    def grant(self, token: str, most_bytes: int) -> None:
        with suppress(asyncio.QueueFull):  # the transfer fails, and is ordered again
            self._unsent.put_nowait(GRANT.pack(token.encode(), most_bytes))

    async def keep_running(self) -> NoReturn:
        with self._connections[0], self._connections[1], self._grants[0], self._grants[1]:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._send_grants())
                while True:
                    try:
                        log.warning("The relay %s, and is started again", await self._run_once())
                    except OSError as error:
                        log.error("Cannot start the relay: %s", error)
                    await asyncio.sleep(RESTART_SECONDS)

    async def _send_grants(self) -> NoReturn:
        while True:
            await asyncio.get_running_loop().sock_sendall(self._grants[0], await self._unsent.get())

    async def _run_once(self) -> str:
        lines = self._connections[1].fileno(), self._grants[1].fileno()
        command = sys.executable, "-P", "-m", "tidepool.relay", *map(str, lines)
        process = await asyncio.create_subprocess_exec(
            *command, stdin=asyncio.subprocess.DEVNULL, stdout=asyncio.subprocess.PIPE, pass_fds=lines
        )
        assert process.stdout is not None
        try:
            missed = 0
            while missed < MISSED_BEATS:
                missed += 1
                with suppress(TimeoutError):
                    async with asyncio.timeout(BEAT_SECONDS):
                        if not await process.stdout.read(4096):
                            return "has ended"
                    missed = 0
            return "is stuck"
        finally:
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()
