"""The ways to protect a job's work, and the share of its time that each is expected to lose.

Every cost is in seconds of some job's time. The budgets of links and disks are limits on an interval, and
also prices, since the bytes of one job make others save more rarely.
"""

from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from tidepool.policy.cadence import Delta


class Plan(NamedTuple):
    loss: float
    interval: float
    draft_interval: float = 0.0
    exposure: float = 1.0  # the share of its runner's losses after which it goes back to its last save


@dataclass(slots=True)
class Planner:
    delta: Delta
    hazard: float
    capture: float  # seconds for each, whatever its delta
    sending: float  # seconds a byte, on the runner
    keeping: float  # and on both holders
    link_pressure: float  # the greatest on a save's way
    disk_pressure: float
    rate: float  # of the thinnest link on that way
    longest: float  # interval, unless a budget demands more
    asked: float  # by its owner, which only links outrank
    oldest: float = inf  # that a save may get, unless its links could not carry even a draft so often
    step: Delta | None = None  # from one draft to the next, if that is less than `delta`

    def saves_only(self) -> Plan:
        each_byte = self.sending + self.keeping
        interval = self._save_interval(self.capture, each_byte, 1.0)
        each_byte += self._price(self.link_pressure) + self._price(self.disk_pressure)
        age = interval / 2 + self.delta.size / self.rate
        return Plan(
            self.capture / interval + each_byte * self.delta.rate(interval) + self.hazard * age, interval
        )

    def drafts_to_holder(self, taking: float, pressure: float, exposure: float) -> Plan:
        """A save then adds only its second hop, and the writing."""
        saving, crossing = self.keeping - taking, self._price(self.link_pressure) / 2
        return self._with_drafts(taking, pressure, saving, crossing, exposure)

    def drafts_to_neighbour(self, taking: float, exposure: float, pressure: float = 0.0) -> Plan:
        saving, crossing = self.sending + self.keeping, self._price(self.link_pressure)
        return self._with_drafts(taking, pressure, saving, crossing, exposure)

    def _with_drafts(
        self, taking: float, pressure: float, saving: float, crossing: float, exposure: float
    ) -> Plan:
        delta, step, drafting = self.delta, self.step or self.delta, self.sending + taking
        best = step.best_interval(self.capture, drafting, self.hazard * (1 - exposure))
        every = max(min(best, self.asked), step.affordable_interval(pressure))
        interval = self._save_interval(0.0, saving, exposure)
        # An owner asks for saves, so a link that is too full for those carries no drafts in their place.
        takes_from_saves = pressure >= self.link_pressure and delta.affordable_interval(pressure) > self.asked
        if interval <= every or takes_from_saves:
            return Plan(inf, interval)
        loss = self.capture / every + (drafting + self._price(pressure)) * step.rate(every)
        loss += (saving + crossing + self._price(self.disk_pressure)) * delta.rate(interval)
        rescue = delta.size / self.rate
        loss += self.hazard * ((1 - exposure) * every / 2 + exposure * interval / 2 + rescue)
        return Plan(loss, interval, every, exposure)

    def _save_interval(self, each: float, each_byte: float, exposure: float) -> float:
        delta = self.delta
        best = min(delta.best_interval(each, each_byte, self.hazard * exposure), self.longest)
        sparing = delta.affordable_interval(self.disk_pressure, exposure)
        wanted = max(
            min(max(best, sparing), self.asked), delta.affordable_interval(self.link_pressure, exposure)
        )
        return max(min(wanted, self.oldest), delta.affordable_interval(self.link_pressure))

    def _price(self, pressure: float) -> float:
        """Of a byte."""
        return self.hazard * pressure**2 / 2
