"""Captures a job's large files while it still runs, so that the pause only catches up.

The early copy may be torn, which is harmless: its blocks are tagged as they lie in the heap, and in the pause
sweepers tag every block of the files again and stage those that differ. They are compared after the pause.
"""

from __future__ import annotations

import os
import tempfile
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from tidepool.checkpoint import tree
from tidepool.checkpoint.arrays import BLOCK, BLOCK_PAGES, PAGE, Array, find, np
from tidepool.checkpoint.compare import Base, Blocks, Comparer, are_zeros, data_positions
from tidepool.checkpoint.manifest import MAX_BLOCKS, MAX_FILE_BYTES
from tidepool.checkpoint.sweeper import TAG_BYTES, Sweeper, new_key, tagger
from tidepool.checkpoint.version import Draft

LARGE_FILE_BYTES = 16 * 2**20  # a smaller one is compared in a few milliseconds
MAX_LARGE_FILES = 64  # each takes a descriptor
MIN_BYTES = 48 * 2**20  # less does not pay for starting a process
BYTES_PER_SWEEPER = 32 * 2**20
MAX_SWEEPERS = 4  # they are as fast as a desktop's memory
_STRIPE_BLOCKS = 32  # sweepers take turns at this many, so that they share any stretch of change
_TAGGED_BLOCKS = 8  # at a time, which stay in the processor's cache


@dataclass
class EarlyFile:
    descriptor: int  # held, so that no other file can get its inode number
    status: os.stat_result
    former: int  # its entry in the base
    positions: Array  # of the whole blocks that were copied
    first_row: int


def open_large_files(directory: Path, base: Base, cleanup: ExitStack) -> list[EarlyFile]:
    """The base's large files, as they are now, if a head start on them pays."""
    files: list[EarlyFile] = []
    rows = 0
    with ExitStack() as opened:
        for former in base.files_of_at_least(LARGE_FILE_BYTES)[:MAX_LARGE_FILES]:
            with suppress(OSError), ExitStack() as one:
                descriptor = tree.open_beneath(directory, base.path(former))
                one.callback(os.close, descriptor)
                status = os.fstat(descriptor)
                if status.st_size > MAX_FILE_BYTES or rows == MAX_BLOCKS:
                    continue
                positions = data_positions(descriptor, status.st_size // BLOCK * BLOCK, MAX_BLOCKS - rows)
                if len(positions):
                    files.append(EarlyFile(descriptor, status, former, positions, rows))
                    rows += len(positions)
                    opened.push(one.pop_all())
        if rows * BLOCK < MIN_BYTES:
            return []
        cleanup.push(opened.pop_all())
    return files


class HeadStart:
    def __init__(self, comparer: Comparer, files: list[EarlyFile], scratch: Draft, folder: Path) -> None:
        """Takes about as long as reading the files three times. Closing `scratch` ends the sweepers."""
        self._comparer = comparer
        self._files = files
        self._scratch = scratch
        count = sum(len(file.positions) for file in files)
        scratch.reserve(count * BLOCK)  # every block may be staged
        sweepers = min(MAX_SWEEPERS, len(os.sched_getaffinity(0)), max(count * BLOCK // BYTES_PER_SWEEPER, 1))
        turns = np.arange(count) // _STRIPE_BLOCKS % sweepers
        self._shares = [
            self._start_sweeper(folder, np.flatnonzero(turns == turn)) for turn in np.unique(turns)
        ]
        self.blocks = Blocks.join([self._copy(file) for file in files])
        self._staged: Array = np.zeros(count, bool)
        key = new_key()
        tags = self._tag_copy(key)
        descriptors = np.repeat([file.descriptor for file in files], [len(file.positions) for file in files])
        for sweeper, _, rows in self._shares:
            places = descriptors[rows].tolist(), self.blocks.positions[rows].tolist()
            sweeper.assign(key, BLOCK, *places, tags[rows].tobytes())
        for _ in range(
            2
        ):  # the first is slow, as it maps the files and finds all that changed since the copy
            self.sweep(still=False)

    def file_for(self, status: os.stat_result) -> EarlyFile | None:
        for file in self._files:
            if os.path.samestat(file.status, status) and file.status.st_size <= status.st_size:
                return file
        return None

    def sweep(self, still: bool) -> None:
        """After an `OSError` the head start is of no use."""
        for sweeper, _, _ in self._shares:
            sweeper.begin(still)
        for sweeper, _, rows in self._shares:
            self._staged[rows] = np.frombuffer(sweeper.finish(), bool)

    def hand_over(self, file: EarlyFile, owner: int, positions: Array) -> Array:
        """Gives a file's blocks at those positions to an entry. Returns the positions that it lacks."""
        rows = find(file.positions, positions)
        self.blocks.owners[file.first_row + rows[rows >= 0]] = owner
        lacking: Array = positions[rows < 0]
        return lacking

    def settle(self) -> Blocks:
        """After the pause: the blocks that were handed over, as they were at the last sweep."""
        assert self._comparer.base is not None
        wanted = self.blocks.owners >= 0
        for sweeper, staging, rows in self._shares:
            sweeper.close()
            places = np.flatnonzero((self._staged & wanted)[rows])
            blocks = self.blocks.take(rows[places])
            outdated, blocks.table = blocks.table, self._comparer.base.reader.table.take(blocks.sources)
            self._comparer.draft.file.discard(outdated.homes[outdated.homes != blocks.table.homes])
            self._comparer.update_from_file(blocks, staging, len(rows) * BLOCK, places)
            self.blocks.table.put(rows[places], blocks.table)
            os.ftruncate(staging, 0)  # before the kernel writes it to the disk
        for _, staging, _ in self._shares:
            os.fsync(staging)  # fails if the kernel had tried, and lost a page that we then read back
        self._scratch.close()
        return self.blocks.take(np.flatnonzero(wanted))

    def _start_sweeper(self, folder: Path, rows: Array) -> tuple[Sweeper, int, Array]:
        """Each stages to a file of its own, because the kernel lets only one write to a file at a time."""
        cleanup = self._scratch.cleanup
        staging = cleanup.enter_context(tempfile.TemporaryFile(dir=folder)).fileno()  # noqa: SIM115
        sweeper = Sweeper([file.descriptor for file in self._files], staging)
        cleanup.callback(sweeper.close)
        return sweeper, staging, rows

    def _copy(self, file: EarlyFile) -> Blocks:
        blocks = self._comparer.inherit_file(-1, file.former, file.positions)
        self._comparer.update_from_file(blocks, file.descriptor, file.status.st_size, file.positions)
        return blocks

    def _tag_copy(self, key: bytes) -> Array:
        tag, slots = tagger(key), self.blocks.table.slots
        tags = np.zeros((len(slots), TAG_BYTES), np.uint8)
        buffer = np.empty((_TAGGED_BLOCKS * BLOCK_PAGES, PAGE), np.uint8)
        for start in range(0, len(slots), _TAGGED_BLOCKS):
            rows = slice(start, start + _TAGGED_BLOCKS)
            pages = self._comparer.draft.file.read(slots[rows].reshape(-1), buffer)
            found = b"".join([tag(block.data) for block in pages.reshape(-1, BLOCK)])
            tags[rows] = np.frombuffer(found, np.uint8).reshape(-1, TAG_BYTES)
            lost = are_zeros(pages, among=slots[rows].reshape(-1) != 0)
            tags[rows][lost.reshape(-1, BLOCK_PAGES).any(axis=1)] = 0  # so that they count as changed
        return tags
