"""The life of a broker's ledger: in SQLite or its mirror at first, and in etcd once the pool has grown."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn

import aiohttp

from tidepool.broker import peers
from tidepool.broker.departures import Departures
from tidepool.broker.echo import Echo
from tidepool.broker.leadership import Leadership
from tidepool.broker.ledger.cold import FileUnreadable
from tidepool.broker.ledger.etcd import SILENCE_SECONDS, EtcdLedger
from tidepool.broker.ledger.gateway import Gateway, open_gateway
from tidepool.broker.ledger.interface import Ledger, LedgerDamaged
from tidepool.broker.lone import LoneLeader
from tidepool.broker.mirror import holder
from tidepool.broker.mirror.sender import Line
from tidepool.broker.recovery import Notes
from tidepool.broker.replication import handover
from tidepool.broker.replication.cluster import Cluster
from tidepool.broker.replication.keeper import Keeper
from tidepool.broker.replication.merger import keep_merging
from tidepool.broker.replication.ports import PortCheck
from tidepool.broker.replication.process import NEEDS_ETCD, client_endpoint, has_etcd, make_credentials
from tidepool.broker.replication.sole import SparedLedger
from tidepool.broker.replication.storage import Storage
from tidepool.broker.replication.throttle import Throttle
from tidepool.broker.tasks import POLL_SECONDS, first_of, until
from tidepool.broker.vault.leader_client import voters
from tidepool.broker.vault.process import VaultProcess
from tidepool.broker.vault.questions import BookCatchUp
from tidepool.broker.vault.service import Vault
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.net.addresses import split_address
from tidepool.net.http import client_session
from tidepool.net.tls import Credentials, client_context
from tidepool.node.folder import Folder

RETRY_SECONDS = 0.5
ETCD_POLL_SECONDS = 2.0

log = logging.getLogger(__name__)


class LedgerService:
    def __init__(
        self,
        folder: Folder,
        session: aiohttp.ClientSession,
        brokers: peers.BrokerPeers,
        leadership: Leadership,
        vault: VaultProcess,
    ) -> None:
        if (folder.brokers or brokers.roster.replicated) and not has_etcd():
            raise TidepoolError(Code.UNFIT_MACHINE, NEEDS_ETCD)
        self._folder = folder
        self._peers = brokers
        self._leadership = leadership
        self._vault = vault
        self._storage = Storage(folder.data, folder.name)
        self._storage.on_damage = brokers.note_damage
        self.handover = handover.Handover(brokers, session, folder.data)
        self.lone = LoneLeader(folder, self._storage, brokers, leadership, Line(session, brokers))
        self.mirror = holder.Holder(self._storage.sqlite, brokers, is_wanted=bool(folder.brokers))
        self.ports = PortCheck(folder, brokers)
        self.departures = Departures(
            folder.name,
            brokers,
            self.ports,
            vault.reach,
            self.lone.unheard_mirrors,
            Notes(folder).awaits_files_of,
        )
        self.echo = Echo()
        self.is_in_sqlite = True  # this broker leads from SQLite, if at all
        self.lacks_etcd = False  # so the ledger cannot move there
        self.why_not_leading = ""  # until some broker does

    def voters(self) -> dict[str, Address]:
        """A majority of the ledger's members must be one of these too."""
        newcomers = self._peers.newcomers()
        brokers = {name: address for name, address in self._peers.brokers().items() if name not in newcomers}
        return voters(self._folder.name, brokers, not self.is_in_sqlite)

    async def run(self, on_leader: Callable[[Address], None]) -> None:
        await first_of(self._until_replicated(), self.ports.run())
        await self.mirror.retire()
        credentials = await self._make_credentials()
        tls, source_ip = client_context(credentials), self._folder.source_ip
        async with client_session(tls, source_ip) as session:
            throttle = Throttle(self._book_catch_up)
            keeper = Keeper(
                self._folder, self._storage, self._peers, credentials, session, throttle, self.handover
            )
            self.departures.view = Cluster(Gateway(session, lambda: self._endpoints()[:1])).view
            ledger = EtcdLedger(
                Gateway(session, self._endpoints),
                partial(open_gateway, tls, source_ip, self._endpoints),
                self._folder.address,
                on_leader,
                self._peers.refuses_connections,
            )
            spared = SparedLedger(ledger, self._storage, self._peers, self._is_the_only_voter)
            await first_of(
                keeper.run(),
                spared.keep_tidy(),
                ledger.replica.keep_current(),
                self._leadership.head_start.keep_ready(ledger.foresee),
                keep_merging(self._folder, self._peers, self.handover, self._leadership),
                self._lead_while_enrolled(spared, keeper),
            )

    async def _until_replicated(self) -> None:
        if not self._folder.brokers and not self._peers.roster.replicated:
            await first_of(self.lone.run(), self._time_to_replicate())
        self.is_in_sqlite = self.echo.is_wanted = False
        notes = Notes(self._folder)
        while not self._peers.roster.replicated:
            if notes.without():  # the first broker is gone, and only etcd can lead from a mirror
                with suppress(TidepoolError):
                    self._peers.replicate()
            await asyncio.sleep(POLL_SECONDS)

    def _is_the_only_voter(self) -> bool:
        return self.voters().keys() == {self._folder.name}

    async def _book_catch_up(self) -> int:
        return (await self._vault.reach(Vault.ask, BookCatchUp(self._folder.name))).rate

    async def _make_credentials(self) -> Credentials:
        hosts = {split_address(each)[0] for each in (self._folder.address, self._folder.local_address)}
        secret = self._folder.pool_keys().secret
        while True:
            try:
                return make_credentials(self._storage.directory / "keys", secret, *hosts)
            except OSError as error:
                self._peers.say(self._peers.full_disk or f"The ledger's disk has failed: {error}.")
                await asyncio.sleep(RETRY_SECONDS)

    async def _time_to_replicate(self) -> None:
        await until(lambda: self._peers.roster.is_for_etcd)
        while not await asyncio.to_thread(has_etcd):
            if not self.lacks_etcd:
                log.error("%s Until then, this broker alone keeps the ledger.", NEEDS_ETCD)
            self.lacks_etcd = True
            await asyncio.sleep(ETCD_POLL_SECONDS)
        self.lacks_etcd = False
        while not (self._others_are_up() and self._peers.roster.replicated):
            is_ready = self._others_are_up() and not self.ports.obstacle()
            if is_ready and self._peers.roster.is_for_etcd and self._leads_a_trusted_ledger():
                with suppress(TidepoolError):
                    self._peers.replicate()
            await asyncio.sleep(POLL_SECONDS)
        log.info("Moving the ledger from SQLite to etcd")

    def _leads_a_trusted_ledger(self) -> bool:
        return self._leadership.leading and self._leadership.commit_loop().is_trusted

    def _others_are_up(self) -> bool:
        reports = self._peers.reports
        absent = set(self._peers.brokers().values()) - {self._folder.address, *reports}
        return not absent or any(report.standing.generation for report in reports.values())

    async def _lead_while_enrolled(self, ledger: Ledger, keeper: Keeper) -> NoReturn:
        def may_lead() -> bool:
            if self._vault.disk_trouble and self._peers.others_can_serve():  # a leader reads all output
                return False
            if self._peers.is_still_joining():  # it would count itself in quorums, and keep no spare
                return False
            return self._peers.enrolled and self._peers.is_at_its_address  # or no controller would find it

        while True:
            await until(may_lead)
            try:
                await first_of(self._leadership.run(ledger), until(lambda: not may_lead()))
            except LedgerDamaged as damage:
                if isinstance(damage, FileUnreadable):
                    self.why_not_leading = str(damage)
                    log.error("Not leading. %s", damage)
                else:
                    log.error("Not leading, since a member of the ledger may be damaged: %s", damage)
                    keeper.alarm.set()
                await asyncio.sleep(SILENCE_SECONDS + RETRY_SECONDS)  # so that another broker tries next

    def _endpoints(self) -> list[Address]:
        return [client_endpoint(broker) for broker in (self._folder.local_address, *self._peers.others())]
