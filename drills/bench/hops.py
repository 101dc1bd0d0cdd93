"""Measures the data path alone: a runner and two holders, each a process, with no controller to pace them.

    python -m drills.bench.hops [--mib 2000] [--laps 4] [--crowded] [--text] [KIND:CHANGED_MIB...]

KIND is `save`, to both holders' disks, or `draft`, to one's memory. The state is another process's memory, as
in a snapshot, and the changed pages lie anywhere. Links are 1 Gbit/s. Each figure is the median of the laps
after the first two. At the end the last holder's copy is compared with that memory.
"""

import asyncio
import mmap
import multiprocessing
import os
import secrets
import statistics
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from itertools import pairwise
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import uvloop
from aiohttp import web
from blake3 import blake3

from drills.bench.gauges import require, resident_mib
from drills.bench.trials import parser_of
from tidepool.checkpoint.capture.held import Limits
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.restore.pinned import PinnedFiles
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tables.arrays import PAGE, np
from tidepool.checkpoint.virtual_files import Extract
from tidepool.host.lending.footprint import use_one_heap
from tidepool.host.lending.throttle import Throttle
from tidepool.host.mishaps import Mishaps
from tidepool.host.peers.copies import HostPeers
from tidepool.host.peers.meetings import Contexts, Meetings
from tidepool.host.store_adapter import StoreAdapter
from tidepool.model.fleet import Peer
from tidepool.model.host_messages import Rendezvous, Transfer
from tidepool.model.job import Checkpoint
from tidepool.net import tls
from tidepool.net.http import serve
from tidepool.net.identity import Identity, Role
from tidepool.node.authority import Authority, new_authority, new_key, public_key_of

MIB, JOB, FILE, RATE = 2**20, "1", "memory/all", 125_000_000


