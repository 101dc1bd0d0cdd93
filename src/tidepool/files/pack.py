"""Packing files into a bundle. The same files always give the same bundle.

Nothing is spooled. One pass hashes the parts and notes where their bytes lie, and a part is read again and
compressed only if the vault lacks it.
"""

import os
import stat
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from itertools import accumulate, groupby, pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from tidepool.files import blobs, tree
from tidepool.files.blobs import PART_BYTES
from tidepool.files.bundle import (
    MAX_ENTRIES,
    MAX_FILE_BYTES,
    MAX_INDEX_BYTES,
    MAX_MTIME_NS,
    MAX_PARTS,
    PERMISSIONS,
    STICKY,
    BundleManifest,
    Entry,
    Kind,
    Part,
    parent_of,
    shown,
)
from tidepool.files.cursor import Cursor, Place
from tidepool.files.items import items_of
from tidepool.files.sources import clash, gather
from tidepool.files.system import disk
from tidepool.files.tree import Found, reading, too_large
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format
from tidepool.model.ids import Digest
from tidepool.model.spec import Bundle

IMPLIED_DIRECTORY_MODE = 0o755
ANCHOR_BYTES, LEAST_ANCHORED_BYTES = 4 * PART_BYTES, PART_BYTES // 8


class _Piece(NamedTuple):
    place: Place
    offset: int
    length: int


class _Cutter:
    """Cuts the files' data into parts."""

    def __init__(self) -> None:
        self.parts: list[Part] = []
        self.recipes: dict[Digest, list[_Piece]] = {}
        self._runs: list[bytes] = []
        self._pieces: list[_Piece] = []
        self._size = 0

    def add(self, place: Place, offset: int, run: bytes) -> None:
        while run:
            taken, run = run[: PART_BYTES - self._size], run[PART_BYTES - self._size :]
            self._runs.append(taken)
            self._pieces.append(_Piece(place, offset, len(taken)))
            self._size += len(taken)
            offset += len(taken)
            if self._size == PART_BYTES:
                self.cut()

    def cut(self, least: int = 1) -> None:
        if self._size >= least:
            digest = blobs.digest_of(b"".join(self._runs))
            self.parts.append(Part(digest, self._size))
            self.recipes[digest] = self._pieces
            self._runs, self._pieces, self._size = [], [], 0


class Description:
    """A bundle's manifest and index. `contents` has those blobs, not yet encoded.

    A part of the index also ends after each of `page_ends` entries, so that similar bundles share some.
    """

    def __init__(self, entries: list[Entry], data: list[Part], page_ends: Sequence[int] = ()) -> None:
        index = msgspec.msgpack.encode(entries)
        sizes = [len(msgspec.msgpack.encode(each)) for each in entries] if page_ends else []
        offsets = list(accumulate(sizes, initial=len(index) - sum(sizes)))
        runs = (index[a:b] for a, b in pairwise([0, *(offsets[end] for end in page_ends), len(index)]))
        pages = [run[start : start + PART_BYTES] for run in runs for start in range(0, len(run), PART_BYTES)]
        if len(index) > MAX_INDEX_BYTES or len(pages) + len(data) > MAX_PARTS:
            raise too_large(f"a bundle has at most {MAX_PARTS:,} parts of {PART_BYTES >> 20} MB")
        index_parts = tuple(Part(blobs.digest_of(page), len(page)) for page in pages)
        self.manifest = BundleManifest(Format.BUNDLE.version, index_parts, tuple(data))
        root = msgspec.msgpack.encode(self.manifest)
        self.bundle = Bundle(blobs.digest_of(root), self.manifest.size)
        self.contents = {part.digest: page for part, page in zip(index_parts, pages, strict=True)}
        self.contents[self.bundle.digest] = root


class Packed(Description):
    """A bundle whose parts are made on demand from the files, which must stay as they are."""

    def __init__(self, entries: list[Entry], cutter: _Cutter, found: Iterable[Found], force: bool) -> None:
        self.entries, self.found = entries, list(found)
        super().__init__(entries, cutter.parts)
        self._recipes = cutter.recipes
        self._force = force
        self._one_reader = threading.Lock()  # two forcing cursors would undo each other's modes

    @property
    def digest_without_times(self) -> Digest:
        """The same for the same names, modes and contents, even if the files were made afresh."""
        files = (item.entry for item in items_of(self.entries, self.manifest.data))
        return blobs.digest_of(msgspec.msgpack.encode([replace(each, mtime_ns=0) for each in files]))

    @property
    def digest_without_bytecode(self) -> Digest:
        """Nor does it change with what Python caches beside its modules as they are used."""
        files = (each for each in self.entries if b"__pycache__" not in each.path.split(b"/"))
        return blobs.digest_of(msgspec.msgpack.encode([replace(each, mtime_ns=0) for each in files]))

    def blob(self, digest: Digest) -> bytes:
        """The manifest or a part. Threads may call this at once."""
        content = self.contents.get(digest) or self._reread(self._recipes[digest])
        made, blob = blobs.encode(content)
        if made != digest:
            raise TidepoolError(
                Code.INVALID, "A file changed while it was being sent. Try again once nothing writes to it."
            )
        return blob

    def _reread(self, recipe: list[_Piece]) -> bytes:
        runs: list[bytes] = []
        with self._one_reader, Cursor(force=self._force) as cursor:
            for place, pieces in groupby(recipe, key=lambda piece: piece.place):
                with reading(place), cursor.file(place) as descriptor:
                    runs.extend(disk.pread(descriptor, piece.length, piece.offset) for piece in pieces)
        return b"".join(runs)


