"""What a relay's process spends on each byte, beside the least that the kernel needs to pass it on.

python -m drills.bench.relay [--pairs 8] [--gigabytes 4]
"""

import argparse
import asyncio
import os
import secrets
import socket
import ssl
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from fcntl import F_SETPIPE_SZ, fcntl
from pathlib import Path

from aiohttp import web

from tidepool.net.http import serve
from tidepool.relay.process import RelayProcess
from tidepool.relay.protocol import GREETING, JOINED, OPENING

PIECE = os.urandom(1 << 20)
ROUNDS = 3

Pair = tuple[socket.socket, socket.socket]


def pour(pairs: list[Pair], pieces: int) -> float:
    """From the first of each pair to the second, checking what arrives. Returns the seconds."""

    def send(line: socket.socket) -> int:
        with line:
            checksum = 0
            for _ in range(pieces):
                line.sendall(PIECE)
                checksum = zlib.crc32(PIECE, checksum)
            return checksum

    def receive(line: socket.socket) -> int:
        with line:
            checksum, buffer = 0, memoryview(bytearray(len(PIECE)))
            while count := line.recv_into(buffer):
                checksum = zlib.crc32(buffer[:count], checksum)
            return checksum

    began = time.monotonic()
    with ThreadPoolExecutor(2 * len(pairs)) as threads:
        ends = [(threads.submit(send, one), threads.submit(receive, other)) for one, other in pairs]
        if any(sent.result() != received.result() for sent, received in ends):
            raise SystemExit("What arrived is not what was sent.")
    return time.monotonic() - began


def through_relay(grant: Callable[[str], object], port: int, count: int, pieces: int) -> tuple[float, float]:
    """The seconds, and the relay's CPU seconds."""
    pairs = []
    for _ in range(count):
        grant(token := secrets.token_hex(16))
        one, other = (socket.create_connection(("127.0.0.1", port)) for _ in range(2))
        for end in (one, other):
            end.sendall(GREETING.pack(OPENING, token.encode(), end is one))
        if (one.recv(1), other.recv(1)) != (JOINED, JOINED):
            raise SystemExit("The relay did not join a pair.")
        pairs.append((one, other))
    before = _childs_cpu_seconds()
    return pour(pairs, pieces), _childs_cpu_seconds() - before


def through_splice(count: int, pieces: int) -> tuple[float, float]:
    """The roofline: a thread for each pair waits in splice(2), which copies no byte."""

    def forward(source: socket.socket, sink: socket.socket) -> float:
        began, (out, into) = time.thread_time(), os.pipe()
        with source, sink, ExitStack() as stack:
            for descriptor in (out, into):
                stack.callback(os.close, descriptor)
            fcntl(into, F_SETPIPE_SZ, len(PIECE))
            while left := os.splice(source.fileno(), into, len(PIECE)):
                while left:
                    left -= os.splice(out, sink.fileno(), left)
        return time.thread_time() - began

    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(count) as threads:
        pairs, middles = [], []
        for _ in range(count):
            one, other = (socket.create_connection(server.getsockname()) for _ in range(2))
            pairs.append((one, other))
            middles.append(threads.submit(forward, server.accept()[0], server.accept()[0]))
        return pour(pairs, pieces), sum(each.result() for each in middles)


def _childs_cpu_seconds() -> float:
    (child,) = Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
    user, system = Path(f"/proc/{child}/stat").read_text().rpartition(") ")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


async def main(pairs: int, gigabytes: float) -> None:
    relay, loop = RelayProcess(), asyncio.get_running_loop()
    pieces = max(1, int(gigabytes * 1e9 / pairs / len(PIECE)))
    gigabits = pairs * pieces * len(PIECE) * 8 / 1e9

    def grant(token: str) -> None:
        loop.call_soon_threadsafe(relay.grant, token, pieces * len(PIECE))

    running = asyncio.create_task(relay.keep_running())
    async with serve(
        web.Application(), "127.0.0.1:0", ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), relay.handover
    ) as port:
        for _ in range(ROUNDS):
            ours = await asyncio.to_thread(through_relay, grant, port, pairs, pieces)
            least = await asyncio.to_thread(through_splice, pairs, pieces)
            for name, (seconds, cpu) in (("relay", ours), ("splice", least)):
                print(
                    f"{name:7}{gigabits / seconds:6.1f} Gbit/s; {200 * cpu / gigabits:.1f}% of a core for 2"
                )
    running.cancel()
    await asyncio.wait([running])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pairs", type=int, default=8)
    parser.add_argument("--gigabytes", type=float, default=4.0, help="in each round")
    asyncio.run(main(**vars(parser.parse_args())))
