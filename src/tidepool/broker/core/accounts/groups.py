"""Groups of users. A group exists while it has a user, or other shares than 1."""

from collections import Counter
from collections.abc import Callable
from unicodedata import normalize

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import tally
from tidepool.broker.core.schema import LedgerRows, Table
from tidepool.model import limits
from tidepool.model.access import Act, GroupView
from tidepool.model.ids import GroupName


class Groups:
    def __init__(
        self, ledger: LedgerRows, outbox: Outbox, audit: Audit, on_shares: Callable[[GroupName, int], None]
    ) -> None:
        self._outbox = outbox
        self._audit = audit
        self._on_shares = on_shares
        self._shares = dict(ledger.rows(Table.GROUP, int))
        self._users: Counter[GroupName] = Counter()
        for name, shares in self._shares.items():
            on_shares(name, shares)

    def named(self, text: str) -> GroupName:
        """An existing group's name if it differs only in case, since lists are typed by many hands."""
        name = limits.group_name(normalize("NFC", text))
        if name in self._users or name in self._shares:
            return name
        folded = name.casefold()
        known = (*self._users, *self._shares)
        return next((each for each in known if normalize("NFC", each).casefold() == folded), name)

    def count_user(self, group: GroupName, change: int) -> None:
        if group:
            tally(self._users, group, change)

    def shares(self, group: GroupName) -> int:
        return self._shares.get(group, 1)

    def set_shares(self, text: str, shares: int) -> GroupView:
        name = self.named(text)
        limits.check_range("shares", shares, 1, limits.MAX_SHARES)
        if shares != self.shares(name):
            self._outbox.boundary()
            self._audit.record(Act.GROUP_CHANGE, name, f"shares {shares}")
            self._on_shares(name, shares)
            if shares == 1:
                del self._shares[name]
                self._outbox.delete(Table.GROUP.key(name))
            else:
                self._shares[name] = shares
                self._outbox.put(Table.GROUP.key(name), shares)
        return self._view(name)

    def views(self) -> tuple[GroupView, ...]:
        return tuple(map(self._view, sorted({*self._users, *self._shares})))

    def _view(self, name: GroupName) -> GroupView:
        return GroupView(name, self.shares(name), self._users[name])
