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
from msgspec.structs import replace

from tidepool.broker.backup.folder import Backup
from tidepool.broker.backup.old_choices import choices_to_take
from tidepool.broker.backup.old_folders import (
    UNREADABLE,
    cannot_read,
    has_vault,
    opened_vault,
    restored_at,
    stop_unless_damage,
    was_restored_beside,
)
from tidepool.broker.backup.old_settings import settings_to_take, without_outdated_datasets
from tidepool.broker.backup.rehearsals import (
    awaits_a_controller,
    may_be_a_rehearsal,
    unsure_in,
    warning_about,
    without_replacements,
    without_withdrawals,
)
from tidepool.broker.core.accounts.storage import LOST_JOBS
from tidepool.broker.core.jobs.records import SUBMISSION_COUNTER
from tidepool.broker.core.jobs.stored_jobs import StoredJobs
from tidepool.broker.core.recovery.acceptance import LOST
from tidepool.broker.core.recovery.merging import merge
from tidepool.broker.core.schema import ONLY, LedgerRows, SkippedNumbers, Submission, Sweep, Table
from tidepool.broker.ledger import cold
from tidepool.broker.ledger.checksum import position, terms
from tidepool.broker.ledger.interface import Record, Writes
from tidepool.broker.replication.lineage import has, is_idle, last_write
from tidepool.broker.replication.process import EtcdUnfit
from tidepool.broker.replication.storage import Storage, set_aside_name
from tidepool.broker.room import NoRoom
from tidepool.broker.vault.namespace import Namespace
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import JobState
from tidepool.model.revocations import Revocation
from tidepool.node.folder import Layout

_PASSED_OVER = (SUBMISSION_COUNTER, LOST_JOBS)
MAY_HAVE_ENDED = (
    "the records of finished jobs were lost with the brokers' disks, and it may be one of them. "
    "Run `tidepool release` to run it."
)


class OldLedger(NamedTuple):
    folder: Path | None  # None for the backup's own
    records: list[Record]
    is_idle: bool = False  # it has taken no work since it was founded without some broker
    is_partial: bool = False  # some of its cold files are lost
    may_be_a_rehearsal: bool = False

    @property
    def can_be_base(self) -> bool:
        return not (self.is_partial or self.may_be_a_rehearsal)


@dataclass
class Rolled:
    records: list[Record]
    folders: list[Path] = field(default_factory=list)  # whose ledgers are in `records`
    owed: list[Revocation] = field(default_factory=list)  # made in other ledgers, and to be repeated
    used_sequence: int = 0  # by any ledger that was read
    warnings: list[str] = field(default_factory=list)
    rehearsals: list[Path] = field(default_factory=list)  # of which nothing counts
    unsure: dict[str, float] = field(default_factory=dict)  # as in `Review`
    has_a_disks_word: bool = False  # some broker's own ledger has all of the backup
    has_unlisted_jobs: bool = False  # unfinished ones, that no controller has had since another restore


async def roll_forward(taken: Backup, folders: Sequence[Path], scratch: Path) -> Rolled:
    backup = taken.records
    rolled, sound, left = Rolled(backup), [OldLedger(None, backup)], dict[str, bytes]()
    for folder in folders:
        for records in await _ledgers_in(folder, scratch, rolled.warnings):
            if terms(records).keys().isdisjoint(terms(backup)):
                rolled.warnings.append(f"The ledger in {folder} shares no history with the backup.")
                continue
            own = cold.without_files(records)
            rolled.used_sequence = max(
                rolled.used_sequence, position(records), LedgerRows(own).floors().sequence
            )
            note = f"{set_aside_name(records)}-left"  # since only a backup from before any restore shows it
            if note in _merged_into(backup) or (
                awaits_a_controller(own) and was_restored_beside(folder, taken)
            ):
                left[Table.MERGED.key(note)] = encode(True)
                rolled.rehearsals.append(folder)
                rolled.warnings.append(f"{folder} is from a rehearsal of a restore, and is left.")
                continue
            rolled.has_a_disks_word |= has(records, last_write(backup)) and not awaits_a_controller(own)
            if has(backup, last_write(records)) and _merged_into(own) <= _merged_into(backup):
                continue
            readable, lost_until = await _with_cold_files(records, folders)
            if lost_until > position(backup):
                readable = _with_unsure_jobs_held(readable)
            is_unsure = may_be_a_rehearsal(own, backup)
            sound.append(OldLedger(folder, readable, is_idle(records), lost_until > 0, is_unsure))
    whole = _tips([each for each in sound if each.can_be_base])
    base = _base_among(whole, backup)
    rolled.records, rolled.folders = base.records, [base.folder] if base.folder else []
    others = [each for each in _tips(sound) if not each.can_be_base]
    for other in (each for each in (*whole, *others) if each is not base):
        _join(rolled, other, backup)
    settled = set() if awaits_a_controller(base.records) else _merged_into(base.records)
    for other in (each for each in sound if each.may_be_a_rehearsal and each not in others):
        if set_aside_name(other.records) not in settled:  # what merged it took none of its withdrawals
            _without_unsure(rolled, other)
    rolled.owed = sorted({*rolled.owed, *_logged_in(rolled.records, Table.OWED)}, key=lambda w: w.number)
    owed = dict.fromkeys(map(Table.OWED.key, LedgerRows(rolled.records).raw(Table.OWED)))
    rolled.records = _written(rolled.records, owed, left)
    return rolled


