"""When a lab closes, as the fleet file declares it.

This is the only policy that reads the wall clock. A wrong clock makes it move jobs needlessly, and no more.
"""

import logging
from datetime import UTC, datetime, tzinfo
from functools import cache
from math import inf
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from tidepool.model.ids import CampusName, LabName
from tidepool.policy.links import Plans

DAY = 24 * 3600

log = logging.getLogger(__name__)


def closes_in(plans: Plans, campus: CampusName, lab: LabName, wall: float) -> float:
    return _seconds_until(plans.lab(lab).closes_at, plans.campus(campus).timezone, wall)


def restarts_in(plans: Plans, campus: CampusName, wall: float) -> float:
    return _seconds_until(plans.campus(campus).restarts_at, plans.campus(campus).timezone, wall)


def _seconds_until(time_of_day: int | None, timezone: str, wall: float) -> float:
    if time_of_day is None or (zone := _zone(timezone)) is None:
        return inf
    clock = datetime.fromtimestamp(wall, zone)
    return (time_of_day - clock.hour * 3600 - clock.minute * 60 - clock.second) % DAY


@cache
def _zone(name: str) -> tzinfo | None:
    try:
        return UTC if name == "UTC" else ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        log.warning(
            "The time zone %r is unknown here, so its closing times are ignored. Install tzdata.", name
        )
        return None
