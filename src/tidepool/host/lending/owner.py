"""`host reclaim` and `host lend`, and the agent's side of them."""

import asyncio
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from tidepool.durable import sync_directory
from tidepool.host.lending import wish
from tidepool.host.lending.wish import DOORBELL, RECLAIMED


def reclaim(directory: Path) -> bool:
    """Ends the jobs of the host with that node folder, until `lend`. Returns whether its agent is running."""
    running = wish.reclaim(directory)
    sync_directory(directory)  # only now, so that the owner does not wait for the disk
    return running


def lend(directory: Path) -> bool:
    """Lets the host take jobs again. Returns whether its agent is running."""
    (directory / RECLAIMED).unlink(missing_ok=True)
    sync_directory(directory)
    return wish.ring(directory)


def is_lending(directory: Path) -> bool:
    return not (directory / RECLAIMED).exists()


@contextmanager
def obeying(directory: Path, on_wish: Callable[[bool], None]) -> Iterator[None]:
    """Calls `on_wish(lending)` now, and on the running loop after every `reclaim` or `lend`."""
    with suppress(FileExistsError):
        os.mkfifo(directory / DOORBELL, 0o600)
    doorbell = os.open(directory / DOORBELL, os.O_RDWR | os.O_NONBLOCK)  # as a writer too, to never see EOF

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
