"""The cluster's housekeeping. Only the broker whose member leads etcd does it, one step at a time."""

import asyncio
import logging
import random
import time
from collections import Counter
from contextlib import suppress
from typing import Any, NoReturn

from msgspec import Struct

from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.peers import BrokerPeers
from tidepool.broker.replication.cluster import Cluster, Member, Status, View
from tidepool.broker.replication.process import client_endpoint
from tidepool.model.ids import Address

MEMBERS_SECONDS = 0.5
SPACE_SECONDS = 30.0
DEFRAGMENT_SECONDS = 300.0
DEFRAGMENT_FROM_BYTES = 64 << 20  # of waste
IDLE_LEARNER_ROUNDS = 6
DOUBLE_LEAD_ROUNDS = 10  # of calm, since a move holds up writes for a moment

log = logging.getLogger(__name__)


class _Alarms(Struct):
    alarms: list[dict[str, Any]] = []


class Upkeep:
    def __init__(self, own: Cluster, peers: BrokerPeers) -> None:
        self._own = own
        self._peers = peers
        self._idle_rounds: Counter[int] = Counter()
        self._double_lead_rounds = 0

    async def run(self) -> NoReturn:
        space_tended_at = time.monotonic()
        while True:
            with suppress(Unanswered):
                if time.monotonic() - space_tended_at > SPACE_SECONDS or await self._is_full():
                    space_tended_at = time.monotonic()
                    await self.tend_space()
                await self.tend_members()
            await asyncio.sleep(MEMBERS_SECONDS)

    async def tend_members(self) -> None:
        if not (view := await self._view_if_leading()):
            self._double_lead_rounds = 0
            return
        await self._shed_double_lead(view)
        if member := self._to_remove(view):
            log.info("Removing the member at %s from the ledger's cluster", member.broker)
            await self._own.remove(member)
        elif view.disk.opened:
            for seat, name in view.disk.seats.items():
                is_out = self._peers.is_dead(seat) or self._is_revoked(name) or self._is_copy(name, seat)
                if is_out and not view.member_at(seat):
                    await self._own.clear_seat(seat, view)
                    log.info("%s gave up its seat, so a cold start will not wait for it", name)
        elif len(view.voters) >= min(2, len(set(view.disk.seats.values()) - self._peers.given_up())):
            await self._own.open()

    async def tend_space(self) -> None:
        """etcd compacts by itself, but gives the space back only when told, and is blocked meanwhile."""
        if not (view := await self._view_if_leading()):
            return
        gateway = self._own.gateway
        alarms = (await gateway.ask_once("maintenance/alarm", {"action": "GET"}, _Alarms)).alarms
        full = [alarm for alarm in alarms if alarm.get("alarm") == "NOSPACE"]
        if full:
            log.error("The ledger has reached its quota. Compacting it; if this repeats, remove old jobs.")
            with suppress(Unanswered):  # it refuses a revision that is compacted already
                request = {"revision": str(view.disk.revision), "physical": True}
                await gateway.ask_once("kv/compaction", request, object, DEFRAGMENT_SECONDS)
        own_id = (await self._own.status()).header.member_id
        members = [
            self._own if each.id == own_id else Cluster(gateway.only(client_endpoint(each.broker)))
            for each in view.members
            if not each.learner
        ]
        statuses = [await member.status() for member in members]  # goes no further if one is away
        for member, status in zip(members, statuses, strict=True):
            if full or _is_wasteful(status):
                await member.gateway.ask_once("maintenance/defragment", {}, object, DEFRAGMENT_SECONDS)
        for alarm in full:
            await gateway.ask_once("maintenance/alarm", {**alarm, "action": "DEACTIVATE"}, object)

    async def _is_full(self) -> bool:
        """An alarm that an earlier release raised is stored, and stops them all."""
        return any("NOSPACE" in error for error in (await self._own.status()).errors)

    async def _shed_double_lead(self, view: View) -> None:
        """If both leads fell with one machine, etcd would have to elect before the brokers could."""
        reports = self._peers.reports
        heirs = [
            each for each in view.members if each.broker in reports and reports[each.broker].standing.voting
        ]
        is_calm = len(heirs) == len(view.members) - 1 >= 2
        self._double_lead_rounds = self._double_lead_rounds + 1 if self._peers.leading and is_calm else 0
        if self._double_lead_rounds >= DOUBLE_LEAD_ROUNDS:
            self._double_lead_rounds, heir = 0, random.choice(heirs)
            await self._own.hand_lead_to(heir)
            log.info("The member at %s now leads etcd, so that one loss cannot take both leads", heir.broker)

    async def _view_if_leading(self) -> View | None:
        status = await self._own.status()
        return await self._own.view() if status.leader == status.header.member_id else None

    def _to_remove(self, view: View) -> Member | None:
        """A dead voter could never vote again, and without it a cold start need not wait for its disk."""
        for member in view.members:
            if member.learner:
                if self._is_abandoned(member):
                    return member
            elif len(view.voters) > 2 and self._peers.is_dead(member.broker):
                return member
            elif view.disk.opened and len(view.voters) > 1:
                name = view.disk.seats.get(member.broker)
                if name and (self._is_revoked(name) or self._is_copy(name, member.broker)):
                    return member
        return None

    def _is_abandoned(self, learner: Member) -> bool:
        """One that nobody runs would keep every other learner out."""
        report = self._peers.reports.get(learner.broker)
        if not (report and report.standing.running):
            self._idle_rounds[learner.id] += 1
        return self._idle_rounds[learner.id] > IDLE_LEARNER_ROUNDS

    def _is_copy(self, name: str, address: Address) -> bool:
        return self._peers.brokers().get(name, address) != address

    def _is_revoked(self, name: str) -> bool:
        return name not in self._peers.brokers()


def _is_wasteful(status: Status) -> bool:
    return status.db_size - status.db_size_in_use > max(DEFRAGMENT_FROM_BYTES, status.db_size_in_use)
