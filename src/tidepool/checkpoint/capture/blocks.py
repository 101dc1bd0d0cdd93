"""Fingerprints a capture's blocks on several threads, and names and holds what has changed."""

from __future__ import annotations

import ctypes
import errno
import mmap
import os
import threading
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import pairwise

from tidepool.checkpoint import packs
from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.head_start import HeadStart
from tidepool.checkpoint.capture.held import MAP_NORESERVE, MAX_THREADS, HeldPages
from tidepool.checkpoint.capture.imprint import Imprint
from tidepool.checkpoint.capture.mappings import Mapping
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.capture.rot import words_in
from tidepool.checkpoint.errors import BadCopy, NoCopy
from tidepool.checkpoint.tables.arrays import BLOCK, BLOCK_PAGES, PAGE, Array, equal_runs, np
from tidepool.checkpoint.tables.entries import MAX_BLOCKS
from tidepool.checkpoint.tables.manifest import NAME_BYTES

TASK_PAGES = 2048  # that a thread takes at a time
_MOST_PRINTS = 2 * MAX_BLOCKS * BLOCK_PAGES  # a scan's limit, for a directory and its extracts
_ALONE_PAGES = 10_000
_FILE_COST = 15  # opening one takes as long as reading this many pages


@dataclass
class Blocks:
    rows: Array  # of `native.ROW`
    slots: Array
    names: Array  # as bytes; zeros for a block that is the same as its former

    @classmethod
    def blank(cls, count: int) -> Blocks:
        slots = np.empty((count, BLOCK_PAGES), np.uint32)
        return cls(np.zeros(count, native.ROW), slots, np.zeros((count, NAME_BYTES), np.uint8))

    @classmethod
    def join(cls, parts: list[Blocks]) -> Blocks:
        if len(parts) == 1:
            return parts[0]
        columns = zip(*(vars(part).values() for part in [*parts, cls.blank(0)]), strict=True)
        return cls(*map(np.concatenate, columns))

    def take(self, rows: Array | slice) -> Blocks:
        return Blocks(*(column[rows] for column in vars(self).values()))


@dataclass
class Files:
    """Where some blocks are read from."""

    names: bytes = b""  # each ends in a zero byte
    force_open: Callable[[int, bytes], int] | None = None
    mapping: Mapping | None = None
    file: int = -1  # in place of names: one that is open, from `start` on
    start: int = 0
    process: int = 0  # whose memory that is
    fetch: Callable[[slice], Array] | None = None  # or this, which gives the pages of some of the blocks


def verified(held: HeldPages, key: native.Key, read: Callable[[], Array], prints: Array) -> Array:
    """Reads held pages, and checks them against their fingerprints."""
    try:
        pages = read()
        if np.array_equal(key.fingerprints(pages), prints):
            return pages
        fault = "A captured page has changed, in memory or on the disk."
    except OSError as error:
        fault = f"The disk cannot read a captured page: {error}"
    held.is_damaged = True
    raise BadCopy(fault)


