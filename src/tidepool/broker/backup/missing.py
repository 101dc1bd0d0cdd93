"""Finds the files that a rolled-forward ledger names and the restored vault lacks, and has it say so.

It first takes back what an earlier restore said of files that have turned up since.
"""

from contextlib import aclosing
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace

from tidepool.broker.backup.editing import LedgerEditor
from tidepool.broker.backup.files import Inventory, Need, Reader
from tidepool.broker.backup.folder import Backup
from tidepool.broker.backup.summary import Summary, summarise
from tidepool.broker.core.schema import Inputs, LedgerRows, LostResults, Table
from tidepool.broker.ledger.interface import Record
from tidepool.broker.signer import Signer
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace, Section
from tidepool.model.ids import Digest, JobId, UserName
from tidepool.model.job import Output
from tidepool.model.units import counted


async def account_for_files(
    records: list[Record], vault: Path, backup: Backup, backed_up: Inventory
) -> tuple[list[Record], Summary]:
    """What the backup lacked too is left as it was, since the pool had already lost that."""
    async with (
        aiohttp.ClientSession() as session,
        aclosing(Reader(Disk(vault, 0), session, {}, {})) as reader,
    ):
        records, warnings = await _take_back(records, reader, backup)
        inventory = Inventory(records, backup.pool_keys)
        if lost := await _lost(reader, inventory.needs, but=set(backed_up.needs)):
            records, more = await _admit(records, lost, inventory, backed_up, reader, backup)
            warnings += more
            inventory = Inventory(records, backup.pool_keys)
            await _lost(reader, inventory.needs)
        summary = summarise(backup, inventory, reader)
    reached = max(backup.taken_at, inventory.last_event_at)
    with_gaps = set(summary.with_gaps).difference(str(need.namespace) for need in lost)
    return records, replace(summary, taken_at=reached, with_gaps=sorted(with_gaps), warnings=warnings)


async def _take_back(records: list[Record], reader: Reader, backup: Backup) -> tuple[list[Record], list[str]]:
    """Also warns of what is still lost."""
    rows, ledger, inventory = LedgerRows(records), dict(records), Inventory(records, backup.pool_keys)
    lost_uploads, lost_results, found = inventory.core.storage.unknown_uploads(), [], []
    for name, inputs in rows.rows(Table.INPUTS, Inputs):
        user, digest = name.partition("/")[0], inputs.bundle.digest
        if not inputs.whole and inventory.core.storage.is_in_use(user, digest):
            need = Need(Namespace.of_inputs(user, digest, inputs.number), Output(), inputs.bundle)
            if await _lost(reader, [need]):
                lost_uploads.add((user, digest))
            else:
                ledger[Table.INPUTS.key(name)] = msgspec.msgpack.encode(replace(inputs, whole=True))
    editor = LedgerEditor(list(ledger.items()), Signer(*backup.pool_keys.secrets))
    for job, (need, was) in results_once_lost(records, inventory).items():
        if is_whole := not await _lost(reader, [need]):
            found.append(job)
        else:
            lost_results.append(job)
        if reader.found[need].size:
            editor.core.lost_files.find_results(job, was, are_whole=is_whole)
    editor.core.lost_files.release_readers(lost_uploads, found)
    warnings = _named("No folder has yet given back the results of", lost_results, "")
    return editor.finish(), warnings + _named_uploads("No folder has yet given back", lost_uploads)


def results_once_lost(records: list[Record], inventory: Inventory) -> dict[JobId, tuple[Need, LostResults]]:
    """Of the jobs that have not been removed since."""
    return {
        job: (Need(Namespace.of_job(record.user, record.files_under), Output(), was.results), was)
        for job, was in LedgerRows(records).rows(Table.LOST_RESULTS, LostResults)
        if (record := inventory.core.storage.record(job))
    }


async def _lost(reader: Reader, needs: list[Need], but: set[Need] | None = None) -> list[Need]:
    for error in (await reader.read(needs)).values():
        raise error
    return [need for need in needs if reader.found[need].lost and need not in (but or ())]


async def _admit(
    records: list[Record],
    lost: list[Need],
    inventory: Inventory,
    backed_up: Inventory,
    reader: Reader,
    backup: Backup,
) -> tuple[list[Record], list[str]]:
    uploads = {
        (x.namespace.user, x.namespace.upload[0]) for x in lost if x.namespace.section is Section.INPUTS
    }
    ledger, rows = dict(records), LedgerRows(records)
    for name in (f"{user}/{digest}" for user, digest in uploads):  # so that it can be uploaded again
        if inputs := rows.row(Table.INPUTS, name, Inputs):
            ledger[Table.INPUTS.key(name)] = msgspec.msgpack.encode(replace(inputs, whole=False))
    editor = LedgerEditor(list(ledger.items()), Signer(*backup.pool_keys.secrets))
    files = editor.core.lost_files
    kept = {job: need.output for job, need in backed_up.of_jobs.items()}
    without_output, without_results, lost_needs = [], [], set(lost)
    for job, need in inventory.of_jobs.items():
        if need not in lost_needs:
            continue
        if await _lost(reader, [need._replace(bundle=None)]):
            files.lose_output(job, kept.get(job, Output()))
            without_output.append(job)
        if need.bundle and await _lost(reader, [results := Need(need.namespace, Output(), need.bundle)]):
            files.lose_results(job, are_some_left=reader.found[results].size > 0)
            without_results.append(job)
    held = files.hold_readers(uploads, without_results)
    editor.core.control.resume_sweeps()
    editor.core.long_changes.finish()
    warnings = [
        *_named("No folder has the latest output of", without_output, ""),
        *_named("No folder has the results of", without_results, " Any that had succeeded is now failed."),
        *_named("No folder has the inputs of", held, " They are held."),
        *_named_uploads("No folder has", uploads),
    ]
    return editor.finish(), warnings


def _named_uploads(what: str, uploads: set[tuple[UserName, Digest]]) -> list[str]:
    users = ", ".join(sorted({user for user, _ in uploads}))
    return [f"{what} {counted(len(uploads), 'upload')} or kept checkpoint of {users}."] if uploads else []


def _named(what: str, jobs: list[JobId], outcome: str) -> list[str]:
    return [f"{what} {counted(len(jobs), 'job')}: {', '.join(jobs)}.{outcome}"] if jobs else []
