"""Whether this broker's disk takes writes. A process whose disk has stalled still answers every ping."""

import asyncio
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from enum import IntEnum
from pathlib import Path
from typing import NoReturn

from tidepool import durable

LOOK_SECONDS = 0.5
LOOKS_BETWEEN_PROBES = 4
STALLED_AFTER_LOOKS = 16  # not seconds, so that a pause of the process does not condemn its disk


class Fullness(IntEnum):
    ROOMY = 0
    CROWDED = 1  # some user may be near their share of it
    FULL = 2  # but for the ledger's reserve


class Condition:
    def __init__(self, directory: Path, measure: Callable[[], Fullness]) -> None:
        self._measure = measure
        self._directory = directory
        self.failure = ""  # what the disk does instead of taking writes
        self.fullness = Fullness.ROOMY

    async def run(self) -> NoReturn:
        while True:
            probe, looks = Future[str](), 0
            threading.Thread(target=self._probe, args=(probe,), daemon=True).start()
            while not probe.done():
                await asyncio.sleep(LOOK_SECONDS)
                if (looks := looks + 1) >= STALLED_AFTER_LOOKS:
                    self.failure = "has stalled"
            self.failure = probe.result()
            await asyncio.sleep(LOOK_SECONDS * LOOKS_BETWEEN_PROBES)

    def _probe(self, probe: Future[str]) -> None:
        """A write that needs no room."""
        try:
            self.fullness = self._measure()
            os.utime(self._directory)
            durable.sync_directory(self._directory)
        except OSError as error:
            probe.set_result(f"has failed ({error.strerror})")
        else:
            probe.set_result("")
