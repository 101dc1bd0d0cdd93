"""Divides a controller's relay, and the uplink in front of it, between the campuses that it serves.

Each campus schedules its transfers by itself, so those that use the relay get equal parts.
"""

from math import inf

from tidepool.model.ids import CampusName
from tidepool.site.campus import CampusCore

IN_USE_SECONDS = 30.0  # after its last transfer, so that the parts do not change with every save


class RelayShares:
    def __init__(self) -> None:
        self._used_at: dict[CampusName, float] = {}

    def divide(self, campuses: dict[CampusName, CampusCore], now: float) -> None:
        relays = {name: relay for name, core in campuses.items() if (relay := core.state.reach.own_relay)}
        self._used_at.update((name, now) for name, relay in relays.items() if relay.link.granted)
        users = {name for name in relays if now < self._used_at.get(name, -inf) + IN_USE_SECONDS}
        for name, relay in relays.items():
            is_on_uplink = name in users or name == relay.campus
            of_uplink = 1 / len(users | {relay.campus}) if is_on_uplink else 1.0
            campuses[name].take_shares(relay.campus, 1 / len(users | {name}), of_uplink)
