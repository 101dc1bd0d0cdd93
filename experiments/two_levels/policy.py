"""A plain policy like Tidepool's, with or without a second level, on the baselines' flow model.

Far: deltas relayed through two holders in other labs, as one flow, and saved when both have them.
Near: deltas to a peer in the runner's lab. After a loss, that copy goes to the holders first.
"""

from math import inf

import numpy as np

from drills.simulator.accounts import Part
from drills.simulator.baselines.network import FETCH_LANE, NO_WIRE, ROUTE_LENGTH
from drills.simulator.baselines.plans import Plan
from drills.simulator.baselines.pool import BaselinePool
from drills.simulator.baselines.scheduler import Scheduler
from drills.simulator.baselines.slots import NO_COPY, Slots

FAR, NEAR = 0, 1  # lanes
HOLDERS = (FAR, 2)  # keys of a job's keepers; the second holder shares the first one's lane


class Levels(Plan, frozen=True):
    near_seconds: float = 0.0  # 0 for one level


class LevelSlots(Slots):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._near_due = np.full(len(self.ends), inf)
        self._in_flight = np.zeros_like(self.held)

    def go(self, slot, work, now):
        super().go(slot, work, now)
        if self._plan.near_seconds:
            self._near_due[slot] = now + self._chance.random() * self._plan.near_seconds

    def halt(self, slot, now):
        self._near_due[slot] = inf
        return super().halt(slot, now)

    def begin_saves(self, start, end):
        """The near peer is sent every capture that it has time for, the far ones too."""
        network = self._network
        idle = (network.left[:, :FETCH_LANE] == 0) & self._keeps
        # A far save that is nearly due shares the near one's pause.
        soon = idle[:, NEAR] & (self._near_due < end) & (self._due < end + self._plan.near_seconds / 2)
        self._due[soon] = np.minimum(self._due[soon], self._near_due[soon])
        far = self._admitted(np.flatnonzero((self._due < end) & idle[:, FAR]))
        due = np.where(idle[:, NEAR], self._near_due, inf)
        due[far] = self._due[far]
        slots = np.flatnonzero(due < end)
        at = np.maximum(due[slots], self._since[slots]).clip(min=start)
        _, sealed_at = self._capture(slots, at)
        to_far, to_near = np.isin(slots, far), idle[slots, NEAR]
        for lane, chosen in ((FAR, to_far), (NEAR, to_near)):
            sending, work = slots[chosen], self.captured[slots[chosen]]
            network.left[sending, lane] = self._changed(sending, self.held[sending, lane], work)
            network.begins[sending, lane], self._in_flight[sending, lane] = sealed_at[chosen], work
        self._due[slots[to_far]] = at[to_far] + self._interval(slots[to_far])
        self._near_due[slots[to_near]] = at[to_near] + self._plan.near_seconds
        return len(slots)

    def land(self, slots, lanes):
        self.held[slots, lanes] = self._in_flight[slots, lanes]

    def _sizes(self, slots, changed):
        """Only far saves queue for a link."""
        work = self._length[slots] - (self.ends[slots] - self._due[slots])
        return self._changed(slots, self.held[slots, FAR], np.maximum(work, self.captured[slots]))[:, None]


class LevelScheduler(Scheduler):
    slots_class = LevelSlots

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._near_copies = {}  # by job: the peer, and the work that it holds

    def _find_keepers(self, job):
        self._short_of_keepers.pop(job, None)
        hosts, runner = self.placement.hosts, self.placement.host_of[job.slot]
        had_holders = all(key in job.keepers for key in HOLDERS)
        for key in (*HOLDERS, NEAR) if self._plan.near_seconds else HOLDERS:
            if key in job.keepers:
                continue
            other = next((hosts[job.keepers[each]] for each in HOLDERS if each in job.keepers), None)
            peer = self.placement.peer_for(runner, other, job.weight, roommate=key == NEAR)
            if peer is None:
                self._short_of_keepers[job] = None
                return
            job.keepers[key] = peer.name
            self._relying_on[peer.name][job] = None
            self._weigh_keeper(job, peer.name, job.weight)
            if key == NEAR:
                self.slots.keep_at(job.slot, NEAR, runner.name, peer.name, NO_COPY)
            elif not had_holders and all(each in job.keepers for each in HOLDERS):
                first, second = (job.keepers[each] for each in HOLDERS)
                self.slots.keep_at(job.slot, FAR, runner.name, first, NO_COPY)
                self._relay(job.slot, FAR, runner.name, first, second)

    def _drop_keeper(self, job, key):
        lane = NEAR if key == NEAR else FAR
        if (held := float(self.slots.held[job.slot, lane])) != NO_COPY:
            if lane == NEAR:
                self._near_copies[job] = (job.keepers[NEAR], held)
            else:
                job.copies |= {job.keepers[each]: held for each in HOLDERS}
        keeper = job.keepers.pop(key)
        self._relying_on[keeper].pop(job, None)
        self._weigh_keeper(job, keeper, -job.weight)
        self.slots.drop_keeper(job.slot, lane)

    def _restore(self, job):
        """From the near copy, if that is ahead by more than it takes to send."""
        hosts, placement = self.placement.hosts, self.placement
        name, work = self._near_copies.get(job, (None, 0.0))
        holders = {at: held for at, held in job.copies.items() if hosts[at].is_up and at != name}
        saved = max(holders.values(), default=0.0)
        current = [at for at, held in holders.items() if held == saved]
        standby = next((at for at in current if placement.slot_on(hosts[at], job.needs) is not None), None)
        size = job.account.batch.delta(max(0.0, work - saved)) if standby else job.account.task.state
        if not name or not hosts[name].is_up or work - saved <= size / self.network.budgets[-1]:
            return super()._restore(job)
        if not standby:
            return self._fetch(job, name, work)
        self._seat(job, placement.slot_on(hosts[standby], job.needs), work)
        self._enter(job, Part.FETCHING, self._clock.now)
        job.source = name
        self._relying_on[name][job] = None
        self._relay(
            job.slot, FETCH_LANE, name, standby, next((at for at in current if at != standby), standby)
        )
        self.network.left[job.slot, FETCH_LANE] = max(size, 1.0)
        self.network.begins[job.slot, FETCH_LANE] = self._clock.now
        return True

    def fetched(self, job, at):
        if job.doing is Part.FETCHING:
            job.copies[job.source] = job.account.kept
        super().fetched(job, at)

    def _seat(self, job, slot, origin):
        if self._near_copies.get(job, (None, 0.0))[1] > origin:
            del self._near_copies[job]
        super()._seat(job, slot, origin)

    def _relay(self, slot, lane, source, first, second):
        """Both hops' lab links, and the first hop's own. On one campus, these fit a route."""
        network = self.network
        network.connect(slot, lane, first, second)
        onward = [wire for wire in network.routes[slot, lane] if NO_WIRE < wire < network.shared]
        network.connect(slot, lane, source, first)
        wires = [wire for wire in network.routes[slot, lane] if wire != NO_WIRE] + onward
        network.routes[slot, lane] = wires + [NO_WIRE] * (ROUTE_LENGTH - len(wires))


class LevelPool(BaselinePool):
    scheduler_class = LevelScheduler
