"""Follows hosts as they come, report and go, and marks the jobs that this bears on."""

from math import inf

from msgspec.structs import replace

from tidepool.model.fleet import ALLOW_UNSAFE, HostInfo, HostState
from tidepool.model.host_messages import Hello, Holding, Vitals
from tidepool.model.ids import Address, JobId
from tidepool.model.job import Cause
from tidepool.model.reasons import HostReason
from tidepool.site.fleet import NO_ROOM, Host
from tidepool.site.job import RunPhase
from tidepool.site.services.pacing import Pacer
from tidepool.site.state import CampusState

LONGEST_RETURN_SECONDS = 1200.0
_WAITS = (RunPhase.WAITING, RunPhase.RESCUING)


class Membership:
    def __init__(self, state: CampusState, pacer: Pacer, unsafe_hosts: bool) -> None:
        self._unsafe_hosts = unsafe_hosts
        self._pacer = pacer
        self._state = state
        self._vitals: dict[Host, Vitals] = {}
        self._undialable: set[Host] = set()
        self._published: dict[Host, HostInfo] = {}  # as the leader has them

    def changed_lines(self, hosts: list[Host]) -> tuple[HostInfo, ...]:
        """For the leader, which keeps an offer until it is sent another."""
        lines = []
        for host in hosts:
            line, old = host.info, self._published.get(host)
            if line != old:
                self._published[host] = line
                lines.append(replace(line, offer=None) if old and old.offer == line.offer else line)
        return tuple(lines)

    def read_directory(self, info: HostInfo) -> None:
        state = self._state
        is_new = info.name not in state.fleet.hosts
        host = state.fleet.enrol(info)
        if is_new:
            host.since = state.clock.now
            state.fleet.take_offer(host, info.offer)
        if is_new or not host.local:
            self._note_leaving(host, info.back_in > 0, info.back_in)
        if info.enrolment > host.enrolment:
            host.enrolment = info.enrolment
            if host.is_revoked:  # which nothing else undoes
                host.state = HostState.AWAY
                self.died(host)
        if host.local:
            self._published.pop(host, None)
            if info.state is HostState.REVOKED:
                self._set_state(host, info.state, info.reason)
                self.forget_holdings(host)
            elif not is_new or info.state is not HostState.AWAY:
                state.unpublished[host] = None
            return
        if info.run != host.run or (info.state.in_touch and not host.in_touch):
            self.forget_holdings(host)
        host.run, host.address, host.room = info.run, info.address, info.room or NO_ROOM
        host.own_address = info.own_address
        if info.offer:
            state.fleet.take_offer(host, info.offer)
        if (host.ready_for, host.cleared_for) != (info.ready_for, info.cleared_for):
            host.ready_for, host.cleared_for = info.ready_for, info.cleared_for
            state.mark_watchers(host)
        host.dead = info.state is HostState.AWAY
        self._set_state(host, info.state, info.reason, info.reason_code)

    def joined(self, host: Host, hello: Hello, address: Address) -> None:
        state = self._state
        if host.state is not HostState.READY:
            state.detector.host_arrived()
        self.forget_holdings(host)
        if hello.run != host.run:
            host.rival_copies.clear()
        host.run, host.dead = hello.run, False
        state.fleet.take_offer(host, hello.offer)
        host.address = None if host in self._undialable else address
        host.own_address, host.cards = hello.own_address, hello.cards
        self._vitals[host] = hello.vitals
        self._published.pop(host, None)  # a ledger in doubt counts the hosts that it has heard of since
        self.heard_again(host)

    def heard_again(self, host: Host) -> None:
        state = self._state
        if state.detector.host_spoke():
            state.dirty.update(dict.fromkeys(state.jobs.values()))
        elif host.state is HostState.SILENT and not state.detector.is_in_grace():
            state.speeds.came_back(host)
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
            self._state.mark_watchers(host)

    def vitals(self, host: Host, vitals: Vitals) -> None:
        if vitals.sequence > self._vitals[host].sequence:
            self._vitals[host] = vitals
            self._review(host)

    def fell_silent(self, host: Host, last_heard: float) -> None:
        state = self._state
        if not host.in_touch:
            return
        self._set_state(host, HostState.SILENT, "")
        host.since = last_heard
        state.detector.host_fell_silent(host)

    def died(self, host: Host) -> None:
        host.dead = True
        self._set_state(host, HostState.AWAY, "")
        self._state.mark_watchers(host)

    def holding(self, host: Host, holding: Holding) -> bool:
        """Take in a report, unless a later one is known."""
        state, known = self._state, host.holdings.get(holding.job)
        if holding.run != host.run or (known and known.sequence > holding.sequence):
            return False
        host.holdings[holding.job] = holding
        state.present.setdefault(holding.job, {})[host] = None
        instance, before = holding.instance, known.instance if known else None
        fresh_end = instance and instance.ending and not (before and before.ending)
        if fresh_end and instance and instance.ending and instance.ending.outcome.cause is Cause.HOST_FAULT:
            state.health.host_admitted_fault(host, instance.ending.outcome.detail)
        if fresh_end and instance and host.state is HostState.RECLAIMED and not host.is_leaving:
            self._pacer.reclaim_ended(state.jobs.get(holding.job), instance)
        return True

    def forget_holding(self, host: Host, job: JobId) -> None:
        if host.holdings.pop(job, None):
            present = self._state.present[job]
            del present[host]
            if not present:
                del self._state.present[job]

    def forget_holdings(self, host: Host) -> None:
        for job in list(host.holdings):
            self.forget_holding(host, job)
        self._state.mark_watchers(host)

    def review_quarantines(self) -> None:
        for host in self._state.health.take_changed():
            if host.in_touch:
                self._review(host)

    def lose_other_campuses(self) -> None:
        """Orders for their hosts cross the broker."""
        for host in self._state.fleet.hosts.values():
            if host.in_touch and not host.local:
                self._set_state(host, HostState.SILENT, "")
        self.review_cut_off_hosts()

    def review_cut_off_hosts(self) -> None:
        """A host is not at fault for lacking brokers while its controller does too."""
        for host, vitals in self._vitals.items():
            if host.in_touch and vitals.is_cut_off:
                self._review(host)

    def review_unsafe_hosts(self) -> None:
        for host in self._vitals:
            if host.in_touch and host.offer and host.offer.unsafe:
                self._review(host)

    def _why_unsafe(self, host: Host) -> str:
        """Empty if it is safe, or the administrator allows it."""
        if not (host.offer and host.offer.unsafe):
            return ""
        plans = self._state.fleet.plans
        is_planned = plans.campus(host.lab.campus).unsafe_hosts or plans.lab(host.lab.name).unsafe_hosts
        return "" if is_planned or self._unsafe_hosts else host.offer.unsafe

    def _review(self, host: Host) -> None:
        vitals = self._vitals[host]
        host.room, host.unused_memory, host.core_share = vitals.room, vitals.unused_memory, vitals.core_share
        host.writes_left = inf if vitals.writes_left is None else vitals.writes_left
        host.damaged, host.damage, host.written = vitals.damaged, vitals.damage[:200], vitals.written
        host.errors = vitals.errors
        host.is_erased_now = vitals.reboots and (host.lab.is_erased or not host.keeps_copies)
        self._note_leaving(host, vitals.is_leaving, 0.0 if host.is_erased_now else vitals.back_in)
        host.unfit_since = inf if vitals.fit else min(host.unfit_since, self._state.clock.now)
        code = vitals.reason_code
        if not vitals.fit:
            self._set_state(host, HostState.BENCHED, vitals.reason, code)
        elif not vitals.lending:
            self._set_state(host, HostState.RECLAIMED, vitals.reason, code)
        elif unsafe := self._why_unsafe(host):
            self._set_state(host, HostState.BENCHED, f"{unsafe} {ALLOW_UNSAFE}")
        elif vitals.is_cut_off and not self._state.is_alone:
            code = HostReason.REACHES_NO_BROKER
            self._set_state(host, HostState.BENCHED, code.words, code)
        elif benched := self._state.health.quarantine_reason(host):
            self._set_state(host, HostState.BENCHED, *benched)
        else:
            self._set_state(host, HostState.READY, "")

    def _note_leaving(self, host: Host, is_leaving: bool, back_in: float) -> None:
        back_in = min(back_in, LONGEST_RETURN_SECONDS) if back_in > 0 else 0.0
        if (is_leaving, back_in) != (host.is_leaving, host.back_in):
            host.leaves_since, host.back_in = self._state.clock.now if is_leaving else inf, back_in
            self._state.detector.note_plans_of(host)
            self._state.mark_watchers(host)

    def _set_state(self, host: Host, new: HostState, reason: str, code: str = "") -> None:
        state = self._state
        if host.state is HostState.REVOKED:
            return
        vitals = self._vitals.get(host) if host.local and new.in_touch else None  # it shows only one reason
        is_cut_off = vitals.is_cut_off if vitals else code == HostReason.REACHES_NO_BROKER
        is_cut_off &= not state.is_alone
        if new is not host.state or is_cut_off != (host.cut_off_since < inf):
            state.mark_watchers(host)
        if new.in_touch != host.in_touch:
            self._count(host, new.in_touch)
        if new.is_lent != host.state.is_lent:
            self._pacer.lending_changed(host, new, was_stopped=code == HostReason.SHUTTING_DOWN)
        host.cut_off_since = min(host.cut_off_since, state.clock.now) if is_cut_off else inf
        host.state, host.reason, host.reason_code = new, reason, code
        state.host_changed(host)

    def _count(self, host: Host, in_touch: bool) -> None:
        state = self._state
        host.in_touch, host.since = in_touch, state.clock.now
        host.lab.in_touch += 1 if in_touch else -1
        for each in host.lab.hosts if host.local and not host.lab.in_touch else ():
            # Its jobs may now share cores.
            state.dirty.update((job, None) for job in state.watchers.get(each, ()) if job.run.phase in _WAITS)
