"""Decides when a running member is of no more use. Stopping is always safe, but silence alone is no reason:
a member that is only cut off can carry on when the others are back, with no cold start.
"""

import asyncio
from typing import NoReturn

from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.peers import BrokerPeers
from tidepool.broker.recovery import Notes
from tidepool.broker.replication.cluster import Cluster, Member
from tidepool.broker.replication.cold_start import waiting_for
from tidepool.broker.replication.process import MemberStopped
from tidepool.model.ids import Address

CHECK_SECONDS = 0.3
HUNG_AFTER_CHECKS = 30


class Watch:
    def __init__(self, me: Address, own: Cluster, peers: BrokerPeers, notes: Notes) -> None:
        self._me = me
        self._own = own
        self._peers = peers
        self._notes = notes
        self._has_quorum = True
        self._has_opened = False  # so this disk is known to be the latest

    async def run(self, members: list[Member]) -> NoReturn:
        """Raises `MemberStopped`. A learner cannot list the members, so it goes by those given."""
        failures = 0
        while failures < HUNG_AFTER_CHECKS:
            await asyncio.sleep(CHECK_SECONDS)
            self._peers.amend(without=self._notes.without())
            if self._peers.standing.voting:
                heard = await self._own.members_or([])
                members, failures = heard or members, 0 if heard else failures + 1
            await self._peers.survey()
            self._require_a_future([member.broker for member in members if not member.learner])
            if self._peers.standing.voting:
                await self._explain()
                if self._has_opened and not self._has_quorum:
                    self._give_up_a_dead_partner(members)
        raise MemberStopped("etcd has stopped answering")

    def _give_up_a_dead_partner(self, members: list[Member]) -> None:
        if partner := self._peers.partner_to_give_up({member.broker for member in members}):
            self._notes.give_up([partner])

    def _require_a_future(self, voters: list[Address]) -> None:
        others = {address: report.standing for address, report in self._peers.reports.items()}
        if any(other.generation > self._peers.standing.generation for other in others.values()):
            raise MemberStopped("the others have founded a later generation")
        if any(other.too_old_for == self._peers.standing.generation for other in others.values()):
            raise MemberStopped("a broker with an older etcd or a later ledger must found it again")
        given_up = {self._peers.brokers().get(name) for name in self._peers.given_up()} - {self._me}
        if not self._has_quorum:  # a revoked voter has no name here, so only a cold start can give it up
            given_up |= set(voters) - {self._me, *self._peers.brokers().values()}
        stopped = sum(not others[each].running if each in others else each in given_up for each in voters)
        if voters and 2 * (len(voters) - stopped) <= len(voters):
            raise MemberStopped("too many of the others have stopped for there to be a quorum again")

    async def _explain(self) -> None:
        """Says what the ledger waits for, and forgets an administrator's override once it has served."""
        try:
            view, self._has_quorum = await self._own.view(), True
        except Unanswered:
            view, self._has_quorum = None, False
        if view and view.disk.opened:
            self._has_opened = True
            self._peers.say("")
            self._notes.clear_without()
            return
        answering = {self._me, *self._peers.reports}
        silent = sorted(name for name, address in self._peers.brokers().items() if address not in answering)
        self._peers.say(waiting_for(silent) if silent else "Waiting for the other brokers' members.")
