"""Real vaults on loopback with real TLS, in one process, around one real core that any of them may lead."""

import asyncio
import re
import shutil
import socket
from contextlib import AsyncExitStack, closing
from pathlib import Path
from typing import NamedTuple

import pytest
from aiohttp import web

from tidepool.broker.api.errors import errors_as_json
from tidepool.broker.core import BrokerCore, Settings
from tidepool.broker.signer import Signer
from tidepool.broker.vault import pack
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.leader_client import LocalCore, voters
from tidepool.broker.vault.peers import Lines
from tidepool.broker.vault.routes import routes
from tidepool.broker.vault.service import Vault
from tidepool.client.config import ClientConfig
from tidepool.client.transport import Transport
from tidepool.files import blobs
from tidepool.host.servers.vault import VaultClient
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import HostInfo, HostState, Offer, Room
from tidepool.model.job import Cause, Ending, Head, Outcome, Output, Stream
from tidepool.model.site_messages import Change, Claim, Directory, End, FromCampus, Load, SiteHello, ToCampus
from tidepool.model.spec import CHECKPOINT, GIB, SNAPSHOTS, JobSpec, Resources
from tidepool.model.views import Member, Role, SubmitRequest, UserRequest
from tidepool.net import ping
from tidepool.net.acceptor import Listener
from tidepool.net.calls import Here
from tidepool.net.http import client_session, serve_entrance
from tidepool.net.identity import Identity
from tidepool.net.tls import Credentials, client_context, server_context
from tidepool.node.authority import Authority, new_authority, new_key, public_key_of

CAMPUS = "north"
HOSTS = ("h1", "h2")
TOKENS = {"ada": "a" * 43, "bob": "b" * 43}


class Packed(NamedTuple):
    pack: Path
    offset: int
    length: int

    def read_bytes(self):
        return self.pack.read_bytes()[self.offset : self.offset + self.length]

    def write_bytes(self, content):
        with self.pack.open("r+b") as file:
            file.seek(self.offset)
            file.write(content)

    def unlink(self):
        self._replace(offset=self.offset - 12).write_bytes(bytes(12 + self.length))


