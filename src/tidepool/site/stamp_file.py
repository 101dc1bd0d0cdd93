"""What a controller has witnessed, kept so that a restart does not hide a ledger's lost writes (rule 15)."""

import asyncio
import logging
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec import Struct

from tidepool.durable import read_file, write_file
from tidepool.model.job import Stamp
from tidepool.model.withdrawals import KEPT_WITHDRAWALS, Withdrawal
from tidepool.node.checked_file import read_checked, write_checked

WRITE_EVERY_SECONDS = 1.0

log = logging.getLogger(__name__)


class _Withdrawals(Struct, frozen=True):
    latest: tuple[Withdrawal, ...]


class StampFile:
    """The withdrawals change seldom, so they have a file of their own."""

    def __init__(self, data: Path) -> None:
        self._path = data / "stamp.json"
        self._withdrawals_path = data / "withdrawals.json"
        self.stored: Stamp | None = None
        self.withdrawals: tuple[Withdrawal, ...] = ()
        self._stored_withdrawals: tuple[Withdrawal, ...] | None = None
        self._grown = asyncio.Event()
        try:
            if self._withdrawals_path.exists():
                self.withdrawals = read_checked(self._withdrawals_path, _Withdrawals).latest
                self._stored_withdrawals = self.withdrawals
            self.stored = msgspec.json.decode(read_file(self._path), type=Stamp)  # it has a MAC
        except FileNotFoundError:
            pass
        except ValueError:
            log.warning(
                "%s or %s is damaged, and will be written afresh.", self._path, self._withdrawals_path
            )

    @property
    def vouching(self) -> Stamp | None:
        """The stored stamp, unless the list that it came with is gone."""
        return None if self._stored_withdrawals is None else self.stored

    def keep(self, withdrawals: Iterable[Withdrawal]) -> None:
        if news := list(withdrawals):
            by_number = {each.number: each for each in (*self.withdrawals, *news)}
            self.withdrawals = tuple(by_number[number] for number in sorted(by_number)[-KEPT_WITHDRAWALS:])
            self._grown.set()

    async def keep_written(self, latest: Callable[[], Stamp | None]) -> NoReturn:
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._grown.wait(), WRITE_EVERY_SECONDS)
            self._grown.clear()
            try:
                await asyncio.to_thread(self._write, latest(), self.withdrawals)
            except OSError as error:
                log.warning("Cannot write %s: %s", self._path, error)

    def _write(self, stamp: Stamp | None, withdrawals: tuple[Withdrawal, ...]) -> None:
        if stamp is None:  # a list that could not be read must stay, or the old stamp would vouch for none
            return
        if withdrawals != self._stored_withdrawals:  # first, since the stamp vouches for them
            write_checked(self._withdrawals_path, _Withdrawals(withdrawals))
            self._stored_withdrawals = withdrawals
        if stamp != self.stored:
            write_file(self._path, msgspec.json.encode(stamp))
            self.stored = stamp
