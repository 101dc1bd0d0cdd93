"""A host's link over real sockets, with the test in the controllers' place."""

import asyncio
from contextlib import AsyncExitStack

import pytest
from aiohttp import web

from tests.host.test_host_agent import Pool
from tidepool.broker.tasks import until
from tidepool.host.servers import line, pulse
from tidepool.host.servers.link import ControllerLink
from tidepool.host.servers.memory import Memory
from tidepool.model.fleet import Offer, Room
from tidepool.model.host_messages import (
    Ask,
    Beat,
    FromHost,
    Hello,
    Holding,
    InHand,
    InstanceReport,
    Phase,
    Summons,
    TurnAway,
    Vitals,
    Welcome,
)
from tidepool.model.job import Checkpoint, Output, Proposal
from tidepool.model.spec import Resources
from tidepool.net.channel import SMALL_FRAME_BYTES, accept
from tidepool.net.http import client_session, serve
from tidepool.net.identity import Role
from tidepool.net.tls import client_context, server_context

pytestmark = pytest.mark.timeout(60)

VITALS = Vitals(1, Room(1, Resources()))


class Site:
    """Hands the test each connection, and answers nothing by itself."""

    def __init__(self):
        self.address, self.calls, self.idle_calls = "", asyncio.Queue(), asyncio.Queue()

    async def serve(self, request):
        async with accept(request, FromHost, SMALL_FRAME_BYTES) as channel:
            channel.heard = asyncio.Queue()
            (self.calls if request.path == "/host" else self.idle_calls).put_nowait(channel)
            async for message in channel:
                channel.heard.put_nowait(message)
        return channel.response


class Host:
    is_busy = True

    def __init__(self):
        self.orders = asyncio.Queue()
        self.obey = self.orders.put_nowait

    def welcomed(self, welcome):
        pass

    def hello(self):
        return Hello("run", 1, Offer(1, Resources(), "x86_64"), VITALS, (), 0, None)


async def hears(channel, kind):
    async with asyncio.timeout(30):
        while not isinstance(await channel.heard.get(), kind):
            pass


@pytest.fixture
async def sites(tmp_path):
    """The pool, and three controllers that listen."""
    async with AsyncExitStack() as stack:
        pool, sites = Pool(tmp_path, stack), (Site(), Site(), Site())
        for number, site in enumerate(sites):
            app = web.Application()
            app.router.add_get("/{path}", site.serve)
            tls = server_context(pool.enrol(Role.SITE, f"site{number}").credentials)
            site.address = f"127.0.0.1:{await stack.enter_async_context(serve(app, '127.0.0.1:0', tls))}"
        yield pool, *sites


@pytest.fixture
async def served(tmp_path, monkeypatch, sites):
    """A link that `home` has welcomed, its host, that connection, and two controllers."""
    monkeypatch.setattr(line, "DEPUTY_SPREAD_SECONDS", 0.01)
    pool, home, other, _ = sites
    async with AsyncExitStack() as stack:
        memory, host = Memory(tmp_path / "known.json"), Host()
        memory.accept(Welcome(1, (home.address,), ()))
        tls = client_context(pool.enrol(Role.HOST, "a").credentials)
        link = ControllerLink(await stack.enter_async_context(client_session(tls)), memory, (), host)
        running = asyncio.create_task(link.keep_connected())
        channel = await home.calls.get()
        yield link, host, channel, home, other
        await link.close()
        await running


async def test_a_silent_controller_that_speaks_again_keeps_its_connection(served, monkeypatch):
    link, host, channel, _, other = served
    monkeypatch.setattr(pulse, "SILENCE_SECONDS", 0.1)
    channel.send(Welcome(1, (other.address,), ()))
    tried = await other.calls.get()
    await hears(tried, Hello)
    assert not link.is_connected
    link.send(VITALS)
    for each in (channel, tried):
        await hears(each, Vitals)
    monkeypatch.undo()
    tried.send(TurnAway("It is not mine."))
    channel.send(Ask("7"))
    assert await host.orders.get() == Ask("7")
    assert link.is_connected
    await hears(channel, Beat)


