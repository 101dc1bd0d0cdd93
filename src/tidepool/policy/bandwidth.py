"""The link scheduler: gives every transfer a rate, such that no link passes its budget.

Transfers are sorted into bands by their bytes over their priority's weight, and by age within a band. Each
takes all that it can use from those behind it, since a few at full speed beat many that crawl. But every
band keeps a floor of each link, so none starves. A transfer whose rate is fixed would crawl to its end on
that, so it takes its band's share in time instead: it goes first once enough bytes have overtaken it.

First saves differ, since a crowd of them is all of one age. The smallest goes first, unless one is half done.

A quick transfer would be over before a change of its rate had paid. So it waits for its turn, and then keeps
the one rate that it gets, unless a restore needs that, or a transfer that has long been first in its queue.

A transfer that wants more waits at its bottleneck, and is looked at again only when that link eases.
"""

import heapq
from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from collections.abc import Callable, Iterable
from enum import IntEnum
from itertools import count
from math import inf, log
from operator import attrgetter

from tidepool.policy.link_queues import Band, Line, LinkQueues, Rank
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
ALL_FLOORS_SHARE = 0.5  # of a link, at most, while a job stands still for it
OUTGROWN = 1.25  # times the budget by which a fixed rate was given
TICK_SECONDS = 2.0
MOST_RISEN = 2  # bands, which leaves a first save behind a restore of its size
PATIENT_TICKS = 2  # for which a quick transfer may keep its rate, or be first in a queue and take no other's
QUEUED_RESTORE_SECONDS = 4.0  # that a quick restore is stretched to, in twice as long a queue of restores

OVERDUE: Band = (-1 << 9, 0)
SPENT: Band = (1 << 9, 0)  # behind all that something waits for


_rank = attrgetter("rank")


def _nothing() -> None:
    pass


