"""Writes a version out as a private directory, verifying every block on the way."""

from __future__ import annotations

import os
import secrets
import stat
from collections import Counter
from collections.abc import Callable, Container
from contextlib import ExitStack
from functools import partial
from itertools import islice
from pathlib import Path
from typing import TypeAlias

from tidepool.checkpoint.disk.pages import write_all, write_pages
from tidepool.checkpoint.disk.room import full_disk_as_no_room
from tidepool.checkpoint.disk.version import READ_PAGES
from tidepool.checkpoint.pages import PageSource
from tidepool.checkpoint.tables.arrays import PAGE, Array, np
from tidepool.checkpoint.tables.entries import Entry, Kind
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.tree import remove_tree
from tidepool.checkpoint.virtual_files import memory_rows
from tidepool.files.cursor import Cursor, set_attributes
from tidepool.model.errors import Code, TidepoolError

_CREATE = os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_NOFOLLOW
Fill: TypeAlias = Callable[[int, int, Entry, int], None]  # takes a new file, its index, entry and first row


def restore(pages: PageSource, directory: Path, left_out: Container[int] = ()) -> None:
    """`left_out` are entries, by index, with all that lies under them."""
    with full_disk_as_no_room(), pages.guarding():
        build(pages.manifest, _Content(pages).fill, directory, left_out)


def build(manifest: Manifest, fill: Fill, directory: Path, left_out: Container[int]) -> None:
    directory.mkdir(0o700, parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise TidepoolError(Code.CONFLICT, f"{directory} is not empty. Restore into a new directory.")
    with Cursor(directory, stat.S_IRWXU) as cursor:
        _Builder(manifest, fill, cursor).build(directory, left_out)


class _Builder:
    def __init__(self, manifest: Manifest, fill: Fill, cursor: Cursor) -> None:
        self._manifest = manifest
        self._fill = fill
        self._cursor = cursor
        self._next_row = 0

    def build(self, directory: Path, left_out: Container[int]) -> None:
        entries = self._manifest.entries
        linked = Counter(entry.same_as for entry in entries if entry.kind is Kind.HARD_LINK)
        open_directories = [entries[0]]
        with ExitStack() as stack:
            # An entry's first name may be too deep or too locked to link from, so it gets a handy one.
            links = _scratch_directory(directory, stack) if linked else -1
            for index, entry in islice(enumerate(entries), 1, None):
                if index in left_out:
                    self._next_row += entry.rows
                    continue
                self._leave_until(open_directories, entry.depth)
                parent = self._cursor.descriptor
                if entry.kind is Kind.HARD_LINK:
                    linked[entry.same_as] -= 1
                    # The last takes the handy name's place, as the file system may allow no further one.
                    name = _link if linked[entry.same_as] else _move
                    name(links, b"%d" % entry.same_as, parent, entry.name)
                elif entry.kind is Kind.DIRECTORY:
                    os.mkdir(entry.name, 0o700, dir_fd=parent)
                    self._cursor.enter(entry.name)
                    open_directories.append(entry)
                elif entry.kind is Kind.FILE:
                    self._make_file(parent, index, entry)
                else:
                    self._make_special(parent, entry)
                if index in linked:
                    _link(parent, entry.name, links, b"%d" % index)
        self._leave_until(open_directories, 0)

    def _leave_until(self, open_directories: list[Entry], depth: int) -> None:
        while len(open_directories) > depth:
            left = open_directories.pop()
            self._cursor.leave(partial(set_attributes, mode=left.mode, mtime_ns=left.mtime_ns))

    def _make_special(self, parent: int, entry: Entry) -> None:
        if entry.kind is Kind.SYMLINK:
            os.symlink(entry.target, entry.name, dir_fd=parent)
        else:
            os.mkfifo(entry.name, 0o600, dir_fd=parent)
            os.chmod(entry.name, entry.mode, dir_fd=parent)
        os.utime(entry.name, ns=(entry.mtime_ns, entry.mtime_ns), dir_fd=parent, follow_symlinks=False)

    def _make_file(self, parent: int, index: int, entry: Entry) -> None:
        first = self._next_row
        self._next_row += entry.rows
        descriptor = os.open(entry.name, _CREATE, 0o600, dir_fd=parent)
        try:
            self._fill(descriptor, index, entry, first)
            set_attributes(descriptor, entry.mode, entry.mtime_ns)
        finally:
            os.close(descriptor)


class _Content:
    def __init__(self, pages: PageSource) -> None:
        self._pages = pages
        self._manifest = pages.manifest
        self._memory = memory_rows(pages.manifest)  # which may be the last to arrive
        self._ahead: dict[int, memoryview] = {}  # verified content of small files to come, by row

    def fill(self, descriptor: int, index: int, entry: Entry, first: int) -> None:
        if entry.rows == 1 and self._manifest.page_counts[first] * PAGE >= entry.size:
            write_all(descriptor, self._small_content(first)[: entry.size], 0)
        else:
            os.ftruncate(descriptor, entry.size)
            batches = self._pages.batches(np.arange(first, first + entry.rows))
            self._pages.read_each(batches, partial(self._write_rows, descriptor, entry.size))

    def _write_rows(self, descriptor: int, size: int, rows: Array, pages: Array) -> None:
        write_pages(descriptor, size, self._manifest.page_places(rows), pages)

    def _small_content(self, row: int) -> memoryview:
        if row not in self._ahead:
            rows = np.arange(
                row,
                min(
                    row + READ_PAGES, self._memory.start if row < self._memory.start else len(self._manifest)
                ),
            )
            rows = self._pages.batches(rows)[0]
            content = self._pages.read(rows).reshape(-1).data
            stops = (np.cumsum(self._manifest.page_counts[rows]) * PAGE).tolist()
            self._ahead = {
                each: content[start:stop]
                for each, start, stop in zip(rows.tolist(), [0, *stops], stops, strict=False)
            }
        return self._ahead[row]


def _scratch_directory(directory: Path, stack: ExitStack) -> int:
    path = directory / f".links-{secrets.token_hex(16)}"
    path.mkdir(0o700)
    stack.callback(remove_tree, path)
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    stack.callback(os.close, descriptor)
    return descriptor


def _link(source_directory: int, source: bytes, directory: int, name: bytes) -> None:
    os.link(source, name, src_dir_fd=source_directory, dst_dir_fd=directory, follow_symlinks=False)


def _move(source_directory: int, source: bytes, directory: int, name: bytes) -> None:
    os.rename(source, name, src_dir_fd=source_directory, dst_dir_fd=directory)
