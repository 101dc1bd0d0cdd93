"""One request, as its handler sees it."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeAlias, TypeVar

from tidepool.broker.core import BrokerCore
from tidepool.broker.departures import Departures
from tidepool.broker.leadership import Leadership
from tidepool.broker.vault.service import Vault
from tidepool.model.ids import UserName
from tidepool.model.job import Stamp
from tidepool.net.calls import Reach

T = TypeVar("T")
Use: TypeAlias = Callable[[BrokerCore, UserName], T]


@dataclass(frozen=True, slots=True)
class Call:
    """The token is checked in the same step that uses the core, so a revoked one changes nothing."""

    leadership: Leadership
    vault: Reach[Vault]
    token: str
    needs_admin: bool
    as_user: UserName | None
    subject: str  # the job or the name in the path
    stamp: Stamp | None  # that the client was given earlier
    linger: float = 0.0  # to which a wait is drawn out
    departures: Departures | None = None

    async def run(self, use: Use[T]) -> T:
        return await self.leadership.call(lambda core: use(core, self._user(core)))

    async def watch(self, read: Use[T], done: Callable[[T], bool], seconds: float) -> T:
        """Read again whenever the job in the path changes, until `done` or for `seconds` at most."""
        if not seconds:
            return await self.run(read)
        return await self.leadership.watch(
            self.subject, lambda core: read(core, self._user(core)), done, max(seconds, self.linger)
        )

    def _user(self, core: BrokerCore) -> UserName:
        if self.stamp:
            core.trust.refuse_other_recovery(self.stamp)
            core.sites.witness(self.stamp)
            core.require_running()
        return core.accounts.acting_user(self.token, self.as_user, self.needs_admin)
