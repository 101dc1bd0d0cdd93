"""Keeps free slots for waiting jobs that cannot take them yet, most often because they need several.

Only hosts that suit such a job are kept, so the others stay open to new jobs (rule 13). Where other jobs'
copies take the disk that it needs, they are first asked to leave.
"""

import heapq
from collections.abc import Hashable, Iterator
from contextlib import contextmanager
from math import inf, log2
from typing import NamedTuple

from msgspec.structs import replace

from tidepool.model.fleet import Room
from tidepool.model.ids import JobId
from tidepool.model.spec import Resources
from tidepool.site.fleet import Host, left_of
from tidepool.site.job import Job
from tidepool.site.placement.disk import (
    can_fetch,
    disk_to_restore,
    is_cramped_by_copy,
    room_beside_copy,
)
from tidepool.site.placement.scoring import labs_for
from tidepool.site.state import CampusState

MOST_LOOKS = 8000  # at hosts, each time that all are kept afresh. The least urgent jobs then get none.


class _Suitable(NamedTuple):
    """The free hosts for the jobs of one shape."""

    nearest: list[tuple[float, int, Host]]  # a heap. A host sinks in it only when it is next seen at the top.
    cleared: list[Host]


def hosts_to_keep(waited: float, state: CampusState) -> int:
    """Jobs there may run for days, so more are kept in time."""
    return 1 + int(log2(1 + waited / state.tuning.stay_seconds))


def room_wanted(job: Job, host: Host, holders: list[Host]) -> Resources | None:
    """With the disk for a copy that has yet to come. None if the host would not do even when empty."""
    needs = job.record.needs
    if not (host.offer and job.could_run_on(host)):
        return None
    if holders and not can_fetch(job, host, holders, host.offer.total.disk):
        return None
    whole = disk_to_restore(job, host, holders)
    if max(whole, job.run.least_disk) > host.offer.total.disk:
        return None
    return room_beside_copy(job, host, holders) if host in holders else replace(needs, disk=whole)


