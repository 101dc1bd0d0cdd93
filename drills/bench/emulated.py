"""Measures real brokers and controllers under imitated hosts, half of them running and saving jobs.

    python -m drills.bench.emulated [--hosts 4000] [--queued N] [--singles N] [--brokers 3] [TRIAL...]

The queued jobs ask for a label that one busy host has, so they wait while half the pool is free.
Every start and save that a host saw is checked at the end.
"""

import argparse
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from drills.bench.crowd import DOOMED_LAB, Crowd, empty_fleet, labs_of
from drills.bench.gauges import (
    connect,
    cores_used,
    leader_of,
    local_pool,
    longest_gap,
    pid_of,
    require,
    resident_mib,
    show,
    spread,
    submit_singly,
    timed,
    trickle,
    wait_until,
)
from drills.bench.imitation import BRIEF, RARE_LABEL, Sighting
from tidepool import process_tree
from tidepool.local.pool import LocalPool
from tidepool.model.ids import JobId
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role

USERS = 100
SAVE_EVERY_SECONDS = 60.0
OUTAGE_SECONDS = 40.0
SETTLE_SECONDS = 12.0  # longer than a controller doubts itself, so that a false death would show
BIGGEST_CAMPUS = "anchor"
WAITING = JobSpec(("true",), labels=(RARE_LABEL,))


