"""Takes the offers of a virtual machine's monitor: it writes a byte to TIDEPOOL_FD, and waits to read one."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress


class Offers:
    def __init__(self, on_offer: Callable[[], object]) -> None:
        self._on_offer, self._loop = on_offer, asyncio.get_running_loop()
        self._ours, self._theirs = socket.socketpair()
        self._ours.setblocking(False)
        self.job_end = self._theirs.fileno()
        self._loop.add_reader(self._ours.fileno(), self._take)

    def answer(self) -> None:
        with suppress(BlockingIOError):  # it reads no answers
            self._ours.send(b"\n")
        self._loop.add_reader(self._ours.fileno(), self._take)

    def close(self) -> None:
        self._loop.remove_reader(self._ours.fileno())
        self._ours.close()
        self._theirs.close()

    def _take(self) -> None:
        self._loop.remove_reader(self._ours.fileno())
        if self._ours.recv(1):
            self._on_offer()
