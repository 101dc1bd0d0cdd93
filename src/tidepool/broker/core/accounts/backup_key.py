"""The key under which every broker encrypts its backups. It is in the ledger so that none can lack it."""

from collections.abc import Iterable

from msgspec import msgpack

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import ONLY, LedgerRows, Table
from tidepool.model.access import Act, BackupKeyRequest
from tidepool.model.errors import Code, TidepoolError


def backup_key_in(records: Iterable[tuple[str, bytes]]) -> bytes | None:
    """The ledger's cold files need not have been read."""
    stored = dict(records).get(Table.BACKUP_KEY.key(ONLY))
    return None if stored is None else msgpack.decode(stored, type=bytes)


class BackupKey:
    def __init__(self, ledger: LedgerRows, outbox: Outbox, audit: Audit) -> None:
        self._outbox = outbox
        self._audit = audit
        self._key = ledger.row(Table.BACKUP_KEY, ONLY, bytes)

    def set(self, request: BackupKeyRequest) -> None:
        if self._key == request.key and request.replace:
            raise TidepoolError(
                Code.INVALID,
                "That is the present key, so nothing has changed. For a new key, name a new file.",
            )
        if self._key == request.key:
            return
        if self._key and not request.replace:
            raise TidepoolError(
                Code.CONFLICT, "Backups are encrypted already, under another key. Add --replace to change it."
            )
        self._key = request.key
        self._outbox.boundary()
        self._outbox.put(Table.BACKUP_KEY.key(ONLY), request.key)
        self._audit.record(Act.POOL_BACKUP_KEY, "")
