"""Verifies a backup, and makes a lone broker's folder of it.

Its ledger is the latest that the backup or an old broker's folder has. That may still lack writes, so it is
recovered (rule 15) before any broker can answer from it. The other brokers are retired, because a cold start
would prefer their disks to it. The pool then grows again as usual.
"""

import asyncio
import os
import secrets
import shutil
import time
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, contextmanager, nullcontext, suppress
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace

from tidepool.broker.backup.checkpoints import SalvagedCheckpoints, labels_in
from tidepool.broker.backup.editing import LedgerEditor
from tidepool.broker.backup.files import Inventory, Need, Reader
from tidepool.broker.backup.folder import Backup, BackupFolder
from tidepool.broker.backup.missing import account_for_files, results_once_lost
from tidepool.broker.backup.old_folders import (
    UNREADABLE,
    in_the_way,
    is_a_brokers,
    latest_keys,
    opened_vault,
    readable_vaults,
)
from tidepool.broker.backup.old_ledgers import Rolled, roll_forward
from tidepool.broker.backup.rehearsals import awaits_a_controller
from tidepool.broker.backup.summary import Summary, summarise
from tidepool.broker.core import recover
from tidepool.broker.core.recovery.acceptance import LOST, NUMBERS_PER_ERA
from tidepool.broker.core.recovery.trust import review_of
from tidepool.broker.core.schema import ONLY, Doubt, Halt, Inputs, LedgerRows, SkippedNumbers, Table
from tidepool.broker.ledger.checksum import last_term_was_checked, position, with_checksum
from tidepool.broker.ledger.interface import Record
from tidepool.broker.ledger.sqlite import create
from tidepool.broker.peers import read_roster
from tidepool.broker.rekey import carried_over, new_credentials
from tidepool.broker.replication import cold_start
from tidepool.broker.replication.storage import Salvage, Storage
from tidepool.broker.signer import Signer
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace, Section
from tidepool.config.node_file import NodeFile
from tidepool.config.reader import read_toml
from tidepool.durable import write_file
from tidepool.files import blobs
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import EPOCHS_PER_ERA, FINAL_STATES, SEQUENCES_PER_ERA
from tidepool.model.revocations import Revocation
from tidepool.model.views import Member, Role
from tidepool.net.addresses import split_address
from tidepool.node.create import complete, write_key
from tidepool.node.enrolment import Enrolled
from tidepool.node.folder import Folder, Layout

KNOCK_SECONDS = 3.0


class _TakenAgain(TidepoolError):
    """A `take` has replaced the ledger, and then deletes what only the earlier one needed."""


async def verify_backup(source: BackupFolder) -> Summary:
    """Reads every byte that a restore would need."""
    while True:
        backup = source.read()
        with suppress(_TakenAgain), source.left_to_its_owner():
            return await _read_whole(source, backup, Inventory(backup.records, backup.pool_keys))


async def restore_backup(
    source: BackupFolder, path: Path, salvage: Sequence[Path] = (), *, revokes_tokens: bool = False
) -> Summary:
    """`path` is no node's folder until the last step, so a restore that fails starts nothing.

    `salvage` are old brokers' folders.
    """
    if in_the_way(path):
        raise TidepoolError(Code.CONFLICT, f"{path} is not empty. Move it aside, or name a new folder.")
    for old in salvage:
        if not is_a_brokers(old):
            raise TidepoolError(Code.INVALID, f"{old} has no vault or ledger. Name an old broker's folder.")
    backup = source.read()
    inventory = Inventory(backup.records, backup.pool_keys)
    await require_stopped(backup.records)
    try:
        with source.left_to_its_owner():
            return await _restore(source, backup, inventory, path, salvage, revokes_tokens)
    except (TidepoolError, OSError):
        shutil.rmtree(Layout(path).data, ignore_errors=True)  # a copy, whose room the next try needs
        raise


