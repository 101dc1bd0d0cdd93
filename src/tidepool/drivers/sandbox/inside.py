"""Files of procfs that the agent can open only while a sandbox's process 1 waits to start the job.

It then makes itself undumpable, but what is open stays readable.
"""

import os
import threading
from contextlib import suppress

from tidepool import linux

IO = "io"  # process 1's, which takes in the counts of the orphans that it collects
SEGMENTS = "/proc/sysvipc/shm"  # it lists those of the namespace in which it was opened
_READ_BYTES = 1 << 16

_lock = threading.Lock()
_files: dict[int, dict[str, int]] = {}


def open_for(init: int, handle: int) -> None:
    files = {}
    with suppress(OSError):
        files[IO] = os.open(f"/proc/{init}/io", os.O_RDONLY)
    with suppress(OSError):
        for number in os.listdir(f"/proc/{init}/fd"):
            if os.readlink(f"/proc/{init}/fd/{number}").endswith(SEGMENTS):
                files[SEGMENTS] = linux.pidfd_getfd(handle, int(number))
    with _lock:
        _files[init] = files


def close_for(init: int) -> None:
    with _lock:
        for descriptor in _files.pop(init, {}).values():
            os.close(descriptor)


def read(pid: int, name: str) -> bytes:
    """Nothing, unless that is a sandbox's process 1."""
    text = b""
    with _lock, suppress(OSError):
        if (descriptor := _files.get(pid, {}).get(name)) is not None:
            while piece := os.pread(descriptor, _READ_BYTES, len(text)):
                text += piece
    return text
