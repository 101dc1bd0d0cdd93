"""Chooses the hosts that run jobs and the peers that keep their copies."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from math import inf
from random import Random

from drills.scenario import JobClass, Scenario
from drills.simulator.baselines.plans import Plan
from drills.simulator.lending import cpu_class, offers
from tidepool.model.fleet import Offer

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
    offer: Offer
    up: list["Host"] = field(default_factory=list)
    free: list[int] = field(default_factory=list)  # the empty slots of those
    sent: float = 0.0
    received: float = 0.0


@dataclass(slots=True, eq=False)
class Host:
    name: str
    lab: Lab
    slots: range
    free_cores: int
    free_memory: int
    is_up: bool = False
    turn: int = 0  # voids what was planned before its last change

    @property
    def offer(self) -> Offer:
        return self.lab.offer

    def has_room(self, kind: JobClass) -> bool:
        return kind.cores <= self.free_cores and kind.memory <= self.free_memory


@dataclass(slots=True)
class Needs:
    kind: JobClass
    weight: float
    cpu_class: str | None = None  # once it is bound to one

    def suit(self, lab: Lab) -> bool:
        return self.cpu_class in (None, cpu_class(lab.offer)) and self.kind.memory <= lab.offer.total.memory


class Placement:
    """Load is the sum of jobs' weights over a link's budget."""

    def __init__(self, scenario: Scenario, plan: Plan, chance: Random) -> None:
        self._plan = plan
        self._chance = chance
        self.campuses: dict[str, Campus] = {}
        self.hosts: dict[str, Host] = {}
        self.host_of: list[Host] = []  # by slot
        self._taken: set[int] = set()
        self._full: set[tuple[object, ...]] = set()  # searches that have failed since room last came free
        self._most_memory = max(kind.memory for kind in scenario.jobs)
        self._most_cores = max(kind.cores for kind in scenario.jobs)
        by_lab = offers(scenario)
        labs: dict[str, tuple[Lab, int]] = {}
        for entry in scenario.campuses:
            budgets = {"server": plan.server_rate, "any peers": entry.uplink * entry.share}
            campus = self.campuses[entry.name] = Campus(entry.name, budgets.get(plan.keeper, inf))
            for lab in entry.labs:
                campus.labs.append(
                    Lab(campus, lab.link * entry.share, lab.closes is not None, by_lab[lab.name])
                )
                labs[lab.name] = (campus.labs[-1], lab.slots)
        self.labs = [lab for lab, _ in labs.values()]
        for node in scenario.nodes():
            if node.lab:
                (home, slots), first = labs[node.lab], len(self.host_of)
                total = home.offer.total
                host = Host(node.name, home, range(first, first + slots), total.cores, total.memory)
                self.hosts[node.name] = host
                self.host_of += [host] * slots

    def switch(self, host: Host, *, on: bool) -> None:
        if host.is_up == on:
            return
        host.is_up, lab = on, host.lab
        self._full.clear()
        (lab.up.append if on else lab.up.remove)(host)
        lab.campus.lent += len(host.slots) if on else -len(host.slots)
        for slot in host.slots:
            if slot not in self._taken:
                self._list(slot, free=on)

    def take(self, slot: int, needs: Needs) -> None:
        self._taken.add(slot)
        self._list(slot, free=False)
        self._weigh(slot, needs, 1)

    def release(self, slot: int, needs: Needs) -> None:
        self._taken.remove(slot)
        self._full.clear()
        if self.host_of[slot].is_up:
            self._list(slot, free=True)
        self._weigh(slot, needs, -1)

    def slot_on(self, host: Host, needs: Needs) -> int | None:
        if not (needs.suit(host.lab) and host.has_room(needs.kind)):
            return None
        return next((slot for slot in host.slots if host.is_up and slot not in self._taken), None)

    def slot_in(self, labs: Sequence[Lab], needs: Needs) -> int | None:
        """`labs` are a campus's, or all."""
        search = (labs[0], len(labs), needs.cpu_class, needs.kind.cores, needs.kind.memory)
        slot = None if search in self._full else self._search(labs, needs)
        if slot is None:
            self._full.add(search)
        return slot

    def _search(self, labs: Sequence[Lab], needs: Needs) -> int | None:
        weight = needs.weight

        def load(lab: Lab) -> tuple[bool, bool, float, float]:
            own, campus = (lab.sent + weight) / lab.budget, lab.campus
            crowded = campus.free < self._plan.headroom * campus.lent
            return lab.closes, crowded, max(own, (campus.load + weight) / campus.budget), own

        def fitting(lab: Lab) -> list[int]:
            return [slot for slot in lab.free if self.host_of[slot].has_room(needs.kind)]

        labs = [lab for lab in labs if lab.free and needs.suit(lab)]
        if self._plan.placement == "random":
            free = [slot for lab in labs for slot in fitting(lab)]
            return self._chance.choice(free) if free else None
        for keeps_room in (True, False) if self._plan.keeps_room else (False,):
            for lab in sorted(labs, key=load):
                if free := [s for s in fitting(lab) if not (keeps_room and self._spoils(s, needs.kind))]:
                    return self._least_busy(free)
        return None

    def _spoils(self, slot: int, kind: JobClass) -> bool:
        host = self.host_of[slot]
        return (
            0 <= host.free_memory - self._most_memory < kind.memory < self._most_memory
            or 0 <= host.free_cores - self._most_cores < kind.cores < self._most_cores < len(host.slots)
        )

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
        return min(self._chance.choices(free, k=DRAWS), key=lambda slot: -self.host_of[slot].free_cores)

    def _list(self, slot: int, *, free: bool) -> None:
        lab = self.host_of[slot].lab
        (lab.free.append if free else lab.free.remove)(slot)
        lab.campus.free += 1 if free else -1

    def _weigh(self, slot: int, needs: Needs, sign: int) -> None:
        host = self.host_of[slot]
        host.free_cores -= sign * needs.kind.cores
        host.free_memory -= sign * needs.kind.memory
        host.lab.sent += sign * needs.weight
        host.lab.campus.load += sign * needs.weight
