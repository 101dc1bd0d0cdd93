"""Takes the offers of a virtual machine's monitor, which is our own program. No job makes any."""

import asyncio
import os
import socket
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from tidepool.model.job_paths import OFFER_SOCKET


class Offers:
    def __init__(self, control: Path, on_offer: Callable[[], object]) -> None:
        self._answered = asyncio.Event()
        self._listener = socket.socket(socket.AF_UNIX)
        (path := control / OFFER_SOCKET).unlink(missing_ok=True)
        folder = os.open(control, os.O_PATH)
        try:
            self._listener.bind(f"/proc/self/fd/{folder}/{path.name}")  # a socket's name holds only 107 bytes
        finally:
            os.close(folder)
        path.chmod(0o666)
        self._listener.listen(1)
        self._listener.setblocking(False)
        self._serving = asyncio.create_task(self._serve(on_offer))

    def answer(self) -> None:
        self._answered.set()

    def close(self) -> None:
        self._serving.cancel()

    async def _serve(self, on_offer: Callable[[], object]) -> None:
        loop = asyncio.get_running_loop()
        with self._listener:
            while True:
                with (await loop.sock_accept(self._listener))[0] as connection, suppress(ConnectionError):
                    if await loop.sock_recv(connection, 1):
                        self._answered.clear()
                        on_offer()
                        await self._answered.wait()
                        connection.send(b"\n")
