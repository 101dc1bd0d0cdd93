from pathlib import Path

from msgspec import Struct

from tidepool.broker.backup.files import Inventory, Reader
from tidepool.broker.backup.folder import Backup


class Summary(Struct, frozen=True):
    taken_at: float  # after a roll forward, the time of the last event that the ledger records
    broker: str
    jobs: int
    vault_bytes: int
    lost: list[str]  # namespaces with a blob that no broker had
    with_gaps: list[str]  # and those that lack output since an earlier restore
    unsalvaged: list[str] = []  # and those of which an old folder could not give everything
    unexported: list[str] = []  # jobs that are over, whose checkpoints were still only on hosts
    rolled_from: list[Path] = []  # the old folders whose ledgers were later than the backup
    warnings: list[str] = []
    suspends_tokens: bool = False  # for want of an old ledger, which would have had every revocation


def summarise(backup: Backup, inventory: Inventory, reader: Reader) -> Summary:
    jobs = sum(inventory.core.reports.pool().jobs.values())
    found = [(str(need.namespace), reader.found[need]) for need in inventory.needs]
    return Summary(
        backup.taken_at,
        backup.broker.name,
        jobs,
        sum(each.size for _, each in found),
        sorted({name for name, each in found if each.lost}),
        sorted({name for name, each in found if each.in_gaps}),
        unexported=inventory.core.exports.of_stopped_jobs(),
    )
