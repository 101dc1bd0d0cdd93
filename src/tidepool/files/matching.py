"""Matches a pattern of results in a listed tree. Each step visits a path once, however its links loop."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from fnmatch import fnmatchcase
from typing import NamedTuple

from tidepool.files.bundle import parent_of
from tidepool.files.links import MAX_HOPS, Links
from tidepool.model import globs
from tidepool.model.job_paths import SCRATCH

_ANY_DEPTH = "**"


IsGiven = Callable[[bytes], bool]  # whether the job had that absolute path to read


class Matches(NamedTuple):
    paths: set[bytes]
    passed: set[bytes]  # the links and directories by which the pattern got to them
    named: set[bytes]  # the paths without what folders bring


class Matcher:
    def __init__(self, links: Links, everything: Collection[bytes]) -> None:
        self._links = links
        self._children = children_of(everything)

    def match(self, pattern: str) -> Matches:
        """As in a shell, any step but `**` passes through a link to a directory."""
        if pattern.startswith("/"):
            return Matches(set(), set(), set())
        steps = [step for step in pattern.split("/") if step not in ("", ".")]
        while steps and steps[-1] == _ANY_DEPTH:
            steps.pop()  # a directory brings its contents anyway
        here, began = {b""}, Counter[bytes]()  # a bit for each step that began in that folder
        for number, step in enumerate(steps):
            folders = here & self._children.keys()
            began.update(dict.fromkeys(folders, 1 << number))
            if step == _ANY_DEPTH:
                here = self._with_contents(folders)
            else:
                here = {to for _, to, _ in self._moves(steps, number, folders)}
        return Matches(self._with_contents(here), self._passed(steps, began, here), here)

    def _passed(self, steps: list[str], began: Mapping[bytes, int], ends: set[bytes]) -> set[bytes]:
        """Goes back over the steps, since a link that leads to no match is no result."""
        passed: set[bytes] = set()
        for number, step in reversed(list(enumerate(steps))):
            if step == _ANY_DEPTH:
                ends = with_parents(ends)
                continue
            folders, starts = (folder for folder, bits in began.items() if bits >> number & 1), set()
            for folder, to, way in self._moves(steps, number, folders):
                if to in ends:
                    starts.add(folder)
                    passed.update(way)
            ends = starts
        return passed

    def _moves(
        self, steps: list[str], number: int, folders: Iterable[bytes]
    ) -> Iterator[tuple[bytes, bytes, Iterable[bytes]]]:
        """From where, to where, and by what links. A link that matches the last step is itself the match."""
        step, glob, is_last = steps[number], globs.plain(steps[number]), number == len(steps) - 1
        for folder in folders:
            for path in self._children[folder]:
                name = path.rpartition(b"/")[2].decode(errors="surrogateescape")  # whatever the host's locale
                if name != step and not fnmatchcase(name, glob):
                    continue
                if is_last or not self._links.is_link(path):
                    yield folder, path, ()
                elif number < MAX_HOPS and (way := self._links.way_from(path)).inside is not None:
                    yield folder, way.inside, way.passed

    def _with_contents(self, paths: set[bytes]) -> set[bytes]:
        found, waiting = set(paths), list(paths)
        while waiting:
            new = [path for path in self._children.get(waiting.pop(), ()) if path not in found]
            found.update(new)
            waiting += new
        return found


def choose(
    links: Links, everything: Collection[bytes], patterns: Sequence[str], is_given: IsGiven = bool
) -> tuple[set[bytes], set[bytes], tuple[str, ...]]:
    """What matches, what lies behind its links, and the patterns that are missing."""
    matcher = Matcher(links, everything if patterns else {})
    matches = {pattern: matcher.match(pattern) for pattern in patterns}
    chosen = {path for each in matches.values() for path in each.paths if path}
    behind, dangling = behind_links(links, everything, chosen, is_given)
    behind.update(*(each.passed for each in matches.values()))
    missing = (pattern for pattern, each in matches.items() if not each.paths or dangling & each.named)
    return chosen, behind, tuple(missing)


def behind_links(
    links: Links, everything: Collection[bytes], chosen: set[bytes], is_given: IsGiven = bool
) -> tuple[set[bytes], set[bytes]]:
    """All that the chosen links lead to in the directory, and those links that lead to scratch or nowhere."""
    waiting = sorted(path for path in chosen if links.is_link(path))
    children = children_of(everything if waiting else ())
    passed, reached, dangling = set(), set(), set()
    for path in waiting:
        if path in reached:
            continue
        reached.add(path)
        waiting += children.get(path, ())
        if path and links.is_link(path):
            way = links.way_from(path)
            passed.update(way.passed)
            if way.inside is not None:
                waiting.append(way.inside)
            elif way.leaves_for(*SCRATCH) or not (way.outside and is_given(way.outside)):
                dangling.add(path)
    return (passed | reached) - {b""}, dangling


def children_of(paths: Iterable[bytes]) -> dict[bytes, list[bytes]]:
    children = defaultdict(list)
    for path in paths:
        children[parent_of(path)].append(path)
    return children


def with_parents(paths: set[bytes]) -> set[bytes]:
    found = set(paths)
    for path in paths:
        while path and (path := parent_of(path)) not in found:
            found.add(path)
    return found
