"""One run: brings a pool up, plays the trace against it, records what happens, and takes it down."""

import asyncio
import itertools
import logging
import math
import os
import signal
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Any, TypeVar

from msgspec.structs import replace

from drills import trace
from drills.real.ambush import lie_in_wait
from drills.real.api import Api, DrillError, new_session
from drills.real.network import Loopback, Namespaces, Network, may_make_namespaces
from drills.real.pool import Pool
from drills.real.researcher import Researchers, probe
from drills.record import ERASED, Begin, Cores, Crash, End, Erred, Fault, Hook, Lent, Links, Recorder
from drills.scenario import AMBUSHES, ON_VAULTS, Action, Firewalls, Group, Scenario
from drills.stuck import processes_under

T = TypeVar("T")
log = logging.getLogger(__name__)

_READY_SECONDS = 180.0
_TICK_SECONDS = 0.1
_PROGRESS_SECONDS = 15
_LAST_LOOK_SECONDS = 10.0


@dataclass(frozen=True)
class Setting:
    name: str
    scenario: Scenario
    seed: int
    command: list[str]  # runs `tidepool`
    folder: Path
    keep_data: bool = False
    hook: Hook | None = None


def run_drill(setting: Setting) -> None:
    """Leaves the record in the setting's folder."""
    network = Namespaces(setting.scenario) if may_make_namespaces() else Loopback(setting.scenario)
    if not network.isolates and setting.scenario.firewalls != Firewalls():
        raise DrillError("Only root can make firewalls. Run this scenario as root.")
    log.info("Network: %s.", network.description)
    with closing(network), network.at(None), ThreadPoolExecutor(1) as thread:
        pool = Pool(setting.scenario, network, setting.command, setting.folder, setting.seed)
        try:
            with closing(Recorder(setting.folder, setting.hook)) as record:
                asyncio.run(_Drill(setting, network, pool, thread, record).run())
        finally:
            thread.submit(pool.stop, setting.keep_data).result()


