"""Times a deputy's takeover of the biggest campus as if every machine had its own core, on one core.

    python -m drills.bench.takeover [--hosts 4000] [--jobs-a-host 8] [--interval 120] [--outage 2] ...

The controller's and the hosts' cores are the product's. The clock is simulated, and moves by the CPU time
that the controller takes, with a fixed charge for each frame. Hosts and the leader take none.
"""

import gc
import heapq
import random
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import count
from math import inf
from types import SimpleNamespace
from typing import Any, cast

import msgspec
from msgspec.structs import replace

from drills.bench import imitation
from drills.bench.crowd import BIGGEST_CAMPUS, labs_of, lateness
from drills.bench.gauges import require, show
from drills.bench.imitation import DELTA_BYTES, ImitatedHost, Kind
from drills.bench.trials import parser_of
from tidepool.host.core import HostCore
from tidepool.host.servers.pulse import ASK_EVERY_WITH_DEPUTY
from tidepool.model import host_messages as hosts
from tidepool.model import site_messages as sites
from tidepool.model.fleet import CampusPlan, HostInfo, HostState, Offer, Peer, Room
from tidepool.model.ids import JobId
from tidepool.model.job import JobRecord, JobState, Placement, Proposal, SaveCost, Saved, Stamp
from tidepool.model.spec import CHECKPOINT, GIB, SNAPSHOTS, JobSpec, Resources
from tidepool.node.heap import SERVER_GC_OBJECTS, TAKEOVER_SECONDS
from tidepool.policy.tuning import Tuning
from tidepool.site import server
from tidepool.site.controller import ControllerCore, MustStop, Probe, ToConnection
from tidepool.site.gathering import TURN_SECONDS

FRAME_SECONDS, PROBE_SECONDS = 50e-6, 150e-6  # of the controller's CPU, in TLS and the kernel
HOP_SECONDS, COMMIT_SECONDS = 0.001, 0.03
STARTED_AT, FOLLOWED_SECONDS, LAST_SECOND = -200.0, 15.0, 40.0
ADDRESS, STAMP = "10.0.0.1:1", Stamp(1, "term", "")

encode = msgspec.msgpack.encode
from_host = msgspec.msgpack.Decoder(list[hosts.FromHost]).decode
from_leader = msgspec.msgpack.Decoder(sites.ToCampus).decode


class Clock:
    def __init__(self) -> None:
        self.now = STARTED_AT
        self._timers: list[tuple[float, int, Any]] = []
        self._numbers = count()

    @property
    def next_at(self) -> float:
        return self._timers[0][0] if self._timers else inf

    def later(self, seconds: float, call: Callable[..., object], *arguments: object) -> Any:
        timer = SimpleNamespace(call=partial(call, *arguments))
        timer.cancel = partial(setattr, timer, "call", None)
        heapq.heappush(self._timers, (self.now + seconds, next(self._numbers), timer))
        return timer

    def run_until(self, moment: float) -> None:
        while self.next_at <= moment:
            self.now, _, timer = heapq.heappop(self._timers)
            if timer.call:
                timer.call()
        self.now = moment


