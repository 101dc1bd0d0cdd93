"""Has the kernel keep what shows that a disk was full between two looks at it, however briefly.

On ext4 that is a count of freed blocks: the disk never had less free than it has now, less those.
On btrfs it is a count of the times that it refused writers. It needs the same rights as `signal_watch.py`.
On a tmpfs it is a count of freed pages, which needs root. The service has a tmpfs that nobody can fill.
"""

import os
import tempfile
import threading
from contextlib import suppress
from functools import cache, cached_property
from pathlib import Path

from tidepool.checkpoint import file_systems
from tidepool.drivers.sandbox.guards import bpf, perf_events
from tidepool.drivers.sandbox.guards.bpf import EQUAL, FIND, PUT, UNEQUAL, Program, Table

MAX_DISKS = 256
_A_REFUSAL = 1 << 40  # counts as so many blocks, which is more than any disk has
_DISK, _KEY = 1, 2  # slots
_LENGTH = 4  # among the arguments of ext4_mballoc_free


class _Kernel:
    """A file system is a tracepoint's first argument. The agent knows it by a device number instead."""

    def __init__(self) -> None:
        self.counts, self.enrolling = Table(MAX_DISKS), Table(MAX_DISKS)
        self.pages = Table(MAX_DISKS)  # by the minor number of a tmpfs
        self._devices = Table(MAX_DISKS, is_secret=True)
        with suppress(FileNotFoundError):  # this kernel has not loaded that file system
            self._enrol().attach("ext4_mballoc_free")
            (code := Program()).load(7, 6, 8 * _LENGTH)
            self._count(code).attach("ext4_mballoc_free")
        with suppress(FileNotFoundError):
            (code := Program()).set(7, _A_REFUSAL)
            self._count(code).attach("btrfs_fail_all_tickets")
            self._enrol().attach("btrfs_space_reservation")

    @cached_property
    def counts_pages(self) -> bool:
        """Only once it is needed, as it slows the agent's exit."""
        with suppress(OSError):
            self._count_pages()
            return True
        return False

    def _count_pages(self) -> None:
        number, fields = perf_events.describe("filemap/mm_filemap_delete_from_page_cache")
        (code := Program()).set(7, 1)
        if "order" in fields:  # from Linux 5.17
            code.load(1, 6, fields["order"], size=1)
            code.shift_left(7, 1)
        code.load(1, 6, fields["s_dev"], size=4)
        code.store(_KEY, 1)
        code.use(self.pages, FIND, _KEY)
        code.jump_if(0, EQUAL, 0, "end")
        code.add_at(0, 7)
        code.attach_to_event(perf_events.open_event(number))

    def _enrol(self) -> Program:
        code, namespace = Program(), os.stat("/proc/self/ns/pid")
        code.set(1, namespace.st_dev)
        code.set(2, namespace.st_ino)
        code.point(3, _KEY)
        code.set(4, 8)
        code.call(bpf.CURRENT_IN_NAMESPACE)
        code.jump_if(0, UNEQUAL, 0, "end")
        _take_disk(code)
        _look_up(code, self.enrolling, _KEY)
        code.use(self._devices, PUT, _DISK, _KEY)
        return code

    def _count(self, code: Program) -> Program:
        """Adds register 7."""
        _take_disk(code)
        _look_up(code, self._devices, _DISK)
        code.use(self.counts, FIND, _KEY)
        code.jump_if(0, EQUAL, 0, "end")
        code.add_at(0, 7)
        return code


def _take_disk(code: Program) -> None:
    code.load(1, 6, 0)
    code.store(_DISK, 1)


def _look_up(code: Program, table: Table, slot: int) -> None:
    """Into the slot `_KEY`, or the program ends."""
    code.use(table, FIND, slot)
    code.jump_if(0, EQUAL, 0, "end")
    code.load(1, 0, 0)
    code.store(_KEY, 1)


@cache
def load(agent: int) -> _Kernel | None:
    try:
        return _Kernel()
    except OSError:
        return None


class Freed:
    """Counts the bytes that are freed on a folder's disk. Where the kernel will not, it stays at 0."""

    def __init__(self, folder: Path) -> None:
        self._device, self._block = folder.stat().st_dev, os.statvfs(folder).f_frsize
        self._counts: Table | None = None
        if (kernel := load(os.getpid())) and file_systems.is_in_memory(folder) and kernel.counts_pages:
            self._device, self._counts = os.minor(self._device), kernel.pages
            if not kernel.pages.get(self._device):
                kernel.pages.put(self._device, 1)
        elif kernel:
            with suppress(OSError):  # a disk that is full now is seen anyway, and may be enrolled already
                self._enrol(kernel, folder)

    def _enrol(self, kernel: _Kernel, folder: Path) -> None:
        """Shows the kernel which file system is meant, by taking a block of it and giving that back."""
        if not kernel.counts.get(self._device):
            kernel.counts.put(self._device, 1)
        self._counts = kernel.counts
        kernel.enrolling.put(thread := os.getpid() << 32 | threading.get_native_id(), self._device)
        try:
            with tempfile.TemporaryFile(dir=folder) as file:
                os.posix_fallocate(file.fileno(), 0, self._block)
        finally:
            kernel.enrolling.remove(thread)

    def so_far(self) -> int:
        return self._counts.get(self._device) * self._block if self._counts else 0
