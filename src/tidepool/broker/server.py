"""The broker's process: one HTTPS port, a child for the vault, and the ledger that suits the pool."""

import asyncio
import logging
import shutil
import time
from contextlib import suppress
from functools import partial
from typing import NoReturn

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler

from tidepool.broker import metrics, peers, sites
from tidepool.broker.api.errors import errors_as_json
from tidepool.broker.api.mount import api_routes
from tidepool.broker.api.requests import age_of
from tidepool.broker.cold_files import VaultStore
from tidepool.broker.core import BrokerCore, Settings
from tidepool.broker.departures import Departures, brokers_in
from tidepool.broker.echo import Echo
from tidepool.broker.enrolment import enrolment_routes, hand_over_rescue_token, renew_own, seed_new_pool
from tidepool.broker.forwarding import Forwarder, is_for_the_leader
from tidepool.broker.leadership import Leadership
from tidepool.broker.ledger.cold import FileUnreadable
from tidepool.broker.ledger.etcd import SILENCE_SECONDS, EtcdLedger
from tidepool.broker.ledger.gateway import Gateway, open_gateway
from tidepool.broker.ledger.interface import Ledger, LedgerDamaged, Record
from tidepool.broker.lone import LoneLeader
from tidepool.broker.mirror import holder
from tidepool.broker.mirror.sender import Line
from tidepool.broker.recovery import Notes
from tidepool.broker.replication import handover
from tidepool.broker.replication.cluster import Cluster
from tidepool.broker.replication.keeper import Keeper
from tidepool.broker.replication.process import NEEDS_ETCD, client_endpoint, has_etcd, make_credentials
from tidepool.broker.replication.sole import SparedLedger
from tidepool.broker.replication.storage import Storage
from tidepool.broker.replication.throttle import Throttle
from tidepool.broker.room import is_lack_of_room
from tidepool.broker.signer import Signer
from tidepool.broker.tasks import first_of, until
from tidepool.broker.vault.leader_client import LocalCore, voters
from tidepool.broker.vault.process import VaultProcess
from tidepool.broker.vault.questions import BookCatchUp
from tidepool.broker.vault.routes import routes as vault_routes
from tidepool.broker.vault.service import Vault
from tidepool.broker.web.routes import page_routes
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.model.job import Stamp
from tidepool.model.routes import REVOKE_MEMBER
from tidepool.model.upkeep import HEALTH_PATH, BrokerHealth
from tidepool.net.addresses import split_address
from tidepool.net.http import client_session, json_response, require_member, serve
from tidepool.net.identity import Role
from tidepool.net.tls import Credentials, client_context, visitor_context
from tidepool.node.folder import Folder
from tidepool.node.renewal import NodeTls
from tidepool.node.running import Work

ANNOUNCE_SECONDS = 0.1
RETRY_SECONDS = 0.5
HEALTH_SECONDS = 1.5

log = logging.getLogger(__name__)


def run(folder: Folder) -> Work:
    return _run_with(folder, VaultProcess(folder))


async def _run_with(folder: Folder, vault: VaultProcess) -> None:
    try:
        tls = NodeTls(folder)
        async with (
            client_session(tls.client, folder.source_ip) as session,
            client_session(visitor_context(folder.pool_keys().authority), folder.source_ip) as anonymous,
        ):
            await Broker(folder, session, anonymous, vault).run(tls)
    finally:
        vault.end()


def _witness(stamp: Stamp, core: BrokerCore) -> None:
    core.sites.witness(stamp)


