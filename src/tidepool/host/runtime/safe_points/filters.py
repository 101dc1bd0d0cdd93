"""Whether a filter that rests at an empty pipe has passed on all that it has read. It blocks."""

import os
import re
import struct
from contextlib import suppress

from tidepool import process_tree

_REMEMBERS = {  # arguments with which it carries something from line to line
    "grep": r"^-[a-zA-Z]*[ABCbclLmnz\d]|^--(count|max|files|null|line-n|byte|.*context)",
    "tr": r"^-[a-zA-Z]*s|^--squeeze",
}
_STREAM = struct.Struct("I28x3Q56xi")  # of glibc's FILE: flags, where it writes, and the descriptor
_MAGIC, _LINE_BUFFERED = b"\xad\xfb", 0x200


def has_passed_all_on(pid: int) -> bool:
    """One that gathers lines in glibc's buffer is told to pass each on, from its next."""
    name = process_tree.read(f"/proc/{pid}/comm").strip()
    if name in ("cat", "tee"):
        return True
    with suppress(OSError):
        program = os.path.basename(os.readlink(f"/proc/{pid}/exe"))
        words = process_tree.read(f"/proc/{pid}/cmdline").split("\0")[1:-1]
        if program in _REMEMBERS and not any(re.search(_REMEMBERS[program], each) for each in words):
            return _empties_its_buffer(pid) and (program == "tr" or _is_between_lines(pid))
    return False


def _awaits_input(pid: int) -> bool:
    return process_tree.read(f"/proc/{pid}/syscall").startswith(("0 0x0 ", "63 0x0 "))  # x86_64's, or arm64's


def _is_between_lines(pid: int) -> bool:
    """`grep` reads to just after any unfinished line. Of `sed`, `awk` or a script, nothing tells."""
    call = process_tree.read(f"/proc/{pid}/syscall").split()
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        return (
            len(call) > 3
            and _awaits_input(pid)
            and os.pread(memory.fileno(), 1, int(call[2], 16) - 1) == b"\n"
        )


def _empties_its_buffer(pid: int) -> bool:
    """Sets the one flag that `setvbuf` would, as under `stdbuf -oL`."""
    maps = process_tree.read(f"/proc/{pid}/maps")
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for first, last in re.findall(r"(?m)^(\w+)-(\w+) rw-p .*/libc[.-][^/]*$", maps)[:1]:
            data = os.pread(memory.fileno(), min(int(last, 16) - (start := int(first, 16)), 1 << 16), start)
            for at in range(0, len(data) - _STREAM.size, 8):
                flags, begun, reached, _, descriptor = _STREAM.unpack_from(data, at)
                if data[at + 2 : at + 4] == _MAGIC and descriptor == 1:
                    if begun != reached and _awaits_input(pid):
                        os.pwrite(memory.fileno(), struct.pack("I", flags | _LINE_BUFFERED), start + at)
                        os.pwrite(memory.fileno(), struct.pack("Q", begun), start + at + 48)  # for `putc`
                    return bool(begun == reached)
    return False
