"""Matches a pattern of results in a listed tree. Each step visits a path once, however its links loop."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from fnmatch import fnmatchcase
from typing import NamedTuple

from tidepool.files.bundle import parent_of
from tidepool.files.links import MAX_HOPS, Links, is_link
from tidepool.files.tree import Found
from tidepool.model import globs

_ANY_DEPTH = "**"


class Matches(NamedTuple):
    paths: set[bytes]
    passed: set[bytes]  # the links and directories by which the pattern got to them


class Matcher:
    def __init__(self, links: Links, everything: Mapping[bytes, Found]) -> None:
        self._links = links
        self._everything = everything
        self._children = children_of(everything)

    def match(self, pattern: str) -> Matches:
        """As in a shell, any step but `**` passes through a link to a directory."""
        if pattern.startswith("/"):
            return Matches(set(), set())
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
        return Matches(self._with_contents(here), self._passed(steps, began, here))

    def _passed(self, steps: list[str], began: Mapping[bytes, int], ends: set[bytes]) -> set[bytes]:
        """Goes back over the steps, since a link that leads to no match is no result."""
        passed: set[bytes] = set()
        for number, step in reversed(list(enumerate(steps))):
            if step == _ANY_DEPTH:
                ends = _with_parents(ends)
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
                if is_last or not is_link(self._everything[path]):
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


def children_of(paths: Iterable[bytes]) -> dict[bytes, list[bytes]]:
    children = defaultdict(list)
    for path in paths:
        children[parent_of(path)].append(path)
    return children


def _with_parents(paths: set[bytes]) -> set[bytes]:
    found = set(paths)
    for path in paths:
        while path and (path := parent_of(path)) not in found:
            found.add(path)
    return found
