"""The broker's process: one HTTPS port, a child for the vault, and the ledger that suits the pool."""

import asyncio
import logging
import shutil
import time
from contextlib import suppress
from functools import partial
from typing import NoReturn

import aiohttp
from msgspec.structs import replace

from tidepool.broker import peers
from tidepool.broker.api.dates import ConnectionDates
from tidepool.broker.cold_files import VaultStore
from tidepool.broker.core import BrokerCore, Settings
from tidepool.broker.departures import brokers_in
from tidepool.broker.enrolment import hand_over_rescue_token, renew_own, seed_new_pool
from tidepool.broker.forwarding import ForwardedTraffic, Forwarder
from tidepool.broker.health import Health
from tidepool.broker.leadership import Leadership
from tidepool.broker.ledger.interface import Record
from tidepool.broker.ledger_service import LedgerService
from tidepool.broker.notifier import keep_sending
from tidepool.broker.recovery import Notes
from tidepool.broker.routes import Routes
from tidepool.broker.signer import Signer
from tidepool.broker.tasks import first_of
from tidepool.broker.vault.leader_client import LocalCore
from tidepool.broker.vault.process import VaultProcess
from tidepool.model.errors import TidepoolError
from tidepool.model.job import Stamp
from tidepool.model.notices import Channel
from tidepool.net.http import client_session, serve
from tidepool.net.tls import visitor_context
from tidepool.node.folder import Folder
from tidepool.node.renewal import NodeTls
from tidepool.node.running import Work
from tidepool.node.version import VERSION

MACHINE_SECONDS = 30.0
ANNOUNCE_SECONDS = 0.1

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


