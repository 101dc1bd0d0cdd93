"""Where each job's latest save is, kept so that a restored ledger learns of it even after a power cut.

It may be a few seconds old. The job then waits for the same holders, who give back the later save.
"""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from msgspec import Struct

from tidepool.model.site_messages import KnownSave
from tidepool.node.checked_file import read_checked, write_checked

WRITE_EVERY_SECONDS = 2.0

log = logging.getLogger(__name__)


class _Saves(Struct, frozen=True):
    latest: tuple[KnownSave, ...]


class SavesFile:
    def __init__(self, data: Path) -> None:
        self._path = data / "saves.json"
        self.stored: tuple[KnownSave, ...] = ()
        try:
            self.stored = read_checked(self._path, _Saves).latest
        except FileNotFoundError:
            pass
        except (ValueError, OSError):
            log.warning("%s is damaged, and will be written afresh.", self._path)

    async def keep_written(self, latest: Callable[[], tuple[KnownSave, ...]]) -> NoReturn:
        while True:
            await asyncio.sleep(WRITE_EVERY_SECONDS)
            try:
                if (saves := latest()) != self.stored:
                    await asyncio.to_thread(write_checked, self._path, _Saves(saves))
                    self.stored = saves
            except OSError as error:
                log.warning("Cannot write %s: %s", self._path, error)