class Broker:
    def __init__(
        self,
        folder: Folder,
        session: aiohttp.ClientSession,
        anonymous: aiohttp.ClientSession,
        vault: VaultProcess,
    ) -> None:
        self._folder = folder
        self._session = session
        self._retired = folder.pool_keys().retired
        self._signer = Signer(folder.pool_keys().secret)
        self._peers = peers.BrokerPeers(folder, session, folder.pool_keys().restored_at)
        if (folder.brokers or self._peers.roster.replicated) and not has_etcd():
            raise TidepoolError(Code.UNFIT_MACHINE, NEEDS_ETCD)
        self._handover = handover.Handover(self._peers, session)
        self._storage = Storage(folder.data, folder.name)
        self._storage.on_damage = self._peers.note_damage
        self._leadership = Leadership(self._build_core, Notes(folder), VaultStore(vault.reach, self._peers))
        self._lone = LoneLeader(
            folder, self._storage, self._peers, self._leadership, Line(session, self._peers)
        )
        self._mirror = holder.Holder(self._storage.sqlite, self._peers, is_wanted=bool(folder.brokers))
        self._forwarder = Forwarder(folder.address, anonymous, self._excuse)
        self._vault = vault
        self._echo = Echo()
        self._departures = Departures(folder.name, self._peers, vault.reach, self._lone.unheard_mirrors)
        self._rescue_token = ""  # the last that it has handed over
        self._is_lone = True  # it leads from SQLite, if at all
        self._has_caught_up = False  # its vault, with every other, since it started
        self._why_not_leading = ""  # until some broker does
        self._local_core = LocalCore(self._leadership.call_when_leading, self._voters)

    async def run(self, tls: NodeTls) -> None:
        async with serve(self._application(), self._folder.listen, tls.server, self._vault.handover):
            await first_of(
                self._keep_ledger(),
                self._keep_in_step(),
                self._peers.run(),
                self._echo.run(),
                self._mirror.keep_scrubbing(),
                self._follow_fills(),
                self._vault.watch_disk(self._peers.others_can_serve),
                self._vault.run(self._local_core, self._peers.brokers),
                tls.keep_renewed_by(partial(renew_own, self._folder, lambda: self._peers.enrolled)),
            )

    def _application(self) -> web.Application:
        app = web.Application(middlewares=[errors_as_json, self._pass_to_leader])
        app.add_routes(api_routes(self._leadership, self._vault.reach, self._departures, self._echo))
        app.add_routes(enrolment_routes(self._leadership, self._folder, self._peers, self._session))
        app.add_routes(vault_routes(self._vault.reach, self._local_core.answer, self._peers.brokers))
        app.add_routes(metrics.routes(self._leadership, self._broker_health))
        app.add_routes(page_routes())
        app.router.add_get(HEALTH_PATH, self._status)
        app.router.add_get(sites.PATH, partial(sites.serve_site, self._leadership, self._echo))
        app.router.add_post(peers.PATH, self._answer_peer)
        app.router.add_get(handover.PATH, self._hand_over_ledger)
        app.router.add_post(holder.PATH, self._mirror.take)
        app.router.add_get(holder.PATH, self._mirror.give)
        return app

    @web.middleware
    async def _pass_to_leader(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if not is_for_the_leader(request):
            return await handler(request)
        if not self._leadership.leading:
            return await self._forwarder.forward(request)
        if self._is_lone and request.method != "GET" and not self._leadership.halted:
            self._require_own_ledger(request)
        return await handler(request)

    def _require_own_ledger(self, request: web.Request) -> None:
        """A change would be lost if a mirror's ledger were taken. Revoking the last such rules that out."""
        unheard = self._lone.unheard_mirrors()
        if others := [name for name in unheard if request.path != REVOKE_MEMBER.path.format(name=name)]:
            way_out = ", or if it is gone for good, revoke it first" if len(unheard) == 1 else ""
            raise TidepoolError(
                Code.UNAVAILABLE,
                f"{self._leadership.doubt} {min(others)} may have a later ledger: start it{way_out}.",
            )

    async def _answer_peer(self, request: web.Request) -> web.Response:
        self._refuse_retired(request)
        return await self._peers.answer(request)

    async def _hand_over_ledger(self, request: web.Request) -> web.Response:
        self._refuse_retired(request)
        return await self._handover.answer(request)

    def _refuse_retired(self, request: web.Request) -> None:
        if require_member(request, Role.BROKER).name in self._retired:
            raise TidepoolError(Code.FORBIDDEN, peers.RETIRED)

    async def _status(self, request: web.Request) -> web.Response:
        lagging, vault_warnings = await self._vault_health(age_of(request))
        leading, standing = self._leadership.leading, self._peers.standing
        led = self._is_led()
        in_place = standing.voting if self._peers.roster.is_for_etcd else self._has_sqlite_ledger()
        problem = (
            self._leadership.halted or self._peers.wrong_address or self._excuse() or self._vault.disk_trouble
        )
        doubt, is_trusted = self._leadership.doubt, not leading or self._leadership.commit_loop().is_trusted
        role = "leading" if leading else "following" if led else "looking for a leader"
        others = [] if self._has_caught_up else self._peers.yet_to_fill()
        filling = peers.FILLING.format(" and ".join(others)) if others else ""
        ready = led and in_place and is_trusted and not (problem or filling)
        state = problem or doubt or (led and filling) or role
        if self._is_lone and leading:
            lagging = tuple(sorted({*lagging, *(set(self._mirrors_behind()) - self._peers.keep_no_mirror())}))
        warnings = (*self._peers.warnings(), *vault_warnings, *self._leadership.chores.warnings())
        if absent := self._awaited_by_the_move():
            warnings += (
                f"The ledger stays on {self._folder.name} alone until {' and '.join(absent)} can be reached.",
            )
        elif self._is_lone and leading and (behind := self._mirrors_behind()):
            warnings += (f"New writes are on {self._folder.name} alone until {behind[0]} has caught up.",)
        if ready and doubt:  # which can last as long as most desktops are off
            warnings += ("The pool takes no jobs yet. The leader's state in `tidepool brokers` says why.",)
        return json_response(BrokerHealth(self._folder.name, leading, ready, state, lagging, warnings))

    async def _vault_health(self, age: int) -> tuple[tuple[str, ...], list[str]]:
        with suppress(TidepoolError, TimeoutError):
            async with asyncio.timeout(HEALTH_SECONDS):
                lagging, warnings = await self._vault.reach(Vault.health, age, sorted(self._peers.brokers()))
                return tuple(sorted(lagging)), warnings
        return tuple(sorted(self._peers.brokers())), []

    def _has_sqlite_ledger(self) -> bool:
        """Its own, or a mirror that misses no write. A leader from before 0.4.0 sends none."""
        is_sent = any(each.leading and each.filled is not None for each in self._peers.reports.values())
        return bool(self._peers.roster.brokers) and (self._is_lone or self._mirror.is_level or not is_sent)

    def _mirrors_behind(self) -> list[str]:
        level = self._lone.mirrors.level() if self._lone.mirrors else set()
        return sorted(self._peers.brokers().keys() - level - {self._folder.name})

    def _awaited_by_the_move(self) -> list[str]:
        if not (self._is_lone and self._leadership.leading and self._peers.roster.is_for_etcd):
            return []
        heard = {self._folder.address, *self._peers.reports}
        return sorted(name for name, address in self._peers.brokers().items() if address not in heard)

    def _is_led(self) -> bool:
        return self._leadership.leading or any(report.leading for report in self._peers.reports.values())

    def _excuse(self) -> str:
        """If the ledger waits while another broker's disk is full, that is most likely why."""
        waiting = self._peers.standing.waiting
        others = (report.standing.waiting for report in self._peers.reports.values())
        waiting = waiting and next(filter(is_lack_of_room, others), waiting)
        return self._peers.full_disk or waiting or self._why_not_leading

    def _broker_health(self) -> metrics.Brokers:
        heard = {self._folder.address, *self._peers.reports}
        in_touch = {name: address in heard for name, address in self._peers.brokers().items()}
        found = {address: (each.damage, each.damaged_at) for address, each in self._peers.reports.items()}
        found[self._folder.address] = len(self._peers.damage), self._peers.damaged_at
        damage = {name: found.get(address, (0, 0.0)) for name, address in self._peers.brokers().items()}
        return metrics.Brokers(self._folder.name, in_touch, self._lagging(), damage)

    def _lagging(self) -> tuple[str, ...]:
        """The brokers whose vaults are not known to have all that this one's has."""
        return tuple(sorted(self._peers.brokers().keys() - self._vault.level - {self._folder.name}))

    def _voters(self) -> dict[str, Address]:
        """A majority of the ledger's members must be one of these too."""
        newcomers = self._peers.newcomers()
        brokers = {name: address for name, address in self._peers.brokers().items() if name not in newcomers}
        return voters(self._folder.name, brokers, not self._is_lone)

    def _build_core(self, records: list[Record], term: str) -> BrokerCore:
        chosen = self._folder.broker
        settings = Settings(max_queued=chosen.max_queued, default_quota=chosen.default_quota)
        core = BrokerCore(records, term, self._signer, settings, now=time.monotonic(), wall=time.time())
        seed_new_pool(core, self._folder)
        self._measure_disk(core)
        return core

    def _measure_disk(self, core: BrokerCore) -> None:
        with suppress(OSError):
            disk = shutil.disk_usage(self._folder.data)
            core.note_disk(disk.total, disk.free)

    async def _keep_in_step(self) -> NoReturn:
        """The leader tells the others who the brokers are, and they learn from it who leads."""
        while True:
            self._peers.leading = self._leadership.leading
            self._peers.disk_trouble = self._vault.disk_trouble
            if self._is_led():
                self._why_not_leading = ""
            if self._leadership.leading:
                self._forwarder.follow(self._folder.address)
                with suppress(TidepoolError):
                    self._leadership.commit_loop().apply(self._measure_disk)
                    self._compare_stamps()
                    await self._announce()
                with suppress(TidepoolError, OSError):
                    await self._hand_over_rescue_token()
            elif not self._peers.standing.generation:  # etcd, once it runs, says so sooner
                for address, report in self._peers.reports.items():
                    if report.leading:
                        self._forwarder.follow(address)
            await asyncio.sleep(ANNOUNCE_SECONDS)

    def _compare_stamps(self) -> None:
        """A broker that was given up, but only cut off, may have gone on leading an earlier generation."""
        commit_loop, generation = self._leadership.commit_loop(), self._peers.standing.generation
        if (
            commit_loop.stamp
            and not (commit_loop.doubt or commit_loop.halted)
            and (generation or self._is_lone)
        ):
            self._peers.last_led = generation, commit_loop.stamp
        for report in self._peers.reports.values():
            if report.last_led and report.last_led[0] < generation:
                commit_loop.apply(partial(_witness, report.last_led[1]))

    async def _follow_fills(self) -> NoReturn:
        while True:
            with suppress(TidepoolError):
                self._peers.vault_run, self._peers.filled = await self._vault.reach(
                    Vault.fills, self._peers.keep_mirrors()
                )
            if self._is_led() and self._peers.roster.brokers and not self._peers.yet_to_fill():
                self._has_caught_up = True
            await asyncio.sleep(ANNOUNCE_SECONDS)

    async def _hand_over_rescue_token(self) -> None:
        token = self._leadership.commit_loop().apply(lambda core: core.accounts.rescue_token)
        if token and token != self._rescue_token:
            await self._leadership.commit_loop().committed()
            hand_over_rescue_token(self._folder, token)
            self._rescue_token = token

    async def _announce(self) -> None:
        """A ledger that may be old announces nothing, or its list of brokers would pass for the latest."""
        commit_loop, roster = self._leadership.commit_loop(), self._peers.roster
        if roster.is_for_etcd and self._is_lone:
            commit_loop.apply(lambda core: core.trust.witness_brokers(roster.brokers))
        has_voted = self._peers.newcomers() != set(roster.newcomers)
        if commit_loop.is_trusted and (has_voted or commit_loop.apply(brokers_in) != roster.brokers):
            brokers = await self._leadership.call(brokers_in)
            if self._peers.roster == roster:
                self._peers.announce(brokers)

    async def _keep_ledger(self) -> None:
        if not self._folder.brokers and not self._peers.roster.replicated:
            await first_of(self._lone.run(), self._time_to_replicate())
        self._is_lone = self._echo.is_wanted = False
        while not self._peers.roster.replicated:
            if Notes(
                self._folder
            ).without():  # the first broker is gone, and only etcd can lead from a mirror
                with suppress(TidepoolError):
                    self._peers.replicate()
            await asyncio.sleep(ANNOUNCE_SECONDS)
        await self._mirror.retire()
        credentials = await self._make_credentials()
        tls, source_ip = client_context(credentials), self._folder.source_ip
        async with client_session(tls, source_ip) as session:
            throttle = Throttle(self._book_catch_up)
            keeper = Keeper(
                self._folder, self._storage, self._peers, credentials, session, throttle, self._handover
            )
            self._departures.view = Cluster(Gateway(session, lambda: self._endpoints()[:1])).view
            ledger = EtcdLedger(
                Gateway(session, self._endpoints),
                partial(open_gateway, tls, source_ip, self._endpoints),
                self._folder.address,
                self._forwarder.follow,
                self._peers.refuses_connections,
            )
            spared = SparedLedger(ledger, self._storage, self._peers, self._is_the_only_voter)
            await first_of(keeper.run(), spared.keep_tidy(), self._lead_while_enrolled(spared, keeper))

    def _is_the_only_voter(self) -> bool:
        return self._voters().keys() == {self._folder.name}

    async def _book_catch_up(self) -> int:
        return (await self._vault.reach(Vault.ask, BookCatchUp(self._folder.name))).rate

    async def _make_credentials(self) -> Credentials:
        (host, _), secret = split_address(self._folder.address), self._folder.pool_keys().secret
        while True:
            try:
                return make_credentials(self._storage.directory / "keys", secret, host)
            except OSError as error:
                self._peers.say(self._peers.full_disk or f"The ledger's disk has failed: {error}.")
                await asyncio.sleep(RETRY_SECONDS)

    async def _time_to_replicate(self) -> None:
        await until(lambda: self._peers.roster.is_for_etcd)
        if not has_etcd():
            log.error("%s Until then, this broker alone keeps the ledger.", NEEDS_ETCD)
            await until(has_etcd)
        while not (self._others_are_up() and self._peers.roster.replicated):
            if self._others_are_up() and self._peers.roster.is_for_etcd and self._leads_a_trusted_ledger():
                with suppress(TidepoolError):
                    self._peers.replicate()
            await asyncio.sleep(ANNOUNCE_SECONDS)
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
                    self._why_not_leading = str(damage)
                    log.error("Not leading. %s", damage)
                else:
                    log.error("Not leading, since a member of the ledger may be damaged: %s", damage)
                    keeper.alarm.set()
                await asyncio.sleep(SILENCE_SECONDS + RETRY_SECONDS)  # so that another broker tries next

    def _endpoints(self) -> list[Address]:
        return [client_endpoint(broker) for broker in (self._folder.address, *self._peers.others())]
