"""Large files that nothing has written since the last capture are read after the pause, and not in it.

Their stamps only choose them. A capture counts once their content has proved to be as it was before, so it
takes nothing on trust, and finds rot as soon as ever. See journal/pause-by-shape.md.
"""

from __future__ import annotations

import errno
import fcntl
import mmap
import os
import resource
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.blocks import TASK_PAGES, Blocks, Files, Readers
from tidepool.checkpoint.capture.mappings import Mapping
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.capture.rot import RotWatch
from tidepool.checkpoint.errors import NoCopy, NoRoom
from tidepool.checkpoint.tables.arrays import BLOCK, BLOCK_PAGES, PAGE, Array, np
from tidepool.checkpoint.tables.spans import flagged, spans_of

IN_PAUSE_BYTES = 32 * 2**20  # so little is not worth the chance of a capture in vain
_SHARE_OF_DESCRIPTORS = 16
_STRETCH = TASK_PAGES // BLOCK_PAGES  # rows, which are read in the same way


class Overtaken(NoCopy):
    def __init__(self) -> None:
        super().__init__("The job changed a file that was still to be read. The next save reads it first.")


class _Idle(NamedTuple):
    file: int  # open since the pause, so it may be renamed or deleted
    changed: int
    blocks: Blocks
    mapping: Mapping | None

    def require_unwritten(self) -> None:
        if os.fstat(self.file).st_ctime_ns != self.changed:
            raise Overtaken


class IdleFiles:
    def __init__(self, readers: Readers, rot: RotWatch) -> None:
        self._readers, self._rot = readers, rot
        self._files: list[_Idle] = []
        self._bytes, self._lock = 0, threading.Lock()
        self._buffers = threading.local()
        self._most = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // _SHARE_OF_DESCRIPTORS

    def put_off(
        self, status: Array, blocks: Blocks, mapping: Mapping | None, open_it: Callable[[], int]
    ) -> bool:
        """In the pause. Says whether the blocks of that file will be read later."""
        content = self._rot.content_if_unwritten(int(status["inode"]), changed := int(status["changed"]))
        if content is None or content != self._readers.content_if_not_wanted(blocks):
            return False
        with self._lock:
            self._bytes += int(status["size"])
            if is_put_off := self._bytes > IN_PAUSE_BYTES and len(self._files) < self._most:
                self._files.append(_Idle(open_it(), changed, blocks, mapping))
        return is_put_off

    def read(self) -> None:
        """Raises `Overtaken`. A file that differs though its stamp does not is for the `RotWatch` to find."""
        for idle in self._files:
            try:
                is_cached = _are_cached(idle)
                self._read(idle, is_cached, Files(mapping=idle.mapping, file=idle.file))
                with suppress(OSError):  # then it goes through the cache after all
                    fcntl.fcntl(idle.file, fcntl.F_SETFL, os.O_DIRECT | os.O_NOATIME)
                self._read(idle, ~is_cached, None)
            except (OSError, NoRoom):
                idle.require_unwritten()
                raise
            if idle.blocks.rows["changed"].any():
                idle.require_unwritten()

    def _read(self, idle: _Idle, flags: Array, files: Files | None) -> None:
        """With no `files`, past the cache, which it would cost more to fill, and is the owner's."""
        tasks = []
        for start, stop in flagged(flags).tolist():
            some = idle.blocks.take(slice(start, stop))
            tasks += self._readers.read(
                some, files or Files(fetch=partial(self._fetch, idle.file, some.rows))
            )
        for task in tasks:
            task.result()

    def _fetch(self, file: int, rows: Array, span: slice) -> Array:
        if not hasattr(self._buffers, "room"):
            self._buffers.room = np.frombuffer(mmap.mmap(-1, TASK_PAGES * PAGE, mmap.MAP_PRIVATE), np.uint8)
        room: Array = self._buffers.room
        size, at = int(rows["size"][0]), 0
        for start, stop in (spans_of(rows["position"][span].astype(np.int64)) * BLOCK).tolist():
            if os.preadv(file, [room[at : at + stop - start].data], start) < min(stop, size) - start:
                native.check(errno.ENODATA)
            at += stop - start
        return room

    def close(self) -> None:
        """Once the readers have stopped."""
        while self._files:
            os.close(self._files.pop().file)


def _are_cached(idle: _Idle) -> Array:
    """For each row, whether most of its stretch is in memory."""
    positions = idle.blocks.rows["position"].astype(np.int64)
    flags = np.ones(len(positions), bool)
    for at in range(0, len(positions), _STRETCH):
        start = int(positions[at]) * BLOCK
        size = min(int(idle.blocks.rows["size"][0]) - start, _STRETCH * BLOCK)
        with suppress(OSError, ValueError):  # as if the file has been cut short, which reading it will show
            view = np.frombuffer(mmap.mmap(idle.file, size, prot=mmap.PROT_READ, offset=start), np.uint8)
            pages = np.ones(-(-size // PAGE), np.uint8)
            native.calls().mincore(address(view), size, address(pages))
            flags[at : at + _STRETCH] = (pages & 1).mean() > 0.5
    return flags
