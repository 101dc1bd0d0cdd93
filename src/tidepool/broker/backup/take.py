"""Takes a backup beside a running broker, which does nothing for it but serve blobs.

The ledger is read first, at one moment. Files never change, so whatever it refers to can be fetched later,
unless a user removes it meanwhile. Then the ledger is read again, and only what is new is fetched.
"""

import asyncio
import shutil
import sqlite3
import tempfile
import time
from contextlib import aclosing, suppress
from math import inf
from pathlib import Path

import aiohttp

from tidepool.broker.backup.files import Inventory, Reader, by_namespace
from tidepool.broker.backup.folder import Backup, BackupFolder, HasMore, key_is_lost
from tidepool.broker.backup.summary import Summary, summarise
from tidepool.broker.core.accounts.backup_key import backup_key_in
from tidepool.broker.core.schema import ONLY, Halt, LedgerRows, Table
from tidepool.broker.ledger import cold
from tidepool.broker.ledger.checksum import verify, with_checksum
from tidepool.broker.ledger.etcd import OPEN, all_records
from tidepool.broker.ledger.gateway import Gateway, get
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.ledger.interface import LedgerDamaged, Record
from tidepool.broker.ledger.spare import sound_records
from tidepool.broker.peers import HAS_SALVAGE_FILE, read_roster
from tidepool.broker.replication.process import client_endpoint, make_credentials
from tidepool.broker.replication.storage import Storage
from tidepool.broker.vault.leader_client import voters
from tidepool.broker.vault.namespace import Namespace
from tidepool.durable import sync_directory
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.site_messages import SITE_BEAT_SECONDS
from tidepool.net.http import client_session
from tidepool.net.tls import client_context
from tidepool.node.folder import Folder, Layout

MOST_PASSES = 20
STAMP_SECONDS = 4 * SITE_BEAT_SECONDS


async def take_backup(broker: Folder, target: BackupFolder) -> Summary:
    """An earlier backup in `target` is brought up to date, and stays whole until that is done."""
    free = shutil.disk_usage(target.path).free if target.path.exists() else inf
    try:
        return await _take_or_clear_up(broker, target)
    except (TidepoolError, OSError) as error:
        if not _is_of_the_disk(error) or shutil.disk_usage(target.path).free <= free:
            raise
    return await _take_or_clear_up(broker, target)  # what a killed run had left was in the way


def _is_of_the_disk(error: TidepoolError | OSError) -> bool:
    return isinstance(error, OSError) or error.code is Code.UNFIT_MACHINE


async def _take_or_clear_up(broker: Folder, target: BackupFolder) -> Summary:
    try:
        return await _take(broker, target)
    except (TidepoolError, OSError) as error:
        if _is_of_the_disk(error):
            with suppress(TidepoolError, OSError):
                await _give_room_back(target)
        raise


async def _give_room_back(target: BackupFolder) -> None:
    """What a run has copied is otherwise kept for the next, which on a full disk would never succeed."""
    sync_directory(target.path)  # so that no power cut brings an older ledger back
    kept = target.read() if target.is_complete else None
    needs = Inventory(kept.records, kept.pool_keys).needs if kept else []
    async with aiohttp.ClientSession() as session, aclosing(Reader(target.disk(), session, {}, {})) as reader:
        reader.remove_others(needs)
        for namespace, its in by_namespace(needs).items():
            with suppress(TidepoolError, OSError):
                await reader.trim(namespace, its)


async def _take(broker: Folder, target: BackupFolder) -> Summary:
    keys, files = broker.pool_keys(), broker.credentials
    earlier = target.read() if target.is_complete else None
    if earlier and not earlier.pool_keys.is_of_same_pool(keys):
        raise HasMore(f"{target.path} is a backup of another pool. Name a new folder.")
    roster = read_roster(broker)
    routes = {name: broker.route_to(address) for name, address in roster.brokers.items()}
    its_voters = voters(broker.name, routes, roster.replicated)
    salvaged_to = "" if (broker.data / HAS_SALVAGE_FILE).exists() else keys.salvaged_to
    async with (
        client_session(client_context(files), broker.source_ip) as session,
        aclosing(Reader(target.disk(), session, routes, its_voters, salvaged_to)) as reader,
    ):
        missed_before: set[Namespace] = set()
        for _ in range(MOST_PASSES):
            taken_at, records = time.time(), await read_ledger(broker)
            read_at = time.monotonic()
            if records != cold.without_files(records):
                records = with_checksum(await cold.whole(records, reader.read_ledger_file))
            _require_progress(LedgerRows(records), earlier, target.path)
            inventory = Inventory(records, keys)
            inventory.core.members.require(broker.name)
            missed = await reader.read(inventory.needs)
            for need, error in missed.items():
                if need.namespace in missed_before:
                    raise TidepoolError(
                        error.code, f"No backup was taken, for want of {need.namespace}. {error}"
                    )
            lost = {need.namespace for need in inventory.needs if need in missed or reader.found[need].lost}
            if lost <= missed_before:  # so they were not being removed
                break
            missed_before = lost
        else:
            raise TidepoolError(
                Code.UNAVAILABLE, "Jobs were removed faster than they were copied. Try again."
            )
        needs = by_namespace(need for need in inventory.needs if need.namespace in lost)
        for old in Inventory(earlier.records, keys).needs if earlier and lost else ():
            if old.namespace in needs and all(
                [await reader.hides(each, old) for each in needs[old.namespace]]
            ):
                raise HasMore(
                    f"The pool has lost output of {old.namespace} that {target.path} still has, so that is "
                    "left as it was. Keep it, and name a new folder.",
                )
    # A restore believes only a controller that has seen the backup's last write, and beats carry the stamps.
    await asyncio.sleep(read_at + STAMP_SECONDS - time.monotonic())
    return commit(broker, target, taken_at, records, inventory, reader)


