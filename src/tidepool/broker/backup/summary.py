from msgspec import Struct

from tidepool.broker.backup.files import Inventory, Reader
from tidepool.broker.backup.folder import Backup


class Summary(Struct, frozen=True):
    taken_at: float
    broker: str
    jobs: int
    vault_bytes: int


def summarise(backup: Backup, inventory: Inventory, reader: Reader) -> Summary:
    jobs = sum(inventory.core.reports.pool().jobs.values())
    return Summary(
        backup.taken_at, backup.broker.name, jobs, sum(reader.sizes[need] for need in inventory.needs)
    )
