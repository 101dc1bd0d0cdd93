"""The description of one version. Its BLAKE3 hash is the checkpoint's root.

It lists the entries of the directory, parents first and siblings by name, and then every block of every
file that is not all zeros. A block's place in that list is its *row*. A manifest may come from a hostile
peer, so `Manifest` accepts only one that describes a tree that stays inside its directory.
"""

from __future__ import annotations

from array import array
from collections.abc import Iterable
from functools import cached_property
from typing import Annotated

import msgspec
from blake3 import blake3
from msgspec import Meta, Raw, Struct

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK, BLOCK_PAGES, PAGE, Array, block_pages, find, np, to_flags
from tidepool.checkpoint.tables.entries import MAX_BLOCKS, Entries, Entry, Kind
from tidepool.model.formats import Format
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint

MAX_EXTRA_BYTES = 17 * 2**20  # nearly all for output that a capture carries

# A block is named by the hash of its non-zero pages, and the mask that says which pages those are.
DIGEST_BYTES = 32
NAME_BYTES = DIGEST_BYTES + 2
NAME_TYPE = f"S{NAME_BYTES}"


class Document(Struct, array_like=True):
    format: int
    job: JobId
    epoch: int
    number: int
    extra: Annotated[bytes, Meta(max_length=MAX_EXTRA_BYTES)]
    entries: Raw
    positions: memoryview  # of each row, in blocks within its file
    names: memoryview  # of each row


_decoder = msgspec.msgpack.Decoder(Document)


def place_keys(entries: Array, positions: Array) -> Array:
    """Keys that sort blocks by file and then by position."""
    keys: Array = entries.astype(np.int64) << 32 | positions
    return keys


