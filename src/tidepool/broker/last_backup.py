"""A broker's note of the last backup that was taken beside it, and what is said of a pool without one."""

import time
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from tidepool.node.checked_file import read_checked, write_checked

OLD_SECONDS = 24 * 3600.0  # the timer takes four in that time. deploy/alerts.yml has the same figure.
_FILE = "last-backup.json"


class LastBackup(Struct, frozen=True):
    at: float = 0.0  # 0 if none is known
    is_on_brokers_disk: bool = False


def note_backup(data: Path, place: Path, at: float) -> None:
    with suppress(OSError):  # the backup is good all the same, and the pool goes on asking for one
        write_checked(data / _FILE, LastBackup(at, place.stat().st_dev == data.stat().st_dev), 0o644)


def read_last_backup(data: Path) -> LastBackup:
    with suppress(OSError, ValueError):
        return read_checked(data / _FILE, LastBackup)
    return LastBackup()


def risks(last: LastBackup, brokers: list[str], now: float) -> tuple[str, ...]:
    found = []
    if len(brokers) == 1:
        too = ", as is the last backup" * last.is_on_brokers_disk
        found.append(
            f"The ledger and every job's files are on one disk, {brokers[0]}'s{too}. Join more brokers."
        )
    if now - last.at > OLD_SECONDS:
        when = time.strftime("The last backup is of %Y-%m-%d %H:%M UTC", time.gmtime(last.at))
        found.append(
            f"{when if last.at else 'No broker knows of a backup'}. Run `tidepool backup take`, or see "
            "`systemctl status tidepool-backup` on a broker."
        )
    return tuple(found)
