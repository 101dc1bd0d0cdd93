"""Unattended backups, in a folder that never holds more than two."""

import shutil
from pathlib import Path

from tidepool.broker.backup.folder import BackupFolder
from tidepool.durable import sync_directory

LATEST, PREVIOUS, _NEXT, _DISCARDED = "latest", "previous", "next", "discarded"
FREE_SHARE = 0.2  # of a disk that the broker uses too


def reserve_for(backups: Path, data: Path) -> int:
    """The bytes that a backup must leave free, so that it never stops the broker."""
    is_shared = backups.stat().st_dev == data.stat().st_dev
    return int(shutil.disk_usage(backups).total * FREE_SHARE) if is_shared else 0


def make_way(backups: Path) -> Path:
    """Where a new one is to be taken. The latest stays as it is until that is whole."""
    if not BackupFolder(backups / LATEST).has_ledger:
        _discard(backups / LATEST)
        return backups / LATEST
    _discard(backups / PREVIOUS)
    _discard(backups / _NEXT)
    return backups / _NEXT


def move_up(backups: Path) -> bool:
    """Returns whether a new one has become the latest. It finishes a move that was cut short."""
    if not BackupFolder(backups / _NEXT).has_ledger:
        return False
    if (backups / LATEST).exists():
        (backups / LATEST).rename(backups / PREVIOUS)
    (backups / _NEXT).rename(backups / LATEST)
    sync_directory(backups)
    return True


def discard_unfinished(backups: Path) -> None:
    if not BackupFolder(backups / _NEXT).has_ledger:
        _discard(backups / _NEXT)


def _discard(backup: Path) -> None:
    shutil.rmtree(discarded := backup.with_name(_DISCARDED), ignore_errors=True)
    if backup.exists():
        backup.rename(discarded)  # so that a crash leaves no half of it under that name
        sync_directory(backup.parent)
        shutil.rmtree(discarded, ignore_errors=True)
