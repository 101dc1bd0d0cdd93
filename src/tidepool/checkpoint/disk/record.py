"""A version's file: its manifest, and the table that says where its pages are."""

from __future__ import annotations

import errno
import os
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain
from pathlib import Path

import msgspec
import zstandard

from tidepool import durable
from tidepool.checkpoint.errors import BadCopy, Unreadable
from tidepool.checkpoint.packs import SLOT_BIT
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array, np
from tidepool.checkpoint.tables.manifest import DIGEST_BYTES, Manifest, digest_of

_OPENING = b"\x93\x03"  # msgpack's array of three, and the format. Its encoder cannot go piece by piece.


@dataclass
class Table:
    """Where each row's pages are. Unlike the manifest, this differs from host to host."""

    addresses: Array  # sixteen for each row, as in packs.py; 0 for zeros

    @classmethod
    def blank(cls, rows: int) -> Table:
        return cls(spill.zeros((rows, BLOCK_PAGES), "<u8"))

    @classmethod
    def join(cls, tables: list[Table]) -> Table:
        return cls(spill.joined([table.addresses for table in tables]))

    def take(self, rows: Array) -> Table:
        """A copy of those rows, in which row -1 is blank."""
        taken = Table.blank(len(rows))
        for span in spill.spans(len(rows) if len(self.addresses) else 0):
            taken.addresses[span] = self.addresses[rows[span]]
            taken.addresses[span][rows[span] < 0] = 0
        return taken

    def put(self, rows: Array, other: Table) -> None:
        for span in spill.spans(len(rows)):
            self.addresses[rows[span]] = other.addresses[span]


def record_bytes(manifest: Manifest) -> int:
    """At most."""
    return len(manifest.encoded) + 8 * (BLOCK_PAGES + 1) * len(manifest) + 2 * PAGE


def write_record(path: Path, manifest: bytes | memoryview, table: Table, watch: spill.Watch) -> int:
    """Returns its size."""
    steps = _packed(table.addresses.reshape(-1))

    def body() -> Iterator[memoryview]:
        yield memoryview(_OPENING)
        for part in (manifest, steps):
            yield memoryview(spill.LONG_BYTES_MARK + len(part).to_bytes(4))
            yield from spill.pieces(part)
        watch.check()  # before the file gets its name

    durable.write_file(path, chain([memoryview(digest_of(body()))], body()))
    return len(manifest) + len(steps)


def read_record(path: Path) -> tuple[memoryview, Table]:
    try:
        with path.open("rb") as file:
            content = spill.zeros(os.fstat(file.fileno()).st_size, np.uint8).data
            for piece in spill.pieces(content):
                file.readinto(piece)
    except OSError as error:
        if error.errno not in (errno.EIO, errno.ENOENT):
            raise
        raise Unreadable(f"The record {path.name} cannot be read: {error.strerror}.") from error
    if digest_of(spill.pieces(content[DIGEST_BYTES:])) != content[:DIGEST_BYTES]:
        raise BadCopy(f"The record {path.name} does not match its checksum.")
    match msgspec.msgpack.decode(content[DIGEST_BYTES:], type=list[int | memoryview]):
        case [3, memoryview() as manifest, memoryview() as steps]:
            addresses = _unpacked(steps, "<u8")
        case [memoryview() as manifest, memoryview() as table, *homes]:  # format 1 has homes, and 2 has steps
            slots = np.frombuffer(table, "<u4") if homes else _unpacked(table, "<u4")
            addresses = spill.zeros(len(slots), "<u8")
            for span in spill.spans(len(slots), BLOCK_PAGES * spill.SPAN_ROWS):
                addresses[span] = slots[span].astype("<u8") << np.uint64(SLOT_BIT)
        case _:
            raise BadCopy(f"The record {path.name} is malformed.")
    return spill.copied(manifest), Table(addresses.reshape(-1, BLOCK_PAGES))


def _packed(values: Array) -> memoryview:
    """Each less the one before it, which is mostly 1."""
    stream, parts = zstandard.ZstdCompressor(level=1).compressobj(values.nbytes), []
    for span in spill.spans(len(values), BLOCK_PAGES * spill.SPAN_ROWS):
        before = values[span.start - 1] if span.start else np.uint64(0)
        parts.append(stream.compress(np.diff(values[span], prepend=before).data))
    return spill.joined([np.frombuffer(part, np.uint8) for part in (*parts, stream.flush())]).data


def _unpacked(packed: memoryview, kind: str) -> Array:
    values = spill.zeros(zstandard.frame_content_size(packed) // np.dtype(kind).itemsize, kind)
    with zstandard.ZstdDecompressor().stream_reader(packed) as stream:
        for span in spill.spans(len(values), BLOCK_PAGES * spill.SPAN_ROWS):
            stream.readinto(values[span].view(np.uint8).data)
            running = values[max(span.start - 1, 0) : span.stop]
            np.cumsum(running, out=running)
    return values
