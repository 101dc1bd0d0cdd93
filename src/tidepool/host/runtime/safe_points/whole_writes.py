"""What Python imports first in a job with restart files, where the host has made it unbuffered.

Such a Python drops the rest of a write that a signal has cut short. Any version may import this.
"""

import io
import os
import sys


def _finish_writes(raw: "io.FileIO") -> None:
    def write(data: bytes) -> "int | None":
        done = io.FileIO.write(raw, data)
        while done is not None and done < memoryview(data).nbytes:
            done += io.FileIO.write(raw, memoryview(data).cast("B")[done:]) or 0
        return done

    vars(raw)["write"] = write


if "PYTHONUNBUFFERED" not in os.environ and hasattr(sys.stdout, "reconfigure"):  # it was not given ours
    sys.stdout.reconfigure(line_buffering=True)
for _raw in (getattr(sys.stdout, "buffer", None), getattr(sys.stderr, "buffer", None)):
    if isinstance(_raw, io.FileIO):
        _finish_writes(_raw)


def _command() -> "list[bytes]":
    try:
        with open("/proc/self/cmdline", "rb") as file:
            return file.read().split(b"\0")
    except OSError:
        return []


def _has_asked_for_no_buffer() -> bool:
    """What follows the script, or -c or -m, is not Python's."""
    words = iter(_command()[1:])
    for word in words:
        option = word[1:].lstrip(b"bBdEiIOPqRsSvx")
        if word in (b"-", b"--") or word[:1] != b"-" or option[:1] in (b"c", b"m", b"u"):
            return word[:1] == b"-" and option[:1] == b"u"
        if option in (b"W", b"X"):
            next(words, None)
    return False


def _join_words() -> None:
    """Or those of one `print` would mix with another worker's."""
    try:
        if os.environ.get("PYTHONUNBUFFERED") == "tidepool" and not _has_asked_for_no_buffer():
            sys.__stdout__.reconfigure(write_through=False, line_buffering=True)  # type: ignore[union-attr]
    except (AttributeError, OSError, ValueError):
        return


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_join_words)
if _command()[-2:] == [b"--multiprocessing-fork", b""]:  # a worker that was spawned
    _join_words()
