"""Adds a frozen job's processes to the capture of its directory."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager

from tidepool.checkpoint import attributes
from tidepool.checkpoint.capture.tracker import Capture
from tidepool.checkpoint.errors import TooLarge
from tidepool.checkpoint.virtual_files import Pieces
from tidepool.drivers.interface import Declined, Frozen


def add_processes(capture: Capture, frozen: Frozen) -> Mapping[str, Pieces]:
    """Returns what a rehearsal needs. It blocks."""
    try:
        capture.add_virtual_files({**frozen.virtual_files, attributes.NAME: (table := capture.attributes())})
    except OSError as error:  # which need be no fault of the host
        raise Declined(f"Some of its memory cannot be read ({error.strerror or error}).") from None
    return {**frozen.essentials, attributes.NAME: table.whole()} if frozen.essentials else {}


@contextmanager
def declining_if_too_large() -> Iterator[None]:
    """A snapshot that passes a limit does not fail its job, which never asked to be saved."""
    try:
        yield
    except TooLarge as error:
        raise Declined(error.message) from None
