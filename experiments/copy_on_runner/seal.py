"""Turns a capture into a version, after the job has been let go: hash, sync, and encode the delta."""

from __future__ import annotations

from dataclasses import dataclass
from functools import partial
from math import inf

import msgspec

from experiments.copy_on_runner.compare import Blocks
from experiments.copy_on_runner.encoder import DeltaEncoder
from experiments.copy_on_runner.scan import Scan
from tidepool.checkpoint.disk.job_store import JobStore
from tidepool.checkpoint.disk.version import READ_PAGES, PendingVersion, Reader
from tidepool.checkpoint.errors import BadCopy, TooLarge
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import (
    BLOCK_PAGES,
    PAGE,
    Array,
    batches,
    in_parallel,
    np,
    to_masks,
)
from tidepool.checkpoint.tables.entries import require_fits
from tidepool.checkpoint.tables.manifest import (
    DIGEST_BYTES,
    MAX_EXTRA_BYTES,
    NAME_BYTES,
    NAME_TYPE,
    Manifest,
    digest_of,
    hash_blocks,
    place_keys,
)
from tidepool.checkpoint.wire import codec
from tidepool.checkpoint.wire.delta import Delta
from tidepool.checkpoint.wire.messages import encode
from tidepool.model.formats import Format
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint

_SAMPLE_BLOCKS = 64
_THREADS = 2  # more only queue for the interpreter's lock


@dataclass(frozen=True)
class Sealed:
    checkpoint: Checkpoint
    size: int  # on the wire, for a first copy; estimated from a sample of the blocks
    delta_size: int  # on the wire, for a holder of the base


def seal(job_store: JobStore, scan: Scan, epoch: int, number: int, extra: bytes) -> Sealed:
    if len(extra) > MAX_EXTRA_BYTES:
        raise TooLarge(f"A checkpoint's extra may have at most {MAX_EXTRA_BYTES:,} bytes.")
    with scan.writer.watch.explaining():
        return _seal(job_store, scan, epoch, number, extra)


def _seal(job_store: JobStore, scan: Scan, epoch: int, number: int, extra: bytes) -> Sealed:
    writer, base = scan.writer, scan.base.reader if scan.base else None
    blocks = _without_zeros(scan.blocks)
    encoded = _encode(job_store.job, epoch, number, extra, scan, blocks)
    manifest = Manifest(
        encoded, job_store.job, Checkpoint(epoch, number, digest_of(spill.pieces(encoded)).hex())
    )

    with Reader(writer.heaps, job_store.measure, writer.watch, manifest, blocks.table) as new:
        size = delta_size = _estimate_size(new)
        delta = None
        if base:
            try:
                delta, delta_size = _encode_delta(new, base, blocks.sources)
            except BadCopy as error:
                # The capture compared content, so the new version is exact even though its base is not.
                job_store.set_aside(base.manifest.checkpoint, error)
                new.verify()
        # Closing the reader measures the shelf, which would count the writer's pages twice.
        job_store.commit(writer, manifest, blocks.table, None, delta)
    return Sealed(manifest.checkpoint, size, delta_size)


def _encode(job: JobId, epoch: int, number: int, extra: bytes, scan: Scan, blocks: Blocks) -> memoryview:
    entries = scan.entries.finish(iter(np.bincount(blocks.owners, minlength=len(scan.entries)).tolist()))
    names = _name_blocks(scan.writer, scan.base.reader if scan.base else None, blocks)
    fields = (Format.MANIFEST.version, job, epoch, number, extra)
    head = _packed((*fields, None, None, None))[:-3]  # a `Document` up to its last three fields
    positions, hashes = (spill.as_msgpack(column.view(np.uint8).data) for column in (blocks.positions, names))
    encoded = spill.joined([head, *entries, *positions, *hashes]).data
    require_fits(len(encoded))
    return encoded


def _packed(value: object) -> Array:
    return np.frombuffer(msgspec.msgpack.encode(value), np.uint8)


def _without_zeros(parts: list[Blocks]) -> Blocks:
    """Joins the parts in the manifest's order, and empties the list."""
    blocks = Blocks.join(parts)
    parts.clear()
    has_pages = np.zeros(len(blocks.owners), bool)
    for span in spill.spans(len(has_pages)):
        has_pages[span] = blocks.table.slots[span].any(axis=1)
    order = np.argsort(place_keys(blocks.owners, blocks.positions), kind="stable")
    order = order[has_pages[order]]
    return blocks.take(order)


def _name_blocks(writer: PendingVersion, base: Reader | None, blocks: Blocks) -> Array:
    names = spill.zeros(len(blocks.owners), NAME_TYPE)
    for span in spill.spans(len(names)):
        slots, sources = blocks.table.slots[span], blocks.sources[span]
        same = np.zeros(len(slots), bool)
        if base:
            same = (slots == base.table.take(sources).slots).all(axis=1)
            names[span][same] = base.manifest.names[sources[same]]
        changed = np.flatnonzero(~same)
        work = list(batches(changed, np.count_nonzero(slots[changed], axis=1), READ_PAGES, READ_PAGES))
        in_parallel(partial(_hash_rows, writer, slots, names[span]), work, _THREADS)
    return names


def _hash_rows(writer: PendingVersion, slots: Array, names: Array, rows: Array) -> None:
    octets, present = names.view(np.uint8).reshape(-1, NAME_BYTES), slots[rows] != 0
    digests = hash_blocks(writer.file.read(slots[rows][present]), present.sum(axis=1))
    octets[rows, :DIGEST_BYTES] = np.frombuffer(b"".join(digests), np.uint8).reshape(-1, DIGEST_BYTES)
    octets[rows, DIGEST_BYTES:] = to_masks(present).view(np.uint8).reshape(-1, 2)


def _estimate_size(new: Reader) -> int:
    size = len(codec.offer_of(new.manifest).manifest)
    page_stops = np.cumsum(new.manifest.page_counts)
    if len(page_stops):
        spots = np.linspace(0, page_stops[-1] - 1, _SAMPLE_BLOCKS)
        rows = np.unique(np.searchsorted(page_stops, spots, side="right"))
        if page_stops[-1] <= _SAMPLE_BLOCKS * BLOCK_PAGES:
            rows = np.arange(len(page_stops))
        sample = new.read(rows)
        size += len(codec.compress(sample.reshape(-1).data)) * int(page_stops[-1]) // len(sample)
    return size


def _encode_delta(new: Reader, base: Reader, sources: Array) -> tuple[Delta, int]:
    """With its size on the wire."""
    delta = Delta(codec.offer_of(new.manifest, base.manifest), kept_bytes=inf)
    wire_bytes = disk_bytes = 0
    for frame in DeltaEncoder(new, base, sources).frames():
        wire_bytes += len(encode(frame))  # an outline leaves its pages out
        disk_bytes += sum(mask.bit_count() for mask in frame.sent) * PAGE
        delta.add(frame)
    delta.offer = msgspec.structs.replace(delta.offer, disk_bytes=disk_bytes)
    return delta, wire_bytes + len(encode(delta.offer))
