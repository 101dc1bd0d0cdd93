"""Revoking a broker, so that its machine may be erased as soon as the answer comes.

Each step is brief and may be repeated. Until all are done the answer is `unavailable`, and a client
asks again.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from tidepool.broker.core import BrokerCore
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.peers import BrokerPeers
from tidepool.broker.replication.cluster import View
from tidepool.broker.replication.ports import PortCheck
from tidepool.broker.replication.process import NEEDS_ETCD, has_etcd
from tidepool.broker.vault.service import Vault
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.model.views import Member, Role
from tidepool.net.calls import Reach

VIEW_SECONDS = 0.8


class Departures:
    def __init__(
        self,
        me: str,
        peers: BrokerPeers,
        ports: PortCheck,
        vault: Reach[Vault],
        unheard_mirrors: Callable[[], set[str]],
        awaits_files_of: Callable[[], str],
    ) -> None:
        self._awaits_files_of = awaits_files_of
        self._unheard_mirrors = unheard_mirrors
        self._me = me
        self._peers = peers
        self._ports = ports
        self._vault = vault
        self.view: Callable[[], Awaitable[View | None]] | None = None  # once the ledger has left SQLite

    async def require_handed_over(self, leaver: Member, brokers: dict[str, Address]) -> None:
        """Before the revocation. `brokers` are the ledger's. One that is gone can hand nothing over."""
        others = {name: address for name, address in brokers.items() if name != leaver.name}
        if not others or self._peers.is_out_of_touch(leaver.address or ""):
            if self.view is None and leaver.name == self._awaits_files_of():
                raise TidepoolError(
                    Code.CONFLICT,
                    f"{leaver.name} was not revoked, because it does not answer, and has the only copy of "
                    f"files that {self._me} has lost. Start it, or if it is gone for good, run "
                    f"`tidepool broker recover DIR` on {self._me} first.",
                )
            return
        if self.view is None and leaver.name != self._me:
            await self._require_all_here(leaver.name)
            return
        if gone := sorted(name for name, address in others.items() if self._peers.is_out_of_touch(address)):
            raise TidepoolError(
                Code.CONFLICT,
                f"{leaver.name} was not revoked, because {gone[0]} does not answer and may lack what it has. "
                f"Start {gone[0]}, or if it is gone for good, revoke it first.",
            )
        if self._peers.brokers() != brokers:
            raise _not_yet("the brokers have not all heard of each other")
        if lagging := await self._vault(Vault.hand_over_everywhere, leaver.name):
            raise _not_yet(f"the vault of {lagging[0]} is not known to have all of {leaver.name}'s files")
        if self.view is None:
            if not await asyncio.to_thread(has_etcd):
                raise TidepoolError(Code.UNFIT_MACHINE, NEEDS_ETCD)
            self._peers.plan_move()
            if obstacle := self._ports.obstacle():
                raise _not_yet(obstacle)
            self._peers.replicate()
        view = await self._view()
        if late := sorted(name for name, address in others.items() if address not in view.voters):
            raise _not_yet(f"{late[0]} is still copying the ledger")

    async def _require_all_here(self, leaver: str) -> None:
        """This broker keeps the ledger, so it alone must have what the leaver has."""
        if leaver not in self._peers.brokers():
            raise _not_yet("the brokers have not all heard of each other")
        if leaver in self._unheard_mirrors():
            raise _not_yet(f"{leaver} may have a later ledger than {self._me}")
        if {self._me, leaver} & set(await self._vault(Vault.hand_over_everywhere, leaver)):
            raise _not_yet(f"the vault of {self._me} is not known to have all of {leaver}'s files")

    async def require_released(self, leaver: Member) -> None:
        """After the revocation. Until then a quorum, or a cold start, would still wait for it."""
        if self.view is None:
            return
        view = await self._view()
        if leaver.name in view.disk.seats.values() or (
            leaver.address in view.voters and leaver.address not in view.disk.seats
        ):
            raise _not_yet(f"{leaver.name} is revoked, but must run until it has left the ledger's cluster")

    async def _view(self) -> View:
        with suppress(Unanswered, TimeoutError):
            async with asyncio.timeout(VIEW_SECONDS):
                if self.view and (view := await self.view()) and view.disk.opened:
                    return view
        raise _not_yet("the ledger is moving to the other brokers")


def brokers_in(core: BrokerCore) -> dict[str, Address]:
    brokers = core.members.of_role(Role.BROKER)
    return {broker.name: broker.address for broker in brokers if broker.address and not broker.revoked}


def _not_yet(why: str) -> TidepoolError:
    return TidepoolError(Code.UNAVAILABLE, f"Stop no broker yet: {why}.")
