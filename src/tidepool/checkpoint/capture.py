"""The part of a checkpoint that the job waits for, and what is left to do once it runs again.

`Scan.run` walks the still directory, and secures each file's content. A large file with a head start is
swept, and `settle` compares the blocks that were staged. Any other is compared there and then.

A read lease cannot put that off: it makes an open with O_NONBLOCK fail, as `truncate`'s is.
"""

from __future__ import annotations

import logging
import os
import stat
from contextlib import closing
from pathlib import Path

from tidepool.checkpoint import tree
from tidepool.checkpoint.arrays import BLOCK, PAGE, Array, np
from tidepool.checkpoint.compare import CHUNK_PAGES, Blocks, Comparer, data_positions
from tidepool.checkpoint.errors import TooLarge
from tidepool.checkpoint.head_start import HeadStart
from tidepool.checkpoint.manifest import MAX_BLOCKS, MAX_ENTRIES, MAX_FILE_BYTES, MODE_BITS, Entry, Kind

log = logging.getLogger(__name__)

_KINDS = {
    stat.S_IFDIR: Kind.DIRECTORY,
    stat.S_IFREG: Kind.FILE,
    stat.S_IFLNK: Kind.SYMLINK,
    stat.S_IFIFO: Kind.FIFO,
}
_ZEROS = bytes(PAGE)


class Scan:
    """One pass over a frozen directory."""

    def __init__(self, comparer: Comparer, early: HeadStart | None) -> None:
        self.entries: list[Entry] = []
        self.blocks: list[Blocks] = []  # in no order
        self.draft = comparer.draft
        self.base = comparer.base
        self._comparer = comparer
        self._early = early
        self._swept = False
        self._block_count = 0
        # Files of one block are gathered, and compared together.
        self._small_files: list[tuple[int, int, int]] = []  # entry, entry in the base, pages
        self._small_content = bytearray()

    def run(self, directory: Path) -> None:
        first_names: dict[tuple[int, int], int] = {}
        ancestors: list[int] = []  # in the base
        with closing(tree.walk(directory, MAX_ENTRIES)) as walk:
            for depth, parent, name, status in walk:
                kind = _KINDS.get(stat.S_IFMT(status.st_mode))
                if kind is None:
                    continue
                index = len(self.entries)
                if kind is not Kind.DIRECTORY and status.st_nlink > 1:
                    first = first_names.setdefault((status.st_dev, status.st_ino), index)
                    if first != index:
                        self.entries.append(Entry(depth, name, Kind.HARD_LINK, same_as=first))
                        continue
                mtime_ns = max(-(2**63), min(status.st_mtime_ns, 2**63 - 1))
                entry = Entry(depth, name, kind, status.st_mode & MODE_BITS, mtime_ns)
                self.entries.append(entry)
                former = self.base.child(ancestors[depth - 1], name) if self.base and depth else 0
                if kind is Kind.DIRECTORY:
                    ancestors[depth:] = [former]
                elif kind is Kind.SYMLINK:
                    entry.target = os.readlink(name, dir_fd=parent)
                elif kind is Kind.FILE and status.st_size:
                    entry.size = status.st_size
                    self._read_file(parent, index, former, status)
        self._compare_small_files()

    def settle(self) -> None:
        """Finishes while the job runs."""
        early, self._early = self._early, None
        if early:
            self.blocks.append(early.settle())

    def _read_file(self, parent: int, index: int, former: int, status: os.stat_result) -> None:
        descriptor = tree.open_file(parent, self.entries[index].name)
        try:
            if status.st_size <= BLOCK:
                self._gather_small_file(descriptor, index, former, status.st_size)
            else:
                self._secure_large_file(descriptor, index, former, status)
        finally:
            os.close(descriptor)

    def _gather_small_file(self, descriptor: int, index: int, former: int, size: int) -> None:
        self._count_blocks(1)
        content = os.read(descriptor, size)
        if len(content) != size:
            raise OSError("A file changed while it was being read")
        self._small_content += content
        self._small_content += _ZEROS[: -size % PAGE]
        self._small_files.append((index, former, -(-size // PAGE)))
        if len(self._small_content) > CHUNK_PAGES * PAGE - BLOCK:
            self._compare_small_files()

    def _compare_small_files(self) -> None:
        if not self._small_files:
            return
        owners, formers, page_counts = np.array(self._small_files).T
        pages = np.frombuffer(self._small_content, np.uint8).reshape(-1, PAGE)
        self._small_files, self._small_content = [], bytearray()
        blocks = self._comparer.inherit(owners, formers, np.zeros(len(owners), "<u4"))
        self._comparer.update_from_pages(blocks, pages, page_counts)
        self.blocks.append(blocks)

    def _secure_large_file(self, descriptor: int, index: int, former: int, status: os.stat_result) -> None:
        size = status.st_size
        if size > MAX_FILE_BYTES:
            raise TooLarge(f"A file of the job is longer than {MAX_FILE_BYTES >> 40} TiB. Make it shorter.")
        if former < 0 and self.base:
            former = self.base.nearest_in_size(size)
        positions = data_positions(descriptor, size, MAX_BLOCKS + 1)
        self._count_blocks(len(positions))
        if len(positions := self._sweep(index, status, positions)):
            blocks = self._comparer.inherit_file(index, former, positions)
            self._comparer.update_from_file(blocks, descriptor, size, positions)
            self.blocks.append(blocks)

    def _sweep(self, index: int, status: os.stat_result, positions: Array) -> Array:
        """Returns the positions that the head start does not cover."""
        if not (self._early and (file := self._early.file_for(status))):
            return positions
        if not self._swept:
            try:
                self._early.sweep(still=True)
            except OSError as error:
                log.warning("Comparing a job's files in its pause: %s", error)
                self._early = None
                return positions
            self._swept = True
        return self._early.hand_over(file, index, positions)

    def _count_blocks(self, more: int) -> None:
        self._block_count += more
        if self._block_count > MAX_BLOCKS:
            raise TooLarge(
                f"The job's directory holds more than {MAX_BLOCKS * BLOCK >> 30} GiB. Delete some."
            )
