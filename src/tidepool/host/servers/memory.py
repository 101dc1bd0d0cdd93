"""The little that a host remembers of its pool across restarts (rules 9 and 15)."""

import asyncio
import logging
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from tidepool.durable import read_file
from tidepool.model.host_messages import Welcome
from tidepool.model.ids import Address, JobId
from tidepool.model.job import CommittedSave, JobRecord, JobState, Stamp
from tidepool.node.checked_file import decode_checked, write_checked
from tidepool.tasks import in_thread

log = logging.getLogger(__name__)

Kept = TypeVar("Kept")

WRITE_EVERY_SECONDS = 5.0  # a slightly old stamp only weakens a last defence, so writes are batched
KEPT_ENDS = 200
REREAD_SECONDS = (0.1, 1.0, 0.0)  # after each try that the disk refuses


class Known(Struct, frozen=True):
    generation: int = 0
    stamp: Stamp | None = None
    controllers: tuple[Address, ...] = ()
    brokers: tuple[Address, ...] = ()
    saves: dict[JobId, CommittedSave] = {}  # for a ledger that loses them; written at once
    ends: dict[JobId, int] = {}  # likewise, the epochs in which the latest saved jobs ended
    ends_noted_at: tuple[int, ...] = ()  # the sequence of its stamp at each, but for those that 0.6.0 noted
    ends_since: int = 0  # the sequence from which it lacks no end that it saw


class Memory:
    def __init__(self, path: Path, on_damage: Callable[[str], None] = lambda _: None) -> None:
        self.path = path
        self.first_stamp: Stamp | None = None  # its enrolment's, which says nothing of the ends that it saw
        self.on_brokers: Callable[[tuple[Address, ...]], None] = lambda brokers: None
        self.on_inside: Callable[[dict[Address, Address]], None] = lambda inside: None
        self.known = self._written = recall(path, Known, on_damage)
        self._changed = asyncio.Event()
        self._writing = asyncio.Lock()

    def witness(self, stamp: Stamp) -> None:
        if self.known.stamp is None or stamp.sequence > self.known.stamp.sequence:
            self.known = replace(self.known, stamp=stamp, ends_since=self.known.ends_since or stamp.sequence)
            self._changed.set()

    def note_end(self, record: JobRecord) -> None:
        has_ended = record.saved and record.state in (JobState.SUCCEEDED, JobState.FAILED)
        if has_ended and self.known.ends.get(record.id) != record.epoch:
            ends = [*self.known.ends.items(), (record.id, record.epoch)]
            noted_at = (*self.known.ends_noted_at, self.known.stamp.sequence if self.known.stamp else 0)
            since = max([self.known.ends_since, *(each + 1 for each in noted_at[:-KEPT_ENDS])])
            kept = dict(ends[-KEPT_ENDS:])
            self.known = replace(self.known, ends=kept, ends_noted_at=noted_at[-KEPT_ENDS:], ends_since=since)
            self._changed.set()

    def accept(self, welcome: Welcome) -> bool:
        """False if a later controller has already had this host."""
        if welcome.generation < self.known.generation:
            return False
        self.known = replace(
            self.known,
            generation=welcome.generation,
            controllers=welcome.controllers,
            brokers=welcome.brokers,
        )
        self.on_brokers(welcome.brokers)
        self.on_inside(welcome.inside)
        if welcome.stamp:
            self.witness(welcome.stamp)
        self._changed.set()
        return True

    async def keep_written(self, saves: Callable[[], dict[JobId, CommittedSave]] = dict) -> None:
        try:
            while True:
                await self._changed.wait()
                self._changed.clear()
                await self.write(saves)
                await asyncio.sleep(WRITE_EVERY_SECONDS)
        finally:
            await self.write(saves)

    def has_noted(self, saves: dict[JobId, CommittedSave]) -> bool:
        return saves.items() <= self._written.saves.items() and self.known.ends == self._written.ends

    async def write(self, saves: Callable[[], dict[JobId, CommittedSave]]) -> None:
        async with self._writing:
            known = replace(self.known, saves=saves())
            if known != self._written:
                try:
                    await in_thread(write_checked, self.path, known)
                    self._written = known
                except OSError as error:
                    log.warning("Cannot write %s: %s", self.path, error)


def recall(path: Path, kind: type[Kept], on_damage: Callable[[str], None]) -> Kept:
    """What an earlier run wrote, or else the defaults, as on a new disk. 0.3.0 wrote no checksum."""
    for pause in REREAD_SECONDS:
        try:
            if content := read_file(path):
                return decode_checked(content, kind)
            time.sleep(pause)
        except FileNotFoundError:
            return kind()
        except ValueError:
            continue
    on_damage(path.name)  # the file stays until there is news to write, since a read error may pass
    return kind()
