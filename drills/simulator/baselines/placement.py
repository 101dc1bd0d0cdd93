"""Chooses the hosts that run jobs and the peers that keep their copies."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from math import inf
from random import Random

from drills.scenario import Scenario
from drills.simulator.baselines.plans import Plan

DRAWS = 12  # free slots that are compared, to leave a core to spare


@dataclass(slots=True, eq=False)
class Campus:
    name: str
    budget: float  # of the link that all its saves cross, if there is one
    labs: list["Lab"] = field(default_factory=list)
    load: float = 0.0
    lent: int = 0  # slots
    free: int = 0


@dataclass(slots=True, eq=False)
class Lab:
    campus: Campus
    budget: float
    closes: bool
    up: list["Host"] = field(default_factory=list)
    free: list[int] = field(default_factory=list)  # the empty slots of those
    sent: float = 0.0
    received: float = 0.0


@dataclass(slots=True, eq=False)
class Host:
    name: str
    lab: Lab
    slots: range
    is_up: bool = False
    turn: int = 0  # voids what was planned before its last change


class Placement:
    """Load is the sum of jobs' weights over a link's budget."""

    def __init__(self, scenario: Scenario, plan: Plan, chance: Random) -> None:
        self._plan = plan
        self._chance = chance
        self.campuses: dict[str, Campus] = {}
        self.hosts: dict[str, Host] = {}
        self.host_of: list[Host] = []  # by slot
        self._taken: set[int] = set()
        labs: dict[str, tuple[Lab, int]] = {}
        for entry in scenario.campuses:
            budgets = {"server": plan.server_rate, "any peers": entry.uplink * entry.share}
            campus = self.campuses[entry.name] = Campus(entry.name, budgets.get(plan.keeper, inf))
            for lab in entry.labs:
                campus.labs.append(Lab(campus, lab.link * entry.share, lab.closes is not None))
                labs[lab.name] = (campus.labs[-1], lab.slots)
        self.labs = [lab for lab, _ in labs.values()]
        for node in scenario.nodes():
            if node.lab:
                (home, slots), first = labs[node.lab], len(self.host_of)
                host = self.hosts[node.name] = Host(node.name, home, range(first, first + slots))
                self.host_of += [host] * slots

    def switch(self, host: Host, *, on: bool) -> None:
        if host.is_up == on:
            return
        host.is_up, lab = on, host.lab
        (lab.up.append if on else lab.up.remove)(host)
        lab.campus.lent += len(host.slots) if on else -len(host.slots)
        for slot in host.slots:
            if slot not in self._taken:
                self._list(slot, free=on)

    def take(self, slot: int, weight: float) -> None:
        self._taken.add(slot)
        self._list(slot, free=False)
        self._weigh(slot, weight)

    def release(self, slot: int, weight: float) -> None:
        self._taken.remove(slot)
        if self.host_of[slot].is_up:
            self._list(slot, free=True)
        self._weigh(slot, -weight)

    def slot_on(self, host: Host) -> int | None:
        return next((slot for slot in host.slots if host.is_up and slot not in self._taken), None)

    def slot_in(self, labs: Sequence[Lab], weight: float) -> int | None:
        def load(lab: Lab) -> tuple[bool, bool, float, float]:
            own, campus = (lab.sent + weight) / lab.budget, lab.campus
            crowded = campus.free < self._plan.headroom * campus.lent
            return lab.closes, crowded, max(own, (campus.load + weight) / campus.budget), own

        labs = [lab for lab in labs if lab.free]
        if not labs:
            return None
        if self._plan.placement == "load":
            return self._least_busy(min(labs, key=load).free)
        return self._chance.choice(self._chance.choices(labs, [len(lab.free) for lab in labs])[0].free)

    def peer_for(self, runner: Host, other: Host | None, weight: float, *, roommate: bool) -> Host | None:
        """In a lab of its own if there is one, and idle if possible, so that the job can restart there."""
        anywhere = self._plan.keeper == "any peers"
        labs = [lab for lab in (self.labs if anywhere else runner.lab.campus.labs) if lab.up]
        away = [] if roommate else [lab for lab in labs if lab is not runner.lab]
        labs = [lab for lab in away if other is None or lab is not other.lab] or away or [runner.lab]
        if self._plan.placement == "load" and not anywhere:
            lab = min(labs, key=lambda lab: (lab.closes, (lab.received + weight) / lab.budget))
        else:
            (lab,) = self._chance.choices(labs, [len(lab.up) or 1 for lab in labs])
        if free := [slot for slot in lab.free if self.host_of[slot] not in (runner, other)]:
            return self.host_of[self._least_busy(free)]
        hosts = [host for host in lab.up if host is not runner and host is not other]
        return self._chance.choice(hosts) if hosts else None

    def _least_busy(self, free: list[int]) -> int:
        return min(self._chance.choices(free, k=DRAWS), key=self._jobs_beside)

    def _jobs_beside(self, slot: int) -> int:
        return sum(each in self._taken for each in self.host_of[slot].slots)

    def _list(self, slot: int, *, free: bool) -> None:
        lab = self.host_of[slot].lab
        (lab.free.append if free else lab.free.remove)(slot)
        lab.campus.free += 1 if free else -1

    def _weigh(self, slot: int, weight: float) -> None:
        lab = self.host_of[slot].lab
        lab.sent += weight
        lab.campus.load += weight
