"""The part of a checkpoint that the job waits for, and what is left to do once it runs again.

With a head start, `Scan.run` has sweepers list and tag the still directory, and `settle` makes entries and
blocks of that. Without one, or if they give up, it walks the directory and compares each file there and then.

A read lease cannot put that off: it makes an open with O_NONBLOCK fail, as `truncate`'s is.
"""

from __future__ import annotations

import logging
import os
import stat
from array import array
from contextlib import closing
from pathlib import Path

from tidepool.checkpoint import tree
from tidepool.checkpoint.arrays import BLOCK, PAGE, np
from tidepool.checkpoint.compare import CHUNK_PAGES, Blocks, Comparer, data_positions
from tidepool.checkpoint.crew import TAG_TYPE, Sweep
from tidepool.checkpoint.errors import NoRoom, TooLarge
from tidepool.checkpoint.head_start import HeadStart
from tidepool.checkpoint.manifest import MAX_BLOCKS, MAX_ENTRIES, MAX_FILE_BYTES, MODE_BITS, Entry, Kind
from tidepool.checkpoint.sweeper import TAG_BYTES, Listed
from tidepool.files.cursor import open_file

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
        self._sweep: Sweep | None = None
        self._first_names: dict[tuple[int, int], int] = {}
        self._ancestors: list[int] = []  # in the base
        self._block_count = 0
        # Files of one block are gathered, and compared together.
        self._small_files: list[tuple[int, int, int]] = []  # entry, entry in the base, pages
        self._small_content = bytearray()

    def run(self, directory: Path) -> None:
        if self._early:
            try:
                self._sweep = self._early.crew.sweep(still=True)
                return
            except (OSError, NoRoom) as error:
                log.warning("Comparing a job's files in its pause: %s", error)
                self._early.crew.close()
        with closing(tree.walk(directory, MAX_ENTRIES)) as walk:
            for depth, parent, name, status in walk:
                entry, former = self._add_entry(depth, name, status)
                if entry and entry.kind is Kind.SYMLINK:
                    entry.target = os.readlink(name, dir_fd=parent)
                elif entry and entry.size:
                    self._read_file(parent, len(self.entries) - 1, former, status)
        self._compare_small_files()

    def settle(self) -> None:
        """Finishes while the job runs."""
        early, sweep, self._early, self._sweep = self._early, self._sweep, None, None
        if early and sweep:
            with closing(early.crew):
                self._take_in(sweep, early)

    def _take_in(self, sweep: Sweep, early: HeadStart) -> None:
        files: list[tuple[int, int, int, int]] = []  # entry, entry in the base, number in the copy, blocks
        positions, tags = array("I"), bytearray()
        self._add_entry(0, b"", sweep.top)
        for listed in sweep.entries():
            entry, former = self._add_entry(len(listed.folder) + 1, os.fsencode(listed.name), listed)
            if entry and entry.kind is Kind.SYMLINK:
                entry.target = listed.content or b""
            elif entry and entry.size:
                identity, before = (listed.st_dev, listed.st_ino), len(positions)
                if listed.content is None:
                    positions.frombytes(sweep.large_files[identity].positions.tobytes())
                    tags += sweep.large_files[identity].tags.tobytes()
                else:
                    positions.extend(range(len(listed.content) // TAG_BYTES))
                    tags += listed.content
                number = early.copied.get(identity, -1)
                files.append((len(self.entries) - 1, former, number, len(positions) - before))
        *columns, counts = np.array(files, np.int64).reshape(-1, 4).T
        owners, formers, numbers = (np.repeat(column, counts) for column in columns)
        self.blocks.append(self._comparer.inherit(owners, formers, np.frombuffer(positions, "<u4")))
        early.resolve(self.blocks[-1], np.frombuffer(tags, TAG_TYPE), numbers)

    def _add_entry(
        self, depth: int, name: bytes, status: os.stat_result | Listed
    ) -> tuple[Entry | None, int]:
        """Returns it, unless it is left out or a further name, and the base's entry that it descends from."""
        kind = _KINDS.get(stat.S_IFMT(status.st_mode))
        if kind is None:
            return None, -1
        if kind is not Kind.DIRECTORY and status.st_nlink > 1:
            first = self._first_names.setdefault((status.st_dev, status.st_ino), len(self.entries))
            if first != len(self.entries):
                self.entries.append(Entry(depth, name, Kind.HARD_LINK, same_as=first))
                return None, -1
        mtime_ns = max(-(2**63), min(status.st_mtime_ns, 2**63 - 1))
        size = status.st_size if kind is Kind.FILE else 0
        self.entries.append(entry := Entry(depth, name, kind, status.st_mode & MODE_BITS, mtime_ns, size))
        former = 0
        if self.base and depth:
            former = self.base.former_of(self.base.child(self._ancestors[depth - 1], name), size)
        if kind is Kind.DIRECTORY:
            self._ancestors[depth:] = [former]
        return entry, former

    def _read_file(self, parent: int, index: int, former: int, status: os.stat_result) -> None:
        descriptor = open_file(parent, self.entries[index].name, force=True)
        try:
            if status.st_size <= BLOCK:
                self._gather_small_file(descriptor, index, former, status.st_size)
            else:
                self._compare_large_file(descriptor, index, former, status.st_size)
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

    def _compare_large_file(self, descriptor: int, index: int, former: int, size: int) -> None:
        if size > MAX_FILE_BYTES:
            raise TooLarge(f"A file of the job is longer than {MAX_FILE_BYTES >> 40} TiB. Make it shorter.")
        positions = data_positions(descriptor, size, MAX_BLOCKS + 1)
        self._count_blocks(len(positions))
        blocks = self._comparer.inherit_file(index, former, positions)
        self._comparer.update_from_file(blocks, descriptor, size, positions)
        self.blocks.append(blocks)

    def _count_blocks(self, more: int) -> None:
        self._block_count += more
        if self._block_count > MAX_BLOCKS:
            raise TooLarge(
                f"The job's directory holds more than {MAX_BLOCKS * BLOCK >> 30} GiB. Delete some."
            )
