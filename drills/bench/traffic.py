"""Measures three real brokers under the vault's traffic: output, inputs, results and their readers.

    python -m drills.bench.traffic [--saves 400] [--ends 40] [--polls 200] [--seconds 25] [--pause 40]
    python -m drills.bench.traffic --jobs 32000 --slots 10 --saves 267 --followers 1000 --failover

Hosts are imitated, each with its own TLS identity, and every save has output. A job that ends has
`--segments` of it. A user reads and checks it as the hour's client does, and submits others with new inputs.
With `--failover` all that goes on for as long again, after the leader and the biggest controller are killed.
With `--pause`, every server then stands still for so long. After either, each job's next save is timed.
The second line is the largest pool that the servers are meant to hold, and needs 32 cores.
"""

import argparse
import multiprocessing
import random
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from math import inf

from msgspec.structs import replace

from drills.bench import audience
from drills.bench.crowd import BIGGEST_CAMPUS, PROMISED_SECONDS, Crowd, empty_fleet, labs_of, lateness
from drills.bench.gauges import (
    connect,
    cores_used,
    leader_of,
    local_pool,
    pid_of,
    require,
    resident_mib,
    server_processes,
    show,
    spread,
    timed,
    wait_until,
)
from drills.bench.printing import ENDLESS, SIGNAL_FILE, PrintingHost, ending_command
from drills.bench.trials import parser_of
from tidepool import durable
from tidepool.local.launcher import LOG_FILE
from tidepool.local.pool import LocalPool
from tidepool.model.ids import JobId
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role

SLOTS_A_JOB = 1.25
USER_PROCESSES = 4
FOLLOWER_PROCESSES = 10
LEAD_SECONDS = 4.0  # for the users' processes to start, and the hosts to see the signal
PROGRESS_SECONDS = 40.0
SETTLE_SECONDS = 10.0


