"""Gives a client file to whoever shows a fresh ID token from one of the pool's providers."""

import msgspec
from aiohttp import web
from msgspec.structs import replace

from tidepool.broker.api.requests import refuse_other_sites
from tidepool.broker.leadership import Leadership
from tidepool.broker.providers import Verifier
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.sign_in import (
    MAX_SIGN_IN_BYTES,
    SIGN_IN_PATH,
    SignIn,
    SignInPage,
)
from tidepool.net.http import json_response
from tidepool.node.folder import Folder


def sign_in_routes(leadership: Leadership, folder: Folder) -> list[web.RouteDef]:
    verifier = Verifier()

    async def page(request: web.Request) -> web.Response:
        view, pool = await leadership.call(lambda core: (core.sign_ins.view, core.reports.pool()))
        providers = tuple(replace(each, groups=(), trusts_email=msgspec.UNSET) for each in view.providers)
        return json_response(SignInPage(folder.pool_keys().authority, providers, pool.all_brokers()))

    async def sign_in(request: web.Request) -> web.Response:
        refuse_other_sites(request)
        body = await request.clone(client_max_size=MAX_SIGN_IN_BYTES).read()
        try:
            asked = msgspec.json.decode(body, type=SignIn)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise TidepoolError(Code.INVALID, f"That is not a sign-in: {error}.") from None
        provider = await leadership.call(lambda core: core.sign_ins.provider(asked.domain))
        claims = await verifier.claims(provider, asked)
        signed = asked.id_token.rpartition(".")[0]
        return json_response(
            await leadership.call(lambda core: core.sign_ins.admit(provider, signed, claims))
        )

    return [web.get(SIGN_IN_PATH, page), web.post(SIGN_IN_PATH, sign_in)]