class Host(ImitatedHost):
    def __init__(self, bench: "Bench", info: HostInfo) -> None:
        assert info.offer
        self.link = cast(Any, self)
        self.info, self.is_greeted = info, False
        self._bench, self._later = bench, cast(Any, bench.clock.later)
        self._core, self._port = HostCore(info.name, info.run, info.offer, STARTED_AT), 1
        self._memory = cast(
            Any, SimpleNamespace(witness=id, known=SimpleNamespace(generation=1, stamp=STAMP))
        )
        self._candidates, self._copies, self._proposed, self._transfers = {}, set(), {}, {}
        self._shifted, self._wake_at = {}, inf
        self.latest: dict[JobId, hosts.Holding] = {}

    def send(self, message: hosts.FromHost) -> None:
        if self.is_greeted:
            self._bench.inbox[self].append(message)
        elif isinstance(message, hosts.Holding):
            self.latest[message.job] = message
            if message.proposal:
                self._bench.tell_deputy(self, hosts.InHand(message.job, message.proposal.checkpoint))

    def hear(self, message: hosts.ToHost) -> None:
        if isinstance(message, hosts.Summons):
            self.is_greeted = True
            self.send(self.hello())
            self._later(random.random() * hosts.BUSY_BEAT_SECONDS, self._beat)
        elif isinstance(message, hosts.Welcome):
            self.welcomed(message)
        elif not isinstance(message, hosts.Beat | hosts.TurnAway | hosts.WakeHosts):
            self._shifted[message.job] = 0, 1.0
            self.obey(message)

    def _beat(self) -> None:
        self.send(hosts.Beat(wants_answer=random.random() < 1 / ASK_EVERY_WITH_DEPUTY))
        self._later(hosts.BUSY_BEAT_SECONDS, self._beat)

    def _note(self, kind: Kind, job: JobId, epoch: int, checkpoint: int, seconds: float = 0.0) -> None:
        self._bench.note(kind, job)


