"""Choosing a job's results from its directory, once nothing runs there."""

import os
import stat
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from tidepool.files import tree
from tidepool.files.bundle import PERMISSIONS, Entry, Kind
from tidepool.files.cursor import Cursor, Place
from tidepool.files.linked_results import stays_bare
from tidepool.files.links import Links, is_link
from tidepool.files.matching import IsGiven, Matcher, behind_links, choose, with_parents
from tidepool.files.pack import Packed, pack
from tidepool.files.tree import Found
from tidepool.model.job_paths import WORK


class Results(NamedTuple):
    packed: Packed
    missing: tuple[str, ...]  # the patterns that matched nothing, or a link that will lead nowhere


def pack_results(
    directory: Path,
    patterns: Sequence[str] = (),
    inputs: Iterable[Entry] = (),
    is_given: IsGiven = bool,
    place_of: Callable[[bytes], Place | None] = lambda _: None,
    work: str = WORK,
) -> Results:
    """Pack what the patterns match, a directory with its contents, and what their links lead to.

    With no patterns, or if one is missing, that includes every file that was made or changed.
    `place_of` finds a path of the job's data or software on this machine. `work` is where the job saw it all.
    """
    with Cursor(force=True) as cursor:
        everything = {found.place.path: found for found in tree.walk(cursor, directory)}
        links = Links.on_disk(cursor, everything, work.encode())
        chosen, behind, missing = choose(links, everything, patterns, is_given)
        linked = dict(_linked_to(cursor, links, everything, patterns, place_of))
        if missing or not patterns:
            before = _by_path(inputs)
            chosen.update(
                [
                    path
                    for path, found in everything.items()
                    if path not in chosen and not _is_as_given(cursor, found, before.get(path))
                ]
            )
            behind |= behind_links(links, everything, chosen)[0]
        chosen |= behind
        targets = {
            path: links.relative_target(path)
            for path in chosen
            if is_link(everything[path]) and path not in linked
        }
    everything, chosen = everything | linked, with_parents(chosen | linked.keys()) - {b""}
    return Results(pack({path: everything[path] for path in chosen}, force=True, targets=targets), missing)


def _linked_to(
    cursor: Cursor,
    links: Links,
    everything: dict[bytes, Found],
    patterns: Sequence[str],
    place_of: Callable[[bytes], Place | None],
) -> Iterator[tuple[bytes, Found]]:
    """What stands for declared links that would dangle."""
    matcher = Matcher(links, everything if patterns and any(map(is_link, everything.values())) else {})
    for pattern in patterns:
        named = matcher.match(pattern).named - {b""}
        ways = {path: links.way_from(path).outside for path in filter(links.is_link, named)}
        places = {path: place for path, outside in ways.items() if outside and (place := place_of(outside))}
        for path, place in places.items():
            with tree.reading(place):
                status = (top := place.root / os.fsdecode(place.path)).lstat()
            is_folder, link, target = stat.S_ISDIR(status.st_mode), os.fsdecode(path), os.fsdecode(ways[path])
            if not stays_bare(pattern, len(places) < len(named), link, target, is_folder):
                yield path, Found(place, status)
                if is_folder:
                    yield from ((path + b"/" + each.place.path, each) for each in tree.walk(cursor, top))


def missing_results(
    directory: Path, patterns: Sequence[str], is_given: IsGiven = bool, work: str = WORK
) -> tuple[str, ...]:
    with Cursor(force=True) as cursor:
        everything = {found.place.path: found for found in tree.walk(cursor, directory)}
        return choose(Links.on_disk(cursor, everything, work.encode()), everything, patterns, is_given)[2]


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
