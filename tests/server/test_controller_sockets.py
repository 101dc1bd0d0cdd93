"""A real broker with the test in its controller's place, and the other way round."""

import asyncio
from contextlib import asynccontextmanager
from itertools import pairwise
from types import SimpleNamespace

import pytest
from aiohttp import web

from tidepool.broker.sites import _Link
from tidepool.broker.tasks import first_of, until
from tidepool.model.errors import TidepoolError
from tidepool.model.host_messages import Beat
from tidepool.model.job import Stamp
from tidepool.model.site_messages import FromCampus, FromSite, Invite, Roster, SiteHello, ToSite, Witness
from tidepool.net.channel import SMALL_FRAME_BYTES, accept, connect
from tidepool.net.http import client_session, serve
from tidepool.net.identity import Role, tls_name
from tidepool.net.tls import client_context, server_context
from tidepool.site import server
from tidepool.site.relay_shares import RelayShares

SITE = "campus1-site"
HELLO = SiteHello("127.0.0.1:1", None, lacks_list=False)


@pytest.fixture
def pool(brokers):
    pool = brokers(1)
    pool.pool.kill(SITE)
    return pool


@asynccontextmanager
async def dial(pool, name=SITE):
    address = pool.folder("broker1").address
    async with (
        client_session(client_context(pool.folder(name).credentials)) as session,
        connect(session, address, "/site", tls_name(Role.BROKER), ToSite) as channel,
    ):
        yield channel


async def test_a_controller_gets_the_roster_and_beats_until_it_falls_silent(pool):
    async with dial(pool) as channel:
        channel.send(HELLO)
        assert {type(message) async for message in channel} == {Roster, Witness, Beat}


async def test_a_controller_gets_the_stamp_of_a_write_that_concerns_no_campus(pool):
    async with dial(pool) as channel:
        channel.send(HELLO)
        sequences = []
        async for message in channel:
            channel.send(Beat())
            if isinstance(message, Witness):
                sequences.append(message.stamp.sequence)
                if len(sequences) == 3:
                    break
                await asyncio.to_thread(pool.submit, 1)
    assert sequences[0] < sequences[1] < sequences[2]


async def test_bad_messages_end_only_their_own_connection(pool):
    for messages, reason in [
        ([{"type": "Nonsense"}], "malformed"),
        ([FromCampus("campus1", 1, ())], "one hello"),
        ([HELLO, HELLO], "one hello"),
        ([SiteHello("127.0.0.1:1", None)], "older than 0.5.1"),
    ]:
        async with dial(pool) as channel:
            for message in messages:
                channel.send(message)
            async for _ in channel:
                pass
            assert reason in channel.reason
    pool.submit(1)
    assert pool.log("broker1").count("Leading in term") == 1


async def test_other_work_gets_its_turns_while_a_controllers_backlog_is_read():
    witness, invite, seen = Witness(Stamp(1, "term", "mac")), Invite("host", "1"), []

    class Backlog:
        on_life = staticmethod(lambda heard: None)

        async def __aiter__(self):
            yield FromCampus("campus1", 1, (invite,) * 2000 + (witness,))
            for _ in range(200):
                yield FromCampus("campus1", 1, (invite,) * 10)

    core = SimpleNamespace(sites=SimpleNamespace(receive=lambda link, message: seen.extend(message.items)))
    link = _Link(SimpleNamespace(apply=lambda use: use(core)), Backlog(), SimpleNamespace(heard=lambda: None))
    link._id, counts = 1, [0]
    listening = asyncio.create_task(link._listen())
    while not listening.done():
        await asyncio.sleep(0)
        counts.append(len(seen))
    assert seen == [witness] + [invite] * 4000
    assert max(after - before for before, after in pairwise(counts)) < 500


async def test_only_a_current_controller_is_let_in(pool):
    with pool.client() as client:
        client.admin.revoke_member(SITE)
    for name in (SITE, "broker1"):
        with pytest.raises(TidepoolError, match="status 403"):
            async with dial(pool, name):
                pass


async def test_a_controller_gets_through_to_a_leader_that_is_slow_to_let_it_in(pool, monkeypatch):
    """Here the test takes the broker's place."""
    monkeypatch.setattr(server, "SITE_SILENCE_SECONDS", 0.05)
    pool.pool.kill("broker1")
    broker, attempts, hellos = pool.folder("broker1"), [], []

    async def let_in_late(request):
        attempts.append(request)
        if len(attempts) > 1:
            await until(lambda: hellos)
            raise web.HTTPServiceUnavailable
        await until(lambda: len(attempts) > 2)
        async with accept(request, FromSite, SMALL_FRAME_BYTES) as channel:
            hellos.extend(await channel.receive_batch())
        return channel.response

    app = web.Application()
    app.router.add_get("/site", let_in_late)
    async with serve(app, broker.listen, server_context(broker.credentials)), asyncio.timeout(30):
        await first_of(server.run(pool.folder(SITE)), until(lambda: hellos))
    assert isinstance(hellos[0], SiteHello)


async def test_a_controller_goes_to_an_heir_before_it_has_given_its_silent_leader_up(pool, monkeypatch):
    monkeypatch.setattr(server, "SILENT_BEATS", 1000)
    monkeypatch.setattr(server, "SITE_BEAT_SECONDS", 0.05)
    pool.pool.kill("broker1")
    broker, heard = pool.folder("broker1"), {}
    tls = server_context(broker.credentials)

    def leader(name):
        async def lead(request):
            async with accept(request, FromSite, SMALL_FRAME_BYTES) as channel:
                channel.send(Roster((), (), (broker.address, heir)))
                async for message in channel:
                    heard.setdefault(name, message)
            return channel.response

        app = web.Application()
        app.router.add_get("/site", lead)
        return app

    async with serve(leader("heir"), "127.0.0.1:0", tls) as port, asyncio.timeout(30):
        heir = f"127.0.0.1:{port}"
        async with serve(leader("first"), broker.listen, tls):
            await first_of(server.run(pool.folder(SITE)), until(lambda: "heir" in heard))
    assert list(heard) == ["first", "heir"] and isinstance(heard["heir"], SiteHello)


async def test_a_controller_outlives_an_error_in_what_its_jobs_share(pool, monkeypatch, caplog):
    divide, seen = RelayShares.divide, set()

    def fail_once(self, *arguments):
        seen.add(self)
        return divide(self, *arguments) if len(seen) > 1 else 1 / 0

    monkeypatch.setattr(RelayShares, "divide", fail_once)
    async with asyncio.timeout(60):
        await first_of(server.run(pool.folder(SITE)), until(lambda: len(seen) > 1))
    assert caplog.text.count("begins afresh") == 1 and "ZeroDivisionError" in caplog.text
