"""A slow name server holds up no connection to a name that has been found before."""

import asyncio
import socket
from threading import Event

from tidepool.net.dialling import places_of


async def test_the_last_answer_serves_until_a_slow_lookup_brings_a_new_one(monkeypatch):
    def look_up(host, port, *_, **__):
        assert is_answering.wait(60)
        return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (ip, port))]

    async def found():
        return (await asyncio.wait_for(places_of("relay.invalid:7"), 30))[0][4][0]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    ip, is_answering = "127.0.0.2", Event()
    is_answering.set()
    assert await found() == "127.0.0.2"
    is_answering.clear()
    ip = "127.0.0.3"
    assert await found() == "127.0.0.2"
    is_answering.set()
    async with asyncio.timeout(60):
        while await found() != "127.0.0.3":
            pass
