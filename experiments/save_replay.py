"""The CPU of a save's way from a runner through two holders, with no pool. See journal/cost-of-a-save.md.

python -m experiments.save_replay FILE...

Each file has pages of a real program, as a core dump does. It is repeated to fill the state, and each save
changes a byte of every page. Each host is a process, and they talk as agents do, at 1 Gbit/s.
Set PYTHONPATH to measure another checkout.
"""

import asyncio
import multiprocessing
import socket
import statistics
import sys
import tempfile
import time
from multiprocessing.queues import SimpleQueue
from pathlib import Path

import numpy as np

from tidepool.checkpoint import transfer
from tidepool.checkpoint.capture.held import Limits
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.store import CopyStore
from tidepool.host.lending.footprint import use_one_heap
from tidepool.host.lending.throttle import Throttle
from tidepool.host.peers.stream import open_stream
from tidepool.model.job import Checkpoint
from tidepool.net import secure_socket
from tidepool.net.pacer import Pacer

JOB, RATE, PAGES, SAVES, WARM_UPS = "1", 125_000_000, 100_000, 5, 2


async def move(store: CopyStore, checkpoint: Checkpoint, raw: socket.socket, is_sending: bool) -> int:
    raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    line = secure_socket.SecureSocket(raw)
    line._in, line._out = (
        secure_socket._Direction(bytes([way]) * 32) for way in (is_sending, not is_sending)
    )
    async with open_stream(line, Pacer(RATE), Throttle(), transfer.MAX_MESSAGE_BYTES) as stream:
        if is_sending:
            return await transfer.send(store, JOB, checkpoint, stream)
        await transfer.receive(store, JOB, checkpoint, stream)
        return 0


def hold(
    folder: Path,
    listeners: list[socket.socket],
    orders: "SimpleQueue[Checkpoint]",
    costs: "SimpleQueue[float]",
) -> None:
    """It takes copies on the first listener, and passes them on to any other."""

    async def take(checkpoint: Checkpoint) -> None:
        onward = [socket.create_connection(each.getsockname()) for each in listeners[1:]]
        with store.arrivals.expecting(JOB, checkpoint):
            moves = (
                move(store, checkpoint, raw, raw in onward) for raw in (*onward, listeners[0].accept()[0])
            )
            await asyncio.gather(*moves)

    store = CopyStore(folder, 2**40)
    for _ in range(SAVES):
        checkpoint, began = orders.get(), time.process_time()
        asyncio.run(take(checkpoint))
        for former in store.versions(JOB)[:-1]:
            store.drop(JOB, former)
        costs.put(time.process_time() - began)


def replay(sample: Path, folder: Path) -> None:
    forking = multiprocessing.get_context("fork")
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
    queues = [(forking.SimpleQueue(), forking.SimpleQueue()) for _ in listeners]
    for at, its in enumerate(queues):
        forking.Process(target=hold, args=(folder / str(at), listeners[at:], *its), daemon=True).start()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as work:
        state = np.memmap(Path(work, "state"), np.uint8, "w+", shape=(PAGES, 4096))
        state[:] = np.resize(np.fromfile(sample, np.uint8), state.shape)
        store, tracker, saved = CopyStore(folder / "runner", 2**40), Tracker(JOB, Path(work), folder), None
        laps = []
        for number in range(1, SAVES + 1):
            state[:, 0] += 1
            began = time.process_time()
            source, sealed = tracker.capture(saved, Limits(state.nbytes * 5 // 4)).seal(
                1, number
            )  # so no XOR
            store.lend(JOB, source)
            for orders, _ in queues:
                orders.put(saved := sealed.checkpoint)
            sent = asyncio.run(
                move(store, sealed.checkpoint, socket.create_connection(listeners[0].getsockname()), True)
            )
            del source
            store.drop(JOB, sealed.checkpoint)
            laps.append([time.process_time() - began, *(costs.get() for _, costs in queues)])
    hosts = [statistics.median(each) / state.nbytes * 1e9 for each in zip(*laps[WARM_UPS:], strict=True)]
    parts = " + ".join(f"{each:.2f}" for each in hosts)
    print(f"{sample.stem}: {parts} = {sum(hosts):.2f} CPU s a GB; {sent / state.nbytes:.1%} sent")


if __name__ == "__main__":
    use_one_heap()
    for name in sys.argv[1:]:
        with tempfile.TemporaryDirectory() as scratch:
            replay(Path(name), Path(scratch))
