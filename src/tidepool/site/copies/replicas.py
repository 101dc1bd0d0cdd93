"""A third copy, on another campus, of the jobs that are cheapest to save.

It is brought up to date after each commit, so no save waits for an uplink. Such a job outlives the loss of
its campus, and can change campus without sending anything (see `exchange.py`).

A share of the uplink goes first to keeping replicas current, and what is left to first copies.

A job that waits for a slot gets one too, while the uplinks are clear, to take the next slot there.
"""

from collections import Counter
from math import inf

from tidepool.site.copies.gap import Gap
from tidepool.site.copies.plan import replica
from tidepool.site.fleet import Campus, Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.links.transfers import Transfers
from tidepool.site.placement.places import takes_copy
from tidepool.site.placement.scoring import draw, is_closing
from tidepool.site.state import CampusState

PLAN_SECONDS = 2.0
JOBS_RANKED_A_SECOND = 25  # bounds the work of planning
MOST_SEARCHES = 20  # in vain, a plan. Each goes through a campus, whose hosts may all be about to reboot.
REFRESHES_A_SECOND = 20  # at most, since each costs the broker some messages
FIRST_COPY_SECONDS = 600.0  # none is begun that should take longer, or awaited for twice that
INCUMBENT = 0.5  # of its cost, so that jobs of about the same cost do not take turns
LEAST_RATE = 64 << 10
RUSH = 50  # jobs that are starting or making their first saves, and go before any first copy
LEAST_FOR_FIRST_COPIES = 0.1  # of the share
SLOTS_A_READY_RESTORE = 200  # of another campus, for each copy that waits there beyond the first two


