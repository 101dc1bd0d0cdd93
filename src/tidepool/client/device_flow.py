"""OAuth's device flow (RFC 8628), which ends in an ID token."""

import time
import urllib.request
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPException
from typing import TypeVar
from urllib.error import HTTPError
from urllib.parse import urlencode

import msgspec

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.sign_in import DISCOVERY_PATH, Provider, SignIn
from tidepool.net.urls import check_private_way

T = TypeVar("T")

ANSWER_SECONDS = 20.0
MAX_ANSWER_BYTES = 1 << 20
_GRANT = "urn:ietf:params:oauth:grant-type:device_code"
_SLOWER_SECONDS = 5


class Endpoints(msgspec.Struct):
    issuer: str
    token_endpoint: str
    device_authorization_endpoint: str = ""


class _Answer(msgspec.Struct):
    error: str = ""
    error_description: str = ""
    id_token: str = ""
    access_token: str = ""
    device_code: str = ""
    user_code: str = ""
    verification_uri: str = ""
    verification_url: str = ""  # as Google spells it
    verification_uri_complete: str = ""
    expires_in: float = 600.0
    interval: float = 5.0


def discover(issuer: str) -> Endpoints:
    found = _ask(issuer.removesuffix("/") + DISCOVERY_PATH, None, Endpoints)
    if not found.device_authorization_endpoint:
        raise TidepoolError(Code.CONFLICT, f"{issuer} does not offer the device flow. Have it turned on.")
    return found


def sign_in(provider: Provider, show: Callable[[str, str], None]) -> SignIn:
    """`show` is given the page to open, and the code to give or compare there."""
    endpoints, client = discover(provider.issuer), {"client_id": provider.client_id}
    client |= {"client_secret": provider.client_secret} if provider.client_secret else {}
    begun = _ask(endpoints.device_authorization_endpoint, client | {"scope": provider.scope}, _Answer)
    if not begun.device_code:
        raise _refusal(begun)
    show(begun.verification_uri_complete or begun.verification_uri or begun.verification_url, begun.user_code)
    form = client | {"grant_type": _GRANT, "device_code": begun.device_code}
    deadline, interval = time.monotonic() + begun.expires_in, max(begun.interval, 1.0)
    while time.monotonic() < deadline:
        time.sleep(interval)
        try:
            answer = _ask(endpoints.token_endpoint, form, _Answer)
        except TidepoolError as error:
            if error.code is not Code.UNAVAILABLE:
                raise
            answer = _Answer("slow_down")
        if answer.id_token:
            return SignIn(provider.domain, answer.id_token, answer.access_token)
        if answer.error not in ("authorization_pending", "slow_down"):
            raise _refusal(answer)
        interval += _SLOWER_SECONDS * (answer.error == "slow_down")
    raise TidepoolError(Code.UNAUTHENTICATED, "The code has expired. Run `tidepool login` again.")


def _refusal(answer: _Answer) -> TidepoolError:
    why = answer.error_description or answer.error or "it gave no ID token"
    return TidepoolError(Code.UNAUTHENTICATED, f"The provider did not sign you in: {why[:300].rstrip('.')}.")


def _ask(url: str, form: dict[str, str] | None, kind: type[T]) -> T:
    check_private_way(url)
    body = None if form is None else urlencode(form).encode()
    try:
        try:
            answer = urllib.request.urlopen(url, body, ANSWER_SECONDS)
        except HTTPError as error:
            if form is None or error.code >= 500:
                error.close()
                raise
            answer = error  # whose body says why
        with closing(answer):
            return msgspec.json.decode(answer.read(MAX_ANSWER_BYTES), type=kind, strict=False)
    except (OSError, HTTPException) as error:
        raise TidepoolError(Code.UNAVAILABLE, f"Cannot ask the provider at {url[:200]}: {error}.") from None
    except (msgspec.DecodeError, UnicodeError) as error:
        raise TidepoolError(
            Code.CONFLICT, f"{url[:200]} does not answer as an OpenID provider does: {error}."
        ) from None
