"""Gives the owner back the memory that captures and transfers no longer need."""

import asyncio
import ctypes
import gc
import mmap
import os
import re
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

TRIM_EVERY_SECONDS = 10.0
CHANGE_BYTES = 1 << 19  # a collection takes as long as ten heartbeats, so it waits for a sign of work
MOST_TURNS = 6
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_OWN_MAPPING_BYTES = 4 * 2**20 + 2**16  # just above the buffers that saves use again and again
# In /proc/self/smaps: a read-only part of a library, none of whose pages the loader has changed.
_UNCHANGED = re.compile(
    r"^(\w+)-(\w+) r-[x-]p \S+ \S+ \S+ +(/.*\.so[.\d]*)\n(?:[A-Z].*\n)*?Anonymous: +0 kB", re.MULTILINE
)
_libc = ctypes.CDLL(None)


class Mapping(NamedTuple):
    start: int
    end: int
    library: str


def use_one_heap() -> None:
    """Call before starting threads. Each would get a heap of its own, whose top cannot be trimmed."""
    _libc.mallopt(_M_ARENA_MAX, 1)
    # Left to itself, the heap would come to hold a large state's passing tables, and keep their holes.
    _libc.mallopt(_M_MMAP_THRESHOLD, _OWN_MAPPING_BYTES)
    _libc.mallopt(_M_TRIM_THRESHOLD, 4 * _OWN_MAPPING_BYTES)


async def keep_trimmed(is_busy: Callable[[], bool], always_used: set[Mapping]) -> None:
    """`always_used` are the `library_mappings` from before the agent's first job, be it a test."""
    gc.collect()  # or the start's garbage would stay for ever, with all the memory of its test job
    gc.freeze()  # so that a collection need not visit all that was imported
    unused, idle_turns, turns_since, kept = set[Mapping](), 0, 0, 0
    while True:
        await asyncio.sleep(TRIM_EVERY_SECONDS)
        idle_turns = 0 if is_busy() else idle_turns + 1
        turns_since += 1
        if abs(_own_bytes() - kept) > CHANGE_BYTES or idle_turns == 1 or turns_since >= MOST_TURNS:
            gc.collect()  # closed connections' buffers are in cycles, which an idle agent would never collect
            await asyncio.to_thread(_libc.malloc_trim, 0)
            turns_since, kept = 0, _own_bytes()
        if idle_turns == 1:
            unused = await asyncio.to_thread(library_mappings) - always_used
        elif idle_turns == 2:  # only what is listed twice, as a library that is being loaded still moves
            mapped = await asyncio.to_thread(library_mappings)
            await asyncio.to_thread(page_out, unused & mapped)
            await asyncio.to_thread(_unmap_pages, always_used & mapped)  # they stay in the page cache


def _own_bytes() -> int:
    with open("/proc/self/statm", "rb", buffering=0) as file:
        _, resident, shared = map(int, file.read(256).split()[:3])
    return (resident - shared) * mmap.PAGESIZE


def library_mappings() -> set[Mapping]:
    found = _UNCHANGED.findall(os.fsdecode(Path("/proc/self/smaps").read_bytes()))
    return {Mapping(int(start, 16), int(end, 16), library) for start, end, library in found}


def _unmap_pages(mappings: set[Mapping]) -> None:
    for start, end, _ in mappings:
        _libc.madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED)


def page_out(mappings: set[Mapping]) -> None:
    """A library cannot be unloaded, but its code can leave memory until it is next run."""
    _unmap_pages(mappings)
    for library in {mapping.library for mapping in mappings}:
        with suppress(OSError), open(library, "rb") as file:  # an upgrade may have removed it
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # which spares what others map
