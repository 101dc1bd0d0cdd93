"""Three vaults with no broker around them, so that the full load fits four cores (journal/vault-batches.md).

    python -m experiments.vault_alone [--without CHANGE...] [--saves 400] [--ends 40]

The leader is a stand-in that grants everything. Each `--without` puts back the design that lost.
"""

import argparse
import asyncio
import gc
import multiprocessing
import os
import random
import socket
import tempfile
import time
from contextlib import AsyncExitStack, ExitStack
from pathlib import Path

import uvloop
from aiohttp import web

from drills.bench.gauges import cores_used, spread
from tidepool.broker.api.errors import errors_as_json
from tidepool.broker.signer import Signer
from tidepool.broker.vault import batcher, contents, copier, packing
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.peers import Lines
from tidepool.broker.vault.questions import Answer, CollectionVerdict, Grant, Several
from tidepool.broker.vault.routes import routes
from tidepool.broker.vault.service import Vault
from tidepool.files import segments, wire
from tidepool.files.pack import pack_inputs
from tidepool.host.servers.vault import VaultClient
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import Head, Stream
from tidepool.model.spec import Bundle
from tidepool.net import ping
from tidepool.net.acceptor import Listener
from tidepool.net.calls import Here
from tidepool.net.http import client_session, json_response, serve_entrance
from tidepool.net.identity import Identity, Role
from tidepool.net.tls import Credentials, client_context, server_context
from tidepool.node.authority import Authority, new_authority, new_key, public_key_of
from tidepool.node.heap import SERVER_GC_OBJECTS
from tidepool.node.one_core import keep_on_one_core

BROKERS, HOSTS, SEGMENTS, WARM_UP_SECONDS = ("b1", "b2", "b3"), 300, 65, 6


def past_of(job):
    head, blobs, chance = Head(), {}, random.Random(job)
    for _ in range(SEGMENTS):
        head, blobs[head.digest] = segments.extend(head, chance.randbytes(300).hex().encode())
    return head, blobs


class Leader:
    def __init__(self, leads, brokers):
        self._leads, self._brokers = leads, brokers

    async def answer(self, question):
        if not self._leads:
            raise TidepoolError(Code.UNAVAILABLE, "Not the leader.")
        if isinstance(question, Several):
            answers = [await self.answer(each) for each in question.questions]
            return Answer(answers=tuple(answers), brokers=self._brokers)
        if namespaces := getattr(question, "namespaces", None):
            return Answer(verdicts=(CollectionVerdict(),) * len(namespaces), brokers=self._brokers)
        bundle = Bundle(question.token, 1) if hasattr(question, "token") else None  # the reader names it
        namespace = Namespace.of_job("ada", getattr(question, "job", "1"))
        return Answer(Grant(namespace, bundle, 1 << 40), brokers=self._brokers)


def go_without(designs):
    if "batches" in designs:
        batcher.MOST_ITEMS = 1
    if "log" in designs:  # a sync of each pack, on as many threads as before
        put, made = packing.Packer.put, batcher.Batcher.__init__
        packing.Packer.put = lambda self, blobs: {
            name: error for each in blobs.items() for name, error in put(self, dict([each])).items()
        }
        batcher.Batcher.__init__ = lambda self, handle, **_: made(self, handle)
        copier.Copier.store = lambda self, write: asyncio.create_task(store_alone(self, write))
    if "small-results" in designs:
        wire.SMALL_BUNDLE_BYTES = -1
    if "one-pass" in designs:
        contents.SHORT_BYTES = 0


async def store_alone(self, write):
    return (await self._store([write]))[0]


async def vault(name, folder, port, brokers, files, options):
    gc.set_threshold(SERVER_GC_OBJECTS)
    async with client_session(client_context(files)) as session:
        stand_in = Leader(name == BROKERS[0], brokers)

        def leader(_method, question):
            return stand_in.answer(question)

        service = Vault(Disk(folder / name), name, Signer(bytes(32)), leader, Lines(session))
        await service.learn_brokers(brokers)

        async def output(request):
            job, length, digest = request.match_info["what"].split("-")
            return json_response(await service.output_part("ada", job, Head(int(length), digest), 0))

        app = web.Application(middlewares=[errors_as_json])
        app.add_routes(routes(Here(service), service.leader_client.answer, service.peers.brokers))
        app.router.add_get("/output/{what}", output)
        entrance = ping.Diverter(Listener(port), Signer(bytes(32)).ping_secret)
        async with serve_entrance(app, entrance, server_context(files, members_only=False)):
            await asyncio.gather(
                service.run(), *([] if "one-core" in options.without else [keep_on_one_core()])
            )


