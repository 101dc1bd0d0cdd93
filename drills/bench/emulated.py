"""Measures real brokers and controllers under imitated hosts, half of whose slots run and save jobs.

    python -m drills.bench.emulated [--hosts 4000] [--slots 1] [--queued N] [--brokers 3] [TRIAL...]

The queued jobs ask for a label that one busy host has, so they wait while half the pool is free.
With too few cores the imitated hosts wait for each other's handshakes, and so really do fall silent.
Every start and save that a host saw is checked at the end.
"""

import os
import random
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import islice

from drills.bench.calls import time_calls
from drills.bench.crowd import BIGGEST_CAMPUS, DOOMED_LAB, Crowd, empty_fleet, labs_of, lateness
from drills.bench.gauges import (
    connect,
    cores_used,
    cpu_seconds,
    leader_of,
    local_pool,
    longest_gap,
    pid_of,
    require,
    resident_mib,
    server_processes,
    show,
    spread,
    submit_singly,
    timed,
    trickle,
    wait_for_brokers,
    wait_until,
)
from drills.bench.imitation import BRIEF, WAITING, Sighting
from drills.bench.trials import parse_trials, parser_of
from tidepool.broker.leadership import TRIM_SECONDS
from tidepool.local.launcher import LOG_FILE
from tidepool.local.pool import LocalPool
from tidepool.model.host_messages import DEPUTY_SPREAD_SECONDS
from tidepool.model.ids import JobId
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import JobView, Role

USERS = 100
STEADY_SECONDS = 30.0
OUTAGE_SECONDS = 40.0
SETTLE_SECONDS = 8.0  # longer than a controller doubts itself, so that a false death would show
FAULT_SECONDS = 10.0  # before and after a fault, in which captures are followed


