"""All that a broker serves on its port, and which requests it passes to the leader."""

from functools import partial

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler

from tidepool.broker import metrics, peers, sites
from tidepool.broker.api.dates import ConnectionDates
from tidepool.broker.api.errors import errors_as_json
from tidepool.broker.api.mount import api_routes
from tidepool.broker.enrolment import enrolment_routes
from tidepool.broker.forwarding import Forwarder, is_for_the_leader
from tidepool.broker.health import Health
from tidepool.broker.leadership import Leadership
from tidepool.broker.ledger_service import LedgerService
from tidepool.broker.mirror import holder
from tidepool.broker.replication import handover
from tidepool.broker.sign_in import sign_in_routes
from tidepool.broker.vault.leader_client import LocalCore
from tidepool.broker.vault.process import VaultProcess
from tidepool.broker.vault.routes import routes as vault_routes
from tidepool.broker.web.results import result_routes
from tidepool.broker.web.routes import page_routes
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.routes import REVOKE_MEMBER
from tidepool.model.site_messages import VIGIL_PATH
from tidepool.model.upkeep import HEALTH_PATH
from tidepool.net.http import require_member
from tidepool.net.identity import Role
from tidepool.node.folder import Folder


class Routes:
    def __init__(
        self,
        folder: Folder,
        brokers: peers.BrokerPeers,
        leadership: Leadership,
        ledger: LedgerService,
        forwarder: Forwarder,
        dates: ConnectionDates,
    ) -> None:
        self._folder = folder
        self._peers = brokers
        self._leadership = leadership
        self._ledger = ledger
        self._forwarder = forwarder
        self._dates = dates
        self._retired = folder.pool_keys().retired

    def application(
        self, session: aiohttp.ClientSession, vault: VaultProcess, local_core: LocalCore, health: Health
    ) -> web.Application:
        app = web.Application(middlewares=[self._dates.follow, errors_as_json, self._pass_to_leader])
        app.add_routes(
            api_routes(
                self._leadership,
                vault.reach,
                self._ledger.departures,
                self._ledger.echo,
                self._dates.of,
                lambda: health.for_metrics().in_touch,
            )
        )
        app.add_routes(enrolment_routes(self._leadership, self._folder, self._peers, session))
        app.add_routes(sign_in_routes(self._leadership, self._folder))
        app.add_routes(vault_routes(vault.reach, local_core.answer, self._peers.brokers))
        app.add_routes(metrics.routes(self._leadership, health.for_metrics))
        app.add_routes([*page_routes(), *result_routes(vault.reach)])
        app.router.add_get(HEALTH_PATH, health.answer)
        app.router.add_get(sites.PATH, partial(sites.serve_site, self._leadership, self._ledger.echo))
        app.router.add_get(VIGIL_PATH, self._leadership.vigil.serve)
        app.router.add_post(peers.PATH, self._answer_peer)
        app.router.add_post(peers.DIAL_BACK_PATH, self._peers.dial_back)
        app.router.add_get(handover.PATH, self._hand_over_ledger)
        app.router.add_get(handover.SET_ASIDE_PATH, self._ledger.handover.give_set_aside)
        app.router.add_post(holder.PATH, self._ledger.mirror.take)
        app.router.add_get(holder.PATH, self._ledger.mirror.give)
        return app

    @web.middleware
    async def _pass_to_leader(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if not is_for_the_leader(request):
            return await handler(request)
        if not self._leadership.leading:
            await self._forwarder.outlast_election(request)
        if not self._leadership.leading:
            return await self._forwarder.forward(request, self._dates.of(request))
        if self._ledger.is_in_sqlite and request.method != "GET" and not self._leadership.halted:
            self._require_own_ledger(request)
        return await handler(request)

    def _require_own_ledger(self, request: web.Request) -> None:
        """A change would be lost if a mirror's ledger were taken. Revoking the last such rules that out."""
        unheard = self._ledger.lone.unheard_mirrors()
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
        return await self._ledger.handover.answer(request)

    def _refuse_retired(self, request: web.Request) -> None:
        if require_member(request, Role.BROKER).name in self._retired:
            raise TidepoolError(Code.FORBIDDEN, peers.RETIRED, Subcode.BROKER_RETIRED)
