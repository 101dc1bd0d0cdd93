"""Dates a change that names no position of the ledger by the connection that it came on.

A caller sends a request only after the TLS handshake, and so after any position that this broker knew of by
then. It need not have waited for any answer since. See journal/bugs/102-late-requests-are-carried-out.md.
"""

import asyncio
import secrets
import ssl
from collections.abc import Callable
from typing import NamedTuple
from weakref import WeakKeyDictionary

from aiohttp import web
from aiohttp.typedefs import Handler

from tidepool.broker.api.requests import position_shown
from tidepool.model.routes import CHANGE_HEADER, POSITION_HEADER

LEAST_POSITION_HEADER = "Tidepool-Least-Position"  # with the refusal of a change that was dated too early
CONNECTION_HEADER = "Tidepool-Connection"  # from a follower, with the date of that connection
FEW_CONNECTIONS = 4  # cost few repeats, and their client may be too simple to notice that one has closed


class Date(NamedTuple):
    sent_after: int | None = None
    connection: str = ""


def date_shown(request: web.Request) -> Date:
    return Date(position_shown(request), request.headers.get(CONNECTION_HEADER, "")[:16])


class _Idle(NamedTuple):
    client: int  # a hash of its address, token and program
    date: int
    transport: asyncio.Transport


class ConnectionDates:
    def __init__(self, tls: ssl.SSLContext, known_position: Callable[[], int]) -> None:
        self._known_position = known_position
        self._last_answered = 0  # on a follower, this is often the later
        self._dates: WeakKeyDictionary[object, Date] = WeakKeyDictionary()
        self._idle: dict[asyncio.Task[None], _Idle | None] = {}  # by each connection's task; None while busy
        # At the client's hello, since the handshake's last message can be delayed along with the request.
        tls.sni_callback = lambda connection, _name, _context: self._date(connection)

    def of(self, request: web.Request) -> Date:
        """A named change is dated by its caller alone, so that all its copies have one date."""
        if CHANGE_HEADER in request.headers or POSITION_HEADER in request.headers:
            return date_shown(request)
        connection = request.get_extra_info("ssl_object")
        return self._dates.get(connection, Date()) if connection else Date()

    @web.middleware
    async def follow(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.task not in self._idle:
            request.task.add_done_callback(self._idle.pop)
        self._idle[request.task] = None
        response = await handler(request)
        if (position := response.headers.get(POSITION_HEADER, "")).isdecimal():
            self._last_answered = int(position)
        if not response.prepared and request.transport and request.task in self._idle:
            connection = request.get_extra_info("ssl_object")
            if connection and (date := self._dates.get(connection)):
                self._idle[request.task] = _Idle(_client(request), date.sent_after or 0, request.transport)
        least = response.headers.get(LEAST_POSITION_HEADER)
        if least and POSITION_HEADER not in request.headers:  # a follower's connections date nothing
            response.force_close()  # so that the repeat has a later date
            self._close_outdated(request, int(least))
        return response

    def _close_outdated(self, refused: web.Request, least: int) -> None:
        """Or each repeat could take another of its client's kept connections, and be refused again."""
        client = _client(refused)
        outdated = [
            each.transport
            for task, each in self._idle.items()
            if each and each.client == client and each.date < least and task is not refused.task
        ]
        for transport in outdated if len(outdated) > FEW_CONNECTIONS else ():
            transport.close()

    def _date(self, connection: object) -> None:
        self._dates[connection] = Date(max(self._known_position(), self._last_answered), secrets.token_hex(8))


def _client(request: web.Request) -> int:
    return hash((request.remote, request.headers.get("Authorization"), request.headers.get("User-Agent")))
