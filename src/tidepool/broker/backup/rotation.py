"""Unattended backups, in a folder that never holds more than two."""

import shutil
from pathlib import Path

from tidepool.durable import sync_directory

LATEST, PREVIOUS, _DISCARDED = "latest", "previous", "discarded"
FREE_SHARE = 0.2  # of a disk that the broker uses too


def reserve_for(backups: Path, data: Path) -> int:
    """The bytes that a backup must leave free, so that it never stops the broker."""
    is_shared = backups.stat().st_dev == data.stat().st_dev
    return int(shutil.disk_usage(backups).total * FREE_SHARE) if is_shared else 0


def begin_anew(backups: Path) -> None:
    """Keeps the latest as the previous one, as it has something that the pool has lost."""
    discarded = backups / _DISCARDED
    shutil.rmtree(discarded, ignore_errors=True)
    if (backups / PREVIOUS).exists():
        (backups / PREVIOUS).rename(discarded)  # so that a crash leaves no half of it under that name
    (backups / LATEST).rename(backups / PREVIOUS)
    sync_directory(backups)
    shutil.rmtree(discarded, ignore_errors=True)
