"""The link scheduler: gives every transfer a rate, such that no link passes its budget.

Transfers are sorted into bands by their bytes over their priority's weight, and by age within a band. Each
takes all that it can use from those behind it, since a few at full speed beat many that crawl. But every
band keeps a floor of each link, so none starves.

First saves differ, since a crowd of them is all of one age. The smallest goes first, unless one is half done.

A transfer that wants more waits at its bottleneck, and is looked at again only when that link eases.
"""

import heapq
from collections.abc import Callable, Iterable
from enum import IntEnum
from itertools import count
from math import inf, log
from typing import TypeAlias

from tidepool.policy.links import Link
from tidepool.policy.tuning import Tuning


class Priority(IntEnum):
    """The numbers are sent between controllers."""

    RESTORE = 0  # a job stands still for it: a checkpoint to resume from, inputs or results
    REPAIR = 1  # the saved checkpoint is not in two labs
    FIRST_SAVE = 2
    SAVE = 3
    SPARE = 4  # nothing waits for it, and it has no floor


MOST_PREEMPTIONS = 3  # by one flow in a few seconds, since floors and relays could take in a circle for ever
OUTGROWN = 1.25  # times the budget by which a fixed rate was given

Band: TypeAlias = tuple[int, int]  # lower goes first
Rank: TypeAlias = tuple[Band, float, int]


def _nothing() -> None:
    pass


class Flow:
    """Callers set what they need before `request`, and afterwards only read."""

    __slots__ = (
        "bypasses_vault",
        "ceiling",
        "is_fixed",
        "is_fresh",
        "is_half_done",
        "is_outdated",
        "is_small",
        "links",
        "on_change",
        "owed",
        "place",
        "priority",
        "rank",
        "rate",
        "since",
        "size",
        "told",
        "top",
    )

    def __init__(
        self,
        links: list[Link],
        size: int,
        priority: Priority,
        since: float,
        on_change: Callable[[], None] = _nothing,
    ) -> None:
        self.links = links
        self.size = size
        self.owed = size  # its part of the links' backlog
        self.priority = priority
        self.since = since  # from when its age is counted
        self.on_change: Callable[[], None] | None = on_change  # of its rate; None once it is closed
        self.ceiling = inf  # set by something other than these links
        self.is_fixed = False  # its host takes no second rate
        self.is_outdated = False  # it is fixed, and budgets have changed: its owner should begin it again
        self.top = inf  # the thinnest budget when it was last served
        self.is_fresh = False  # until `overstay`; if it is brief, only a restore pre-empts it
        self.is_half_done = False  # its save can no longer be captured afresh, and only grows older
        self.bypasses_vault = False  # so the vaults must leave it room on an uplink
        self.is_small = True  # its size is trusted, so it is not given more than it could use
        self.rate = 0  # 0 until it starts, and never again
        self.told = 0
        self.rank: Rank = ((0, 0), since, 0)
        self.place: tuple[Link, Band, int] | None = None  # in a queue, with its entry's number

    @property
    def bottleneck(self) -> Link | None:
        return self.place[0] if self.place else None


