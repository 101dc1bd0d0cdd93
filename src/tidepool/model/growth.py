"""How a job's memory and disk grow by themselves, up to `max_memory` and `max_disk`."""

from msgspec.structs import replace

from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import JobSpec, Resources

NOTHING = Resources(0, 0, 0)
STEP = 1.5  # times what it uses, so that a job which has to move for it does so seldom
ROUNDING_BYTES = 1 << 20
_SIZES = {Cause.MEMORY_LIMIT: "memory", Cause.DISK_LIMIT: "disk"}


def size_passed(outcome: Outcome) -> str:
    """The field of `Resources` whose limit it has passed, or nothing."""
    return _SIZES.get(outcome.cause, "")


def sized(needs: Resources, size: str, amount: int) -> Resources:
    return replace(needs, **{size: amount})


def larger(needs: Resources, other: Resources) -> Resources:
    return Resources(max(needs.memory, other.memory), max(needs.disk, other.disk), needs.cores)


def ceiling(needs: Resources, spec: JobSpec) -> Resources:
    """An edit or a release may have gone past the spec's."""
    return larger(needs, Resources(spec.max_memory or 0, spec.max_disk or 0))


def grown_to(needs: Resources, spec: JobSpec, given: Resources) -> Resources:
    """With what its host has given it, as far as the spec allows."""
    most = ceiling(needs, spec)
    return larger(needs, Resources(min(given.memory, most.memory), min(given.disk, most.disk)))


def next_size(used: int, most: int, step: float = STEP) -> int:
    wanted = int(step * used)
    return min(wanted + -wanted % ROUNDING_BYTES, most)
