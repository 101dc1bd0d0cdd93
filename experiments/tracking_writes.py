"""Tracking a job's writes with userfaultfd, against scanning its state. See journal/one-pass.md.

    python -m experiments.tracking_writes [MIB]

This process plays both parts. It write-protects its mapping of a file in memory, changes scattered pages,
asks `PAGEMAP_SCAN` which, and fingerprints only those. Then it tries ways round that.
It needs Linux 6.7 on x86-64.
"""

import ctypes
import fcntl
import mmap
import os
import resource
import select
import statistics
import struct
import sys
import tempfile
import time

import numpy as np

from tidepool.checkpoint.capture.native import Key, address

PAGE, MIB = 4096, 2**20
USERFAULTFD, USER_MODE_ONLY = 323, 1
API, REGISTER, PAGEMAP_SCAN = 0xC018AA3F, 0xC020AA00, 0xC0606610
FEATURES = 1 << 12 | 1 << 13 | 1 << 15  # protect shared memory, and unpopulated pages; resolve in the kernel
MODE_PROTECT, PROTECT_AGAIN, WRITTEN = 2, 3, 2
ALL_EVENTS = 0xFFF
libc = ctypes.CDLL(None, use_errno=True)


class Tracked:
    def __init__(self, pages: np.ndarray) -> None:
        self._start, self._size = address(pages), pages.nbytes
        self._regions = np.ones((len(pages), 3), np.uint64)
        self._map = os.open("/proc/self/pagemap", os.O_RDONLY)
        if (faults := libc.syscall(USERFAULTFD, os.O_CLOEXEC | USER_MODE_ONLY)) < 0:
            raise OSError(ctypes.get_errno(), "userfaultfd")
        fcntl.ioctl(faults, API, struct.pack("3Q", 0xAA, FEATURES, 0))
        fcntl.ioctl(faults, REGISTER, struct.pack("4Q", self._start, self._size, MODE_PROTECT, 0))
        self.written()

    def written(self) -> np.ndarray:
        """The pages written since the last call, which are protected again."""
        span, found = (self._start, self._start + self._size), (address(self._regions), len(self._regions))
        request = bytearray(
            struct.pack("12Q", 96, PROTECT_AGAIN, *span, 0, *found, 0, 0, WRITTEN, 0, WRITTEN)
        )
        count = fcntl.ioctl(self._map, PAGEMAP_SCAN, request)
        starts, stops = ((self._regions[:count, :2] - self._start) // PAGE).astype(np.int64).T
        lengths = stops - starts
        return np.repeat(starts - (np.cumsum(lengths) - lengths), lengths) + np.arange(lengths.sum())


def cpu_ms(work):
    began = time.thread_time()
    work()
    return (time.thread_time() - began) * 1000


def by_mapping(file, job):
    """The tracked mapping"""
    job[0, 0] = 9


def by_pwrite(file, job):
    """`pwrite`"""
    os.pwrite(file, b"changed", 0)


def by_hole(file, job):
    """Punching a hole"""
    libc.madvise(ctypes.c_void_p(address(job)), ctypes.c_size_t(PAGE), mmap.MADV_REMOVE)


def by_child(file, job):
    """A forked child, which then exits"""
    if not (child := os.fork()):
        job[0, 0] = 9
        os._exit(0)
    os.waitpid(child, 0)


def by_dropping(file, job):
    """The tracked mapping, whose page is then dropped"""
    job[0, 0] = 9
    libc.madvise(ctypes.c_void_p(address(job)), ctypes.c_size_t(PAGE), mmap.MADV_DONTNEED)


def by_passing_mapping(file, job):
    """A second mapping, which is then closed"""
    with mmap.mmap(file, PAGE) as second:
        second[0] += 8  # a read first, so that no write ever faults


def by_quiet_mapping(file, job):
    """The same, of a descriptor with `O_NOATIME`"""
    fcntl.fcntl(file, fcntl.F_SETFL, os.O_NOATIME)
    by_passing_mapping(file, job)


def by_alias(file, job):
    """An alias from `mremap`, which is then closed"""
    libc.mremap.restype = ctypes.c_void_p
    alias = libc.mremap(ctypes.c_void_p(address(job)), ctypes.c_size_t(0), ctypes.c_size_t(PAGE), 1)
    ctypes.memset(alias, 9, 1)
    libc.munmap(ctypes.c_void_p(alias), ctypes.c_size_t(PAGE))


WAYS = by_mapping, by_pwrite, by_hole, by_child, by_dropping, by_passing_mapping, by_quiet_mapping, by_alias


def try_to_escape(way):
    """Whether it was tracked, and what else an agent could have noticed, to fall back on a scan."""
    with tempfile.TemporaryFile(dir="/dev/shm") as file:
        file.write(b"\1" * 16 * PAGE)
        file.flush()
        job = np.frombuffer(mmap.mmap(file.fileno(), 0), np.uint8).reshape(-1, PAGE)
        job[:, 1] = 2
        tracked = Tracked(job)
        os.utime(file.fileno(), (0, 1))
        events = libc.inotify_init1(os.O_NONBLOCK)
        libc.inotify_add_watch(events, b"/proc/self/fd/%d" % file.fileno(), ALL_EVENTS)
        children = resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt
        way(file.fileno(), job)
        status = os.fstat(file.fileno())
        alarms = {
            "inotify": select.select([events], [], [], 0)[0],
            "access time": status.st_atime != 0,
            "modification time": status.st_mtime != 1,
            "a new process": resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt != children,
        }
        os.close(events)
        assert os.pread(file.fileno(), 1, 0) != b"\1"
        return "yes" if len(tracked.written()) else "no", ", ".join(filter(alarms.get, alarms)) or "none"


def main() -> None:
    size, key, rng = int((sys.argv[1:] or [2000])[0]) * MIB, Key(), np.random.default_rng()
    with tempfile.TemporaryFile(dir="/dev/shm") as file:
        file.truncate(size)
        job, plain = (
            np.frombuffer(mmap.mmap(file.fileno(), 0), np.uint8).reshape(-1, PAGE) for _ in range(2)
        )
        job[:], plain[:, 0] = 1, 2
        tracked = Tracked(job)

        def fingerprint(pages):
            for some in np.array_split(pages, len(pages) // 64 + 1):
                key.fingerprints(plain[some])

        def save(count):
            pages, found = np.sort(rng.choice(len(job), count, replace=False)), []
            unprotected = cpu_ms(lambda: plain.__setitem__((pages, 64), 3))
            faults = cpu_ms(lambda: job.__setitem__((pages, 128), 3)) - unprotected
            asking = cpu_ms(lambda: found.append(tracked.written()))
            assert np.array_equal(found[0], pages)
            return faults, asking, cpu_ms(lambda: fingerprint(pages)), cpu_ms(lambda: key.fingerprints(plain))

        print("| Changed MiB | The job's faults | Asking | Reading those pages | Scanning all | (CPU ms)")
        for share in (0.0025, 0.03, 0.2, 1):
            laps = [save(int(share * len(job))) for _ in range(3)]
            print(
                f"| {share * size / MIB:g} |",
                *(f"{statistics.median(each):.0f} |" for each in zip(*laps, strict=True)),
            )
    print("| A page is changed by | Tracked | Alarms |")
    for way in WAYS:
        print(f"| {way.__doc__} |", *(f"{cell} |" for cell in try_to_escape(way)))


if __name__ == "__main__":
    main()
