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

from experiments.copy_on_runner.compare import CHUNK_PAGES, Blocks, Comparer, data_positions
from experiments.copy_on_runner.crew import TAG_TYPE, Sweep
from experiments.copy_on_runner.head_start import HeadStart
from experiments.copy_on_runner.sweeper import Listed
from experiments.copy_on_runner.tag_sets import TAG_BYTES
from tidepool.checkpoint import tree
from tidepool.checkpoint.errors import NoRoom, TooLarge
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK, PAGE, Array, np
from tidepool.checkpoint.tables.entries import MAX_BLOCKS, MAX_ENTRIES, MODE_BITS, Entry, Kind, NewEntries
from tidepool.files.cursor import open_file

log = logging.getLogger(__name__)

_KINDS = {
    stat.S_IFDIR: Kind.DIRECTORY,
    stat.S_IFREG: Kind.FILE,
    stat.S_IFLNK: Kind.SYMLINK,
    stat.S_IFIFO: Kind.FIFO,
}
_ZEROS = bytes(PAGE)
_JOIN_PARTS = 4096  # at a time, since each takes a kilobyte however few blocks it has


class Scan:
    """One pass over a frozen directory."""

    def __init__(self, comparer: Comparer, early: HeadStart | None) -> None:
        self.entries = NewEntries()
        self.blocks: list[Blocks] = []  # in no order
        self.writer = comparer.writer
        self.base = comparer.base
        self._comparer = comparer
        self._early = early
        self._sweep: Sweep | None = None
        self._first_names: dict[int, int] = {}  # by device and inode
        self._ancestors: list[int] = []  # in the base
        self._block_count = self._joined_parts = 0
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
                target = os.readlink(name, dir_fd=parent) if stat.S_ISLNK(status.st_mode) else b""
                if (former := self._add_entry(depth, name, status, target)) is not None:
                    self._read_file(parent, name, former, status.st_size)
        self._compare_small_files()

    def settle(self) -> None:
        """Finishes while the job runs."""
        early, sweep, self._early, self._sweep = self._early, self._sweep, None, None
        if early and sweep:
            with closing(early.crew):
                self._take_in(sweep, early)

    def _take_in(self, sweep: Sweep, early: HeadStart) -> None:
        owners, formers, numbers, positions, tags = self._add_entries(sweep, early)
        self.blocks.append(self._comparer.inherit(owners, formers, positions))
        early.resolve(self.blocks[-1], tags, numbers)

    def _add_entries(self, sweep: Sweep, early: HeadStart) -> list[Array]:
        """Returns for each block: its entry, the base's, its number in the copy, its position and tag."""
        files = array("i")  # of each: its entry, its entry in the base, its number in the copy, its blocks
        positions, tags = array("I"), bytearray()
        self._add_entry(0, b"", sweep.top, b"")
        for depth, name, listed in sweep.entries():
            target = listed.content if stat.S_ISLNK(listed.st_mode) else b""
            if (former := self._add_entry(depth, name, listed, target or b"")) is None:
                continue
            identity, before = (listed.st_dev, listed.st_ino), len(positions)
            if listed.content is None:
                positions.frombytes(sweep.large_files[identity].positions.view(np.uint8).data)
                tags += sweep.large_files[identity].tags.view(np.uint8).data
            else:
                positions.extend(range(len(listed.content) // TAG_BYTES))
                tags += listed.content
            number = early.copied.get(identity, -1)
            files.extend((len(self.entries) - 1, former, number, len(positions) - before))
        *columns, counts = np.frombuffer(files, np.int32).reshape(-1, 4).T
        found = [spill.kept(np.repeat(column.astype(np.int64), counts)) for column in columns]
        return [
            *found,
            spill.kept(np.frombuffer(positions, "<u4")),
            spill.kept(np.frombuffer(tags, TAG_TYPE)),
        ]

    def _add_entry(
        self, depth: int, name: bytes, status: os.stat_result | Listed, target: bytes
    ) -> int | None:
        """If there is content to capture, returns the base's entry that it descends from, or -1."""
        kind = _KINDS.get(stat.S_IFMT(status.st_mode))
        if kind is None:
            return None
        if kind is not Kind.DIRECTORY and status.st_nlink > 1:
            first = self._first_names.setdefault(status.st_dev << 64 | status.st_ino, len(self.entries))
            if first != len(self.entries):
                self.entries.append(Entry(depth, name, Kind.HARD_LINK, same_as=first))
                return None
        mtime_ns = max(-(2**63), min(status.st_mtime_ns, 2**63 - 1))
        size = status.st_size if kind is Kind.FILE else 0
        self.entries.append(Entry(depth, name, kind, status.st_mode & MODE_BITS, mtime_ns, size, 0, target))
        former = 0
        if self.base and depth:
            former = self.base.former_of(self.base.child(self._ancestors[depth - 1], name), size)
        if kind is Kind.DIRECTORY:
            self._ancestors[depth:] = [former]
        return former if size else None

    def _read_file(self, parent: int, name: bytes, former: int, size: int) -> None:
        descriptor = open_file(parent, name, force=True)
        try:
            read = self._gather_small_file if size <= BLOCK else self._compare_large_file
            read(descriptor, len(self.entries) - 1, former, size)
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
        self._keep(blocks)

    def _compare_large_file(self, descriptor: int, index: int, former: int, size: int) -> None:
        positions = data_positions(descriptor, size, MAX_BLOCKS + 1)
        self._count_blocks(len(positions))
        blocks = self._comparer.inherit_file(index, former, positions)
        self._comparer.update_from_file(blocks, descriptor, size, positions)
        self._keep(blocks)

    def _keep(self, blocks: Blocks) -> None:
        self.blocks.append(blocks)
        if len(self.blocks) - self._joined_parts >= _JOIN_PARTS:
            self.blocks[self._joined_parts :] = [Blocks.join(self.blocks[self._joined_parts :])]
            self._joined_parts += 1

    def _count_blocks(self, more: int) -> None:
        self._block_count += more
        if self._block_count > MAX_BLOCKS:
            raise TooLarge(
                f"The job's directory holds more than {MAX_BLOCKS * BLOCK >> 30} GiB. Delete some."
            )
