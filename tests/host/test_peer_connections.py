"""Two hosts' transfers over real TLS, directly and through a real relay."""

import asyncio
import gc
import os
import secrets
import signal
import time
from contextlib import AsyncExitStack, nullcontext, suppress
from pathlib import Path

import pytest
from aiohttp import web
from msgspec.structs import replace

from tests.checkpoint.copy_helpers import JOB, MIB, describe, flip, lend, new_store, noise, restored, save
from tests.net.test_net_channel import Pool
from tidepool.checkpoint import exchange, transfer
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.wire.bulk import read_frames
from tidepool.host.lending.throttle import Throttle
from tidepool.host.mishaps import Mishaps
from tidepool.host.peers import copies as peers
from tidepool.host.peers import meetings, stream
from tidepool.host.store_adapter import StoreAdapter
from tidepool.model.fleet import Peer
from tidepool.model.host_messages import Rendezvous, Transfer, TransferFault
from tidepool.net import tls
from tidepool.net.http import serve
from tidepool.net.identity import Identity, Role
from tidepool.relay.process import RelayProcess

SIZE = 12 * MIB


class Host:
    async def start(self, stack, members, name, folder):
        self.name, self.store, self.ended = name, new_store(folder / name), asyncio.Queue()
        files = members.credentials(Identity(Role.HOST, name, "north", name))
        contexts = meetings.Contexts(tls.server_context(files), tls.peer_context(files))
        self.meetings, self.throttle, self.tasks = meetings.Meetings(contexts, None), Throttle(), []
        adapter = StoreAdapter(self.store, self.spawn, lambda _: None, lambda _: True, Mishaps())
        self.reports = []
        self.peers = peers.HostPeers(
            self.meetings, adapter, self.spawn, self.ended.put_nowait, self.throttle, self.reports.append
        )
        app = web.Application()
        port = await stack.enter_async_context(
            serve(app, "127.0.0.1:0", contexts.server, self.meetings.sender)
        )
        self.address, answering = f"127.0.0.1:{port}", self.spawn(self.meetings.keep_answering(self.spawn))
        self.tasks.clear()
        stack.callback(answering.cancel)
        return self

    def spawn(self, work):
        self.tasks.append(task := asyncio.create_task(work))
        return task

    async def fault(self):
        fault = (await asyncio.wait_for(self.ended.get(), 30)).fault
        await asyncio.gather(*self.tasks)
        return fault


@pytest.fixture
async def hosts(tmp_path):
    members = Pool(tmp_path / "members")
    async with AsyncExitStack() as stack:
        yield [await Host().start(stack, members, name, tmp_path) for name in "abc"]


@pytest.fixture
def work(tmp_path):
    (tmp_path / "work").mkdir()
    (tmp_path / "work/state").write_bytes(noise(SIZE) + bytes(range(256)) * 5000)
    return tmp_path / "work"


@pytest.fixture
def written(monkeypatch):
    sizes, write = [], stream.Stream.write
    monkeypatch.setattr(stream.Stream, "write", lambda *given: write(*given) or sizes.append(len(given[2])))
    return sizes


def descriptors():
    """The event loop opens /dev/null for itself, with its first connection."""
    return sum(os.path.realpath(each) != "/dev/null" for each in os.scandir("/proc/self/fd"))


@pytest.fixture
async def relay():
    relay = RelayProcess()
    running = asyncio.create_task(relay.keep_running())
    async with serve(web.Application(), "127.0.0.1:0", None, relay.handover) as port:
        relay.address = f"127.0.0.1:{port}"
        yield relay
    running.cancel()
    await asyncio.wait([running])


def rendezvous(relay=None, granted=2 * SIZE):
    token = secrets.token_hex(16)
    if relay and granted:
        relay.grant(token, granted)
    return Rendezvous(token, relay and relay.address)


def begin(source, target, checkpoint, target_dials=False, **changes):
    ends = Peer(source.name, source.address), Peer(target.name, None if target_dials else target.address)
    order = replace(Transfer(JOB, "t", checkpoint, *ends, SIZE, 10**10, rendezvous=rendezvous()), **changes)
    source.peers.begin(order, sending=True)
    target.peers.begin(order, sending=False)


@pytest.mark.parametrize("target_dials", [False, True])
async def test_a_large_transfer_arrives_exactly_whichever_end_dials(
    hosts, work, tmp_path, written, target_dials
):
    a, b, _ = hosts
    begin(a, b, checkpoint := lend(a.store, work, 1).checkpoint, target_dials)
    assert (await a.fault(), await b.fault()) == (None, None)
    assert sum(written) >= SIZE
    assert describe(restored(b.store, checkpoint, tmp_path)) == describe(work)


@pytest.mark.parametrize("limit", ["order", "owner of the source", "owner of the target"])
async def test_it_keeps_to_every_rate(hosts, work, limit):
    (a, b, _), rate = hosts, 2 * SIZE
    if limit != "order":
        (a if "source" in limit else b).throttle.__init__(rate)
    checkpoint, began = lend(a.store, work, 1).checkpoint, time.monotonic()
    begin(a, b, checkpoint, rate=rate if limit == "order" else 10**10)
    assert (await a.fault(), await b.fault()) == (None, None)
    assert time.monotonic() - began > 0.75 * SIZE / rate