class Vaults:
    def __init__(self, path):
        self.path = path
        self.pem, key = new_authority("test")
        self.authority = Authority(self.pem, key)
        self.signer = Signer(bytes(32))
        self.core = BrokerCore([], "term", self.signer, Settings(), now=0, wall=0)
        self.now = 0
        self.leader = "b1"
        self.members = {}
        self.on_request, self.waiting = lambda request: None, 0
        self.rosters = {}  # of brokers that believe in other members than the leader does
        self.running = {}
        self.awake = {}
        self.puts = 0
        self.pinged = asyncio.Event()
        self._stacks = {}
        self._sessions = AsyncExitStack()
        self._open_campus()

    def _open_campus(self):
        for user, token in TOKENS.items():
            self.core.accounts.set_user(UserRequest(user))
            self.core.accounts.add_token(user, token)
        self.core.members.add(Member("site", Role.SITE, CAMPUS, address="127.0.0.1:1"))
        for host in HOSTS:
            self.core.members.add(Member(host, Role.HOST, CAMPUS, "lab"))
        self._link = self.core.sites.connect("site", SiteHello("127.0.0.1:1", None))
        self.pass_time(10)
        orders = [message for batch in self.core.drain() for _, message in batch.messages]
        self._generation = [order.generation for order in orders if isinstance(order, ToCampus)][-1]
        size = Resources(64 * GIB, 64 * GIB, 64)
        offer, room = Offer(9, size, "x86_64", features=(CHECKPOINT, SNAPSHOTS)), Room(9, size)
        lines = tuple(
            HostInfo(host, CAMPUS, "lab", HostState.READY, offer=offer, room=room) for host in HOSTS
        )
        self._report(Directory(lines), Load(100, 0, 0, {}))

    def _report(self, *items):
        self.core.sites.receive(self._link, FromCampus(CAMPUS, self._generation, items))
        self.core.drain()

    def pass_time(self, seconds):
        self.now += seconds
        self.core.set_time(self.now, self.now)
        self.core.tick()

    def record(self, job):
        return self.core.storage.record(job)

    def run_job(self, **spec):
        """Ada submits it, and h1 runs it as epoch 1."""
        job = self.core.admission.submit("ada", SubmitRequest(JobSpec(("true",), **spec))).id
        self.core.drain()
        self.give(job, "h1")
        return job

    def give(self, job, host):
        record = self.record(job)
        self._report(Change(job, record.version, Claim(host, f"t{record.version}", None, False, 0, "")))
        assert self.record(job).runner.host == host

    def end(self, job, receipts=(), results=None):
        output = Output(receipts[-1].after if receipts else Head())
        ending, record = Ending(Outcome(Cause.EXITED, 0), output, tuple(receipts), results), self.record(job)
        self._report(Change(job, record.version, End(record.epoch, ending, 1)))
        assert self.record(job).state == "succeeded"

    def credentials(self, role, name):
        files = Credentials(*(self.path / f"{name}.{part}" for part in ("ca", "pem", "key")))
        key, identity = new_key(), Identity(role, name, CAMPUS, "lab" if role is Role.HOST else "")
        files.authority.write_text(self.pem)
        files.certificate.write_text(self.authority.issue(identity, public_key_of(key), ["127.0.0.1"]))
        files.key.write_text(key)
        return files

    def session(self, role, name):
        session = client_session(client_context(self.credentials(role, name)))
        self._sessions.push_async_callback(session.close)
        return session

    async def start(self, *names):
        for name in names:
            await self._start(name)

    async def _start(self, name):
        async def call(use):
            if self.leader != name:
                raise TidepoolError(Code.UNAVAILABLE, "Not the leader.")
            return use(self.core)

        @web.middleware
        async def unless_paused(request, handler):
            self.on_request(request)
            self.waiting += 1
            await self.awake[name].wait()
            self.waiting -= 1
            self.puts += request.method == "PUT" and "/peer/" not in request.path
            return await handler(request)

        class UnlessPaused(ping.Answerer):
            def connection_made(answerer, transport):
                super().connection_made(transport)
                stack.callback(transport.abort)

            def data_received(answerer, data):
                self.pinged.set()
                answer, waking = super().data_received, asyncio.create_task(self.awake[name].wait())
                waking.add_done_callback(lambda _: waking.cancelled() or answer(data))

        def brokers():
            return self.rosters.get(name, self.members)

        local_core = Here(LocalCore(call, lambda: voters(name, brokers(), len(self.members) >= 3)))
        session = self.session(Role.BROKER, name)
        vault = self.running[name] = Vault(
            Disk(self.path / name), name, self.signer, local_core, Lines(session)
        )
        vault.peers.brokers = brokers
        self.awake[name] = asyncio.Event()
        self.awake[name].set()
        app = web.Application(middlewares=[errors_as_json, unless_paused])
        app.add_routes(routes(Here(vault), lambda question: vault.leader_client.answer(question), brokers))
        stack = self._stacks[name] = AsyncExitStack()
        stack.push_async_callback(vault.close)
        tls = server_context(self.credentials(Role.BROKER, name), members_only=False)
        port = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=1024))
        port.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 5)  # as a broker's has
        entrance = ping.Diverter(Listener(port), self.signer.ping_secret, UnlessPaused)
        await stack.enter_async_context(serve_entrance(app, entrance, tls, port.close))
        self.members[name] = f"127.0.0.1:{port.getsockname()[1]}"

    async def stop(self, name, *, wipe=False):
        self.awake[name].set()
        await self._stacks.pop(name).aclose()
        del self.running[name]
        self.members[name] = "127.0.0.1:0"  # its old port may now be another test's
        if wipe:
            shutil.rmtree(self.path / name)

    async def catch_up(self):
        """Until no running broker lacks what another has."""
        while True:
            for broker in self.running:
                await self.catch_up_once(broker)
            if not any(name in self.running for broker in self.running for name in self.lagging(broker)):
                return

    async def catch_up_once(self, broker):
        vault = self.running[broker]
        await asyncio.gather(*(vault.catch_up.level(vault.replicas, peer) for peer in vault.peers.current()))

    async def settle(self):
        """Until every write has arrived or failed."""
        while any(vault.replicas.copier.under_way for vault in self.running.values()):
            await asyncio.sleep(0.01)

    def lagging(self, broker):
        vault = self.running[broker]
        return sorted(peer.name for peer in vault.peers.current() if not vault.catch_up.is_level(peer.name))

    async def collect(self):
        for vault in self.running.values():
            await vault.collector.round()

    def host(self, name="h1", via=None, patience=30):
        def brokers():
            return [self.members[broker] for broker in via or self.members]

        return VaultClient(self.session(Role.HOST, name), brokers, patience)

    async def as_user(self, act, *arguments, user="ada", **options):
        config = ClientConfig(
            tuple(self.members[name] for name in self.running), TOKENS.get(user, user), self.pem
        )
        with closing(Transport(config)) as transport:
            return await asyncio.to_thread(act, transport, *arguments, **options)

    async def print(self, host, job, content, before=None, epoch=1):
        spool = self.path / "spool"
        spool.write_bytes(content)
        return await host.upload_output(job, epoch, Stream.STDOUT, before or Head(), spool, 0, len(content))

    async def read(self, broker, job, head, offset=0):
        return b"".join([piece async for piece in self.running[broker].read_output("ada", job, head, offset)])

    def blobs(self, broker):
        """Read straight from the disk. One in a pack acts like a file of its own."""
        found = {file.name: file for file in (self.path / broker).glob("users/*/*/*/" + "[0-9a-f]" * 64)}
        for file in (self.path / broker).glob("users/*/*/*/pack"):
            for frame in re.finditer(rb"\xf7TPb(....)....", file.read_bytes(), re.DOTALL):
                packed = Packed(file, frame.end(), int.from_bytes(frame[1], "little"))
                found[blobs.name_of(packed.read_bytes()[: blobs.HEADER_BYTES])] = packed
        return found

    async def close(self):
        for name in list(self.running):
            await self.stop(name)
        await self._sessions.aclose()


@pytest.fixture(params=["packed", "a file each"])
def either_way(request, monkeypatch):
    """Tests print a few bytes, which would leave the way that larger blobs are kept untested."""
    if request.param == "a file each":
        monkeypatch.setattr(pack, "LARGEST_BLOB_BYTES", 0)


@pytest.fixture
async def one(tmp_path):
    vaults = Vaults(tmp_path)
    await vaults.start("b1")
    yield vaults
    await vaults.close()


@pytest.fixture
async def three(one):
    await one.start("b2", "b3")
    return one
