"""Rolls a backup's ledger forward to the latest that old brokers' folders still have.

Ledgers that went separate ways, as when a restore was made without a folder that has since turned up, are
merged. See journal/rolling-forward.md.
"""

import shutil
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from msgspec.msgpack import encode

from tidepool.broker.backup.folder import Backup
from tidepool.broker.backup.old_folders import (
    UNREADABLE,
    cannot_read,
    has_vault,
    opened_vault,
    stop_unless_damage,
    was_restored_beside,
)
from tidepool.broker.backup.old_settings import settings_to_take, without_outdated_datasets
from tidepool.broker.core.accounts.storage import LOST_JOBS
from tidepool.broker.core.jobs.records import SUBMISSION_COUNTER
from tidepool.broker.core.recovery.acceptance import LOST
from tidepool.broker.core.recovery.merging import merge
from tidepool.broker.core.schema import Appointment, LedgerRows, SkippedNumbers, Table
from tidepool.broker.ledger import cold
from tidepool.broker.ledger.checksum import position, terms
from tidepool.broker.ledger.interface import Record
from tidepool.broker.replication.lineage import has, is_idle, last_write
from tidepool.broker.replication.process import EtcdUnfit
from tidepool.broker.replication.storage import Storage, set_aside_name
from tidepool.broker.room import NoRoom
from tidepool.broker.vault.namespace import Namespace
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.revocations import Revocation
from tidepool.node.folder import Layout

_PASSED_OVER = (SUBMISSION_COUNTER, LOST_JOBS)


class OldLedger(NamedTuple):
    folder: Path | None  # None for the backup's own
    records: list[Record]
    is_idle: bool = False  # it has taken no work since it was founded without some broker


@dataclass
class Rolled:
    records: list[Record]
    folders: list[Path] = field(default_factory=list)  # whose ledgers are in `records`
    owed: list[Revocation] = field(default_factory=list)  # made in other ledgers, and to be repeated
    used_sequence: int = 0  # by any ledger that was read
    warnings: list[str] = field(default_factory=list)
    rehearsals: list[Path] = field(default_factory=list)  # of which nothing counts
    has_a_disks_word: bool = False  # some broker's own ledger has all of the backup


async def roll_forward(taken: Backup, folders: Sequence[Path], scratch: Path) -> Rolled:
    backup = taken.records
    rolled, sound = Rolled(backup), [OldLedger(None, backup)]
    for folder in folders:
        for records in await _ledgers_in(folder, scratch, rolled.warnings):
            if terms(records).keys().isdisjoint(terms(backup)):
                rolled.warnings.append(f"The ledger in {folder} shares no history with the backup.")
                continue
            own = cold.without_files(records)
            rolled.used_sequence = max(
                rolled.used_sequence, position(records), LedgerRows(own).floors().sequence
            )
            if _awaits_a_controller(own) and was_restored_beside(folder, taken):
                rolled.rehearsals.append(folder)
                rolled.warnings.append(f"{folder} is from a rehearsal of a restore, and is left.")
                continue
            rolled.has_a_disks_word |= has(records, last_write(backup)) and not _awaits_a_controller(own)
            if has(backup, last_write(records)):
                continue
            try:
                sound.append(OldLedger(folder, await _with_cold_files(records, folders), is_idle(records)))
            except UNREADABLE:
                rolled.owed += _logged_in(own, Table.REVOCATION)
                rolled.warnings.append(
                    f"Part of the ledger in {folder} was in the vault, and no folder has it. Only its "
                    "cancellations and revocations are kept."
                )
    _join(rolled, _tips(sound))
    rolled.owed = sorted({*rolled.owed, *_logged_in(rolled.records, Table.OWED)}, key=lambda w: w.number)
    rolled.records = [each for each in rolled.records if not each[0].startswith(Table.OWED.key(""))]
    return rolled


def _tips(ledgers: list[OldLedger]) -> list[OldLedger]:
    """Those that no other has gone on from or merged, by ascending job ids."""
    tips: list[OldLedger] = []
    for ledger in sorted(ledgers, key=lambda each: position(each.records), reverse=True):
        if not any(has(each.records, last_write(ledger.records)) for each in tips):
            tips.append(ledger)
    merged = {name for each in tips for name in LedgerRows(each.records).raw(Table.MERGED)}
    unmerged = [each for each in tips if set_aside_name(each.records) not in merged]
    return sorted(unmerged or tips, key=lambda each: _last_id(each.records))


