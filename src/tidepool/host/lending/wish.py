"""The owner's wish is a file in the node's folder, so it outlasts the agent. A FIFO makes the agent look.

A reclaim waits for this module to load, so it imports next to nothing.
"""

import errno
import os

RECLAIMED = "reclaimed"
DOORBELL = "doorbell"
_WRITE = os.O_WRONLY | os.O_NONBLOCK | os.O_NOFOLLOW  # root runs this in a folder that is the agent's user's


def reclaim(directory: str | os.PathLike[str]) -> bool:
    """Like `ring`, returns whether an agent is there to hear it. Nothing is synced."""
    os.close(os.open(os.path.join(directory, RECLAIMED), _WRITE | os.O_CREAT, 0o666))
    return ring(directory)


def ring(directory: str | os.PathLike[str]) -> bool:
    """Returns whether an agent is there to hear it."""
    try:
        doorbell = os.open(os.path.join(directory, DOORBELL), _WRITE)
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.ENXIO):
            return False
        raise
    try:
        os.write(doorbell, b"!")
    finally:
        os.close(doorbell)
    return True