class Bench:
    def __init__(self, pool: LocalPool, crowd: Crowd, slots: int, interval: float) -> None:
        self.pool = pool
        self.crowd = crowd
        self.admin = connect(pool)
        self.users = [f"user{number}" for number in range(USERS)]
        self.running = crowd.size * slots // 2
        self._interval = interval
        self._arrays: dict[str, JobId] = {}  # each user's running jobs

    def fill(self, queued: int, singles: int) -> None:
        seconds, _ = timed(self.crowd.wait_until_ready)
        show(f"{self.crowd.size:,} hosts enrolled and ready", f"{seconds:.1f} s")
        for user in self.users:
            self.admin.admin.set_user(user)
        self.admin.submit(WAITING)
        wait_until("the rare host's job", lambda: self.crowd.sightings("start"))
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(lambda user: self._queue(user, queued // USERS, singles // USERS), self.users))
        began = time.time()
        for index, user in enumerate(self.users):
            if count := len(range(index, self.running - 1, USERS)):
                interval = random.uniform(0.5, 1.5) * self._interval
                with connect(self.pool, user) as client:
                    self._arrays[user] = client.submit(
                        JobSpec(("work",), array=count, checkpoint_every=interval)
                    )
        wait_until("every start", lambda: len(self.crowd.jobs_with("start")) == self.running, every=1)
        show(f"{self.running:,} jobs started", f"{self.crowd.sightings('start')[-1].at - began:.1f} s")
        wait_until("every first save", lambda: len(self.crowd.jobs_with("save")) >= self.running - 1, every=1)
        require(self.admin.pool().jobs.get(JobState.QUEUED, 0) == queued, "the rest are queued")
        self._come_to_rest()  # first saves come in one wave, and later ones steadily

    def steady(self) -> None:
        began = time.time()
        servers = {node.name: pid_of(self.pool, node) for node in self.pool.with_role(Role.SITE)}
        servers |= self._leader_processes()
        used = cores_used([*servers.values(), *self.crowd.pids], STEADY_SECONDS)
        each = (
            f"{name.removesuffix('-site')} {cores:.1%} {resident_mib(pid):.0f}"
            for (name, pid), cores in zip(servers.items(), used, strict=False)
        )
        show("Share of a core, and MiB", ", ".join(each))
        saves = len(self.crowd.sightings("save", began)) / (time.time() - began)
        cost = sum(used[: len(self.pool.with_role(Role.SITE))]) / self.crowd.size * 1e6
        busiest = max(used[len(servers) :])
        show(
            "Steady",
            f"controllers {cost:.0f} µs/s a host, {saves:.0f} saves/s, busiest imitator {busiest:.0%}",
        )
        logs = (self.pool.folder(node) / LOG_FILE for node in self.pool.with_role(Role.SITE))
        losses, hellos = (
            sum(log.read_text().count("Lost broker") for log in logs),
            self.crowd.sightings("hello"),
        )
        show("So far", f"controllers lost the leader {losses} times, and hosts said {len(hellos):,} hellos")

    def answers(self) -> None:
        with connect(self.pool, self.users[0]) as client:
            array = self._arrays[self.users[0]]
            show("status call", spread([timed(lambda: client.status(array))[0] for _ in range(200)]))
            show("submit call", spread([timed(lambda: client.submit(WAITING))[0] for _ in range(200)]))
        waits = []
        for _ in range(10):
            began = time.time()
            job = self.admin.submit(JobSpec(("work",)))
            waits.append(self._first_start(job, began).at - began)
            self.admin.cancel(job)
        show("Submit to running", spread(waits))
        seconds, hosts = timed(lambda: list(self.admin.hosts()))
        require(len(hosts) == self.crowd.size, "every host is listed")
        show("Listing all hosts", f"{seconds:.2f} s")

    def silence(self) -> None:
        hit = {view.id for view in self._running_jobs() if view.lab == DOOMED_LAB}
        with self.crowd.doomed_lab_silent():
            began = time.time()
            wait_until("their starts", lambda: hit <= self.crowd.jobs_with("start", began), every=1)
            firsts = {each.job: each.at for each in reversed(self.crowd.sightings("start", began))}
            waits = [firsts[job] - began for job in hit]
            time.sleep(SETTLE_SECONDS)
        show(f"{self.crowd.doomed_hosts} hosts silent to running again", spread(waits))
        self.crowd.wait_until_ready()
        require(self.crowd.jobs_with("start", began) == hit, "only the silent hosts' jobs started again")

    def month(self) -> None:
        """As many jobs finish as would in a month, if each ran for 16 hours. The rush itself takes memory."""
        count, servers = self.running * 30 * 24 // 16, self._leader_processes()
        servers["controller"] = pid_of(self.pool, self.pool.with_role(Role.SITE)[0])
        for half in ("first", "second"):
            before = {name: resident_mib(pid, "RssAnon") for name, pid in servers.items()}
            seconds, _ = timed(lambda: self._finish(count // 20))
            time.sleep(TRIM_SECONDS)
            grown = (
                f"{name} {resident_mib(pid, 'RssAnon') - before[name]:+.0f}" for name, pid in servers.items()
            )
            show(
                f"A month's {half} {count // 2:,} jobs",
                f"{count / 2 / seconds:,.0f}/s; MiB: {', '.join(grown)}",
            )

    def _finish(self, size: int) -> None:
        for array in [self.admin.submit(JobSpec(BRIEF, array=size)) for _ in range(10)]:
            require(self.admin.wait(array).counts == {JobState.SUCCEEDED: size}, f"{array} succeeded")

    def calls(self) -> None:
        time_calls(self.pool, self.crowd.size)

    def leader(self) -> None:
        self._lose("Leader killed", "", leader_of(self.pool).name)

    def controller(self) -> None:
        self._lose("Biggest controller killed", BIGGEST_CAMPUS, f"{BIGGEST_CAMPUS}-site")

    def machine(self) -> None:
        self._lose("Both killed", BIGGEST_CAMPUS, leader_of(self.pool).name, f"{BIGGEST_CAMPUS}-site")

    def power(self) -> None:
        """As `machine`, but no socket is closed."""
        servers = leader_of(self.pool).name, f"{BIGGEST_CAMPUS}-site"
        self._lose("Both lose power", BIGGEST_CAMPUS, *servers, is_silent=True)

    def redial(self) -> None:
        """The handshakes, hellos and probes of a reboot, without its restores."""
        pid = pid_of(self.pool, self.pool.select([f"{BIGGEST_CAMPUS}-site"])[0])
        with self._harmless("Every host connects again") as figures:
            began, before = time.time(), cpu_seconds(pid)
            self.crowd.redial()
            time.sleep(SETTLE_SECONDS)
            used, last = cpu_seconds(pid) - before, self.crowd.sightings("hello", began)[-1]
            figures.append(f"the last at {last.at - began:.1f} s")
            figures.append(f"the biggest controller's CPU {used:.2f} s of {SETTLE_SECONDS:.0f}")
        self._come_to_rest()

    def homecoming(self) -> None:
        """After `controller`, the campus goes back to its own."""
        with self._harmless("Campus back with its own controller") as figures:
            began = time.time()
            first = wait_until("the move", lambda: self.crowd.sightings("hello", began), every=1)[0]
            figures += self._recovery(first.at, BIGGEST_CAMPUS)

    def outage(self) -> None:
        servers = [node.name for node in self.pool.with_role(Role.BROKER, Role.SITE)]
        with self._harmless("After all servers paused 40 s") as figures:
            self.pool.pause(*servers)
            time.sleep(OUTAGE_SECONDS)
            self.pool.resume(*servers)
            figures += self._recovery(time.time(), "")

    def check(self) -> None:
        starts, saves = self.crowd.sightings("start"), self.crowd.sightings("save")
        require(len({(each.job, each.epoch) for each in starts}) == len(starts), "each epoch started once")
        require(
            len({(each.job, each.checkpoint) for each in saves}) == len(saves), "no number was saved twice"
        )
        latest: defaultdict[JobId, int] = defaultdict(int)
        for each in sorted(starts + saves, key=lambda each: each.at):
            if each.kind == "start":
                require(each.checkpoint >= latest[each.job], f"{each.job} resumed from its latest checkpoint")
            latest[each.job] = max(latest[each.job], each.checkpoint)
        for view in self._running_jobs():
            require(view.saved_checkpoint >= latest[view.id], f"{view.id} has kept what it saved")
            require(len({holder.lab for holder in view.holders}) >= 2, f"{view.id} is saved in two labs")
        show("Checked", f"{len(starts):,} starts and {len(saves):,} saves")

    def _leader_processes(self) -> dict[str, int]:
        family = server_processes(self.pool, leader_of(self.pool))
        return {f"leader's {name}": pid for name, pid in family.items()}

    def _come_to_rest(self) -> None:
        """Hosts take up to this long to connect to a deputy."""
        time.sleep(DEPUTY_SPREAD_SECONDS)

    def _queue(self, user: str, count: int, singles: int) -> None:
        with connect(self.pool, user) as client:
            submit_singly(client, WAITING, singles)
            if count > singles:
                client.submit(JobSpec(WAITING.command, labels=WAITING.labels, array=count - singles))

    def _lose(self, title: str, campus: str, *servers: str, is_silent: bool = False) -> None:
        with self._harmless(title) as figures:
            with trickle(self.pool, WAITING) as submissions:
                (self.pool.pause if is_silent else self.pool.kill)(*servers)
                figures += self._recovery(killed_at := time.time(), campus)
            figures.append(f"submissions {longest_gap(submissions.moments):.1f} s")
        show("Each job's next save", lateness(self.crowd.waits_to_save(killed_at, FAULT_SECONDS).values()))
        self.pool.kill(*servers)
        self.pool.start(*servers)
        wait_for_brokers(self.pool)

    def _recovery(self, since: float, campus: str) -> list[str]:
        """How soon the campus's saves flowed again, and how soon all hosts were back."""
        in_flight = since + 0.5  # news that was on its way says nothing of the successor

        def first_save() -> Sighting | None:
            saves = self.crowd.sightings("save", in_flight)
            return next((each for each in saves if each.host.startswith(campus)), None)

        figures = [f"saves {wait_until('a save', first_save, every=1).at - since:.1f} s"]
        time.sleep(SETTLE_SECONDS)
        self.crowd.wait_until_ready()
        greetings = self.crowd.sightings("hello", since)
        back = [f"{len(greetings):,} hellos, the last at {each.at - since:.1f} s" for each in greetings[-1:]]
        return [*figures, *back]

    @contextmanager
    def _harmless(self, title: str) -> Iterator[list[str]]:
        """Shows a fault's figures, with what it did to healthy jobs. A start on trial interrupts nothing."""
        began, figures = time.time(), list[str]()
        epochs = {view.id: view.epoch for view in self._running_jobs()}
        yield figures
        time.sleep(SETTLE_SECONDS)
        interrupted = sum(view.epoch != epochs[view.id] for view in self._running_jobs())
        starts = len(self.crowd.sightings("start", began))
        show(title, f"{', '.join(figures)}; {starts} needless starts, {interrupted} jobs interrupted")

    def _running_jobs(self) -> Iterator[JobView]:
        for user, array in self._arrays.items():
            with connect(self.pool, user) as client:
                yield from client.tasks(array)

    def _first_start(self, job: JobId, since: float) -> Sighting:
        def look() -> Sighting | None:
            return next((each for each in self.crowd.sightings("start", since) if each.job == job), None)

        return wait_until(f"{job} to start", look, every=0.25)


TRIALS = (
    Bench.steady,
    Bench.answers,
    Bench.silence,
    Bench.month,
    Bench.calls,
    Bench.redial,
    Bench.leader,
    Bench.outage,
    Bench.controller,
    Bench.homecoming,
    Bench.machine,
    Bench.power,
)


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("--hosts", type=int, default=4000)
    parser.add_argument("--slots", type=int, default=1, help="of each host")
    parser.add_argument("--interval", type=float, default=60, help="seconds between saves, give or take half")
    parser.add_argument("--queued", type=int, default=1_000_000)
    parser.add_argument("--singles", type=int, default=0, help="of those, how many are not in arrays")
    parser.add_argument("--brokers", type=int, default=3)
    parser.add_argument("--imitators", type=int, default=os.cpu_count(), help="processes for the hosts")
    parser.add_argument("--campuses", type=int, help="run only this many of the six, biggest first")
    options = parse_trials(parser, TRIALS)
    if options.queued % USERS or options.singles > options.queued:
        parser.error(f"--queued must be a multiple of {USERS}, and no less than --singles")
    campuses = dict(islice(labs_of(options.hosts).items(), options.campuses))
    with local_pool(empty_fleet(campuses), options.brokers) as pool:
        crowd = Crowd(pool, campuses, options.imitators, options.slots)
        with crowd.running():
            bench = Bench(pool, crowd, options.slots, options.interval)
            bench.fill(options.queued, options.singles)
            for trial in options.trials:
                trial(bench)
            bench.check()


if __name__ == "__main__":
    main()