async def merge_backup(source: BackupFolder, broker: Folder) -> Summary:
    """Gives a stopped broker the backup's files, and its ledger as one that was set aside."""
    backup = source.read()
    if not backup.pool_keys.is_of_same_pool(broker.pool_keys()):
        raise TidepoolError(Code.CONFLICT, f"{source.path} is a backup of another pool.")
    if not read_roster(broker).replicated:
        raise TidepoolError(
            Code.CONFLICT, "This pool has given up no broker, so it has no jobs to bring back."
        )
    if broker.path.stat().st_uid != os.geteuid():
        raise TidepoolError(Code.FORBIDDEN, f"{broker.path} belongs to another user. Run this as them.")
    with source.left_to_its_owner():
        inventory = Inventory(backup.records, backup.pool_keys)
        await _read_whole(source, backup, inventory)
        summary = await _read_whole(source, backup, inventory, copy_to=Disk(broker.data / "vault"))
    Storage(broker.data).put_aside(
        Salvage(cold_start.Disk(0, 0, {}, opened=False), with_checksum(backup.records))
    )
    return summary


async def _restore(
    source: BackupFolder,
    backup: Backup,
    inventory: Inventory,
    path: Path,
    salvage: Sequence[Path],
    revokes_tokens: bool,
) -> Summary:
    await _read_whole(source, backup, inventory)
    layout = Layout(path)
    write_key(path, backup.key)
    vault = Disk(layout.data / "vault")
    rolled = await roll_forward(backup, salvage, layout.data)
    salvage = [each for each in salvage if each not in rolled.rehearsals]
    keys = carried_over(backup.pool_keys, latest_keys(salvage, backup))
    signer = Signer(*keys.secrets)
    vaults = readable_vaults(salvage, rolled.warnings)
    await require_stopped(rolled.records)
    others = [broker for broker in _brokers_in(rolled.records) if broker.name != backup.broker.name]
    labelled = await asyncio.to_thread(_last_sequence_of, vaults, signer)
    used = max(rolled.used_sequence, labelled, source.restored_sequence())
    records = _with_its_broker(rolled.records, backup, has_new_key=keys.secret != backup.pool_keys.secret)
    records = _with_skip(_recovered(records, others, used, backup.records))
    records = _with_doubts_of(rolled, records)
    source.note_restored(LedgerRows(records).floors().sequence)

    summary = await _read_whole(source, backup, inventory, copy_to=vault)
    if salvage:
        later = Inventory(records, keys)
        wanted = {*summary.lost, *(str(need.namespace) for need in set(later.needs) - set(inventory.needs))}
        wanted.update(summary.with_gaps, map(str, _unfinished_uploads(records)))
        wanted.update(str(need.namespace) for need, _ in results_once_lost(records, later).values())
        records, missed = await asyncio.to_thread(_salvage_all, records, vaults, vault, later, wanted, signer)
        records, summary = await account_for_files(
            records, vault.directory, replace(backup, pool_keys=keys), inventory
        )
        summary = replace(summary, unsalvaged=missed, rolled_from=rolled.folders)
    records, token = _with_new_token(
        records, signer, revokes_tokens, rolled.owed, has_old_ledger=rolled.has_a_disks_word
    )
    suspends = bool(LedgerRows(records).raw(Table.SUSPENDED)) and not revokes_tokens
    summary = replace(summary, warnings=[*rolled.warnings, *summary.warnings], suspends_tokens=suspends)
    create(Storage(layout.data).sqlite, with_checksum(records))
    write_file(layout.settings, backup.settings.encode(), 0o644)
    retired = tuple(broker.name for broker in others)
    keys = replace(keys, retired=retired, restored_at=time.time(), restored_token=token)
    keys = replace(keys, salvaged_to=backup.broker.name if salvage or keys.salvaged_to else "")
    settings, certificate = read_toml(layout.settings, NodeFile), backup.certificate
    if keys.secret != backup.pool_keys.secret:
        key, certificate = new_credentials(keys, backup.broker, settings.advertise or settings.listen)
        write_key(path, key)
    complete(path, settings, keys.authority, Enrolled(backup.broker, certificate, (), keys))
    return summary


def _with_its_broker(records: list[Record], backup: Backup, *, has_new_key: bool) -> list[Record]:
    """Which may have been revoked since. If the pool's key has changed, a thief may have the backup's."""
    own = LedgerRows(backup.records).row(Table.MEMBER, backup.broker.name, Member)
    if own is None:
        return records
    row = msgspec.msgpack.encode(replace(own, key="") if has_new_key else own)
    return list((dict(records) | {Table.MEMBER.key(own.name): row}).items())


