"""Dates a change that names no position of the ledger by the connection that it came on.

A caller sends a request only after the TLS handshake, and after the answer to its last one. So it was sent
after any position that this broker knew of by then. See journal/bugs/102-late-requests-are-carried-out.md.
"""

import ssl
from collections.abc import Callable
from weakref import WeakKeyDictionary

from aiohttp import web
from aiohttp.typedefs import Handler

from tidepool.broker.api.requests import position_shown
from tidepool.model.routes import CHANGE_HEADER, POSITION_HEADER


class ConnectionDates:
    def __init__(self, tls: ssl.SSLContext, known_position: Callable[[], int]) -> None:
        self._known_position = known_position
        self._last_answered = 0  # on a follower, this is often the later
        self._dates: WeakKeyDictionary[object, int] = WeakKeyDictionary()
        # At the client's hello, since the handshake's last message can be delayed along with the request.
        tls.sni_callback = lambda connection, _name, _context: self._date(connection)

    def sent_after(self, request: web.Request) -> int | None:
        """A named change is dated by its caller alone, so that all its copies have one date."""
        if CHANGE_HEADER in request.headers or POSITION_HEADER in request.headers:
            return position_shown(request)
        connection = request.get_extra_info("ssl_object")
        return self._dates.get(connection) if connection else None

    @web.middleware
    async def renew(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        response = await handler(request)
        if (position := response.headers.get(POSITION_HEADER, "")).isdecimal():
            self._last_answered = int(position)
        if not response.prepared and (connection := request.get_extra_info("ssl_object")):
            self._date(connection)
        return response

    def _date(self, connection: object) -> None:
        self._dates[connection] = max(self._known_position(), self._last_answered)
