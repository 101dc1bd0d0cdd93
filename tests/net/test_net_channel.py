import asyncio
from contextlib import asynccontextmanager

import aiohttp
import msgspec
import pytest
from aiohttp import web

from tidepool.broker.tasks import until
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import HostInfo, Offer, Room
from tidepool.model.host_messages import Ask, Beat, TurnAway
from tidepool.model.site_messages import Assign
from tidepool.model.spec import Resources
from tidepool.net.channel import SMALL_FRAME_BYTES, WIRE_HEADER, accept, connect
from tidepool.net.frames import STEPS_A_TURN, Inlet, binary_frame
from tidepool.net.http import client_session, require_member, serve
from tidepool.net.identity import Identity, Role, tls_name
from tidepool.net.tls import Credentials, client_context, server_context, visitor_context
from tidepool.node.authority import Authority, new_authority, new_key, public_key_of

SITE = Identity(Role.SITE, "site", "north")
HOST = Identity(Role.HOST, "Desk_1", "north", "library")
MESSAGES = Ask | Beat | TurnAway | Assign


class Pool:
    """Credentials under one authority."""

    def __init__(self, folder):
        folder.mkdir()
        self.folder = folder
        self.pem, key = new_authority("test")
        self.authority = Authority(self.pem, key)

    def credentials(self, identity):
        files = Credentials(*(self.folder / f"{identity.name}.{part}" for part in ("ca", "pem", "key")))
        key = new_key()
        files.authority.write_text(self.pem)
        files.certificate.write_text(self.authority.issue(identity, public_key_of(key)))
        files.key.write_text(key)
        return files

    def session(self, identity=HOST):
        return client_session(client_context(self.credentials(identity)), "127.0.0.9")

    @asynccontextmanager
    async def serving(self, behave, identity=SITE, members_only=True, **limits):
        """Yields the address, and a queue that gets each channel once it has ended."""
        ended = asyncio.Queue()

        async def handler(request):
            require_member(request, Role.HOST)
            async with accept(request, MESSAGES, SMALL_FRAME_BYTES, **limits) as channel:
                await behave(channel)
            ended.put_nowait(channel)
            return channel.response

        app = web.Application()
        app.router.add_get("/", handler)
        tls = server_context(self.credentials(identity), members_only=members_only)
        async with serve(app, "127.0.0.1:0", tls) as port:
            yield f"127.0.0.1:{port}", ended


@pytest.fixture
def members(tmp_path):
    return Pool(tmp_path / "ours")


async def echo(channel):
    async for message in channel:
        channel.send(message)


def dial(session, address, role=Role.SITE, name=None):
    return connect(session, address, "/", tls_name(role, name), MESSAGES)


async def test_one_turns_messages_travel_together_and_each_end_knows_the_other(members):
    sent = [Ask(str(number)) for number in range(1, 1001)]
    async with members.serving(echo) as (address, ended), members.session() as session:
        async with dial(session, address) as channel:
            for message in sent:
                channel.send(message)
            assert await channel.receive_batch() == sent
        served = await ended.get()
    assert (channel.peer, served.peer, served.peer_ip) == (SITE, HOST, "127.0.0.9")


async def test_a_last_message_and_the_reason_arrive_before_the_end(members):
    async def turn_away(channel):
        channel.send(TurnAway("revoked"))
        channel.close("go away")

    async with members.serving(turn_away) as (address, _), members.session() as session:
        async with dial(session, address) as channel:
            assert [message async for message in channel] == [TurnAway("revoked")]
        assert "go away" in channel.reason


async def test_the_directory_of_twenty_thousand_hosts_fits_in_a_message(members):
    offer, room = Offer(1, Resources(), "x86_64"), Room(1, Resources())
    hosts = tuple(HostInfo(f"host{n}", "north", "library", offer=offer, room=room) for n in range(20_000))

    async def assign(channel):
        channel.send(Assign((), hosts, ()))
        await echo(channel)

    async with (
        members.serving(assign) as (address, _),
        members.session() as session,
        dial(session, address) as channel,
    ):
        assert await channel.receive_batch() == [Assign((), hosts, ())]


