"""Ends a job before an `fallocate` that cannot fit.

Such a call may take all that is free and give it back between two of the agent's looks. The job would go on
from its refusal, and its neighbours from their failed writes.
"""

import os
import time

from tidepool.drivers.sandbox.init.seccomp import (
    ALLOW,
    ARGUMENTS,
    IF_ANY_BIT,
    IF_AT_LEAST,
    IF_EQUAL,
    LOAD,
    NATIVE,
    NOTIFY,
    libc,
    step,
)

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Callable

LARGE_BYTES = 64 << 20  # the agent's reserve, which anything smaller fits in
ALLOWED = "/run/tidepool/allowed-"  # and a number: the agent's answer
_FALLOCATE = {"x86_64": 285, "aarch64": 47}[os.uname().machine]
_FREES = 0x02 | 0x08 | 0x20  # the modes that punch, collapse and insert holes
_MODE, _LENGTH = ARGUMENTS + 8, ARGUMENTS + 24
_IF_LARGE = (
    *(step(LOAD, _MODE), step(IF_ANY_BIT, _FREES, 5, 0)),
    *(step(LOAD, _LENGTH + 4), step(IF_EQUAL, 0, 0, 2)),
    *(step(LOAD, _LENGTH), step(IF_AT_LEAST, LARGE_BYTES, 0, 1)),
    *(NOTIFY, ALLOW),
)


class Allocations:
    """Implements `seccomp.Watcher`. `end` is given the last report, and does not return."""

    def __init__(self, limit: int, end: "Callable[[str], object]") -> None:
        self.rules = {NATIVE: {_FALLOCATE: b"".join(_IF_LARGE)}}
        self._limit, self._end = limit, end

    def make_one(self) -> None:
        """Which fails, but shows the listener where the calls' numbers begin."""
        libc.syscall(_FALLOCATE, -1, 0, 0, LARGE_BYTES)

    def note(self, thread: int, number: int, arguments: "list[int]") -> None:
        path, length = f"/proc/{thread}/fd/{arguments[0] & 0xFFFFFFFF}", arguments[3]
        try:
            space, file = os.statvfs(path), os.stat(path)
        except OSError:  # the kernel will give the job the error that it deserves
            return
        if not space.f_blocks or length + arguments[2] >= 1 << 63:  # a `memfd`, or a negative number
            return
        has = min(file.st_blocks * 512, max(file.st_size - arguments[2], 0))  # at most, of that range
        self._require_allowed(file, arguments[2], length)
        if length - has > space.f_bavail * space.f_frsize - LARGE_BYTES:
            self._end("no_room")

    def _require_allowed(self, file: os.stat_result, offset: int, length: int) -> None:
        if length > self._limit:
            self._end("too_much")


class AskedAllocations(Allocations):
    """Only the agent knows what the job may have by now. It ends the sandbox if that is too little."""

    def __init__(self, report: "Callable[[str], object]", end: "Callable[[str], object]") -> None:
        super().__init__(0, end)
        self._report = report

    def _require_allowed(self, file: os.stat_result, offset: int, length: int) -> None:
        number, seconds = time.time_ns(), 0.0002
        self._report(f"allocating {number} {file.st_ino} {offset} {length}")
        while not os.path.exists(f"{ALLOWED}{number}"):
            time.sleep(seconds := min(1.5 * seconds, 0.05))
