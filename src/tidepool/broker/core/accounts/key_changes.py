"""Brings the ledger in step with the broker's keys, once `broker rekey` has changed those.

Every core looks, so a ledger that comes back from a backup or an old disk is treated again.
See journal/changing-the-key.md.
"""

from msgspec.structs import replace

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.jobs.records import SUBMISSION_COUNTER
from tidepool.broker.core.outbox import REVOCATION_COUNTER, Outbox
from tidepool.broker.core.schema import ONLY, Doubt, KeyChange, LedgerRows, Table
from tidepool.broker.signer import LastIssued, Signer
from tidepool.model.access import Act


class KeyChanges:
    def __init__(
        self,
        ledger: LedgerRows,
        outbox: Outbox,
        audit: Audit,
        accounts: Accounts,
        members: Members,
        signer: Signer,
    ) -> None:
        self._outbox = outbox
        self._audit = audit
        self._accounts = accounts
        self._members = members
        self._signer = signer
        self._last = ledger.row(Table.KEY_CHANGE, ONLY, KeyChange)
        signer.former_until = self._last.former_until if self._last else None

    def follow(self) -> None:
        """Every token goes, since its file names the old authority and would show it to whoever has that."""
        if self._last.key == self._signer.key_id if self._last else not self._signer.has_former:
            return
        with self._outbox.unlogged():  # a ledger that loses this does it again
            self._members.revoke_join_tokens()
        self._members.forget_brokers_keys()
        self._accounts.replace_all_tokens(self._signer.admin_token)
        self._store(KeyChange(self._signer.key_id))
        self._audit.record(Act.POOL_REKEY, "", "every token was revoked")

    def tick(self) -> None:
        """Until the ledger is believed, what other nodes show of it may be all under a former key."""
        if self._last and not self._last.former_until and self._outbox.doubt == Doubt():
            last = LastIssued(*map(self._outbox.last_issued, (SUBMISSION_COUNTER, REVOCATION_COUNTER)))
            self._store(replace(self._last, former_until=last))

    def _store(self, change: KeyChange) -> None:
        self._last, self._signer.former_until = change, change.former_until
        self._outbox.boundary()
        self._outbox.put(Table.KEY_CHANGE.key(ONLY), change)
