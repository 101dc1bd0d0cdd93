"""A Python job's side of checkpointing. Outside a sandbox these do nothing, so the job runs anywhere.

This file is copied into every sandbox, so it imports only the standard library.
"""

import os
import sys
import threading

_one_offer_at_a_time = threading.Lock()


def due() -> bool:
    """Whether the pool wants a checkpoint now."""
    path = os.environ.get("TIDEPOOL_DUE")
    return path is not None and os.path.exists(path)


def safe_point() -> None:
    """Says that the working directory is consistent, and waits while any checkpoint is taken.

    Flushes stdout and stderr. Close or flush your own files first.
    """
    descriptor = os.environ.get("TIDEPOOL_FD")
    if descriptor is None:
        return
    with _one_offer_at_a_time:
        for stream in (sys.stdout, sys.stderr):
            if stream is not None and not stream.closed:
                stream.flush()
        os.write(int(descriptor), b"x")
        os.read(int(descriptor), 1)


def resumed_from() -> int:
    """The number of the saved checkpoint that this instance resumed from, 0 at first."""
    return int(os.environ.get("TIDEPOOL_CHECKPOINT", "0"))
