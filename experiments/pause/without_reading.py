"""Ways to learn what has changed without reading it: what each would cost, and a job that fools it.

    python experiments/pause/without_reading.py SCRATCH [--mib 1024]

Reflinks need SCRATCH on XFS or Btrfs.
"""

import argparse
import ctypes
import fcntl
import mmap
import os
import random
import signal
import subprocess
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

PAGE, MIB = 4096, 2**20
CACHESTAT, FICLONE, SOFT_DIRTY_BIT = 451, 0x40049409, 55
libc = ctypes.CDLL(None, use_errno=True)


@contextmanager
def timed(what):
    began = time.perf_counter()
    yield
    print(f"  {what}: {(time.perf_counter() - began) * 1000:.1f} ms")


def touch(memory, count):
    for page in random.sample(range(len(memory) // PAGE), count):
        memory[page * PAGE] ^= 1


def dirty_pages(file, start, length):
    counts = (ctypes.c_uint64 * 5)()
    if libc.syscall(CACHESTAT, file.fileno(), (ctypes.c_uint64 * 2)(start, length), counts, 0):
        raise OSError(ctypes.get_errno(), "cachestat needs Linux 6.5")
    return counts[1]


def page_cache_dirty_bits(top, file, memory):
    """Sync before the safe point, then ask the page cache which stretches are dirty"""
    os.fdatasync(file)
    touch(memory, 100)
    with timed("asking about each MiB"):
        found = sum(dirty_pages(file, start, MIB) for start in range(0, len(memory), MIB))
    print(f"  100 pages changed, and {found} are dirty")
    memory.flush()
    print(f"  after an msync, as after the kernel's own write-back, {dirty_pages(file, 0, 0)} are")


def soft_dirty_bits(top, file, memory):
    """Clear the job's soft-dirty bits, then read its page map"""
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))

    def marked():
        with open("/proc/self/pagemap", "rb", buffering=0) as pages, timed("reading the map"):
            entries = os.pread(pages.fileno(), len(memory) // PAGE * 8, address // PAGE * 8)
        return sum(entry >> SOFT_DIRTY_BIT & 1 for entry in memoryview(entries).cast("Q"))

    Path("/proc/self/clear_refs").write_text("4")
    touch(memory, 100)
    print(f"  100 pages changed through the mapping, and {marked()} are marked (0 without kernel support)")
    Path("/proc/self/clear_refs").write_text("4")
    os.pwrite(file.fileno(), b"changed", 0)
    print(f"  one changed by pwrite, and {marked()} are marked")


def reflink(top, file, memory):
    """Clone the file in the pause, and compare the clone afterwards"""
    os.fdatasync(file)
    for mib in (0, 1, 40, 300):
        touch(memory, min(mib * MIB, len(memory)) // PAGE)
        with open(top / f"clone{mib}", "wb") as clone, timed(f"cloning with {mib} MiB dirty"):
            fcntl.ioctl(clone, FICLONE, file.fileno())


def read_lease(top, file, memory):
    """Take a read lease on a closed file in the pause, and read it afterwards"""
    (top / "closed").write_bytes(bytes(MIB))
    with open(top / "closed", "rb") as closed:
        fcntl.fcntl(closed, fcntl.F_SETSIG, signal.SIGURG)  # the default, SIGIO, kills
        with timed("taking it"):
            fcntl.fcntl(closed, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        job = subprocess.run(["truncate", "-s", "0", top / "closed"], capture_output=True, text=True)
    print(f"  the job's `truncate` does not wait, but exits with {job.returncode}: {job.stderr.strip()}")


def change_times(top, file, memory):
    """Skip the files whose ctime has not moved"""
    paths = [os.fsencode(top / f"small{index}") for index in range(50_000)]
    for path in paths:
        with open(path, "wb") as small:
            small.write(bytes(1024))
    with timed("50,000 times lstat, open, read and close"):
        for path in paths:
            os.lstat(path)
            os.read(descriptor := os.open(path, os.O_RDONLY), 1024)
            os.close(descriptor)
    with timed("lstat alone"):
        for path in paths:
            os.lstat(path)
    memory[0] ^= 1
    before = os.fstat(file.fileno()).st_ctime_ns
    time.sleep(0.1)
    memory[0] ^= 1
    print(f"  a second write through a mapping moved ctime: {os.fstat(file.fileno()).st_ctime_ns != before}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch")
    parser.add_argument("--mib", type=int, default=1024)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.scratch) as top, open(f"{top}/state", "w+b") as file:
        for _ in range(options.mib):
            file.write(random.randbytes(MIB))
        file.flush()
        memory = mmap.mmap(file.fileno(), 0)
        for way in (page_cache_dirty_bits, soft_dirty_bits, reflink, read_lease, change_times):
            print(way.__doc__)
            try:
                way(Path(top), file, memory)
            except OSError as error:
                print(f"  not available here: {error}")


if __name__ == "__main__":
    main()
