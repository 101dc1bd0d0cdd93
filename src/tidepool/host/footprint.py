"""Gives the owner back the memory that captures and transfers have freed, which glibc would keep."""

import asyncio
import ctypes

TRIM_EVERY_SECONDS = 10.0
_M_ARENA_MAX = -8
_libc = ctypes.CDLL(None)


def use_one_heap() -> None:
    """Call before starting threads. Each would get a heap of its own, whose top cannot be trimmed."""
    _libc.mallopt(_M_ARENA_MAX, 1)


async def keep_trimmed() -> None:
    while True:
        await asyncio.sleep(TRIM_EVERY_SECONDS)
        await asyncio.to_thread(_libc.malloc_trim, 0)
