"""Keeps a running instance's memory and disk in step with its record and with what it uses.

The host gives a growing job more at once, whether or not a controller is listening, and the record follows.
"""

from tidepool.host.core.capacity import Capacity
from tidepool.host.core.effects import Effect, Resize
from tidepool.host.core.instance import Instance
from tidepool.host.core.residence import most_room
from tidepool.model.growth import NOTHING, ceiling, larger, next_size, size_passed, sized
from tidepool.model.host_messages import Phase
from tidepool.model.job import JobRecord, Outcome
from tidepool.model.spec import Resources

LEAST_STEP = 1.1  # times what it uses. With less room than that, it would soon have to move anyway.


class Sizes:
    def __init__(self, capacity: Capacity, effects: list[Effect], shared_memory: int) -> None:
        self._capacity = capacity
        self._effects = effects
        self._shared_memory = shared_memory

    def follow(self, instance: Instance, record: JobRecord) -> None:
        """An edit may have changed the record's size. A job that no longer fits is saved and moves."""
        if instance.allotment.grown.within(record.needs):
            instance.allotment.grown = NOTHING
        if instance.run.phase is Phase.RUNNING and not instance.is_stopping:
            wanted = larger(record.needs, instance.allotment.grown)
            instance.move.for_room(wanted != instance.allotment.needs and not self._resize(instance, wanted))

    def passed(self, instance: Instance, outcome: Outcome, now: float) -> None:
        """The job uses more than its limit, and still runs."""
        size, used, needs = size_passed(outcome), outcome.used, instance.allotment.needs
        if instance.run.phase is not Phase.RUNNING or instance.is_frozen:
            return
        if used <= getattr(needs, size):  # it was measured just before it was resized
            return
        most = getattr(ceiling(needs, instance.spec), size)
        if used <= most and not instance.is_stopping:
            for amount in (next_size(used, most), next_size(used, most, LEAST_STEP)):
                if self._resize(instance, sized(needs, size, amount)):
                    instance.allotment.grown = sized(instance.allotment.grown, size, amount)
                    return
        # A snapshot stops it within moments. A job that saves itself goes on, perhaps for minutes.
        spare = self._capacity.lent if instance.traits.stops_on_demand else self._capacity.room().free
        is_runaway = size == "memory" and used - needs.memory > max(spare.memory, needs.memory // 4)
        stops_soon = instance.traits.stops_on_demand and not instance.notes.is_declined
        if is_runaway and not (stops_soon and used <= most):
            instance.abandon(outcome, now)
        else:
            instance.stop_once_saved(outcome, now, is_past_most=used > most)

    def _resize(self, instance: Instance, wanted: Resources) -> bool:
        """Returns False if the host has no room for that size. A VM keeps the memory it booted with."""
        allotment = instance.allotment
        needs, room = allotment.needs, allotment.memory_room
        more_memory, more_disk = wanted.memory - needs.memory, wanted.disk - needs.disk
        if room and room >= most_room(needs, instance.spec):  # all of its `disk` is in memory
            more_memory += more_disk
        if instance.traits.has_guest and wanted.memory != needs.memory:
            return False
        free = self._capacity.room().free.memory + (0 if allotment.is_guest else self._capacity.guests_memory)
        if more_memory > max(free, 0):
            return False
        if more_disk > 0 and not self._has_disk(instance, wanted, more_disk):
            return False
        allotment.needs, allotment.memory_room = wanted, room and room + more_memory
        self._effects.append(Resize(instance.job, instance.ticket, wanted, allotment.memory_room))
        return True

    def _has_disk(self, instance: Instance, wanted: Resources, more: int) -> bool:
        capacity = self._capacity
        if instance.allotment.memory_room and capacity.directories_in_memory + more > self._shared_memory:
            return False
        return more <= capacity.spare_bytes and capacity.can_back(wanted, instance.allotment.unused_disk)
