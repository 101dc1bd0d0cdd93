"""The addresses that the pool may fetch. All that come here are in the form of `Url.as_prefix`."""

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import ONLY, LedgerRows, Table
from tidepool.model.access import Act
from tidepool.model.data import MAX_ORIGINS, MAX_PREFIX_CHARACTERS, AllowedOrigin, Origins
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.limits import check_range


class AllowedOrigins:
    def __init__(self, ledger: LedgerRows, outbox: Outbox, audit: Audit) -> None:
        self._outbox = outbox
        self._audit = audit
        self.view = ledger.row(Table.ORIGINS, ONLY, Origins) or Origins(())

    def allow(self, origin: AllowedOrigin) -> Origins:
        check_range("a prefix's length", len(origin.prefix + origin.s3), 1, MAX_PREFIX_CHARACTERS)
        if origin not in self.view.origins:
            others = self._without(origin.prefix)
            check_range("the number of origins", len(others) + 1, 1, MAX_ORIGINS)
            self._store([*others, origin], Act.ORIGIN_ALLOW, origin.prefix)
        return self.view

    def remove(self, prefix: str) -> Origins:
        if len(others := self._without(prefix)) == len(self.view.origins):
            raise TidepoolError(
                Code.NOT_FOUND,
                f"{prefix[:300]} is not among the origins. `tidepool origins list` shows them.",
            )
        self._store(others, Act.ORIGIN_REMOVE, prefix)
        return self.view

    def allows(self, address: str) -> bool:
        return any(address.startswith(each.prefix) for each in self.view.origins)

    def _without(self, prefix: str) -> list[AllowedOrigin]:
        return [each for each in self.view.origins if each.prefix != prefix]

    def _store(self, origins: list[AllowedOrigin], act: Act, prefix: str) -> None:
        self.view = Origins(tuple(sorted(origins, key=lambda each: each.prefix)))
        self._outbox.boundary()
        self._outbox.put(Table.ORIGINS.key(ONLY), self.view)
        self._audit.record(act, prefix)
