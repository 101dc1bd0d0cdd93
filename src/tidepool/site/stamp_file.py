"""The latest stamp, kept on disk so that a restart does not hide a ledger's lost writes (rule 15)."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import msgspec

from tidepool.durable import write_file
from tidepool.model.job import Stamp

WRITE_EVERY_SECONDS = 1.0

log = logging.getLogger(__name__)


class StampFile:
    def __init__(self, data: Path) -> None:
        self._path = data / "stamp.json"
        self.stored: Stamp | None = None
        try:
            self.stored = msgspec.json.decode(self._path.read_bytes(), type=Stamp)
        except FileNotFoundError:
            pass
        except msgspec.DecodeError:
            log.warning("%s is damaged, and will be written afresh.", self._path)

    async def keep_written(self, latest: Callable[[], Stamp | None]) -> NoReturn:
        while True:
            await asyncio.sleep(WRITE_EVERY_SECONDS)
            if (stamp := latest()) and stamp != self.stored:
                self.stored = stamp
                try:
                    await asyncio.to_thread(write_file, self._path, msgspec.json.encode(stamp))
                except OSError as error:
                    log.warning("Cannot write %s: %s", self._path, error)
