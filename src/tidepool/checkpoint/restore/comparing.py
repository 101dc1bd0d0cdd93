"""Whether a bundle is the version that it was made from. Its files lay on a disk in between."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator

from blake3 import blake3

from tidepool.checkpoint.disk.version import Reader
from tidepool.checkpoint.tables.arrays import PAGE, Array, np
from tidepool.checkpoint.tables.entries import Entry, Kind
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.files import bundle

_SECOND = 10**9
_KEPT_TIMES = range(2**31 * _SECOND)  # by every file system, to the second


def is_same(packed: list[bundle.Entry], reader: Reader) -> bool:
    names, by_path = defaultdict[bytes, set[bytes]](set), {each.path: each for each in packed}
    for each in packed:
        names[each.target if each.kind is bundle.Kind.HARD_LINK else each.path].add(each.path)
    found = {frozenset(paths): by_path[first] for first, paths in names.items()}
    for paths, entry, row in _files(reader.manifest):
        its = found.pop(frozenset(paths), None)
        if not (its and _is_described_alike(its, entry)):
            return False
        if entry.kind is Kind.FILE and not _has_content(its, reader, np.arange(row, row + entry.rows)):
            return False
    return not found


def _files(manifest: Manifest) -> list[tuple[list[bytes], Entry, int]]:
    """Each with all its names, and its first row."""
    files: dict[int, tuple[list[bytes], Entry, int]] = {}
    trail: list[bytes] = []
    row = 0
    for index, entry in enumerate(manifest.entries):
        trail[entry.depth :] = [entry.name]
        if entry.kind is Kind.HARD_LINK:
            files[entry.same_as][0].append(b"/".join(trail[1:]))
        elif index:
            files[index] = [b"/".join(trail[1:])], entry, row
        row += entry.rows
    return list(files.values())


def _is_described_alike(its: bundle.Entry, entry: Entry) -> bool:
    return (
        (its.kind.name, its.target) == (entry.kind.name, entry.target)
        and (entry.kind is not Kind.FILE or its.size == entry.size)
        and (entry.kind is Kind.SYMLINK or its.mode == entry.mode)
        and (entry.mtime_ns not in _KEPT_TIMES or its.mtime_ns // _SECOND == entry.mtime_ns // _SECOND)
    )


def _has_content(its: bundle.Entry, reader: Reader, rows: Array) -> bool:
    """Both leave out pages of zeros, but a bundle may keep a short last one."""
    hasher, pages = blake3(), _pages(reader, rows)
    place, page = next(pages, (-1, b""))
    for start, length in its.extents:
        for offset in range(start, start + length, PAGE):
            hasher.update((page if offset == place else bytes(PAGE))[: start + length - offset])
            if offset == place:
                place, page = next(pages, (-1, b""))
    return place < 0 and hasher.digest() == its.content_hash


def _pages(reader: Reader, rows: Array) -> Iterator[tuple[int, bytes]]:
    for some in reader.batches(rows):
        places, pages = reader.manifest.page_places(some), reader.read(some)
        for at in np.flatnonzero(pages.any(axis=1)):
            yield int(places[at]) * PAGE, pages[at].tobytes()
