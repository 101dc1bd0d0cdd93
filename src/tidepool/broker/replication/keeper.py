"""The life of this broker's etcd member: join or found a cluster, stay while that is any use, start over."""

import asyncio
import logging
import secrets
import sqlite3
import time
from asyncio.subprocess import Process
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

import aiohttp
import msgspec
from msgspec.structs import replace

from tidepool.broker.core.recovery.trust import after_cold_start, past_lost_numbers
from tidepool.broker.core.schema import Table
from tidepool.broker.enrolment import hand_over_rescue_token
from tidepool.broker.ledger.checksum import position, with_checksum
from tidepool.broker.ledger.cold import without_files
from tidepool.broker.ledger.etcd import barrier
from tidepool.broker.ledger.gateway import Gateway, open_gateway
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.ledger.interface import LedgerDamaged, Record
from tidepool.broker.origin import Origin
from tidepool.broker.peers import FILLING, BrokerPeers, Report, Standing
from tidepool.broker.recovery import Notes
from tidepool.broker.replication import lineage
from tidepool.broker.replication.audit import Audit
from tidepool.broker.replication.cluster import Cluster, Member, View
from tidepool.broker.replication.cold_start import Disk, Found, Rest, Wait, decide, founder
from tidepool.broker.replication.handover import Handover
from tidepool.broker.replication.process import (
    MemberStopped,
    client_endpoint,
    etcd_version,
    listening,
    peer_url,
    running_etcd,
)
from tidepool.broker.replication.storage import Storage, read_salvage, set_aside_in
from tidepool.broker.replication.throttle import Throttle
from tidepool.broker.replication.upkeep import Upkeep
from tidepool.broker.replication.watch import Watch
from tidepool.broker.room import NoRoom
from tidepool.broker.tasks import first_of, until
from tidepool.model.formats import Format
from tidepool.model.ids import Address
from tidepool.net.tls import Credentials, client_context
from tidepool.node.folder import Folder

STEP_SECONDS = 0.1
WAIT_SECONDS = 0.5
OFFER_SECONDS = 2.0
CATCH_UP_SECONDS = 900.0
STREAMS_SECONDS = 15.0  # for etcd's two streams to a member to fill and time out, one after the other
ONLY_DISK_IS_DAMAGED = "The only broker's ledger and its spare are both damaged. Restore a backup."
ONLY_DISK_IS_EMPTY = (
    "The only broker's disk is empty. Put it back, restore a backup, or run `tidepool broker recover DIR` "
    "to go on without the jobs."
)

log = logging.getLogger(__name__)


