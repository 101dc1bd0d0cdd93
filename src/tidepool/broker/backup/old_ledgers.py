"""Reads the ledgers in old brokers' folders, for the saves, ends and withdrawals that a backup lacks."""

import logging
import shutil
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from tidepool.broker.backup.folder import given_back
from tidepool.broker.core import BrokerCore
from tidepool.broker.core.jobs.stored_jobs import StoredJobs
from tidepool.broker.core.schema import LedgerRows, Table
from tidepool.broker.ledger import cold
from tidepool.broker.ledger.checksum import position
from tidepool.broker.ledger.interface import LedgerDamaged, Record
from tidepool.broker.replication.lineage import has, last_write
from tidepool.broker.replication.storage import Storage
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace
from tidepool.model.errors import TidepoolError
from tidepool.model.views import Member
from tidepool.model.withdrawals import Withdrawal
from tidepool.node.folder import Layout

_UNREADABLE = (TidepoolError, LedgerDamaged, OSError)

log = logging.getLogger(__name__)


async def ledgers_after(backup: list[Record], folders: Sequence[Path], scratch: Path) -> list[LedgerRows]:
    """Of each history that went on from the backup, the latest first. A restore begins another."""
    found: list[list[Record]] = []
    for folder in folders:
        try:
            with TemporaryDirectory(dir=scratch) as copy:
                records = await _read(Layout(folder).data, Path(copy))
        except _UNREADABLE as error:
            log.warning("The ledger in %s cannot be read, and is left out: %s", folder, error)
            continue
        if records and has(records, last_write(backup)):
            found.append(records)
    latest: list[list[Record]] = []
    for records in sorted(found, key=position, reverse=True):
        if not any(has(each, last_write(records)) for each in latest):
            latest.append(records)
    return list(map(LedgerRows, latest))


def learn_from(later: LedgerRows, core: BrokerCore) -> None:
    """Controllers are heard all the same, since a disk cannot show that it is the latest."""
    jobs = StoredJobs(later)
    for number in core.lost_saves.unfinished():
        if (submission := jobs.submission(number)) and submission.limits:
            core.lost_saves.take_limits(number, submission.limits)
        for record in filter(None, jobs.records(number).values()):
            for holder in filter(None, (later.row(Table.MEMBER, name, Member) for name in record.holders)):
                core.sites.readmit(holder)
            core.sites.hear_of(record)
    core.trust.repeat_lost([each for _, each in later.rows(Table.WITHDRAWAL, Withdrawal)])


async def _read(data: Path, copy: Path) -> list[Record]:
    """From a copy, since reading a ledger changes its files."""
    with suppress(shutil.Error, FileNotFoundError):  # its spare may be sound
        shutil.copytree(data / "ledger", copy / "ledger", copy_function=shutil.copyfile)
    for path in copy.rglob("*"):
        path.chmod(0o700)
    if not (salvage := await Storage(copy).salvage({})):
        return []

    async def read_file(name: str) -> bytes:
        namespace = Namespace.of_ledger_file(name)
        return vault.get(namespace, namespace.upload[0])

    with suppress(*_UNREADABLE), opened_vault(data) as vault:
        return await cold.whole(salvage.records, read_file)
    return cold.without_files(salvage.records)


@contextmanager
def opened_vault(data: Path) -> Iterator[Disk]:
    """Whatever opening it makes is left to the folder's owner."""
    path = data / "vault"
    with given_back(path.resolve().parent, [path.resolve().name], path / "users"):
        yield Disk(path)