def _tips(ledgers: list[OldLedger]) -> list[OldLedger]:
    """Those that no other has gone on from or merged, by ascending job ids."""
    tips: list[OldLedger] = []
    for ledger in sorted(
        ledgers, key=lambda each: (position(each.records), len(_merged_into(each.records))), reverse=True
    ):
        if not any(has(each.records, last_write(ledger.records)) for each in tips):
            tips.append(ledger)
    merged = {name for each in tips for name in _merged_into(each.records)}
    unmerged = [each for each in tips if set_aside_name(each.records) not in merged]
    return sorted(unmerged or tips, key=lambda each: _last_id(each.records))


def _merged_into(records: list[Record]) -> set[str]:
    """A restore's merge adds no write of its own, so only this tells its ledger from its base."""
    return set(LedgerRows(records).raw(Table.MERGED))


def _base_among(tips: list[OldLedger], backup: list[Record]) -> OldLedger:
    """One that has all of the backup, and of those the last in use. A merge takes back nothing of it."""
    heirs = [each for each in tips if has(each.records, last_write(backup))] or list(tips)
    heirs.sort(key=_recency, reverse=True)
    return next((each for each in heirs if all(_can_take(each.records, x.records) for x in heirs)), heirs[0])


def _without_unsure(rolled: Rolled, other: OldLedger) -> list[Record]:
    """Leaves the withdrawals of what may be a rehearsal to the review."""
    assert other.folder
    records, withdrawn = without_withdrawals(other.records, rolled.records)
    for name, since in (unsure_in(records) | dict.fromkeys(withdrawn, restored_at(other.folder))).items():
        rolled.unsure[name] = max(rolled.unsure.get(name, 0.0), since)
    if withdrawn:
        rolled.warnings.append(warning_about(other.folder, withdrawn))
    return records


def _join(rolled: Rolled, other: OldLedger, backup: list[Record]) -> None:
    ours, theirs = rolled.records, other.records
    if other.may_be_a_rehearsal:
        theirs, names = without_replacements(_without_unsure(rolled, other), ours)
        if names:
            rolled.warnings.append(
                f"These datasets were replaced in {other.folder}, which may be from a rehearsal. Each stays "
                f"as it was, and the new one is kept beside it: {', '.join(names)}."
            )
    if other.is_partial:
        rolled.owed += _logged_in(theirs, Table.REVOCATION)
        rolled.warnings.append(
            f"Part of the ledger in {other.folder} was in the vault, and no folder has it. Jobs that have "
            "ended since the backup may be lost or run again, and new ones that may have ended are held."
        )
    if not _can_take(ours, theirs):
        rolled.warnings.append(f"The ledger in {other.folder} was given up before the backup, and is left.")
        return
    name = set_aside_name(theirs) + "-part" * other.is_partial  # the whole is merged once its files turn up
    if other.is_partial and name in _merged_into(ours):
        return
    is_heir = has(theirs, last_write(ours)) and _merged_into(ours) <= _merged_into(theirs)
    common, is_real = backup if has(theirs, last_write(backup)) else [], not other.may_be_a_rehearsal
    choices, jobs_left = choices_to_take(ours, theirs, common, is_real=is_real)
    merged = _merged(_written(ours, choices), theirs, name, is_heir and is_real)
    settings, left = settings_to_take(ours, theirs, merged, is_real=is_real)
    rolled.records = _written(merged, settings)
    if LedgerRows(ours).floors() != LedgerRows(theirs).floors() and not awaits_a_controller(theirs):
        here, there = StoredJobs(LedgerRows(ours)), StoredJobs(LedgerRows(merged))
        rolled.has_unlisted_jobs |= not all(map(there.is_over, {*there.numbers()} - {*here.numbers()}))
    if left := left + jobs_left:
        rolled.warnings.append(
            f"These were changed both in {other.folder} and in the pool that went on without it. The pool's "
            f"own change, or else the latest, stands: {', '.join(left)}."
        )
    rolled.folders += [other.folder] if other.folder else []