class Keeper:
    def __init__(
        self,
        folder: Folder,
        storage: Storage,
        peers: BrokerPeers,
        credentials: Credentials,
        session: aiohttp.ClientSession,
        throttle: Throttle,
        handover: Handover,
    ) -> None:
        self._handover = handover
        self._throttle = throttle
        self._folder = folder
        self._me = folder.address
        self._storage = storage
        self._peers = peers
        self._credentials = credentials
        self._session = session
        self._notes = Notes(folder)
        self._own = self._cluster([folder.local_address])
        self._origin = Origin(folder.data)
        self._has_read_after_revocation = False
        self._streams_end_by = time.monotonic() + STREAMS_SECONDS
        self.alarm = asyncio.Event()  # set it when damage has been read from any member
        tls, endpoints = client_context(credentials), self._own.gateway.endpoints
        open_own = partial(open_gateway, tls, folder.source_ip, endpoints)
        self._audit = Audit(self._own.gateway, open_own, self._other_voters, self.alarm)

    async def run(self) -> NoReturn:
        while True:
            try:
                await self._step()
            except* LedgerDamaged as errors:
                self._storage.condemn_member()
                self._peers.note_damage(
                    f"its member of the ledger was damaged ({errors.exceptions[0]}), and was given up for a "
                    "fresh copy of the others'"
                )
            except* NoRoom as errors:
                self._peers.say(str(errors.exceptions[0]))
                await asyncio.sleep(WAIT_SECONDS)
            except* (MemberStopped, Unanswered, OSError, sqlite3.OperationalError) as errors:
                reason = str(errors.exceptions[0]) or "it was slow"
                again = f"This broker's member of the ledger will start again: {reason}"
                self._peers.say(self._peers.full_disk or again)
            await asyncio.sleep(STEP_SECONDS)

    async def _step(self) -> None:
        self._peers.amend(without=self._notes.without())
        reports = await self._peers.survey()
        if impostor := self._peers.wrong_address or await self._peers.rival():
            self._stand(Standing())
            self._peers.say(impostor)
            return await asyncio.sleep(WAIT_SECONDS)
        voters = [address for address, report in reports.items() if report.standing.voting]
        if voters and not any(reports[each].standing.too_old_for for each in voters):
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
            self._peers.say("Waiting for the other brokers to open the ledger.")
        elif view.disk.opened and not self._peers.enrolled:
            if not self._has_read_after_revocation and self._me not in view.disk.seats:
                await self._set_aside_what_it_lacks(cluster)
            kept = " Its ledger has writes that the pool lacks, in data/ledger/set-aside-*."
            self._peers.say("This broker has been revoked. Stop it." + kept * self._storage.has_set_aside())
        elif view.disk.opened and not self._peers.disk_trouble and (others := self._peers.yet_to_fill()):
            # It keeps its seat meanwhile, so the loss of a second disk stops a cold start, and is not silent.
            self._peers.say(FILLING.format(" and ".join(others)))
        elif any(member.learner and member.broker != self._me for member in view.members):
            self._peers.say("Waiting for another broker to catch up with the ledger: only one can at a time.")
        elif () < (own := await _etcd_series()) < (needed := await cluster.gateway.cluster_version()):
            await self._ask_to_found(cluster, view, own, needed)
        elif not self._peers.standing.rest and self._storage.may_have_more_than(await _id_of(cluster)):
            await self._rest()
        elif await self._removal_would_stall(cluster, view):
            self._peers.say("Waiting for the others' connections to this broker's last member to close.")
        else:
            await self._join(cluster, view)

    async def _removal_would_stall(self, cluster: Cluster, view: View) -> bool:
        """A power cut closes no connection. To remove a member, etcd stops until its writes to it end."""
        former = view.member_at(self._me)
        if not former or time.monotonic() > self._streams_end_by:
            return False
        return not await cluster.has_no_stream_to(former)

    async def _set_aside_what_it_lacks(self, cluster: Cluster) -> None:
        """A broker that was given up may have been revoked too, and have the only copy of some jobs."""
        if not self._peers.standing.rest and self._storage.may_have_more_than(await _id_of(cluster)):
            await self._rest()
        terms = await cluster.records_under(Table.TERM.key(""))
        await asyncio.to_thread(self._storage.set_salvage_aside, terms)
        self._has_read_after_revocation = True

    async def _ask_to_found(self, cluster: Cluster, view: View, *series: tuple[int, ...]) -> None:
        """A cluster's version never falls, so it takes a cold start. The seat makes this the founder."""
        self._storage.require_room_for_a_member((await cluster.status()).db_size)
        own, needed = (".".join(map(str, each)) for each in series)
        self._peers.say(f"This broker has etcd {own}, and waits for a ledger that does not need {needed}.")
        reports = self._peers.reports
        if all(each in reports for each in view.disk.seats if each != self._me):
            if self._me not in view.disk.seats:
                await cluster.take_seat(self._me, self._folder.name)
            self._stand(Standing(too_old_for=view.disk.generation))
        else:  # that cold start would wait for an absent broker
            self._stand(Standing())
        await asyncio.sleep(WAIT_SECONDS)

    async def _join(self, cluster: Cluster, view: View) -> NoReturn:
        Format.LEDGER.require(view.format or Format.LEDGER.version)
        self._storage.require_room_for_a_member((await cluster.status()).db_size)
        if former := view.member_at(self._me):
            await cluster.remove(former)
        await barrier(cluster.gateway)  # from here on, the others' disks can do without the former member's
        if view.disk.opened and self._me in view.disk.seats:
            await cluster.clear_seat(self._me, view)  # or a cold start would count this disk as one lost
        self._stand(Standing(running=True, generation=view.disk.generation))
        try:
            members = await cluster.add_learner(self._me)
        except Unanswered:  # most likely another learner was quicker
            self._stand(Standing())
            raise
        names = ",".join(f"{_member_name(member.broker)}={member.peer_urls[0]}" for member in members)
        settings = {"INITIAL_CLUSTER_STATE": "existing", "INITIAL_CLUSTER": names}
        async with self._member(settings, members) as process:
            async with asyncio.timeout(CATCH_UP_SECONDS):
                throttle = self._throttle
                await first_of(self._draw_level(cluster), throttle.keep_booked(), throttle.hold(process))
                await self._take_seat(cluster, next(each for each in members if each.broker == self._me))
            await self._vote()

    async def _draw_level(self, cluster: Cluster) -> None:
        goal = (await cluster.status()).raft_index
        while True:
            with suppress(Unanswered):
                if (await self._own.status()).raft_applied_index >= goal:
                    return
            await asyncio.sleep(STEP_SECONDS)

    async def _take_seat(self, cluster: Cluster, me: Member) -> None:
        await self._draw_level(cluster)  # with what was written while it was held back
        await self._audit.scrub()  # etcd sent it a copy of its leader's file, with any damage in that
        self._storage.may_vote(await _id_of(cluster), me.id)
        await cluster.take_seat(self._me, self._folder.name)
        while me in await cluster.members_or([me]):  # it is listed as a learner
            try:
                await cluster.promote(me)
                break
            except Unanswered:
                await asyncio.sleep(STEP_SECONDS)

    async def _rest(self) -> None:
        """Reads this disk, and says what it holds."""
        names = {address: name for name, address in self._peers.brokers().items()}
        salvage = await self._storage.salvage(names | {self._me: self._folder.name})
        rest = Rest(secrets.token_hex(8), None, self._origin.is_copy(), await _etcd_series())
        rest = replace(rest, never_voted=self._storage.never_voted)
        if salvage:
            newer = await asyncio.to_thread(self._newer_than, salvage.records)
            halted = lineage.halted_after(salvage.records)
            rest = replace(rest, disk=salvage.disk, halted_after=halted, newer=position(newer))
            if newer:
                salvage = replace(salvage, records=lineage.give_way(salvage.records, newer))
        self._handover.salvage = salvage
        self._stand(Standing(rest=rest))

    def _newer_than(self, records: list[Record]) -> list[Record]:
        ledgers = (each.records for each in self._storage.set_aside().values())
        return max((each for each in ledgers if lineage.supersedes(each, records)), key=position, default=[])

    async def _offer_newer(self) -> NoReturn:
        """Once the ledger halts for want of one that was set aside here, has every member stop."""
        while not await self._has_newer():
            await asyncio.sleep(OFFER_SECONDS)
        self._peers.amend(too_old_for=self._peers.standing.generation)
        await until(lambda: not self._other_voters())
        raise MemberStopped("its disk has a later ledger than the one that has halted")

    async def _offer_jobs(self) -> NoReturn:
        """Of the ledgers that were set aside here, once those can no longer be taken back whole."""
        while True:
            began, offered = time.monotonic(), set(self._peers.standing.set_aside)
            for path in set_aside_in(self._folder.data):
                with suppress(Unanswered, OSError, LedgerDamaged):
                    if path.name not in offered and await self._has_diverged_from(path):
                        offered.add(path.name)
            self._peers.amend(
                set_aside=tuple(each for each in sorted(offered) if (self._storage.directory / each).exists())
            )
            await asyncio.sleep(max(OFFER_SECONDS, 10 * (time.monotonic() - began)))  # a ledger may be large

    async def _has_diverged_from(self, set_aside: Path) -> bool:
        other = await asyncio.to_thread(read_salvage, set_aside)
        return await asyncio.to_thread(lineage.has_diverged, await self._own.records_under(""), other.records)

    async def _has_newer(self) -> bool:
        with suppress(Unanswered):
            if self._storage.has_set_aside() and await self._own.records_under(lineage.HALT):
                return bool(await asyncio.to_thread(self._newer_than, await self._own.records_under("")))
        return False

    async def _try_cold_start(self) -> None:
        rest = self._peers.standing.rest
        if not rest or (not rest.disk and await asyncio.to_thread(self._storage.can_read_salvage)):
            await self._rest()  # again, if a read error has passed
        reports = await self._peers.survey()
        rests = self._rests(reports)
        self._peers.seats = tuple(seat for rest in rests.values() if rest.disk for seat in rest.disk.seats)
        if partner := self._dead_revoked_partner(rests[self._me].disk):
            self._notes.give_up([partner])
        match decide(rests, reports.keys(), self._peers.given_up()):
            case Wait() if self._is_alone_and_empty(rests):
                if self._notes.wants_recovery() and not self._storage.etcd.exists():
                    hand_over_rescue_token(self._folder, self._folder.pool_keys().admin_token)
                    await self._found(Found(self._me, 1, {self._me: self._folder.name}), [])
                self._peers.say(ONLY_DISK_IS_DAMAGED if self._storage.etcd.exists() else ONLY_DISK_IS_EMPTY)
            case Wait(reason):
                self._peers.say(reason)
            case Found() as plan if founder(plan, rests) == self._me:
                records = await self._records_of(plan.source, rests[plan.source])
                # Each answer of a survey is from a different moment. Two equal surveys share one.
                again = await self._peers.survey()
                if self._rests(again) == rests and not any(each.standing.running for each in again.values()):
                    await self._found(plan, records)

    def _dead_revoked_partner(self, disk: Disk | None) -> str | None:
        """Of two seats, each has every acknowledged write. Nobody will start a revoked one again."""
        if disk and disk.opened and len(disk.seats) == 2 and self._me in disk.seats:
            [seat] = disk.seats.keys() - {self._me}
            if self._peers.roster.brokers.keys() == {self._folder.name} and self._peers.is_dead(seat):
                return disk.seats[seat]
        return None

    def _is_alone_and_empty(self, rests: Mapping[Address, Rest]) -> bool:
        is_alone = self._peers.roster.brokers.keys() == {self._folder.name} and not self._peers.reports
        return is_alone and not rests[self._me].disk

    async def _records_of(self, source: Address, rest: Rest) -> list[Record]:
        if source != self._me:
            return await self._handover.fetch(source, rest.id)
        assert self._handover.salvage is not None
        return self._handover.salvage.records

    async def _found(self, plan: Found, records: list[Record]) -> NoReturn:
        doubt = after_cold_start(without_files(records), copied=plan.rests_on_copies)
        doubt |= lineage.before_doubt(records, is_from_sqlite=plan.generation == 1)
        if plan.may_lack_writes:
            doubt |= past_lost_numbers(without_files(records), secrets.randbits(64))
        for name in self._peers.given_up().difference(plan.seats.values()) if records else ():
            doubt[Table.GIVEN_UP.key(name)] = msgspec.msgpack.encode(True)
        founded = dict(records) | doubt
        founded |= lineage.note_substance(records, founded.items())
        records = with_checksum(founded.items())
        self._storage.require_room_for_a_member(sum(len(value) for _, value in records))
        whose = "this broker's disk" if plan.source == self._me else f"the disk at {plan.source}"
        log.info("Founding generation %d of the ledger from %s", plan.generation, whose)
        self._stand(Standing(running=True, generation=plan.generation))
        settings = {
            "INITIAL_CLUSTER_STATE": "new",
            "INITIAL_CLUSTER": f"{_member_name(self._me)}={peer_url(self._me)}",
            "INITIAL_CLUSTER_TOKEN": secrets.token_hex(8),
        }
        async with self._member(settings, []):
            while not await self._own.members_or([]):
                await asyncio.sleep(STEP_SECONDS)
            await self._own.found(plan, records)
            self._storage.may_vote(await _id_of(self._own))
            await self._vote()

    async def _vote(self) -> NoReturn:
        self._storage.votes()
        self._handover.salvage = None
        self._peers.amend(voting=True, waiting="")
        log.info("Voting in generation %d of the ledger", self._peers.standing.generation)
        while True:
            with suppress(Unanswered):
                if (view := await self._own.view()) and view.disk.opened:
                    await barrier(self._own.gateway)
                    terms = await self._own.records_under(Table.TERM.key(""))
                    break
                await Upkeep(self._own, self._peers).tend_members()
            await asyncio.sleep(STEP_SECONDS)
        await asyncio.to_thread(self._storage.discard_salvage, terms)
        with suppress(OSError):
            await asyncio.to_thread(self._origin.adopt)
        upkeep = Upkeep(self._own, self._peers)
        await first_of(
            upkeep.run(),
            self._audit.keep_scrubbing(),
            self._audit.keep_comparing(),
            self._offer_newer(),
            self._offer_jobs(),
        )
        raise AssertionError("none returns")

    @asynccontextmanager
    async def _member(self, settings: Mapping[str, str], members: list[Member]) -> AsyncIterator[Process]:
        """Runs a new member on an empty directory, for as long as that is any use."""
        place = {"NAME": _member_name(self._me), **listening(self._folder.listen, self._me)}
        try:
            await self._storage.new_member(self._peers.standing.generation)
            async with (
                running_etcd(self._storage.etcd, self._credentials, {**place, **settings}) as process,
                asyncio.TaskGroup() as tasks,
            ):
                tasks.create_task(Watch(self._me, self._own, self._peers, self._notes).run(members))
                yield process
        finally:
            self._stand(Standing())

    def _other_voters(self) -> list[Address]:
        generation, reports = self._peers.standing.generation, self._peers.reports
        return [a for a, r in reports.items() if r.standing.voting and r.standing.generation == generation]

    def _rests(self, reports: Mapping[Address, Report]) -> dict[Address, Rest]:
        standings = {address: each.standing for address, each in reports.items()}
        standings[self._me] = self._peers.standing
        return {address: standing.rest for address, standing in standings.items() if standing.rest}

    def _cluster(self, brokers: list[Address]) -> Cluster:
        return Cluster(Gateway(self._session, lambda: [client_endpoint(broker) for broker in brokers]))

    def _stand(self, standing: Standing) -> None:
        self._peers.standing = replace(
            standing, without=self._notes.without(), waiting=self._peers.standing.waiting
        )


async def _id_of(cluster: Cluster) -> int:
    return (await cluster.status()).header.cluster_id


async def _etcd_series() -> tuple[int, ...]:
    return (await asyncio.to_thread(etcd_version))[:2]


def _member_name(broker: Address) -> str:
    return f"broker-{broker}"
