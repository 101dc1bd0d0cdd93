"""A Python job's side of checkpointing. Outside a sandbox these do nothing, so the job runs anywhere.

They work in any process or thread of a job, whatever it has inherited. This file is copied into every
sandbox, so it imports only the standard library.
"""

import os
import socket
import sys

_CONTROL = "/run/tidepool"


def due() -> bool:
    """Whether the pool wants a checkpoint now."""
    return os.path.exists(os.environ.get("TIDEPOOL_DUE", f"{_CONTROL}/due"))


def safe_point() -> None:
    """Says that the working directory is consistent, and waits while any checkpoint is taken.

    Flushes stdout and stderr. Close or flush your own files first.
    """
    if not os.path.exists(f"{_CONTROL}/offers"):
        return
    for stream in (sys.stdout, sys.stderr):
        if stream is not None and not stream.closed:
            stream.flush()
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(None)  # whatever default the program has set
        connection.connect(f"{_CONTROL}/offers")
        connection.sendall(b"x")
        connection.recv(1)


def resumed_from() -> int:
    """The number of the saved checkpoint that this instance resumed from, 0 at first."""
    return int(os.environ.get("TIDEPOOL_CHECKPOINT", "0"))
