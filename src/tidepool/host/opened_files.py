"""Which files of a folder anyone has opened. Rot in the others cannot have reached a job."""

import os
import struct
import weakref
from collections.abc import Iterable
from pathlib import Path

from tidepool import linux

_OPEN, _OVERFLOW = 0x20, 0x4000
_EVENT = struct.Struct("iI4xI")  # the watch, what happened, and the length of the name that follows


class OpenedFiles:
    """Once the kernel has refused a watch or dropped an event, every file counts as opened."""

    def __init__(self, top: Path, folders: Iterable[bytes]) -> None:
        self._paths: set[bytes] = set()
        self._is_known = True
        try:
            self._inotify = linux.inotify_init()
            self._close = weakref.finalize(self, os.close, self._inotify)
        except OSError:
            self._is_known = False
            return
        try:
            self._folders = {
                linux.inotify_add_watch(self._inotify, os.path.join(bytes(top), folder), _OPEN): folder
                for folder in (b"", *folders)
            }
        except OSError:
            self._give_up()

    def __contains__(self, path: bytes) -> bool:
        """As of the last `catch_up`."""
        return not self._is_known or path in self._paths

    def catch_up(self) -> None:
        while self._is_known:
            try:
                events, at = os.read(self._inotify, 1 << 16), 0
            except BlockingIOError:
                return
            while at < len(events):
                watch, what, length = _EVENT.unpack_from(events, at)
                at += _EVENT.size + length
                if what & _OVERFLOW:
                    self._give_up()
                else:
                    self._paths.add(
                        os.path.join(self._folders[watch], events[at - length : at].rstrip(b"\0"))
                    )

    def _give_up(self) -> None:
        self._is_known = False
        self._close()
