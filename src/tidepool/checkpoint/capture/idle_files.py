"""Large files that nothing has written since the last capture are read after the pause, and not in it.

Their stamps only choose them. A capture counts once their content has proved to be as it was before, so it
takes nothing on trust, and finds rot as soon as ever. See journal/pause-by-shape.md.
"""

from __future__ import annotations

import os
import resource
import threading
from collections.abc import Callable
from typing import NamedTuple

from tidepool.checkpoint.capture.blocks import Blocks, Files, Readers
from tidepool.checkpoint.capture.mappings import Mapping
from tidepool.checkpoint.capture.rot import RotWatch
from tidepool.checkpoint.errors import NoCopy, NoRoom
from tidepool.checkpoint.tables.arrays import Array

IN_PAUSE_BYTES = 32 * 2**20  # so little is not worth the chance of a capture in vain
_SHARE_OF_DESCRIPTORS = 16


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
                for task in self._readers.read(idle.blocks, Files(mapping=idle.mapping, file=idle.file)):
                    task.result()
            except (OSError, NoRoom):
                idle.require_unwritten()
                raise
            if idle.blocks.rows["changed"].any():
                idle.require_unwritten()

    def close(self) -> None:
        """Once the readers have stopped."""
        while self._files:
            os.close(self._files.pop().file)
