"""Runs a scenario under a baseline. Faults and jobs keep their exact times; bytes move a step at a time."""

from random import Random

import numpy as np
from msgspec.structs import replace

from drills.scenario import ON_NETWORK, Action, Firewalls, Scenario
from drills.simulator.accounts import Account, Part
from drills.simulator.baselines.network import FETCH_LANE
from drills.simulator.baselines.placement import Host
from drills.simulator.baselines.plans import Plan
from drills.simulator.baselines.scheduler import Job, Scheduler
from drills.simulator.clock import Clock
from drills.simulator.costs import Costs
from drills.simulator.faults import RESET_SECONDS, STAYS_ON, refuse_unknown
from drills.simulator.lending import Lending
from drills.simulator.wires import Wires
from drills.trace import Arrivals, Outage, Outages, outages, timeline
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import BUSY_BEAT_SECONDS, SILENCE_SECONDS
from tidepool.policy.liveness import CHECK_SECONDS

SUBMIT_SECONDS = 10.0
PLAN_SECONDS = 120.0
CHARGE_SECONDS = 30.0
KNOWN_AT_ONCE = frozenset({Action.KILL, Action.WIPE, Action.RECLAIM, Action.SHUT_DOWN})


class BaselinePool:
    scheduler_class = Scheduler

    def __init__(self, scenario: Scenario, seed: int, plan: Plan, costs: Costs, begin: float = 0.0) -> None:
        self.wires = Wires(scenario)
        self._scenario = scenario
        self._plan = plan
        self._costs = costs
        self._clock = Clock(begin)
        self._chance = Random(seed)
        self._arrivals = Arrivals(scenario, seed, begin)
        has_walls = scenario.firewalls != Firewalls() and "peers" in plan.keeper  # any host can dial a server
        if has_walls or any(each.action in ON_NETWORK for each in scenario.faults):
            raise TidepoolError(Code.INVALID, "The baselines know no firewalls, relays or slow hosts.")
        plan = replace(plan, server_rate=plan.server_rate * scenario.server_share)
        self._outages = Outages()
        self._scheduler = self.scheduler_class(scenario, plan, costs, self._clock, self.wires, self._chance)
        self.accounts = self._scheduler.accounts
        self._lending = Lending(scenario, self.accounts)
        self._hosts = self._scheduler.placement.hosts
        self._powered_off: set[Host] = set()
        self._erased = {node.name for node in scenario.nodes() if node.lab in scenario.erased}
        self._plan_at = self._charged_at = begin
        for host in self._hosts.values():
            self._scheduler.switch(host, on=True)
        faults = outages(scenario, seed)
        refuse_unknown(scenario, faults)
        for at, begins, outage in timeline(faults, begin):
            if not outage.nodes:
                raise TidepoolError(Code.INVALID, f"The baselines know no fault of {outage.cause}.")
            if outage.action is not Action.CUT_OFF:  # a baseline is favoured to need no other campus
                self._clock.at(at, self._begin if begins else self._end, outage)
        self._clock.at(0.0, self._submit)
        if scenario.load.backlog:
            self._clock.at(scenario.duration, self._scheduler.withdraw_queue)

    @property
    def unfinished(self) -> int:
        return len(self.accounts.jobs) - self._scheduler.finished

    def run(self, until: float) -> None:
        while (start := self._clock.now) < until:
            self._step(start, min(start + self._plan.step, until))
        self._scheduler.book(until)
        self._lending.book(until)
        self._scheduler.network.write_meters()
        self.accounts.write(until, self._scheduler.slots.written[:-1])

    def close(self) -> None:
        self._scheduler.book_waiting(self._clock.now)

    def _step(self, start: float, end: float) -> None:
        scheduler, slots = self._scheduler, self._scheduler.slots
        for slot in np.flatnonzero(slots.ends <= end).tolist():
            job = scheduler.seated[slot]
            self._clock.at(float(slots.ends[slot]), scheduler.finish, job, job.turn)
        self._clock.run(end, scheduler.dispatch)
        self._sample(start, end - start)
        if self._plan.keeper == "nobody":
            return
        if start >= self._plan_at:
            self._plan_at = start + PLAN_SECONDS
            slots.plan_intervals()
        self.accounts.saves += slots.begin_saves(start, end)
        if end >= self._charged_at + CHARGE_SECONDS:
            slots.take_cpu(end, end - self._charged_at)
            self._charged_at = end
        for part, seconds in slots.lost.items():
            self.accounts.lose(part, seconds, start)
            slots.lost[part] = 0.0
        ended, lanes, times = scheduler.network.advance(start, end)
        fetches = lanes == FETCH_LANE
        slots.land(ended[~fetches], lanes[~fetches])
        for slot, at in zip(ended[fetches].tolist(), times[fetches].tolist(), strict=True):
            scheduler.fetched(scheduler.seated[slot], at)

    def _sample(self, now: float, seconds: float) -> None:
        hour = self.accounts.hour(now)
        hour.job_seconds += (self.unfinished - len(self._scheduler.queue)) * seconds
        for name, campus in self._scheduler.placement.campuses.items():
            hour.busy[name] = hour.busy.get(name, 0.0) + (campus.lent - campus.free) * seconds

    def _submit(self) -> None:
        now = self._clock.now
        if now < self._scenario.duration:
            for batch in self._arrivals.due(now, self.unfinished):
                for task in batch.tasks:
                    self._scheduler.submit(Account(batch, task, now))
        self._clock.after(SUBMIT_SECONDS, self._submit)

    def _begin(self, outage: Outage) -> None:
        self._outages.begin(outage, outage.nodes)
        self._apply(outage)

    def _end(self, outage: Outage) -> None:
        self._outages.end(outage)
        self._apply(outage)

    def _apply(self, outage: Outage) -> None:
        for name in filter(self._hosts.__contains__, outage.nodes):  # its servers never fail
            host, actions = self._hosts[name], self._outages.actions(name)
            self._lending.note(name, self._clock.now, absent=bool(actions))
            if actions - {Action.PAUSE}:
                self._powered_off.add(host)
                self._stop(host, outage.cause, reset=bool(actions & KNOWN_AT_ONCE))
                if Action.WIPE in actions or (name in self._erased and actions - STAYS_ON):
                    self._scheduler.wipe(host)
            elif actions:
                self._stop(host, "pause", reset=False)
            else:
                host.turn += 1
                delay = self._costs.agent_start if host in self._powered_off else 0.0
                self._clock.after(delay, self._come_back, host, host.turn)

    def _stop(self, host: Host, cause: str, *, reset: bool) -> None:
        host.turn += 1
        self._scheduler.switch(host, on=False)
        for job in self._jobs_on(host):
            self._scheduler.interrupt(job, cause)
        silence = self._chance.uniform(0, BUSY_BEAT_SECONDS) + self._chance.uniform(0, CHECK_SECONDS)
        delay = RESET_SECONDS if reset else silence + SILENCE_SECONDS + self._plan.patience
        self._clock.after(delay, self._notice, host, host.turn)
        # A trial on a host that was only paused would be thrown away. Its cost is left out, as a favour.
        if self._plan.trials and cause != "pause" and not reset:
            self._clock.after(silence + SILENCE_SECONDS, self._give_up, host, host.turn)

    def _give_up(self, host: Host, turn: int) -> None:
        for job in self._jobs_on(host) if turn == host.turn else ():
            self._scheduler.give_up(job)

    def _notice(self, host: Host, turn: int) -> None:
        if turn == host.turn:
            self._give_up(host, turn)
            self._scheduler.forget(host)

    def _come_back(self, host: Host, turn: int) -> None:
        if turn != host.turn or host.is_up:
            return
        self._powered_off.discard(host)
        self._scheduler.switch(host, on=True)
        for job in self._jobs_on(host):
            (self._scheduler.wake if job.doing is Part.HOST_PAUSED else self._scheduler.give_up)(job)

    def _jobs_on(self, host: Host) -> list[Job]:
        return [self._scheduler.seated[slot] for slot in host.slots if slot in self._scheduler.seated]
