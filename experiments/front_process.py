"""What a controller would gain by having its hosts' connections in another process.

    python -m experiments.front_process [--hosts 1100] [--reports 1000]

Hosts beat, and send reports that are each answered with an order. Nothing is decided. It prints the CPU that
the deciding process spends, by each way to the sockets. See journal/cost-of-a-message.md.
"""

import argparse
import asyncio
import gc
import multiprocessing
import random
import socket
import tempfile
import time
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

import msgspec
import uvloop
from aiohttp import web

from drills.bench.gauges import cores_used, require, show
from tidepool.model.host_messages import Beat, Due, FromHost, Holding, InstanceReport, Phase, ToHost
from tidepool.model.job import Checkpoint
from tidepool.net.channel import SMALL_FRAME_BYTES, Channel, accept, connect
from tidepool.net.http import client_session, serve
from tidepool.net.identity import Identity, Role, tls_name
from tidepool.net.tls import Credentials, client_context, server_context
from tidepool.node.authority import Authority, new_authority, new_key, public_key_of
from tidepool.site.gathering import TURN_SECONDS

SAVED = Checkpoint(1, 7, "f" * 64)
REPORT = Holding("1234.56", "f" * 16, 9, InstanceReport("f" * 16, Phase.RUNNING, SAVED, 1, 9.5), (SAVED,))
ORDER = Due("1234.56", 1, 8, 100.0, 100.0)
MEASURED_SECONDS = 10.0


def answer(message: FromHost) -> ToHost | None:
    if isinstance(message, Beat):
        return message if message.wants_answer else None
    return ORDER


async def listen(
    files: Credentials, port: Any, kind: object, talk: Callable[[Channel[Any, Any]], Awaitable[None]]
) -> NoReturn:
    async def handle(request: web.Request) -> web.StreamResponse:
        async with accept(request, kind, SMALL_FRAME_BYTES) as channel:
            await talk(channel)
        return channel.response

    app = web.Application()
    app.router.add_get("/", handle)
    async with serve(app, "127.0.0.1:0", server_context(files)) as port.value:
        while True:
            time.sleep(TURN_SECONDS)  # as a busy controller lets its messages gather
            for _ in range(5):
                await asyncio.sleep(0)


def reply(channel: Channel[FromHost, ToHost], message: FromHost) -> None:
    if order := answer(message):
        channel.send(order)


async def by_tasks(channel: Channel[FromHost, ToHost]) -> None:
    async for message in channel:
        reply(channel, message)


async def by_callbacks(channel: Channel[FromHost, ToHost]) -> None:
    await channel.deliver(partial(reply, channel))


async def front(files: Credentials, port: Any, line: socket.socket) -> None:
    """Passes on each turn's messages unopened, in one write each way."""
    reader, writer = await asyncio.open_unix_connection(sock=line)
    channels, batch = list[Channel[Any, Any]](), list[tuple[int, msgspec.Raw]]()

    def flush() -> None:
        writer.write(framed(batch))
        batch.clear()

    def take(number: int, message: msgspec.Raw) -> None:
        if not batch:
            asyncio.get_running_loop().call_soon(flush)
        batch.append((number, message))

    async def talk(channel: Channel[Any, Any]) -> None:
        channels.append(channel)
        await channel.deliver(partial(take, len(channels) - 1))

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(listen(files, port, msgspec.Raw, talk))
        while True:
            frame = await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
            for number, order in msgspec.msgpack.decode(frame, type=list[tuple[int, msgspec.Raw]]):
                channels[number].send(order)


async def behind(line: socket.socket) -> None:
    reader, writer = await asyncio.open_unix_connection(sock=line)
    decode = msgspec.msgpack.Decoder(list[tuple[int, FromHost]]).decode
    while True:
        batch = decode(await reader.readexactly(int.from_bytes(await reader.readexactly(4))))
        writer.write(framed([(number, order) for number, each in batch if (order := answer(each))]))


def framed(batch: object) -> bytes:
    return len(body := msgspec.msgpack.encode(batch)).to_bytes(4) + body


async def crowd(files: Credentials, port: Any, hosts: int, reports: float, answers: Any) -> None:
    async def keep_sending(channel: Channel[Any, Any], every: float, make: Callable[[], FromHost]) -> None:
        await asyncio.sleep(random.uniform(0, every))
        while True:
            channel.send(make())
            await asyncio.sleep(every)

    async def count(channel: Channel[Any, Any]) -> None:
        async for message in channel:
            answers.value += isinstance(message, Due)

    while not port.value:
        await asyncio.sleep(0.1)
    async with AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        http = await stack.enter_async_context(client_session(client_context(files)))
        dial = partial(connect, http, f"127.0.0.1:{port.value}", "/", tls_name(Role.SITE), ToHost)
        for channel in await asyncio.gather(*(stack.enter_async_context(dial()) for _ in range(hosts))):
            tasks.create_task(keep_sending(channel, 1.0, lambda: Beat(wants_answer=random.random() < 0.25)))
            tasks.create_task(keep_sending(channel, hosts / reports, lambda: REPORT))
            tasks.create_task(count(channel))
        answers.value = 1 << 40  # all are in


def enrol(folder: Path, *members: Identity) -> list[Credentials]:
    pem, key = new_authority("experiment")
    (folder / "ca").write_text(pem)
    for each in members:
        own = new_key()
        (folder / each.name).write_text(Authority(pem, key).issue(each, public_key_of(own)) + own)
    return [Credentials(folder / "ca", folder / each.name, folder / each.name) for each in members]


def measure(way: str, site: Credentials, host: Credentials, hosts: int, reports: float) -> None:
    port, answers = multiprocessing.RawValue("i"), multiprocessing.RawValue("q")
    ours, theirs = socket.socketpair()
    roles: dict[str, list[Callable[[], Any]]] = {
        "tasks": [partial(listen, site, port, FromHost, by_tasks)],
        "callbacks": [partial(listen, site, port, FromHost, by_callbacks)],
        "front": [partial(behind, ours), partial(front, site, port, theirs)],
    }
    processes = [
        multiprocessing.get_context("fork").Process(target=lambda role=role: uvloop.run(role()))
        for role in (*roles[way], partial(crowd, host, port, hosts, reports, answers))
    ]
    try:
        for each in processes:
            each.start()
        while answers.value < 1 << 40:
            require(all(each.is_alive() for each in processes), "every process runs")
            time.sleep(0.5)
        time.sleep(2)
        before = answers.value
        used = cores_used([each.pid or 0 for each in processes[:-1]], MEASURED_SECONDS)
        answered = (answers.value - before) / MEASURED_SECONDS
        require(answered > 0.9 * reports, "the reports were answered")
        show(
            way, f"{' and in front '.join(f'{each:.1%}' for each in used)} of a core, {answered:.0f} orders/s"
        )
    finally:
        for each in processes:
            each.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=1100)
    parser.add_argument("--reports", type=float, default=1000, help="a second")
    parser.add_argument("--ways", nargs="+", default=["tasks", "callbacks", "front"])
    options = parser.parse_args()
    gc.disable()
    with tempfile.TemporaryDirectory() as folder:
        site, host = enrol(Path(folder), Identity(Role.SITE, "s", "c"), Identity(Role.HOST, "h", "c", "l"))
        for way in options.ways:
            measure(way, site, host, options.hosts, options.reports)


if __name__ == "__main__":
    main()
