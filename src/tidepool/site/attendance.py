"""Follows hosts as they come, report and go, and stirs the jobs that this bears on."""

from math import inf

from tidepool.model.fleet import HostInfo, HostState
from tidepool.model.host_messages import Hello, Holding, Vitals
from tidepool.model.ids import Address, JobId
from tidepool.model.job import Cause
from tidepool.site.desk import Desk
from tidepool.site.fleet import NO_ROOM, Host

CANNOT_BE_DIALLED = (
    "Peers cannot dial it, so it runs jobs but holds no copies. Open its port in the firewall."
)
CUT_OFF_SHARE = 0.1  # of a campus's hosts: with no more than this in touch, the fault may lie on our side


class Attendance:
    def __init__(self, desk: Desk) -> None:
        self._desk = desk
        self._vitals: dict[Host, Vitals] = {}
        self._undialable: set[Host] = set()

    def doubt(self) -> None:
        desk = self._desk
        desk.doubts.begin(desk.now, has_hosts=any(lab.in_touch for lab in desk.fleet.home_labs))

    def read_directory(self, info: HostInfo) -> None:
        desk = self._desk
        is_new = info.name not in desk.fleet.hosts
        host = desk.fleet.enrol(info)
        if is_new:
            host.since = desk.now
            desk.fleet.take_offer(host, info.offer)
        if host.local:
            if info.state is HostState.REVOKED:
                self._set_state(host, info.state, info.reason)
                self.forget_holdings(host)
            elif not is_new or info.state is not HostState.AWAY:
                desk.unpublished[host] = None
            return
        if info.run != host.run or (info.state.in_touch and not host.in_touch):
            self.forget_holdings(host)
        host.run, host.address, host.room = info.run, info.address, info.room or NO_ROOM
        desk.fleet.take_offer(host, info.offer)
        host.dead = info.state is HostState.AWAY
        self._set_state(host, info.state, info.reason)

    def joined(self, host: Host, hello: Hello, address: Address) -> None:
        desk = self._desk
        if host.state is not HostState.READY:
            desk.doubts.host_arrived(desk.now)
        self.forget_holdings(host)
        if hello.run != host.run:
            host.rival_copies.clear()
        host.run, host.dead = hello.run, False
        desk.fleet.take_offer(host, hello.offer)
        host.address = None if host in self._undialable else address
        host.can_stock = hello.can_stock
        self._vitals[host] = hello.vitals
        self.heard_again(host)

    def heard_again(self, host: Host) -> None:
        desk = self._desk
        if desk.doubts.host_spoke(desk.now):
            desk.stirred.update(dict.fromkeys(desk.jobs.values()))
        self._review(host)

    def probed(self, host: Host, address: Address | None) -> None:
        if address == host.address:
            return
        host.address = address
        if address:
            self._undialable.discard(host)
        else:
            self._undialable.add(host)
        if host.in_touch:
            self._review(host)
            self._desk.stir_watchers(host)

    def vitals(self, host: Host, vitals: Vitals) -> None:
        if vitals.sequence > self._vitals[host].sequence:
            self._vitals[host] = vitals
            self._review(host)

    def fell_silent(self, host: Host, last_heard: float) -> None:
        desk = self._desk
        if not host.in_touch:
            return
        self._set_state(host, HostState.SILENT, "")
        host.since, host.lab.silenced_at = last_heard, desk.now
        some_remain = any(lab.in_touch > CUT_OFF_SHARE * len(lab.hosts) for lab in desk.fleet.home_labs)
        desk.doubts.host_fell_silent(desk.now, with_nearly_all=not some_remain)

    def died(self, host: Host) -> None:
        host.dead = True
        self._set_state(host, HostState.AWAY, "")
        self._desk.stir_watchers(host)

    def holding(self, host: Host, holding: Holding) -> bool:
        """Take in a report, unless a later one is known."""
        desk, known = self._desk, host.holdings.get(holding.job)
        if holding.run != host.run or (known and known.sequence > holding.sequence):
            return False
        host.holdings[holding.job] = holding
        desk.present.setdefault(holding.job, {})[host] = None
        instance, before = holding.instance, known.instance if known else None
        fresh_end = instance and instance.ending and not (before and before.ending)
        if fresh_end and instance and instance.ending and instance.ending.outcome.cause is Cause.HOST_FAULT:
            desk.health.host_admitted_fault(host, instance.ending.outcome.detail, desk.now)
        return True

    def forget_holding(self, host: Host, job: JobId) -> None:
        if host.holdings.pop(job, None):
            present = self._desk.present[job]
            del present[host]
            if not present:
                del self._desk.present[job]

    def forget_holdings(self, host: Host) -> None:
        for job in list(host.holdings):
            self.forget_holding(host, job)
        self._desk.stir_watchers(host)

    def review_quarantines(self) -> None:
        for host in self._desk.health.take_changed():
            if host.in_touch:
                self._review(host)

    def _review(self, host: Host) -> None:
        vitals = self._vitals[host]
        host.room = vitals.room
        host.writes_left = inf if vitals.writes_left is None else vitals.writes_left
        host.damaged, host.damage = vitals.damaged, vitals.damage[:200]
        if not vitals.fit:
            self._set_state(host, HostState.BENCHED, vitals.reason)
        elif not vitals.lending:
            self._set_state(host, HostState.RECLAIMED, vitals.reason)
        elif benched := self._desk.health.quarantine_reason(host):
            self._set_state(host, HostState.BENCHED, benched)
        else:
            self._set_state(host, HostState.READY, "" if host.address else CANNOT_BE_DIALLED)

    def _set_state(self, host: Host, state: HostState, reason: str) -> None:
        desk = self._desk
        if host.state is HostState.REVOKED:
            return
        if state is not host.state:
            desk.stir_watchers(host)
        if state.in_touch != host.in_touch:
            self._count(host, state.in_touch)
        host.state, host.reason = state, reason
        desk.host_changed(host)

    def _count(self, host: Host, in_touch: bool) -> None:
        desk = self._desk
        host.in_touch, host.since = in_touch, desk.now
        host.lab.in_touch += 1 if in_touch else -1
        if in_touch:
            desk.reliability.arrived(host.name, desk.now)
            return
        desk.reliability.left(host.name, desk.now, its_own_doing=not desk.unsettled)
        if not desk.unsettled:
            desk.rushes.lost_host(len(desk.fleet.hosts), desk.now)
            desk.timetable.lost_host(host.lab.name, host.lab.in_touch, desk.now + desk.wall_offset)
