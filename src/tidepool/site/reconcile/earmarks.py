"""Keeps free slots for waiting jobs that cannot take them yet, most often because they need several.

Only hosts that suit such a job are kept, so the others stay open to new jobs (rule 13).
"""

import heapq
from collections.abc import Iterator
from contextlib import contextmanager
from math import log2

from tidepool.model.fleet import Room
from tidepool.site.fleet import Host, left_of
from tidepool.site.job import Job
from tidepool.site.services.placement import can_fetch, disk_shared_with_copy
from tidepool.site.state import CampusState


class Earmarks:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._hosts: dict[Job, list[Host]] = {}

    @property
    def slots(self) -> int:
        """That are free, and closed to new jobs."""
        return sum(host.unbooked.slots - host.room_for(None).slots for host in self._all() if host.takes_more)

    @contextmanager
    def afresh(self) -> Iterator[None]:
        """Call `keep` within this, for the most urgent job first."""
        before = {host: host.earmarks for host in self._all()}
        self._hosts = {}
        for host in before:
            host.earmarks = {}
        yield
        for host in before | self._all():
            if host.earmarks != before.get(host):
                self._state.unpublished[host] = None

    def keep(self, job: Job, waited: float, open_past: float) -> None:
        """The hosts on which it most nearly fits. Jobs there may run for days, so more are kept in time."""
        state, needs, saved = self._state, job.record.needs, job.record.checkpoint
        free = (host for lab in state.fleet.home_labs if lab.closes > open_past for host in lab.free)
        suitable = [host for host in free if host.could_run(job.spec, needs)]
        if not suitable:
            return
        holders = state.holders(job, saved) if saved else []
        failed = state.health.failed_on(job)

        def nearness(host: Host) -> float:
            room = host.room_for(job.id)
            return min(room.slots, room.free.cores / needs.cores, room.free.memory / needs.memory, 1)

        able = [host for host in suitable if host not in failed and self._will_fit(job, host, holders)]
        best = heapq.nlargest(1 + int(log2(1 + waited / state.tuning.stay_seconds)), able, key=nearness)
        self._hosts[job] = best[:1] if best and nearness(best[0]) == 1 else best
        for host in self._hosts[job]:
            host.earmarks[job.id] = needs

    def release(self, job: Job) -> None:
        for host in self._hosts.pop(job, ()):
            del host.earmarks[job.id]
            self._state.host_changed(host)

    def _all(self) -> dict[Host, None]:
        return {host: None for hosts in self._hosts.values() for host in hosts}

    def _will_fit(self, job: Job, host: Host, holders: list[Host]) -> bool:
        """Once its jobs have ended, beside those that it is kept for already. Its copies will stay."""
        jobs, needs = self._state.jobs, job.record.needs
        ahead = list(host.earmarks.values())
        assert host.offer is not None
        empty = Room(host.offer.slots, host.offer.total)
        if job.instance_on(host) or not left_of(empty, ahead).fits(needs):
            return False
        running = (jobs[each] for each, holding in host.holdings.items() if holding.instance and each in jobs)
        freed = sum(each.record.needs.disk for each in running) - sum(each.disk for each in ahead)
        has_disk = needs.disk - disk_shared_with_copy(job, host, holders) <= host.unbooked.free.disk + freed
        return has_disk and can_fetch(job, host, holders, freed)
