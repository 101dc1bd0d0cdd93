"""Finds what an OpenID Connect provider has really said of a user."""

import asyncio
import time
from contextlib import suppress
from math import inf
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec

from tidepool.broker.core.accounts.claims import VERIFIED_CLAIMS, Claims, is_complete, joined
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.sign_in import (
    CLOCK_SECONDS,
    DISCOVERY_PATH,
    FRESH_SECONDS,
    Provider,
    SignIn,
)
from tidepool.net.urls import check_private_way

T = TypeVar("T")

KEEP_KEYS_SECONDS = 300.0
ASK_AGAIN_SECONDS = 5.0  # for an unknown key, so that strangers cannot have us flood the provider
ANSWER_SECONDS = 5.0
MAX_ANSWER_BYTES = 1 << 20
_ALGORITHMS = ("RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA")


class _Discovery(msgspec.Struct):
    issuer: str
    jwks_uri: str
    userinfo_endpoint: str = ""


class _KeySet(msgspec.Struct):
    keys: list[dict[str, Any]]


class _Known(NamedTuple):
    keys: list[dict[str, Any]]
    userinfo: str = ""
    trouble: TidepoolError | None = None

    def key(self, key_id: object) -> dict[str, Any] | None:
        signing = (key for key in self.keys if key.get("use", "sig") == "sig")
        return next((key for key in signing if key_id in (None, key.get("kid"))), None)


class Verifier:
    def __init__(self) -> None:
        self._fetches: dict[str, tuple[float, asyncio.Task[_Known]]] = {}

    async def claims(self, provider: Provider, shown: SignIn) -> Claims:
        """Many providers put only the subject in an ID token, and give the rest when asked."""
        claims, userinfo = await self._verify(provider, shown.id_token)
        if is_complete(provider, claims) or not userinfo:
            return claims
        if not shown.access_token:
            if provider.trusts_email and claims.keys().isdisjoint(VERIFIED_CLAIMS):  # userinfo may deny it
                raise TidepoolError(Code.UNAUTHENTICATED, "That sign-in is refused: it has no access token.")
            return claims
        more = await _read(userinfo, dict[str, Any], {"Authorization": f"Bearer {shown.access_token}"})
        if more.get("sub") != claims["sub"]:
            raise TidepoolError(Code.UNAUTHENTICATED, "That sign-in is refused: its tokens are of two users.")
        return joined(claims, more)

    async def _verify(self, provider: Provider, id_token: str) -> tuple[dict[str, Any], str]:
        """Also returns where to ask for more claims."""
        import jwt  # only now, as most pools never need it

        try:
            for age in (KEEP_KEYS_SECONDS, ASK_AGAIN_SECONDS):  # a new key may have the old one's id, or none
                known = await self._known(provider.issuer, age)
                with suppress(jwt.InvalidSignatureError):
                    return _claims_in(id_token, provider, known), known.userinfo
            if known.trouble:
                raise TidepoolError(known.trouble.code, known.trouble.message)
            raise jwt.InvalidSignatureError("no key of the provider's has signed it")
        except (jwt.PyJWTError, ValueError, TypeError) as error:
            why = str(error)[:200].rstrip(".")
            raise TidepoolError(Code.UNAUTHENTICATED, f"That sign-in is refused: {why}.") from None

    async def _known(self, issuer: str, age: float) -> _Known:
        at, fetch = self._fetches.get(issuer, (-inf, None))
        if fetch is None or time.monotonic() > at + age:
            fetch = asyncio.create_task(_fetch(issuer))
            self._fetches[issuer] = time.monotonic(), fetch
        return await asyncio.shield(fetch)  # other requests may be waiting for it


def _claims_in(id_token: str, provider: Provider, known: _Known) -> dict[str, Any]:
    import jwt

    header = jwt.get_unverified_header(id_token)
    if (algorithm := header.get("alg")) not in _ALGORITHMS:
        raise jwt.InvalidAlgorithmError("it is not signed with a public key")
    if (key := known.key(header.get("kid"))) is None or key.get("alg", algorithm) != algorithm:
        raise jwt.InvalidSignatureError
    claims: dict[str, Any] = jwt.decode(
        id_token,
        jwt.PyJWK(key, algorithm),
        [algorithm],
        {"require": ["exp", "iat", "sub"]},
        audience=provider.client_id,
        issuer=provider.issuer,
        leeway=CLOCK_SECONDS,
    )
    if claims.get("azp", provider.client_id) != provider.client_id:
        raise jwt.InvalidAudienceError("it was given to another program")
    if time.time() > int(claims["iat"]) + FRESH_SECONDS:
        raise jwt.ExpiredSignatureError("it is over ten minutes old")
    return claims


async def _fetch(issuer: str) -> _Known:
    try:
        found = await _read(issuer.removesuffix("/") + DISCOVERY_PATH, _Discovery)
        if found.issuer != issuer:
            raise TidepoolError(Code.CONFLICT, f"The provider {issuer} calls itself {found.issuer[:200]!r}.")
        return _Known((await _read(found.jwks_uri, _KeySet)).keys, found.userinfo_endpoint)
    except TidepoolError as error:
        return _Known([], trouble=error)


async def _read(url: str, kind: type[T], headers: dict[str, str] | None = None) -> T:
    check_private_way(url)
    body = bytearray()
    try:
        async with (
            asyncio.timeout(ANSWER_SECONDS),
            aiohttp.ClientSession(trust_env=True) as session,
            session.get(url, headers=headers, allow_redirects=False, raise_for_status=True) as response,
        ):
            while len(body) < MAX_ANSWER_BYTES and (more := await response.content.read(MAX_ANSWER_BYTES)):
                body += more
        return msgspec.json.decode(body, type=kind)
    except (aiohttp.ClientError, OSError, ValueError, msgspec.DecodeError) as error:
        why = str(error).rstrip(".")[:300] or "it does not answer"
        raise TidepoolError(
            Code.CONFLICT, f"The pool cannot read the provider's {url[:200]}: {why}."
        ) from None
