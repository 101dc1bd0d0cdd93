"""Holds a new member of the ledger to a rate while it catches up, so that it does not flood an uplink.

etcd has no setting for that. But a learner has no vote, so it can be stopped whenever it has read too much,
and TCP then holds back the sender.
"""

import asyncio
import signal
import time
from asyncio.subprocess import Process
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from tidepool.model.errors import TidepoolError

ASK_SECONDS = 1.0
RUN_SECONDS = 0.003  # it empties a socket's buffer far faster than a link fills it
LONGEST_STOP_SECONDS = 2.0  # etcd gives up a connection after 5 s


class Throttle:
    def __init__(self, ask: Callable[[], Awaitable[int]]) -> None:
        """`ask` renews a booking on the uplinks, and returns its rate: 0 if the bytes cross none."""
        self._ask = ask
        self._rate = 0

    async def keep_booked(self) -> NoReturn:
        """With no leader to ask there is no limit, as the pool may be waiting for this very member."""
        while True:
            try:
                self._rate = await self._ask()
            except TidepoolError:
                self._rate = 0
            await asyncio.sleep(ASK_SECONDS)

    async def hold(self, member: Process) -> NoReturn:
        read, owed, counted_at = 0, 0.0, time.monotonic()
        while True:
            await asyncio.sleep(RUN_SECONDS)
            before, read, now = read, _bytes_read(member.pid) or read, time.monotonic()
            owed = max(0.0, owed + read - before - (now - counted_at) * self._rate) if self._rate else 0.0
            counted_at = now
            if owed:
                _send(member, signal.SIGSTOP)
                try:
                    await asyncio.sleep(min(owed / self._rate, LONGEST_STOP_SECONDS))
                finally:
                    _send(member, signal.SIGCONT)


def _bytes_read(pid: int) -> int | None:
    with suppress(OSError):
        return int(Path(f"/proc/{pid}/io").read_text().split()[1])
    return None


def _send(member: Process, number: signal.Signals) -> None:
    with suppress(ProcessLookupError):
        member.send_signal(number)