def commit(
    broker: Folder,
    target: BackupFolder,
    taken_at: float,
    records: list[Record],
    inventory: Inventory,
    reader: Reader,
) -> Summary:
    """Of a ledger whose files `reader` has found in `target`."""
    keys, files = broker.pool_keys(), broker.credentials
    texts = (path.read_text() for path in (Layout(broker.path).settings, files.key, files.certificate))
    settings, key, certificate = texts
    found = (reader.found[need] for need in inventory.needs)
    lacking = frozenset(name for each in found for name in each.lost | each.in_gaps)
    backup = Backup(
        taken_at, records, broker.identity, settings, key, certificate, keys, lacking, has_only_partial=True
    )
    target.commit(backup)
    reader.remove_others(inventory.needs)
    return summarise(backup, inventory, reader)


def _require_progress(ledger: LedgerRows, earlier: Backup | None, path: Path) -> None:
    """A nightly backup must not replace a good one with a ledger that has lost writes."""
    if halt := ledger.row(Table.HALT, ONLY, Halt):
        raise TidepoolError(Code.CONFLICT, f"No backup was taken. {halt.message}")
    if earlier:
        old = LedgerRows(earlier.records)
        terms = dict(ledger.rows(Table.TERM, int))
        if ledger.floors() != old.floors() or any(
            terms.get(term, 0) < last for term, last in old.rows(Table.TERM, int)
        ):
            raise HasMore(
                f"The pool has lost writes or been recovered since {path} was taken, so that may hold what "
                "the pool lacks. Name a new folder.",
            )


def key_for(broker: Folder, records: list[Record]) -> bytes | None:
    """A ledger may lose it, so a note beside the keys that it protects says that there was one."""
    key, note = backup_key_in(records), Layout(broker.path).keys / "encrypts-backups"
    if key:
        with suppress(OSError):
            note.touch()
    elif note.exists():
        raise key_is_lost("Its earlier backups were encrypted")
    return key


def keeps_the_ledger(broker: Folder) -> bool:
    """The second of two has only a mirror."""
    return not broker.brokers or read_roster(broker).replicated


async def read_ledger(broker: Folder) -> list[Record]:
    roster = read_roster(broker)
    if not keeps_the_ledger(broker):
        raise TidepoolError(
            Code.INVALID, f"{broker.name} does not keep the ledger. Run this on the pool's first broker."
        )
    try:
        return await _read_etcd(broker) if roster.replicated else sound_records(Storage(broker.data).sqlite)
    except (OSError, sqlite3.Error, Unanswered, LedgerDamaged) as error:
        raise TidepoolError(
            Code.UNAVAILABLE, f"Cannot read the ledger ({error}). See that `tidepool brokers` finds it ready."
        ) from None


async def _read_etcd(broker: Folder) -> list[Record]:
    with tempfile.TemporaryDirectory() as keys:
        tls = client_context(make_credentials(Path(keys), broker.pool_keys().secret, "backup.invalid"))
    async with client_session(tls, broker.source_ip) as session:
        gateway = Gateway(session, lambda: [client_endpoint(broker.local_address)])
        start = await gateway.transact([], [get(OPEN)])
        if not start.pairs:
            raise Unanswered("it is not open yet")
        records = await all_records(gateway)
        if (await gateway.transact([], [get(OPEN)])).header.member_id != start.header.member_id:
            raise Unanswered("the broker started again meanwhile")  # and may have renumbered the revisions
    verify(records)
    return records
