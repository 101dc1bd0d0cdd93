"""The jobs of this campus that wait for a slot. Restores go first, and then moves (rule 13)."""

import heapq
from collections.abc import Callable, Collection, Iterable
from itertools import chain, takewhile
from math import inf

from msgspec.structs import replace

from tidepool.model.job import Cause
from tidepool.model.site_messages import MOST_MISFITS
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.placement.scoring import labs_for
from tidepool.site.reconcile.far_reservations import gather_afar
from tidepool.site.reconcile.moves import Move
from tidepool.site.reconcile.reservations import Reservations
from tidepool.site.reconcile.wait_list import WaitList
from tidepool.site.state import CampusState

MEMORY_A_CORE = 2 << 30
RESUMED_RIPE_SECONDS = 2.5  # other campuses look for slots every 2 s, and the queue gets them after 3
SHORT_QUEUE = 10
WAITERS_A_SECOND = 10  # of a longer one, that are offered every host afresh
RANKED_A_SECOND = 1000
MOST_LOOKS = 50_000  # at hosts, in one offer of those that have come free
WOKEN = 2  # by each job that leaves a long queue for a host, so that their number doubles while all do


class SlotQueue:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._waiters = WaitList()
        self._movers = WaitList()  # running jobs that must leave their hosts
        self._expected: dict[Job, float] = {}  # whose restores cannot begin yet, and since when
        self.crossing: set[Job] = set()  # restores that have chosen a slot on another campus
        self.misfits: dict[Job, None] = {}  # new jobs that stay until room has been made
        self.reservations = Reservations(state)
        self._offered_all_at = self._ranked_at = -inf
        self._unfinished: dict[Host, None] = {}  # whose offer was cut short, and goes on with the next
        self._passed: set[Job] = set()  # which have had that offer

    @property
    def length(self) -> int:
        return len(self._waiters) + len(self._movers) + len(self._expected)

    @property
    def movers(self) -> int:
        """That a slot on another campus could serve."""
        last = max((lab.closes for lab in self._state.fleet.other_labs), default=-inf)
        return sum(mover.open_past < last for mover in self._movers.values())

    def has(self, job: Job) -> bool:
        return job in self._waiters

    def join(self, job: Job) -> float:
        """Returns when it first did."""
        health = self._state.health
        self._state.has_free_slot |= job.is_restore and not self.has(job)  # some may be worth keeping
        waiter = self._waiters.join(job, self._state.clock.now)
        self._rank(job)
        last = health.last_failure(job)
        # One that hosts refuse must not keep their slots from the jobs behind it.
        is_refused = last is not None and last.outcome.cause is Cause.NO_ROOM
        is_rested = last is not None and health.retry_at(job) == inf  # and so it would try them again
        waiter.claims_slot = is_rested or (not is_refused and health.has_untried_host(job))
        waiter.claims_slot &= health.last_resorts(job) is None
        if job.is_restore and waiter.claims_slot:
            gather_afar(job, self._state.clock.now - waiter.since, self.patience(job), -inf, self._state)
        return waiter.since

    def recheck_seconds(self, job: Job) -> float:
        """A host may become fit without freeing a slot. In a long queue, one that finds it wakes others."""
        tuning = self._state.tuning
        most = min(len(self._waiters) / WAITERS_A_SECOND, tuning.revisit_seconds)
        return tuning.recheck_seconds + job.turn * max(0.0, most - tuning.recheck_seconds)

    def expect(self, job: Job, is_expected: bool) -> None:
        """Its runner is lost or unheard, and it will ask for a slot once it knows more or has a copy."""
        if is_expected:
            self._expected.setdefault(job, self._state.clock.now)
        else:
            self._expected.pop(job, None)

    def expected(self) -> list[Job]:
        """Slots are kept for these, but only while the hosts that they await may be on their way back."""
        awaits, waiters = self._state.detector.awaits_stragglers, self._waiters
        latest_first = reversed(self._expected)
        jobs = (
            latest_first if awaits(-inf) else takewhile(lambda job: awaits(self._expected[job]), latest_first)
        )
        return [job for job in jobs if not (job.run.candidate or job in waiters)]

    def is_unripe(self, job: Job, host: Host) -> bool:
        """Of a host that has room for it. As the broker does for the jobs in its own queue (rule 13)."""
        is_kept_afar = job.id in host.ready_for
        if is_kept_afar or not (job.is_new and self.has(job) and self._state.fleet.other_labs):
            return False
        if not host.room_for(job.id).fits(job.room_on(host)):
            return True  # it is kept for another, and so hidden from other campuses
        now, tuning, seen = self._state.clock.now, self._state.tuning, self._waiters[job].had_room
        first, last = seen.get(host, (now, now))
        seen[host] = (first := first if now < last + tuning.ripe_seconds else now), now
        if job.is_restore:  # it resumes another job's snapshot, and so must ripen before the queue's jobs do
            return not self._state.clock.reached(first + RESUMED_RIPE_SECONDS)
        return now < first + tuning.ripe_seconds

    def leave(self, job: Job) -> None:
        state = self._state
        if waiter := self._waiters.leave(job):
            self.misfits.pop(job, None)
            self._release(job)
            if job.run.candidate:
                soon = state.clock.now + state.tuning.recheck_seconds
                asleep = (each for each in self._waiters.like(waiter) if each.deadline > soon)
                for each in heapq.nsmallest(WOKEN, asleep, key=lambda each: self._waiters[each].rank):
                    state.wake(each, state.clock.now)

    def makes_room_for(self, job: Job) -> bool:
        """A new job that lacks only disk, which copies may take. The broker keeps cores and memory."""
        fleet = self._state.fleet
        if job in self.misfits:
            hosts = (host for lab in fleet.home_labs for host in lab.hosts if host.takes_more)
            far = (host for lab in fleet.other_labs for host in lab.free)
            has_waited = self._state.clock.reached(
                self._waiters[job].since + self._state.tuning.recheck_seconds
            )
            fits_afar = has_waited and any(job.has_slot_on(host) for host in far)
            return not fits_afar and any(job.could_run_on(host) for host in hosts)
        free = (host for lab in fleet.home_labs for host in lab.free)
        but_for_disk = replace(job.record.needs, disk=0)
        if len(self.misfits) < MOST_MISFITS and any(
            job.could_run_on(host) and not host.unbooked.fits(job.room_on(host))
            for host in free
            if host.unbooked.fits(but_for_disk)
        ):
            self.misfits[job] = None
            self._state.has_free_slot = True
        return job in self.misfits

    def join_movers(self, job: Job, move: Move) -> None:
        mover = self._movers.join(job, self._state.clock.now)
        mover.open_past = move.open_past
        gather_afar(
            job, self._state.clock.now - mover.since, self.patience_of(job, move), move.open_past, self._state
        )

    def patience_of(self, job: Job, move: Move) -> float:
        """With no time by which to be gone, it waits for a near slot only as long as a far one would take."""
        waited = self._state.clock.now - self._movers[job].since if job in self._movers else 0.0
        return max(move.patience, waited) if move.open_past == -inf else move.patience

    def leave_movers(self, job: Job) -> None:
        if self._movers.leave(job):
            self._release(job)

    def _release(self, job: Job) -> None:
        job.run.kept_afar = []
        self.reservations.release(job.id)

    def promise_slot(self, job: Job) -> None:
        """It goes first, or another would take the slot and yet another job would be sent away."""
        self._waiters[job].is_owed = True
        self._rank(job)

    def offer_slots(self, reconcile: Callable[[Job], bool], crossing: Collection[Job]) -> None:
        """To each in turn. One that cannot start yet may keep slots from those behind it.

        The jobs that are `crossing` an uplink or a lab's busy link may be better off with another slot.
        """
        state = self._state
        freed, state.freed = state.freed, {}
        waiting = len(self._waiters) + len(self._movers)
        if waiting > SHORT_QUEUE and state.clock.now < self._offered_all_at + waiting / WAITERS_A_SECOND:
            self._offer_only(freed, reconcile, crossing)
            return
        self._offered_all_at, ranked = state.clock.now, self._ranked(self._waiters)
        self._unfinished, self._passed = {}, set()
        restores, new = (
            [job for job in ranked if not job.is_new],
            [job for job in ranked if job.is_new],
        )
        last_closing = state.fleet.last_closing
        movers = [job for job, mover in self._movers.items() if mover.open_past < last_closing]
        with self.reservations.afresh():
            first = dict.fromkeys([*restores, *crossing])
            self._offer(first, reconcile)
            self.reservations.keep_for_guests()
            self._offer((job for job in (*movers, *new) if job not in first), reconcile)

    def _ranked(self, jobs: Iterable[Job]) -> list[Job]:
        now, waiters = self._state.clock.now, self._waiters
        if now >= self._ranked_at + len(waiters) / RANKED_A_SECOND:
            self._ranked_at = now
            for job in waiters:
                self._rank(job)
        return sorted(jobs, key=lambda job: waiters[job].rank)

    def _rank(self, job: Job) -> None:
        waiter = self._waiters[job]
        waiter.rank = job.is_new, not job.is_restore, not waiter.is_owed, -self._urgency(job)

    def _offer_only(
        self, freed: dict[Host, None], reconcile: Callable[[Job], bool], crossing: Collection[Job]
    ) -> None:
        """To the jobs that they could take now. What is kept for the others stays as it is."""
        hosts = [host for host in self._unfinished | freed if host in host.lab.free]
        passed = set() if freed else self._passed
        self._unfinished, self._passed = {}, set()
        if not hosts:
            return
        able: dict[Job, list[Host]] = {}
        looks, slots, is_finished = MOST_LOOKS, sum(host.unbooked.slots for host in hosts), True
        for group in [*self._waiters.groups(), *self._movers.groups(), *({job: None} for job in crossing)]:
            if (first := next((job for job in group if job not in passed), None)) is None:
                continue
            if (looks := looks - len(hosts)) < MOST_LOOKS / 2:
                is_finished = False
                break
            if roomy := [host for host in hosts if _has_room(first, host) and first.could_run_on(host)]:
                able.update((job, roomy) for job in group if job not in passed)
            else:
                passed.update(group)
        ranked = self._ranked(filter(self._waiters.__contains__, able))
        restores = takewhile(lambda job: not self._waiters[job].rank[0], ranked)
        movers = filter(able.__contains__, chain(crossing, self._movers))
        for job in dict.fromkeys([*restores, *movers, *ranked]):
            roomy = able[job]
            while roomy and not _has_room(job, roomy[-1]):
                roomy.pop()
            if not (roomy and any(map(job.has_slot_on, reversed(roomy)))):
                looks -= len(roomy)
                passed.add(job)
            elif reconcile(job):
                passed.add(job)
            else:  # it comes next, before any new job
                slots, is_finished = slots - 1, False
            if looks < 0 or slots == 0:
                is_finished = False
                break
        if not is_finished:
            self._unfinished, self._passed = dict.fromkeys(hosts), passed

    def _offer(self, jobs: Iterable[Job], reconcile: Callable[[Job], bool]) -> None:
        state = self._state
        for job in jobs:
            if not any(lab.free for lab in state.fleet.labs.values()):
                break
            was_offered = reconcile(job)  # a mover may otherwise wait long, and is to keep nothing meanwhile
            waiter = self._waiters.get(job) or (self._movers.get(job) if was_offered else None)
            if waiter and waiter.claims_slot and (job.is_restore or job in self.misfits):
                self.reservations.keep(job, state.clock.now - waiter.since, waiter.open_past)

    def restores(self) -> list[Job]:
        """Those that will take a slot when one comes free, the most urgent first."""
        return [job for job in self._ranked(self.claims()) if job.is_restore]

    def claims(self) -> list[Job]:
        """Those that will take a slot when one comes free."""
        return [job for job, waiter in self._waiters.items() if waiter.claims_slot]

    def _urgency(self, job: Job) -> float:
        """Its wait as a share of its life, so that short jobs do not lose most and no job starves.

        It is divided by the job's size, since several small jobs could run in a large one's room.
        """
        record, tuning = job.record, self._state.tuning
        waited = max(0.0, self._ranked_at - self._waiters[job].since)
        life = record.ran_seconds + (record.saved.ran_seconds if record.saved and record.runner else 0.0)
        size = record.needs.cores + record.needs.memory / MEMORY_A_CORE
        return (waited + tuning.recheck_seconds) / (life + tuning.shortest_life_seconds) / size

    def wait_of_last(self, waiting: int) -> float:
        """If so many wait for this campus's slots."""
        freed = self._state.fleet.slots_freed_at
        return waiting * (self._state.clock.now - freed[0]) / len(freed) if freed else inf

    def patience(self, job: Job) -> float:
        """How long its copy may take to reach a free slot on another campus."""
        state = self._state
        if not (job.is_restore or state.health.last_failure(job)):
            return 0.0
        likeliest_first = labs_for(state, job.platform, state.fleet.home_labs) + state.fleet.home_labs
        hosts = (host for lab in likeliest_first for host in lab.hosts if not host.is_revoked)
        if job.platform and not any(map(job.could_run_on, hosts)):  # even one that is away or drained
            return inf
        waited = state.clock.now - self._waiters[job].since if job in self._waiters else 0.0
        return max(self.wait_of_last(len(self._waiters) + 1), waited, state.tuning.quick_move_seconds)


def _has_room(job: Job, host: Host) -> bool:
    """Disk aside, which is not the same for all jobs of a shape."""
    needs, free = job.record.needs, host.unbooked.free
    return host.unbooked.slots > 0 and needs.cores <= free.cores and needs.memory <= free.memory
