"""Grants rates to transfers so that no link passes its budget.

A few transfers at full speed beat many that crawl, so a transfer waits until it can have a fair part of its
path. It waits at the link that stopped it, and is looked at again only when that link has room.
Each change of a rate costs a message, so rates change only when that saves seconds.
"""

import heapq
from collections.abc import Iterable
from enum import IntEnum
from itertools import count
from math import inf
from typing import Generic, TypeVar

from tidepool.policy.links import Link

# Shares of the rate that a transfer could use
LEAST_SHARE = 0.2  # to start with, and the most that it takes by force unless it is a restore
KEPT_SHARE = 0.4  # when it makes way for an overdue one; with less, crawlers pile up until they fill the link
OVERTAKEN_SHARE = 0.2  # when it makes way for a small one, which is soon done
TRICKLE_SHARE = 0.02  # when it makes way for a restore, so that neither end thinks it stalled

LEAST_GAIN = 0.5  # of its rate, for a transfer to be sped up
BRIEF_SECONDS = 0.1  # a small transfer takes about this long at any rate, so it is granted no more
PROMPT_SECONDS = 2.0  # one that can be done in this long starts at once, and is not sped up
OVERTAKING_RATIO = 10  # a transfer makes way for one that is this much smaller
OVERDUE_FACTOR = 5  # times as long as it would take alone; then others make way for it, so none starves
OVERDUE_FLOOR_SECONDS = 10.0
LEAST_RATE = 1 << 20
# A slight transfer is one that this share of its path carries in this long. Even restores make way for it.
SLIGHT_SHARE = 0.1
SLIGHT_SECONDS = 0.25

Cargo = TypeVar("Cargo")


class Priority(IntEnum):
    RESTORE = 0
    REPAIR = 1
    SAVE = 2
    SPARE = 3


class Flow(Generic[Cargo]):
    __slots__ = (
        "cargo",
        "closed",
        "fixed",
        "is_endless",
        "is_slight",
        "links",
        "overdue",
        "overdue_at",
        "prompt_rate",
        "rank",
        "rate",
        "size",
        "top_rate",
    )

    def __init__(self, cargo: Cargo, links: list[Link], size: int, priority: Priority, since: float) -> None:
        self.cargo = cargo
        self.links = links
        self.size = size
        line_rate = min(link.budget for link in links)
        self.top_rate = min(line_rate, max(size / BRIEF_SECONDS, LEAST_RATE))
        self.prompt_rate = max(size / PROMPT_SECONDS, 1.0)
        self.is_slight = size <= line_rate * SLIGHT_SHARE * SLIGHT_SECONDS
        # Small ones go first, which saves the most work for each byte, but age wins in the end.
        self.rank = (priority, -inf if self.is_slight else since + 2 * size / line_rate)
        self.fixed = False  # its rate was agreed with another controller, and cannot change
        self.is_endless = False  # it may last for hours, so even in a restore's rank it must starve nothing
        self.overdue_at = since + OVERDUE_FLOOR_SECONDS + OVERDUE_FACTOR * size / line_rate
        self.overdue = False
        self.rate = 0
        self.closed = False

    def can_give(self, other: "Flow[Cargo]") -> int:
        """The rate that it must give up to that one, if asked."""
        if self is other or self.fixed:
            return 0
        if other.is_slight and not self.is_slight:
            kept = TRICKLE_SHARE / 2  # one that trickles already still has some to give
        elif self.is_endless and other.overdue:
            kept = TRICKLE_SHARE
        elif self.rank[0] is Priority.RESTORE:
            return 0
        elif other.rank[0] is Priority.RESTORE:
            kept = TRICKLE_SHARE
        elif other.size * OVERTAKING_RATIO < self.size:
            kept = OVERTAKEN_SHARE
        elif other.overdue and not self.overdue:
            kept = KEPT_SHARE
        else:
            return 0
        return max(0, self.rate - 1 - int(self.top_rate * kept))


