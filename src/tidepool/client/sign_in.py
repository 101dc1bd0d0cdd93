"""Meets a pool of which only an address and a code are known, and trades an ID token for a client file."""

import http.client
from contextlib import closing

import msgspec
from msgspec.structs import replace

from tidepool.client import proxy
from tidepool.client.config import ClientConfig
from tidepool.client.transport import Transport
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.model.problem import error_in
from tidepool.model.sign_in import SIGN_IN_PATH, SignedIn, SignIn, SignInPage
from tidepool.net.addresses import split_address
from tidepool.net.tls import unverified_context

ANSWER_SECONDS = 15.0
MAX_ANSWER_BYTES = 1 << 20
_NO_TOKEN = "none"


def claimed_authority(broker: Address) -> str:
    """Unverified, so believe it only if its `pool_code` is one that came by another way."""
    try:
        with closing(http.client.HTTPConnection(*split_address(broker))) as line:
            line.sock = unverified_context().wrap_socket(proxy.connect(broker, ANSWER_SECONDS))
            line.sock.settimeout(ANSWER_SECONDS)
            line.request("GET", SIGN_IN_PATH)
            answer = line.getresponse()
            body = answer.read(MAX_ANSWER_BYTES)
        if answer.status == http.client.NOT_FOUND:
            raise TidepoolError(Code.NOT_FOUND, f"{broker} is not a broker of release 0.6 or later.")
        if answer.status >= http.client.BAD_REQUEST:
            raise error_in(answer.status, body)
        return msgspec.json.decode(body, type=SignInPage).ca
    except (OSError, http.client.HTTPException, msgspec.DecodeError, UnicodeError) as error:
        raise TidepoolError(Code.UNAVAILABLE, f"No broker answers at {broker} ({error}).") from None


class Doorway:
    def __init__(self, broker: Address, ca: str) -> None:
        self._config = ClientConfig((broker,), _NO_TOKEN, ca)
        page = msgspec.json.decode(self._ask("GET"), type=SignInPage)
        self._config = replace(self._config, brokers=tuple(dict.fromkeys((broker, *page.brokers))))
        self.providers = page.providers

    def enter(self, request: SignIn) -> tuple[SignedIn, ClientConfig]:
        done = msgspec.json.decode(self._ask("POST", msgspec.json.encode(request)), type=SignedIn)
        return done, replace(self._config, token=done.token)

    def _ask(self, method: str, body: bytes | None = None) -> bytes:
        with closing(Transport(self._config)) as transport:
            return transport.request(method, SIGN_IN_PATH, body, wait=ANSWER_SECONDS if body else 0.0).body
