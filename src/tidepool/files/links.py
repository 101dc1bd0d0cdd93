"""Where a symbolic link leads within a listed tree. No link is followed on the disk."""

import stat
from collections.abc import Callable, Container, Mapping
from functools import cache
from posixpath import join, normpath, relpath
from typing import NamedTuple

from tidepool.files.bundle import MAX_ENTRIES, parent_of
from tidepool.files.cursor import Cursor, Place
from tidepool.files.tree import Found, reading, too_large

_ROOT = b"/"
MAX_HOPS = 40  # as in Linux
_MAX_STEPS = 40 * MAX_ENTRIES  # over all links, since a job can make each one take thousands


class Way(NamedTuple):
    """A link that leads nowhere ends neither inside the tree nor outside it."""

    passed: list[bytes]  # the links and directories without which it would not get there
    inside: bytes | None = None
    outside: bytes = b""  # an absolute path

    def leaves_for(self, *folders: str) -> bool:
        return any((self.outside + b"/").startswith(top.encode() + b"/") for top in folders)


class Links:
    """`read` gives the target of one of the `paths`, or None if it is no link.

    `home` is the folder that the tree's own links know it as, if there is one. It may be the root.
    """

    def __init__(
        self, paths: Container[bytes], read: Callable[[bytes], bytes | None], home: bytes | None = None
    ) -> None:
        self._paths, self._read, self._home = paths, read, home
        self._steps = 0

    @classmethod
    def on_disk(cls, cursor: Cursor, tree: Mapping[bytes, Found], home: bytes | None = None) -> "Links":
        @cache
        def target(place: Place) -> bytes:
            with reading(place):
                return cursor.link_target(place)

        return cls(tree, lambda path: target(tree[path].place) if is_link(tree[path]) else None, home)

    def is_link(self, path: bytes) -> bool:
        return self._read(path) is not None

    def way_from(self, link: bytes) -> Way:
        return self.way_to(link.rpartition(b"/")[2], parent_of(link))

    def way_to(self, relative_path: bytes, at: bytes = b"") -> Way:
        ahead, hops = relative_path.split(b"/")[::-1], 0
        passed: list[bytes] = []
        while ahead:
            name = ahead.pop()
            if name in (b"", b".") or (name == b".." and at == _ROOT):
                continue
            if at == _ROOT and self._home == _ROOT:
                at, ahead = b"", [*ahead, name]
            elif at == _ROOT:
                if _ROOT + name != self._home:
                    outside = normpath(_ROOT + b"/".join([name, *reversed(ahead)]))
                    if not (self._home and (outside + b"/").startswith(self._home + b"/")):
                        return Way(passed, outside=outside)
                    ahead = outside[len(self._home) :].split(b"/")[::-1]
                at = b""
            elif name == b".." and (at or self._home):
                if not at and self._home:
                    ahead += parent_of(self._home).split(b"/")[::-1]
                at = parent_of(at) if at else _ROOT
            else:
                path = at + b"/" + name if at else name
                if path not in self._paths and self._home == _ROOT:
                    return Way(passed, outside=normpath(_ROOT + b"/".join([path, *reversed(ahead)])))
                if path not in self._paths or hops > MAX_HOPS:
                    return Way(passed)
                passed.append(path)
                if not self.is_link(path):
                    at = path
                    continue
                target, hops = self._target(path), hops + 1
                if target.startswith(_ROOT):
                    at = _ROOT
                ahead += reversed(target.split(b"/"))
        return Way(passed, outside=_ROOT) if at == _ROOT else Way(passed, inside=at)

    def relative_target(self, link: bytes) -> bytes:
        """A target that leads to the same place in the tree wherever that is put, if the link leads there."""
        target, parent = self._target(link), parent_of(link)
        leaves = normpath(join(parent, target)).split(b"/")[0] in (b"", b"..")
        inside = self.way_from(link).inside if leaves else None
        return target if inside is None else relpath(_ROOT + inside, _ROOT + parent)

    def _target(self, link: bytes) -> bytes:
        target = self._read(link) or b""
        self._steps += 1 + target.count(b"/")
        if self._steps > _MAX_STEPS:
            raise too_large("their symbolic links take too long to follow")
        return target


def is_link(found: Found) -> bool:
    return stat.S_ISLNK(found.status.st_mode)