class Bench:
    def __init__(self, pool: LocalPool, crowd: Crowd) -> None:
        self.pool = pool
        self.crowd = crowd
        self.admin = connect(pool)
        self.users = [f"user{number}" for number in range(USERS)]
        self.running = crowd.size // 2

    def fill(self, queued: int, singles: int) -> None:
        seconds, _ = timed(self._wait_for_hosts)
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
                with connect(self.pool, user) as client:
                    client.submit(JobSpec(("work",), array=count, checkpoint_every=SAVE_EVERY_SECONDS))
        wait_until("every start", lambda: len(self._jobs_with("start")) == self.running, every=1)
        show(f"{self.running:,} jobs started", f"{self.crowd.sightings('start')[-1].at - began:.1f} s")
        wait_until("every first save", lambda: len(self._jobs_with("save")) >= self.running - 1, every=1)
        require(self.admin.pool().jobs.get(JobState.QUEUED, 0) == queued, "the rest are queued")

    def steady(self) -> None:
        """Over one whole interval between saves, since the jobs began together."""
        leader, began = leader_of(self.pool), time.time()
        servers = {node.name: pid_of(self.pool, node) for node in self.pool.with_role(Role.SITE)}
        servers["leader"] = pid_of(self.pool, leader)
        servers.update(zip(["its etcd"], process_tree.children(servers["leader"]), strict=False))
        used = cores_used([*servers.values(), *self.crowd.pids], SAVE_EVERY_SECONDS)
        each = (
            f"{name.removesuffix('-site')} {cores:.1%} {resident_mib(pid):.0f}"
            for (name, pid), cores in zip(servers.items(), used, strict=False)
        )
        show("Share of a core, and MiB", ", ".join(each))
        saves = len(self.crowd.sightings("save", began)) / (time.time() - began)
        cost = sum(used[: len(servers)]) / self.crowd.size * 1e6
        busiest = max(used[len(servers) :])
        show("Steady", f"{cost:.0f} µs/s a host, {saves:.0f} saves/s, busiest imitator {busiest:.0%}")

    def answers(self) -> None:
        with connect(self.pool, self.users[0]) as client:
            array = next(client.jobs()).id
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
        latest = {each.job: each.host for each in self.crowd.sightings("start")}
        hit = {job for job, host in latest.items() if host.startswith(DOOMED_LAB)}
        with self.crowd.doomed_lab_silent():
            began = time.time()
            waits = [self._first_start(job, began).at - began for job in sorted(hit)]
            time.sleep(SETTLE_SECONDS)
        show(f"{self.crowd.doomed_hosts} hosts silent to running again", spread(waits))
        self._wait_for_hosts()
        require(self._jobs_with("start", began) == hit, "only the silent hosts' jobs started again")

    def month(self) -> None:
        """As many jobs finish as would in a month, if each ran for 16 hours."""
        count, leader = self.running * 30 * 24 // 16, pid_of(self.pool, leader_of(self.pool))
        began, before = time.monotonic(), resident_mib(leader)
        arrays = [self.admin.submit(JobSpec(BRIEF, array=count // 10)) for _ in range(10)]
        for array in arrays:
            require(self.admin.wait(array).counts == {JobState.SUCCEEDED: count // 10}, f"{array} succeeded")
        rate, growth = count / (time.monotonic() - began), resident_mib(leader) - before
        show(f"{count:,} jobs finished", f"{rate:,.0f}/s, and the leader grew by {growth:.0f} MiB")

    def leader(self) -> None:
        self._lose("Leader killed", leader_of(self.pool).name, "")

    def controller(self) -> None:
        self._lose("Biggest controller killed", f"{BIGGEST_CAMPUS}-site", BIGGEST_CAMPUS)

    def outage(self) -> None:
        servers, began = [node.name for node in self.pool.with_role(Role.BROKER, Role.SITE)], time.time()
        self.pool.pause(*servers)
        time.sleep(OUTAGE_SECONDS)
        self.pool.resume(*servers)
        resumed = time.time()
        saved = self._wait_for_saves(resumed, "")
        everyone = time.time() - resumed
        self._show_false_deaths(
            "All servers paused 40 s", began, f"saves {saved:.1f} s after, every job by {everyone:.0f} s"
        )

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
        for user in self.users[: self.running - 1]:
            with connect(self.pool, user) as client:
                for view in client.tasks(next(client.jobs(state=JobState.RUNNING)).id):
                    require(view.saved_checkpoint >= latest[view.id], f"{view.id} has kept what it saved")
                    require(len({holder.lab for holder in view.holders}) >= 2, f"{view.id} is in two labs")
        show("Checked", f"{len(starts):,} starts and {len(saves):,} saves")

    def _queue(self, user: str, count: int, singles: int) -> None:
        with connect(self.pool, user) as client:
            submit_singly(client, WAITING, singles)
            if count > singles:
                client.submit(JobSpec(WAITING.command, labels=WAITING.labels, array=count - singles))

    def _lose(self, title: str, server: str, campus: str) -> None:
        with trickle(self.pool, WAITING) as submissions:
            began = time.time()
            self.pool.kill(server)
            saved = self._wait_for_saves(time.time(), campus)
        self._show_false_deaths(
            title, began, f"submissions {longest_gap(submissions):.1f} s, saves {saved:.1f} s"
        )
        self.pool.start(server)

    def _wait_for_saves(self, since: float, campus: str) -> float:
        """Until each of the campus's jobs has saved again. Returns how long the first save took."""
        jobs = {each.job for each in self.crowd.sightings("save") if each.host.startswith(campus)}
        wait_until("every job to save again", lambda: jobs <= self._jobs_with("save", since), every=1)
        in_flight = since + 0.5  # news that was on its way says nothing of the successor
        return next(s.at for s in self.crowd.sightings("save", in_flight) if s.job in jobs) - since

    def _show_false_deaths(self, title: str, since: float, figures: str) -> None:
        self._wait_for_hosts()
        time.sleep(SETTLE_SECONDS)
        show(title, f"{figures}, {len(self.crowd.sightings('start', since))} needless starts")

    def _wait_for_hosts(self) -> None:
        def all_ready() -> bool:
            ready = sum(campus.hosts.get("ready", 0) for campus in self.admin.pool().campuses)
            return bool(self.crowd.pids) and ready == self.crowd.size

        wait_until("every host", all_ready, every=0.25)

    def _jobs_with(self, kind: str, since: float = 0.0) -> set[JobId]:
        return {each.job for each in self.crowd.sightings(kind, since)}

    def _first_start(self, job: JobId, since: float) -> Sighting:
        def look() -> Sighting | None:
            return next((each for each in self.crowd.sightings("start", since) if each.job == job), None)

        return wait_until(f"{job} to start", look, every=0.25)


TRIALS: dict[str, Callable[[Bench], None]] = {
    trial.__name__: trial
    for trial in (
        Bench.steady,
        Bench.answers,
        Bench.silence,
        Bench.month,
        Bench.leader,
        Bench.outage,
        Bench.controller,
    )
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trials", nargs="*", metavar="TRIAL", help=f"{', '.join(TRIALS)}; by default all")
    parser.add_argument("--hosts", type=int, default=4000)
    parser.add_argument("--queued", type=int, default=1_000_000)
    parser.add_argument("--singles", type=int, default=0, help="of those, how many are not in arrays")
    parser.add_argument("--brokers", type=int, default=3)
    options = parser.parse_args()
    if unknown := set(options.trials) - set(TRIALS):
        parser.error(f"there is no trial called {min(unknown)}")
    if options.queued % USERS or options.singles > options.queued:
        parser.error(f"--queued must be a multiple of {USERS}, and no less than --singles")
    campuses = labs_of(options.hosts)
    with local_pool(empty_fleet(campuses), options.brokers) as pool:
        crowd = Crowd(pool, campuses)
        with crowd.running():
            bench = Bench(pool, crowd)
            bench.fill(options.queued, options.singles)
            for name in options.trials or TRIALS:
                TRIALS[name](bench)
            bench.check()


if __name__ == "__main__":
    main()
