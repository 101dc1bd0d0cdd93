"""Turns a capture into a version, after the job has been let go: hash, sync, and encode the delta."""

from __future__ import annotations

from dataclasses import dataclass

import msgspec
from blake3 import blake3

from tidepool.checkpoint import codec, messages
from tidepool.checkpoint.arrays import BLOCK_PAGES, PAGE, Array, batches, np, to_flags, to_masks
from tidepool.checkpoint.capture import Scan
from tidepool.checkpoint.compare import Blocks
from tidepool.checkpoint.delta_file import DeltaWriter
from tidepool.checkpoint.errors import BadCopy, TooLarge
from tidepool.checkpoint.manifest import (
    DIGEST_BYTES,
    MAX_EXTRA_BYTES,
    MAX_MANIFEST_BYTES,
    NAME_BYTES,
    NAME_TYPE,
    Document,
    Manifest,
    hash_blocks,
    place_keys,
)
from tidepool.checkpoint.shelf import JobShelf
from tidepool.checkpoint.version import READ_PAGES, Draft, Reader, gets_new_home
from tidepool.model.formats import Format
from tidepool.model.job import Checkpoint

_SAMPLE_BLOCKS = 64


@dataclass(frozen=True)
class Sealed:
    checkpoint: Checkpoint
    size: int  # on the wire, for a first copy; estimated from a sample of the blocks
    delta_size: int  # on the wire, for a holder of the base


def seal(shelf: JobShelf, scan: Scan, epoch: int, number: int, extra: bytes) -> Sealed:
    if len(extra) > MAX_EXTRA_BYTES:
        raise TooLarge(f"A checkpoint's extra may have at most {MAX_EXTRA_BYTES:,} bytes.")
    draft, base = scan.draft, scan.base.reader if scan.base else None
    blocks = _without_zeros(scan.blocks)
    counts = np.bincount(blocks.owners, minlength=len(scan.entries)).tolist()
    for entry, rows in zip(scan.entries, counts, strict=True):
        entry.rows = rows
    positions, names = blocks.positions.tobytes(), _name_blocks(draft, base, blocks).tobytes()
    encoded = msgspec.msgpack.encode(
        Document(Format.COPY_STORE.version, shelf.job, epoch, number, extra, scan.entries, positions, names)
    )
    scan.entries.clear()
    if len(encoded) > MAX_MANIFEST_BYTES:
        raise TooLarge("The names and links in the job's directory are too long in all. Pack or delete some.")
    manifest = Manifest(encoded, shelf.job, Checkpoint(epoch, number, blake3(encoded).hexdigest()))

    with Reader(draft.heap, shelf.measure, manifest, blocks.table) as new:
        size = delta_size = _estimate_size(new)
        if base:
            try:
                delta_size = _write_delta(shelf, draft, new, base, blocks.sources)
            except BadCopy as error:
                # The capture compared content, so the new version is exact even though its base is not.
                shelf.set_aside(base.manifest.checkpoint, error)
                new.verify()
    shelf.commit(draft, manifest, blocks.table)
    return Sealed(manifest.checkpoint, size, delta_size)


def _without_zeros(parts: list[Blocks]) -> Blocks:
    """Joins the parts in the manifest's order, and empties the list."""
    blocks = Blocks.join(parts)
    parts.clear()
    order = np.argsort(place_keys(blocks.owners, blocks.positions), kind="stable")
    return blocks.take(order[np.count_nonzero(blocks.table.slots, axis=1)[order] > 0])


def _name_blocks(draft: Draft, base: Reader | None, blocks: Blocks) -> Array:
    slots = blocks.table.slots
    names = np.zeros(len(slots), NAME_TYPE)
    same = np.zeros(len(slots), bool)
    if base:
        same = (slots == base.table.take(blocks.sources).slots).all(axis=1)
        names[same] = base.manifest.names[blocks.sources[same]]
    octets = names.view(np.uint8).reshape(-1, NAME_BYTES)
    changed = np.flatnonzero(~same)
    for rows in batches(changed, np.count_nonzero(slots, axis=1)[changed], READ_PAGES, READ_PAGES):
        present = slots[rows] != 0
        digests = hash_blocks(draft.file.read(slots[rows][present]), present.sum(axis=1))
        octets[rows, :DIGEST_BYTES] = np.frombuffer(b"".join(digests), np.uint8).reshape(-1, DIGEST_BYTES)
        octets[rows, DIGEST_BYTES:] = to_masks(present).view(np.uint8).reshape(-1, 2)
    return names


def _estimate_size(new: Reader) -> int:
    size = len(codec.compress(new.manifest.encoded))
    page_stops = np.cumsum(new.manifest.page_counts)
    if len(page_stops):
        spots = np.linspace(0, page_stops[-1] - 1, _SAMPLE_BLOCKS)
        rows = np.unique(np.searchsorted(page_stops, spots, side="right"))
        if page_stops[-1] <= _SAMPLE_BLOCKS * BLOCK_PAGES:
            rows = np.arange(len(page_stops))
        sample = new.read(rows)
        size += len(codec.compress(sample.reshape(-1).data)) * int(page_stops[-1]) // len(sample)
    return size


def _write_delta(shelf: JobShelf, draft: Draft, new: Reader, base: Reader, sources: Array) -> int:
    """Returns its size on the wire."""
    writer = DeltaWriter(draft, shelf.delta_path(new.manifest.checkpoint))
    wire_bytes = disk_bytes = 0
    for frame in codec.DeltaEncoder(new, base, sources).frames():
        writer.add(frame)
        size = len(messages.encode(frame))
        present, sent = new.manifest.page_counts[frame.rows], to_flags(np.array(frame.sent)).sum(axis=1)
        rehomed = gets_new_home(base.table.take(np.array(frame.sources)).homes, present, sent)
        wire_bytes += size
        disk_bytes += int(np.where(rehomed, present, sent).sum()) * PAGE + (
            0 if frame.stands_alone else size + 32
        )
    manifest = codec.compress(new.manifest.encoded, base.manifest.encoded)
    offer = messages.Offer(base.manifest.checkpoint, manifest, disk_bytes + len(manifest) + PAGE)
    writer.finish(offer)
    return wire_bytes + len(messages.encode(offer))
