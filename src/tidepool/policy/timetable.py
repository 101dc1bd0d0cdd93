"""What labs do by the clock and together: when they close or empty, and which of them go down at once.

This is the only policy that reads the wall clock. A wrong clock makes it move jobs needlessly, and no more.
"""

import logging
from collections import Counter, deque
from datetime import UTC, datetime, tzinfo
from functools import cache
from math import inf
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from tidepool.model.ids import CampusName, LabName
from tidepool.policy.links import Plans

HOUR = 3600
DAY = 24 * HOUR
WEEK_HOURS = 7 * 24
OUTAGE_SECONDS = 120.0  # losses this close together are one event
OUTAGE_SHARE = 0.8  # of a lab's hosts
OUTAGE_LEAST_HOSTS = 5
SAME_TIME_SECONDS = 600.0
FORGET_SECONDS = 4 * DAY  # a learnt closing time outlasts a weekend
USUAL_HOURLY_LOSSES = 0.1  # for each host; a lab counts as no worse until its record says so

log = logging.getLogger(__name__)


@cache
def _zone(name: str) -> tzinfo | None:
    try:
        return UTC if name == "UTC" else ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        log.warning(
            "The time zone %r is unknown here, so its closing times are ignored. Install tzdata.", name
        )
        return None


class Timetable:
    def __init__(self, plans: Plans) -> None:
        self.plans = plans
        self._recent_losses: dict[LabName, deque[float]] = {}
        self._last_outage: dict[LabName, float] = {}
        self._learnt: dict[LabName, float] = {}  # its latest closing, if the one before was at that time too
        self._shared_outages: Counter[tuple[LabName, LabName]] = Counter()
        self._hourly_losses: dict[tuple[LabName, int], tuple[int, float]] = {}  # by hour of the week

    def lost_host(self, lab: LabName, still_there: int, wall: float) -> None:
        hour = int(wall // HOUR)
        self._hourly_losses[lab, hour % WEEK_HOURS] = (hour, self._losses_at(lab, hour) + 1)
        losses = self._recent_losses.setdefault(lab, deque())
        losses.append(wall)
        while abs(wall - losses[0]) > OUTAGE_SECONDS:
            losses.popleft()
        if len(losses) >= max(OUTAGE_LEAST_HOSTS, OUTAGE_SHARE * (len(losses) + still_there)):
            self._note_outage(lab, losses[0])
            losses.clear()

    def closes_in(self, campus: CampusName, lab: LabName, wall: float) -> float:
        closes_at = self.plans.lab(lab).closes_at
        if closes_at is not None and (zone := _zone(self.plans.campus(campus).timezone)):
            clock = datetime.fromtimestamp(wall, zone)
            return (closes_at - clock.hour * 3600 - clock.minute * 60 - clock.second) % DAY
        if (closed := self._learnt.get(lab)) is not None and wall - closed < FORGET_SECONDS:
            return (closed - wall) % DAY
        return inf

    def riskiness(self, lab: LabName, hosts: int, wall: float) -> float:
        """1 for a usual lab, and more if it lost many hosts in the coming hour of earlier weeks."""
        return max(1.0, self._losses_at(lab, int(wall // HOUR) + 1) / (USUAL_HOURLY_LOSSES * hosts + 1))

    def _losses_at(self, lab: LabName, hour: int) -> float:
        """Each week counts half as much as the next."""
        latest, losses = self._hourly_losses.get((lab, hour % WEEK_HOURS), (hour, 0.0))
        return losses * pow(0.5, abs(hour - latest) // WEEK_HOURS)

    def shared_outages(self, one: LabName, other: LabName) -> int:
        return self._shared_outages[one, other]

    def _note_outage(self, lab: LabName, wall: float) -> None:
        before = self._last_outage.get(lab)
        if before is not None and abs(wall - before) <= 2 * OUTAGE_SECONDS:
            return
        if before is not None and wall - before > DAY / 2:
            drift = (wall - before) % DAY
            if min(drift, DAY - drift) <= SAME_TIME_SECONDS:
                self._learnt[lab] = wall
        for other, when in self._last_outage.items():
            if abs(wall - when) <= OUTAGE_SECONDS:
                self._shared_outages.update([(lab, other), (other, lab)])
        self._last_outage[lab] = wall
