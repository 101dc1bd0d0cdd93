"""Whether a module's file still has the text that was imported, of which Python keeps no copy."""

import os
import struct
import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from importlib.machinery import PathFinder
from pathlib import Path

_at_import: dict[str, tuple[int, int]] = {}


class _Witness:
    """A finder that finds nothing. It notes how each file is when it is imported or reloaded."""

    def find_spec(self, name: str, path: Sequence[str] | None = None, target: object = None) -> None:
        with suppress(OSError, KeyError):
            if (spec := PathFinder.find_spec(name, path)) and spec.origin:
                _at_import[spec.origin] = _stamp(os.stat(spec.origin))


def is_as_imported(file: str, compiled: str | None) -> bool:
    """For an import before this module's, the file must be older than the process, or match its bytecode."""
    source = os.stat(file)
    if file in _at_import:
        return _at_import[file] == _stamp(source)
    if source.st_mtime <= _start_of_process():
        return True
    with suppress(OSError), open(compiled or "", "rb") as bytecode:
        return bytecode.read(16)[8:] == struct.pack("<II", int(source.st_mtime), source.st_size)
    return False


def _stamp(status: os.stat_result) -> tuple[int, int]:
    return status.st_mtime_ns, status.st_size


def _start_of_process() -> float:
    if sys.platform != "linux":
        return 0
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19]) + 1
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")


sys.meta_path.insert(0, _Witness())