class Manifest:
    def __init__(self, encoded: bytes | memoryview, job: JobId, checkpoint: Checkpoint) -> None:
        """Raises `BadCopy` unless `encoded` is a sound manifest of exactly that checkpoint."""
        self.encoded, self.checkpoint = encoded, checkpoint
        self.check_root()
        try:
            document = _decoder.decode(encoded)
            _require(document.format == Format.MANIFEST.version, "is of an unknown format")
            self.entries = Entries.within(document.entries)
            stops, self.sizes = _check_tree(self.entries)
        except (ValueError, RecursionError) as error:
            raise BadCopy(f"The manifest is malformed: {error}") from None
        named = (document.job, document.epoch, document.number)
        _require(named == (job, checkpoint.epoch, checkpoint.number), "is another checkpoint's")
        rows = int(stops[-1])
        sizes = (len(document.positions), len(document.names))
        _require(rows <= MAX_BLOCKS and sizes == (4 * rows, NAME_BYTES * rows), "miscounts its blocks")

        self.extra = document.extra
        self.positions = spill.joined([np.frombuffer(document.positions, "<u4")])
        self.names: Array = np.frombuffer(document.names, NAME_TYPE)
        self._masks = spill.zeros(rows, "<u2")
        self.page_counts = spill.zeros(rows, np.int32)
        self.places = spill.zeros(rows, np.int64)
        self._index_blocks(stops)
        self.page_bytes = int(self.page_counts.sum()) * PAGE

    def __len__(self) -> int:
        return len(self.names)

    def check_root(self) -> None:
        root = digest_of(spill.pieces(self.encoded)).hex()
        _require(root == self.checkpoint.root, "does not match the root hash")

    def present(self, rows: Array) -> Array:
        """For each row, which of its pages are not zeros."""
        return to_flags(self._masks[rows])

    def page_places(self, rows: Array) -> Array:
        """For each non-zero page of those rows, its number within its file."""
        places: Array = block_pages(self.positions[rows].astype(np.int64))[self.present(rows)]
        return places

    def rows_named(self, names: Array) -> Array:
        """For each name, a row with that content, or -1."""
        rows = spill.zeros(len(names), np.int64)
        keys, order = self._name_index
        for span in spill.spans(len(names)):
            found, wanted = rows[span], names[span]
            found[:] = find(keys, _name_keys(wanted), order)
            near = np.flatnonzero(found >= 0)
            guessed = found[near]  # a step at a time: nested indexes take mypy minutes
            differs = self.names[guessed] != wanted[near]
            found[near[differs]] = -1
        return rows

    def check(self, rows: Array, pages: Array) -> None:
        """Raises `BadCopy` unless `pages` are the non-zero pages of those rows."""
        assert pages.nbytes == int(self.page_counts[rows].sum()) * PAGE
        masks, parts = self._masks[rows], np.empty((len(rows), BLOCK_PAGES, native.PART_BYTES), np.uint8)
        native.calls().hash_pages(address(pages), address(masks), address(masks), len(rows), address(parts))
        self.check_parts(rows, parts)

    def check_parts(self, rows: Array, parts: Array) -> None:
        """Likewise, from the parts (capture/names.h) of their pages."""
        masks, hashes = self._masks[rows], np.empty((len(rows), DIGEST_BYTES), np.uint8)
        native.calls().join_parts(address(parts), address(masks), len(rows), address(hashes))
        own = self.names.view(np.uint8).reshape(-1, NAME_BYTES)[rows, :DIGEST_BYTES]
        if len(wrong := rows[np.any(own != hashes, axis=1)]):
            raise BadCopy(f"Block {wrong[0]} of checkpoint {self.checkpoint.number} does not match its hash.")

    @cached_property
    def _name_index(self) -> tuple[Array, Array]:
        """A key for each name, and their order. Two names with one key only cost a chance to share."""
        keys = spill.zeros(len(self), np.uint64)
        for span in spill.spans(len(self)):
            keys[span] = _name_keys(self.names[span])
        return keys, spill.kept(np.argsort(keys))

    def _index_blocks(self, stops: Array) -> None:
        for span in spill.spans(len(self)):
            owners = np.searchsorted(stops, np.arange(span.start, span.stop), side="right")
            masks, positions = _name_masks(self.names[span]), self.positions[span]
            self._masks[span], self.places[span] = masks, place_keys(owners, positions)
            self.page_counts[span] = to_flags(masks).sum(axis=1)
            in_order = np.diff(self.places[max(span.start - 1, 0) : span.stop]) > 0
            _require(bool(in_order.all()), "lists blocks out of order")
            _require(bool(masks.all()), "lists an empty block")
            pages_left = -((positions.astype(np.int64) * BLOCK - self.sizes[owners]) // PAGE)
            beyond = masks >> np.clip(pages_left, 0, BLOCK_PAGES)
            _require(not beyond.any(), "lists a page past the end of its file")


def _name_masks(names: Array) -> Array:
    return names.view("<u2")[DIGEST_BYTES // 2 :: NAME_BYTES // 2]


def _name_keys(names: Array) -> Array:
    starts = np.ascontiguousarray(names.view(np.uint8).reshape(-1, NAME_BYTES)[:, :8])
    keys: Array = starts.view(np.uint64)[:, 0] ^ _name_masks(names)
    return keys


def digest_of(pieces: Iterable[memoryview]) -> bytes:
    hasher = blake3()
    for piece in pieces:
        hasher.update(piece)
    return hasher.digest()


def _check_tree(entries: Entries) -> tuple[Array, Array]:
    """Returns the row at which each entry stops, and its size."""
    rest = iter(entries)
    top = next(rest)
    _require((top.depth, top.name, top.kind, top.rows) == (0, b"", Kind.DIRECTORY, 0), "has no top directory")
    rows, sizes = array("q", [0]), array("q", [top.size])
    last_names = [b""]  # in each directory that is still open
    for index, entry in enumerate(rest, 1):
        name = entry.name
        _require(1 <= entry.depth <= len(last_names), "has an entry outside any directory")
        _require(name not in (b".", b"..") and b"/" not in name and b"\0" not in name, "has a bad name")
        _require(name > last_names[entry.depth - 1], "has names out of order")
        last_names[entry.depth - 1 :] = [name, b""] if entry.kind is Kind.DIRECTORY else [name]
        if entry.kind is not Kind.FILE:
            _check_special(entry, index, entries)
        rows.append(entry.rows)
        sizes.append(entry.size)
    return np.cumsum(rows), np.array(sizes)


def _check_special(entry: Entry, index: int, entries: Entries) -> None:
    _require(entry.rows == 0, "gives content to something that is not a file")
    if entry.kind is Kind.SYMLINK:
        _require(bool(entry.target) and b"\0" not in entry.target, "has a bad symbolic link")
    elif entry.kind is Kind.HARD_LINK:
        linkable = (Kind.FILE, Kind.SYMLINK, Kind.FIFO)
        _require(entry.same_as < index and entries[entry.same_as].kind in linkable, "has a bad hard link")


def _require(condition: bool, fault: str) -> None:
    if not condition:
        raise BadCopy(f"The manifest {fault}.")
