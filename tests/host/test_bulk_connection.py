"""Two hosts' transfers over real TLS, whose frames take a connection of their own."""

import asyncio
import gc
import os
import time
from contextlib import AsyncExitStack

import pytest
from aiohttp import web
from msgspec.structs import replace

from tests.checkpoint.copy_helpers import JOB, MIB, describe, flip, lend, new_store, noise, restored, save
from tests.net.test_net_channel import Pool
from tidepool.checkpoint import exchange, transfer
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.wire.bulk import read_frames
from tidepool.host import bulk, peers
from tidepool.host.lending.throttle import Throttle
from tidepool.host.mishaps import Mishaps
from tidepool.host.store_adapter import StoreAdapter
from tidepool.model.fleet import Peer
from tidepool.model.host_messages import Transfer, TransferFault
from tidepool.net import tls
from tidepool.net.http import client_session, serve
from tidepool.net.identity import Identity, Role

SIZE = 12 * MIB


class Host:
    async def start(self, stack, members, name, folder):
        self.name, self.store, self.ended = name, new_store(folder / name), asyncio.Queue()
        files = members.credentials(Identity(Role.HOST, name, "north", name))
        contexts = bulk.Contexts(tls.server_context(files), tls.bulk_context(files))
        self.connections, self.throttle, self.tasks = bulk.Connections(contexts, None), Throttle(), []
        http = await stack.enter_async_context(client_session(tls.client_context(files)))
        adapter = StoreAdapter(self.store, self.spawn, lambda _: None, lambda _: True, Mishaps())
        self.peers = peers.HostPeers(
            http, adapter, self.spawn, self.ended.put_nowait, self.throttle, self.connections
        )
        app = web.Application()
        app.router.add_get(peers.COPY_PATH, self.peers.answer)
        port = await stack.enter_async_context(
            serve(app, "127.0.0.1:0", contexts.server, self.connections.sender)
        )
        self.address, answering = f"127.0.0.1:{port}", self.spawn(self.connections.keep_answering(self.spawn))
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
    sizes, write = [], bulk.Connection.write
    monkeypatch.setattr(bulk.Connection, "write", lambda *given: write(*given) or sizes.append(len(given[2])))
    return sizes


def descriptors():
    """The event loop opens /dev/null for itself, with its first connection."""
    return sum(os.path.realpath(each) != "/dev/null" for each in os.scandir("/proc/self/fd"))


def begin(source, target, checkpoint, target_dials=False, **changes):
    ends = Peer(source.name, source.address), Peer(target.name, None if target_dials else target.address)
    order = replace(Transfer(JOB, "t", checkpoint, *ends, SIZE, 10**10), **changes)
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


async def test_a_host_that_does_not_know_of_it_gets_its_frames_by_the_websocket(
    hosts, work, written, monkeypatch
):
    a, b, _ = hosts
    answer = web.WebSocketResponse.__init__
    monkeypatch.setattr(
        web.WebSocketResponse, "__init__", lambda self, protocols, **rest: answer(self, **rest)
    )
    begin(a, b, checkpoint := lend(a.store, work, 1).checkpoint)
    assert (await a.fault(), await b.fault(), written) == (None, None, [])
    assert b.store.versions(JOB) == (checkpoint,)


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
    begin(a, b, checkpoint, size=peers.BULK_FROM_BYTES, limit=2 * SIZE)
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


async def test_only_the_host_that_the_order_names_is_let_in_and_only_that_host_is_dialled(hosts):
    a, b, c = hosts
    with b.connections.expecting("a", "7 t") as caller:
        for dialler, name in ((c, "7 t"), (a, "7 other")):
            async with dialler.connections.dial(b.address, "b", name) as connection:
                with pytest.raises(ConnectionError):
                    await connection.complete(connection.tls.read)
        with pytest.raises(OSError, match="Hostname mismatch"):
            async with a.connections.dial(b.address, "c", "7 t"):
                pass
        assert not caller.done()
        async with a.connections.dial(b.address, "b", "7 t"):
            await asyncio.wait_for(caller, 10)


@pytest.mark.parametrize("head", [(2**31, 0), (1, 2**31), (3, 0)])
def test_lengths_that_are_too_long_and_malformed_messages_are_refused(head):
    class Bytes:
        left = b"".join(each.to_bytes(4, "little") for each in head) + b"\xc1\xc1\xc1"

        def read_into(self, buffer):
            buffer[:], self.left = self.left[: len(buffer)], self.left[len(buffer) :]

    with pytest.raises(BadCopy):
        read_frames(Bytes(), pytest.fail)