def _book_forwarded(leader: str, counts: dict[str, tuple[int, int]], core: BrokerCore) -> None:
    core.uplinks.book_forwarded(leader, counts)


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
        self._signer = Signer(*folder.pool_keys().secrets)
        pool_keys = folder.pool_keys()
        self._peers = peers.BrokerPeers(folder, session, pool_keys.restored_at, pool_keys.salvaged_to)
        self._vault = vault
        self._leadership = Leadership(self._build_core, Notes(folder), VaultStore(vault.reach, self._peers))
        self._ledger = LedgerService(folder, session, self._peers, self._leadership, vault)
        self._health = Health(folder, self._peers, self._leadership, self._ledger, vault)
        mark = self._signer.forwarding_mark(folder.name)
        self._forwarder = Forwarder(mark, folder.address, anonymous, self._health.excuse)
        self._forwarded = ForwardedTraffic(self._signer)
        self._local_core = LocalCore(self._leadership.call_when_leading, self._ledger.voters)
        self._rescue_token = ""  # the last that it has handed over

    async def run(self, tls: NodeTls) -> None:
        dates = ConnectionDates(tls.server, self._known_position)
        routes = Routes(self._folder, self._peers, self._leadership, self._ledger, self._forwarder, dates)
        application = routes.application(self._session, self._vault, self._local_core, self._health)
        application.on_response_prepare.append(self._forwarded.count)
        is_pressed = self._leadership.is_taking_over
        async with serve(application, self._folder.listen, tls.server, self._vault.handover, is_pressed):
            await first_of(
                self._ledger.run(self._forwarder.follow),
                self._keep_in_step(),
                self._watch_machine(),
                self._leadership.vigil.run(self._leadership.tell_of_lost_controller),
                *(keep_sending(self._leadership, channel) for channel in Channel),
                self._peers.run(),
                self._ledger.echo.run(),
                self._ledger.mirror.keep_scrubbing(),
                self._health.follow_vault(),
                self._health.follow_backups(),
                self._vault.watch_disk(self._peers.others_can_serve),
                self._vault.run(self._local_core, self._peers.brokers),
                tls.keep_renewed_by(partial(renew_own, self._folder, lambda: self._peers.enrolled)),
            )

    def _build_core(self, records: list[Record], term: str) -> BrokerCore:
        chosen = self._folder.broker
        settings = Settings(max_queued=chosen.max_queued, default_quota=chosen.default_quota, version=VERSION)
        core = BrokerCore(records, term, self._signer, settings, now=time.monotonic(), wall=time.time())
        seed_new_pool(core, self._folder)
        core.old_brokers.hear(self._peers.levels())
        self._measure_disk(core)
        return core

    def _known_position(self) -> int:
        """One that the ledger has reached."""
        if self._leadership.leading:
            stamp = self._leadership.commit_loop().stamp
            return stamp.sequence if stamp else 0
        reports = self._peers.reports.values()
        return max(
            (each.last_led[1].sequence for each in reports if each.leading and each.last_led), default=0
        )

    def _measure_disk(self, core: BrokerCore) -> None:
        with suppress(OSError):
            disk = shutil.disk_usage(self._folder.data)
            current = self._peers.brokers().values()
            others = [each.disk_size for at, each in self._peers.reports.items() if at in current]
            core.note_disk(min(filter(None, [disk.total, *others]), default=0), disk.free)

    async def _watch_machine(self) -> NoReturn:
        while True:
            with suppress(OSError):
                self._peers.disk_size = (await asyncio.to_thread(shutil.disk_usage, self._folder.data)).total
                self._peers.inside = await asyncio.to_thread(lambda: self._folder.inside_address)
            await asyncio.sleep(MACHINE_SECONDS)

    def _note_inside_addresses(self, core: BrokerCore) -> None:
        found = {at: each.inside for at, each in self._peers.reports.items()}
        found[self._folder.address] = self._peers.inside
        for name, address in self._peers.brokers().items():
            member, inside = core.members.get(name), found.get(address)
            if member and member.inside and inside not in (None, member.inside) and not member.revoked:
                core.members.add(replace(member, inside=inside))

    async def _keep_in_step(self) -> NoReturn:
        """The leader tells the others who the brokers are, and they learn from it who leads."""
        while True:
            self._peers.leading = self._leadership.leading
            self._peers.disk_trouble = self._vault.disk_trouble
            self._forwarder.note_led(self._health.is_led())
            if self._health.is_led():
                self._ledger.why_not_leading = ""
            forwarded = self._forwarded.take()
            if self._leadership.leading:
                self._forwarder.follow(self._folder.address)
                with suppress(TidepoolError):
                    self._leadership.commit_loop().apply(self._measure_disk)
                    for channel in self._leadership.commit_loop().links.values():
                        forwarded[channel.peer.name] = channel.take_counts()
                    self._leadership.commit_loop().apply(
                        partial(_book_forwarded, self._folder.name, forwarded)
                    )
                    self._compare_stamps()
                    self._compare_releases()
                    await self._announce()
                    if not (self._leadership.doubt or self._leadership.halted):
                        self._leadership.commit_loop().apply(self._note_inside_addresses)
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
            and (generation or self._ledger.is_in_sqlite)
        ):
            self._peers.last_led = generation, commit_loop.stamp
        for report in self._peers.reports.values():
            if report.last_led and report.last_led[0] < generation:
                commit_loop.apply(partial(_witness, report.last_led[1]))

    def _compare_releases(self) -> None:
        self._leadership.commit_loop().apply(lambda core: core.old_brokers.hear(self._peers.levels()))
        others = set(self._peers.brokers().values()) - {self._folder.address}
        heard = [each.logs_joins for address, each in self._peers.reports.items() if address in others]
        if len(heard) == len(others) or not all(heard):
            self._leadership.commit_loop().apply(lambda core: core.unheard.note_logging(by_all=all(heard)))

    async def _hand_over_rescue_token(self) -> None:
        token = self._leadership.commit_loop().apply(lambda core: core.accounts.rescue_token)
        if token and token != self._rescue_token:
            await self._leadership.commit_loop().committed()
            hand_over_rescue_token(self._folder, token)
            self._rescue_token = token

    async def _announce(self) -> None:
        """A ledger that may be old announces nothing, or its list of brokers would pass for the latest."""
        commit_loop, roster = self._leadership.commit_loop(), self._peers.roster
        if roster.is_for_etcd and self._ledger.is_in_sqlite:
            commit_loop.apply(lambda core: core.trust.witness_brokers(roster.brokers))
        has_voted = self._peers.newcomers() != set(roster.newcomers)
        given_up = frozenset() if commit_loop.doubt else commit_loop.apply(lambda core: core.members.given_up)
        if commit_loop.is_trusted and (
            has_voted or given_up or commit_loop.apply(brokers_in) != roster.brokers
        ):
            brokers = await commit_loop.call(brokers_in)
            if self._peers.roster == roster:
                self._peers.announce(brokers, given_up)
                commit_loop.apply(lambda core: core.members.forget_given_up())
