"""Measures three real brokers' leader and ledger alone, which takes few cores.

    python -m drills.bench.leader [--jobs 2000] [--saves 400] [--ends 40] [--polls 400] [TRIAL...]

One imitated controller makes every change, with receipts that it signs itself, so the vault is idle.
`load` runs at those rates. `month` finishes `--month` jobs with lifelike records, and reads them back.
`takeover` kills the leader.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import random
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import AbstractAsyncContextManager
from typing import Any

import msgspec
import uvloop
from blake3 import blake3

from drills.bench import audience
from drills.bench.crowd import empty_fleet
from drills.bench.gauges import (
    connect,
    cores_used,
    leader_of,
    local_pool,
    require,
    resident_mib,
    server_processes,
    show,
    spread,
    submit_singly,
    timed,
    wait_for_brokers,
    wait_until,
)
from drills.bench.imitation import LabOrder, enrol
from drills.bench.trials import parse_trials, parser_of
from tidepool.broker.ledger.etcd import record_pages
from tidepool.broker.ledger.gateway import Gateway, get, open_gateway, put
from tidepool.broker.replication.process import client_endpoint
from tidepool.local.pool import LocalPool
from tidepool.model import site_messages as site
from tidepool.model.errors import TidepoolError
from tidepool.model.fleet import HostInfo, HostState, Offer, Room
from tidepool.model.host_messages import Beat
from tidepool.model.ids import JobId
from tidepool.model.job import (
    Cause,
    Checkpoint,
    Ending,
    Head,
    JobRecord,
    JobState,
    Outcome,
    Output,
    Proposal,
    ResultsReceipt,
    SegmentReceipt,
    Stream,
)
from tidepool.model.spec import CHECKPOINT, GIB, SNAPSHOTS, Bundle, JobSpec, Resources
from tidepool.model.views import JoinGrant, Role
from tidepool.net.channel import Channel
from tidepool.net.channel import connect as dial
from tidepool.net.http import client_session
from tidepool.net.identity import tls_name
from tidepool.net.tls import Credentials, client_context
from tidepool.node.folder import Folder

CAMPUS, LABS = "north", ("a", "b", "c")
HOSTS = tuple(f"{lab}-host1" for lab in LABS)
OFFER = Offer(100_000, Resources(GIB << 20, GIB << 30, 100_000), "x86_64", features=(CHECKPOINT, SNAPSHOTS))
STEP_SECONDS = 0.002
SPEC = JobSpec(("simulate", "--steps", "1000000", "--config", "run.toml"))
SINGLES_SHARE = 0.1  # of a month's jobs; the rest are in arrays
ARRAY_JOBS = 200
SETTLE_SECONDS = 150.0  # etcd keeps old revisions for up to two minutes
LOG_ENTRIES = 16_000
TAKEOVERS, REST_SECONDS = 3, 8.0
READ_BACK = 500


class Controller:
    """Starts every job that it is given. Unless it is in a rush, `save` and `end` are for others to call."""

    def __init__(self, pool: LocalPool) -> None:
        self.wanted = 0  # jobs at once
        self.is_in_a_rush = False
        self.waits: list[float] = []  # for the answer to each change
        self.results: dict[JobId, Bundle] = {}
        self.running: deque[JobRecord] = deque()  # with no change in flight
        self._pool = pool
        self._secret = _folder_of(pool, Role.BROKER).pool_keys().secret
        self._sent_at: dict[JobId, float] = {}
        self._jobs: set[JobId] = set()
        self._seen = self._generation = 0
        self._outgoing: list[Any] = []
        self.rates = {self.save: 0.0, self.end: 0.0}

    async def run(self) -> None:
        folder = _folder_of(self._pool, Role.SITE)
        async with client_session(client_context(folder.credentials), folder.source_ip) as session:
            for broker in itertools.cycle(self._pool.with_role(Role.BROKER)):
                address, name = broker.settings.listen, tls_name(Role.BROKER)
                try:
                    async with dial(session, address, "/site", name, site.ToSite) as channel:
                        channel.send(site.SiteHello(folder.address, None, lacks_list=False))
                        self._generation = 0  # so that what was decided before the next `Assign` is ignored
                        speaking = asyncio.create_task(self._speak(channel))
                        async for message in channel:
                            self._take(message)
                        speaking.cancel()
                except TidepoolError:
                    await asyncio.sleep(0.1)

    def save(self, record: JobRecord) -> None:
        before = record.output.stdout
        after = Head(before.length + random.randint(200, 1000), secrets.token_hex(32))
        mac = self._mac("segment", record.id, Stream.STDOUT, before, after)
        checkpoint = Checkpoint(record.epoch, record.next_number, secrets.token_hex(32))
        receipts, size = (SegmentReceipt(Stream.STDOUT, before, after, mac),), random.randint(GIB, 3 * GIB)
        proposal = Proposal(checkpoint, Output(after), receipts, size, size // 9, 0.1, random.uniform(1, 9e4))
        self._change(record, site.Save(proposal, HOSTS[1:], random.random()))

    def end(self, record: JobRecord) -> None:
        bundle = self.results[record.id] = Bundle(secrets.token_hex(32), random.randint(1000, 9000))
        receipt = ResultsReceipt(bundle, self._mac("results", record.id, bundle))
        ending = Ending(Outcome(Cause.EXITED, 0), record.output, (), receipt)
        self._change(record, site.End(record.epoch, ending, random.uniform(1, 9e4)))

    def _claim(self, record: JobRecord) -> None:
        claim = site.Claim(
            HOSTS[0], secrets.token_hex(8), record.checkpoint, False, 0.0, "its host fell silent"
        )
        self._change(record, claim)

    def _take(self, message: site.ToSite) -> None:
        for item in message.items if isinstance(message, site.ToCampus) else ():
            if isinstance(item, site.Assign):
                room = Room(OFFER.slots, OFFER.total)
                lines = (HostInfo(h, CAMPUS, h[0], HostState.READY, offer=OFFER, room=room) for h in HOSTS)
                self._generation, self._seen = message.generation, 0  # type: ignore[union-attr]
                self._outgoing = [site.Directory(tuple(lines))]
                self.running.clear()
                self._sent_at.clear()
                for news in item.jobs:
                    self._learn(news)
            elif isinstance(item, site.JobNews):
                self._seen += item.dispatched
                self._learn(item)

    def _learn(self, news: site.JobNews) -> None:
        record = news.record
        require(not news.refusal, f"no change is refused: {news.refusal}")
        if sent_at := self._sent_at.pop(record.id, None):
            self.waits.append(time.monotonic() - sent_at)
        self._jobs.add(record.id)
        if record.state is JobState.SUCCEEDED:
            self._jobs.remove(record.id)
        elif record.runner is None or (self.is_in_a_rush and record.saved and record.epoch == 1):
            self._claim(record)  # a job of 16 hours loses about one host
        elif not self.is_in_a_rush:
            self.running.append(record)
        else:
            (self.end if record.saved else self.save)(record)

    async def _speak(self, channel: Channel[Any, Any]) -> None:
        beat_at, last, load = 0.0, time.monotonic(), None
        owed = dict.fromkeys(self.rates, 0.0)
        while True:
            await asyncio.sleep(random.expovariate(1 / STEP_SECONDS))
            now = time.monotonic()
            for action, rate in self.rates.items():
                owed[action] += rate * (now - last)
                while owed[action] >= 1 and self.running:
                    owed[action] -= 1
                    action(self.running.popleft())
            last = now
            if load != (load := site.Load(max(0, self.wanted - len(self._jobs)), self._seen, 0, {})):
                self._outgoing.append(load)
            if self._outgoing:
                channel.send(site.FromCampus(CAMPUS, self._generation, tuple(self._outgoing)))
                self._outgoing = []
            if now > beat_at:
                beat_at, load = now + site.SITE_BEAT_SECONDS, None
                channel.send(Beat(site.SITE_BEAT_SECONDS))

    def _change(self, record: JobRecord, action: site.Action) -> None:
        self._sent_at[record.id] = time.monotonic()
        self._outgoing.append(site.Change(record.id, record.version, action))

    def _mac(self, *facts: object) -> str:
        return blake3(msgspec.msgpack.encode(facts), key=self._secret).hexdigest(16)


class Bench:
    def __init__(self, pool: LocalPool, options: argparse.Namespace) -> None:
        self._pool, self._options = pool, options
        self._client = connect(pool)
        for lab in LABS:
            token = self._client.admin.add_join_token(JoinGrant(Role.HOST, CAMPUS, lab))
            enrol(LabOrder(lab, 1, "", token, "", False), pool.path)
        pool.kill(*(node.name for node in pool.with_role(Role.SITE)))
        self._controller = Controller(pool)
        threading.Thread(target=uvloop.run, args=(self._controller.run(),), daemon=True).start()
        wait_until("the hosts", lambda: self._client.pool().campuses[0].hosts.get("ready"))

    def load(self) -> None:
        options, controller = self._options, self._controller
        controller.wanted = options.jobs
        count = options.jobs + int(options.ends * (options.seconds + 10))
        array = self._client.submit(msgspec.structs.replace(SPEC, array=count))
        wait_until("every start", lambda: len(controller.running) == options.jobs)
        start, jobs = time.time() + 3, [f"{array}.{task}" for task in range(count)]
        part = audience.Part(self._pool.client_file, start, options.seconds, options.polls, jobs, (), SPEC)
        controller.rates.update({controller.save: options.saves, controller.end: options.ends})
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
            polling = process.submit(audience.attend, part)
            time.sleep(start - time.time())
            controller.waits.clear()
            processes = self._processes()
            before = asyncio.run(self._revision())
            used = cores_used(list(processes.values()), options.seconds)
            show(
                "Writes to etcd", f"{(asyncio.run(self._revision()) - before) / options.seconds:.0f} a second"
            )
            waits, polls = list(controller.waits), polling.result().get("status")
        controller.rates.update(dict.fromkeys(controller.rates, 0.0))
        show(
            "Share of a core",
            ", ".join(f"{name} {each:.0%}" for name, each in zip(processes, used, strict=True)),
        )
        show(f"{len(waits) / options.seconds:.0f} changes a second", spread(waits))
        if polls:
            show(f"{len(polls) / options.seconds:.0f} polls a second", spread(polls))
        controller.rates[controller.end] = 10_000
        self._client.wait(array)
        controller.rates[controller.end] = 0

    def takeover(self) -> None:
        """With `--jobs` running, each of them saved."""
        count, controller = self._options.jobs, self._controller
        controller.wanted = count
        self._client.submit(msgspec.structs.replace(SPEC, array=count))
        wait_until("every start", lambda: len(controller.running) == count, every=1)
        controller.waits.clear()
        controller.rates[controller.save] = 3000
        wait_until("every save", lambda: len(controller.waits) >= count, every=1)
        controller.rates[controller.save], gaps = self._options.saves, []
        for _ in range(TAKEOVERS):
            time.sleep(REST_SECONDS)
            self._pool.kill(leader := leader_of(self._pool).name)
            began = time.monotonic()
            time.sleep(0.3)
            controller.waits.clear()
            wait_until("a save", lambda: controller.waits)
            gaps.append(time.monotonic() - began)
            self._pool.start(leader)
            wait_for_brokers(self._pool)
        show("Leader killed, to a save", ", ".join(f"{each:.1f}" for each in gaps) + " s")

    def month(self) -> None:
        """In thirds. The first also fills caches and logs that have a fixed size."""
        client, controller, third = self._client, self._controller, self._options.month // 3
        controller.wanted, controller.is_in_a_rush = self._options.jobs, True
        self._show_sizes("At first")
        for finished in range(third, 3 * third + 1, third):
            goal = len(controller.results) + third
            arrays = int(third * (1 - SINGLES_SHARE)) // ARRAY_JOBS
            for _ in range(arrays):
                client.submit(msgspec.structs.replace(SPEC, array=ARRAY_JOBS))
            submit_singly(client, SPEC, third - arrays * ARRAY_JOBS)
            wait_until("the jobs", self._has_finished(goal), every=1, seconds=3000)
            self._age()
            self._show_sizes(f"After {finished:,} jobs")
        leader, sample = leader_of(self._pool).name, random.sample(sorted(controller.results), READ_BACK)
        self._pool.kill(leader)
        show("Leader killed, to an answer", f"{timed(client.me)[0]:.1f} s")
        for job in sample:
            require(client.status(job).results == controller.results[job], f"{job} has its results")
            require(client.history(job).instances[-1].exit_code == 0, f"{job} has its history")
        require(client.me().jobs == {JobState.SUCCEEDED: len(controller.results)}, "every job is counted")
        self._pool.start(leader)
        wait_for_brokers(self._pool)

    def _age(self) -> None:
        """Days of small writes would pass. Without them, etcd's log would hold the rush's large ones."""
        until = time.monotonic() + self._options.settle
        asyncio.run(self._write_nothing())
        time.sleep(max(0.0, until - time.monotonic()))

    async def _write_nothing(self) -> None:
        async with self._etcd() as gateway:
            for _ in range(LOG_ENTRIES // 50):
                await asyncio.gather(*(gateway.transact([], [put(b"seal", b"")]) for _ in range(50)))

    def _has_finished(self, count: int) -> Callable[[], bool]:
        return lambda: self._client.me().jobs.get(JobState.SUCCEEDED) == count

    def _processes(self) -> dict[str, int]:
        leader = leader_of(self._pool)
        found = {"leader": server_processes(self._pool, leader)["main"]}
        for broker in self._pool.with_role(Role.BROKER):
            found["its etcd" if broker == leader else f"{broker.name}'s"] = server_processes(
                self._pool, broker
            )["etcd"]
        return found

    def _show_sizes(self, title: str) -> None:
        processes, ledger = self._processes(), self._pool.folder(leader_of(self._pool)) / "data/ledger"
        memory = ", ".join(f"{name} {resident_mib(pid, 'RssAnon'):.0f}" for name, pid in processes.items())
        records, size = asyncio.run(self._count_records())
        on_disk = (ledger / "etcd/member/snap/db").stat().st_size / 2**20
        show(
            title,
            f"{records:,} records of {size / 2**20:.2f} MiB, in a file of {on_disk:.0f}; memory: {memory}",
        )

    async def _revision(self) -> int:
        async with self._etcd() as gateway:
            return (await gateway.transact([], [get(b"seal")])).header.revision

    async def _count_records(self) -> tuple[int, int]:
        async with self._etcd() as gateway:
            sizes = [len(key) + len(value) async for page in record_pages(gateway) for key, value in page]
        return len(sizes), sum(sizes)

    def _etcd(self) -> AbstractAsyncContextManager[Gateway]:
        leader = leader_of(self._pool)
        keys = self._pool.folder(leader) / "data/ledger/keys"
        tls = client_context(Credentials(keys / "ca.pem", keys / "member.pem", keys / "member.key"))
        return open_gateway(tls, None, lambda: [client_endpoint(leader.settings.listen)])


def _folder_of(pool: LocalPool, role: Role) -> Folder:
    return Folder.load(pool.folder(pool.with_role(role)[0]))


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("--jobs", type=int, default=2000, help="running at any time")
    parser.add_argument("--saves", type=float, default=400, help="a second")
    parser.add_argument("--ends", type=float, default=40, help="a second")
    parser.add_argument("--polls", type=float, default=400, help="a second")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--month", type=int, default=90_000, help="jobs")
    parser.add_argument(
        "--settle", type=float, default=SETTLE_SECONDS, help="seconds, before sizes are taken"
    )
    options = parse_trials(parser, (Bench.load, Bench.month, Bench.takeover))
    with local_pool(empty_fleet({CAMPUS: dict.fromkeys(LABS, 0)}), brokers=3) as pool:
        bench = Bench(pool, options)
        for trial in options.trials:
            trial(bench)


if __name__ == "__main__":
    main()
