"""A bundle's entries, each with where its bytes lie, so that any of them can be unpacked without the rest."""

import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import lru_cache
from typing import TypeAlias

from msgspec import Struct
from msgspec.structs import replace

from tidepool.files.blobs import BlobSource
from tidepool.files.bundle import Entry, Kind, Part, read_index, read_manifest, read_part
from tidepool.files.links import Links
from tidepool.files.matching import choose, with_parents
from tidepool.model.spec import Bundle

# An entry's new path, or None to leave it out. Whatever is kept must keep its directories.
Rename: TypeAlias = Callable[[bytes], bytes | None]


class Span(Struct, frozen=True, gc=False):
    part: Part
    offset: int
    length: int


class Item(Struct, frozen=True, gc=False):
    entry: Entry  # never a hard link: each name of a file describes the file itself
    spans: tuple[Span, ...] = ()  # its extents' bytes, end to end
    inode: object = None  # the same for all the names of one file, if it has several

    @property
    def path(self) -> bytes:
        return self.entry.path

    def at(self, path: bytes) -> "Item":
        return replace(self, entry=replace(self.entry, path=path))


def read_items(bundle: Bundle, source: BlobSource) -> list[Item]:
    return items_of(read_index(bundle, source), read_manifest(bundle, source).data)


def items_of(index: list[Entry], data: Sequence[Part]) -> list[Item]:
    inodes = {entry.target: object() for entry in index if entry.kind is Kind.HARD_LINK}
    items: dict[bytes, Item] = {}
    number = offset = 0
    for entry in index:
        if entry.kind is Kind.HARD_LINK:
            items[entry.path] = items[entry.target].at(entry.path)
            continue
        spans, left = [], entry.data_bytes
        while left:
            spans.append(span := Span(data[number], offset, min(left, data[number].size - offset)))
            left, offset = left - span.length, offset + span.length
            if offset == span.part.size:
                number, offset = number + 1, 0
        items[entry.path] = Item(entry, tuple(spans), inodes.get(entry.path))
    return list(items.values())


def renamed(items: Iterable[Item], rename: Rename) -> list[Item]:
    return [item.at(path) for item in items if (path := rename(item.path)) is not None]


def inside(folder: str) -> Rename:
    prefix = os.fsencode(folder) + b"/"
    return lambda path: path.removeprefix(prefix) if path.startswith(prefix) else None


def with_relative_links(items: list[Item], home: str) -> list[Item]:
    """Those that lead into the tree by the name `home` then do so wherever it is put."""
    links = links_in({item.path: item for item in items}, home.encode())
    return [
        replace(item, entry=replace(item.entry, target=links.relative_target(item.path)))
        if item.entry.kind is Kind.SYMLINK
        else item
        for item in items
    ]


def span_reader(source: BlobSource) -> Callable[[Span], memoryview]:
    """It keeps the last part that it read."""
    content = lru_cache(1)(lambda part: memoryview(read_part(part, source)))
    return lambda span: content(span.part)[span.offset : span.offset + span.length]


def parts_of(items: Iterable[Item]) -> list[Part]:
    return list(dict.fromkeys(span.part for item in items for span in item.spans))


def links_in(items: Mapping[bytes, Item], home: bytes | None = None) -> Links:
    return Links(
        items, lambda path: entry.target if (entry := items[path].entry).kind is Kind.SYMLINK else None, home
    )


def matching(items: list[Item], patterns: Iterable[str]) -> list[Item]:
    """What the globs would choose as a job's `results`."""
    by_path = {item.path: item for item in items}
    chosen, behind, _ = choose(links_in(by_path), by_path, tuple(patterns))
    wanted = with_parents(chosen | behind)
    return [item for item in items if item.path in wanted]
