"""Lets any broker's address work for a client, by passing its requests to the leader."""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import nullcontext, suppress

import aiohttp
from aiohttp import web
from yarl import URL

from tidepool.broker.api.dates import CONNECTION_HEADER, Date
from tidepool.broker.api.requests import read_body, refuse_if_abandoned
from tidepool.broker.signer import Signer
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.model.routes import LINGER_HEADER, POSITION_HEADER
from tidepool.model.upkeep import HEALTH_PATH
from tidepool.net.addresses import LEADER_HEADER
from tidepool.net.http import FORWARDED
from tidepool.net.identity import Role, tls_name

FORWARD_SECONDS = 45.0  # beyond the longest poll
FORWARDS_AT_ONCE = 48  # each needs a connection, and a new one costs the leader a handshake
CROWD_WAIT_SECONDS = 1.0
ELECTION_SECONDS = 1.5  # with the wait itself, less than a client allows a silent broker
FRAMING_BYTES = 150  # each way: HTTP's, TLS's and TCP's own, and an acknowledgement
_ONE_HOP_HEADERS = frozenset(
    {"connection", "content-length", "date", "expect", "host", "keep-alive", "server", "transfer-encoding"}
    | {LINGER_HEADER.lower()}  # since the leader's signs of life would end here
)


def is_for_the_leader(request: web.Request) -> bool:
    """By the route that it has resolved to, since a path can be spelt in many ways."""
    resource = request.match_info.route.resource
    path = resource.canonical if resource else ""
    return path.startswith("/v1/") and path != HEALTH_PATH


class ForwardedTraffic:
    """Counts, at the leader, the bytes of the requests that each follower passes on, and of their answers."""

    def __init__(self, signer: Signer) -> None:
        self._signer = signer
        self._counts: dict[str, tuple[int, int]] = {}

    async def count(self, request: web.Request, response: web.StreamResponse) -> None:
        if (mark := request.headers.get(FORWARDED)) and self._signer.made_forwarding_mark(mark):
            follower = mark.partition("/")[0]
            asked, answered = self._counts.get(follower, (0, 0))
            self._counts[follower] = (
                asked + len(request.raw_path) + _head_bytes(request.headers) + request.content.total_bytes,
                answered + _head_bytes(response.headers) + (response.content_length or 0),
            )

    def take(self) -> dict[str, tuple[int, int]]:
        counts, self._counts = self._counts, {}
        return counts


class Forwarder:
    def __init__(
        self, mark: str, me: Address, session: aiohttp.ClientSession, excuse: Callable[[], str]
    ) -> None:
        """`session` must show no certificate, so that it has no authority to lend.

        `excuse` says why there is no leader, or is empty if that is only a passing thing.
        """
        self._mark = {FORWARDED: mark}
        self._me = me
        self._session = session
        self._excuse = excuse
        self._leader: Address | None = None
        self._turns = asyncio.Semaphore(FORWARDS_AT_ONCE)
        self._deadlines: set[asyncio.Timeout] = set()
        self._is_led = asyncio.Event()

    def note_led(self, is_led: bool) -> None:
        (self._is_led.set if is_led else self._is_led.clear)()

    async def outlast_election(self, request: web.Request) -> None:
        """Holds a request that asked to wait. Refused, it would be back at once on a new connection.

        A thousand of those take all the time that the next leader needs to read the ledger.
        """
        if not self._is_led.is_set() and FORWARDED not in request.headers:
            with suppress(TimeoutError, ValueError):
                if (seconds := float(request.query.get("wait", "0"))) > 0:
                    await asyncio.wait_for(self._is_led.wait(), min(seconds, ELECTION_SECONDS))

    def follow(self, leader: Address) -> None:
        """Gives up what was sent to the last leader, which may be paused and never answer."""
        if leader != self._leader:
            self._leader = leader
            for deadline in self._deadlines:
                if not deadline.expired():
                    deadline.reschedule(0)

    async def forward(self, request: web.Request, date: Date) -> web.StreamResponse:
        body = await read_body(request)
        if FORWARDED in request.headers or self._leader in (None, self._me):
            raise self._no_leader()
        headers = {name: value for name, value in request.headers.items() if _travels(name)}
        if date.sent_after is not None and POSITION_HEADER not in request.headers:
            headers |= {POSITION_HEADER: str(date.sent_after), CONNECTION_HEADER: date.connection}
        path, is_long = request.rel_url.raw_path_qs, _may_wait(request)
        if is_long and LINGER_HEADER in request.headers and len(self._deadlines) >= FORWARDS_AT_ONCE:
            # A crowd waits here, and then shares the connections. Each asks again, most likely of the leader.
            await asyncio.sleep(CROWD_WAIT_SECONDS)
            path, is_long = str(request.rel_url.update_query(wait="0")), False
        try:
            async with asyncio.timeout(FORWARD_SECONDS) as deadline:
                self._deadlines.add(deadline)
                try:
                    async with nullcontext() if is_long else self._turns:
                        refuse_if_abandoned(request)
                        return await self._send(request.method, path, headers | self._mark, body)
                finally:
                    self._deadlines.remove(deadline)
        except (OSError, aiohttp.ClientError):
            raise self._no_leader() from None

    async def _send(self, method: str, path: str, headers: dict[str, str], body: bytes) -> web.Response:
        async with self._session.request(
            method,
            URL(f"https://{self._leader}{path}", encoded=True),  # or it would be tidied into another path
            headers=headers,
            data=body,
            server_hostname=tls_name(Role.BROKER),
            allow_redirects=False,
        ) as response:
            answer = {name: value for name, value in response.headers.items() if _travels(name)}
            answer[LEADER_HEADER] = str(self._leader)
            return web.Response(status=response.status, headers=answer, body=await response.read())

    def _no_leader(self) -> TidepoolError:
        return TidepoolError(
            Code.UNAVAILABLE, self._excuse() or "The brokers are choosing a leader. Try again."
        )


def _head_bytes(headers: Mapping[str, str]) -> int:
    return FRAMING_BYTES + sum(len(name) + len(value) + 4 for name, value in headers.items())


def _may_wait(request: web.Request) -> bool:
    """A long poll is idle, and would keep its turn from the rest."""
    return request.query.get("wait", "0") not in ("0", "0.0")


def _travels(header: str) -> bool:
    return header.lower() not in _ONE_HOP_HEADERS
