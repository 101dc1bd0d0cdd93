"""The life of this broker's etcd member: join or found a cluster, stay while that is any use, start over."""

import asyncio
import logging
import secrets
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from typing import NoReturn

import aiohttp
from msgspec.structs import replace

from tidepool.broker.ledger.etcd import seal
from tidepool.broker.ledger.gateway import Gateway, Unanswered
from tidepool.broker.peers import Peers, Report, Standing
from tidepool.broker.recovery import Notes
from tidepool.broker.replication.cluster import Cluster, Member, View
from tidepool.broker.replication.cold_start import Found, Rest, Wait, decide
from tidepool.broker.replication.process import (
    MemberStopped,
    client_endpoint,
    listening,
    peer_url,
    running_etcd,
)
from tidepool.broker.replication.storage import Salvage, Storage
from tidepool.broker.replication.upkeep import Upkeep
from tidepool.model.ids import Address
from tidepool.net.tls import Credentials
from tidepool.node.folder import Folder

STEP_SECONDS = 0.1
CHECK_SECONDS = 0.3
CATCH_UP_SECONDS = 900.0
HUNG_AFTER_CHECKS = 30

log = logging.getLogger(__name__)


class Keeper:
    def __init__(
        self,
        folder: Folder,
        storage: Storage,
        peers: Peers,
        credentials: Credentials,
        session: aiohttp.ClientSession,
    ) -> None:
        self._folder = folder
        self._me = folder.address
        self._storage = storage
        self._peers = peers
        self._credentials = credentials
        self._session = session
        self._notes = Notes(folder)
        self._own = self._cluster([self._me])
        self._salvage: Salvage | None = None

    async def run(self) -> NoReturn:
        while True:
            try:
                await self._step()
            except (MemberStopped, Unanswered, TimeoutError) as error:
                self._say(
                    f"This broker's member of the ledger will start again: {error or 'it was too slow'}"
                )
            await asyncio.sleep(STEP_SECONDS)

    async def _step(self) -> None:
        self._peers.standing = replace(self._peers.standing, without=self._notes.without())
        reports = await self._peers.survey()
        if voters := [address for address, report in reports.items() if report.standing.voting]:
            cluster = self._cluster(voters)
            try:
                view = await cluster.view()
            except Unanswered:
                pass
            else:
                return await self._join_if_welcome(cluster, view)
        return await self._try_cold_start()

    async def _join_if_welcome(self, cluster: Cluster, view: View | None) -> None:
        if view is None or not (view.disk.opened or self._me in view.disk.seats):
            self._say("Waiting for the other brokers to open the ledger.")
        elif view.disk.opened and not self._peers.enrolled:
            self._say("This broker has been revoked. Stop it.")
        elif any(member.learner and member.broker != self._me for member in view.members):
            self._say("Waiting for another broker to catch up with the ledger, as only one can at a time.")
        else:
            await self._join(cluster, view)

    async def _join(self, cluster: Cluster, view: View) -> NoReturn:
        if former := view.member_at(self._me):
            await cluster.remove(former)
        await seal(cluster.gateway)  # from here on, the others' disks can do without the former member's
        self._stand(Standing(running=True, generation=view.disk.generation))
        try:
            members = await cluster.add_learner(self._me)
        except Unanswered:  # most likely another learner was quicker
            self._stand(Standing())
            raise
        names = ",".join(f"{_member_name(member.broker)}={member.peer_urls[0]}" for member in members)
        async with self._member({"INITIAL_CLUSTER_STATE": "existing", "INITIAL_CLUSTER": names}, members):
            async with asyncio.timeout(CATCH_UP_SECONDS):
                await self._catch_up(cluster, next(each for each in members if each.broker == self._me))
            await self._vote()

    async def _catch_up(self, cluster: Cluster, me: Member) -> None:
        await cluster.take_seat(self._me, self._folder.name)
        goal = (await cluster.status()).raft_index
        while True:
            with suppress(Unanswered):
                if (await self._own.status()).raft_applied_index >= goal:
                    break
            await asyncio.sleep(STEP_SECONDS)
        self._storage.may_vote()
        while me in await _members_or(cluster, [me]):  # it is listed as a learner
            try:
                await cluster.promote(me)
                break
            except Unanswered:
                await asyncio.sleep(STEP_SECONDS)

    async def _try_cold_start(self) -> None:
        if not self._peers.standing.rest:
            names = {address: name for name, address in self._peers.brokers().items()}
            self._salvage = await self._storage.salvage(names | {self._me: self._folder.name})
            disk = self._salvage.disk if self._salvage else None
            self._stand(Standing(rest=Rest(secrets.token_hex(8), disk)))
        reports = await self._peers.survey()
        rests = self._rests(reports)
        self._peers.seats = tuple(seat for rest in rests.values() if rest.disk for seat in rest.disk.seats)
        match decide(rests, reports.keys(), self._given_up(reports)):
            case Wait(reason):
                self._say(reason)
            case Found(founder) as plan if founder == self._me:
                # Each answer of a survey is from a different moment. Two equal surveys share one.
                again = await self._peers.survey()
                if self._rests(again) == rests and not any(each.standing.running for each in again.values()):
                    await self._found(plan)

    async def _found(self, plan: Found) -> NoReturn:
        assert self._salvage is not None
        log.info("Founding generation %d of the ledger from this broker's disk", plan.generation)
        self._stand(Standing(running=True, generation=plan.generation))
        settings = {
            "INITIAL_CLUSTER_STATE": "new",
            "INITIAL_CLUSTER": f"{_member_name(self._me)}={peer_url(self._me)}",
            "INITIAL_CLUSTER_TOKEN": secrets.token_hex(8),
        }
        async with self._member(settings, []):
            while not await _members_or(self._own, []):
                await asyncio.sleep(STEP_SECONDS)
            await self._own.found(plan, self._salvage.records)
            self._storage.may_vote()
            await self._vote()

    async def _vote(self) -> NoReturn:
        self._salvage = None
        self._peers.standing = replace(self._peers.standing, voting=True, waiting="")
        log.info("Voting in generation %d of the ledger", self._peers.standing.generation)
        while True:
            with suppress(Unanswered):
                if (view := await self._own.view()) and view.disk.opened:
                    await seal(self._own.gateway)
                    break
                await Upkeep(self._own, self._peers).tend_members()
            await asyncio.sleep(STEP_SECONDS)
        self._storage.discard_salvage()
        await Upkeep(self._own, self._peers).run()

    @asynccontextmanager
    async def _member(self, settings: Mapping[str, str], members: list[Member]) -> AsyncIterator[None]:
        """Runs a new member on an empty directory, for as long as that is any use."""
        place = {"NAME": _member_name(self._me), **listening(self._folder.listen, self._me)}
        try:
            await self._storage.new_member()
            async with (
                running_etcd(self._storage.etcd, self._credentials, {**place, **settings}),
                asyncio.TaskGroup() as tasks,
            ):
                tasks.create_task(self._watch(members))
                yield
        except* (MemberStopped, Unanswered, TimeoutError) as errors:
            raise errors.exceptions[0] from None
        finally:
            self._stand(Standing())

    async def _watch(self, members: list[Member]) -> NoReturn:
        """Raises once the member is of no more use. Mere silence from the others is never a reason."""
        failures = 0
        while True:
            await asyncio.sleep(CHECK_SECONDS)
            if self._peers.standing.voting:
                heard = await _members_or(self._own, [])
                members, failures = heard or members, 0 if heard else failures + 1
            if failures >= HUNG_AFTER_CHECKS:
                raise MemberStopped("etcd has stopped answering")
            reports = await self._peers.survey()
            if any(each.standing.generation > self._peers.standing.generation for each in reports.values()):
                raise MemberStopped("the others have founded a later generation")
            await self._check_quorum([member.broker for member in members if not member.learner], reports)

    async def _check_quorum(self, voters: list[Address], reports: Mapping[Address, Report]) -> None:
        given_up = {self._peers.brokers().get(name) for name in self._given_up(reports)}
        silent = [voter for voter in voters if voter != self._me and voter not in reports]
        stopped = [voter for voter in voters if voter in reports and not reports[voter].standing.running]
        stopped += [voter for voter in silent if voter in given_up]
        if voters and len(voters) - len(stopped) <= len(voters) // 2:
            raise MemberStopped("too many of the others have stopped for there to be a quorum again")
        if (silent or self._notes.without()) and self._peers.standing.voting:
            await self._note_quorum(silent)
        elif self._peers.standing.voting:
            self._say("")

    async def _note_quorum(self, silent: list[Address]) -> None:
        try:
            view = await self._own.view()
        except Unanswered:
            names = [name for name, address in self._peers.brokers().items() if address in silent]
            self._say(
                f"The ledger has no quorum, and waits for {' and '.join(names) or 'the other brokers'}."
            )
        else:
            self._say("")
            if view and view.disk.opened:
                self._notes.clear_without()
                self._peers.standing = replace(self._peers.standing, without=())

    def _rests(self, reports: Mapping[Address, Report]) -> dict[Address, Rest]:
        standings = {address: each.standing for address, each in reports.items()}
        standings[self._me] = self._peers.standing
        return {address: standing.rest for address, standing in standings.items() if standing.rest}

    def _given_up(self, reports: Mapping[Address, Report]) -> set[str]:
        return {
            *self._notes.without(),
            *(name for each in reports.values() for name in each.standing.without),
        }

    def _cluster(self, brokers: list[Address]) -> Cluster:
        return Cluster(Gateway(self._session, lambda: [client_endpoint(broker) for broker in brokers]))

    def _stand(self, standing: Standing) -> None:
        self._peers.standing = replace(
            standing, without=self._notes.without(), waiting=self._peers.standing.waiting
        )

    def _say(self, waiting: str) -> None:
        if waiting and waiting != self._peers.standing.waiting:
            log.warning("%s", waiting)
        self._peers.standing = replace(self._peers.standing, waiting=waiting)


def _member_name(broker: Address) -> str:
    return f"broker-{broker}"


async def _members_or(cluster: Cluster, otherwise: list[Member]) -> list[Member]:
    try:
        return await cluster.members()
    except Unanswered:
        return otherwise