class _Drill:
    def __init__(
        self, setting: Setting, network: Network, pool: Pool, thread: ThreadPoolExecutor, record: Recorder
    ) -> None:
        self._setting = setting
        self._scenario = setting.scenario
        self._network = network
        self._pool = pool
        self._thread = thread
        self._record = record
        self._brokers = {name: pool.address(name) for name in pool.with_role("broker")}
        self._outages = trace.Outages()
        self._recording = asyncio.Lock()  # so that a crash during a fault is not recorded after its end
        self._zero = 0.0

    async def run(self) -> None:
        running = asyncio.create_task(self._run())
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, running.cancel)
        try:
            await running
        except asyncio.CancelledError:
            raise DrillError("The run was stopped.") from None

    async def _run(self) -> None:
        async with new_session() as session:
            await self._on_pool(self._pool.found)
            admin = Api(session, self._pool.admin_file, list(self._brokers.values()))
            await self._bring_up(admin)
            files = await self._on_pool(self._pool.add_users, trace.users(self._scenario))
            apis = {user: Api(session, file, list(self._brokers.values())) for user, file in files.items()}
            cutoff = self._begin() + self._scenario.duration
            people = Researchers(self._setting.command, apis, self._record, self._setting.folder, cutoff)
            await self._play(admin, people)
            with suppress(TimeoutError):
                async with asyncio.timeout(_LAST_LOOK_SECONDS):
                    await asyncio.gather(*(people.note_history(job) for job in people.jobs if not job.judged))
            self._note_counters()
            await self._note_crashes()
            for node, line in (await self._on_pool(self._pool.errors)).items():
                self._record.write(Erred(node, line))
            self._record.write(End())

    async def _bring_up(self, admin: Api) -> None:
        async def is_ready(broker: str) -> bool:
            return bool((await admin.about(self._brokers[broker])).get("ready"))

        async def hosts_are_ready() -> bool:
            ready = sum(host["state"] == "ready" for host in await admin.pages("/v1/hosts", "hosts"))
            return ready == len(self._pool.with_role("host"))

        for index, broker in enumerate(self._brokers):
            if index:
                await self._on_pool(self._pool.enrol, [broker])
            await self._wait_for(broker, is_ready, broker)
            await self._on_pool(self._pool.take_first_images, [broker])
        await self._on_pool(self._pool.apply_fleet)
        log.info("Enrolling %d hosts.", len(self._pool.with_role("host")))
        await self._on_pool(self._pool.enrol, self._pool.with_role("site", "host"))
        await self._wait_for("every host", hosts_are_ready)
        await self._on_pool(self._pool.take_first_images, self._pool.with_role("site", "host"))
        if any(lab.closes is not None for lab in self._scenario.labs):
            await self._on_pool(self._pool.apply_fleet)

    async def _wait_for(self, who: str, is_ready: Callable[..., Awaitable[bool]], *arguments: str) -> None:
        logs = self._setting.folder / "logs"
        try:
            async with asyncio.timeout(_READY_SECONDS):
                while not await is_ready(*arguments):
                    if crashed := await self._on_pool(self._pool.crashes):
                        raise DrillError(f"{min(crashed)} ended before the pool was ready. See {logs}.")
                    await asyncio.sleep(0.2)
        except TimeoutError:
            raise DrillError(f"Gave up waiting for {who} to be ready. See {logs}.") from None

    def _begin(self) -> float:
        budgets: dict[str, float] = {}
        for campus in self._scenario.campuses:
            budgets[campus.name] = campus.uplink * campus.share
            budgets |= {lab.name: lab.link * campus.share for lab in campus.labs}
        name, seed, scenario = self._setting.name, self._setting.seed, self._scenario
        network, nodes = self._network.description, self._pool.entries()
        begin = Begin(name, seed, scenario.duration, network, nodes, budgets, scenario.sentinels)
        self._zero = time.monotonic()
        self._record.write(begin)
        self._note_lent()
        return begin.at

    async def _play(self, admin: Api, people: Researchers) -> None:
        outages = trace.outages(self._scenario, self._setting.seed)
        untimed = [each for each in outages if each.cause in AMBUSHES or each.action is Action.SHUT_DOWN]
        edges = trace.timeline(each for each in outages if each not in untimed)
        moments = [(at, list(same)) for at, same in itertools.groupby(edges, lambda edge: edge[0])]
        async with asyncio.TaskGroup() as group:
            probes: list[asyncio.Task[None]] = []

            async def play(same: list[tuple[float, bool, trace.Outage]]) -> None:
                async with self._recording:
                    at = await self._inject(same, admin, people)
                if at is not None:
                    probes.append(group.create_task(probe(admin, self._record, at)))

            async def play_rest() -> None:
                for at, same in moments:
                    await asyncio.sleep(at - self._now())
                    await play(same)

            if moments and moments[0][0] == 0:  # these describe the pool that the first jobs find
                await play(moments.pop(0)[1])
            endless = list(map(group.create_task, (play_rest(), self._watch(people), self._watch_nodes())))
            endless += [group.create_task(self._play_untimed(each, admin, people)) for each in untimed]
            try:
                async with asyncio.timeout(self._scenario.duration + self._scenario.drain - self._now()):
                    await self._work(people)
            except TimeoutError:
                (self._setting.folder / "stuck.txt").write_text(processes_under(os.getpid()))
            for task in endless + probes:
                task.cancel()

    async def _play_untimed(self, outage: trace.Outage, admin: Api, people: Researchers) -> None:
        """One that begins when its victim turns up, or whose length counts from its agents' own exits."""

        async def play(begins: bool, each: trace.Outage) -> None:
            async with self._recording:
                await self._inject([(self._now(), begins, each)], admin, people)

        async def hit(each: trace.Outage) -> None:
            await play(True, each)
            if each.action is Action.SHUT_DOWN:
                (node,) = each.nodes
                while await self._on_pool(self._pool.is_leaving, node):
                    await asyncio.sleep(_TICK_SECONDS)
                await self._note_crashes()
                for begins in (True, False) if self._pool.is_erased(node) else ():
                    await play(begins, replace(each, action=Action.WIPE, cause=ERASED))
            if each.until < math.inf:
                await asyncio.sleep(each.until - each.at)
                await play(False, each)

        await asyncio.sleep(outage.at - self._now())
        if outage.cause in AMBUSHES:
            nodes = await lie_in_wait(Group(outage.cause), self._pool.entries(), people)
        else:
            nodes = await self._victims(outage, admin, people)
        cause = f"{outage.cause} {outage.job}" if outage.cause in trace.FOUND_AT_RUN_TIME else outage.cause
        await asyncio.gather(*(hit(replace(outage, nodes=(node,), cause=cause)) for node in nodes))

    async def _work(self, people: Researchers) -> None:
        arrivals = trace.Arrivals(self._scenario, self._setting.seed)
        keys = (f"batch{number}" for number in itertools.count())
        async with asyncio.TaskGroup() as group:
            while self._now() < self._scenario.duration and not (
                arrivals.exhausted and not people.unfinished
            ):
                for batch in arrivals.due(self._now(), people.unfinished):
                    people.unfinished += len(batch.tasks)
                    group.create_task(people.see_through(next(keys), batch))
                await asyncio.sleep(_TICK_SECONDS)
            if self._scenario.load.backlog:
                await people.withdraw_backlog()

    async def _inject(
        self, edges: list[tuple[float, bool, trace.Outage]], admin: Api, people: Researchers
    ) -> float | None:
        """Returns the time, if a server's fault has begun."""
        changed: list[str] = []
        server_fault_at = None
        for _, begins, outage in edges:
            if begins:
                nodes = await self._victims(outage, admin, people)
                self._outages.begin(outage, nodes)
            else:
                nodes = self._outages.end(outage)
            event = Fault(begins, outage.action, outage.cause, nodes)
            self._record.write(event)
            if outage.action is Action.KILL_RELAY:
                await self._on_pool(self._pool.kill_relays, nodes if begins else ())
                continue
            changed += nodes
            if begins and outage.cause not in ("churn", "class-change"):
                log.info("%4.0f s  %s of %s (%d nodes)", self._now(), outage.action, outage.cause, len(nodes))
            if (
                begins
                and outage.action is not Action.START
                and not all(self._pool.nodes[n].lab for n in nodes)
            ):
                server_fault_at = event.at
        self._note_lent()
        await self._on_pool(self._pool.impose, self._outages, changed)
        return server_fault_at

    async def _victims(self, outage: trace.Outage, admin: Api, people: Researchers) -> tuple[str, ...]:
        """Nobody, if there is no such broker, runner or holder at this moment."""
        if outage.cause not in trace.FOUND_AT_RUN_TIME:
            return outage.nodes
        if outage.cause in (Group.LEADER, Group.FOLLOWER):
            sound = [name for name in self._brokers if not self._outages.on(name)]
            answers = await asyncio.gather(*(admin.about(self._brokers[name]) for name in sound))
            leads = {name: about.get("leader") for name, about in zip(sound, answers, strict=True)}
            if outage.cause == Group.LEADER:
                return tuple(name for name in sound if leads[name])
            followers = [name for name in sound if leads[name] is False]
            return (Random(outage.at).choice(followers),) if followers else ()
        if outage.job >= len(people.jobs) or people.jobs[outage.job].is_over:
            return ()
        view = people.jobs[outage.job].view
        if outage.cause == Group.RUNNER:
            return (view["host"],) if view.get("host") else ()
        return outage.of_holders([holder["host"] for holder in view.get("holders", ())])

    async def _watch(self, people: Researchers) -> None:
        for second in itertools.count(1):
            self._note_counters()
            await asyncio.sleep(second - self._now())
            if second % _PROGRESS_SECONDS == 0:
                states = Counter(job.view.get("state", "queued") for job in people.jobs)
                log.info(
                    "%4d s  %s", second, ", ".join(f"{n} {state}" for state, n in sorted(states.items()))
                )

    async def _watch_nodes(self) -> None:
        while True:
            await asyncio.sleep(_TICK_SECONDS)
            await self._note_crashes()

    async def _note_crashes(self) -> None:
        async with self._recording:
            codes = await self._on_pool(self._pool.crashes)
        for node, code in codes.items():
            log.error("%4.0f s  %s ended by itself, with %d", self._now(), node, code)
            self._record.write(Crash(node, code, bool(self._outages.actions(node) & ON_VAULTS)))

    def _note_counters(self) -> None:
        ticks = [int(count) for count in Path("/proc/stat").read_text().split()[1:9]]
        self._record.write(
            Cores(idle=ticks[3] + ticks[4], total=sum(ticks))
        )  # the fifth is waiting for disks
        if counters := self._network.counters():
            self._record.write(Links(counters))

    def _note_lent(self) -> None:
        sound = (node for node in self._pool.nodes if not self._outages.on(node))
        self._record.write(Lent(sum(map(self._pool.slots, sound))))

    def _now(self) -> float:
        return time.monotonic() - self._zero

    async def _on_pool(self, method: Callable[..., T], *arguments: Any) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, method, *arguments)
