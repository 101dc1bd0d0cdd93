"""A program that is saved by its restart files has not flushed its stdout, and a restore would lose that.

So the host turns off what buffering it can, and declines to save a writer that still holds lines back.
"""

import getopt
import os
import re
import struct
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from tidepool.host.runtime.freezer import calls

LARGEST_READ = 16 << 20
_STDBUF_LIBRARIES = ("/usr/lib/coreutils/libstdbuf.so", "/usr/libexec/coreutils/libstdbuf.so")
_PERL_FLUSHES = "-M5;$|=1"  # which it reads as `use 5; $|=1;`
_PYTHON = re.compile(r"python[\d.]*")
_STREAM = struct.Struct(
    "<32xQQ64xi"
)  # glibc's FILE: the start and end of its unwritten bytes; its descriptor
_STREAM_MARK = re.compile(rb"(?=..\xad\xfb)", re.DOTALL)


def unbuffered_environment(given: Mapping[str, str]) -> dict[str, str]:
    """This does what `stdbuf` does."""
    defaults = {"PYTHONUNBUFFERED": "tidepool", "GFORTRAN_UNBUFFERED_PRECONNECTED": "y", "_STDBUF_O": "L"}
    additions = {
        "LD_PRELOAD": next(filter(os.path.exists, _STDBUF_LIBRARIES), ""),
        "ASAN_OPTIONS": "verify_asan_link_order=0",  # or it refuses to run behind any preloaded library
    }
    joined = {name: ":".join(filter(None, (given.get(name), ours))) for name, ours in additions.items()}
    joined["PERL5OPT"] = f"{given.get('PERL5OPT', '')} {_PERL_FLUSHES}".strip()
    return defaults | dict(given) | joined


def unbuffered_command(command: Sequence[str]) -> list[str]:
    return [command[0], *["-u"] * _is_python_that_buffers(command), *command[1:]]


def objection(thread: int) -> str:
    """To saving a frozen job, of the thread that has finished its restart file."""
    with suppress(OSError, struct.error):  # it has gone, or hides itself
        command = os.fsdecode(Path(f"/proc/{thread}/cmdline").read_bytes()).split("\0")
        if _is_python_that_buffers(command):
            return "Python buffers its output under -I or -E, and a restore would lose that. Add -u."
        if _is_python_that_was_not_told(thread, command):
            return "Python buffers its output without the job's variables. A restore would lose that. Add -u."
        if any(b"\n" in unwritten for unwritten in _unwritten_by_c(thread)):
            return "Its stdout has unflushed lines, which a restore would lose. Flush it before each save."
    return ""


def _is_python_that_buffers(command: Sequence[str]) -> bool:
    """Whether it ignores PYTHONUNBUFFERED."""
    options = _options_of_python(command) or set()
    return "-u" not in options and ("-I" in options or "-E" in options)


def _is_python_that_was_not_told(thread: int, command: Sequence[str]) -> bool:
    """Debian's own imports `whole_writes` without any variable, which then has it write by lines."""
    if (options := _options_of_python(command)) is None or "-u" in options:
        return False
    if b"\0PYTHONUNBUFFERED=" in b"\0" + Path(f"/proc/{thread}/environ").read_bytes():
        return False
    folder, name = os.path.split(os.readlink(f"/proc/{thread}/exe"))
    has_customs = folder == "/usr/bin" and os.path.islink(f"/usr/lib/{name}/sitecustomize.py")
    return "-S" in options or not (has_customs and os.path.isdir(f"/proc/{thread}/root/etc/{name}"))


def _options_of_python(command: Sequence[str]) -> set[str] | None:
    """None for another program. What follows -c or -m ends them, like a script."""
    if _PYTHON.fullmatch(os.path.basename(command[0])):
        with suppress(getopt.GetoptError):
            return set(dict(getopt.getopt(list(command[1:]), "bBcdEiImOPqRsSuvW:xX:")[0]))
    return None


def _unwritten_by_c(thread: int) -> Iterator[bytes]:
    """Its `stdout` is among the initialised data of the C library, or of the program if that is static."""
    program = os.fsencode(os.readlink(f"/proc/{thread}/exe"))
    for line in Path(f"/proc/{thread}/maps").read_bytes().splitlines():
        span, rights, *_, path = line.split(maxsplit=5)
        if rights != b"rw-p" or not (
            path == program or os.path.basename(path).startswith((b"libc.", b"libc-"))
        ):
            continue
        start, end = (int(address, 16) for address in span.split(b"-"))
        start = max(start, end - LARGEST_READ)  # a library's data follow the program's own
        data = calls.memory(thread, start, end - start)
        for mark in _STREAM_MARK.finditer(data, 0, len(data) - _STREAM.size):
            first, last, descriptor = _STREAM.unpack_from(data, mark.start())
            if descriptor == 1 and 0 < first < last < 1 << 63:
                yield calls.memory(thread, first, min(last - first, LARGEST_READ))
