"""Looks for rot in the directory of a job that has ended, since no capture need follow.

It shares nothing with the job's captures but what is known, as one of those may still be open.
"""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from tidepool.checkpoint import file_systems
from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.blocks import Blocks, Readers
from tidepool.checkpoint.capture.held import HeldPages
from tidepool.checkpoint.capture.idle_files import IdleFiles
from tidepool.checkpoint.capture.imprint import KeptParts
from tidepool.checkpoint.capture.mappings import Mapping
from tidepool.checkpoint.capture.rot import RotWatch, content_words
from tidepool.checkpoint.capture.scan import Scan
from tidepool.checkpoint.errors import TooLarge
from tidepool.checkpoint.tables.arrays import Array


class _NewFiles(IdleFiles):
    """Large files whose content is not known are never read."""

    def put_off(
        self, status: Array, blocks: Blocks, mapping: Mapping | None, open_it: Callable[[], int]
    ) -> bool:
        return self._rot.known_content(int(status["inode"]), int(status["changed"])) is None


def look_for_rot(rot: RotWatch, directory: Path) -> None:
    """Raises `SpoiltFiles`. It blocks."""
    if rot.is_empty or not file_systems.is_local(directory):
        return
    parts = KeptParts()
    readers = Readers(
        HeldPages(directory), native.Key(), None, native.HOLD_NONE, parts.for_capture(None), True, None
    )
    with suppress(TooLarge):  # which is for its limits to judge
        try:
            (scan := Scan(readers, None, None, _NewFiles(readers, rot))).run(directory)
        finally:
            readers.stop()
        (stamps, owners), (_, blocks) = scan.stamps(), scan.finish()
        has_content = blocks.rows["present"] != 0
        words = content_words(blocks.names[has_content], blocks.rows["position"][has_content])
        rot.compare(stamps, owners[has_content], words)