class Bench:
    def __init__(self, pool: LocalPool, crowd: Crowd, options: argparse.Namespace) -> None:
        self._pool = pool
        self._crowd = crowd
        self._options = options
        self._spec = JobSpec(ENDLESS, checkpoint_every=options.jobs / options.saves)
        self._ends: list[tuple[float, JobId]] = []
        self._jobs: list[JobId] = []
        self._seconds: float = options.seconds * (1 + options.failover)  # of the users' traffic
        self.is_warm = False

    def warm_up(self) -> None:
        options, crowd = self._options, self._crowd
        show(f"{crowd.size:,} hosts ready", f"{timed(crowd.wait_until_ready)[0]:.0f} s")
        moments = [index / options.ends for index in range(int(options.ends * self._seconds))]
        specs = [replace(self._spec, command=ending_command(options.segments, each)) for each in moments]
        specs += [self._spec] * (options.jobs - len(specs))
        specs = [replace(spec, checkpoint_every=self._uneven_interval()) for spec in specs]
        with connect(self._pool) as client:
            self._jobs = [each for each in client.submit_many(specs) if isinstance(each, str)]
        require(len(self._jobs) == len(specs), "every job was admitted")
        self._ends = list(zip(moments, self._jobs, strict=False))
        self._wait_for_saves()

    def measure(self) -> None:
        options, start = self._options, time.time() + LEAD_SECONDS
        following_from = start
        start += 2 * options.ramp * bool(options.followers)
        ends = [(start + moment, job) for moment, job in self._ends]
        polls, client_file = options.polls / USER_PROCESSES, self._pool.client_file
        successor = replace(self._spec, array=options.array if options.array > 1 else None)
        parts = [
            audience.Part(client_file, start, self._seconds, polls, self._jobs, share, successor)
            for share in (ends[index::USER_PROCESSES] for index in range(USER_PROCESSES))
        ]
        terms, waits = self._terms(), defaultdict[str, list[float]](list)
        followed = self._jobs[len(ends) :][: options.followers]
        shares = filter(None, (followed[index::FOLLOWER_PROCESSES] for index in range(FOLLOWER_PROCESSES)))
        times, spawn = (
            (following_from, options.ramp, start + self._seconds),
            multiprocessing.get_context("spawn"),
        )
        with (
            ProcessPoolExecutor(USER_PROCESSES, spawn) as processes,
            spawn.Pool(FOLLOWER_PROCESSES if followed else 1) as followers,
        ):
            following = [
                followers.apply_async(audience.follow, (client_file, each, *times)) for each in shares
            ]
            answers = processes.map(audience.attend, parts)
            durable.write_file(self._pool.path / SIGNAL_FILE, str(start).encode())
            time.sleep(max(0.0, start - time.time()))
            self._show_servers(options.seconds)
            lost = self._logged(Role.SITE, "Lost broker")
            elections = f"{self._terms() - terms} elections ({terms - 2} in warming up)"  # SQLite had a term
            if options.failover:
                self._fail_over()
            firsts = [each.get() for each in following]
            followers.terminate()  # they would follow for ever
            for answer in (*answers, *firsts):
                for name, seconds in answer.items():
                    waits[name] += seconds
        gave_up = len(waits.pop(audience.GAVE_UP, []))
        for kind in ("output", "results", "inputs"):
            waits[f"host's {kind}"] = [each.seconds for each in self._crowd.sightings(kind, start)]
        for name, seconds in waits.items():
            show(name.capitalize(), spread(seconds) if seconds else "none")
        saved, ended = (self._rate(kind, start) for kind in ("save", "results"))
        polled = len(waits["status"]) / self._seconds
        show("A second", f"{saved:.0f} saves, {ended:.1f} ends, {polled:.0f} polls")
        show("Read back", f"{len(waits[audience.READ_BACK])} of {len(ends)} jobs")
        restarts = sum(each.epoch > 1 for each in self._crowd.sightings("start", start))
        show(
            "Trouble",
            f"{elections}, {lost} controllers' links lost, {restarts} restarts, {gave_up} users gave up",
        )

    def pause(self) -> None:
        time.sleep(SETTLE_SECONDS)
        running = self._crowd.jobs_with("save") - {job for _, job in self._ends}
        servers = [node.name for node in self._pool.with_role(Role.BROKER, Role.SITE)]
        self._pool.pause(*servers)
        time.sleep(self._options.pause)
        self._pool.resume(*servers)
        woke = time.time()
        self._show_servers(PROMISED_SECONDS, " on waking")
        time.sleep(SETTLE_SECONDS)  # since looking takes CPU
        with suppress(TimeoutError):
            wait_until("saves", lambda: running <= self._crowd.jobs_with("save", woke), every=2, seconds=60)
        for kind in ("output", "save"):
            first = {each.job: each for each in reversed(self._crowd.sightings(kind, woke))}
            waits = [first[job].at - woke if job in first else inf for job in running]
            show(f"Waking to each job's {kind}", lateness(waits))
            if kind == "output":
                show("Of that, at the vault", spread([each.seconds for each in first.values()]))

    def _fail_over(self) -> None:
        """As if one machine had died. A job that ends needs no save."""
        victims, killed_at = (leader_of(self._pool).name, f"{BIGGEST_CAMPUS}-site"), time.time()
        self._pool.kill(*victims)
        time.sleep(self._options.seconds + SETTLE_SECONDS)
        waits, ending = (
            self._crowd.waits_to_save(killed_at, self._options.seconds),
            {job for _, job in self._ends},
        )
        runners = {each.job: each.host for each in self._crowd.sightings("start")}
        for title, is_hit in (("its campus", True), ("the others", False)):
            jobs = (job for job in waits.keys() - ending if runners[job].startswith(BIGGEST_CAMPUS) is is_hit)
            show(f"Failover to a save, {title}", lateness([waits[job] for job in jobs]))
        self._pool.start(*victims)

    def _uneven_interval(self) -> float:
        return float(self._options.jobs / (self._options.saves * random.uniform(0.4, 1.6)))

    def _show_servers(self, seconds: float, when: str = "") -> None:
        leader = leader_of(self._pool)
        followers = [broker for broker in self._pool.with_role(Role.BROKER) if broker != leader]
        nodes = {"Leader": leader, "Follower 1": followers[0], "Follower 2": followers[1]}
        families = {title: server_processes(self._pool, node) for title, node in nodes.items()}
        families["Controllers"] = {
            site.name.removesuffix("-site"): pid_of(self._pool, site)
            for site in self._pool.with_role(Role.SITE)
        }
        pids = [pid for family in families.values() for pid in family.values()] + self._crowd.pids
        used = dict(zip(pids, cores_used(pids, seconds), strict=True))
        for title, family in families.items():
            each = (f"{name} {used[pid]:.0%} {resident_mib(pid):.0f} MiB" for name, pid in family.items())
            show(title + when, ", ".join(each))
        show("Busiest imitator" + when, f"{max(used[pid] for pid in self._crowd.pids):.0%}")

    def _wait_for_saves(self) -> None:
        """A job's second capture soon follows its first, whatever its interval, and may take its place.

        A pool that cannot warm up in time is measured all the same, to show which process is full.
        """
        crowd, began, shown = self._crowd, time.time(), 0.0
        while crowd.pids and not self.is_warm and shown < self._options.warm_up:
            time.sleep(1)
            saves = {each.job: each.checkpoint for each in crowd.sightings("save")}
            twice, seconds = sum(number > 1 for number in saves.values()), time.time() - began
            self.is_warm = twice >= len(self._jobs)
            if self.is_warm or seconds >= min(shown + PROGRESS_SECONDS, self._options.warm_up):
                counts = f"{len(crowd.jobs_with('start')):,} started, {len(saves):,} saved, {twice:,} twice"
                show(f"After {(shown := seconds):.0f} s", counts)

    def _rate(self, kind: str, start: float) -> float:
        seconds: float = self._options.seconds
        return sum(each.at < start + seconds for each in self._crowd.sightings(kind, start)) / seconds

    def _terms(self) -> int:
        return self._logged(Role.BROKER, "Leading in term")

    def _logged(self, role: Role, words: str) -> int:
        logs = (self._pool.folder(node) / LOG_FILE for node in self._pool.with_role(role))
        return sum(log.read_text().count(words) for log in logs)


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("--jobs", type=int, default=2000, help="running at any time")
    parser.add_argument("--slots", type=int, default=1, help="of each host")
    parser.add_argument("--warm-up", type=float, default=300, help="seconds to wait for two saves a job")
    parser.add_argument("--saves", type=float, default=400, help="a second")
    parser.add_argument("--ends", type=float, default=40, help="a second")
    parser.add_argument("--polls", type=float, default=200, help="a second")
    parser.add_argument("--followers", type=int, default=0, help="of the output of jobs that do not end")
    parser.add_argument("--ramp", type=float, default=20, help="seconds over which those begin")
    parser.add_argument("--array", type=int, default=20, help="new jobs that share one upload of inputs")
    parser.add_argument("--failover", action="store_true")
    parser.add_argument("--pause", type=float, default=0, help="seconds")
    parser.add_argument("--segments", type=int, default=65, help="of output, behind each job that ends")
    parser.add_argument("--seconds", type=float, default=25)
    parser.add_argument("--imitators", type=int, default=6, help="processes for the hosts")
    options = parser.parse_args()
    if options.ends * options.seconds * (1 + options.failover) + options.followers > options.jobs:
        parser.error("more jobs would end or be followed than there are: raise --jobs, or lower --seconds")
    campuses = labs_of(int(options.jobs * SLOTS_A_JOB / options.slots))
    with local_pool(empty_fleet(campuses), brokers=3) as pool:
        crowd = Crowd(pool, campuses, options.imitators, options.slots)
        with crowd.running(PrintingHost):
            bench = Bench(pool, crowd, options)
            bench.warm_up()
            bench.measure()
            if options.pause:
                bench.pause()
            require(bench.is_warm, "every job had saved its second capture before the measurement")


if __name__ == "__main__":
    main()
