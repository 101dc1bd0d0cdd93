"""Keeps an instance's large uploads, of output or results, to the rate that its controller grants."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from tidepool.files.blobs import PART_BYTES
from tidepool.model.host_messages import UNGRANTED_RATE
from tidepool.net.pacer import Pacer

UNBOOKED_BYTES = 32 << 10  # so little goes at once, in the tenth of a link that is never granted


class Uploads:
    """They come one at a time."""

    def __init__(self, announce: Callable[[int], None] = lambda _: None) -> None:
        self._announce = announce
        self._pacer: Pacer | None = None

    def set_rate(self, rate: int) -> None:
        if self._pacer:
            self._pacer.rate = rate

    @contextmanager
    def of(self, size: int) -> Iterator[Pacer | None]:
        if size <= UNBOOKED_BYTES:
            yield None
            return
        self._pacer = pacer = Pacer(UNGRANTED_RATE)
        pacer.charge(min(size, PART_BYTES))  # or the first blob, which may be all, would go before any grant
        self._announce(size)
        try:
            yield pacer
        finally:
            self._pacer = None
            self._announce(0)
