"""The links of a pool, one direction each, and how much of each is spoken for."""

from collections.abc import Iterable
from math import ceil, sqrt
from typing import Protocol

from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.ids import CampusName, LabName
from tidepool.policy.tuning import (
    HOST_MESSAGES_RATE,
    LEDGER_SHARE,
    MESSAGES_RATE,
    MESSAGES_SHARES,
    PAYLOAD_SHARE,
    VAULTS_BOOKED_SHARE,
    VAULTS_LEAST_SHARE,
    VAULTS_SHARE,
)

USUAL_BACKLOG_SECONDS = 100.0
MOST_SLOWING = 3.0
FORWARDING_STEP, MOST_FORWARDING_STEPS = 0.05, 6  # of a budget. With a ledger's catch-up, some is still left.


class Link:
    __slots__ = ("budget", "copies", "granted", "is_shared", "name", "owed_bytes", "savers", "weight")

    def __init__(self, name: str, budget: float, *, is_shared: bool = True) -> None:
        self.name = name
        self.is_shared = is_shared  # by many hosts
        self.budget = budget  # bytes a second
        self.granted = 0  # bytes a second, to transfers under way
        self.owed_bytes = 0  # of transfers waiting or under way
        self.weight = 0.0  # of the jobs whose saves cross it; see cadence.py
        self.copies: Link | None = None  # its weight is the bytes a second that whole copies take of this
        self.savers = 0  # how many those are

    @property
    def spare(self) -> float:
        return self.budget - self.granted

    @property
    def pressure(self) -> float:
        return self.weight / self.budget

    def pressure_at(self, fill: float, more_weight: float = 0.0) -> float:
        """If saves and whole copies are to take that share of it. A queue shows that they take more."""
        planned = fill * self.budget
        left = max(planned - (self.copies.weight if self.copies else 0.0), planned / 2)
        return (
            (self.weight + more_weight)
            / left
            * min(max(1.0, sqrt(self.backlog_seconds / USUAL_BACKLOG_SECONDS)), MOST_SLOWING)
        )

    @property
    def backlog_seconds(self) -> float:
        return self.owed_bytes / self.budget


class Duplex:
    """The way out of a host, lab or campus, and the way in."""

    __slots__ = ("inward", "outward", "use")

    def __init__(self, name: str, budget: float, *, is_shared: bool = True) -> None:
        self.outward = Link(name, budget, is_shared=is_shared)
        self.inward = Link(name, budget, is_shared=is_shared)
        self.use = 0.0  # the busier way's share of its budget, over the last twenty samples or so

    def set_budget(self, budget: float) -> None:
        self.outward.budget = self.inward.budget = budget

    def sample_use(self) -> None:
        self.use += (max(self.outward.granted, self.inward.granted) / self.outward.budget - self.use) / 20


class Endpoint(Protocol):
    @property
    def links(self) -> tuple[Duplex, Duplex, Duplex]:
        """Its own, its lab's and its campus's."""


def path(source: Endpoint, target: Endpoint) -> list[Link]:
    crossed: list[Link] = []
    for leaving, entering in zip(source.links, target.links, strict=True):
        if leaving is entering:
            break
        crossed += (leaving.outward, entering.inward)
    return crossed


def _less_messages(budget: float, rate: float) -> float:
    left, most = (share * budget for share in MESSAGES_SHARES)
    return budget - min(max(rate - left, 0), most)


def _without_messages(plan: CampusPlan) -> float:
    return _less_messages(plan.uplink * plan.share, MESSAGES_RATE * plan.links_brokers)


def messages_to_book(plan: CampusPlan, count: int, seconds: float) -> int:
    """Of so many bytes of controllers' messages. A wide uplink has room left for a burst, such as a hello."""
    if plan.links_brokers:
        return 0
    budget = plan.uplink * plan.share
    is_thin = budget * MESSAGES_SHARES[1] < MESSAGES_RATE
    return count if is_thin else min(count, round(budget * seconds / 2))


def left_for_vaults(plan: CampusPlan, granted: float, booked: float = 0.0) -> float:
    """Of one direction of that campus's uplink, while that rate is granted on it, `booked` included."""
    budget = _without_messages(plan)
    return max(budget * VAULTS_SHARE - granted, budget * VAULTS_LEAST_SHARE + min(booked, granted))


def rate_for_vaults(plan: CampusPlan, reserved: float) -> int:
    """To book while they are held back. With what else is `reserved`, it is no more than a restore gets."""
    return max(0, int(min(VAULTS_BOOKED_SHARE * _without_messages(plan), rate_for_ledger(plan) - reserved)))


def rate_for_ledger(plan: CampusPlan) -> int:
    return int(plan.uplink * plan.share * LEDGER_SHARE)


def rate_for_forwarding(plan: CampusPlan, measured: float) -> int:
    """To book for requests that pass between brokers. It moves in steps, as each change is a message."""
    budget = plan.uplink * plan.share
    steps = ceil((measured / budget - MESSAGES_SHARES[0]) / FORWARDING_STEP)
    return round(min(steps, MOST_FORWARDING_STEPS) * FORWARDING_STEP * budget)


class Plans:
    """The administrator's description of the campuses, with defaults for whatever it leaves out."""

    def __init__(self, plans: Iterable[CampusPlan]) -> None:
        self._campuses = {plan.name: plan for plan in plans}
        self._labs = {lab.name: lab for plan in self._campuses.values() for lab in plan.labs}

    def campus(self, name: CampusName) -> CampusPlan:
        return self._campuses.get(name) or CampusPlan(name)

    def lab(self, name: LabName) -> LabPlan:
        return self._labs.get(name) or LabPlan(name)

    def uplink_budget(self, campus: CampusName) -> float:
        return _without_messages(self.campus(campus)) * PAYLOAD_SHARE

    def lab_budget(self, campus: CampusName, lab: LabName, hosts: int = 0) -> float:
        budget = self.lab(lab).link * self.campus(campus).share
        return _less_messages(budget, hosts * HOST_MESSAGES_RATE) * PAYLOAD_SHARE
