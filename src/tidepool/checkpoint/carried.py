"""Files that a checkpoint has beside those of its directory: a job's memory, and the host's files it uses.

They are never on the runner's disk. A capture reads them from descriptors, and a restore from the copy store.
Each is named FOLDER/NAME, with one of `FOLDERS`.
"""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Protocol

from tidepool.checkpoint.tables.arrays import Array

FOLDERS = ("host", "memory")


@dataclass(frozen=True)
class Extract:
    """A carried file, as part of an open one. Its maker closes the descriptor, after the capture."""

    descriptor: int
    size: int
    start: int = 0  # where it begins in the open file
    pages: Array | None = None  # the numbers of the only pages to read, in order. The rest count as zeros.


class Carried(Protocol):
    """Those of a pinned copy. The methods block, verify what they read, and raise `BadCopy`."""

    @property
    def sizes(self) -> Mapping[str, int]:
        """By name. Like the content, they come from another host and prove nothing."""

    def runs(self, name: str, start: int = 0, stop: int | None = None) -> Iterator[tuple[int, memoryview]]:
        """The pages between those offsets that are not zeros: each run's offset and content, in order."""

    def write(self, name: str, descriptor: int) -> None:
        """Fills an empty file."""
