"""What a controller has witnessed, kept so that a restart does not hide a ledger's lost writes (rule 15)."""

import asyncio
import logging
from bisect import bisect_left
from collections.abc import Callable, Iterable
from contextlib import suppress
from operator import attrgetter
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec import Struct

from tidepool.durable import read_file, write_file
from tidepool.model.job import Stamp
from tidepool.model.revocations import KEPT_REVOCATIONS, Revocation
from tidepool.node.checked_file import read_checked, write_checked

WRITE_EVERY_SECONDS = 1.0

log = logging.getLogger(__name__)
_number = attrgetter("number")


class _Revocations(Struct, frozen=True):
    latest: tuple[Revocation, ...]


class StampFile:
    """The revocations change seldom, so they have a file of their own."""

    def __init__(self, data: Path) -> None:
        self._path = data / "stamp.json"
        self._revocations_path = data / "withdrawals.json"
        self.stored: Stamp | None = None
        self.revocations: tuple[Revocation, ...] = ()
        self._stored_revocations: tuple[Revocation, ...] | None = None
        self._grown = asyncio.Event()
        try:
            if self._revocations_path.exists():
                self.revocations = read_checked(self._revocations_path, _Revocations).latest
                self._stored_revocations = self.revocations
            self.stored = msgspec.json.decode(read_file(self._path), type=Stamp)  # it has a MAC
        except FileNotFoundError:
            pass
        except ValueError:
            log.warning(
                "%s or %s is damaged, and will be written afresh.", self._path, self._revocations_path
            )

    @property
    def vouching(self) -> Stamp | None:
        """The stored stamp, unless the list that it came with is gone."""
        return None if self._stored_revocations is None else self.stored

    def keep(self, revocations: Iterable[Revocation]) -> None:
        if news := list(revocations):
            # Each cancel comes by itself, so what is before it is not sorted again.
            old = bisect_left(self.revocations, min(map(_number, news)), key=_number)
            later = {each.number: each for each in (*self.revocations[old:], *news)}
            kept = self.revocations[:old] + tuple(sorted(later.values(), key=_number))
            self.revocations = kept[-KEPT_REVOCATIONS:]
            self._grown.set()

    async def keep_written(self, latest: Callable[[], Stamp | None]) -> NoReturn:
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._grown.wait(), WRITE_EVERY_SECONDS)
            self._grown.clear()
            try:
                await asyncio.to_thread(self._write, latest(), self.revocations)
            except OSError as error:
                log.warning("Cannot write %s: %s", self._path, error)

    def _write(self, stamp: Stamp | None, revocations: tuple[Revocation, ...]) -> None:
        if stamp is None:  # a list that could not be read must stay, or the old stamp would vouch for none
            return
        if revocations != self._stored_revocations:  # first, since the stamp vouches for them
            write_checked(self._revocations_path, _Revocations(revocations))
            self._stored_revocations = revocations
        if stamp != self.stored:
            write_file(self._path, msgspec.json.encode(stamp))
            self.stored = stamp
