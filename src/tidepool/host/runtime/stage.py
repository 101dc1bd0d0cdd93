"""For an agent that is root: once bubblewrap has dropped that, it cannot reach under a 0700 folder."""

import ctypes
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

STAGE = Path("/mnt")
_NEW_MOUNTS = 0x20000
_BIND, _RECURSIVE, _PRIVATE = 0x1000, 0x4000, 0x40000
_libc = ctypes.CDLL(None, use_errno=True)


def make(scratch: Path, shown: dict[str, Path]) -> int:
    """A mount namespace in which `STAGE` is the scratch folder, with more shown under it by those names."""
    with ThreadPoolExecutor(1) as thread:  # which leaves the agent's own namespace, and then ends
        return thread.submit(_enter, scratch, shown).result()


def _enter(scratch: Path, shown: dict[str, Path]) -> int:
    _require(_libc.unshare(_NEW_MOUNTS))
    _mount(Path("/"), Path("/"), _RECURSIVE | _PRIVATE)
    for name, source in shown.items():
        (scratch / name).mkdir(exist_ok=True) if source.is_dir() else (scratch / name).touch()
        _mount(source, scratch / name, _BIND)
    _mount(scratch, STAGE, _RECURSIVE | _BIND)
    return os.open("/proc/thread-self/ns/mnt", os.O_RDONLY)


def _mount(source: Path, target: Path, flags: int) -> None:
    _require(_libc.mount(bytes(source), bytes(target), None, ctypes.c_ulong(flags), None))


def _require(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), f"cannot make its mounts: {os.strerror(ctypes.get_errno())}")
