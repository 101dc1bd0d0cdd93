"""Where a restore gets its pages: a version on the disk, in memory or on its way, verified as it is read."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

from tidepool.checkpoint.disk.version import Reader
from tidepool.checkpoint.restore.arriving import Arriving
from tidepool.checkpoint.tables.arrays import PAGE, Array, in_parallel, np

MOST_THREADS = 8
_LEAST_BATCHES, _MOST_JOINED = 64, 4


class PageSource:
    """Any number of threads may read at once. A page that is wrong raises `BadCopy`, and is never given."""

    def __init__(
        self, reader: Reader | Arriving, setting_aside: Callable[[], AbstractContextManager[None]]
    ) -> None:
        self.manifest = reader.manifest
        self.may_wait = isinstance(reader, Arriving)
        self.on_read: Callable[[Array, Array], object] = lambda rows, pages: None  # on the reading thread
        self._reader, self._setting_aside = reader, setting_aside
        self._is_read = np.zeros(len(self.manifest), bool)

    def batches(self, rows: Array) -> list[Array]:
        """Of many rows they are larger, since each makes its thread wait for the interpreter's lock."""
        small = self._reader.batches(rows)
        step = min(len(small) // _LEAST_BATCHES, _MOST_JOINED) or 1
        return [np.concatenate(small[first : first + step]) for first in range(0, len(small), step)]

    def read(self, rows: Array, buffer: Array | None = None) -> Array:
        """The non-zero pages of those rows."""
        with self.guarding():
            pages = self._reader.read(rows, buffer)
        self.on_read(rows, pages)
        self._is_read[rows] = True
        return pages

    def read_each(self, batches: list[Array], take: Callable[[Array, Array], object]) -> None:
        """On several threads. `take` gets rows and their pages, which last until it returns."""
        most = max((int(self.manifest.page_counts[rows].sum()) for rows in batches), default=0)
        buffers: list[Array] = []  # a new one for each batch would cost a tenth of a restore, in page faults

        def read(rows: Array) -> None:
            try:
                buffer = buffers.pop()
            except IndexError:
                buffer = np.empty((most, PAGE), np.uint8)
            take(rows, self.read(rows, buffer))
            buffers.append(buffer)

        in_parallel(read, batches, MOST_THREADS)

    def read_rest(self) -> None:
        """Reads the rows that nobody has wanted, so that the whole version has been verified."""
        with self.guarding():
            self.read_each(self.batches(np.flatnonzero(~self._is_read)), lambda rows, pages: None)

    @contextmanager
    def guarding(self) -> Iterator[None]:
        """Around any work that rests on the manifest's tables, which a failing disk may lose."""
        with self._setting_aside():
            yield
            self._reader.watch.check()
