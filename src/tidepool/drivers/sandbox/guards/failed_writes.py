"""Asks a file system whether its writes went through, and whether it still takes any. All of it blocks.

A write that fails on its way from the cache to the disk leaves zeros or older bytes, and its writer is not
told. The kernel notes it for the whole file system. `syncfs` reads that note, but first writes out all that
anyone has left in the cache. An empty `volatile` overlay reads it and writes nothing. See
journal/asking-the-disk.md.
"""

import errno
import logging
import os
import socket
import subprocess
import tempfile
import threading
from contextlib import suppress
from pathlib import Path

from tidepool import linux
from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.sandbox import bubblewrap

log = logging.getLogger(__name__)

MOUNT_SECONDS = 60.0
_AS_MOUNTER = ("--unshare-user", "--uid", "0", "--cap-add", "ALL", "--dev-bind", "/", "/")
# By fsopen, fsconfig and fsmount, so that it is mounted nowhere, and goes with its descriptor.
_MOUNT = """
import ctypes, os, socket
call = ctypes.CDLL(None).syscall
overlay = call(430, b"overlay", 0)
for name in b"lowerdir", b"upperdir", b"workdir":
    os.mkdir(name)
    call(431, overlay, 1, name, name, 0)
call(431, overlay, 0, b"userxattr", None, 0)
if not (call(431, overlay, 0, b"volatile", None, 0) or call(431, overlay, 6, None, None, 0)):
    top = os.open(".", os.O_RDONLY, dir_fd=call(432, overlay, 0, 0))
    socket.socket(fileno=0).sendmsg([b"."], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, ctypes.c_int(top))])
"""


class FailedWrites:
    """Of the file system that a folder of the agent's is on. Nothing says whose file it was."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._lock = threading.Lock()
        self._descriptor: int | None = None  # of the overlay, or failing that of the folder
        self._is_overlay = False
        self._count = 0

    def __del__(self) -> None:
        self._close()

    def count(self) -> int:
        """It is higher than at an earlier call if any write has failed since."""
        with self._lock:
            if self._descriptor is not None and self._has_failed(self._descriptor):
                self._count += 1
                self._close()
            if self._descriptor is None:
                self._open()
            return self._count

    def count_at_once(self) -> int:
        """Likewise, but it never waits for the disk, and so may learn nothing new."""
        if not self._lock.acquire(blocking=False):
            return self._count
        try:
            is_known = self._is_overlay and self._descriptor is not None
            return self._count + (is_known and self._has_failed(self._descriptor or 0))
        finally:
            self._lock.release()

    def refusal(self) -> OSError | None:
        """Of one more write, but for want of room. An ext4 that has turned read-only shows it only so."""
        try:
            with tempfile.TemporaryFile(buffering=0, dir=self._folder) as file:
                file.write(b".")
        except OSError as error:
            return None if error.errno in (errno.ENOSPC, errno.EDQUOT) else error
        return None

    def _has_failed(self, descriptor: int) -> bool:
        try:
            os.fsync(descriptor) if self._is_overlay else linux.syncfs(descriptor)
        except OSError:
            return True
        return False

    def _open(self) -> None:
        if (overlay := self._mount()) is None:
            folder = os.open(self._folder, os.O_RDONLY)
            with suppress(OSError):  # an earlier failure that nobody has asked for, which bars the mount
                linux.syncfs(folder)
            if (overlay := self._mount()) is None:
                log.info("There is no overlay on %s, so each save waits for all its writes", self._folder)
                self._descriptor, self._is_overlay = folder, False
                return
            os.close(folder)
        self._descriptor, self._is_overlay = overlay, True

    def _mount(self) -> int | None:
        wrapper = (bubblewrap.program(), *_AS_MOUNTER) if os.geteuid() else ()
        ours, theirs = socket.socketpair()
        with ours, theirs, suppress(OSError, subprocess.TimeoutExpired):
            place = Path(tempfile.mkdtemp(prefix="probe-", dir=self._folder))
            try:
                words = [*wrapper, bubblewrap.PYTHON, "-I", "-S", "-c", _MOUNT]
                subprocess.run(
                    words, stdin=theirs.fileno(), capture_output=True, cwd=place, timeout=MOUNT_SECONDS
                )
            finally:
                remove_tree(place)
            ours.setblocking(False)
            [overlay] = socket.recv_fds(ours, 1, 1)[1]
            os.set_inheritable(overlay, False)
            return overlay
        return None

    def _close(self) -> None:
        descriptor, self._descriptor = self._descriptor, None
        if descriptor is not None:
            os.close(descriptor)