def _join(rolled: Rolled, tips: list[OldLedger]) -> None:
    """Begins from one that has all of the backup, which `rolled` holds, and of those from the last in use.

    A merge takes back nothing of the ledger that it begins from.
    """
    heirs = [each for each in tips if has(each.records, last_write(rolled.records))] or list(tips)
    heirs.sort(key=_recency, reverse=True)
    base = next((each for each in heirs if all(_can_take(each.records, x.records) for x in heirs)), heirs[0])
    rolled.records, rolled.folders = base.records, [base.folder] if base.folder else []
    for other in (each for each in tips if each is not base):
        if not _can_take(rolled.records, other.records):
            rolled.warnings.append(
                f"The ledger in {other.folder} was given up before the backup, and is left."
            )
            continue
        settings, left = settings_to_take(rolled.records, other.records)
        ledger = dict[str, bytes | None](_merged(rolled.records, other.records)) | settings
        rolled.records = [(key, value) for key, value in ledger.items() if value is not None]
        if left:
            rolled.warnings.append(
                f"These were changed both in {other.folder} and in the pool that went on without it, whose "
                f"change stands: {', '.join(left)}."
            )
        rolled.folders += [other.folder] if other.folder else []


def _recency(ledger: OldLedger) -> tuple[bool, int, int]:
    was_in_use = not (ledger.is_idle or _awaits_a_controller(ledger.records))
    return was_in_use, LedgerRows(ledger.records).floors().sequence, _last_id(ledger.records)


def _awaits_a_controller(records: list[Record]) -> bool:
    """Since it was restored or recovered."""
    rows = LedgerRows(records)
    generations = (each.generation for _, each in rows.rows(Table.POSTING, Appointment))
    return bool(floor := rows.floors().generation) and all(each <= floor for each in generations)


def _can_take(ours: list[Record], theirs: list[Record]) -> bool:
    """A merge brings back only the jobs whose ids this ledger has passed over, or has not come to."""
    last, skipped = _last_id(theirs), SkippedNumbers(LedgerRows(ours))
    return last >= _last_id(ours) or any(skipped.has(each, last + 1) for each in _PASSED_OVER)


def _merged(ours: list[Record], theirs: list[Record]) -> list[Record]:
    """What a restore passed over counts as skipped, but only meanwhile: files under those are kept."""
    rows, ledger = LedgerRows(ours), dict[str, bytes | None](ours)
    lost = dict[str, bytes]()
    for counter, name in LOST.items():
        ranges = {each: last for each, last in rows.raw(Table.SKIPPED).items() if each.startswith(f"{name}/")}
        if not ranges and rows.floors().sequence and _last_id(theirs) < _last_id(ours):  # by 0.6.0
            ranges = {f"{name}/1": encode(LedgerRows(theirs).row(Table.COUNTER, counter, int) or 0)}
        for each, last in ranges.items():
            if (key := Table.SKIPPED.key(counter + each.removeprefix(name))) not in ledger:
                lost[key] = last
    for writes in merge(
        [*ours, *lost.items()], without_outdated_datasets(ours, theirs), set_aside_name(theirs)
    ):
        ledger |= writes
    return [(key, value) for key, value in ledger.items() if value is not None]


def _last_id(records: list[Record]) -> int:
    return LedgerRows(records).row(Table.COUNTER, SUBMISSION_COUNTER, int) or 0


def _logged_in(records: list[Record], table: Table) -> list[Revocation]:
    return [each for _, each in LedgerRows(records).rows(table, Revocation)]


async def _ledgers_in(folder: Path, scratch: Path, warnings: list[str]) -> list[list[Record]]:
    """The folder's own, and any that it has set aside. They are read from a copy, which reading changes."""
    if not (files := Layout(folder).data / "ledger").is_dir():
        return []

    def copy_file(source: str, target: str) -> None:
        try:
            shutil.copyfile(source, target)
        except OSError as error:
            stop_unless_damage(folder, error)
            raise

    try:
        with TemporaryDirectory(dir=scratch) as copy:
            with suppress(shutil.Error):  # a file that cannot be read may have a sound spare
                shutil.copytree(files, Path(copy, "ledger"), copy_function=copy_file)
            for path in Path(copy).rglob("*"):
                path.chmod(0o700)
            storage = Storage(Path(copy))
            storage.on_damage = lambda what: warnings.append(f"In {folder}, {what}.")
            found = [await storage.salvage({}), *storage.set_aside().values()]
    except EtcdUnfit as error:
        raise cannot_read(folder, f"{error}. Install the etcd that the brokers had") from None
    except NoRoom:
        raise cannot_read(folder, f"there is no room to open its ledger in {scratch}") from None
    except UNREADABLE as error:
        stop_unless_damage(folder, error)
        warnings.append(f"The ledger in {folder} cannot be read: {error}")
        return []
    return [each.records for each in found if each]


async def _with_cold_files(records: list[Record], folders: Sequence[Path]) -> list[Record]:
    async def read_file(name: str) -> bytes:
        namespace = Namespace.of_ledger_file(name)
        for folder in filter(has_vault, folders):
            with suppress(*UNREADABLE), opened_vault(folder) as vault:
                return vault.get(namespace, namespace.upload[0])
        raise TidepoolError(Code.NOT_FOUND, f"No folder has {name}.")

    return await cold.whole(records, read_file)
