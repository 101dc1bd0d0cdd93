"""Writes changed pages to the overflow file while the job still runs, so that its pause need not.

It is only a guess at what the capture will hold. The pause still fingerprints every page, and takes over
such a copy only if that has the same fingerprint. See journal/memory-budget.md.
"""

from __future__ import annotations

import ctypes
import errno
import os
import stat
import time
from collections.abc import Callable, Generator
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from tidepool.checkpoint import packs
from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.held import HeldPages, Holding, Limits
from tidepool.checkpoint.capture.imprint import Imprint
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.tables.arrays import BLOCK, BLOCK_PAGES, Array, np

LONGEST_SECONDS = 30.0
LEAST_ROWS = 16  # of a file that is worth opening
_ROWS_AT_ONCE = 128


class HeadStart:
    """For each row of the last capture, the fingerprints and slots of the pages that have been copied."""

    def __init__(self, base: Imprint, held: HeldPages, key: native.Key) -> None:
        self.base, self._held = base, held
        self.prints = np.zeros_like(base.prints)
        self.slots = np.zeros((len(base.spans), BLOCK_PAGES), np.uint32)
        formers = address(base.prints), address(base.spans)
        self._pass = native.Pass(
            address(key.bytes), *formers, ctypes.addressof(held.pool), native.HOLD_CHANGED
        )
        self._holding: Holding | None = None

    def run(self, directory: Path, disk: int, must_stop: Callable[[], bool]) -> None:
        """Whatever the job does to its files meanwhile only makes the guess worse."""
        held, deadline = self._held, time.monotonic() + LONGEST_SECONDS
        with held.working(), held.filling(Limits(0, disk)), closing(self._parts(directory)) as parts:
            for file, rows in parts:
                if must_stop() or time.monotonic() > deadline or self._copy(file, rows):
                    break
                held.write_behind()
            self._holding = Holding(held, self.slots)

    def share_used_by(self, holding: Holding) -> float:
        ours = self.slots[self.slots != 0]
        return float(np.isin(ours, holding.used).mean()) if len(ours) else 0.0

    def _parts(self, directory: Path) -> Generator[tuple[int, Array], None, None]:
        """The last capture's large files, open, with some of their whole blocks at a time."""
        path, stop = list[bytes](), 0
        for entry in self.base.manifest.entries:
            path[entry.depth :], stop = [entry.name], stop + entry.rows
            if entry.rows >= LEAST_ROWS:
                rows = np.arange(stop - entry.rows, stop)
                rows = rows[self.base.spans[rows, 1] == BLOCK_PAGES]
                with suppress(OSError), ExitStack() as stack:
                    file = _open(directory, path[1:], stack)
                    yield from (
                        (file, rows[at : at + _ROWS_AT_ONCE]) for at in range(0, len(rows), _ROWS_AT_ONCE)
                    )

    def _copy(self, file: int, formers: Array) -> int:
        """Returns an errno. It reads, as a mapped page could change between its fingerprint and its copy."""
        rows, slots = np.zeros(len(formers), native.ROW), self.slots[formers]
        rows["former"], rows["prints"] = formers, self.base.spans[formers]
        rows["position"] = self.base.manifest.positions[formers]
        rows["size"] = (rows["position"].astype(np.uint64) + 1) * BLOCK
        task = native.Task(b"", file, count=len(rows), packer=ctypes.addressof(packs.packer()))
        task.rows, task.prints, task.slots = map(address, (rows, self.prints, slots))
        error = int(native.calls().scan(ctypes.byref(self._pass), ctypes.byref(task)))
        self.slots[formers[: task.done]] = slots[: task.done]
        return 0 if error == errno.ENODATA else error  # a file may have become shorter


def _open(directory: Path, path: list[bytes], stack: ExitStack) -> int:
    """It follows no link and opens nothing but a file. Unlike a capture, it changes no mode."""
    stack.callback(os.close, handle := os.open(directory, os.O_PATH))
    for name in path:
        stack.callback(os.close, handle := os.open(name, os.O_PATH | os.O_NOFOLLOW, dir_fd=handle))
    if not stat.S_ISREG(os.fstat(handle).st_mode):
        raise OSError("It is no longer a file")
    stack.callback(
        os.close, file := os.open(f"/proc/self/fd/{handle}", os.O_RDONLY | os.O_NONBLOCK | os.O_NOATIME)
    )
    return file
