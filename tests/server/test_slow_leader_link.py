"""A real controller, with the test as a leader whose one large message is slow to arrive."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web

from tidepool.broker.echo import Echo
from tidepool.broker.sites import _Link
from tidepool.broker.tasks import first_of, until
from tidepool.model.host_messages import Beat
from tidepool.model.site_messages import FromSite, Roster
from tidepool.net.channel import SMALL_FRAME_BYTES, accept
from tidepool.net.http import serve
from tidepool.net.tls import server_context
from tidepool.site import server


@pytest.fixture
def pool(brokers):
    return brokers(1)


async def test_a_controller_keeps_a_leader_whose_message_is_still_arriving(pool, monkeypatch):
    monkeypatch.setattr(server, "SITE_BEAT_SECONDS", 0.1)
    pool.pool.kill("campus1-site")
    pool.pool.kill("broker1")
    broker, outcomes = pool.folder("broker1"), []
    body = msgspec.msgpack.encode([Roster((), (), (broker.address,))])

    async def lead(request):
        """A byte for each beat, so that the controller's own clock sets the pace."""
        async with accept(request, FromSite, SMALL_FRAME_BYTES) as channel:
            frame = list(bytes([0x82, len(body)]) + body)
            async for message in channel:
                if isinstance(message, Beat):
                    request.transport.write(bytes([frame.pop(0)]))
                if not frame:
                    break
            outcomes.append(len(frame))
        return channel.response

    app = web.Application()
    app.router.add_get("/site", lead)
    async with serve(app, broker.listen, server_context(broker.credentials)), asyncio.timeout(60):
        await first_of(server.run(pool.folder("campus1-site")), until(lambda: outcomes))
    assert outcomes[0] == 0


@pytest.mark.parametrize(("longest", "is_kept"), [(0.0, False), (5.0, True)])
async def test_a_controller_waits_longer_for_a_leader_that_has_had_a_long_step(
    pool, monkeypatch, longest, is_kept
):
    monkeypatch.setattr(server, "SITE_BEAT_SECONDS", 0.1)
    pool.pool.kill("campus1-site")
    pool.pool.kill("broker1")
    broker, counts = pool.folder("broker1"), []

    async def lead(request):
        """It says nothing after what precedes the hello, and counts the controller's beats."""
        async with accept(request, FromSite, SMALL_FRAME_BYTES) as channel:

            async def listen():
                count = 0
                async for _ in channel:
                    if (count := count + 1) == 30:
                        break
                counts.append(count)

            commit_loop = SimpleNamespace(long_steps=SimpleNamespace(longest=longest))
            link = _Link(commit_loop, channel, Echo())
            link._listen, link._beat = listen, asyncio.Event().wait
            await link.run()
        return channel.response

    app = web.Application()
    app.router.add_get("/site", lead)
    async with serve(app, broker.listen, server_context(broker.credentials)), asyncio.timeout(60):
        await first_of(server.run(pool.folder("campus1-site")), until(lambda: counts))
    assert (counts[0] == 30) is is_kept
