"""Reads a job's files for the `RotWatch` where no capture does: before the job starts, and at its end.

It shares nothing with the job's captures but what is known, as one of those may still be open. It blocks.
"""

import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from tidepool.checkpoint import file_systems
from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.blocks import Blocks, Readers
from tidepool.checkpoint.capture.extracts import VirtualFileScan
from tidepool.checkpoint.capture.held import HeldPages
from tidepool.checkpoint.capture.idle_files import IdleFiles
from tidepool.checkpoint.capture.imprint import KeptParts
from tidepool.checkpoint.capture.mappings import Mapping
from tidepool.checkpoint.capture.rot import RotWatch, content_words
from tidepool.checkpoint.capture.scan import Scan
from tidepool.checkpoint.errors import TooLarge
from tidepool.checkpoint.tables.arrays import Array
from tidepool.checkpoint.virtual_files import Extract


class _NewFiles(IdleFiles):
    """Large files whose content is not known are never read."""

    def put_off(
        self, status: Array, blocks: Blocks, mapping: Mapping | None, open_it: Callable[[], int]
    ) -> bool:
        return self._rot.known_content(int(status["inode"]), int(status["changed"])) is None


def learn_content(rot: RotWatch, folders: Iterable[Path], virtual: Iterable[Path]) -> None:
    """Of files that no manifest describes. They have just been unpacked, so they are read from the cache."""
    for folder in folders:
        if folder.is_dir() and os.listdir(folder) and file_systems.stamps_at_once(folder):
            with suppress(TooLarge), _readers(folder) as readers:
                rot.add(*_read(Scan(readers, None, None), folder))
    with ExitStack() as stack:
        extracts = {}
        for number, path in enumerate(virtual):
            with suppress(PermissionError, FileNotFoundError):  # its sandbox may have ended
                if file_systems.stamps_at_once(path):
                    stack.callback(os.close, file := os.open(path, os.O_RDONLY))
                    extracts[f"memory/{number}"] = Extract(file, os.fstat(file).st_size)
        if extracts:
            (scan := VirtualFileScan(stack.enter_context(_readers(Path())), None)).run(extracts)
            rot.add(*_with_words(*scan.stamps(), Blocks.join(scan.parts())))


def look_for_rot(rot: RotWatch, directory: Path) -> None:
    """Raises `SpoiltFiles`. Too many files are for its limits to judge."""
    if not rot.is_empty and file_systems.is_local(directory):
        with suppress(TooLarge), _readers(directory) as readers:
            rot.compare(*_read(Scan(readers, None, None, _NewFiles(readers, rot)), directory))


@contextmanager
def _readers(folder: Path) -> Iterator[Readers]:
    parts, held = KeptParts(), HeldPages(folder)  # which is given no page
    readers = Readers(held, native.Key(), None, native.HOLD_NONE, parts.for_capture(None), True, None)
    try:
        yield readers
    finally:
        readers.stop()


def _read(scan: Scan, folder: Path) -> tuple[Array, Array, Array]:
    scan.run(folder)
    return _with_words(*scan.stamps(), scan.finish()[1])


def _with_words(stamps: Array, owners: Array, blocks: Blocks) -> tuple[Array, Array, Array]:
    has_content = blocks.rows["present"] != 0
    words = content_words(blocks.names[has_content], blocks.rows["position"][has_content])
    return stamps, owners[has_content], words
