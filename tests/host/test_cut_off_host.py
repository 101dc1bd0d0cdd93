import asyncio
from contextlib import closing

import aiohttp
import pytest

from tidepool.broker.tasks import first_of, until
from tidepool.host.lending.throttle import Throttle
from tidepool.host.servers import vault_line
from tidepool.model.errors import Code, TidepoolError
from tidepool.net import ping


async def test_a_host_says_while_its_request_waits_that_no_broker_answers(monkeypatch):
    monkeypatch.setattr(vault_line, "OVERDUE_SECONDS", 0.01)
    monkeypatch.setattr(vault_line, "PING_SECONDS", 0.01)
    said, is_reachable = [], False
    loop = asyncio.get_running_loop()

    class HangsUp(asyncio.Protocol):
        def connection_made(self, transport):
            transport.abort()

    broker = await loop.create_server(
        lambda: ping.Answerer(0, str.upper) if is_reachable else HangsUp(), "127.0.0.1", 0
    )
    address = f"127.0.0.1:{broker.sockets[0].getsockname()[1]}"

    async def watch():
        nonlocal is_reachable
        await until(lambda: said)
        is_reachable = True
        await until(lambda: not said[-1])

    async with aiohttp.ClientSession() as session, asyncio.timeout(30):
        line = vault_line.VaultLine(session, lambda: [address], tuple, 60.0, Throttle())
        line._ping_key = ping.Key("desk", "DESK")
        await first_of(line.request("GET", "/vault/x"), line.keep_watch(said.append), watch())
    broker.close()
    assert said[0] and not said[-1]


async def test_so_it_does_while_its_route_carries_only_small_packets(monkeypatch):
    monkeypatch.setattr(vault_line, "OVERDUE_SECONDS", 0.01)
    monkeypatch.setattr(vault_line, "PING_SECONDS", 0.01)
    monkeypatch.setattr(vault_line, "LAST_PING_SECONDS", 1.0)
    said, most = [], 1400

    class Narrow(ping.Answerer):
        def data_received(self, data):
            if len(data) <= most and data.startswith(b"GET"):
                super().data_received(data)

    async def watch():
        nonlocal most
        await until(lambda: said)
        most = 65_536
        await until(lambda: not said[-1])

    broker = await asyncio.get_running_loop().create_server(lambda: Narrow(0, str.upper), "127.0.0.1", 0)
    address = f"127.0.0.1:{broker.sockets[0].getsockname()[1]}"
    async with aiohttp.ClientSession() as session, asyncio.timeout(30):
        line = vault_line.VaultLine(session, lambda: [address], tuple, 60.0, Throttle())
        line._ping_key = ping.Key("desk", "DESK")
        await first_of(line.request("PUT", "/vault/x", bytes(100_000)), line.keep_watch(said.append), watch())
    broker.close()
    assert said[0] and not said[-1]


async def test_it_leaves_the_one_broker_that_only_small_packets_reach(monkeypatch):
    monkeypatch.setattr(vault_line, "OVERDUE_SECONDS", 0.01)

    class Narrow(ping.Answerer):
        def data_received(self, data):
            if len(data) <= 1400:
                super().data_received(data)

    loop = asyncio.get_running_loop()
    async with (
        await loop.create_server(lambda: Narrow(-1e6, str.upper), "127.0.0.1", 0) as narrow,
        await loop.create_server(lambda: ping.Answerer(-1e6, str.upper), "127.0.0.1", 0) as wide,
        aiohttp.ClientSession() as session,
    ):
        first, second = (f"127.0.0.1:{each.sockets[0].getsockname()[1]}" for each in (narrow, wide))
        line = vault_line.VaultLine(session, lambda: [first, second], tuple, 60.0, Throttle())
        line._ping_key = ping.Key("desk", "DESK")
        assert await asyncio.wait_for(line._until_another_is_livelier(first, 1.0), 20) == second
        await line._return_to(first)
        assert line._favourite is None


@pytest.mark.parametrize(("secret_of", "is_believed"), [(str.upper, True), (str.title, False)])
async def test_a_ping_is_believed_only_from_one_that_has_the_hosts_key(secret_of, is_believed):
    loop = asyncio.get_running_loop()
    server = await loop.create_server(lambda: ping.Answerer(0, secret_of), "127.0.0.1", 0)
    async with server, aiohttp.ClientSession() as session:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        uptime = await ping.uptime_of(session, address, ping.Key("desk", "DESK"))
    assert (uptime is not None) == is_believed


async def test_it_gets_past_two_near_brokers_that_answer_pings_and_cannot_serve(monkeypatch):
    delays, asked = {"near:1": 0, "near:2": 0, "far:1": 0.1, "far:2": 0.1, "far:3": 0.1}, []

    async def uptime_of(session, address, key, padding):
        await asyncio.sleep(delays[address])
        return 1e6

    async def exchange(session, address, *request, **options):
        asked.append(address)
        if address.startswith("near"):
            raise TidepoolError(Code.UNAVAILABLE, "No leader.")
        return b"served"

    monkeypatch.setattr(ping, "uptime_of", uptime_of)
    monkeypatch.setattr(vault_line, "exchange", exchange)
    line = vault_line.VaultLine(None, lambda: list(delays), lambda: ["near:1"], 20.0, Throttle())
    line._ping_key = ping.Key("desk", "DESK")
    assert await line.request("GET", "/vault/x") == b"served"
    assert set(asked[:2]) == {"near:1", "near:2"}


async def test_it_notices_a_route_that_drops_only_jumbo_frames(monkeypatch):
    for name, seconds in (("OVERDUE_SECONDS", 0.01), ("PING_SECONDS", 0.01), ("LAST_PING_SECONDS", 3.0)):
        monkeypatch.setattr(vault_line, name, seconds)
    said = []

    class Narrow(ping.Answerer):
        def data_received(self, data):
            if len(data) <= 4000 and data.startswith(b"GET"):
                super().data_received(data)

    broker = await asyncio.get_running_loop().create_server(lambda: Narrow(0, str.upper), "127.0.0.1", 0)
    address = f"127.0.0.1:{broker.sockets[0].getsockname()[1]}"
    with closing(broker):
        async with aiohttp.ClientSession() as session, asyncio.timeout(4):
            line = vault_line.VaultLine(session, lambda: [address], tuple, 60.0, Throttle())
            line._ping_key = ping.Key("desk", "DESK")
            upload = line.request("PUT", "/vault/x", bytes(100_000))
            await first_of(upload, line.keep_watch(said.append), until(lambda: any(said)))
