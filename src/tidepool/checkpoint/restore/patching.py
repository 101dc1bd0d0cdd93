"""Works out and writes what turns one version's large files into another's. `standby` keeps the files."""

from __future__ import annotations

import os
from dataclasses import dataclass

from tidepool.checkpoint.disk.heap import punch_hole, write_pages
from tidepool.checkpoint.tables.arrays import (
    BLOCK,
    BLOCK_PAGES,
    PAGE,
    Array,
    block_pages,
    consecutive_runs,
    find,
    np,
)
from tidepool.checkpoint.tables.entries import Kind
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.tables.spill import spans

LARGE_FILE_BYTES = 256 * 1024  # for a smaller one, making the file costs more than reading its content


@dataclass
class LargeFile:
    """One large file of a version."""

    entry: int
    path: int  # a hash of it
    size: int
    rows: range


def large_files(manifest: Manifest) -> list[LargeFile]:
    files, row = [], 0
    paths: list[int] = []
    for index, entry in enumerate(manifest.entries):
        paths[entry.depth :] = [hash((paths[entry.depth - 1], entry.name)) if entry.depth else 0]
        if entry.kind is Kind.FILE and entry.size >= LARGE_FILE_BYTES:
            files.append(LargeFile(index, paths[-1], entry.size, range(row, row + entry.rows)))
        row += entry.rows
    return files


def pair(
    files: list[LargeFile], formers: list[LargeFile]
) -> tuple[list[tuple[LargeFile, LargeFile | None]], list[LargeFile]]:
    """Each file with the one to make it from, by path or else by size, and the formers that are left over.

    A wrong guess only costs time.
    """
    unused = {former.entry: former for former in formers}
    by_path = {former.path: former.entry for former in formers}
    pairs = [(file, unused.pop(by_path.get(file.path, -1), None)) for file in files]
    left_over = sorted(unused.values(), key=lambda former: former.size)
    pairs.sort(key=lambda each: -each[0].size)
    return [(file, former or (left_over.pop() if left_over else None)) for file, former in pairs], left_over


def differences(
    new: Manifest, file: LargeFile, old: Manifest | None, former: LargeFile | None
) -> tuple[Array, Array]:
    """The rows that the former file does not have in place, and the positions that only it has."""
    rows = np.arange(file.rows.start, file.rows.stop)
    if not (old and former):
        return rows, np.zeros(0, "<u4")
    positions = new.positions[file.rows.start : file.rows.stop]
    old_positions = old.positions[former.rows.start : former.rows.stop]
    same = np.zeros(len(rows), bool)
    for part in spans(len(rows)):
        found = find(old_positions, positions[part])
        is_kept = found >= 0
        new_rows, old_rows = rows[part][is_kept], found[is_kept] + former.rows.start
        same[part][is_kept] = new.names[new_rows] == old.names[old_rows]
    if file.size != former.size:
        same &= positions != former.size // BLOCK  # its hash also covers what lay past the old end
    emptied = (find(positions, old_positions) < 0) & (old_positions < -(-file.size // BLOCK))
    return rows[~same], old_positions[emptied]


def read_blocks(descriptor: int, positions: Array) -> Array:
    """Sixteen pages for each. What lies past the end of the file is zeros."""
    blocks = np.zeros((len(positions), BLOCK_PAGES, PAGE), np.uint8)
    for start, stop in consecutive_runs(positions):
        os.preadv(descriptor, [blocks[start:stop].data], int(positions[start]) * BLOCK)
    return blocks


def write_blocks(descriptor: int, size: int, positions: Array, present: Array, pages: Array) -> int:
    """Makes those blocks have `pages` where `present` says, and holes elsewhere. Says how much it wrote."""
    if present.all():
        wanted = pages
    else:
        wanted = np.zeros((present.size, PAGE), np.uint8)
        wanted[present.reshape(-1)] = pages
    found = read_blocks(descriptor, positions).reshape(-1, PAGE)
    places = block_pages(positions.astype(np.int64)).reshape(-1)
    differs = (wanted.view(np.uint64) != found.view(np.uint64)).any(axis=1) & (places * PAGE < size)
    places, wanted, zeros = places[differs], wanted[differs], ~present.reshape(-1)[differs]
    write_pages(descriptor, size, places, wanted)
    for start, stop in consecutive_runs(holes := places[zeros]):  # zeros were written, as punching may fail
        punch_hole(descriptor, int(holes[start]) * PAGE, (stop - start) * PAGE)
    return len(places) * PAGE