class Bench:
    def __init__(self, size: int, jobs_a_host: int, interval: float, slowdown: float) -> None:
        self._slowdown = slowdown
        self.tell_deputy: Callable[[Host, hosts.InHand], None] = lambda host, capture: None
        self.clock = clock = Clock()
        vars(imitation)["time"] = SimpleNamespace(monotonic=lambda: clock.now)
        self.inbox: defaultdict[Host, list[hosts.FromHost]] = defaultdict(list)
        self._answers: list[sites.JobNews] = []
        self._records: dict[JobId, JobRecord] = {}
        self._specs: dict[JobId, JobSpec] = {}
        self._captured: dict[JobId, float] = {}
        self._waits: list[float] = []
        self._cpu: defaultdict[str, float] = defaultdict(float)
        self._counts: Counter[str] = Counter()
        self._greeted_at = 0.0
        slots = 2 * jobs_a_host
        total = Resources(slots * 2 * GIB, slots * 50 * GIB, slots)
        offer = Offer(slots, total, "x86_64", features=(CHECKPOINT, SNAPSHOTS))
        self._directory = [
            HostInfo(
                f"{lab}-{n}", campus, lab, HostState.READY, "", "run", ADDRESS, offer, Room(slots, total)
            )
            for campus, labs in labs_of(size).items()
            for lab, members in labs.items()
            for n in range(members)
        ]
        self._hosts = {
            each.name: Host(self, each) for each in self._directory if each.campus == BIGGEST_CAMPUS
        }
        everyone = list(self._hosts.values())
        for number, runner in enumerate(everyone * jobs_a_host, 1):
            holders: list[Host] = []
            while len({each.info.lab for each in (runner, *holders)}) < 3:
                holders = random.sample(everyone, 2)
            spec = JobSpec(("work",), checkpoint_every=random.uniform(0.5, 1.5) * interval)
            self._start(str(number), spec, runner, holders)
        clock.run_until(0.0)

    def note(self, kind: Kind, job: JobId) -> None:
        now = self.clock.now
        if kind == "hello":
            self._greeted_at = now
        elif kind == "capture" and 0 <= now < FOLLOWED_SECONDS:
            self._captured.setdefault(job, now)
        elif kind == "save" and job in self._captured:
            self._waits.append(now - self._captured.pop(job))

    def _start(self, job: JobId, spec: JobSpec, runner: Host, holders: list[Host]) -> None:
        """Plays the controller that is about to die, which has saved the job twice."""
        record = JobRecord(job, "user", 1, JobState.QUEUED, Resources(GIB, GIB, 1), campus=BIGGEST_CAMPUS)
        interval, later = spec.checkpoint_every or 0.0, self.clock.later

        def publish(new: JobRecord, to: list[Host]) -> None:
            self._records[job] = new
            for host in to:
                host.hear(hosts.News(job, new, STAMP))

        def instance() -> hosts.InstanceReport:
            return cast(hosts.InstanceReport, runner.latest[job].instance)

        def claim() -> None:
            placement = Placement(runner.info.name, instance().ticket, 1)
            started = replace(
                record, version=2, state=JobState.RUNNING, epoch=1, last_epoch=1, runner=placement
            )
            publish(started, [runner])

        def save(number: int) -> None:
            runner.hear(hosts.Due(job, 1, number, 0.0, interval))
            later(0.5, copy)
            later(0.8, commit, number)

        def copy() -> None:
            checkpoint = cast(Proposal, instance().proposal).checkpoint
            for host in holders:
                ends = Peer(runner.info.name, ADDRESS), Peer(host.info.name, ADDRESS)
                host.hear(hosts.Transfer(job, job, checkpoint, *ends, DELTA_BYTES, GIB))

        def commit(number: int) -> None:
            names = tuple(host.info.name for host in holders)
            action = sites.Save(cast(Proposal, instance().proposal), names, 0.7)
            publish(self._changed(self._records[job], action), [runner, *holders])
            if number == 2:
                runner.hear(hosts.Due(job, 1, 3, interval - 0.7, interval))

        self._specs[job] = spec
        runner.hear(hosts.Prepare(job, record, spec))
        later(1.0, claim)
        later(2.0, save, 1)
        later(-STARTED_AT - random.uniform(1.0, interval), save, 2)

    def _changed(self, record: JobRecord, action: sites.Action) -> JobRecord:
        record = replace(record, version=record.version + 1)
        self._counts[type(action).__name__] += self.clock.now > 0
        match action:
            case sites.Save(made, holders, age):
                cost = SaveCost(made.pause_seconds)
                saved = Saved(made.checkpoint, made.size, self.clock.now, None, made.ran_seconds, age, cost)
                return replace(record, saved=saved, holders=holders, draft=None, reason="", reason_code="")
            case sites.Skip():
                return replace(record, draft=action.checkpoint)
            case sites.SetHolders():
                return replace(record, holders=action.holders)
            case sites.Note():
                return replace(record, state=action.state, reason=action.reason, reason_code=action.code)
        require(False, f"a takeover disturbs no job: {action}")
        return record

    def _answer(self, change: sites.Change) -> None:
        record = self._records[change.job] = self._changed(self._records[change.job], change.action)
        self._answers.append(sites.JobNews(record, answers=change.version))

    def _now(self) -> float:
        return self.clock.now + self._slowdown * (time.thread_time() - self._turn_began + self._charged)

    @contextmanager
    def _timed(self, step: str) -> Iterator[None]:
        began = self._now()
        yield
        self._cpu[step] += self._now() - began

    def _begin_turn(self) -> MustStop:
        ends_at = self._now() + server.TURN_SECONDS
        return lambda: self._now() > ends_at

    def take_over(self, outage: float) -> None:
        clock, reports, unread = self.clock, deque[tuple[Host, hosts.FromHost]](), 0
        core = ControllerCore(ADDRESS, Tuning(), random.Random(1), clock.now)
        posting = sites.ControllerAssignment(BIGGEST_CAMPUS, 2, ADDRESS, True)
        core.from_broker(sites.Roster((posting,), (ADDRESS,), (), can_save=True), clock.now)
        for name, host in self._hosts.items():
            core.host_awaits_summons(host, name, BIGGEST_CAMPUS)
        for host in self._hosts.values():
            for holding in list(host.latest.values()):
                if holding.proposal:
                    core.host_has_capture(host, hosts.InHand(holding.job, holding.proposal.checkpoint))
        self.tell_deputy = core.host_has_capture
        clock.later(outage + TAKEOVER_SECONDS, gc.enable)  # as `put_off_collections` does
        clock.run_until(outage)
        plans = tuple(CampusPlan(campus) for campus in labs_of(1))
        jobs = tuple(sites.JobNews(record, self._specs[job]) for job, record in self._records.items())
        items: list[Any] = [sites.Assign(plans, tuple(self._directory), jobs)]
        while clock.now < LAST_SECOND and (self._captured or clock.now < FOLLOWED_SECONDS):
            news = items and encode(sites.ToCampus(BIGGEST_CAMPUS, 2, STAMP, tuple(items), clock.now))
            frames = [(host, encode(messages)) for host, messages in self.inbox.items()]
            self.inbox.clear()
            self._turn_began, self._charged = time.thread_time(), 0.0
            if news:
                with self._timed("the Assign" if isinstance(items[0], sites.Assign) else "answers"):
                    core.from_broker(from_leader(news), self._now())
            for host, frame in frames:
                self._read(core, host, frame, reports)
            unread = unread or len(reports)
            with self._timed("reports"):
                for _ in range(min(unread, server.REPORTS_A_TURN)):
                    core.from_host(*reports.popleft(), self._now())
                    unread -= 1
            with self._timed("deciding"):
                effects = core.drain(self._now(), self._now(), behind=unread > 0, turn=self._begin_turn)
            with self._timed("writing"):
                orders = [each for each in effects if isinstance(each, ToConnection)]
                for each in orders:
                    encode(each.message)
                self._charged += FRAME_SECONDS * len({each.connection for each in orders})
            ended_at = self._now()
            began_at = clock.now
            clock.run_until(ended_at)
            self._deliver(core, effects)
            clock.run_until(max(ended_at + HOP_SECONDS, 0 if reports else began_at + TURN_SECONDS))
            items, self._answers = self._answers, []
        show("Every host has said hello", f"{self._greeted_at:.1f} s after the fault")
        show("Capture to save", lateness([*self._waits, *[inf] * len(self._captured)]))
        show(f"CPU s in {clock.now:.0f} s", ", ".join(f"{step} {s:.2f}" for step, s in self._cpu.items()))
        show("Messages", ", ".join(f"{kind} {number}" for kind, number in self._counts.items()))

    def _read(self, core: ControllerCore, host: Host, frame: bytes, reports: deque[Any]) -> None:
        began, step = self._now(), "beats and reading"
        self._charged += FRAME_SECONDS
        for message in from_host(frame):
            if isinstance(message, hosts.Hello):
                step, self._charged = "hellos", self._charged + PROBE_SECONDS
                core.host_connected(host, host.info.name, BIGGEST_CAMPUS, ADDRESS, message, self._now())
            elif isinstance(message, hosts.Beat):
                core.from_host(host, message, self._now())
            else:
                reports.append((host, message))
        self._cpu[step] += self._now() - began

    def _deliver(self, core: ControllerCore, effects: list[Any]) -> None:
        for effect in effects:
            if isinstance(effect, ToConnection):
                self._counts[type(effect.message).__name__] += 1
                self.clock.later(HOP_SECONDS, cast(Host, effect.connection).hear, effect.message)
            elif isinstance(effect, Probe):
                core.probed(effect, accepted=True, refused=False, now=self.clock.now)
            elif isinstance(effect, sites.FromCampus):
                for change in (each for each in effect.items if isinstance(each, sites.Change)):
                    self.clock.later(COMMIT_SECONDS, self._answer, change)


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("--hosts", type=int, default=4000, help="in the pool")
    parser.add_argument("--jobs-a-host", type=int, default=8)
    parser.add_argument(
        "--interval", type=float, default=120, help="seconds between saves, give or take half"
    )
    parser.add_argument(
        "--outage", type=float, default=2, help="seconds until the leader appoints the deputy"
    )
    parser.add_argument("--slowdown", type=float, default=1, help="of the deputy's core, against this one")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    random.seed(options.seed)
    gc.disable()
    bench = Bench(options.hosts, options.jobs_a_host, options.interval, options.slowdown)
    gc.freeze()  # the hosts are not the controller's to walk
    gc.set_threshold(SERVER_GC_OBJECTS)
    bench.take_over(options.outage)


if __name__ == "__main__":
    main()
