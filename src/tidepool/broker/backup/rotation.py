"""Unattended backups, in a folder that never holds more than two."""

import shutil
from pathlib import Path

from tidepool.broker.backup.folder import BackupFolder
from tidepool.durable import sync_directory

LATEST, PREVIOUS, _DISCARDED = "latest", "previous", "discarded"
FREE_SHARE = 0.2  # of a disk that the broker uses too


def reserve_for(backups: Path, data: Path) -> int:
    """The bytes that a backup must leave free, so that it never stops the broker."""
    is_shared = backups.stat().st_dev == data.stat().st_dev
    return int(shutil.disk_usage(backups).total * FREE_SHARE) if is_shared else 0


def begin_anew(backups: Path) -> bool:
    """Returns whether the latest has become the previous one. If it was never finished, it is erased."""
    discarded, is_kept = backups / _DISCARDED, BackupFolder(backups / LATEST).has_ledger
    shutil.rmtree(discarded, ignore_errors=True)
    if (going := backups / (PREVIOUS if is_kept else LATEST)).exists():
        going.rename(discarded)  # so that a crash leaves no half of it under that name
    if is_kept:
        (backups / LATEST).rename(backups / PREVIOUS)
    sync_directory(backups)
    shutil.rmtree(discarded, ignore_errors=True)
    return is_kept
