"""A real controller, with the test as a leader whose one large message is slow to arrive."""

import asyncio

import msgspec
import pytest
from aiohttp import web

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
