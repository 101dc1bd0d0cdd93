"""Whole agents, with real sandboxes, stores and TLS, under a controller that the test plays."""

import asyncio
import hashlib
import os
import threading
from contextlib import AsyncExitStack

import msgspec
import pytest
from aiohttp import web
from msgspec.structs import replace

from tests.exits import exit_after
from tidepool.checkpoint.capture.tracker import Capture
from tidepool.config.node_file import HostSettings, NodeFile
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.files.bundle import read_manifest
from tidepool.files.results import pack_results
from tidepool.host import server
from tidepool.host.core import departure
from tidepool.host.inputs.cache import Inputs
from tidepool.host.lending import owner
from tidepool.host.peers import meetings
from tidepool.host.servers.memory import Known
from tidepool.host.servers.vault import VaultClient
from tidepool.host.servers.vault_line import VaultLine
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import Peer
from tidepool.model.host_messages import (
    AskTail,
    Beat,
    FromHost,
    Hello,
    Holding,
    News,
    Phase,
    Prepare,
    Rendezvous,
    ShareInputs,
    Tail,
    Transfer,
    TurnAway,
    Vitals,
    Welcome,
)
from tidepool.model.job import (
    Cause,
    Head,
    JobRecord,
    JobState,
    Placement,
    ResultsReceipt,
    Saved,
    SegmentReceipt,
    Stamp,
    Stream,
)
from tidepool.model.spec import GIB, JobSpec
from tidepool.net.channel import SMALL_FRAME_BYTES, accept
from tidepool.net.dialling import dial
from tidepool.net.http import serve
from tidepool.net.identity import Identity, Role, tls_name
from tidepool.net.pacer import Pacer
from tidepool.net.secure_socket import SecureSocket
from tidepool.net.tls import peer_context, server_context
from tidepool.node.authority import public_key_of
from tidepool.node.create import certify, complete, found_pool, node_key
from tidepool.node.enrolment import Enrolled
from tidepool.node.folder import Folder

pytestmark = pytest.mark.timeout(60)

# Silent until it is restored, so that its saves need no vault.
SPEC = JobSpec(
    (
        "sh",
        "-c",
        f"if [ $TIDEPOOL_CHECKPOINT = 0 ]; then {exit_after('echo kept >state')}; else cat state; fi"
        "; sleep 600",
    ),
    checkpoint="exit",
)
QUEUED = JobRecord("7", "ada", 1, JobState.QUEUED, SPEC.needs, campus="north")


class Visitor:
    """A host's connection, as the controller sees it."""

    def __init__(self, channel, hello):
        self.channel, self.hello = channel, hello
        self.peer = Peer(channel.peer.name, f"127.0.0.1:{hello.port}")
        self.heard = asyncio.Queue()

    async def says(self, kind, wanted=lambda message: True):
        async with asyncio.timeout(60):  # uvloop swallows the exception that pytest's own timeout raises
            while not (isinstance(message := await self.heard.get(), kind) and wanted(message)):
                print(self.peer.name, "said", message)  # shown if the test fails
        return message

    async def reaches(self, phase):
        return (
            await self.says(Holding, lambda held: held.instance and held.instance.phase is phase)
        ).instance

    async def run(self, record, spec=SPEC):
        self.channel.send(Prepare("7", record, spec))
        epoch = record.last_epoch + 1
        runner = Placement(self.peer.name, (await self.reaches(Phase.READY)).ticket, epoch)
        record = replace(record, version=record.version + 1, runner=runner, epoch=epoch, last_epoch=epoch)
        self.channel.send(News("7", record, Stamp(record.version, "term", "seal")))
        return record


class Controller:
    def __init__(self):
        self.address = ""
        self.first_message = None
        self.answers_beats = True
        self.visitors = asyncio.Queue()

    async def serve(self, request):
        async with accept(request, FromHost, SMALL_FRAME_BYTES) as channel:
            async for message in channel:
                if isinstance(message, Hello):
                    visitor = Visitor(channel, message)
                    channel.send(
                        self.first_message or Welcome(5, (self.address,), (), deputy_within=60, can_save=True)
                    )
                    self.visitors.put_nowait(visitor)
                elif not isinstance(message, Beat):
                    visitor.heard.put_nowait(message)
                elif self.answers_beats:
                    channel.send(message)
        return channel.response


