"""`host reclaim` and `host lend`.

The owner's wish is a file in the node's folder, so it outlasts the agent. A FIFO makes the agent look at it.
"""

import asyncio
import errno
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from tidepool.durable import sync_directory

_RECLAIMED = "reclaimed"
_DOORBELL = "doorbell"
FILES = (_RECLAIMED, _DOORBELL)


def reclaim(directory: Path) -> bool:
    """Ends the jobs of the host with that node folder, until `lend`. Returns whether its agent is running."""
    (directory / _RECLAIMED).touch()
    return _announce(directory)


def lend(directory: Path) -> bool:
    """Lets the host take jobs again. Returns whether its agent is running."""
    (directory / _RECLAIMED).unlink(missing_ok=True)
    return _announce(directory)


def is_lending(directory: Path) -> bool:
    return not (directory / _RECLAIMED).exists()


@contextmanager
def obeying(directory: Path, on_wish: Callable[[bool], None]) -> Iterator[None]:
    """Calls `on_wish(lending)` now, and on the running loop after every `reclaim` or `lend`."""
    with suppress(FileExistsError):
        os.mkfifo(directory / _DOORBELL, 0o600)
    doorbell = os.open(directory / _DOORBELL, os.O_RDWR | os.O_NONBLOCK)  # as a writer too, to never see EOF

    def answer() -> None:
        os.read(doorbell, 4096)
        on_wish(is_lending(directory))

    loop = asyncio.get_running_loop()
    loop.add_reader(doorbell, answer)
    try:
        on_wish(is_lending(directory))
        yield
    finally:
        loop.remove_reader(doorbell)
        os.close(doorbell)


def _announce(directory: Path) -> bool:
    running = ring(directory)
    sync_directory(directory)  # only now, so that the owner does not wait for the disk
    return running


def ring(directory: Path) -> bool:
    """Returns whether an agent is there to hear it."""
    try:
        doorbell = os.open(directory / _DOORBELL, os.O_WRONLY | os.O_NONBLOCK)
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.ENXIO):
            return False
        raise
    try:
        os.write(doorbell, b"!")
    finally:
        os.close(doorbell)
    return True
