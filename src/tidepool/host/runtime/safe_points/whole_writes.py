"""The `sitecustomize` of a job with restart files, whose Python the host has made unbuffered.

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

# The job may have one of its own. If not, Python ignores the error.
sys.path.remove(os.path.dirname(__file__))
del sys.modules[__name__]
__import__("sitecustomize")
