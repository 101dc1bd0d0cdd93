"""Which of a user's files go into a bundle of inputs or software.

A source that is itself a link is followed, since its owner named it. A link inside one stays a link if the
job will find the same thing through it. Otherwise what it leads to takes its place, and if that lies outside
all that was named, a warning says so before anything is sent.
"""

import logging
import os
import stat
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from tidepool.files import tree
from tidepool.files.bundle import MAX_ENTRIES, is_safe_path, shown
from tidepool.files.cursor import Cursor, Place
from tidepool.files.links import MAX_HOPS, Links, Way, is_link
from tidepool.files.system import disk
from tidepool.files.tree import Found, reading, too_large
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job_paths import SCRATCH, SOFTWARE

MAX_NESTED_COPIES = 500  # links within links can double the files at each step
NAMED_LINKS = 10

log = logging.getLogger(__name__)


class _Sent(NamedTuple):
    """A file or folder of this machine, and where the job has it."""

    path: bytes
    device: int
    inode: int

    @classmethod
    def of(cls, path: bytes, status: os.stat_result) -> "_Sent":
        return cls(path, status.st_dev, status.st_ino)


class _Outside:
    """Decides about the links that lead out of all that the user named, and tells her of them."""

    def __init__(self, sources: Iterable[Path], is_software: bool) -> None:
        self._sources, self._is_software = list(sources), is_software
        self._sent: dict[Path, Path] = {}
        self._withheld: dict[Path, Path] = {}

    @cached_property
    def _named(self) -> set[Path]:
        return {source.resolve() for source in self._sources}

    def admits(self, link: Path, target: Path) -> bool:
        if self._is_named(target):
            return True
        # Such a link, as `var/run -> /run`, is about the machine that the software will run on.
        is_withheld = link.readlink().is_absolute() and (
            (self._is_software and target.is_dir())
            or any(_is_system_root(folder) for folder in link.parents if self._is_named(folder))
        )
        (self._withheld if is_withheld else self._sent)[link] = target
        return not is_withheld

    def _is_named(self, path: Path) -> bool:
        return not self._named.isdisjoint((path, *path.parents))

    def report(self) -> None:
        for links, fate in (
            (self._sent, "A copy of that is sent too."),
            (self._withheld, "Only the link is sent. If the job needs what it leads to, copy that in."),
        ):
            for link, target in list(links.items())[:NAMED_LINKS]:
                log.warning(
                    "The link %r leads to %r, outside what you named. %s", str(link), str(target), fate
                )
            if others := list(links.values())[NAMED_LINKS:]:
                log.warning("So do %d more, all within %r.", len(others), os.path.commonpath(others))


def _is_system_root(folder: Path) -> bool:
    return (folder / "etc").is_dir() and (folder / "usr").is_dir()


def gather(
    sources: Iterable[tuple[str, Path]],
    amend: Callable[[dict[bytes, Found]], None] | None = None,
    *,
    is_software: bool = False,
) -> dict[bytes, Found]:
    """`amend` may put other files in the place of some, before any link is followed."""
    sources = list(sources)
    outside = _Outside((source for _, source in sources), is_software)
    chosen: dict[bytes, Found] = {}
    sent: set[_Sent] = set()
    renamed: set[bytes] = set()  # so the job may know them by yet another name, as it does its data
    with Cursor() as cursor:
        for name, source in sources:
            for path, found in _expand(cursor, name, source):
                sent.add(_Sent.of(path, found.status))
                earlier = chosen.setdefault(path, found)
                if not (os.path.samestat(earlier.status, found.status) or _both_directories(earlier, found)):
                    raise clash(path)
            if name in ("", "."):
                sent.add(_Sent.of(b"", source.stat()))
            elif name != source.name:
                renamed.add(os.fsencode(name))
        if amend:
            amend(chosen)
        _replace_outward_links(cursor, chosen, sent, renamed, outside)
    outside.report()
    return chosen


