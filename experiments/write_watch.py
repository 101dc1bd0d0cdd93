"""Has the kernel note writes to pages, so that a snapshot reads and compares only what may have changed.

From Linux 6.7 a userfaultfd can mark pages, and the kernel takes the mark off at any write, for the price of
a fault. Pages that forked processes share are marked, whose first write is a fault anyway, and so are those
that a capture has found unchanged. See journal/pause-by-shape.md.

It lost, as it made `mremap` fail (journal/bugs/9802). It runs only in commit 1bfa6f5e, as memory/writes.py.
"""

from __future__ import annotations

import fcntl
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count

from tidepool.checkpoint.capture.held import MAX_THREADS
from tidepool.checkpoint.tables.arrays import PAGE, in_parallel, np
from tidepool.checkpoint.tables.spans import (
    Spans,
    common,
    meet,
    no_spans,
    outside,
    size_of,
    union,
)
from tidepool.drivers.snapshot.memory.residence import Space
from tidepool.drivers.snapshot.memory.sharing import Share, still_true
from tidepool.drivers.snapshot.memory.wire import Flag

_API, _REGISTER, _PROTECT = 0xC018AA3F, 0xC020AA00, 0xC018AA06
_HANDSHAKE = struct.pack("3Q", 0xAA, 1 << 15, 0)  # UFFD_FEATURE_WP_ASYNC, so that no write ever waits for us
_WRITES = 2  # the mode of registering
_LEAST_PAGES = 4  # a shorter run costs more to mark than to compare
_LEAST_MAPPING = 64  # pages, likewise
_WATCHABLE = Flag.PLAIN | Flag.HERITABLE
_moments: Iterator[int] = count(1)  # no two snapshots have the same, whatever their sandboxes


class WriteWatch:
    """Of one sandbox. Everything blocks, and needs the job to be held."""

    def __init__(self) -> None:
        self.since = self.now = 0  # the moments of the last two snapshots
        self._watches: dict[str, int] = {}  # by process. To close one is to take off its marks.
        self._shares: dict[str, Share] = {}
        self._unwritten: dict[str, Spans] = {}
        self._registered: dict[str, Spans] = {}  # the mappings that are known to be

    def recall(self, spaces: dict[str, Space]) -> tuple[dict[str, Share], dict[str, Spans]]:
        """The last snapshot's shares that still hold, and the pages that it read and that are unwritten.

        It forgets both, until `learn`.
        """
        shares, self._shares, self._unwritten, self._registered = self._shares, {}, {}, {}
        self.since, self.now = self.now, next(_moments)

        def ask(name: str) -> None:
            if len(found := spaces[name].unwritten(mappings := _mappings(spaces[name], _WATCHABLE))):
                self._unwritten[name], self._registered[name] = found, mappings[meet(mappings, found)]

        in_parallel(ask, list(shares.keys() & spaces.keys()), MAX_THREADS, are_long=True)
        # A process with no marks may have executed another program, or be another with the same id.
        for name in self._watches.keys() - self._unwritten.keys():
            os.close(self._watches.pop(name))
        same = {name: outside(its, shares[name].elsewhere()) for name, its in self._unwritten.items()}
        return still_true(shares, self._unwritten), same

    def mark(self, spaces: dict[str, Space], shared: dict[str, Spans], offered: dict[str, int]) -> int:
        """Counts the marks. `offered` has a new userfaultfd for each process that has or shares much."""
        counts = []

        def mark(name: str) -> None:
            with self._forgetting_on_failure(name):
                if name not in self._watches:
                    fcntl.ioctl(offered[name], _API, _HANDSHAKE)
                    self._watches[name] = os.dup(offered[name])
                pages = union([shared[name]], self._unwritten.get(name))
                if len(pages := pages[np.diff(pages)[:, 0] >= _LEAST_PAGES]):
                    pages = self._register(name, _mappings(spaces[name], _WATCHABLE), pages, pages)
                    self._protect(name, pages, True)
                    counts.append(size_of(pages))

        names = list(shared.keys() & (offered.keys() | self._watches.keys()))
        in_parallel(mark, names, MAX_THREADS, are_long=True)
        return sum(counts)

    def learn(self, shares: dict[str, Share]) -> None:
        """What was shared when the pages were marked. The job need not be held."""
        self._shares, self._unwritten = {name: shares[name] for name in shares if name in self._watches}, {}

    def watch(self, name: str, space: Space, quiet: Spans) -> None:
        """After `learn`, once those pages have been read.

        A mark would split a huge page at its first write, and keep small ones from being joined.
        """
        if name in self._watches and len(quiet):
            mappings = _mappings(space, _WATCHABLE | Flag.SMALL)
            quiet = common(quiet, mappings[np.diff(mappings)[:, 0] >= _LEAST_MAPPING])
            with self._forgetting_on_failure(name):
                space.protect(self._register(name, mappings, quiet, no_spans()))

    def close(self) -> None:
        watches, self._watches, self._shares = self._watches, {}, {}
        for watch in watches.values():
            os.close(watch)

    @contextmanager
    def _forgetting_on_failure(self, name: str) -> Iterator[None]:
        """As before Linux 6.7. All of that process's pages are then read and compared again."""
        try:
            yield
        except OSError:
            self._shares.pop(name, None)
            if name in self._watches:
                os.close(self._watches.pop(name))

    def _register(self, name: str, mappings: Spans, pages: Spans, overwritten: Spans) -> Spans:
        """Returns the pages that can now be marked.

        A mapping is registered whole and with its neighbours, or the kernel could not join them later.
        Some kernels leave dead marks on one that has moved. Those go, but for any that will be `overwritten`.
        """
        stretches, known = union([mappings]), self._registered.get(name, no_spans())
        mappings = mappings[meet(mappings, stretches[meet(stretches, pages)])]
        new = union([mappings[~meet(mappings, known)]])
        for start, stop in (new * PAGE).tolist():
            fcntl.ioctl(self._watches[name], _REGISTER, struct.pack("4Q", start, stop - start, _WRITES, 0))
        if self.since:
            self._protect(name, outside(new, overwritten), False)
        self._registered[name] = union([known, new])
        return common(pages, mappings)

    def _protect(self, name: str, pages: Spans, is_on: bool) -> None:
        for start, stop in (pages * PAGE).tolist():
            fcntl.ioctl(self._watches[name], _PROTECT, struct.pack("3Q", start, stop - start, is_on))


def _mappings(space: Space, wanted: Flag) -> Spans:
    found: Spans = space.mappings[space.flags & wanted == wanted]
    return found
