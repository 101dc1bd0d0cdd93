"""Choosing a job's results from its directory, once nothing runs there."""

import stat
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from tidepool.files import tree
from tidepool.files.bundle import PERMISSIONS, Entry, Kind, parent_of
from tidepool.files.cursor import Cursor
from tidepool.files.links import Links, is_link
from tidepool.files.matching import Matcher, children_of
from tidepool.files.pack import Packed, pack
from tidepool.files.tree import Found
from tidepool.model.job_paths import SCRATCH, WORK


class Results(NamedTuple):
    packed: Packed
    missing: tuple[str, ...]  # the patterns that matched nothing, or only links that will lead nowhere


def pack_results(directory: Path, patterns: Sequence[str] = (), inputs: Iterable[Entry] = ()) -> Results:
    """Pack what the patterns match, a directory with its contents, and what their links lead to.

    With no patterns, or if one is missing, that includes every file that was made or changed.
    """
    with Cursor(force=True) as cursor:
        everything = {found.place.path: found for found in tree.walk(cursor, directory)}
        links = Links(cursor, everything, WORK.encode())
        chosen, behind, missing = _choose(links, everything, patterns)
        if missing or not patterns:
            before = _by_path(inputs)
            chosen.update(
                [
                    path
                    for path, found in everything.items()
                    if path not in chosen and not _is_as_given(cursor, found, before.get(path))
                ]
            )
            behind |= _behind_links(links, everything, chosen)[0]
        chosen |= behind
        targets = {path: links.relative_target(path) for path in chosen if is_link(everything[path])}
    for path in list(chosen):
        while (path := parent_of(path)) and path not in chosen:
            chosen.add(path)
    return Results(pack({path: everything[path] for path in chosen}, force=True, targets=targets), missing)


def missing_results(directory: Path, patterns: Sequence[str]) -> tuple[str, ...]:
    with Cursor(force=True) as cursor:
        everything = {found.place.path: found for found in tree.walk(cursor, directory)}
        return _choose(Links(cursor, everything, WORK.encode()), everything, patterns)[2]


def _choose(
    links: Links, everything: Mapping[bytes, Found], patterns: Sequence[str]
) -> tuple[set[bytes], set[bytes], tuple[str, ...]]:
    """What matches, what lies behind its links, and the patterns that are missing."""
    matcher = Matcher(links, everything if patterns else {})
    matches = {pattern: matcher.match(pattern) for pattern in patterns}
    chosen = {path for each in matches.values() for path in each.paths if path}
    behind, dangling = _behind_links(links, everything, chosen)
    behind.update(*(each.passed for each in matches.values()))
    return chosen, behind, tuple(pattern for pattern, each in matches.items() if dangling >= each.paths)


def _behind_links(
    links: Links, everything: Mapping[bytes, Found], chosen: set[bytes]
) -> tuple[set[bytes], set[bytes]]:
    """All that the chosen links lead to in the directory, and those links that lead to scratch or nowhere."""
    waiting = sorted(path for path in chosen if is_link(everything[path]))
    children = children_of(everything if waiting else ())
    passed, reached, dangling = set(), set(), set()
    for path in waiting:
        if path in reached:
            continue
        reached.add(path)
        waiting += children.get(path, ())
        if path and is_link(everything[path]):
            way = links.way_from(path)
            passed.update(way.passed)
            if way.inside is not None:
                waiting.append(way.inside)
            elif way.leaves_for(*SCRATCH) or not way.outside:
                dangling.add(path)
    return (passed | reached) - {b""}, dangling


def _by_path(inputs: Iterable[Entry]) -> dict[bytes, Entry]:
    entries: dict[bytes, Entry] = {}
    for entry in inputs:
        entries[entry.path] = entries[entry.target] if entry.kind is Kind.HARD_LINK else entry
    return entries


def _is_as_given(cursor: Cursor, found: Found, given: Entry | None) -> bool:
    place, status = found
    if given is None:
        return False
    if stat.S_ISDIR(status.st_mode):
        return given.kind is Kind.DIRECTORY
    with tree.reading(place):
        if stat.S_ISLNK(status.st_mode):
            return given.kind is Kind.SYMLINK and cursor.link_target(place) == given.target
        seen = (Kind.FILE, status.st_size, status.st_mtime_ns, status.st_mode & PERMISSIONS)
        if seen != (given.kind, given.size, given.mtime_ns, given.mode):
            return False
        # Equal times prove nothing: a job can put them back, and a write through mmap need not move them.
        with cursor.file(place) as descriptor:
            return tree.scan(descriptor).is_that_of(given)