async def test_it_goes_on_at_a_trickle_and_does_not_fall_silent(hosts, work, monkeypatch):
    a, b, _ = hosts
    pieces = []
    monkeypatch.setattr(a.throttle.up, "book", lambda size, now: pieces.append(size))
    begin(a, b, lend(a.store, work, 1).checkpoint, rate=SIZE // 2)
    async with asyncio.timeout(20):
        while not pieces:
            await asyncio.sleep(0.01)
        a.peers.set_rate(JOB, "t", 8192)
        while pieces.count(transfer.MIN_PIECE_BYTES) < 2:
            await asyncio.sleep(0.01)
    a.peers.set_rate(JOB, "t", 10**10)
    assert (await a.fault(), await b.fault()) == (None, None)


async def test_both_ends_name_a_fault_that_one_meets_midway(hosts, work, tmp_path):
    a, b, _ = hosts
    checkpoint = save(a.store, work, 1)
    begin(a, b, checkpoint, size=4 * MIB, limit=2 * SIZE)
    ends = [await each.ended.get() for each in (a, b)]
    assert all(each.fault is TransferFault.BROKEN and each.needs for each in ends)
    flip(tmp_path / "a/jobs" / JOB / "pages", SIZE - MIB // 2)
    begin(a, b, checkpoint, id="again")
    assert (await a.fault(), await b.fault()) == (TransferFault.BAD_SOURCE,) * 2


@pytest.mark.parametrize("end", [0, 1])
async def test_cancelling_either_end_ends_both_and_leaves_nothing_open(hosts, work, end, monkeypatch):
    a, b, _ = hosts
    checkpoint, taken, take = lend(a.store, work, 1).checkpoint, [], exchange.Receiver.take
    monkeypatch.setattr(exchange.Receiver, "take", lambda *given: taken.append(take(*given)))
    gc.collect()
    before = descriptors()
    begin(a, b, checkpoint, rate=SIZE)
    while not taken:
        await asyncio.sleep(0.001)
    a.peers.set_rate(JOB, "t", 1)
    hosts[end].peers.cancel(JOB, "t")
    assert await hosts[1 - end].fault() is TransferFault.BROKEN
    await asyncio.wait(hosts[end].tasks)
    b.store.drop_job(JOB)
    async with asyncio.timeout(5):
        while descriptors() > before:
            await asyncio.sleep(0.01)


async def meet(place, *ends):
    """Each end is a host, and the name and address of the one that it is to meet. The first leads."""
    found = await asyncio.gather(
        *(host.meetings.meet(Peer(*peer), place, leads=not at) for at, (host, *peer) in enumerate(ends)),
        return_exceptions=True,
    )
    for line in found:
        if not isinstance(line, OSError):
            line.reset()
    return [type(each) if isinstance(each, OSError) else None for each in found]


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(meetings, "REACH_SECONDS", 0.5)
    monkeypatch.setattr(meetings, "ORDER_WAIT_SECONDS", 0.2)


@pytest.mark.parametrize("is_relayed", [False, True])
async def test_each_end_accepts_only_the_host_that_its_order_names(hosts, relay, is_relayed, request):
    (a, b, c), relay = hosts, relay if is_relayed else None
    assert await meet(rendezvous(relay), (a, "b", b.address), (b, "a", None)) == [None, None]
    request.getfixturevalue("impatient")
    assert (await meet(rendezvous(relay), (c, "b", b.address), (b, "a", None)))[1]
    assert all(await meet(rendezvous(relay), (a, "b", c.address), (c, "a", None)))


async def test_another_host_at_the_same_private_address_is_no_answer(hosts, impatient):
    a, b, c = hosts
    found = await meet(rendezvous(), (a, "b", c.address), (b, "a", c.address))
    assert found == [meetings.Unreachable] * 2


async def test_hosts_that_last_met_at_a_relay_soon_give_up_the_direct_way(hosts, relay, monkeypatch):
    ends = (hosts[0], "b", None), (hosts[1], "a", None)
    monkeypatch.setattr(meetings, "REACH_SECONDS", 600)
    assert await meet(rendezvous(relay), *ends) == [None, None]
    assert await asyncio.wait_for(meet(rendezvous(), *ends), 30) == [meetings.Unreachable] * 2


async def test_a_relay_carries_a_transfer_exactly_and_only_as_far_as_it_was_granted(
    hosts, relay, work, tmp_path, request
):
    a, b, _ = hosts
    checkpoint = lend(a.store, work, 1).checkpoint
    begin(a, b, checkpoint, rendezvous=rendezvous(relay, granted=MIB))
    assert (await a.fault(), await b.fault()) == (TransferFault.BROKEN,) * 2
    begin(a, b, checkpoint, rendezvous=(used := rendezvous(relay)))
    assert (await a.fault(), await b.fault()) == (None, None)
    assert describe(restored(b.store, checkpoint, tmp_path)) == describe(work)
    request.getfixturevalue("impatient")
    for place in (used, rendezvous(relay, granted=0)):
        assert all(await meet(place, (a, "b", None), (b, "a", None)))


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP])
async def test_a_relay_that_dies_or_hangs_is_replaced(hosts, relay, work, written, fate):
    a, b, _ = hosts
    checkpoint = lend(a.store, work, 1).checkpoint
    begin(a, b, checkpoint, rendezvous=rendezvous(relay), rate=MIB // 4)
    while not written:
        await asyncio.sleep(0.01)
    children = Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
    (pid,) = (each for each in children if b"tidepool.relay" in Path(f"/proc/{each}/cmdline").read_bytes())
    os.kill(int(pid), fate)
    assert (await a.fault(), await b.fault()) == (TransferFault.BROKEN,) * 2
    begin(a, b, checkpoint, rendezvous=rendezvous(relay))
    assert (await a.fault(), await b.fault()) == (None, None)


@pytest.mark.parametrize("is_the_wire", [False, True])
async def test_a_target_reports_a_slow_wire_and_not_a_slow_source(hosts, work, monkeypatch, is_the_wire):
    a, b, _ = hosts
    step = "_put" if is_the_wire else "write"
    usual = getattr(stream.Stream, step)

    def slowly(*given):
        time.sleep(0.04 * len(given[1]) / stream.CHUNK_BYTES if is_the_wire else 0.4)
        usual(*given)

    monkeypatch.setattr(stream.Stream, step, slowly)
    begin(a, b, lend(a.store, work, 1).checkpoint)
    assert (await a.fault(), await b.fault()) == (None, None)
    assert bool(b.reports) == is_the_wire
    assert all(each.is_measured and each.allowed < 10 * MIB for each in b.reports)


@pytest.mark.parametrize("head", [(2**31, 0), (1, 2**31), (3, 0)])
def test_lengths_that_are_too_long_and_malformed_messages_are_refused(head):
    class Bytes:
        left = b"".join(each.to_bytes(4, "little") for each in head) + b"\xc1\xc1\xc1"

        def read_into(self, buffer):
            buffer[:], self.left = self.left[: len(buffer)], self.left[len(buffer) :]

    with pytest.raises(BadCopy):
        read_frames(Bytes(), pytest.fail)


@pytest.mark.parametrize("deed", ["none", "flip", "repeat", "drop", "reflect", "lengthen"])
async def test_whoever_carries_the_bytes_can_neither_read_nor_change_them(hosts, deed):
    (a, b, _), place, secret = hosts, rendezvous(), b"the job's memory" * 40_000
    near, far = await asyncio.gather(
        a.meetings.meet(Peer("b", b.address), place, leads=True),
        b.meetings.meet(Peer("a", None), place, leads=False),
    )
    first, second = bytes(near.encrypt(secret)), bytes(near.encrypt(secret))
    assert secret[:16] not in first and first[4:20] != second[4:20]
    sent = {
        "none": first + second,
        "flip": first + second[:-99] + bytes([second[-99] ^ 1]) + second[-98:],
        "repeat": first + first,
        "drop": second + second,
        "reflect": bytes(far.encrypt(secret, secret)),
        "lengthen": first + b"\xff" * 4,
    }[deed]
    sending = asyncio.create_task(asyncio.get_running_loop().sock_sendall(near.raw, sent))
    with nullcontext() if deed == "none" else pytest.raises(ConnectionError, match="a record"):
        assert await far.receive(7) + await far.receive(2 * len(secret) - 7) == 2 * secret
    sending.cancel()
    await asyncio.gather(sending, return_exceptions=True)
    near.reset(), far.reset()


async def test_reading_on_after_a_dropped_record_fails_again(hosts):
    (a, b, _), place = hosts, rendezvous()
    near, far = await asyncio.gather(
        a.meetings.meet(Peer("b", b.address), place, leads=True),
        b.meetings.meet(Peer("a", None), place, leads=False),
    )
    near.encrypt(b"dropped")
    await near.send(b"the next")
    for _ in range(3):
        with pytest.raises(ConnectionError, match="a record"):
            await far.receive(8)
    near.reset(), far.reset()


@pytest.mark.parametrize("resets", [False, True])
async def test_a_peer_is_unreachable_if_only_a_firewall_accepts_the_connection(hosts, monkeypatch, resets):
    async def inspect(reader, writer):
        with suppress(OSError):
            await reader.read(1 if resets else -1)
        writer.transport.abort()

    monkeypatch.setattr(meetings, "ORDER_WAIT_SECONDS", 0.1)
    async with await asyncio.start_server(inspect, "127.0.0.1", 0) as firewall:
        peer = Peer("b", f"127.0.0.1:{firewall.sockets[0].getsockname()[1]}")
        with pytest.raises(meetings.Unreachable):
            await hosts[0].meetings.meet(peer, rendezvous(), leads=True)