class Job:
    def __init__(self, mib: int, is_text: bool) -> None:
        self._pages = np.frombuffer(mmap.mmap(-1, mib * MIB, mmap.MAP_PRIVATE), np.uint8).reshape(-1, PAGE)
        self._chance, self._mask = np.random.default_rng(), 7 if is_text else 255

    async def start(self) -> int:
        return address(self._pages)

    async def change(self, mib: int) -> None:
        places = np.sort(self._chance.permutation(len(self._pages))[: mib * MIB // PAGE])
        for some in np.array_split(places, mib):
            noise = self._chance.bit_generator.random_raw(MIB // 8).view(np.uint8)
            self._pages[some] = (noise & self._mask).reshape(-1, PAGE)

    async def digest(self) -> bytes:
        return blake3(self._pages.reshape(-1).data).digest()


class Agent:
    def __init__(self, folder: Path, files: tls.Credentials, is_crowded: bool) -> None:
        use_one_heap()
        self._folder, self._store = folder, CopyStore(folder / "copies", 2**40)
        self._contexts = Contexts(tls.server_context(files), tls.peer_context(files))
        self._limits = Limits(spares_pause=not is_crowded)

    async def start(self) -> str:
        self._ended, meetings = asyncio.Queue[Any](), Meetings(self._contexts, None)
        spawn, ignore = asyncio.create_task, lambda _: None
        adapter = StoreAdapter(self._store, spawn, ignore, lambda _: True, Mishaps())
        adapter.memory.divide(2**40)
        adapter.is_crowded = not self._limits.spares_pause
        self._peers = HostPeers(meetings, adapter, spawn, self._ended.put_nowait, Throttle(), ignore)
        self._serving = serve(web.Application(), "127.0.0.1:0", self._contexts.server, meetings.sender)
        self._answering = spawn(meetings.keep_answering(spawn))
        (self._folder / "work").mkdir()
        self._tracker = Tracker(JOB, self._folder / "work", self._folder)
        return f"127.0.0.1:{await self._serving.__aenter__()}"

    async def capture(
        self, number: int, saved: Checkpoint | None, draft: Checkpoint | None, pid: int, start: int, size: int
    ) -> tuple[Checkpoint, int, float]:
        with open(f"/proc/{pid}/mem", "rb") as memory:
            began, capture = time.monotonic(), self._tracker.capture(saved, self._limits, draft)
            capture.add_virtual_files(
                {FILE: Extract(memory.fileno(), size, start, np.arange(size // PAGE), pid)}
            )
            pause = time.monotonic() - began
        snapshot, sealed = capture.seal(1, number)
        self._store.lend(JOB, snapshot)
        return sealed.checkpoint, sealed.step_size, pause

    async def move(self, *orders: tuple[Transfer, bool]) -> None:
        for order, sending in orders:
            self._peers.begin(order, sending)
        for _ in orders:
            require((await self._ended.get()).fault is None, "the transfer succeeded")

    async def drop(self, checkpoint: Checkpoint) -> None:
        self._store.drop(JOB, checkpoint)

    async def digest(self, checkpoint: Checkpoint) -> bytes:
        with self._store.pages(JOB, checkpoint) as pages:
            hasher = blake3()
            for _, content in PinnedFiles(pages).runs(FILE):
                hasher.update(content)
        return hasher.digest()


def _obey(line: Connection, kind: Callable[..., object], *given: object) -> None:
    async def run() -> None:
        servant = kind(*given)
        while True:
            name, *arguments = await asyncio.to_thread(line.recv)
            line.send(await getattr(servant, name)(*arguments))

    uvloop.run(run())


class Process:
    def __init__(self, stack: ExitStack, *given: object) -> None:
        self._line, far = multiprocessing.Pipe()
        process = multiprocessing.get_context("spawn").Process(target=_obey, args=(far, *given))
        process.start()
        far.close()
        stack.callback(self._line.close)
        stack.callback(process.join)
        stack.callback(process.kill)
        self.pid, self.address = process.pid or 0, self.call("start")

    def ask(self, *request: object) -> None:
        self._line.send(request)

    def answer(self) -> Any:
        return self._line.recv()

    def call(self, *request: object) -> Any:
        self.ask(*request)
        return self.answer()

    def cpu(self) -> float:
        return time.clock_gettime(~self.pid << 3 | 2)  # as clock_getcpuclockid makes it


def send(hosts: list[Process], checkpoint: Checkpoint, size: int, in_memory: bool) -> None:
    """From each to the next."""
    peers = [Peer(f"host{at}", host.address) for at, host in enumerate(hosts)]
    orders = []
    for source, target in pairwise(peers):
        place = Rendezvous(token := secrets.token_hex(16), None)
        orders.append(
            Transfer(JOB, token, checkpoint, source, target, size, RATE, 0, in_memory, rendezvous=place)
        )
    for host, peer in zip(hosts, peers, strict=True):
        host.ask(
            "move", *((each, each.source == peer) for each in orders if peer in (each.source, each.target))
        )
    for host in hosts:
        host.answer()


def start_hosts(stack: ExitStack, kind: type[Agent], is_crowded: bool) -> list[Process]:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tidepool-hops-")))
    (pem, secret), hosts = new_authority("bench"), []
    for name in ("host0", "host1", "host2"):
        (own := folder / name).mkdir()
        files, key = tls.Credentials(own / "ca", own / "pem", own / "key"), new_key()
        files.authority.write_text(pem)
        identity = Identity(Role.HOST, name, "campus", name)
        files.certificate.write_text(Authority(pem, secret).issue(identity, public_key_of(key)))
        files.key.write_text(key)
        hosts.append(Process(stack, kind, own, files, is_crowded))
    return hosts


def measure(stack: ExitStack, mib: int, kind: str, changed: int, laps: int, flags: tuple[bool, bool]) -> str:
    job, hosts = Process(stack, Job, mib, flags[1]), start_hosts(stack, Agent, flags[0])
    saved, draft, found = None, None, list[tuple[float, ...]]()
    for number in range(1, laps + 4):
        is_draft = kind == "draft" and number > 1
        job.call("change", changed if saved else mib)
        before = [host.cpu() for host in hosts]
        taken, size, pause = hosts[0].call("capture", number, saved, draft, job.pid, job.address, mib * MIB)
        send(hosts[: 2 if is_draft else 3], taken, size, is_draft)
        hosts[0].call("drop", taken)
        former, saved, draft = (draft, saved, taken) if is_draft else (saved, taken, None)
        for host in hosts[1:] * bool(former):
            host.call("drop", former)
        cpu = [host.cpu() - then for host, then in zip(hosts, before, strict=True)]
        found.append((pause, *cpu, sum(cpu), sum(cpu) / (changed * MIB / 1e9)))
    peaks = [resident_mib(host.pid, "VmHWM") for host in hosts[:2]]
    require(hosts[1 if draft else 2].call("digest", taken) == job.call("digest"), "the copy is exact")
    figures = [statistics.median(column) for column in zip(*found[3:], strict=True)]
    cells = [f"{each:.2f}" for each in (*figures, found[0][-2])] + [f"{each:.0f}" for each in peaks]
    return f"| {kind} | {changed} | {' | '.join(cells)} |"


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("cases", nargs="*", metavar="KIND:CHANGED_MIB")
    parser.add_argument("--mib", type=int, default=2000)
    parser.add_argument("--laps", type=int, default=4)
    parser.add_argument("--crowded", action="store_true", help="as on hosts whose jobs have every core")
    parser.add_argument(
        "--text", action="store_true", help="pages shrink to two fifths, as real programs' do"
    )
    options = parser.parse_args()
    usual = [f"{kind}:{min(mib, options.mib)}" for kind in ("save", "draft") for mib in (5, 150, options.mib)]
    print(f"{options.mib} MiB, at a load of {os.getloadavg()[0]:.0f}.")
    print(
        "| Kind | Changed MiB | Pause s | CPU s: runner | First holder | Last holder | All | For each GB "
        "| The first save | Peak MiB: runner | Holder |\n|---|" + "--:|" * 10
    )
    for kind, _, changed in (case.partition(":") for case in options.cases or usual):
        if kind not in ("save", "draft") or not changed.isdigit() or not 0 < int(changed) <= options.mib:
            parser.error("a case is like save:150 or draft:5, and changes no more than the state")
        with ExitStack() as stack:
            flags = options.crowded, options.text
            print(measure(stack, options.mib, kind, int(changed), options.laps, flags), flush=True)


if __name__ == "__main__":
    main()
