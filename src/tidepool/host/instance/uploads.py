"""Keeps an instance's uploads, of output or results, to the rate that its controller grants."""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from tidepool.model.host_messages import UNGRANTED_RATE
from tidepool.net.pacer import Pacer

# A little goes without a booking, in the part of a link that is never granted.
UNBOOKED_SHARE = 0.02  # of the slot's part of its lab's budget, saved up for ten seconds at most
UNBOOKED_BYTES = (4 << 10, 32 << 10)  # the least and the most that it may save up


class _Allowance:
    def __init__(self, lone_rate: int) -> None:
        self._rate = UNBOOKED_SHARE * lone_rate if lone_rate else UNGRANTED_RATE
        self._left = self._most = min(max(10 * self._rate, UNBOOKED_BYTES[0]), UNBOOKED_BYTES[1])
        self._counted_at = time.monotonic()

    def take(self, size: int) -> bool:
        now = time.monotonic()
        self._left = min(self._left + (now - self._counted_at) * self._rate, self._most)
        self._counted_at, fits = now, size <= self._left
        self._left -= size * fits
        return fits


class _Booking(Pacer):
    def __init__(
        self, allowance: _Allowance, book: Callable[[], None], is_alone: Callable[[], bool], lone_rate: int
    ) -> None:
        self._lone_rate = lone_rate
        super().__init__(self._ungranted_rate)
        self._allowance, self._book, self._is_alone = allowance, book, is_alone
        self._turn = asyncio.Lock()
        self.is_booked = False

    @property
    def _ungranted_rate(self) -> int:
        return min(self._lone_rate or UNGRANTED_RATE, UNGRANTED_RATE)

    async def pay(self, size: int) -> None:
        if not self.is_booked:
            if self._allowance.take(size):
                return
            self.is_booked = True
            self._book()
        async with self._turn:  # or a large upload could starve a small one
            await super().pay(size)

    def try_admit(self, size: int) -> float:
        if self._is_alone():  # whatever it was granted has lapsed, and nobody will grant it more
            self.rate = self._ungranted_rate
        return super().try_admit(size)


class Uploads:
    """Those that overlap share one booking, since the controller grants a job one rate."""

    def __init__(
        self,
        announce: Callable[[int], None] = lambda _: None,
        is_alone: Callable[[], bool] = lambda: False,
        lone_rate: int = 0,
    ) -> None:
        self._announce = announce
        self._is_alone = is_alone
        self._lone_rate = lone_rate
        self._allowance = _Allowance(lone_rate)
        self._booking: _Booking | None = None
        self._sizes: list[int] = []

    @property
    def is_under_way(self) -> bool:
        """May be asked on any thread."""
        return self._booking is not None

    def set_rate(self, rate: int) -> None:
        if self._booking:
            self._booking.rate = rate

    @contextmanager
    def of(self, size: int) -> Iterator[Pacer]:
        booking = self._booking or _Booking(self._allowance, self._tell, self._is_alone, self._lone_rate)
        self._booking = booking
        self._sizes.append(size)
        try:
            yield booking
        finally:
            self._sizes.remove(size)
            if not self._sizes:
                self._booking = None
            if booking.is_booked:
                self._tell()

    def _tell(self) -> None:
        self._announce(sum(self._sizes))
