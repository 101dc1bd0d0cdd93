import asyncio
import socket
import ssl
from contextlib import ExitStack

import pytest
from aiohttp import web

from tidepool.model.errors import TidepoolError
from tidepool.net.acceptor import Acceptor, Listener
from tidepool.net.http import serve
from tidepool.net.tls import SERVER_MARK

TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)


async def test_the_newest_diallers_go_first_and_those_who_left_get_no_handshake(monkeypatch):
    greeted = asyncio.Queue()

    async def shake_hands(_, connection, **options):
        with connection:
            greeted.put_nowait(connection.getpeername())

    monkeypatch.setattr(asyncio.get_running_loop(), "connect_accepted_socket", shake_hands)
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as stack:
        crowd = [stack.enter_context(socket.create_connection(listener.getsockname())) for _ in range(40)]
        for dialler in crowd[1::2]:
            dialler.close()
        patient = [dialler.getsockname() for dialler in crowd[::2]]
        acceptor = asyncio.create_task(Acceptor(Listener(listener), TLS, asyncio.Protocol).run())
        stack.callback(acceptor.cancel)
        assert [await greeted.get() for _ in patient] == patient[::-1]


async def test_a_port_that_is_taken_is_named_with_the_remedy():
    async with serve(web.Application(), "127.0.0.1:0", TLS) as port:
        with pytest.raises(TidepoolError, match=f"Cannot listen on 127.0.0.1:{port}: Address already in use"):
            async with serve(web.Application(), f"127.0.0.1:{port}", TLS):
                pass


async def test_a_pressed_server_lets_a_controller_in_before_the_crowd(monkeypatch):
    greeted = asyncio.Queue()

    async def shake_hands(_, connection, **options):
        with connection:
            greeted.put_nowait(connection.getpeername())

    monkeypatch.setattr(asyncio.get_running_loop(), "connect_accepted_socket", shake_hands)
    context, hello = ssl.create_default_context(), ssl.MemoryBIO()
    context.set_alpn_protocols(SERVER_MARK)
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="broker").do_handshake()
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as stack:
        oldest, *_ = [
            stack.enter_context(socket.create_connection(listener.getsockname())) for _ in range(40)
        ]
        oldest.sendall(hello.read())
        acceptor = asyncio.create_task(
            Acceptor(Listener(listener), TLS, asyncio.Protocol, lambda: True).run()
        )
        stack.callback(acceptor.cancel)
        assert await greeted.get() == oldest.getsockname()
        for _ in range(20):
            await asyncio.sleep(0)
        assert greeted.qsize() < 20
