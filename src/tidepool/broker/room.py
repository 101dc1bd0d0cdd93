"""Whether the ledger's disk has room, and what to say if not."""

import os
import shutil
from math import inf
from pathlib import Path

from tidepool.model.units import format_size

FULL_BELOW_BYTES = 4 << 20
FULL_BELOW_INODES = 32
_REMEDY = "Nothing is lost. Free some space, and it carries on by itself."


class NoRoom(Exception):
    """Nothing is wrong with the ledger, and the same step will work once there is space."""


def inodes_of(directory: Path) -> tuple[int, float]:
    """All, and those that are free. Some file systems have no limit, and give 0 for both."""
    found = os.statvfs(directory)
    return found.f_files, found.f_favail if found.f_files else inf


def lack_of_room(name: str, directory: Path, needed: int = FULL_BELOW_BYTES) -> str:
    """Empty if that much is free."""
    if inodes_of(directory)[1] < FULL_BELOW_INODES:
        return f"The disk of {name} is full: it has no inodes left for more files in {directory}. {_REMEDY}"
    free = shutil.disk_usage(directory).free
    if free >= needed:
        return ""
    return (
        f"The disk of {name} is full: its ledger needs {format_size(needed)} free in {directory}. {_REMEDY}"
    )


def is_lack_of_room(words: str) -> bool:
    return words.endswith(_REMEDY)
