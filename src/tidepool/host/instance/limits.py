"""Carries a running job's excesses to the core, and the core's new limits to its sandbox."""

import asyncio

from msgspec.structs import replace

from tidepool.drivers.interface import Launch
from tidepool.host.core import events
from tidepool.host.instance.residence import unless_outgrown
from tidepool.host.instance.workplace import Workplace
from tidepool.model.job import Outcome
from tidepool.model.spec import Resources


class Limits:
    def __init__(self, place: Workplace) -> None:
        self.lent_memory, self.is_guest = 0, False
        self._place = place
        self._launch: Launch | None = None

    def govern(self, launch: Launch) -> None:
        """Call it before the sandbox starts."""
        place, loop = self._place, asyncio.get_running_loop()

        def is_spared(outcome: Outcome) -> bool:
            if launch.use.memory <= launch.limits.memory and unless_outgrown(place, outcome) != outcome:
                return False  # it is the directory that lacks memory
            loop.call_soon_threadsafe(
                place.services.tell, events.PassedLimit(place.job, place.ticket, outcome, place.used())
            )
            return True

        self._launch = launch
        if not place.traits.has_guest:  # which keeps to its own limits
            launch.is_spared = is_spared
            launch.lent_memory, launch.is_guest = self.lent_memory, self.is_guest

    def resize(self, needs: Resources, memory_room: int) -> None:
        place = self._place
        place.order = replace(place.order, record=replace(place.order.record, needs=needs))
        place.memory_room = place.memory_room and memory_room
        if launch := self._launch:
            launch.limits, launch.memory_room = needs, place.memory_room
        for follow in place.use.on_resize:
            follow(needs)