def pack_inputs(sources: Iterable[tuple[str, Path]]) -> Packed:
    """Each source goes in under its name, and the name "." means a directory's contents."""
    return pack(gather(sources))


def pack_whole(directory: Path) -> Packed:
    """All that a checkpoint keeps of a job's directory, for a job to go on from."""
    with Cursor(force=True) as cursor:
        everything = {found.place.path: found for found in tree.walk(cursor, directory, fifos=True)}
    return pack(everything, force=True, is_whole=True)


def pack(
    chosen: Mapping[bytes, Found],
    *,
    force: bool = False,
    is_whole: bool = False,
    targets: Mapping[bytes, bytes] = {},
    cut_at: int = PART_BYTES,
    amend: Callable[[Entry], Entry] = lambda entry: entry,
) -> Packed:
    """Pack what was found, each under its key. Directories that only the keys imply are made up.

    `targets` stand in for those of the links that they name. `is_whole` is for a checkpoint.
    A part ends by the file that brings it to `cut_at` bytes. `amend` may change modes and times.
    """
    mode_bits = PERMISSIONS | STICKY if is_whole else PERMISSIONS
    entries: dict[bytes, Entry] = {}
    first_names: dict[tuple[int, int], bytes] = {}
    cutter = _Cutter()
    with Cursor(force=force) as cursor:
        for path in sorted(chosen, key=lambda path: (parent_of(path).split(b"/"), path)):
            place, status = chosen[path]
            mtime_ns = max(-MAX_MTIME_NS, min(status.st_mtime_ns, MAX_MTIME_NS))
            entry = partial(Entry, path, mode=status.st_mode & mode_bits, mtime_ns=mtime_ns)
            imply_directories(entries, path, mtime_ns)
            with reading(place):
                if stat.S_ISDIR(status.st_mode):
                    entries[path] = entry(Kind.DIRECTORY)
                elif (is_whole or stat.S_ISREG(status.st_mode)) and (
                    first := _first_name(first_names, path, status)
                ) != path:
                    entries[path] = entry(Kind.HARD_LINK, target=first)
                elif stat.S_ISFIFO(status.st_mode):
                    entries[path] = entry(Kind.FIFO)
                elif stat.S_ISLNK(status.st_mode):
                    entries[path] = entry(Kind.SYMLINK, target=targets.get(path) or cursor.link_target(place))
                else:
                    size, extents, digest = _cut_file(cursor, cutter, chosen[path])
                    entries[path] = entry(Kind.FILE, size=size, extents=extents, content_hash=digest)
                    cutter.cut(min(cut_at, LEAST_ANCHORED_BYTES) if _is_anchor(path, size) else cut_at)
    if len(entries) > MAX_ENTRIES:
        raise too_large(f"there are more than {MAX_ENTRIES:,} files")
    cutter.cut()
    return Packed(list(map(amend, entries.values())), cutter, chosen.values(), force)


def _cut_file(cursor: Cursor, cutter: _Cutter, found: Found) -> tree.Content:
    if found.status.st_size > MAX_FILE_BYTES:
        raise too_large(f"{shown(found.place.path)} is longer than {MAX_FILE_BYTES >> 40} TB")
    # A large file has its parts to itself, so that they stay the same when its neighbours change.
    alone = found.status.st_size >= PART_BYTES
    if alone:
        cutter.cut()
    with cursor.file(found.place) as descriptor:
        content = tree.scan(descriptor, partial(cutter.add, found.place))
    if alone:
        cutter.cut()
    return content


def _is_anchor(path: bytes, size: int) -> bool:
    """A part ends with such a file, so an added one shifts no later parts. There is one in `ANCHOR_BYTES`."""
    return int.from_bytes(blake3(path).digest(4)) % ANCHOR_BYTES < size


def _first_name(first_names: dict[tuple[int, int], bytes], path: bytes, status: os.stat_result) -> bytes:
    return first_names.setdefault((status.st_dev, status.st_ino), path) if status.st_nlink > 1 else path


def imply_directories(entries: dict[bytes, Entry], path: bytes, mtime_ns: int) -> None:
    lacking = []
    parent = parent_of(path)
    while parent and parent not in entries:
        lacking.append(parent)
        parent = parent_of(parent)
    if parent and entries[parent].kind is not Kind.DIRECTORY:
        raise clash(parent)
    for directory in reversed(lacking):
        entries[directory] = Entry(directory, Kind.DIRECTORY, IMPLIED_DIRECTORY_MODE, mtime_ns)
