"""What jobs that lost their hosts may do to others: come to a host that is in use, and leave it again."""

from collections.abc import Iterator
from itertools import pairwise
from math import inf

from drills.history.evidence import Evidence
from drills.record import Json
from tidepool.model.reasons import LEFT_SHARED_HOST, HostReason

_GAVE_MEMORY_BACK = HostReason.SHARED_MEMORY_IS_NEEDED.words


def departures(run: Evidence) -> Iterator[Json]:
    """The restored instances that left a host where an earlier job still ran. A move goes on at once."""
    for instances in run.instances.values():
        for left, after in pairwise(instances[1:]):
            has_moved = left["ended"] == LEFT_SHARED_HOST and after["started_at"] <= left["ended_at"] + 1
            if (has_moved or _GAVE_MEMORY_BACK in left["ended"]) and _joined(run, left) > 1:
                yield left


def least_speed(run: Evidence, instance: Json) -> float:
    """Half, if its host ran more jobs than it has slots at some time in its life."""
    arrivals = (each for each in run.instances_on[instance["host"]] if _lives(instance, each["started_at"]))
    most = max(_joined(run, each) for each in (instance, *arrivals))
    return 0.5 if most > run.nodes[instance["host"]].slots else 1.0


def _joined(run: Evidence, instance: Json) -> int:
    """How many its host had once it had started."""
    return sum(_lives(each, instance["started_at"]) for each in run.instances_on[instance["host"]])


def _lives(instance: Json, at: float) -> bool:
    return bool(instance["started_at"] <= at < (instance["ended_at"] or inf))
