"""Threads that wait in `open` for a FIFO's other end. A dump makes each look its path up again."""

import ctypes
import os
import stat

from tidepool import process_tree
from tidepool.host.runtime.freezer import calls

OPENS = {2: 0, 85: 0, 257: 1, 437: 1}  # by number: which argument is the path
_AT_FDCWD, _LONGEST_PATH = -100, 4096
_OPENAT2, _RESOLVE_IN_ROOT = 437, 0x10
_libc = ctypes.CDLL(None, use_errno=True)


def is_waiting(thread: int) -> bool:
    return process_tree.read(f"/proc/{thread}/wchan").startswith(("wait_for_partner", "fifo_open"))


def has_lost_its_path(thread: int) -> bool:
    """Of one that is still waiting."""
    call = process_tree.read(f"/proc/{thread}/syscall").split()
    if len(call) < 3 or int(call[0]) not in OPENS:
        return False
    return leads_elsewhere(thread, int(call[0]), (int(call[1], 16), int(call[2], 16))) and is_waiting(thread)


def leads_elsewhere(thread: int, number: int, arguments: tuple[int, ...]) -> bool:
    """Whether the path of that `open` is known to name no FIFO."""
    try:
        path = os.fsdecode(calls.memory(thread, arguments[OPENS[number]], _LONGEST_PATH).partition(b"\0")[0])
        folder = ctypes.c_int(arguments[0]).value if OPENS[number] else _AT_FDCWD
        if not path.startswith("/"):
            link = "cwd" if folder == _AT_FDCWD else f"fd/{folder}"
            path = os.path.join(os.readlink(f"/proc/{thread}/{link}"), path)
        if path.startswith(("/proc/", "/dev/fd/", "/dev/std")):  # which follow the FIFO wherever it goes
            return False
        return not stat.S_ISFIFO(_mode_inside(thread, path))
    except (FileNotFoundError, NotADirectoryError):
        return True
    except OSError:
        return False


def _mode_inside(thread: int, path: str) -> int:
    root, how = os.open(f"/proc/{thread}/root", os.O_PATH), (ctypes.c_uint64 * 3)()
    try:
        how[:] = [os.O_PATH | os.O_CLOEXEC, 0, _RESOLVE_IN_ROOT]
        found = _libc.syscall(_OPENAT2, root, os.fsencode(path), how, ctypes.c_size_t(ctypes.sizeof(how)))
        if found < 0:
            raise OSError(ctypes.get_errno(), path)
    finally:
        os.close(root)
    try:
        return os.fstat(found).st_mode
    finally:
        os.close(found)