def _written(records: list[Record], *batches: Writes) -> list[Record]:
    ledger = dict[str, bytes | None](records)
    for writes in batches:
        ledger.update(writes)
    return [(key, value) for key, value in ledger.items() if value is not None]


def _with_unsure_jobs_held(records: list[Record]) -> list[Record]:
    """A finished job whose record is lost looks like one that has never had a turn."""
    rows, writes = LedgerRows(records), {}
    jobs, hold = StoredJobs(rows), Sweep(JobState.HELD, reason=MAY_HAVE_ENDED)
    for name, submission in rows.rows(Table.SUBMISSION, Submission):
        family = jobs.family(int(name))
        if family and family.rest_count and submission.rest is JobState.QUEUED and not submission.is_waiting:
            writes[Table.SUBMISSION.key(name)] = encode(replace(submission, rest=hold.state, rest_hold=hold))
    return _written(records, writes)


def _recency(ledger: OldLedger) -> tuple[bool, int, int]:
    was_in_use = not (ledger.is_idle or awaits_a_controller(ledger.records))
    return was_in_use, LedgerRows(ledger.records).floors().sequence, _last_id(ledger.records)


def _can_take(ours: list[Record], theirs: list[Record]) -> bool:
    """A merge brings back only the jobs whose ids this ledger has passed over, or has not come to."""
    last, skipped = _last_id(theirs), SkippedNumbers(LedgerRows(ours))
    return last >= _last_id(ours) or any(skipped.has(each, last + 1) for each in _PASSED_OVER)


def _merged(ours: list[Record], theirs: list[Record], its_name: str, is_heir: bool) -> list[Record]:
    """What a restore passed over counts as skipped, but only meanwhile: files under those are kept."""
    rows, ledger = LedgerRows(ours), dict(ours)
    lost = dict[str, bytes]()
    for counter, name in LOST.items():
        ranges = {each: last for each, last in rows.raw(Table.SKIPPED).items() if each.startswith(f"{name}/")}
        if not ranges and rows.floors().sequence and _last_id(theirs) < _last_id(ours):  # by 0.6.0
            ranges = {f"{name}/1": encode(LedgerRows(theirs).row(Table.COUNTER, counter, int) or 0)}
        for each, last in ranges.items():
            if (key := Table.SKIPPED.key(counter + each.removeprefix(name))) not in ledger:
                lost[key] = last
    theirs = without_outdated_datasets(ours, theirs)
    unvouched = (Table.UNVOUCHED.key(ONLY), encode(True))  # so twins leave room for a later folder's ids
    merged = _written(ours, *merge([*ours, *lost.items(), unvouched], theirs, its_name, is_heir=is_heir))
    before_twins = max(_last_id(ours), _last_id(theirs))
    return _written(merged, SkippedNumbers(rows).add(LOST_JOBS, before_twins, _last_id(merged)))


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


async def _with_cold_files(records: list[Record], folders: Sequence[Path]) -> tuple[list[Record], int]:
    async def read_file(name: str) -> bytes:
        namespace = Namespace.of_ledger_file(name)
        for folder in filter(has_vault, folders):
            with suppress(*UNREADABLE), opened_vault(folder) as vault:
                return vault.get(namespace, namespace.upload[0])
        raise TidepoolError(Code.NOT_FOUND, f"No folder has {name}.")

    return await cold.readable_part(records, read_file)
