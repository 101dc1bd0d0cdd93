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


for _raw in (getattr(sys.stdout, "buffer", None), getattr(sys.stderr, "buffer", None)):
    if isinstance(_raw, io.FileIO):
        _finish_writes(_raw)


def _join_words() -> None:
    """Or those of one `print` would mix with another worker's. Not if the job itself asked for no buffer."""
    try:
        with open("/proc/self/cmdline", "rb") as file:
            has_asked = any(
                word[:1] == b"-" != word[1:2] and b"u" in word for word in file.read().split(b"\0")
            )
        if os.environ.get("PYTHONUNBUFFERED") == "tidepool" and not has_asked:
            sys.__stdout__.reconfigure(write_through=False, line_buffering=True)  # type: ignore[union-attr]
    except (AttributeError, OSError, ValueError):
        return


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_join_words)

if __name__ == "sitecustomize":  # The job may have one of its own. If not, Python ignores the error.
    sys.path.remove(os.path.dirname(__file__))
    del sys.modules[__name__]
    __import__("sitecustomize")
