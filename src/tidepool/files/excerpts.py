"""Putting a job's inputs together from parts of several bundles."""

import posixpath
from collections.abc import Iterable, Iterator
from itertools import islice

from blake3 import blake3

from tidepool.files.bundle import MAX_ENTRIES, Entry, Kind, is_safe_path, parent_of, shown
from tidepool.files.items import Item, links_in
from tidepool.files.links import MAX_HOPS, Links
from tidepool.files.matching import children_of, with_parents
from tidepool.files.pack import IMPLIED_DIRECTORY_MODE
from tidepool.files.sources import clash
from tidepool.files.tree import too_large
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import CONTENTS, Excerpt


def entry_name(path: str) -> str:
    """In the bundle of an excerpt, for one value of its path."""
    return blake3(path.encode()).hexdigest(12)


class Tree:
    def __init__(self, items: list[Item]) -> None:
        self.items = items
        self._items = {item.path: item for item in items}
        self._children = children_of(self._items)

    def only(self, names: Iterable[bytes]) -> list[Item]:
        """What is at or below those names, or everything if there are none."""
        kept = set(names)
        return [each for each in self.items if each.path.partition(b"/")[0] in kept] if kept else self.items

    def excerpt(self, wanted: Excerpt) -> list[Item]:
        """At the paths that the job has them. As with any input, a link that would break becomes a copy."""
        links = links_in(self._items)
        top = links.way_to(wanted.path.encode() if wanted.job else entry_name(wanted.path).encode()).inside
        name = b"" if wanted.lands_as == CONTENTS else posixpath.normpath(wanted.lands_as.encode())
        if top is None or (top and not name and self._items[top].entry.kind is not Kind.DIRECTORY):
            where = f"among the results of {wanted.job}" if wanted.job else "among its inputs"
            raise TidepoolError(Code.INVALID, f"{wanted.path[:200]!r} is not {where}")
        return list(islice(self._copy(links, top, name, ()), MAX_ENTRIES + 1))

    def _copy(self, links: Links, top: bytes, name: bytes, trail: tuple[bytes, ...]) -> Iterator[Item]:
        waiting = [(top, name)]
        while waiting:
            path, new_path = waiting.pop()
            if path and links.is_link(path) and len(trail) < MAX_HOPS:
                way = links.way_from(path)
                target = way.inside
                is_loop = target is not None and any(_is_within(each, target) for each in (*trail, path))
                if target is not None and not is_loop and not _stays_below(top, way.passed, target):
                    yield from self._copy(links, target, new_path, (*trail, path))
                    continue
            if path and new_path:
                yield self._items[path].at(new_path)
            for child in reversed(self._children.get(path, ())):
                waiting.append((child, posixpath.join(new_path, child.rpartition(b"/")[2])))


def _is_within(path: bytes, folder: bytes) -> bool:
    return not folder or (path + b"/").startswith(folder + b"/")


def _stays_below(top: bytes, passed: list[bytes], target: bytes) -> bool:
    return _is_within(target, top) and all(each != top and _is_within(each, top) for each in passed)


def merged(inputs: list[Item], excerpts: Iterable[tuple[Excerpt, list[Item]]]) -> list[Item]:
    """Each after its directory."""
    laid = {item.path: item for item in inputs}
    for excerpt, items in excerpts:
        clashing = {
            item.path
            for item in items
            if (old := laid.get(item.path)) and not old.entry.kind is item.entry.kind is Kind.DIRECTORY
        }
        if excerpt.replaces:
            gone = clashing | {item.path for item in items[:1] if excerpt.lands_as != CONTENTS}
            laid = {path: item for path, item in laid.items() if gone.isdisjoint(with_parents({path}))}
        for item in items:
            if not is_safe_path(item.path):
                raise TidepoolError(
                    Code.INVALID, f"{shown(item.path)} is not a path inside the job's directory"
                )
            _make_way(laid, item)
            if laid.setdefault(item.path, item).entry != item.entry and item.path in clashing:
                raise clash(item.path)
        if len(laid) > MAX_ENTRIES:
            raise too_large(f"there are more than {MAX_ENTRIES:,} inputs")
    return list(laid.values())


def _make_way(laid: dict[bytes, Item], item: Item) -> None:
    for folder in sorted(with_parents({parent_of(item.path)}) - {b""}):
        implied = Item(Entry(folder, Kind.DIRECTORY, IMPLIED_DIRECTORY_MODE, item.entry.mtime_ns))
        if laid.setdefault(folder, implied).entry.kind is not Kind.DIRECTORY:
            raise clash(folder)
