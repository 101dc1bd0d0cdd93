"""Serving an aiohttp application, and dialling one, as a member of the pool."""

import asyncio
import os
import re
import socket
import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Any

import aiohttp
import msgspec
from aiohttp import web

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.net import handover
from tidepool.net.acceptor import MAX_WAITING, Acceptor, Entrance, Listener
from tidepool.net.addresses import split_address
from tidepool.net.dialling import Connector, watched_socket
from tidepool.net.identity import Identity, Role, identity_in

FORWARDED = "Tidepool-Forwarded"  # a follower's mark, on each request that it passes to the leader
KEEP_ALIVE_SECONDS = 600.0  # longer than between a job's saves, or each would cost a handshake
IDLE_SECONDS = KEEP_ALIVE_SECONDS + 30  # then the dialler has vanished, or it would have closed first
CONNECT_SECONDS = 10.0
READ_SECONDS = 60.0
_SHUTDOWN_SECONDS = 0.2  # every request can be repeated, so little is gained by waiting for one
_BEARER = re.compile(r"(?i:bearer) +([!-~]{1,200})")


@asynccontextmanager
async def serve(
    app: web.Application,
    listen: Address,
    tls: ssl.SSLContext,
    sender: handover.Sender | None = None,
    is_pressed: Callable[[], bool] = lambda: False,
) -> AsyncIterator[int]:
    """Serves `app` until the block ends. Yields the port, which the system picks if `listen` has port 0."""
    with _listener(listen) as listener:
        async with serve_entrance(app, Listener(listener, sender), tls, listener.close, is_pressed):
            yield listener.getsockname()[1]


@asynccontextmanager
async def serve_entrance(
    app: web.Application,
    entrance: Entrance,
    tls: ssl.SSLContext,
    shut: Callable[[], None] = lambda: None,
    is_pressed: Callable[[], bool] = lambda: False,
) -> AsyncIterator[None]:
    """At the end, `shut` is called before the open connections are closed, so that none dials again."""
    runner = web.AppRunner(
        app,
        access_log=None,
        shutdown_timeout=_SHUTDOWN_SECONDS,
        auto_decompress=False,
        keepalive_timeout=IDLE_SECONDS,
    )
    await runner.setup()
    assert runner.server is not None
    try:
        acceptor = asyncio.create_task(Acceptor(entrance, tls, runner.server, is_pressed).run())
        acceptor.add_done_callback(_stop_owner_on_failure())
        try:
            yield
        finally:
            acceptor.cancel()
            await asyncio.wait([acceptor])
            if not acceptor.cancelled():
                acceptor.result()
    finally:
        shut()
        await runner.cleanup()


def _stop_owner_on_failure() -> Callable[[asyncio.Task[Any]], object]:
    """As a TaskGroup would, but without wrapping the block's own errors in a group."""
    owner = asyncio.current_task()
    assert owner is not None
    return lambda task: task.cancelled() or owner.cancel()


def _listener(listen: Address) -> socket.socket:
    host, port = split_address(listen)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server((host, port), family=family, backlog=MAX_WAITING)
    except OSError as error:
        raise TidepoolError(
            Code.UNFIT_MACHINE,
            f"Cannot listen on {listen}: {os.strerror(error.errno or 0)}. Free that address, or change "
            "`listen` in node.toml.",
        ) from error


def client_session(tls: ssl.SSLContext, source_ip: str | None = None) -> aiohttp.ClientSession:
    """Every request must say who should answer, with `server_hostname=tls_name(role, name)`.

    Connecting and each read have a default deadline. A whole request has none, since bodies may be large.
    """
    return aiohttp.ClientSession(
        connector=Connector(
            ssl=tls,
            local_addr=(source_ip, 0) if source_ip else None,
            limit=0,
            socket_factory=watched_socket,
            keepalive_timeout=KEEP_ALIVE_SECONDS,
        ),
        timeout=aiohttp.ClientTimeout(total=None, connect=CONNECT_SECONDS, sock_read=READ_SECONDS),
        cookie_jar=aiohttp.DummyCookieJar(),
        auto_decompress=False,
        skip_auto_headers=("Accept-Encoding",),
    )


def peer_identity(request: web.BaseRequest) -> Identity | None:
    """None if the peer showed no certificate, or has already gone. Revocation is for the caller to check."""
    if FORWARDED in request.headers:  # any certificate is the follower's, and says nothing of the caller
        return None
    return identity_in(request.get_extra_info("peercert"))


def require_member(request: web.BaseRequest, *roles: Role) -> Identity:
    """The peer's identity. Answers 403 unless it has one of those roles."""
    identity = peer_identity(request)
    if identity is None or identity.role not in roles:
        raise web.HTTPForbidden(text=f"Only a {' or '.join(roles)} of this pool may ask for this.")
    return identity


def bearer_token(request: web.BaseRequest) -> str:
    match = _BEARER.fullmatch(request.headers.get("Authorization", ""))
    if not match:
        raise TidepoolError(Code.UNAUTHENTICATED, "Send your token as `Authorization: Bearer TOKEN`.")
    return match[1]


def json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")
