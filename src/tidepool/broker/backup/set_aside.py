"""Backs up a ledger that a broker has set aside. Its files come from that broker's own disk, as the others
may never have had them, and would not serve a broker that was revoked.
"""

from contextlib import aclosing
from pathlib import Path

import aiohttp

from tidepool.broker.backup.files import Inventory, Reader
from tidepool.broker.backup.folder import BackupFolder, given_back
from tidepool.broker.backup.summary import Summary
from tidepool.broker.backup.take import commit
from tidepool.broker.ledger import cold
from tidepool.broker.ledger.checksum import with_checksum
from tidepool.broker.ledger.interface import LedgerDamaged, Record
from tidepool.broker.replication.storage import read_salvage
from tidepool.broker.vault.disk import Disk
from tidepool.model.errors import Code, TidepoolError
from tidepool.node.folder import Folder


def ledger_set_aside(file: Path) -> list[Record]:
    try:
        return read_salvage(file).records
    except LedgerDamaged:
        raise TidepoolError(Code.INVALID, f"{file} is damaged, or is no ledger that was set aside.") from None


async def back_up_set_aside(broker: Folder, file: Path, target: BackupFolder) -> Summary:
    """The broker must be stopped."""
    if target.is_complete:
        raise TidepoolError(Code.CONFLICT, f"{target.path} holds a backup already. Name a new folder.")
    records, vault = ledger_set_aside(file), (broker.data / "vault").resolve()
    with given_back(vault.parent, [vault.name], vault / "users"):
        async with (
            aiohttp.ClientSession() as session,
            aclosing(Reader(Disk(vault, 0), session, {}, {})) as own,
        ):
            records = with_checksum(await cold.whole(records, own.read_ledger_file))
            inventory = Inventory(records, broker.pool_keys())
            for error in (await own.read(inventory.needs, target.disk())).values():
                raise error
            async with aclosing(Reader(target.disk(), session, {}, {})) as copied:
                for error in (await copied.read(inventory.needs)).values():
                    raise error
    return commit(broker, target, file.stat().st_mtime, records, inventory, copied)