class Pool:
    def __init__(self, path, stack):
        self.path, self.stack = path, stack
        self.keys = found_pool(path / "broker", "broker", "north", NodeFile("127.0.0.1:7700")).pool_keys()
        self.agents = {}

    def enrol(self, role, name):
        identity = Identity(role, name, "north", f"lab-{name}")
        certificate = certify(self.keys, identity, public_key_of(node_key(self.path / name)), None)
        settings = NodeFile("127.0.0.1:0", host=HostSettings(1, 1, 2 * GIB, 20 * GIB, always=True))
        return complete(self.path / name, settings, self.keys.authority, Enrolled(identity, certificate, ()))

    async def controller(self, name="site"):
        controller, app = Controller(), web.Application()
        app.router.add_get("/host", controller.serve)
        tls = server_context(self.enrol(Role.SITE, name).credentials)
        controller.address = (
            f"127.0.0.1:{await self.stack.enter_async_context(serve(app, '127.0.0.1:0', tls))}"
        )
        return controller

    async def start(self, name, controller):
        folder = self.enrol(Role.HOST, name)
        if not folder.data.exists():
            folder.data.mkdir()
            known = Known(controllers=(controller.address,))
            (folder.data / "known.json").write_bytes(msgspec.json.encode(known))
        self.agents[name] = asyncio.create_task(server.run(folder))
        self.stack.push_async_callback(self.stop, name)
        return await controller.visitors.get()

    async def stop(self, name):
        if agent := self.agents.pop(name, None):
            agent.cancel()
            await asyncio.wait([agent])
            assert agent.cancelled(), agent.result()


@pytest.fixture
async def pool(tmp_path, monkeypatch):
    async with AsyncExitStack() as stack:
        yield Pool(tmp_path, stack)
        monkeypatch.setattr(departure, "LONGEST_LEAVING_SECONDS", 0.0)  # no controller will save what is left


def transfer_order(name, checkpoint, *rest, **more):
    """Equal arguments give the same rendezvous, so each end can be sent its own."""
    token = hashlib.md5(f"{name} {checkpoint}".encode()).hexdigest()
    return Transfer("7", name, checkpoint, *rest, **more, rendezvous=Rendezvous(token))


async def is_let_in(credentials, peer, token):
    """Whether that peer, which must be the end that does not lead, keeps a connection with that token."""
    line = SecureSocket(await dial(peer.address, None))
    try:
        await line.shake_hands(peer_context(credentials), tls_name(Role.HOST, peer.name))
        await line.send(token.encode() + b"!")
        return bool(await line.receive(1))
    except ConnectionError:
        return False
    finally:
        line.reset()


async def saved_on(runner, holder, source_dials=True):
    record = await runner.run(QUEUED)
    proposal = (await runner.says(Holding, lambda held: held.instance.proposal)).instance.proposal
    target = holder.peer if source_dials else replace(holder.peer, address=None)
    for end in (runner, holder):
        end.channel.send(
            transfer_order("t", proposal.checkpoint, runner.peer, target, proposal.size, 1 << 20)
        )
    await holder.says(Holding, lambda held: proposal.checkpoint in held.copies)
    return replace(record, version=record.version + 1, saved=Saved(proposal.checkpoint, proposal.size, 0.0))


@pytest.mark.parametrize("source_dials", [True, False])
async def test_a_job_resumes_from_the_copy_of_a_holder_that_has_restarted(pool, source_dials):
    site = await pool.controller()
    runner, holder = await pool.start("a", site), await pool.start("b", site)
    record = await saved_on(runner, holder, source_dials)
    await pool.stop("b")
    returned = await pool.start("b", site)
    assert returned.hello.run != holder.hello.run
    assert [held.copies for held in returned.hello.holdings] == [(record.checkpoint,)]
    await returned.run(record)
    tail = b""
    while not tail:
        returned.channel.send(AskTail("7", "q", 2, Stream.STDOUT, 0))
        tail = (await returned.says(Tail)).data
    assert tail == b"kept\n"


async def test_a_copy_that_rotted_while_the_agent_was_away_is_not_vouched_for(pool):
    site = await pool.controller()
    await saved_on(await pool.start("a", site), await pool.start("b", site))
    await pool.stop("b")
    for file in (pool.path / "b/data/copies").glob("*/**/*"):
        if file.is_file():
            file.write_bytes(bytes(byte ^ 1 for byte in file.read_bytes()))
    assert (await pool.start("b", site)).hello.holdings == ()


@pytest.mark.parametrize("how", ["reclaim", "shutdown"])
async def test_a_stopped_job_is_reported_lost(pool, how):
    host = await pool.start("a", await pool.controller())
    await host.run(QUEUED)
    await host.says(Holding, lambda held: held.instance.proposal)
    if how == "reclaim":
        owner.reclaim(pool.path / "a")
    else:
        await pool.stop("a")
    assert (await host.reaches(Phase.ENDED)).ending.outcome.cause is Cause.LOST
    await pool.stop("a")
    assert list((pool.path / "a/data/work").iterdir()) == []


