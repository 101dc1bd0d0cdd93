"""Keeps an instance's large uploads, of output or results, to the rate that its controller grants."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from tidepool.model.host_messages import UNGRANTED_RATE
from tidepool.net.pacer import Pacer

UNBOOKED_BYTES = 32 << 10  # so little goes at once, in the tenth of a link that is never granted


class _Paced(Pacer):
    def __init__(self, is_urgent: Callable[[], bool], is_alone: Callable[[], bool], lone_rate: int) -> None:
        self._lone_rate = lone_rate
        super().__init__(self._ungranted_rate)
        self._is_urgent, self._is_alone, self._has_paid = is_urgent, is_alone, False

    @property
    def _ungranted_rate(self) -> int:
        return min(self._lone_rate or UNGRANTED_RATE, UNGRANTED_RATE)

    def try_admit(self, size: int) -> float:
        if size > UNBOOKED_BYTES and not self._has_paid:
            self._has_paid = True
            self.charge(size)  # or the first blob, which may be all, would go before any grant
        if self._is_alone():  # nobody is left to say that its turn has come
            self.rate = max(self.rate, self._ungranted_rate)
        return 0.0 if self._is_urgent() else super().try_admit(size)


class Uploads:
    """They come one at a time."""

    def __init__(
        self,
        announce: Callable[[int], None] = lambda _: None,
        is_alone: Callable[[], bool] = lambda: False,
        lone_rate: int = 0,
    ) -> None:
        self._announce = announce
        self._is_alone = is_alone
        self._lone_rate = lone_rate
        self._pacer: Pacer | None = None
        self.is_urgent = False  # so much output waits that the job might be held for its disk

    def set_rate(self, rate: int) -> None:
        if self._pacer:
            self._pacer.rate = rate

    @contextmanager
    def of(self, size: int) -> Iterator[Pacer | None]:
        if size <= UNBOOKED_BYTES:
            yield None
            return
        self._pacer = pacer = _Paced(lambda: self.is_urgent, self._is_alone, self._lone_rate)
        self._announce(size)
        try:
            yield pacer
        finally:
            self._pacer = None
            self._announce(0)