def _last_sequence_of(folders: Sequence[Path], signer: Signer) -> int:
    """Only an earlier era's saves are taken back, and a copy of a backup lacks the note of a restore."""
    sequences = [0]
    for folder in folders:
        with suppress(*UNREADABLE), opened_vault(folder) as disk:
            epochs = (label.save.saved.checkpoint.epoch for _, label in labels_in(disk, signer))
            sequences += (each // EPOCHS_PER_ERA * SEQUENCES_PER_ERA for each in epochs)
    return max(sequences)


async def _read_whole(
    source: BackupFolder, backup: Backup, inventory: Inventory, copy_to: Disk | None = None
) -> Summary:
    """Read it first without `copy_to`, so that whatever reading mends is its owner's."""
    try:
        with nullcontext() if copy_to else _as_its_owner(source):
            return await _read_files(source, backup, inventory, copy_to)
    except TidepoolError:
        if source.read() == backup:
            raise
    raise _TakenAgain(Code.CONFLICT, f"{source.path} was taken again while it was being read. Try again.")


@contextmanager
def _as_its_owner(source: BackupFolder) -> Iterator[None]:
    try:
        with source.written_as_its_owner():
            yield
    finally:  # a thread that began meanwhile keeps the owner's ids
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor())


async def _read_files(
    source: BackupFolder, backup: Backup, inventory: Inventory, copy_to: Disk | None
) -> Summary:
    async with aiohttp.ClientSession() as session, aclosing(Reader(source.disk(), session, {}, {})) as reader:
        for error in (await reader.read(inventory.needs, copy_to)).values():
            raise error
        for need in inventory.needs:
            was_wanted = backup.has_only_partial or need not in inventory.only_partial
            if was_wanted and not _is_as_taken(backup, need, reader):
                raise TidepoolError(
                    Code.INVALID,
                    f"Part of {need.namespace} is missing or damaged in {source.path}. Use another backup, "
                    "or mend this one by taking it again.",
                )
    return summarise(backup, inventory, reader)


def _is_as_taken(backup: Backup, need: Need, reader: Reader) -> bool:
    _, lost, in_gaps = reader.found[need]
    if backup.lacking is not None:
        return lost | in_gaps <= backup.lacking
    disk, namespace = reader.disk, need.namespace
    return not (lost or (in_gaps and (disk.damage_in_pack(namespace) or disk.set_aside(namespace))))


def _unfinished_uploads(records: list[Record]) -> Iterator[Namespace]:
    """Their clients go on from the parts that were acknowledged. Or an earlier restore lost them."""
    for name, inputs in LedgerRows(records).rows(Table.INPUTS, Inputs):
        if not inputs.whole:
            yield Namespace.of_inputs(name.partition("/")[0], inputs.bundle.digest, inputs.number)


def _salvage_all(
    records: list[Record],
    folders: list[Path],
    new: Disk,
    inventory: Inventory,
    wanted: set[str],
    signer: Signer,
) -> tuple[list[Record], list[str]]:
    """Returns the ledger with the checkpoints that only the vaults knew of, and what could not be read."""
    checkpoints, missed = SalvagedCheckpoints(records, signer, new), list[str]()
    for folder in folders:
        with opened_vault(folder) as old:
            missed += (f"{namespace} in {folder}" for namespace in _salvage(old, new, inventory, wanted))
            checkpoints.copy_from(old)
    records, torn = checkpoints.finish()
    return records, [*missed, *map(str, torn)]


def _salvage(old: Disk, new: Disk, inventory: Inventory, wanted: Collection[str]) -> list[Namespace]:
    """Copies the `wanted` namespaces, and unfinished jobs' output. Returns those it could not read whole."""
    logged, missed = old.packer.unreplayed(), []
    for namespace in sorted({*old.namespaces(), *logged}, key=str):
        record = inventory.core.storage.record(namespace.name) if namespace.section is Section.JOBS else None
        if (not record or record.state in FINAL_STATES) and str(namespace) not in wanted:
            continue
        in_log = {blobs.name_of(blob[: blobs.HEADER_BYTES]): blob for blob in logged.get(namespace, ())}
        digests, is_all = old.in_sight(namespace)
        for digest in new.lacking(namespace, {*digests, *in_log}):
            try:
                blob = in_log.get(digest) or old.get(namespace, digest)
            except (TidepoolError, OSError):
                is_all = False
            else:
                new.put(namespace, digest, blob)
        try:
            remnants = old.remnants(namespace)
            is_all &= not (old.damage_in_pack(namespace) or old.set_aside(namespace))
        except OSError:
            remnants, is_all = {}, False
        for digest in new.lacking(namespace, remnants):
            if len(remnants[digest]) > blobs.HEADER_BYTES:
                new.put(namespace, digest, remnants[digest])
            else:
                new.keep_links(namespace, [remnants[digest]])
                is_all = False
        if not is_all:
            missed.append(namespace)
    return missed