async def load(folder, brokers, files, options, heads):
    waits, addresses, context = (
        {"save": [], "end": [], "read": []},
        list(brokers.values()),
        client_context(files),
    )
    (spool := folder / "spool").write_bytes(os.urandom(300).hex().encode())
    (folder / "result").write_bytes(os.urandom(200_000))
    packed, latest = pack_inputs([("result", folder / "result")]), {}

    async def save(host, job):
        before = latest.get(job) or heads.get(job, Head())
        latest[job] = (await host.upload_output(job, 1, Stream.STDOUT, before, spool, 0, 600))[-1].after

    async def end(host, job):
        await save(host, job)
        await host.upload_results(job, 1, packed)

    async def read(job):
        path = f"/output/{job}-{latest[job].length}-{latest[job].digest}"
        for path in (path, path, f"/vault/jobs/{job}/results"):  # noqa: B020
            async with reader.get(
                f"https://{addresses[0]}{path}",
                server_hostname="broker.tidepool.invalid",
                headers={"Authorization": f"Bearer {packed.bundle.digest}"},
            ) as response:
                assert await response.read() and response.status in (200, 429)

    async def timed(kind, work):
        began = time.monotonic()
        await work
        if began > start:
            waits[kind].append(time.monotonic() - began)

    async def see_out(job):
        await timed("end", end(random.choice(hosts), job))
        await timed("read", read(job))

    async def steadily(rate, begin):
        due = time.monotonic()
        while rate and (due := due + random.expovariate(rate)) < start + options.seconds:
            await asyncio.sleep(due - time.monotonic())
            tasks.create_task(begin())

    def running():
        return str(100_000 + random.randrange(6000))

    async with AsyncExitStack() as stack:
        reader, *sessions = [
            await stack.enter_async_context(client_session(context)) for _ in range(HOSTS + 1)
        ]
        hosts = [
            VaultClient(each, lambda at=addresses[index % 3]: [at]) for index, each in enumerate(sessions)
        ]
        for host in hosts:
            await save(host, running())
        ending, start = iter(heads), time.monotonic() + WARM_UP_SECONDS
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(
                steadily(options.saves, lambda: timed("save", save(random.choice(hosts), running())))
            )
            tasks.create_task(steadily(options.ends, lambda: see_out(next(ending))))
            await asyncio.sleep(WARM_UP_SECONDS)
            used = await asyncio.to_thread(cores_used, options.pids, options.seconds)
    print(f"Without {options.without}: vaults", ", ".join(f"{each:.0%}" for each in used))
    print(*(f"  {kind}: {spread(seconds)}" for kind, seconds in waits.items() if seconds), sep="\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--without",
        nargs="*",
        default=[],
        choices=["batches", "log", "small-results", "one-pass", "one-core"],
    )
    parser.add_argument("--saves", type=float, default=400)
    parser.add_argument("--ends", type=float, default=40)
    parser.add_argument("--seconds", type=float, default=20)
    options = parser.parse_args()
    go_without(options.without)
    pem, key = new_authority("alone")
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        folder = Path(scratch)

        def credentials(role, name):
            own, identity = new_key(), Identity(role, name, "north", "lab" if role is Role.HOST else "")
            (folder / "ca").write_text(pem)
            (file := folder / f"{name}.pem").write_text(
                Authority(pem, key).issue(identity, public_key_of(own), ["127.0.0.1"]) + own
            )
            return Credentials(folder / "ca", file, file)

        pasts = {str(job): past_of(job) for job in range(1, int(options.ends * (options.seconds + 15)) + 1)}
        ports = {name: socket.create_server(("127.0.0.1", 0), backlog=4096) for name in BROKERS}
        brokers, options.pids = (
            {name: f"127.0.0.1:{port.getsockname()[1]}" for name, port in ports.items()},
            [],
        )
        for name, port in ports.items():
            port.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 5)
            packs = Disk(folder / name).packer
            for job, (_, blobs) in pasts.items():
                packs._append(Namespace.of_job("ada", job), list(blobs.values()), sync=False)
            for job in range(100_000, 106_000):
                packs._append(Namespace.of_job("ada", str(job)), [], sync=False)
            work = vault(name, folder, port, brokers, credentials(Role.BROKER, name), options)
            (process := multiprocessing.get_context("fork").Process(target=uvloop.run, args=[work])).start()
            work.close()
            stack.callback(process.join)
            stack.callback(process.kill)
            options.pids.append(process.pid)
        heads = {job: head for job, (head, _) in pasts.items()}
        uvloop.run(load(folder, brokers, credentials(Role.HOST, "h1"), options, heads))


if __name__ == "__main__":
    main()
