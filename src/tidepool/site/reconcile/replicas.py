"""A third copy, on another campus. It is sent after the commit, so no save waits for an uplink.

There are three uses for one, and the uplink serves them in this order:

1. A job that waits for a slot here also waits on the campus that has its replica. That makes the campuses'
   queues of restores one queue, and holds no slot idle while the bytes cross.
2. A job in a lab that is about to close gets one ahead of time. It goes stale, but then needs only a delta.
3. The jobs that are cheapest to save keep theirs current, and so outlive the loss of their campus.
"""

from collections import Counter
from math import inf

from tidepool.model.ids import CampusName
from tidepool.policy.bandwidth import Priority
from tidepool.site.fleet import Campus, Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.links.transfers import Shipping, Transfers
from tidepool.site.reconcile.queue import SlotQueue
from tidepool.site.services.placement import Placement
from tidepool.site.state import CampusState

PLAN_SECONDS = 2.0
JOBS_RANKED_A_SECOND = 25  # bounds the work of planning
INCUMBENT = 0.6  # of its cost, so that jobs of about the same cost do not take turns


class Replicas:
    def __init__(
        self, state: CampusState, placement: Placement, queue: SlotQueue, transfers: Transfers
    ) -> None:
        self._state = state
        self._placement = placement
        self._queue = queue
        self._transfers = transfers
        self._current: dict[Job, Campus] = {}  # the jobs that keep theirs current, and where
        self._unseeded: dict[Job, Campus | None] = {}  # in order, with where each must go
        self._sending: dict[Job, Host] = {}  # first copies, and those that jobs wait for
        self._plan_at = self._seed_at = -inf
        self._seed_rate = 0.0

    def plan(self) -> None:
        """Call it every `PLAN_SECONDS`."""
        state = self._state
        if not state.fleet.other_labs or state.detector.is_in_grace():
            return
        self._sending = {job: host for job, host in self._sending.items() if host in self._transfers.of(job)}
        if waiting := [job for job in self._queue.claims() if job.record.saved]:
            self._stage(waiting)
        if state.clock.now >= self._plan_at:
            self._plan_at = state.clock.now + len(state.jobs) / JOBS_RANKED_A_SECOND
            self._choose()
        while self._unseeded and state.clock.now >= self._seed_at and self._seed():
            pass

    def refresh(self, job: Job) -> None:
        """For a running job with no save under way."""
        if (
            job in self._current
            and (replica := self._base_of(job))
            and replica not in self._transfers.of(job)
        ):
            self._send(job, replica, Priority.SPARE)

    def forget(self, job: Job) -> None:
        self._current.pop(job, None)
        self._unseeded.pop(job, None)
        self._sending.pop(job, None)

    def _stage(self, waiting: list[Job]) -> None:
        """Keep a few jobs ready on each campus. One that has a queue of its own takes none of them."""
        campuses = self._campuses()
        ready = Counter(name for job in waiting if (name := self._queue.also_waits_on(job)))
        ready.update(
            host.lab.campus for job, host in self._sending.items() if job.run.phase is RunPhase.WAITING
        )
        left = [job for job in waiting if job not in self._sending and not self._queue.also_waits_on(job)]
        wait_here = self._queue.wait_of_last(len(left))
        tuning = self._state.tuning

        def lack(campus: Campus) -> float:
            return tuning.ready_restores + campus.slots / tuning.slots_a_ready_restore - ready[campus.name]

        for job in sorted(left, key=lambda job: self._bytes(job) / self._queue.urgency(job)):
            open_now = [each for each in campuses if lack(each) > 0 and self._has_room(each)]
            if not open_now:
                return
            host = self._base_of(job)
            if host is None:
                campus = max(open_now, key=lambda each: (each.free_slots > 0, each.uplink.inward.budget))
                is_worth_it = job.size / self._rate_to(campus) < wait_here
                host = self._placement.replica(job, campus) if is_worth_it else None
            elif all(each.name != host.lab.campus for each in open_now):
                continue
            if host and self._send(job, host, Priority.REPAIR):
                self._sending[job] = host
                ready[host.lab.campus] += 1

    def _choose(self) -> None:
        state, tuning = self._state, self._state.tuning
        campuses = self._campuses()
        budget = tuning.replica_share * state.fleet.uplink.outward.budget
        # Each uplink's way in is shared with the other campuses, which we do not see.
        everyone = sum(each.uplink.inward.budget for each in campuses) + state.fleet.uplink.outward.budget
        room = {
            each: budget * each.uplink.inward.budget / (everyone - each.uplink.inward.budget)
            for each in campuses
        }
        running = [job for job in state.jobs.values() if self._is_saved_at_home(job)]
        costs = {job: self._cost(job, budget) for job in running}
        before, self._current, self._seed_rate = self._current, {}, budget
        for job in sorted(running, key=lambda job: costs[job] * (INCUMBENT if job in before else 1)):
            base, cost = self._base_of(job), costs[job]
            if cost > budget:
                continue
            able = [each for each in room if cost <= room[each] and self._can_keep(job, base, each)]
            if able:
                campus = before[job] if before.get(job) in able else max(able, key=room.__getitem__)
                self._current[job] = campus
                room[campus] -= cost
                budget -= cost
                self._seed_rate -= cost * bool(base)
        labs = state.fleet.home_labs
        free = sum(lab.free_slots for lab in labs)
        closing = [job for job in running if self._closes_soon(job)]
        ahead = sorted(closing, key=costs.__getitem__) if len(closing) > free else []
        self._unseeded = {job: None for job in ahead if not self._base_of(job)}
        if self._unseeded:
            self._seed_rate = state.fleet.uplink.outward.budget
        else:
            self._unseeded = {job: campus for job, campus in self._current.items() if not self._base_of(job)}

    def _seed(self) -> bool:
        """A first copy must arrive before the next save outlives it."""
        state, now = self._state, self._state.clock.now
        open_now = [each for each in self._campuses() if self._has_room(each)]
        for job, wanted in self._unseeded.items() if open_now else ():
            age = now - job.save.safe_at
            able = [each for each in open_now if wanted in (None, each) and self._can_seed(job, each, age)]
            if not able or job in self._sending or not self._is_saved_at_home(job):
                continue
            del self._unseeded[job]
            host = self._placement.replica(
                job, state.random.choices(able, [each.slots + 1 for each in able])[0]
            )
            if host and self._send(job, host, Priority.SPARE):
                self._sending[job] = host
                rate = max(self._seed_rate, state.fleet.uplink.outward.budget / 10)
                self._seed_at = max(self._seed_at, now - PLAN_SECONDS) + job.size / rate
            return True
        return False

    def _send(self, job: Job, host: Host, priority: Priority) -> bool:
        state, saved = self._state, job.record.saved
        assert saved is not None
        job.save.replica = host
        state.watch(job, host)
        if host.has_copy(job.id, saved.checkpoint):
            return False
        shipping = Shipping(saved.checkpoint, self._bytes(job), state.clock.now, priority)
        return self._transfers.ship(job, shipping, state.holders(job, saved.checkpoint), host)

    def _campuses(self) -> list[Campus]:
        """The others that could save a job without crossing their own uplink."""
        return [each for each in self._state.fleet.other_campuses.values() if each.can_save_at_home]

    def _base_of(self, job: Job) -> Host | None:
        """Its replica, however stale. One may be left from an earlier controller, or from another campus."""
        replica = job.save.replica
        if replica and replica.has_base(job.id) and self._is_fit(job, replica):
            return replica
        for host in self._state.present.get(job.id, ()):
            if not host.local and host.has_base(job.id) and self._is_fit(job, host):
                job.save.replica = host
                return host
        return None

    def _is_fit(self, job: Job, host: Host) -> bool:
        return host.takes_more and host not in job.save.holders and not self._state.health.avoids(job, host)

    def _is_saved_at_home(self, job: Job) -> bool:
        is_running = (
            job.run.phase is RunPhase.RUNNING and job.record.saved is not None and job.pace.interval > 0
        )
        return is_running and all(host.local for host in job.save.holders)

    def _closes_soon(self, job: Job) -> bool:
        runner, state = self._state.runner_of(job), self._state
        return runner is not None and runner.lab.closes - state.clock.now < state.tuning.send_ahead_seconds

    def _bytes(self, job: Job) -> int:
        return min(job.size, job.pace.delta_size or job.size) if self._base_of(job) else job.size

    def _cost(self, job: Job, budget: float) -> float:
        """Bytes a second. A refresh also costs the broker some messages, and a replica's host may leave."""
        tuning = self._state.tuning
        refresh = (job.pace.delta_size or job.size) + budget / tuning.replica_refreshes_a_second
        return refresh / job.pace.interval + job.size / tuning.replica_life_seconds

    def _rate_to(self, campus: Campus) -> float:
        return min(self._state.fleet.uplink.outward.budget, campus.uplink.inward.budget)

    def _can_keep(self, job: Job, base: Host | None, campus: Campus) -> bool:
        return base.lab.campus == campus.name if base else self._can_seed(job, campus)

    def _can_seed(self, job: Job, campus: Campus, late: float = 0.0) -> bool:
        return late + self._state.tuning.seed_margin * job.size / self._rate_to(campus) < job.pace.interval

    def _has_room(self, campus: Campus) -> bool:
        """One large copy at a time goes to each campus, and no more than our own uplink carries."""
        limit, ours = self._state.tuning.move_backlog_seconds, self._state.fleet.uplink.outward
        busy: set[CampusName] = {host.lab.campus for host in self._sending.values()}
        booked = sum(self._rate_to(self._state.fleet.other_campuses[name]) for name in busy)
        return campus.uplink.inward.backlog_seconds < limit and (
            ours.backlog_seconds < limit or 0 < booked < ours.budget
        )
