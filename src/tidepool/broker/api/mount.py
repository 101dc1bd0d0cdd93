"""Turns the table of routes into aiohttp's."""

import time
from typing import Any

from aiohttp import web

from tidepool.broker.api.call import Call
from tidepool.broker.api.handlers import HANDLERS
from tidepool.broker.api.openapi import describe_api
from tidepool.broker.api.requests import acting_as, arguments_of, subject_of
from tidepool.broker.api.throttle import Throttle
from tidepool.broker.leadership import Leadership
from tidepool.broker.vault.service import Vault
from tidepool.model.routes import ROUTES, Route
from tidepool.net.calls import Reach
from tidepool.net.http import bearer_token, json_response


def api_routes(leadership: Leadership, vault: Reach[Vault]) -> list[web.RouteDef]:
    """The application must have the `errors_as_json` middleware."""
    throttle = Throttle()
    description = describe_api()

    def mount(route: Route[Any, Any]) -> web.RouteDef:
        handler = HANDLERS[route]

        async def handle(request: web.Request) -> web.Response:
            token = bearer_token(request)
            with throttle.admit(token, time.monotonic()):
                call = Call(leadership, vault, token, route.admin, acting_as(request), subject_of(request))
                return json_response(await handler(call, await arguments_of(request, route)))

        return web.route(route.method, route.path, handle)

    async def openapi(request: web.Request) -> web.Response:
        return json_response(description)

    return [*map(mount, ROUTES.values()), web.get("/v1/openapi.json", openapi)]
