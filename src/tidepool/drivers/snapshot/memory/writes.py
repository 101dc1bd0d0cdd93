"""Remembers what forked processes share, so that a snapshot compares only what has been written since.

From Linux 6.7 a userfaultfd can mark pages, and the kernel takes the mark off at any write. Only shared
pages are marked, whose first write is a fault anyway. See journal/pause-by-shape.md.
"""

from __future__ import annotations

import fcntl
import os
import struct
from contextlib import suppress

from tidepool.checkpoint.capture.held import MAX_THREADS
from tidepool.checkpoint.tables.arrays import PAGE, in_parallel, np
from tidepool.checkpoint.tables.spans import (
    Spans,
    common,
    meet,
    no_spans,
    union,
)
from tidepool.drivers.snapshot.memory.residence import Space
from tidepool.drivers.snapshot.memory.sharing import Share, still_true
from tidepool.drivers.snapshot.memory.wire import Flag

_API, _REGISTER, _PROTECT = 0xC018AA3F, 0xC020AA00, 0xC018AA06
_HANDSHAKE = struct.pack("3Q", 0xAA, 1 << 15, 0)  # UFFD_FEATURE_WP_ASYNC, so that no write ever waits for us
_MODE_PROTECT = 2
_LEAST_PAGES = 4  # a shorter run costs more to mark than to compare
_WATCHABLE = Flag.PLAIN | Flag.HERITABLE


class WriteWatch:
    """Of one sandbox. Everything blocks, and needs the job to be held."""

    def __init__(self) -> None:
        self._watches: dict[str, int] = {}  # by process. To close one is to take off its marks.
        self._shares: dict[str, Share] = {}
        self._unwritten: dict[str, Spans] = {}

    def recall(self, spaces: dict[str, Space]) -> dict[str, Share]:
        """The last snapshot's shares that still hold. It forgets them, until `remember`."""
        shares, self._shares, self._unwritten = self._shares, {}, {}

        def ask(name: str) -> None:
            self._unwritten[name] = spaces[name].unwritten(_watchable(spaces[name], _pages(shares[name])))

        in_parallel(ask, list(shares.keys() & spaces.keys()), MAX_THREADS, are_long=True)
        # A process with no marks may have executed another program, or be another with the same id.
        for name in [each for each in self._watches if not len(self._unwritten.get(each, ()))]:
            os.close(self._watches.pop(name))
        return still_true(shares, self._unwritten)

    def remember(self, spaces: dict[str, Space], shares: dict[str, Share], offered: dict[str, int]) -> None:
        """`offered` has a new userfaultfd for each process that shares much."""

        def mark(name: str) -> None:
            with suppress(OSError):  # as before Linux 6.7. What has no mark is compared again.
                if name not in self._watches:
                    fcntl.ioctl(offered[name], _API, _HANDSHAKE)
                    self._watches[name] = os.dup(offered[name])
                self._shares[name] = shares[name]
                unmarked = union([_pages(shares[name])], self._unwritten.get(name, no_spans()))
                _mark(self._watches[name], spaces[name], unmarked)

        in_parallel(
            mark, list(shares.keys() & (offered.keys() | self._watches.keys())), MAX_THREADS, are_long=True
        )
        self._unwritten = {}

    def close(self) -> None:
        watches, self._watches, self._shares = self._watches, {}, {}
        for watch in watches.values():
            os.close(watch)


def _pages(share: Share) -> Spans:
    return union([share.lent, share.elsewhere()])


def _watchable(space: Space, pages: Spans) -> Spans:
    """The mappings that have any of those."""
    found: Spans = space.mappings[(space.flags & _WATCHABLE == _WATCHABLE) & meet(space.mappings, pages)]
    return found


def _mark(watch: int, space: Space, pages: Spans) -> None:
    pages = pages[np.diff(pages)[:, 0] >= _LEAST_PAGES]
    mappings = _watchable(space, pages)
    for start, stop in (mappings * PAGE).tolist():  # whole, as it would otherwise split them
        fcntl.ioctl(watch, _REGISTER, struct.pack("4Q", start, stop - start, _MODE_PROTECT, 0))
    for start, stop in (common(pages, mappings) * PAGE).tolist():
        fcntl.ioctl(watch, _PROTECT, struct.pack("3Q", start, stop - start, 1))