class Rationing(Generic[Cargo]):
    def __init__(self) -> None:
        self._moving: dict[Link, dict[Flow[Cargo], None]] = {}
        self._waiting: dict[Link, list[tuple[tuple[Priority, float], int, Flow[Cargo]]]] = {}
        self._arrived: list[Flow[Cargo]] = []
        self._eased: dict[Link, None] = {}
        self._changed: dict[Flow[Cargo], None] = {}
        self._order = count()

    def moving(self, link: Link) -> Iterable[Flow[Cargo]]:
        return self._moving.get(link, ())

    def request(self, flow: Flow[Cargo]) -> None:
        self._arrived.append(flow)
        for link in flow.links:
            link.owed_bytes += flow.size

    def admit(self, flow: Flow[Cargo], rate: int) -> bool:
        """Make room now for a transfer that another controller has granted, if that can be done."""
        flow.fixed = True
        if any(link.spare + self._yieldable(link, flow) < rate for link in flow.links):
            return False
        for link in flow.links:
            link.owed_bytes += flow.size
            self._make_way(link, rate, flow)
        self._set_rate(flow, rate)
        return True

    def keep_free(self, flow: Flow[Cargo], rate: int) -> None:
        """Grant that rate to nothing else as it comes free, until the flow is closed. It carries nothing."""
        flow.fixed, flow.size = True, 0
        self._set_rate(flow, rate)

    def close(self, flow: Flow[Cargo]) -> None:
        flow.closed = True
        for link in flow.links:
            link.owed_bytes -= flow.size
            if flow.rate:
                link.granted -= flow.rate
                del self._moving[link][flow]
                self._eased[link] = None

    def unthrottle(self, flow: Flow[Cargo]) -> None:
        """The transfer has turned out larger than was thought."""
        flow.top_rate = flow.prompt_rate = min(link.budget for link in flow.links)
        self._speed_up(flow)

    def hasten(self, flow: Flow[Cargo]) -> None:
        flow.overdue = True
        if not flow.rate:
            self._start(flow)  # its place in a queue lapses if it starts
        else:
            self._take_up_to(flow, flow.top_rate * LEAST_SHARE)

    def promote(self, flow: Flow[Cargo]) -> None:
        """A restore has come to wait for a transfer that is under way."""
        flow.rank = (Priority.RESTORE, flow.rank[1])
        self._take_up_to(flow, flow.top_rate)

    def grant(self) -> list[Flow[Cargo]]:
        """The flows whose rate has been set or changed since the last call."""
        if not (self._eased or self._arrived or self._changed):
            return []
        eased, self._eased = self._eased, {}
        for link in eased:
            for flow in self._moving[link]:
                self._speed_up(flow)
            self._serve_queue(link)
        arrived, self._arrived = self._arrived, []
        for flow in sorted(arrived, key=lambda flow: flow.rank) if len(arrived) > 1 else arrived:
            if not (flow.closed or flow.rate) and (blocker := self._start(flow)):
                self._wait(flow, blocker)
        changed, self._changed = self._changed, {}
        return [flow for flow in changed if not flow.closed]

    def _serve_queue(self, link: Link) -> None:
        queue = self._waiting.get(link)
        while queue:
            flow = queue[0][2]
            blocker = None if flow.closed or flow.rate else self._start(flow)
            if blocker is link:
                return
            heapq.heappop(queue)
            if blocker:
                self._wait(flow, blocker)

    def _wait(self, flow: Flow[Cargo], link: Link) -> None:
        heapq.heappush(self._waiting.setdefault(link, []), (flow.rank, next(self._order), flow))

    def _start(self, flow: Flow[Cargo]) -> Link | None:
        """Start the flow, or return the link that stops it."""
        # Overtaking at full speed would stop a large transfer dead, and leave its other links idle.
        least = min(flow.top_rate * LEAST_SHARE, flow.prompt_rate)
        forced = flow.top_rate if flow.rank[0] is Priority.RESTORE else least
        if flow.is_slight:
            forced = max(least, flow.size / SLIGHT_SECONDS)
        rate, tightest = flow.top_rate, flow.links[0]
        for link in flow.links:
            room = link.spare
            if room < forced:
                room = min(forced, room + self._yieldable(link, flow))
            if room < rate:
                rate, tightest = room, link
        if rate < least and tightest.granted:
            return tightest
        for link in flow.links:
            if link.spare < rate:
                self._make_way(link, rate, flow)
        self._set_rate(flow, max(1, int(rate)))
        return None

    def _take_up_to(self, flow: Flow[Cargo], rate: float) -> None:
        room = (link.spare + self._yieldable(link, flow) for link in flow.links)
        if not flow.fixed and (gain := int(min(rate - flow.rate, *room))) > 0:
            for link in flow.links:
                self._make_way(link, gain, flow)
            self._set_rate(flow, flow.rate + gain)

    def _speed_up(self, flow: Flow[Cargo]) -> None:
        if flow.fixed or not flow.rate or flow.rate + 1 > flow.prompt_rate:
            return
        gain = flow.top_rate - flow.rate
        for link in flow.links:
            gain = min(gain, link.spare)
        if gain >= max(1, flow.rate * LEAST_GAIN):
            self._set_rate(flow, flow.rate + int(gain))

    def _yieldable(self, link: Link, to: Flow[Cargo]) -> int:
        return sum(flow.can_give(to) for flow in self._moving.get(link, ()))

    def _make_way(self, link: Link, rate: float, to: Flow[Cargo]) -> None:
        for flow in reversed(list(self._moving.get(link, ()))):
            short = rate - link.spare
            if short <= 0:
                return
            if can_give := flow.can_give(to):
                self._set_rate(flow, flow.rate - min(can_give, int(short) + 1))

    def _set_rate(self, flow: Flow[Cargo], rate: int) -> None:
        for link in flow.links:
            link.granted += rate - flow.rate
            self._moving.setdefault(link, {})[flow] = None
        flow.rate = rate
        self._changed[flow] = None