class Readers:
    """The threads of one capture. The job's own cores are idle meanwhile."""

    def __init__(
        self,
        held: HeldPages,
        key: native.Key,
        formers: Imprint | None,
        hold: int,
        kept: native.KeptParts | None,
        has_threads: bool,
        early: HeadStart | None,
        dirty: Array | None = None,
    ):
        """Without `kept`, no block is named.

        `dirty` has a mask for each former row, of the pages that count as changed whatever they hold.
        """
        self._held, self._key, self._formers, self._has_threads = held, key, formers, has_threads
        known = (address(formers.prints), address(formers.spans)) if formers else (None, None)
        # It never moves, and only the part that is used takes memory.
        room = mmap.mmap(-1, _MOST_PRINTS * 16, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_NORESERVE)
        self._prints = np.frombuffer(room, np.uint64).reshape(-1, 2)
        self._print_count, self._counting = 0, threading.Lock()
        self._pass = native.Pass(address(key.bytes), *known, ctypes.addressof(held.pool), hold)
        if early:
            self._pass.early_prints, self._pass.early_slots = address(early.prints), address(early.slots)
        if dirty is not None:
            self._pass.dirty = address(dirty)
        if kept:
            self._pass.kept = ctypes.addressof(kept)
        self._early, self._dirty, self._kept = early, dirty, kept  # which must outlast the threads
        self._threads = ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), MAX_THREADS), "capture")
        self._pages = 0
        native.calls().catch_bus_errors()

    @property
    def prints(self) -> Array:
        return self._prints[: self._print_count]

    def begin(self, work: Callable[[], None]) -> Future[None]:
        """The first few milliseconds of work are done here. On a busy host, waking a thread takes longer."""
        if self._pages > _ALONE_PAGES and self._has_threads:
            return self._threads.submit(work)
        work()
        (done := Future[None]()).set_result(None)
        return done

    def content_if_not_wanted(self, blocks: Blocks) -> int | None:
        """The sum of their formers' `content_words`, unless pages of those must be held in any case."""
        formers = blocks.rows["former"][blocks.rows["former"] >= 0]
        is_dirty = self._dirty is not None and self._dirty[formers].any()
        if not self._formers or self._pass.hold != native.HOLD_CHANGED or is_dirty:
            return None
        return int(words_in(self._formers.manifest, formers).sum())

    def read(self, blocks: Blocks, files: Files) -> list[Future[None]]:
        return self.read_each(blocks, [files], np.array([0, len(blocks.rows)]))

    def read_each(self, blocks: Blocks, all_files: Sequence[Files], edges: Array) -> list[Future[None]]:
        """Each of `all_files` has the rows from its edge to the next."""
        left = blocks.rows["size"] - blocks.rows["position"].astype(np.uint64) * BLOCK
        counts = (np.minimum(left, BLOCK).astype(np.int64) + PAGE - 1) // PAGE
        with self._counting:
            first, self._print_count = self._print_count, self._print_count + int(counts.sum())
            assert self._print_count <= _MOST_PRINTS
        blocks.rows["prints"] = np.stack([first + np.cumsum(counts) - counts, counts], axis=1)
        pages = np.where(left < BLOCK, left // PAGE + 1 + _FILE_COST, BLOCK_PAGES).astype(np.int64)
        self._pages += int(pages.sum())
        bounds = edges.tolist()

        def read(start: int, stop: int) -> None:
            low, high = bisect_right(bounds, start), bisect_left(bounds, stop)
            for at, span in enumerate(pairwise([start, *bounds[low:high], stop]), low - 1):
                self._read(blocks, slice(*span), all_files[at])

        tasks = equal_runs((np.cumsum(pages) - pages) // (TASK_PAGES - 2 * BLOCK_PAGES))
        return [self.begin(partial(read, *task)) for task in tasks]

    def stop(self) -> None:
        """No thread is still at work when this returns."""
        self._threads.shutdown(cancel_futures=True)
        self._early = None

    def _read(self, whole: Blocks, span: slice, files: Files) -> None:
        self._go_on()
        blocks = whole.take(span)
        task = native.Task(files.names, files.file, count=len(blocks.rows), start=files.start)
        task.process, task.block_names = files.process, address(blocks.names)
        if files.fetch:
            given = files.fetch(span)
            task.given = address(given)
        task.rows, task.prints, task.slots = map(address, (blocks.rows, self._prints, blocks.slots))
        if files.mapping:
            task.mapped, task.mapped_blocks = files.mapping.address, files.mapping.blocks
        while (error := self._scan(task)) == errno.EACCES and files.force_open:
            self._read_by_force(task, blocks.rows, files)
        native.check(error)

    def _go_on(self) -> None:
        if self._held.is_closing:
            raise NoCopy("The capture has been given up.")

    def _read_by_force(self, task: native.Task, rows: Array, files: Files) -> None:
        assert files.force_open
        start, count = int(rows["name"][task.done]), task.count
        task.file = files.force_open(
            int(rows["folder"][task.done]), files.names[start : files.names.index(0, start)]
        )
        try:
            task.count = int(np.flatnonzero(rows["name"] == start)[-1]) + 1
            native.check(self._scan(task))
        finally:
            os.close(task.file)
            task.file, task.count = -1, count

    def _scan(self, task: native.Task) -> int:
        task.packer = ctypes.addressof(packs.packer())
        return int(native.calls().scan(ctypes.byref(self._pass), ctypes.byref(task)))