class LinkScheduler:
    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._weights = (tuning.restore_weight, tuning.repair_weight, tuning.first_save_weight, 1.0)
        self._moving: dict[Link, dict[Flow, None]] = {}
        self._flowing: dict[Link, dict[Flow, None]] = {}  # those of them that have more than a trickle
        self._queues: dict[Link, dict[Band, list[tuple[Rank, int, Flow]]]] = {}
        self._unexamined: list[tuple[Rank, int, Flow]] = []
        self._eased: dict[Link, None] = {}
        self._changed: dict[Flow, None] = {}
        self._preemptions: dict[Flow, int] = {}
        self._numbers = count()

    def request(self, flow: Flow) -> Flow:
        for link in flow.links:
            link.owed_bytes += flow.owed
        self.rerank(flow, flow.priority, flow.size)
        return flow

    def rerank(self, flow: Flow, priority: Priority, size: int) -> None:
        tuning = self._tuning
        flow.priority, flow.size = priority, size
        if priority is Priority.SPARE:
            level = 1 << 10
        else:
            level = int(log(max(size, tuning.least_band_bytes) / self._weights[priority], tuning.band_ratio))
        turn = flow.since
        if priority is Priority.FIRST_SAVE:
            turn += tuning.shortest_first_seconds * log(max(size, 1), tuning.band_ratio)
            turn = -inf if flow.is_half_done else turn
        flow.rank = ((level, int(priority)), turn, next(self._numbers))
        self._wait_at(flow, None)
        if flow.rate:
            self._eased.update(dict.fromkeys(flow.links))  # others may now be ahead of it
        self._examine(flow)

    def limit(self, flow: Flow, ceiling: float) -> None:
        if ceiling != flow.ceiling:
            flow.ceiling = ceiling
            if flow.rate > ceiling:
                self._set_rate(flow, max(1, int(ceiling)))
            self._examine(flow)

    def overstay(self, flow: Flow) -> None:
        """It should have ended by now, and others may take its rate."""
        flow.is_fresh = False
        self._eased.update(dict.fromkeys(flow.links))

    def close(self, flow: Flow) -> None:
        flow.on_change = None
        self._wait_at(flow, None)
        for link in flow.links:
            link.owed_bytes -= flow.owed
            if flow.rate:
                link.granted -= flow.rate
                del self._moving[link][flow]
                self._flowing[link].pop(flow, None)
                self._eased[link] = None

    def refit(self) -> None:
        """Budgets have changed."""
        for link, flows in self._moving.items():
            kept = min(1.0, link.budget / max(1, link.granted))
            for flow in [flow for flow in flows if flow.is_fixed]:
                if kept < 1 or min(each.budget for each in flow.links) > OUTGROWN * flow.top:
                    flow.is_outdated = True
            for flow in [flow for flow in flows if not flow.is_fixed]:
                self._set_rate(flow, max(1, int(flow.rate * kept)))
                self._examine(flow)
        self._eased.update(dict.fromkeys(self._queues))

    def moving(self, link: Link) -> Iterable[Flow]:
        return self._moving.get(link, ())

    def grant(self, must_stop: Callable[[], bool] = lambda: False) -> bool:
        """Settles the rates, and calls back each flow whose rate has changed. False if it stopped early."""
        while self._eased or self._unexamined or self._changed:
            while self._eased or self._unexamined:
                eased, self._eased = self._eased, {}
                for link in eased:
                    for band in list(self._queues.get(link, ())):
                        self._examine_next(link, band)
                if self._unexamined:
                    self._serve(heapq.heappop(self._unexamined)[2])
                    if must_stop():
                        break
            changed, self._changed = self._changed, {}
            for flow in changed:
                if flow.on_change and flow.rate != flow.told:
                    flow.told = flow.rate
                    flow.on_change()
            if must_stop():
                break
        return not (self._eased or self._unexamined or self._changed)

    def allow_preemptions(self) -> None:
        """Call every few seconds. Another campus's answer can begin a new round at once."""
        for flow, preemptions in self._preemptions.items():
            if preemptions >= MOST_PREEMPTIONS:
                self._examine(flow)
        self._preemptions.clear()

    def _examine(self, flow: Flow) -> None:
        heapq.heappush(self._unexamined, (flow.rank, next(self._numbers), flow))

    def _examine_next(self, link: Link, band: Band) -> None:
        queue = self._queues[link].get(band, [])
        while queue and queue[0][2].place != (link, band, queue[0][1]):
            heapq.heappop(queue)
        if queue:
            self._examine(queue[0][2])
        else:
            self._queues[link].pop(band, None)

    def _wait_at(self, flow: Flow, link: Link | None) -> None:
        former, band = flow.place, flow.rank[0]
        if link is flow.bottleneck:
            return
        flow.place = None
        if link:
            flow.place = (link, band, number := next(self._numbers))
            heapq.heappush(self._queues.setdefault(link, {}).setdefault(band, []), (flow.rank, number, flow))
        if former:
            self._examine_next(former[0], former[1])

    def _serve(self, flow: Flow) -> None:
        """Raise its rate, if that is worth a message to each host concerned."""
        if flow.on_change is None:
            return
        tuning, top = self._tuning, min(link.budget for link in flow.links)
        if flow.is_small:
            top = min(top, max(flow.size / self._least_seconds(flow), tuning.least_top_rate))
        step = max(1, int(top * (tuning.least_fixed_share if flow.is_fixed else tuning.floor_share / 2)))
        gain = int(min(top, flow.ceiling)) - flow.rate
        if flow.ceiling < top or not flow.rate:  # a ceiling is met exactly, to show that it is what binds
            step = min(step, max(1, gain))
        if gain < step or (flow.is_fixed and flow.rate):
            self._wait_at(flow, None)
            return
        bottleneck, preemptions = None, self._preemptions.get(flow, 0)
        for link in flow.links:
            room = int(link.spare)
            if room < gain and preemptions < MOST_PREEMPTIONS:
                room += sum(rate for _, rate in self._victims(link, flow, gain))
            if flow.is_fixed:  # what they take cannot be taken back
                fixed = sum(each.rate for each in self.moving(link) if each.is_fixed)
                room = min(room, int(link.budget * (1 - tuning.floor_share)) - fixed)
            if flow.priority is Priority.SPARE:  # the vaults go by what checkpoints leave
                spare = sum(each.rate for each in self.moving(link) if each.priority is Priority.SPARE)
                room = min(room, int(link.budget * tuning.spare_share) - spare)
            if room < gain:
                gain, bottleneck = room, link
                if gain < step:
                    self._wait_at(flow, link)
                    return
        for link in flow.links:
            for victim, rate in self._victims(link, flow, gain) if link.spare < gain else ():
                self._set_rate(victim, victim.rate - rate)
                self._wait_at(victim, link)
                self._preemptions[flow] = preemptions + 1
        flow.top = min(link.budget for link in flow.links)
        self._set_rate(flow, flow.rate + gain)
        self._wait_at(flow, None if flow.is_fixed else bottleneck)

    def _least_seconds(self, flow: Flow) -> float:
        """A grant lies unused while the hosts connect, sync and report. In a queue, slow ones waste less."""
        tuning = self._tuning
        if flow.priority is Priority.RESTORE:
            return tuning.shortest_transfer_seconds
        queue = max((link.owed_bytes - flow.owed) / link.budget for link in flow.links)
        return max(tuning.shortest_transfer_seconds, min(queue, tuning.brief_seconds))

    def _victims(self, link: Link, flow: Flow, wanted: int) -> list[tuple[Flow, int]]:
        """Who gives up how much, last in line first, for the flow to have that much more of the link."""
        floor, band = int(link.budget * self._tuning.floor_share), flow.rank[0]
        used: dict[Band, int] = {band: 0}
        flowing = sorted(self._flowing.get(link, ()), key=_rank, reverse=True)
        for each in flowing:
            used[each.rank[0]] = used.get(each.rank[0], 0) + each.rate
        found, victims = int(link.spare), []
        below_floor = 0 if flow.priority is Priority.SPARE else floor - used[band] - found
        brief = 0.0 if flow.priority is Priority.RESTORE else self._tuning.brief_seconds
        for other in flowing:
            its_band = other.rank[0]
            if found >= wanted or (other.rank <= flow.rank and below_floor <= 0):
                break
            if other.is_fixed or (other.is_fresh and other.size < (other.rate + 1) * brief):
                continue
            rate = min(wanted - found, other.rate - self._tuning.trickle_rate)
            if its_band != band and other.priority is not Priority.SPARE:
                rate = min(rate, used[its_band] - floor)
            if other.rank <= flow.rank:
                rate = 0 if its_band == band else min(rate, below_floor)
            if rate > 0:
                victims.append((other, rate))
                found += rate
                used[its_band] -= rate
                below_floor -= rate * (its_band != band)
        return victims

    def _set_rate(self, flow: Flow, rate: int) -> None:
        for link in flow.links:
            link.granted += rate - flow.rate
            self._moving.setdefault(link, {})[flow] = None
            flowing = self._flowing.setdefault(link, {})
            if rate > self._tuning.trickle_rate:
                flowing[flow] = None
            else:
                flowing.pop(flow, None)
            if rate < flow.rate:
                self._eased[link] = None
        flow.rate = rate
        self._changed[flow] = None


def _rank(flow: Flow) -> Rank:
    return flow.rank