class Flow:
    """Callers set what they need before `request`, and afterwards only read."""

    __slots__ = (
        "bypasses_vault",
        "ceiling",
        "held_back",
        "is_fixed",
        "is_half_done",
        "is_outdated",
        "is_quick",
        "is_small",
        "is_spent",
        "is_suspended",
        "line",
        "links",
        "on_change",
        "overtaken",
        "owed",
        "priority",
        "rank",
        "rate",
        "risen",
        "route",
        "since",
        "size",
        "told",
        "top",
        "waited",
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
        self.route = tuple(link for link in links if link.is_shared)
        self.size = size
        self.owed = size  # its part of the links' backlog
        self.priority = priority
        self.since = since  # from when its age is counted
        self.on_change: Callable[[], None] | None = on_change  # of its rate; None once it is closed
        self.ceiling = inf  # set by something other than these links
        self.is_fixed = False  # its host takes no second rate
        self.is_outdated = False  # it is fixed, and budgets have changed: its owner should begin it again
        self.top = inf  # the thinnest budget when it was last served
        self.is_quick = False  # set it if its size is known; `request` clears it if that is too large
        self.waited = 0  # ticks at which it was first of its band at a link
        self.is_half_done = False  # its save can no longer be captured afresh, and only grows older
        self.bypasses_vault = False  # so the vaults must leave it room on an uplink
        self.is_small = True  # its size is trusted, so it is not given more than it could use
        self.is_spent = False  # see `LinkScheduler.set_spent`
        self.is_suspended = False  # or closed
        self.held_back, self.risen = 0.0, 0  # seconds, and bands; see `LinkScheduler._age`
        self.overtaken = 0  # by the bytes of those that have started while it was first of its band
        self.rate = 0  # 0 until it starts
        self.told = 0
        self.rank: Rank = ((0, 0), since, 0)
        self.line: Line[Flow] | None = None

    @property
    def bottleneck(self) -> Link | None:
        return self.line.link if self.line else None


class _Traffic:
    """The flows that have a rate on one link, with the sums that every grant needs."""

    __slots__ = ("bands", "fixed", "flowing", "moving", "restoring", "spare")

    def __init__(self) -> None:
        self.moving: dict[Flow, None] = {}
        self.flowing: list[Flow] = []  # those that have more than a trickle, by rank
        self.bands: dict[Band, int] = {}  # their rates
        self.fixed = 0
        self.spare = self.restoring = 0  # of those priorities

    def count(self, flow: Flow, before: int, after: int, trickle: int) -> None:
        """A change of its rate."""
        if flow.is_fixed:
            self.fixed += after - before
        if flow.priority is Priority.SPARE:
            self.spare += after - before
        elif flow.priority is Priority.RESTORE:
            self.restoring += after - before
        before, after, band = before if before > trickle else 0, after if after > trickle else 0, flow.rank[0]
        self.bands[band] = self.bands.get(band, 0) + after - before
        if after and not before:
            insort(self.flowing, flow, key=_rank)
        elif before and not after:
            del self.flowing[bisect_left(self.flowing, flow.rank, key=_rank)]


_IDLE = _Traffic()


class LinkScheduler:
    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._weights = (tuning.restore_weight, tuning.repair_weight, tuning.first_save_weight, 1.0)
        self._traffic: defaultdict[Link, _Traffic] = defaultdict(_Traffic)
        self._queues = LinkQueues[Flow]()
        self._unexamined: list[tuple[Rank, int, Flow]] = []
        self._eased: dict[Link, None] = {}
        self._changed: dict[Flow, None] = {}
        self._preemptions: dict[Flow, int] = {}
        self._keeping: dict[Flow, int] = {}  # those that are not raised, and until which tick
        self._restores: defaultdict[Link, set[Flow]] = defaultdict(set)  # quick ones, moving or not
        self._ticks = 0
        self._numbers = count()

    def request(self, flow: Flow) -> Flow:
        for link in flow.links:
            link.owed_bytes += flow.owed
            flow.is_quick &= flow.size < link.budget * self._tuning.quick_transfer_seconds
        self.rerank(flow, flow.priority, flow.size)
        return flow

    def rerank(self, flow: Flow, priority: Priority, size: int) -> None:
        tuning = self._tuning
        self._recount(flow, flow.rate, 0)
        if priority is not flow.priority:
            self._keeping.pop(flow, None)
        flow.priority, flow.size = priority, size
        self._list_restore(flow)
        if priority is Priority.SPARE:
            level = 1 << 10
        else:
            level = int(log(max(size, tuning.least_band_bytes) / self._weights[priority], tuning.band_ratio))
        turn = flow.since
        if priority is Priority.FIRST_SAVE:
            level -= flow.risen
            turn += tuning.shortest_first_seconds * log(max(size, 1), tuning.band_ratio)
            turn = -inf if flow.is_half_done else turn
        band = OVERDUE if self._is_overdue(flow) else (level, int(priority))
        flow.rank = (SPENT if flow.is_spent else band, turn, next(self._numbers))
        self._recount(flow, 0, flow.rate)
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

    def set_spent(self, flow: Flow, is_spent: bool) -> None:
        """One whose grant has covered its bytes keeps its rate only while no other wants it."""
        for link in flow.links:
            link.owed_bytes -= flow.owed
        flow.owed, flow.is_spent, flow.is_quick = 0, is_spent, False
        self._keeping.pop(flow, None)
        self.rerank(flow, flow.priority, flow.size)

    def suspend(self, flow: Flow) -> None:
        """It gives up its rate and its place until `resume`, but is still part of the links' backlog."""
        self._release(flow)
        flow.rate = flow.told = 0

    def resume(self, flow: Flow) -> None:
        flow.is_suspended = False
        self._examine(flow)

    def close(self, flow: Flow) -> None:
        flow.on_change = None
        self._list_restore(flow)
        self._release(flow)
        for link in flow.links:
            link.owed_bytes -= flow.owed

    def _list_restore(self, flow: Flow) -> None:
        is_listed = flow.priority is Priority.RESTORE and flow.is_quick and flow.on_change is not None
        for link in flow.route:
            (self._restores[link].add if is_listed else self._restores[link].discard)(flow)

    def _release(self, flow: Flow) -> None:
        flow.is_suspended = True
        self._keeping.pop(flow, None)
        self._wait_at(flow, None)
        self._recount(flow, flow.rate, 0)
        for link in flow.links if flow.rate else ():
            del self._traffic[link].moving[flow]
            self._eased[link] = None

    def refit(self) -> None:
        """Budgets have changed."""
        for link, traffic in self._traffic.items():
            flows, kept = traffic.moving, min(1.0, link.budget / max(1, link.granted))
            for flow in [flow for flow in flows if flow.is_fixed]:
                if kept < 1 or min(each.budget for each in flow.links) > OUTGROWN * flow.top:
                    flow.is_outdated = True
            for flow in [flow for flow in flows if not flow.is_fixed]:
                self._set_rate(flow, max(1, int(flow.rate * kept)))
                self._examine(flow)
        self._eased.update(dict.fromkeys(self._queues.links()))

    def moving(self, link: Link) -> Iterable[Flow]:
        return self._traffic[link].moving if link in self._traffic else ()

    def grant(self, must_stop: Callable[[], bool] = lambda: False) -> bool:
        """Settles the rates, and calls back each flow whose rate has changed. False if it stopped early."""
        while self._eased or self._unexamined or self._changed:
            while self._eased or self._unexamined:
                eased, self._eased = self._eased, {}
                for link in eased:
                    for first in self._queues.firsts(link):
                        self._examine(first)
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

    def tick(self) -> None:
        """Call about every TICK_SECONDS. No transfer needs a timer of its own."""
        self._ticks += 1
        for flow in [flow for flow, until in self._keeping.items() if until <= self._ticks]:
            del self._keeping[flow]
            self._examine(flow)
        for link in self._queues.links():
            for first in list(self._queues.firsts(link)):
                first.waited += 1
                self._age(first, link)
                self._examine(first)
        for flow, preemptions in self._preemptions.items():  # another campus's answer can begin a new round
            if preemptions >= MOST_PREEMPTIONS:
                self._examine(flow)
        self._preemptions.clear()

    def _age(self, flow: Flow, link: Link) -> None:
        """A long first save rises a band each time that smaller saves have held it back for half its time."""
        if flow.priority is not Priority.FIRST_SAVE or flow.is_quick:
            return
        ahead = (x for x in self.moving(link) if x.rank[0] < flow.rank[0] and not x.risen)
        if sum(x.rate for x in ahead if x.priority >= Priority.FIRST_SAVE) > link.budget / 2:
            flow.held_back += TICK_SECONDS
            if flow.risen < MOST_RISEN and flow.held_back > (flow.risen + 1) * flow.size / link.budget / 2:
                flow.risen += 1
                self.rerank(flow, flow.priority, flow.size)

    def _examine(self, flow: Flow) -> None:
        heapq.heappush(self._unexamined, (flow.rank, next(self._numbers), flow))

    def _starved(self, link: Link, by: Flow) -> list[Flow]:
        """The first of each other band that waits there, and has nothing moving."""
        moving, own = self._traffic.get(link, _IDLE).bands, by.rank[0]
        firsts = self._queues.firsts(link)
        return [x for x in firsts if (band := x.rank[0]) != own and band < SPENT and not moving.get(band)]

    def _is_overdue(self, flow: Flow) -> bool:
        share = self._tuning.least_fixed_share
        return flow.overtaken > 0 and flow.overtaken * share >= flow.size * (1 - share)

    def _overtake(self, flow: Flow) -> None:
        for other in [other for link in flow.links for other in self._starved(link, flow)]:
            if other.is_fixed and other.rank > flow.rank and not self._is_overdue(other):
                other.overtaken += flow.size
                if self._is_overdue(other):
                    self.rerank(other, other.priority, other.size)

    def _wait_at(self, flow: Flow, link: Link | None) -> None:
        queues, line, left = self._queues, flow.line, []
        key = (flow.route if link.is_shared else link, flow.rate > 0) if link else None
        if line and line.key != key:
            if queues.leave(flow, line):
                left.append((line.link, line.band))
            line = None
        if link:
            line = line or queues.join(flow, flow.rank, key, link)
            if line.link is not link and line.heap[0][2] is flow:
                left.append((line.link, line.band))
                queues.move(line, link)
        flow.line = line
        for place in left:
            if first := queues.first(*place):
                self._examine(first)

    def _serve(self, flow: Flow) -> None:
        """Raise its rate, if that is worth a message to each host concerned."""
        if flow.is_suspended:
            return
        thinnest = min((link.budget for link in flow.links), default=inf)
        step, gain = self._wants(flow, thinnest)
        if gain < step or (flow.is_fixed and flow.rate) or flow in self._keeping:
            self._wait_at(flow, None)
            return
        bottleneck, preemptions = None, self._preemptions.get(flow, 0)
        floors: dict[Link, int] = {}  # fixed now, since taking from one link changes the bands of the next
        for link in flow.links:
            room = int(link.budget - link.granted)
            if room < gain and preemptions < MOST_PREEMPTIONS:
                floors[link] = self._floor(link, flow)
                for _, rate in self._victims(link, flow, gain, floors[link]):
                    room += rate
            if room >= step:
                room = self._less_shares(link, flow, room)
            if room < gain:
                gain, bottleneck = room, link
                if gain < step:
                    self._wait_at(flow, link)
                    return
        for link in flow.links:
            for victim, rate in self._victims(link, flow, gain, floors[link]) if link.spare < gain else ():
                self._set_rate(victim, victim.rate - rate)
                self._wait_at(victim, link)
                self._preemptions[flow] = preemptions + 1
            if link.spare < gain:  # a victim that fell to a trickle on an earlier link has left its band here
                gain, bottleneck = int(link.spare), link
        flow.top = thinnest
        if gain > 0:
            if not flow.rate:
                self._overtake(flow)
                if flow.is_quick:
                    self._keeping[flow] = self._ticks + PATIENT_TICKS
            self._set_rate(flow, flow.rate + gain)
        self._wait_at(flow, None if (flow.is_fixed and flow.rate) or flow in self._keeping else bottleneck)

    def _wants(self, flow: Flow, thinnest: float) -> tuple[int, int]:
        """The least rise of its rate that is worth having, and the most."""
        tuning, top = self._tuning, thinnest
        if flow.is_small:
            top = min(top, max(flow.size / self._least_seconds(flow), tuning.least_top_rate))
        is_choosy = flow.is_fixed and flow.rank[0] != OVERDUE
        step = top * (tuning.least_fixed_share if is_choosy else tuning.floor_share / 2)
        gain = min(top, flow.ceiling) - flow.rate
        if flow.is_quick and flow.waited < PATIENT_TICKS and not flow.rate:
            step = top * tuning.floor_share - 1
        elif flow.is_quick and flow.waited >= PATIENT_TICKS and flow.priority is not Priority.RESTORE:
            gain = min(
                gain,
                max(top * tuning.impatient_share - flow.rate, min(link.spare for link in flow.links), step),
            )
        if flow.ceiling < top or not flow.rate:  # a ceiling is met exactly, to show that it is what binds
            step = min(step, gain)
        return max(1, int(step)), int(gain)

    def _less_shares(self, link: Link, flow: Flow, room: int) -> int:
        """Of that room, what it may take. Other bands cannot take their floors back from every flow."""
        tuning, traffic = self._tuning, self._traffic.get(link, _IDLE)
        if flow.is_fixed:
            owed = sum(not x.is_fixed or x.rank[0] == OVERDUE for x in self._starved(link, flow))
            left = min(tuning.floor_share * (1 + owed), ALL_FLOORS_SHARE)
            room = min(room, int(link.budget * (1 - left)) - traffic.fixed)
        elif (
            flow.is_quick
            and self._queues.has_other_band(link, flow.rank[0])
            and (starved := self._starved(link, flow))
        ):
            left = min(tuning.floor_share * len(starved), ALL_FLOORS_SHARE)
            own_floor = int(link.budget * tuning.floor_share) - traffic.bands.get(flow.rank[0], 0)
            room = max(room - int(link.budget * left), min(room, own_floor))
        if flow.priority is Priority.SPARE:  # the vaults go by what checkpoints leave
            room = min(room, int(link.budget * tuning.spare_share) - traffic.spare)
            if flow.is_quick and any(x.priority is not Priority.SPARE for x in self._queues.firsts(link)):
                return 0  # since it would keep what it takes
        return room

    def _least_seconds(self, flow: Flow) -> float:
        """A grant lies unused while the hosts connect, sync and report. In a queue, slow ones waste less."""
        tuning = self._tuning
        if flow.priority is Priority.RESTORE:  # which goes ahead of all but its like
            links = flow.route if flow.is_quick else ()
            queue = max((flow.size * len(self._restores[link]) / link.budget for link in links), default=0.0)
            is_long = queue > 2 * QUEUED_RESTORE_SECONDS
            return QUEUED_RESTORE_SECONDS if is_long else tuning.shortest_transfer_seconds
        queue = max(((link.owed_bytes - flow.owed) / link.budget for link in flow.links), default=0.0)
        return max(tuning.shortest_transfer_seconds, min(queue, tuning.brief_seconds))

    def _floor(self, link: Link, flow: Flow) -> int:
        share, traffic = self._tuning.floor_share, self._traffic.get(link, _IDLE)
        if flow.priority is Priority.RESTORE or traffic.restoring:
            bands = 1 + sum(rate > 0 and band != flow.rank[0] for band, rate in traffic.bands.items())
            share = min(share, ALL_FLOORS_SHARE / bands)
        return int(link.budget * share)

    def _victims(self, link: Link, flow: Flow, wanted: int, floor: int) -> list[tuple[Flow, int]]:
        """Who gives up how much, last in line first, for the flow to have that much more of the link."""
        tuning, rank, traffic = self._tuning, flow.rank, self._traffic.get(link, _IDLE)
        band, used = rank[0], traffic.bands
        found, victims = int(link.budget - link.granted), list[tuple[Flow, int]]()
        below_floor = 0 if flow.priority is Priority.SPARE else floor - used.get(band, 0) - found
        spared = self._spared_by(flow)
        flowing, index = traffic.flowing, len(traffic.flowing)
        ahead = bisect_right(flowing, rank, key=_rank)  # so many, which yield only to fill its band's floor
        its_band, over_floor = band, 0
        while index and found < wanted and (index > ahead or below_floor > 0):
            other = flowing[index := index - 1]
            if other.is_fixed or (other.is_quick and other.priority <= spared):
                continue
            if other.rank[0] != its_band:
                its_band = other.rank[0]
                over_floor = used[its_band] - floor
            rate = min(wanted - found, other.rate - tuning.trickle_rate)
            if its_band != band and other.priority is not Priority.SPARE:
                rate = min(rate, over_floor)
            if index < ahead:
                rate = 0 if its_band == band else min(rate, below_floor)
            if rate > 0:
                victims.append((other, rate))
                found += rate
                over_floor -= rate
                below_floor -= rate * (its_band != band)
            elif its_band != band or index < ahead:  # the rest of its band has nothing to give either
                index = bisect_left(flowing, (its_band,), hi=index, key=_rank)
        return victims

    def _spared_by(self, flow: Flow) -> int:
        """The last priority whose quick transfers keep their rates against it."""
        if not flow.is_quick or (flow.waited >= PATIENT_TICKS and flow.priority is not Priority.SPARE):
            return -1
        return Priority.RESTORE if flow.priority is Priority.RESTORE else Priority.SPARE

    def _set_rate(self, flow: Flow, rate: int) -> None:
        self._recount(flow, flow.rate, rate)
        for link in flow.links:
            self._traffic[link].moving[flow] = None
            if rate < flow.rate:
                self._eased[link] = None
        if rate < flow.rate:
            self._keeping.pop(flow, None)
        flow.rate, flow.waited = rate, 0
        self._changed[flow] = None

    def _recount(self, flow: Flow, before: int, after: int) -> None:
        for link in flow.links if before or after else ():
            link.granted += after - before
            self._traffic[link].count(flow, before, after, self._tuning.trickle_rate)