def _brokers_in(records: list[Record]) -> list[Member]:
    return [each for _, each in LedgerRows(records).rows(Table.MEMBER, Member) if each.role is Role.BROKER]


async def require_stopped(records: list[Record]) -> None:
    await asyncio.gather(*(_require_stopped(broker) for broker in _brokers_in(records) if not broker.revoked))


async def _require_stopped(broker: Member) -> None:
    try:
        async with asyncio.timeout(KNOCK_SECONDS):
            _, writer = await asyncio.open_connection(*split_address(broker.address or ""))
    except OSError:
        return
    writer.close()
    raise TidepoolError(
        Code.CONFLICT, f"{broker.name} still answers at {broker.address}. Stop every broker before a restore."
    )


def _recovered(
    records: list[Record], retired: list[Member], used_sequence: int, backup: list[Record] | None = None
) -> list[Record]:
    """`backup` is what `records` were rolled forward from. Its last write has surely been heard of.

    So has the beginning of a later era, if a controller has served it.
    """
    backup, earlier = backup or records, LedgerRows(records).row(Table.HALT, ONLY, Halt)
    used_sequence = max(used_sequence, earlier.shown_sequence if earlier else 0)
    ledger: dict[str, bytes | None] = dict(records)
    for broker in retired:
        ledger[Table.MEMBER.key(broker.name)] = msgspec.msgpack.encode(replace(broker, revoked=True))
    halt = (Table.HALT.key(ONLY), msgspec.msgpack.encode(Halt(used_sequence, "It was restored.")))
    for writes in recover([*records, halt]):
        ledger.update(writes)
    served_in = 0 if awaits_a_controller(records) else LedgerRows(records).floors().sequence
    seen = max(position(backup), served_in)
    ledger.update(review_of(records, is_logged=last_term_was_checked(backup), seen=seen))
    return [(key, value) for key, value in ledger.items() if value is not None]


def _with_doubts_of(rolled: Rolled, records: list[Record]) -> list[Record]:
    """For the review of a ledger that has just been recovered."""
    doubt = LedgerRows(records).row(Table.DOUBT, ONLY, Doubt)
    assert doubt and doubt.review
    review = replace(doubt.review, unsure=doubt.review.unsure | rolled.unsure)
    if rolled.has_unlisted_jobs:
        review = replace(review, lacks_saves=True, lacks_lists=True)
    row = msgspec.msgpack.encode(replace(doubt, review=review))
    return list((dict(records) | {Table.DOUBT.key(ONLY): row}).items())


def _with_new_token(
    records: list[Record],
    signer: Signer,
    revokes_others: bool,
    owed: Sequence[Revocation] = (),
    *,
    has_old_ledger: bool = True,
) -> tuple[list[Record], str]:
    core = (editor := LedgerEditor(records, signer)).core
    if has_old_ledger:
        core.trust.note_old_ledger()
    elif not revokes_others:
        core.trust.suspend_tokens()
    core.trust.issue_admin_token()
    core.trust.repeat_lost(list(owed))  # only now, as they may revoke every other administrator
    if revokes_others:
        core.trust.revoke_all_tokens()
    assert core.accounts.rescue_token
    return editor.finish(), core.accounts.rescue_token


def _with_skip(records: list[Record]) -> list[Record]:
    """A restore of another backup may have had this era, and a stamp says so only once a node connects."""
    ledger, skip = LedgerRows(records), secrets.randbelow(NUMBERS_PER_ERA // 2)
    changes = {Table.FLOORS.key(ONLY): msgspec.msgpack.encode(replace(ledger.floors(), skip=skip))}
    for counter, lost in LOST.items():
        last = ledger.row(Table.COUNTER, counter, int) or 0
        changes[Table.COUNTER.key(counter)] = msgspec.msgpack.encode(last + skip)
        changes |= SkippedNumbers(ledger).add(lost, last, last + skip)
    return list((dict(records) | changes).items())