class Reservations:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._hosts: dict[JobId, list[Host]] = {}  # that are kept or being cleared
        self._guests: dict[tuple[JobId, Host], tuple[Resources, float]] = {}  # and until when
        self._cramped: dict[JobId, Host] = {}
        self._suitable: dict[Hashable, _Suitable | None] = {}  # within `afresh`
        self._looks = MOST_LOOKS

    @property
    def slots(self) -> int:
        """That are free, and closed to new jobs."""
        return sum(host.unbooked.slots - host.room_for(None).slots for host in self._all() if host.takes_more)

    @contextmanager
    def afresh(self) -> Iterator[None]:
        """Call `keep` within this, for the most urgent job first."""
        before = {host: (host.reservations, host.cleared_for) for host in self._all()}
        self._hosts = {job: [host] for job, host in self._cramped.items()}
        for host in before:
            host.reservations, host.guests, host.misfits = {}, set(), set()
        try:
            yield
        finally:
            self._suitable, self._looks = {}, MOST_LOOKS
        wanted = {
            host: job
            for job, hosts in reversed(self._hosts.items())
            for host in hosts
            if job not in host.reservations
        }
        for host in before | self._all():
            reservations, cleared_for = before.get(host, (None, None))
            host.cleared_for = wanted.get(host)
            if host.cleared_for != cleared_for:
                self._state.mark_watchers(host)
            if (host.reservations, host.cleared_for) != (reservations, cleared_for):
                self._state.unpublished[host] = None

    def keep(self, job: Job, waited: float, open_past: float) -> None:
        """The hosts on which it most nearly fits."""
        if self._looks < 0 or not (suitable := self._suitable_for(job, open_past)):
            return
        state, saved = self._state, job.record.checkpoint
        nearest, cleared = suitable
        holders = state.holders(job, saved) if saved else []
        barred = job.record.faults if job.record.faults and state.health.bars_faults(job) else ()
        count = hosts_to_keep(waited, state)
        wants: dict[Host, Resources] = {}
        shortfalls: dict[Host, int] = {}
        seen = []
        while nearest and len(wants) < count:
            self._looks -= 1
            known, place, host = heapq.heappop(nearest)
            if not (host in host.lab.free and _has_place(host, replace(job.record.needs, disk=0))):
                continue
            if (farness := -_nearness(job, host)) > known:
                heapq.heappush(nearest, (farness, place, host))
                continue
            seen.append((farness, place, host))
            if host.name in barred or state.health.avoids(job, host) or job.instance_on(host):
                continue
            wanted = room_wanted(job, host, holders)
            if not (wanted and _has_place(host, wanted)) or is_cramped_by_copy(job, host, holders, state):
                continue
            if (short := self._disk_short(host, wanted)) > 0:
                if not host.reservations:  # or copies would leave for the sake of a job that is far from next
                    shortfalls[host] = short
                continue
            wants[host] = wanted
        for each in seen:
            heapq.heappush(nearest, each)
        best = list(wants)
        self._hosts[job.id] = best[:1] if best and _nearness(job, best[0]) == 1 else best
        for host in self._hosts[job.id]:
            host.reservations[job.id] = wants[host]
            if job.is_new:  # even if it resumes another's snapshot
                host.misfits.add(job.id)
        before = set(job.run.clearing)
        if not best and shortfalls:
            self._hosts[job.id] = self._to_clear(job, waited, shortfalls)
        for host in cleared if job.is_restore and not job.record.faults else ():
            if (rival := state.jobs.get(host.cleared_for or "")) and not rival.is_restore:
                job.run.clearing[host] = -inf  # or that new job would start beside the copies first
                if host not in before:
                    state.mark(job)

    def _suitable_for(self, job: Job, open_past: float) -> _Suitable | None:
        state, spent = self._state, frozenset(self._state.health.spent_labs(job))
        if (key := (job.shape, open_past, spent)) not in self._suitable:
            labs = labs_for(state, job.platform, state.fleet.home_labs)
            free = [host for lab in labs if lab.closes > open_past and lab not in spent for host in lab.free]
            hosts = [host for host in free if job.could_run_on(host)]
            nearest = sorted((-_nearness(job, host), place, host) for place, host in enumerate(hosts))
            cleared = [host for host in hosts if host.cleared_for]
            self._suitable[key] = _Suitable(nearest, cleared) if hosts else None
            self._looks -= len(free) // 4
        return self._suitable[key]

    def _to_clear(self, job: Job, waited: float, shortfalls: dict[Host, int]) -> list[Host]:
        """That costs transfers, and so begins only with the second count. A failed start restarts no wait."""
        now, run = self._state.clock.now, job.run
        run.short_of_disk_since = min(run.short_of_disk_since, now - waited)
        count = hosts_to_keep(now - run.short_of_disk_since, self._state) - 1
        hosts = heapq.nsmallest(count, shortfalls, key=shortfalls.__getitem__)
        before, run.clearing = run.clearing, {host: run.clearing.get(host, now) for host in hosts}
        if job.is_restore and not job.record.faults:  # it starts beside them at once, or a new job would
            run.clearing[nearest := min(shortfalls, key=shortfalls.__getitem__)] = -inf
            if nearest not in before:
                self._state.mark(job)
        return hosts

    def clear_for_snapshot(self, job: JobId, runner: Host | None) -> None:
        """Other jobs' copies are to leave its runner. With None, they may stay again."""
        if runner:
            self._cramped[job] = runner
        else:
            self._cramped.pop(job, None)

    def keep_for_guests(self) -> None:
        state = self._state
        for (job, host), (needs, until) in list(self._guests.items()):
            if until < state.clock.now or job in state.jobs:
                del self._guests[job, host]
            elif host.takes_more and _has_place(host, needs):
                has_disk = self._disk_short(host, needs) <= 0
                if has_disk or not host.reservations:
                    self._hosts.setdefault(job, []).append(host)
                if has_disk:
                    host.reservations[job] = needs
                    host.guests.add(job)

    def expect_guest(self, host: Host, job: JobId, needs: Resources) -> None:
        """Another campus's restore. It lapses unless it is repeated."""
        state = self._state
        state.has_free_slot |= (job, host) not in self._guests
        self._guests[job, host] = (needs, state.clock.now + state.tuning.lease_seconds)

    def dismiss_guest(self, job: JobId) -> None:
        self._guests = {key: each for key, each in self._guests.items() if key[0] != job}
        self.release(job)

    def release(self, job: JobId) -> None:
        for host in self._hosts.pop(job, ()):
            host.reservations.pop(job, None)
            host.misfits.discard(job)
            if host.cleared_for == job:
                host.cleared_for = None
            self._state.host_changed(host)

    def _all(self) -> dict[Host, None]:
        return {host: None for hosts in self._hosts.values() for host in hosts}

    def _running(self, host: Host) -> Iterator[Job]:
        jobs = self._state.jobs
        return (jobs[each] for each, holding in host.holdings.items() if holding.instance and each in jobs)

    def _disk_short(self, host: Host, wanted: Resources) -> int:
        """Once its jobs have ended, beside those that it is kept for already. Others' copies will stay."""
        freed = sum(
            each.record.needs.disk + each.spec.extra_disk + host.holdings[each.id].disk
            for each in self._running(host)
        )
        freed -= sum(each.disk for each in host.reservations.values())
        return wanted.disk - host.unbooked.free.disk - freed


def _nearness(job: Job, host: Host) -> float:
    room, needs = host.room_for(job.id), job.record.needs
    return min(room.slots, room.free.cores / needs.cores, room.free.memory / needs.memory, 1)


def _has_place(host: Host, wanted: Resources) -> bool:
    """When empty, beside the jobs that it is kept for already."""
    assert host.offer is not None
    return left_of(Room(host.offer.slots, host.offer.total), host.reservations.values()).fits(wanted)
