"""The description of one version. Its BLAKE3 hash is the checkpoint's root.

It lists the entries of the directory, parents first and siblings by name, and then every block of every
file that is not all zeros. A block's place in that list is its *row*. A manifest may come from a hostile
peer, so `Manifest` accepts only one that describes a tree that stays inside its directory.
"""

from __future__ import annotations

from enum import IntEnum
from functools import cached_property
from typing import Annotated

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct

from tidepool.checkpoint.arrays import BLOCK, BLOCK_PAGES, PAGE, Array, find, np, to_flags
from tidepool.checkpoint.errors import BadCopy
from tidepool.model.formats import Format
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint
from tidepool.model.limits import MAX_FILES

MAX_ENTRIES = MAX_FILES + 1  # the directory itself is one
MAX_BLOCKS = 2**20  # 64 GiB, not counting holes
MAX_FILE_BYTES = 2**43  # holes included
MAX_EXTRA_BYTES = 64 * 1024
MAX_MANIFEST_BYTES = 64 * 2**20
MODE_BITS = 0o1777  # never setuid or setgid

# A block is named by the hash of its non-zero pages, and the mask that says which pages those are.
DIGEST_BYTES = 32
NAME_BYTES = DIGEST_BYTES + 2
NAME_TYPE = f"S{NAME_BYTES}"


class Kind(IntEnum):
    DIRECTORY = 0
    FILE = 1
    SYMLINK = 2
    FIFO = 3
    HARD_LINK = 4


class Entry(Struct, array_like=True, gc=False):
    depth: Annotated[int, Meta(ge=0)]  # 0 for the directory itself, which has no name
    name: Annotated[bytes, Meta(max_length=255)]
    kind: Kind
    mode: Annotated[int, Meta(ge=0, le=MODE_BITS)] = 0
    mtime_ns: Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)] = 0
    size: Annotated[int, Meta(ge=0, le=MAX_FILE_BYTES)] = 0
    rows: Annotated[int, Meta(ge=0, le=MAX_BLOCKS)] = 0  # how many of the blocks are this file's
    target: Annotated[bytes, Meta(max_length=4095)] = b""  # of a symbolic link
    same_as: Annotated[int, Meta(ge=0)] = 0  # the earlier entry that a hard link is another name for


class Document(Struct, array_like=True):
    format: int
    job: JobId
    epoch: int
    number: int
    extra: Annotated[bytes, Meta(max_length=MAX_EXTRA_BYTES)]
    entries: Annotated[list[Entry], Meta(min_length=1, max_length=MAX_ENTRIES)]
    positions: Annotated[bytes, Meta(max_length=4 * MAX_BLOCKS)]  # of each row, in blocks within its file
    names: bytes  # of each row


_decoder = msgspec.msgpack.Decoder(Document)


def place_keys(entries: Array, positions: Array) -> Array:
    """Keys that sort blocks by file and then by position."""
    keys: Array = entries.astype(np.int64) << 32 | positions
    return keys


class Manifest:
    def __init__(self, encoded: bytes, job: JobId, checkpoint: Checkpoint) -> None:
        """Raises `BadCopy` unless `encoded` is a sound manifest of exactly that checkpoint."""
        _require(blake3(encoded).hexdigest() == checkpoint.root, "does not match the root hash")
        try:
            document = _decoder.decode(encoded)
        except (ValueError, RecursionError) as error:
            raise BadCopy(f"The manifest is malformed: {error}") from None
        _require(document.format == Format.COPY_STORE.version, "is of an unknown format")
        named = (document.job, document.epoch, document.number)
        _require(named == (job, checkpoint.epoch, checkpoint.number), "is another checkpoint's")
        _check_tree(document.entries)
        rows = sum(entry.rows for entry in document.entries)
        sizes = (len(document.positions), len(document.names))
        _require(sizes == (4 * rows, NAME_BYTES * rows), "miscounts its blocks")

        self.encoded = encoded
        self.checkpoint = checkpoint
        self.extra = document.extra
        self.entries = document.entries
        self.positions: Array = np.frombuffer(document.positions, "<u4")
        self.names: Array = np.frombuffer(document.names, NAME_TYPE)
        self._name_bytes = document.names
        self._masks: Array = self.names.view("<u2")[DIGEST_BYTES // 2 :: NAME_BYTES // 2]
        self.page_counts: Array = to_flags(self._masks).sum(axis=1, dtype=np.int32)
        owners = np.repeat(np.arange(len(self.entries)), [entry.rows for entry in self.entries])
        self.places = place_keys(owners, self.positions)
        self._check_blocks(owners)

    def __len__(self) -> int:
        return len(self.names)

    def present(self, rows: Array) -> Array:
        """For each row, which of its pages are not zeros."""
        return to_flags(self._masks[rows])

    def rows_named(self, names: Array) -> Array:
        """For each name, a row with that content, or -1."""
        return find(self.names, names, self._name_order)

    def check(self, rows: Array, pages: Array) -> None:
        """Raises `BadCopy` unless `pages` are the non-zero pages of those rows."""
        digests = hash_blocks(pages, self.page_counts[rows])
        for row, digest in zip(rows.tolist(), digests, strict=True):
            if not self._name_bytes.startswith(digest, row * NAME_BYTES):
                raise BadCopy(f"Block {row} of checkpoint {self.checkpoint.number} does not match its hash.")

    @cached_property
    def _name_order(self) -> Array:
        return np.argsort(self.names)

    def _check_blocks(self, owners: Array) -> None:
        _require(bool((np.diff(self.places) > 0).all()), "lists blocks out of order")
        _require(bool(self._masks.all()), "lists an empty block")
        sizes = np.array([entry.size for entry in self.entries])[owners]
        pages_left = -((self.positions.astype(np.int64) * BLOCK - sizes) // PAGE)
        beyond = self._masks >> np.clip(pages_left, 0, BLOCK_PAGES)
        _require(not beyond.any(), "lists a page past the end of its file")


def hash_blocks(pages: Array, page_counts: Array) -> list[bytes]:
    content = pages.reshape(-1).data
    digests, start = [], 0
    for count in page_counts.tolist():
        digests.append(blake3(content[start : start + count * PAGE]).digest())
        start += count * PAGE
    return digests


def _check_tree(entries: list[Entry]) -> None:
    top = entries[0]
    _require((top.depth, top.name, top.kind, top.rows) == (0, b"", Kind.DIRECTORY, 0), "has no top directory")
    last_names = [b""]  # in each directory that is still open
    for index in range(1, len(entries)):
        entry = entries[index]
        name = entry.name
        _require(1 <= entry.depth <= len(last_names), "has an entry outside any directory")
        _require(name not in (b".", b"..") and b"/" not in name and b"\0" not in name, "has a bad name")
        _require(name > last_names[entry.depth - 1], "has names out of order")
        last_names[entry.depth - 1 :] = [name, b""] if entry.kind is Kind.DIRECTORY else [name]
        if entry.kind is Kind.FILE:
            continue
        _require(entry.rows == 0, "gives content to something that is not a file")
        if entry.kind is Kind.SYMLINK:
            _require(bool(entry.target) and b"\0" not in entry.target, "has a bad symbolic link")
        elif entry.kind is Kind.HARD_LINK:
            linkable = (Kind.FILE, Kind.SYMLINK, Kind.FIFO)
            _require(entry.same_as < index and entries[entry.same_as].kind in linkable, "has a bad hard link")


def _require(condition: bool, fault: str) -> None:
    if not condition:
        raise BadCopy(f"The manifest {fault}.")