async def test_a_host_whose_controller_has_no_broker_goes_on_to_one_that_has(served):
    link, _, channel, home, other = served
    channel.send(Welcome(1, (home.address, other.address), (), is_alone=True))
    tried = await asyncio.wait_for(other.calls.get(), 10)
    assert link.is_connected
    tried.send(Welcome(2, (other.address,), ()))
    await until(lambda: channel.closed)


async def test_a_summons_moves_the_host_on_the_idle_connection_and_ends_the_old_one(served):
    _, host, channel, home, deputy = served
    channel.send(Welcome(1, (home.address, deputy.address), (), deputy=deputy.address))
    idle = await deputy.idle_calls.get()
    idle.send(Ask("unwelcomed"))
    idle = await deputy.idle_calls.get()
    idle.send(Summons())
    await hears(idle, Hello)
    idle.send(Welcome(2, (deputy.address,), ()))
    await until(lambda: channel.closed)
    idle.send(Ask("7"))
    assert await host.orders.get() == Ask("7")
    assert deputy.calls.empty()


async def test_a_deputy_hears_of_captures_only_if_it_can_read_that(served):
    link, _, channel, home, deputy = served
    channel.send(Welcome(1, (home.address,), (), deputy=deputy.address))
    idle = await deputy.idle_calls.get()
    await until(lambda: link._deputy.is_ready)
    for listens in (False, True):
        if listens:
            idle.send(Beat(wants_answer=False))
            await until(lambda: link._deputy._listens)
        proposal = Proposal(checkpoint := Checkpoint(1, listens + 1, "root"), Output(), (), 1, 1, 0.0, 1.0)
        link.send(Holding("7", "run", 1))
        link.send(Holding("7", "run", 2, InstanceReport("ticket", Phase.RUNNING, None, proposal=proposal)))
    assert await idle.heard.get() == InHand("7", checkpoint)
    idle.send(Summons())
    await hears(idle, Hello)


async def test_a_summons_may_come_together_with_the_greeting(served):
    _, _, channel, home, deputy = served
    channel.send(Welcome(1, (home.address,), (), deputy=deputy.address))
    idle = await deputy.idle_calls.get()
    idle.send(Beat(wants_answer=False))
    idle.send(Summons())
    await hears(idle, Hello)


async def test_a_summoned_host_dials_no_other_controller_while_it_awaits_its_welcome(served, monkeypatch):
    monkeypatch.setattr("tidepool.host.servers.link.LEAST_SUMMONS_SECONDS", 60)
    monkeypatch.setattr("tidepool.host.servers.link.SUMMONS_SECONDS", 60)
    link, _, channel, home, deputy = served
    channel.send(Welcome(1, (home.address, deputy.address), (), deputy=deputy.address))
    idle = await deputy.idle_calls.get()
    await until(lambda: link._deputy.is_ready)
    monkeypatch.setattr(line, "CONNECT_SECONDS", 0)  # so that it makes no second idle connection
    channel.abort()
    redial = await home.calls.get()
    idle.send(Summons())
    await hears(idle, Hello)
    for _ in range(2):  # rounds of its search
        redial.send(TurnAway("Not yet."))
        redial = await home.calls.get()
    assert deputy.calls.empty()
    redial.send(TurnAway("Not yet."))
    idle.send(Welcome(2, (deputy.address,), ()))
    await until(lambda: link.is_connected)


async def test_a_deputy_with_an_older_generation_is_not_obeyed(served):
    link, host, channel, home, deputy = served
    channel.send(Welcome(3, (home.address,), (), deputy=deputy.address))
    idle = await deputy.idle_calls.get()
    idle.send(Summons())
    await hears(idle, Hello)
    for message in (Welcome(2, (), ()), Ask("stale")):
        idle.send(message)
    await until(lambda: idle.closed)
    channel.send(Ask("7"))
    assert await host.orders.get() == Ask("7")
    assert link.is_connected