def _replace_outward_links(
    cursor: Cursor, chosen: dict[bytes, Found], sent: set[_Sent], renamed: set[bytes], outside: _Outside
) -> None:
    links = Links.on_disk(cursor, chosen)
    # Each with where the links lie that led to it, to notice a loop.
    waiting: list[tuple[bytes, tuple[Path, ...]]] = [
        (path, ())
        for path, found in chosen.items()
        if is_link(found) and _Sent.of(path, found.status) in sent
    ]
    copies: Counter[Path] = Counter()
    unjudged, put_off = {path for path, _ in waiting}, Counter[bytes]()
    for path, trail in waiting:
        unjudged.discard(path)
        link = chosen[path].place.root / os.fsdecode(chosen[path].place.path)
        way = links.way_from(path)
        if _works_in_every_job(way):
            continue
        if not (os.path.isfile(link) or os.path.isdir(link)):  # the job lacks nothing that is here
            continue
        if not unjudged.isdisjoint(way.passed) and put_off[path] < MAX_HOPS:  # it may work once those do
            waiting.append((path, trail))
            unjudged.add(path)
            put_off[path] += 1
            continue
        # ".." may lead elsewhere in the job than it does here, so a name proves nothing.
        if way.inside is not None and renamed.isdisjoint(way.passed) and _is_sent_as(link, way.inside, sent):
            continue
        target = link.resolve()
        if not outside.admits(link, target):
            continue
        if any(passed.is_relative_to(target) for passed in (*trail, link)):
            raise _bad_link(link, "a folder that holds it. Remove the link, or name the files one by one.")
        copies[target] += len(trail) > 1
        if copies[target] > MAX_NESTED_COPIES:
            raise too_large(f"links within links lead to {str(target)!r} over {MAX_NESTED_COPIES:,} times")
        for folder in target.parents:
            if not link.is_relative_to(folder):
                require_shared(link, folder, folder.stat())
        for inner, found in _expand(cursor, os.fsdecode(path), link):
            if stat.S_ISREG(found.status.st_mode) or stat.S_ISDIR(found.status.st_mode):
                require_shared(link, found.place.root / os.fsdecode(found.place.path), found.status)
            chosen[inner] = found
            sent.add(_Sent.of(inner, found.status))
            if is_link(found):
                waiting.append((inner, (*trail, link)))
                unjudged.add(inner)
        if len(chosen) > MAX_ENTRIES:
            raise too_large(f"with what the link {str(link)!r} leads to, there are over {MAX_ENTRIES:,}")


def _works_in_every_job(way: Way) -> bool:
    if way.leaves_for(*SCRATCH):
        return os.fsdecode(way.outside) in SCRATCH  # a job's own is empty
    return way.leaves_for(*SOFTWARE, "/dev", "/proc")


def require_shared(link: Path, path: Path, status: os.stat_result) -> None:
    """A link that came in an archive, or among a job's results, must not give away a key."""
    shared = stat.S_IXGRP | stat.S_IXOTH if stat.S_ISDIR(status.st_mode) else stat.S_IRGRP | stat.S_IROTH
    if not status.st_mode & shared:
        raise _bad_link(link, f"{str(path)!r}, which only its owner may read. To send it, copy it in.")


def _is_sent_as(link: Path, path: bytes, sent: set[_Sent]) -> bool:
    """Whether the job has at that path what the link leads to here. Its top folder may be sent piecemeal."""
    if _Sent.of(path, link.stat()) in sent:
        return True
    with suppress(OSError):
        return not path and all(
            _Sent.of(os.fsencode(each.name), each.stat()) in sent for each in link.iterdir()
        )
    return False


def _bad_link(link: Path, leads_to: str) -> TidepoolError:
    return TidepoolError(Code.INVALID, f"The link {str(link)!r} leads to {leads_to}")


def _expand(cursor: Cursor, name: str, source: Path) -> Iterator[tuple[bytes, Found]]:
    real = Path(os.path.realpath(source))
    place = Place(real.parent, os.fsencode(real.name))
    with reading(place):
        status = disk.stat(os.fsencode(real))
    if not (stat.S_ISDIR(status.st_mode) or stat.S_ISREG(status.st_mode)):
        raise TidepoolError(Code.INVALID, f"The input {str(source)!r} must be a file or a directory.")
    prefix = b""
    if name not in ("", ".") or not stat.S_ISDIR(status.st_mode):
        yield _checked(os.fsencode(name)), Found(place, status)
        prefix = os.fsencode(name) + b"/"
    if stat.S_ISDIR(status.st_mode):
        for found in tree.walk(cursor, real):
            yield _checked(prefix + found.place.path), found


def _checked(path: bytes) -> bytes:
    if not is_safe_path(path):
        raise TidepoolError(Code.INVALID, f"{shown(path)} is not a plain path inside the job's directory.")
    return path


def _both_directories(one: Found, other: Found) -> bool:
    return stat.S_ISDIR(one.status.st_mode) and stat.S_ISDIR(other.status.st_mode)


def clash(path: bytes) -> TidepoolError:
    return TidepoolError(Code.INVALID, f"Two different inputs would both be {shown(path)}. Rename one.")
