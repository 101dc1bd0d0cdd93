"""Where each job's latest save is, kept so that a restored ledger learns of it even after a power cut.

It may be a few seconds old. The job then waits for the same holders, who give back the later save.

The first line has every job, and each later one what has changed. Each has its own checksum.
"""

import asyncio
import logging
import os
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec import Raw, Struct

from tidepool.durable import read_file, write_file
from tidepool.model.ids import JobId
from tidepool.model.job import JobRecord
from tidepool.model.site_messages import KnownSave
from tidepool.node.checked_file import decode_checked, encode_checked
from tidepool.site.controller import ControllerCore

WRITE_EVERY_SECONDS = 2.0
SMALL_BYTES = 64 << 10  # a file that is no larger is always written whole

log = logging.getLogger(__name__)


class _Line(Struct, frozen=True):
    latest: tuple[KnownSave, ...]
    gone: tuple[JobId, ...] = ()
    until: float = 0.0


class SavesFile:
    def __init__(self, data: Path) -> None:
        self._path = data / "saves.json"
        self.was_whole = self._path.exists()
        self.listed_until = 0.0  # as in `SiteHello`
        self.stored = self._read()  # by an earlier run
        self._records: dict[JobId, JobRecord] = {}
        self._known: dict[JobId, KnownSave] = {}  # of those records
        self._encoded: dict[JobId, Raw] = {}
        self._room = 0  # for more lines, until they are as long as the first
        self._is_current = not self._path.exists()

    async def keep_written(self, core: ControllerCore) -> NoReturn:
        """The saves of an earlier run stand until a broker has heard them, as its stamp shows."""
        while True:
            await asyncio.sleep(WRITE_EVERY_SECONDS)
            if core.stamp:
                self.stored = ()
                await self.update(core)

    def current(self, core: ControllerCore) -> tuple[KnownSave, ...]:
        """As `core.known_saves` of every job, in a tenth of the time. A failover waits for it."""
        known, changed = [], []
        for job, record in core.records().items():
            if self._records.get(job) is not record:
                changed.append(record)
            elif record.saved:
                known.append(self._known[job])
        return (*known, *core.known_saves(changed))

    async def update(self, core: ControllerCore) -> None:
        before, self._records = self._records, core.records()
        changed = core.known_saves(each for job, each in self._records.items() if before.get(job) is not each)
        self._known.update((each.job, each) for each in changed)
        # Only new saves move it, but either way, as a broker's clock may have been ahead.
        new = (
            each.save.saved.at
            for each in changed
            if not self.listed_until
            or (each.job in before and before[each.job].checkpoint != each.save.saved.checkpoint)
        )
        self.listed_until = max(new, default=self.listed_until)
        fresh = {each.job: Raw(msgspec.json.encode(each)) for each in changed}
        fresh = {job: each for job, each in fresh.items() if self._encoded.get(job) != each}
        gone = [job for job in self._encoded if not (job in self._records and self._records[job].saved)]
        if self._is_current and not (fresh or gone):
            return
        self._encoded.update(fresh)
        for job in gone:
            del self._encoded[job], self._known[job]
        line = b"\n" + encode_checked(
            {"latest": list(fresh.values()), "gone": gone, "until": self.listed_until}
        )
        try:
            if self._is_current and len(line) < self._room:
                await asyncio.to_thread(self._append, line)
            else:
                await asyncio.to_thread(self._rewrite, list(self._encoded.values()))
            self._is_current = True
        except OSError as error:
            self._is_current = False
            log.warning("Cannot write %s: %s", self._path, error)

    def _append(self, line: bytes) -> None:
        with self._path.open("r+b") as file:
            file.seek(0, os.SEEK_END)
            file.write(line)
            file.flush()
            os.fdatasync(file.fileno())
        self._room -= len(line)

    def _rewrite(self, saves: list[Raw]) -> None:
        content = encode_checked({"latest": saves, "until": self.listed_until})
        write_file(self._path, content, 0o600)
        self._room = len(content) if len(content) > SMALL_BYTES else 0

    def _read(self) -> tuple[KnownSave, ...]:
        saves: dict[JobId, KnownSave] = {}
        try:
            lines = read_file(self._path).split(b"\n")
        except FileNotFoundError:
            return ()
        except OSError:
            lines = [b""]
        for text in lines:
            try:
                line = decode_checked(text, _Line)
            except ValueError:
                log.warning("%s is damaged, and will be written afresh.", self._path)
                self.was_whole = False
                continue
            self.listed_until = line.until
            saves.update((each.job, each) for each in line.latest)
            for job in line.gone:
                saves.pop(job, None)
        return tuple(saves.values())
