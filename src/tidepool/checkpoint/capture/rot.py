"""Notices a file whose content differs from one capture to the next, though nothing wrote to it.

Any write moves the change time, except a further one through a mapping that was there before.
"""

import errno
import time
from bisect import bisect_left
from collections.abc import Collection

from tidepool.checkpoint.tables.arrays import Array, np

SETTLED_NS = 10**9  # a write within a tick of the last may get the same time
_FILE = [("inode", "u8"), ("changed", "u8"), ("content", "u8")]


def name_words(names: Array) -> Array:
    """A number for each block's name, which is a row of bytes."""
    return np.ascontiguousarray(names[:, :8]).view("u8").reshape(-1)


class RotWatch:
    def __init__(self) -> None:
        self._known = np.zeros(0, _FILE)  # by inode
        self._mapped: Collection[int] = ()
        self._settled_at = 0

    def begin(self, mapped: Collection[int] | None) -> None:
        """In the pause, with the inodes that the job shares with its memory, if those are known."""
        self._mapped, self._settled_at = mapped or (), 0 if mapped is None else time.time_ns() - SETTLED_NS

    def content_if_unwritten(self, inode: int, changed: int) -> int | None:
        """After `begin`: the sum of its `name_words`, if that stamp says that a file is as it was."""
        at = bisect_left(self._known["inode"], np.uint64(inode))
        if self._settled_at and at < len(self._known) and self._known[at].item()[:2] == (inode, changed):
            return int(self._known[at]["content"])
        return None

    def check(self, statuses: Array, owners: Array, names: Array) -> None:
        """Given each block's name, and the index of its file's status."""
        files = np.zeros(len(statuses), _FILE)
        files["inode"], files["changed"] = statuses["inode"], statuses["changed"]
        np.add.at(files["content"], owners, name_words(names))
        files = np.sort(files[files["content"] != 0], order="inode")
        _, now, before = np.intersect1d(files["inode"], self._known["inode"], return_indices=True)
        new, old = files[now], self._known[before]
        if ((new["changed"] == old["changed"]) & (new["content"] != old["content"])).any():
            raise OSError(errno.EIO, "The host's disk has damaged one of the job's files")
        is_mapped = np.isin(files["inode"], np.array(list(self._mapped), "u8"))
        self._known, self._settled_at = files[(files["changed"] < self._settled_at) & ~is_mapped], 0