async def test_a_job_that_ends_while_its_capture_is_sealed_is_both_captured_and_ended(pool, monkeypatch):
    results_are_in = threading.Event()
    seal = Capture.seal

    def slow_seal(*arguments):
        results_are_in.wait(1.0)
        return seal(*arguments)

    async def upload_output(self, job, epoch, stream, before, file, start, end, uploaded, seen, pacer):
        seen(file.read_bytes()[start:end])
        return [SegmentReceipt(stream, before, Head(end, "a" * 64), "seal")]

    async def upload_results(self, job, epoch, packed, uploaded, pacer):
        results_are_in.set()
        return ResultsReceipt(packed.bundle, "seal")

    monkeypatch.setattr(Capture, "seal", slow_seal)
    monkeypatch.setattr(VaultClient, "upload_output", upload_output)
    monkeypatch.setattr(VaultClient, "upload_results", upload_results)
    host = await pool.start("a", await pool.controller())
    await host.run(
        QUEUED,
        JobSpec(("sh", "-c", f"{exit_after('echo a')}; echo b"), checkpoint="exit"),
    )
    ended = await host.reaches(Phase.ENDED)
    assert (ended.ending.outcome.cause, ended.ending.output.stdout.length) == (Cause.EXITED, 4)
    if ended.proposal is None:
        await host.says(Holding, lambda held: held.in_memory)


@pytest.mark.parametrize("step", ["__init__", "seal"])
async def test_a_capture_that_is_refused_memory_costs_only_that_save(pool, monkeypatch, step):
    def refuse(*_):
        raise MemoryError

    host = await pool.start("a", await pool.controller())
    with monkeypatch.context() as patch:
        patch.setattr(Capture, step, refuse)
        await host.run(
            QUEUED,
            JobSpec(("sh", "-c", "sleep 0.1; exit 85"), checkpoint="exit"),
        )
        await host.says(Holding, lambda held: "no memory" in held.instance.trouble)
    await host.says(Holding, lambda held: held.instance.proposal)


async def test_a_start_that_is_refused_memory_costs_only_that_instance(pool, monkeypatch):
    async def refuse(*_):
        raise MemoryError

    monkeypatch.setattr(ProcessRuntime, "lay_inputs", refuse)
    host = await pool.start("a", await pool.controller())
    host.channel.send(Prepare("7", QUEUED, SPEC))
    assert (await host.reaches(Phase.ENDED)).ending.outcome.cause is Cause.LOST


async def test_a_peer_is_let_in_only_for_an_order_that_names_it(pool, monkeypatch):
    monkeypatch.setattr(meetings, "ORDER_WAIT_SECONDS", 0.2)
    site = await pool.controller()
    runner, holder = await pool.start("a", site), await pool.start("b", site)
    checkpoint = replace((await saved_on(runner, holder)).checkpoint, number=2)
    holder.channel.send(order := transfer_order("next", checkpoint, runner.peer, holder.peer, 1, 1))
    for token in (order.rendezvous.token, "0" * 32):
        assert not await is_let_in(pool.enrol(Role.HOST, f"c{token[:8]}").credentials, holder.peer, token)
    assert await is_let_in(Folder.load(pool.path / "a").credentials, holder.peer, order.rendezvous.token)


async def test_a_host_follows_a_redirection_and_keeps_its_job(pool):
    first, second = await pool.controller(), await pool.controller("deputy")
    host = await pool.start("a", first)
    record = await host.run(QUEUED)
    await host.reaches(Phase.RUNNING)
    host.channel.send(TurnAway("Another controller has the campus.", second.address))
    hello = (await second.visitors.get()).hello
    assert (hello.run, hello.generation, hello.stamp.sequence) == (host.hello.run, 5, record.version)
    assert [held.instance.phase for held in hello.holdings] == [Phase.RUNNING]


async def test_a_silent_controller_is_left_and_an_outdated_one_is_not_obeyed(pool):
    site = await pool.controller()
    site.answers_beats = False
    await pool.start("a", site)
    site.first_message = Welcome(4, (), ())
    (await site.visitors.get()).channel.send(Prepare("7", QUEUED, SPEC))
    hello = (await site.visitors.get()).hello
    assert (hello.generation, hello.holdings) == (5, ())


