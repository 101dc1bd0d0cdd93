"""Notices that an instance's directory is in the wrong place. `host/core/residence.py` has the rule."""

import asyncio
import time

from tidepool.drivers.interface import OUT_OF_MEMORY, Launch
from tidepool.host.core import events
from tidepool.host.core.residence import footprint_of, most_room
from tidepool.host.instance.cost import CostMeter
from tidepool.host.instance.workplace import Workplace
from tidepool.model.job import Cause, Outcome

# A job that writes more than both, beyond what it keeps, rewrites much. The rate is 86 GB a day.
LEAST_REWRITTEN_BYTES = 256 << 20
LEAST_REWRITE_RATE = 1e6
LOOK_SECONDS = (1.0, 60.0)  # least and most
LOOK_SHARE_OF_AGE = 1 / 8
DISK_LOOK_SECONDS, DISK_STEPS = 10.0, 32
LEAST_GROWTH_BYTES = 8 << 20
OUTGROWN = "its files outgrew the memory that its host had for them"


async def watch_writes(place: Workplace, meter: CostMeter) -> None:
    """A large writable mapping shows it within seconds, long before the kernel has written anything back."""
    began, use, (least, most) = time.monotonic(), place.use, LOOK_SECONDS
    while not (place.memory_room or footprint_of(place.order.record, place.order.spec)):
        age = time.monotonic() - began
        maps_much = min(use.mapped, use.directory) > LEAST_REWRITTEN_BYTES
        rewrites = use.written - use.directory > max(LEAST_REWRITTEN_BYTES, LEAST_REWRITE_RATE * age)
        # A young job is stopped at once, and only a leader can start it again.
        if meter.can_be_saved and (maps_much or rewrites) and await place.services.vault.line.has_a_leader():
            footprint = use.memory + max(use.directory, min(use.mapped, 2 * use.directory))
            place.services.tell(events.RewritesMuch(place.job, place.ticket, footprint))
        await asyncio.sleep(min(max(least, LOOK_SHARE_OF_AGE * age), most))


async def watch_disk(place: Workplace, launch: Launch) -> None:
    """Copies, its software or its captures may be given the part of its `disk` that it does not take."""
    told, step = 0, launch.limits.disk // DISK_STEPS + 1
    while True:
        await asyncio.sleep(DISK_LOOK_SECONDS)
        in_memory = launch.use.directory if place.memory_room else 0
        if (used := max(launch.disk_used.bytes - in_memory, 0) // step * step) != told:
            place.services.tell(events.DiskUsed(place.job, place.ticket, told := used))


async def watch_size(place: Workplace) -> None:
    """A last save before a closing is timed by this."""
    told = 0
    while True:
        await asyncio.sleep(DISK_LOOK_SECONDS)
        size = place.use.directory + place.use.memory * place.traits.captures_processes
        if abs(size - told) > max(told // 4, LEAST_GROWTH_BYTES):
            place.services.tell(events.Measured(place.job, place.ticket, told := size))


def unless_outgrown(place: Workplace, outcome: Outcome) -> Outcome:
    """A want of memory is not the job's, if its directory may have caused it."""
    needs, room = place.order.record.needs, place.memory_room
    wants_memory = outcome.cause is Cause.MEMORY_LIMIT or outcome == OUT_OF_MEMORY
    is_large = outcome.cause is Cause.KILLED and place.use.memory + place.use.directory > room
    if 0 < room < most_room(needs, place.order.spec) and (wants_memory or is_large):
        return Outcome(Cause.LOST, detail=OUTGROWN, footprint=2 * room)
    return outcome
