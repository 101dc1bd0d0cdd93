"""Turns the table of routes into aiohttp's."""

import time
from collections.abc import Callable, Mapping
from contextlib import nullcontext, suppress
from dataclasses import replace
from functools import partial
from typing import Any

from aiohttp import web

from tidepool.broker.api.call import Call
from tidepool.broker.api.dates import Date, date_shown
from tidepool.broker.api.errors import refusal_for
from tidepool.broker.api.handlers import HANDLERS, READ_AS
from tidepool.broker.api.openapi import describe_api
from tidepool.broker.api.requests import (
    acting_as,
    arguments_of,
    change_id_of,
    linger_of,
    refuse_if_abandoned,
    refuse_other_sites,
    revocation_shown,
    stamp_shown,
    subject_of,
)
from tidepool.broker.api.signs_of_life import SignsOfLife
from tidepool.broker.api.throttle import Throttle
from tidepool.broker.core import BrokerCore
from tidepool.broker.departures import Departures
from tidepool.broker.echo import Echo
from tidepool.broker.leadership import Leadership
from tidepool.broker.vault.service import Vault
from tidepool.model.errors import TidepoolError
from tidepool.model.job import Stamp
from tidepool.model.routes import ROUTES, STAMP_HEADER, Route
from tidepool.net.calls import Reach
from tidepool.net.http import bearer_token, json_response


def api_routes(
    leadership: Leadership,
    vault: Reach[Vault],
    departures: Departures | None = None,
    echo: Echo | None = None,
    date_of: Callable[[web.Request], Date] = date_shown,
    brokers_in_touch: Callable[[], Mapping[str, bool]] = dict,
) -> list[web.RouteDef]:
    """The application must have the `errors_as_json` middleware."""
    throttle, signs_of_life = Throttle(), SignsOfLife()
    description = describe_api()

    def mount(route: Route[Any, Any]) -> web.RouteDef:
        handler, reading = HANDLERS[route], replace(route, request=READ_AS.get(route, route.request))

        async def handle(request: web.Request) -> web.Response:
            refuse_other_sites(request)
            token = bearer_token(request)
            with throttle.admit(token, time.monotonic()):
                who, subject, shown = acting_as(request), subject_of(request), stamp_shown(request)
                linger, change_id = linger_of(request), change_id_of(request)
                call = Call(
                    leadership,
                    vault,
                    token,
                    route.admin,
                    who,
                    subject,
                    shown,
                    linger,
                    departures,
                    change_id,
                    revocation_shown(request),
                    date_of(request),
                    brokers_in_touch,
                )
                arguments = await arguments_of(request, reading)
                if echo and route.method != "GET" and not (leadership.halted or leadership.doubt):
                    await echo.wait()
                refuse_if_abandoned(request)
                with signs_of_life.to(request) if call.linger else nullcontext():
                    try:
                        response = json_response(await handler(call, arguments))
                    except TidepoolError as error:
                        response = refusal_for(error)
            response.headers.update(call.answer_headers)
            if route.method != "GET" and response.status == 200 and (stamp := leadership.stamp):
                with suppress(TidepoolError):
                    shown_as = partial(_for_client, stamp)
                    response.headers[STAMP_HEADER] = leadership.commit_loop().apply(shown_as)
            return response

        return web.route(route.method, route.path, handle)

    async def openapi(request: web.Request) -> web.Response:
        return json_response(description)

    return [*map(mount, ROUTES.values()), web.get("/v1/openapi.json", openapi)]


def _for_client(stamp: Stamp, core: BrokerCore) -> str:
    last = core.trust.last_revocation
    return f"{stamp.sequence}/{stamp.term}/{core.signer.counted(stamp, last).mac}/{last}"