@pytest.mark.parametrize(
    ("frame", "reason"),
    [
        (b"\xc1", "malformed"),
        (msgspec.msgpack.encode([{"type": "Ask", "job": 7}]), "malformed"),
        (bytes(SMALL_FRAME_BYTES + 1), "exceeds"),
    ],
    ids=["not msgpack", "wrong type", "too large"],
)
async def test_a_bad_frame_ends_the_channel_with_a_reason(members, frame, reason):
    async with members.serving(echo) as (address, ended), members.session() as session:
        options = {"server_hostname": tls_name(Role.SITE), "headers": {WIRE_HEADER: "1"}}
        async with session.ws_connect(f"https://{address}/", **options) as socket:
            await asyncio.gather(socket.send_bytes(frame), socket.receive(), return_exceptions=True)
        assert reason in (await ended.get()).reason


async def test_a_peer_that_does_not_read_is_dropped(members):
    async def flood(channel):
        while not channel.closed:
            channel.send(TurnAway("x" * 100_000))
            await asyncio.sleep(0)

    async with (
        members.serving(flood, max_queued_bytes=1 << 20) as (address, ended),
        members.session() as session,
        dial(session, address) as channel,
    ):
        assert (await ended.get()).reason == "the peer is not reading"
        channel.abort()


async def test_abort_wakes_the_reader_at_both_ends(members):
    async with (
        members.serving(echo) as (address, ended),
        members.session() as session,
        dial(session, address) as channel,
    ):
        asyncio.get_running_loop().call_soon(channel.abort, "silent")
        assert [message async for message in channel] == []
        assert (channel.reason, (await ended.get()).reason) == ("silent", "the connection was lost")


async def test_another_wire_version_is_refused_by_either_end(members):
    async def newer(request):
        raise web.HTTPBadRequest(headers={WIRE_HEADER: "2"})

    app = web.Application()
    app.router.add_get("/", newer)
    async with members.serving(echo) as (address, _), members.session() as session:
        options = {"server_hostname": tls_name(Role.SITE), "headers": {WIRE_HEADER: "2"}}
        async with session.get(f"https://{address}/", **options) as response:
            assert (response.status, "wire format is version 2" in await response.text()) == (400, True)
        async with serve(app, "127.0.0.1:0", server_context(members.credentials(SITE))) as port:
            with pytest.raises(TidepoolError) as refusal:
                async with dial(session, f"127.0.0.1:{port}"):
                    pass
    assert refusal.value.code is Code.UNKNOWN_FORMAT


@pytest.mark.parametrize(
    ("role", "name"), [(Role.BROKER, None), (Role.SITE, None), (Role.HOST, "desk_1"), (Role.SITE, "Desk_1")]
)
async def test_a_host_passes_for_nobody_else_even_on_an_open_connection(members, role, name):
    async with members.serving(echo, HOST) as (address, _), members.session() as session:
        url = f"https://{address}/nothing"
        async with session.get(url, server_hostname=tls_name(Role.HOST, HOST.name)) as response:
            assert (response.status, await response.text()) == (404, "404: Not Found")
        with pytest.raises(aiohttp.ClientConnectorCertificateError):
            await session.get(url, server_hostname=tls_name(role, name))


async def test_only_a_member_in_the_right_role_is_let_in(members, tmp_path):
    foreign = client_context(Pool(tmp_path / "theirs").credentials(HOST))
    foreign.load_verify_locations(cadata=members.pem)
    wrong_role = client_context(members.credentials(Identity(Role.SITE, "other", "south")))
    for members_only in (True, False):
        async with members.serving(echo, members_only=members_only) as (address, _):
            for tls in (foreign, wrong_role, visitor_context(members.pem)):
                async with client_session(tls) as session:
                    with pytest.raises(TidepoolError):
                        async with dial(session, address):
                            pass


