"""A version that is read while it arrives. Whichever transfers bring it, the manifest is the same."""

from __future__ import annotations

import threading
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack, suppress
from typing import TypeAlias

from tidepool.checkpoint.disk.version import Reader, batches_of
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables.arrays import Array, np
from tidepool.checkpoint.wire.arrival import Arrival

# Waits for some rows, or with None for the whole. It gives None once the version is stored.
Having: TypeAlias = "Callable[[Array | None], AbstractContextManager[Arrival | None]]"


class Arriving(ExitStack):
    """Like a `Reader`, but it blocks. So does making it."""

    def __init__(self, having: Having, open_stored: Callable[[], Reader]) -> None:
        super().__init__()
        self._having, self._open_stored = having, open_stored
        self._lock = threading.Lock()
        self._stored: Reader | None = None
        with having(np.zeros(0, np.int64)) as arrival:
            self.manifest = arrival.manifest if arrival else self._reader().manifest
            self.watch = arrival.writer.watch if arrival else self._reader().watch

    def batches(self, rows: Array) -> list[Array]:
        return batches_of(self.manifest, rows)

    def read(self, rows: Array, buffer: Array | None = None) -> Array:
        while not self._stored:
            with self._having(rows) as arrival, suppress(BadCopy):
                if not arrival:
                    break
                return arrival.writer.read_rows(self.manifest, arrival.table, rows, buffer)
            self._await_whole()  # only a stored version can be set aside
        return self._reader().read(rows, buffer)

    def _await_whole(self) -> None:
        with self._having(None):
            self._reader()

    def _reader(self) -> Reader:
        with self._lock:
            self._stored = self._stored or self.enter_context(self._open_stored())
            return self._stored
