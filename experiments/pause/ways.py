"""Bare loops for each way of finding and copying out the changed pages of one mapped file.

    taskset -c 0-3 python experiments/pause/ways.py SCRATCH [--mib 3072] [--changed-mib 40 300 2000] [WAY...]

Each way prepares, untimed, and is then timed on every core at once, in forked workers.
"""

import argparse
import ctypes
import mmap
import multiprocessing
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

PAGE, BLOCK, MIB = 4096, 65536, 2**20
POPULATE_READ, POPULATE_WRITE = 22, 23
CHUNK = 256  # pages


def mapped(path, start, stop, advice=POPULATE_READ):
    with open(path, "r+b") as file:
        memory = mmap.mmap(file.fileno(), stop - start, offset=start)
    if advice:
        memory.madvise(advice)
    return memory


def pages_of(memory):
    return np.frombuffer(memory, np.uint64).reshape(-1, PAGE // 8)


def changes(new, old):
    """Yields where each chunk starts, and which of its pages differ."""
    flags = np.empty((CHUNK, PAGE // 8), bool)
    for at in range(0, len(new), CHUNK):
        np.not_equal(new[at : at + CHUNK], old[at : at + CHUNK], out=flags)
        yield at, np.flatnonzero(flags.any(axis=1))


def compare_read(top, start, stop):
    """compare only, with pread"""
    files = [os.open(top / name, os.O_RDONLY) for name in ("state", "base")]
    new, old = np.ones((2, 64, PAGE // 8), np.uint64)
    yield
    for offset in range(start, stop, new.nbytes):
        os.preadv(files[0], [new], offset)
        os.preadv(files[1], [old], offset)
        (new != old).any(axis=1)


def compare_fresh(top, start, stop):
    """compare only, mapped in the pause"""
    yield
    list(changes(*(pages_of(mapped(top / name, start, stop)) for name in ("state", "base"))))


def compare_mapped(top, start, stop):
    """compare only, mapped beforehand"""
    new, old = (pages_of(mapped(top / name, start, stop)) for name in ("state", "base"))
    yield
    list(changes(new, old))


def copy_written(top, start, stop):
    """compare mapped, and pwrite to one new file"""
    new, old = (pages_of(mapped(top / name, start, stop)) for name in ("state", "base"))
    out = os.open(top / "out", os.O_WRONLY)
    yield
    for at, changed in changes(new, old):
        start += os.pwrite(out, new[at + changed], start)


def copy_mapped(top, start, stop, advice=POPULATE_WRITE):
    """compare mapped, and copy to a mapping faulted in beforehand"""
    new, old = (pages_of(mapped(top / name, start, stop)) for name in ("state", "base"))
    out, used = pages_of(mapped(top / "out", start, stop, advice)), 0
    yield
    for at, changed in changes(new, old):
        np.take(new, at + changed, axis=0, out=out[used : used + len(changed)], mode="clip")
        used += len(changed)


def copy_clean(top, start, stop):
    """the same, cached but not yet writable"""
    return copy_mapped(top, start, stop, POPULATE_READ)


def tag_blocks(top, start, stop, unit=BLOCK):
    """GMAC of each 64 KiB, mapped beforehand"""
    view, tag, nonce = (
        memoryview(mapped(top / "state", start, stop)),
        AESGCM(os.urandom(16)).encrypt,
        bytes(12),
    )
    yield
    b"".join([tag(nonce, b"", view[at : at + unit]) for at in range(0, len(view), unit)])


def tag_pages(top, start, stop):
    """GMAC of each 4 KiB, mapped beforehand"""
    return tag_blocks(top, start, stop, PAGE)


def tag_read(top, start, stop):
    """GMAC of each 64 KiB, with pread"""
    file, view = os.open(top / "state", os.O_RDONLY), memoryview(bytearray(4 * BLOCK))
    tag, nonce = AESGCM(os.urandom(16)).encrypt, bytes(12)
    yield
    for offset in range(start, stop, len(view)):
        os.preadv(file, [view], offset)
        b"".join([tag(nonce, b"", view[at : at + BLOCK]) for at in range(0, len(view), BLOCK)])


def blake_blocks(top, start, stop):
    """BLAKE3 of each 64 KiB, mapped beforehand"""
    view = memoryview(mapped(top / "state", start, stop))
    yield
    b"".join([blake3(view[at : at + BLOCK]).digest() for at in range(0, len(view), BLOCK)])


def read_once(top, start, stop):
    """the floor: read every byte once"""
    new = pages_of(mapped(top / "state", start, stop)).reshape(-1)
    yield
    new.max()


def native(top, start, stop):
    """compare and copy in C, all mapped beforehand"""
    new, old = (pages_of(mapped(top / name, start, stop)) for name in ("state", "base"))
    out = pages_of(mapped(top / "out", start, stop, POPULATE_WRITE))
    library = ctypes.CDLL(str(top / "native.so"))
    yield
    library.copy_changed(*(ctypes.c_void_p(a.ctypes.data) for a in (new, old, out)), ctypes.c_long(len(new)))


NATIVE = """
#include <string.h>
void copy_changed(char *new, char *old, char *out, long pages) {
    for (; pages--; new += 4096, old += 4096)
        if (memcmp(new, old, 4096)) out = (char *)memcpy(out, new, 4096) + 4096;
}
"""
WAYS = {
    way.__name__: way
    for way in (
        *(read_once, compare_read, compare_fresh, compare_mapped, copy_written, copy_mapped, copy_clean),
        *(native, tag_blocks, tag_pages, tag_read, blake_blocks),
    )
}


def run(way, top, size):
    cores = len(os.sched_getaffinity(0))
    barrier, share = multiprocessing.Barrier(cores + 1, timeout=300), size // cores // MIB * MIB
    (top / "out").unlink(missing_ok=True)
    with open(top / "out", "wb") as out:
        os.posix_fallocate(out.fileno(), 0, size)

    def work(index):
        steps = way(top, index * share, (index + 1) * share)
        next(steps)
        kept = dict(steps.gi_frame.f_locals)  # unmapping comes after the pause
        barrier.wait()
        next(steps, None)
        barrier.wait()
        kept.clear()

    workers = [multiprocessing.get_context("fork").Process(target=work, args=(i,)) for i in range(cores)]
    for worker in workers:
        worker.start()
    barrier.wait()
    started = time.perf_counter()
    barrier.wait()
    seconds = time.perf_counter() - started
    for worker in workers:
        worker.join()
    return seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch")
    parser.add_argument("ways", nargs="*")
    parser.add_argument("--mib", type=int, default=3072)
    parser.add_argument("--changed-mib", type=int, nargs="+", default=[40, 300, 2000])
    options, rng = parser.parse_args(), np.random.default_rng(0)
    with tempfile.TemporaryDirectory(dir=options.scratch) as name:
        top, size = Path(name), options.mib * MIB
        subprocess.run(
            ["gcc", "-O2", "-shared", "-xc", "-o", top / "native.so", "-"], input=NATIVE, text=True
        )
        with open(top / "state", "wb") as state, open(top / "base", "wb") as base:
            for _ in range(options.mib):
                base.write(content := rng.bytes(MIB))
                state.write(content)
        words, order = pages_of(mapped(top / "state", 0, size)), rng.permutation(size // PAGE)
        for changed in sorted(options.changed_mib):
            pages = order[: changed * MIB // PAGE]
            words[pages, pages % (PAGE // 8)] = 1
            for way in (WAYS[name] for name in options.ways or WAYS):
                laps = [run(way, top, size) * 1000 for _ in range(3)]
                figures = f"{statistics.median(laps):.0f} ms ({min(laps):.0f}-{max(laps):.0f})"
                print(f"{changed} MiB changed, {way.__doc__}: {figures}", flush=True)


if __name__ == "__main__":
    main()