class Replicas:
    def __init__(self, state: CampusState, transfers: Transfers, gap: Gap) -> None:
        self._gap = gap
        self._state = state
        self._transfers = transfers
        self.current: dict[Job, None] = {}  # the jobs that keep theirs up to date
        self._unseeded: dict[Job, None] = {}  # cheapest first
        self._seeding: dict[Job, tuple[Host, float]] = {}  # where to, and the seconds of our share it takes
        self._room: dict[Campus, float] = {}  # bytes a second
        self._plan_at = self._seed_at = -inf
        self._seed_rate = 0.0

    def plan(self) -> None:
        """Call it every `PLAN_SECONDS`."""
        state = self._state
        if not state.fleet.other_labs or state.detector.is_in_grace():
            return
        for job, (host, seconds) in list(self._seeding.items()):
            if host not in self._transfers.of(job):
                del self._seeding[job]
                if host.has_base(job.id):
                    self.current[job] = None
                else:  # most are refused before they begin
                    self._seed_at -= seconds
        if state.clock.now >= self._plan_at:
            self._plan_at = state.clock.now + len(state.jobs) / JOBS_RANKED_A_SECOND
            self._choose()
        if self._unseeded and sum(map(_is_young, state.jobs.values())) > RUSH:
            return
        fewest = len(self._unseeded) + len(self._seeding) - MOST_SEARCHES  # a job with no host leaves both
        while len(self._unseeded) + len(self._seeding) > fewest and state.clock.now >= self._seed_at:
            if not self._seed():
                break

    def send_ahead(self, restores: list[Job]) -> None:
        """Call it every `PLAN_SECONDS`, with the jobs that wait for a slot, the most urgent first."""
        state = self._state
        if not state.fleet.other_labs or state.detector.is_in_grace():
            return
        restores = [job for job in restores if job.record.saved and job.run.phase is RunPhase.WAITING]
        places = {job: self._base_of(job) or self._bound_for(job) for job in restores}
        ready = Counter(host.lab.campus for host in places.values() if host)
        for job, host in places.items():
            if host:
                self._send(job, host)
                continue
            for campus in state.fleet.other_campuses.values():
                most = 2 + campus.slots // SLOTS_A_READY_RESTORE
                is_wanted = ready[campus.name] < most and not campus.free_slots  # or it would restore there
                if (
                    is_wanted
                    and self._is_clear(campus)
                    and (host := _host_for_replica(self._state, job, campus))
                ):
                    self._send(job, host)
                    ready[campus.name] += 1
                    break

    def to_refresh(self, job: Job) -> Host | None:
        """The job's replica, if it is one of those that are kept up to date."""
        host = self._base_of(job) if job in self.current else None
        if host:
            self._state.watch(job, host)
        return None if host in self._transfers.of(job) else host

    def puts_off_saves(self, job: Job) -> bool:
        """A first copy that the next save outlived would have been sent in vain."""
        if job not in self._seeding or self._seeding[job][0] not in self._transfers.of(job):
            return False
        return not self._state.clock.reached(_must_save_at(job, 2 * FIRST_COPY_SECONDS))

    def forget(self, job: Job) -> None:
        self.current.pop(job, None)
        self._unseeded.pop(job, None)
        self._seeding.pop(job, None)

    def _choose(self) -> None:
        state = self._state
        ours, others = state.fleet.uplink.outward.budget, state.fleet.other_campuses.values()
        campuses = [each for each in others if each.can_save_at_home]
        # Each uplink's way in is shared with the other campuses, which we do not see.
        everyone = ours + sum(each.uplink.inward.budget for each in campuses)
        left = whole = state.tuning.replica_share * ours
        least = LEAST_FOR_FIRST_COPIES * whole
        self._room = room = {
            each: whole * each.uplink.inward.budget / max(everyone - each.uplink.inward.budget, ours, 1)
            for each in campuses
        }
        left = min(left, sum(room.values()))
        bases = {job: self._base_of(job) for job in state.jobs.values() if self._is_saved_at_home(job)}
        # The last save may have followed a far shorter interval, which a later draft would show.
        costs = {
            job: (max(job.pace.delta_size, job.pace.delta.size) or job.size) / job.pace.interval
            for job in bases
        }
        refreshes = 0.0
        self.current, self._unseeded = {}, {}
        for job in sorted(bases, key=lambda job: costs[job] * (INCUMBENT if bases[job] else 1)):
            base, cost = bases[job], costs[job]
            if cost > left - least or refreshes + 1 / job.pace.interval > REFRESHES_A_SECOND:
                continue
            if base is None:
                self._unseeded[job] = None
            elif cost <= room.get(campus := state.fleet.other_campuses[base.lab.campus], 0.0):
                self.current[job] = None
                room[campus] -= cost
                left -= cost
                refreshes += 1 / job.pace.interval
        self._seed_rate = max(left, least)

    def _seed(self) -> bool:
        state, now = self._state, self._state.clock.now
        open_now = [each for each, room in self._room.items() if room > 0 and self._is_clear(each)]
        for job in self._unseeded if open_now else ():
            if job in self._seeding or job.save.capture or not self._is_saved_at_home(job):
                continue
            time = _must_save_at(job, FIRST_COPY_SECONDS) - now
            able = [each for each in open_now if 1.5 * job.size / self._rate_to(each) < time]
            if not able:
                continue
            del self._unseeded[job]
            (campus,) = state.random.choices(able, [self._room[each] for each in able])
            if host := _host_for_replica(self._state, job, campus):
                # Small ones set out together, and at full speed would take the whole uplink from the vault.
                self._send(job, host, min(self._rate_to(campus), max(job.size / PLAN_SECONDS, LEAST_RATE)))
                self._seeding[job] = (host, seconds := job.size / self._seed_rate)
                self._seed_at = max(self._seed_at, now - PLAN_SECONDS) + seconds
            return True
        return False

    def _send(self, job: Job, host: Host, rate: float = inf) -> None:
        """Not left to the job's next pass, since the links that it books decide the next job's turn."""
        assert job.record.checkpoint is not None
        job.save.set_replica(host)
        self._state.watch(job, host)
        if host not in self._transfers.of(job):
            self._gap.close(job, [replica(job.record.checkpoint, host, rate)])

    def _base_of(self, job: Job) -> Host | None:
        """The job's replica, however stale. An earlier controller or another campus may have left one."""
        last = job.save.replica
        if last and last.has_base(job.id) and self._is_fit(job, last):
            return last
        for host in self._state.present.get(job.id, ()):
            if not host.local and host.has_base(job.id) and self._is_fit(job, host):
                job.save.set_replica(host)
                return host
        return None

    def _bound_for(self, job: Job) -> Host | None:
        return job.save.replica if job.save.replica in self._transfers.of(job) else None

    def _is_fit(self, job: Job, host: Host) -> bool:
        is_open = host.takes_more and host.keeps_copies and not host.is_in_the_way(job.id)
        return is_open and host not in job.save.holders and not self._state.health.avoids(job, host)

    def _is_saved_at_home(self, job: Job) -> bool:
        is_running = (
            job.run.phase is RunPhase.RUNNING and job.record.saved is not None and job.pace.interval > 0
        )
        return is_running and all(host.local for host in job.save.holders)

    def _rate_to(self, campus: Campus) -> float:
        state = self._state
        return state.tuning.spare_share * min(state.fleet.uplink.outward.budget, campus.uplink.inward.budget)

    def _is_clear(self, campus: Campus) -> bool:
        """One large copy at a time goes to each campus, and no more than our own uplink has to spare."""
        state = self._state
        limit, ours = state.tuning.recheck_seconds, state.fleet.uplink.outward
        busy = {host.lab.campus for host, _ in self._seeding.values()}
        booked = sum(self._rate_to(state.fleet.other_campuses[name]) for name in sorted(busy))
        return campus.uplink.inward.backlog_seconds < limit and (
            ours.backlog_seconds < limit or 0 < booked < ours.budget * state.tuning.spare_share
        )


def _host_for_replica(state: CampusState, job: Job, campus: Campus) -> Host | None:
    def will_do(host: Host) -> bool:
        is_able = not host.is_limited and job.could_run_on(host)
        return is_able and host not in job.save.holders and takes_copy(state, job, host, None)

    labs = [lab for lab in campus.labs if lab.in_touch and not is_closing(state, lab)]
    for lab in sorted(labs, key=lambda lab: (not lab.free, state.random.random() / len(lab.hosts))):
        if drawn := draw(state, lab.hosts, will_do):
            return max(drawn, key=lambda host: (host in lab.free, host.unbooked.free.disk))
    return None


def _is_young(job: Job) -> bool:
    return job.record.saved is None and bool(job.run.candidate or job.save.capture)


def _must_save_at(job: Job, longest: float) -> float:
    return job.save.safe_at + max(job.pace.interval, min(job.spec.checkpoint_every or longest, longest))