async def test_a_ping_that_cannot_be_answered_only_ends_the_channel(members, monkeypatch):
    async def closing(*_):
        raise aiohttp.ClientConnectionResetError("Cannot write to closing transport")

    monkeypatch.setattr(web.WebSocketResponse, "pong", closing)
    async with members.serving(echo) as (address, ended), members.session() as session:
        options = {"server_hostname": tls_name(Role.SITE), "headers": {WIRE_HEADER: "1"}}
        async with session.ws_connect(f"https://{address}/", **options) as socket:
            await socket.ping()
            assert (await asyncio.wait_for(ended.get(), 20)).reason == "the connection was lost"


@pytest.mark.parametrize("size", [0, 100, 126, 16_000, 70_000, 3_000_000])
async def test_frames_of_any_size_are_delivered_in_order_and_before_the_end(members, size):
    """Small ones go the short way, unmasked, and large ones through aiohttp, masked."""
    sent, taken = [TurnAway("x" * size), Ask("1"), TurnAway("y" * size)], []

    async with members.serving(lambda channel: channel.deliver(taken.append)) as (address, ended):
        async with members.session() as session, dial(session, address) as channel:
            for message in sent:
                channel.send(message)
                await asyncio.sleep(0)
            channel.close("done")
        assert "done" in (await ended.get()).reason
    assert taken == sent


@pytest.mark.parametrize(
    ("frame", "reason"),
    [(b"\xc1", "malformed"), ("text", "malformed"), (bytes(SMALL_FRAME_BYTES + 1), "exceeds")],
    ids=["not msgpack", "text", "too large"],
)
async def test_delivery_answers_pings_and_ends_at_a_bad_frame(members, frame, reason):
    async with members.serving(lambda channel: channel.deliver(channel.send)) as (address, ended):
        options = {"server_hostname": tls_name(Role.SITE), "headers": {WIRE_HEADER: "1"}, "autoping": False}
        async with (
            members.session() as session,
            session.ws_connect(f"https://{address}/", **options) as socket,
        ):
            await socket.ping(b"there?")
            assert (await socket.receive()).data == b"there?"
            await socket.send_bytes(good := msgspec.msgpack.encode([Ask("7")]))
            assert await socket.receive_bytes() == good
            sending = socket.send_str(frame) if isinstance(frame, str) else socket.send_bytes(frame)
            await asyncio.gather(sending, socket.receive(), return_exceptions=True)
        assert reason in (await ended.get()).reason


class Wire(asyncio.Transport):
    """Stands for the transport, and for aiohttp's protocol behind the inlet."""

    is_reading, is_lost = True, False

    def get_protocol(self):
        return self

    def set_protocol(self, protocol):
        pass

    def is_closing(self):
        return False

    def pause_reading(self):
        self.is_reading = False

    def resume_reading(self):
        self.is_reading = True

    def connection_lost(self, error):
        self.is_lost = True


def feed(inlet, data):
    inlet.get_buffer(-1)[: len(data)] = data
    inlet.buffer_updated(len(data))


async def test_a_frame_may_be_cut_anywhere():
    taken, payloads = [], [b"a", bytes(range(200)), b""]
    inlet = Inlet(Wire(), 1000, lambda frame: [bytes(frame)], taken.append)
    for byte in b"".join(binary_frame(each, is_dialler=True) for each in payloads):
        feed(inlet, bytes([byte]))
    assert taken == payloads


async def test_a_flood_is_taken_in_turns_and_a_held_connection_ends_after_its_messages():
    taken, wire = [], Wire()
    inlet = Inlet(wire, 1000, list, taken.append)
    feed(inlet, binary_frame(bytes(range(200)), is_dialler=False))
    assert 0 < len(taken) <= STEPS_A_TURN and not wire.is_reading
    await until(lambda: wire.is_reading)
    inlet.hold()
    feed(inlet, binary_frame(bytes([200]), is_dialler=False))
    inlet.connection_lost(None)
    assert (len(taken), wire.is_reading, wire.is_lost) == (200, False, False)
    inlet.go_on()
    assert (taken, wire.is_lost) == (list(range(201)), True)