async def test_an_absent_host_keeps_neither_connection(served):
    link, _, channel, home, deputy = served
    channel.send(Welcome(1, (home.address,), (), deputy=deputy.address))
    idle = await deputy.idle_calls.get()
    link.set_present(False)
    await until(lambda: channel.closed and idle.closed)
    link.set_present(True)
    await hears(await home.calls.get(), Hello)


async def test_a_host_with_a_deputy_asks_for_fewer_answers_until_it_loses_it(served, monkeypatch):
    link, _, channel, home, deputy = served
    monkeypatch.setattr(pulse, "BUSY_BEAT_SECONDS", 0.01)
    channel.send(Welcome(1, (home.address, deputy.address), (), deputy=deputy.address))

    async def asks_of_eight():
        while not channel.heard.empty():
            channel.heard.get_nowait()
        beats = [await channel.heard.get() for _ in range(8)]
        channel.send(beats[-1])
        return sum(beat.wants_answer for beat in beats)

    async with asyncio.timeout(30):
        await deputy.idle_calls.get()
        while await asks_of_eight() != 2:
            pass
        channel.send(Welcome(1, (home.address,), ()))
        while await asks_of_eight() != 8:
            pass
    assert link.is_connected


async def test_a_dial_to_the_silent_controller_does_not_hold_up_asking_the_other_again(served, monkeypatch):
    link, _, channel, home, other = served
    dial, hung = line.Line.dial, []

    async def dial_unless_home(http, address, seconds, **options):
        if address != home.address:
            return await dial(http, address, seconds, **options)
        hung.append(asyncio.Future())
        return await hung[-1]

    monkeypatch.setattr(line.Line, "dial", dial_unless_home)
    monkeypatch.setattr(pulse, "SILENCE_SECONDS", 0.1)
    channel.send(Welcome(1, (home.address, other.address), ()))
    async with asyncio.timeout(20):
        for _ in range(2):
            (await other.calls.get()).send(TurnAway("It is not mine yet.", home.address))
        again = await other.calls.get()
        monkeypatch.setattr(pulse, "SILENCE_SECONDS", 30.0)
        again.send(Welcome(2, (other.address,), ()))
        await until(lambda: link.is_connected)
        await until(lambda: hung[0].cancelled())
    assert len(hung) == 1


async def test_a_silent_controller_that_names_an_unknown_successor_is_heeded(served, sites, monkeypatch):
    _, _, channel, home, other = served
    successor = sites[-1]

    async def turn_away(site, instead):
        while True:
            (await site.calls.get()).send(TurnAway("It is not mine.", instead.address))

    monkeypatch.setattr(pulse, "SILENCE_SECONDS", 0.1)
    channel.send(Welcome(1, (home.address, other.address), ()))
    async with asyncio.timeout(20), asyncio.TaskGroup() as tasks:
        refusing = [tasks.create_task(turn_away(*pair)) for pair in ((other, home), (home, successor))]
        await hears(await successor.calls.get(), Hello)
        for task in refusing:
            task.cancel()


async def test_in_a_large_campus_beats_ride_with_reports_and_orders_stand_for_answers(served, monkeypatch):
    link, host, channel, home, _ = served
    monkeypatch.setattr(pulse, "BUSY_BEAT_SECONDS", 600)
    monkeypatch.setattr(pulse, "RIDE_SECONDS", 0)
    channel.send(Welcome(1, (home.address,), (), sparing=True))
    await hears(channel, Beat)
    for _ in range(3):
        channel.send(Ask("7"))
        await host.orders.get()
        link.send(VITALS)
        assert [await channel.heard.get() for _ in range(2)] == [VITALS, Beat(600, wants_answer=False)]
    link.send(VITALS)
    assert [await channel.heard.get() for _ in range(2)] == [VITALS, Beat(600, wants_answer=True)]