async def test_inputs_come_from_a_nearby_host_that_was_told_to_share_them(pool, monkeypatch):
    (pool.path / "inputs").mkdir()
    (pool.path / "inputs/data").write_text("given")
    packed, from_vault = pack_results(pool.path / "inputs").packed, []

    async def vault(self, method, path, body=None):
        from_vault.append(path)
        return packed.blob(path.partition("?")[0].rpartition("/")[2])

    monkeypatch.setattr(VaultLine, "request", vault)
    site, spec = await pool.controller(), replace(SPEC, inputs=packed.bundle)
    first, invited, uninvited, rationed, called = [await pool.start(name, site) for name in "abcde"]

    rate, paced, admit = 123_456, [], Pacer.admit

    async def noted(pacer, size):
        paced.append((pacer.rate, size))
        await admit(pacer, size)

    monkeypatch.setattr(Pacer, "admit", noted)

    async def vault_requests(host, nearby, rendezvous=None):
        from_vault.clear()
        host.channel.send(
            Prepare("7", QUEUED, spec, nearby, rate if rendezvous else None, rendezvous=rendezvous)
        )
        ticket = (await host.reaches(Phase.READY)).ticket
        assert (pool.path / host.peer.name / "data/work" / ticket / "state/data").read_text() == "given"
        return len(from_vault)

    everything = await vault_requests(first, ())
    place = Rendezvous("1" * 32)
    first.channel.send(ShareInputs("7", packed.bundle.digest, "b", invited.peer, place))
    assert await vault_requests(invited, (first.peer,), place) == 0
    assert await vault_requests(uninvited, (first.peer,), place) == everything > 0
    paced.clear()
    place = Rendezvous("0" * 32)  # to which only the sharer can dial
    first.channel.send(ShareInputs("7", packed.bundle.digest, "e", called.peer, place))
    assert await vault_requests(called, (replace(first.peer, address=None),), place) == 0
    assert sum(size for at, size in paced if at == rate) >= len(packed.blob(packed.bundle.digest))

    from_vault.clear()
    monkeypatch.setattr("tidepool.host.inputs.cache.UNGRANTED_RATE", 1)
    rationed.channel.send(Prepare("7", QUEUED, spec, (first.peer,), from_vault=False))
    assert ((await rationed.reaches(Phase.ENDED)).ending.outcome.cause, from_vault) == (Cause.BAD_COPY, [])


async def test_only_the_index_of_the_inputs_is_fetched_to_tell_what_has_changed(tmp_path):
    (tmp_path / "given").mkdir()
    (tmp_path / "given/data").write_text("given")
    packed = pack_results(tmp_path / "given").packed

    async def request(method, path, body=None):
        digest = path.partition("?")[0].rpartition("/")[2]
        assert digest not in {part.digest for part in read_manifest(packed.bundle, packed.blob).data}
        return packed.blob(digest)

    vault = VaultClient(None, None)
    vault.line.request = request
    inputs = Inputs(tmp_path / "cache", vault, None)
    index = await inputs.index(Prepare("7", QUEUED, replace(SPEC, inputs=packed.bundle)))
    assert [entry.path for entry in index] == [b"data"]


async def test_a_host_whose_sandbox_fails_names_the_fix_and_tries_again(pool, monkeypatch):
    mended = asyncio.Event()

    async def probe(self, folder):
        if not mended.is_set():
            raise TidepoolError(Code.UNFIT_MACHINE, "Install bubblewrap.")

    monkeypatch.setattr(ProcessRuntime, "probe", probe)
    monkeypatch.setattr(server, "PROBE_AGAIN_SECONDS", 0.05)
    host = await pool.start("a", await pool.controller())
    assert (host.hello.vitals.fit, host.hello.vitals.reason) == (False, "Install bubblewrap.")
    mended.set()
    assert (await host.says(Vitals)).fit


async def test_an_agent_listens_before_it_has_deleted_what_an_earlier_run_left(pool, monkeypatch):
    listening, unlink = threading.Event(), os.unlink

    def slow_unlink(name, **options):
        assert name != "leftover" or listening.wait(20)
        unlink(name, **options)

    monkeypatch.setattr(os, "unlink", slow_unlink)
    controller = await pool.controller()
    await pool.start("a", controller)
    await pool.stop("a")
    (pool.path / "a/data/work/old").mkdir()
    (pool.path / "a/data/work/old/leftover").touch()
    await pool.start("a", controller)
    listening.set()
    async with asyncio.timeout(20):
        while (pool.path / "a/data/trash").exists():
            await asyncio.sleep(0.01)
    assert not (pool.path / "a/data/work/old").exists()


@pytest.mark.parametrize(("command", "phase"), [("touch out", Phase.FINISHING), ("true", Phase.ENDED)])
async def test_a_trial_is_finishing_only_if_it_has_its_results(pool, command, phase):
    host = await pool.start("a", await pool.controller())
    host.channel.send(
        Prepare("7", QUEUED, JobSpec(("sh", "-c", command), checkpoint="exit", results=("out",)))
    )
    trial = Placement("a", (await host.reaches(Phase.READY)).ticket, 1)
    host.channel.send(
        News("7", replace(QUEUED, version=2, trial=trial, last_epoch=1), Stamp(2, "term", "seal"))
    )
    ends = (Phase.FINISHING, Phase.ENDED)
    assert (await host.says(Holding, lambda held: held.instance.phase in ends)).instance.phase is phase
