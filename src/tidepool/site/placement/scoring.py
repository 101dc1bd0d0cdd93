"""What the choices of a runner and of a holder have in common."""

import heapq
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, islice
from math import inf
from typing import TypeVar

from tidepool.model.platforms import Platform
from tidepool.site.fleet import Host, Lab
from tidepool.site.job import Job
from tidepool.site.state import CampusState

LEAST_SIZE = 1 << 20  # so that a job with next to nothing to save still prefers an idle link

T = TypeVar("T")


def is_closing(state: CampusState, lab: Lab) -> bool:
    return lab.closes - state.clock.now < state.tuning.closing_seconds


def leave_at(job: Job, host: Host, state: CampusState) -> float:
    """When the job should quit the host's lab. Each job has its own time, so that the link keeps up."""
    return host.lab.closes - state.tuning.evacuate_seconds * (0.3 + 0.7 * job.turn)


def labs_for(state: CampusState, platform: Platform | None, labs: list[Lab]) -> list[Lab]:
    """Those in which some host could resume a snapshot that is bound to that."""
    if platform is None:
        return labs
    resuming = state.fleet.platforms.resuming(platform)
    return [lab for lab in labs if lab.name in resuming]


def write_seconds(state: CampusState, size: float) -> float:
    """What so many bytes on a disk cost other jobs, whose saves they put off."""
    return state.tuning.prior_hazard * state.fleet.writes.saves.pressure**2 / 2 * size


def writes_are_dear(state: CampusState) -> bool:
    return state.fleet.writes.is_spent or write_seconds(state, 1e9) > state.tuning.dear_seconds_a_gigabyte


def fetch_seconds(state: CampusState, job: Job, host: Host) -> float:
    return max(job.size, LEAST_SIZE) / state.fleet.plans.campus(host.lab.campus).host_link


def throttled(state: CampusState, job: Job, host: Host) -> float:
    """What an owner's limits or a slow link would cost the job, if it is worth avoiding the host for."""
    measured = state.speeds.rate_of(host)
    if not host.is_limited and measured == inf:
        return 0.0
    link = min(host.links[0].inward.budget, measured)
    rate = min(link, host.wear.budget if host.wear else inf)
    inputs = job.spec.inputs.size if job.spec.inputs and not job.record.saved else 0
    seconds = max((job.pace.delta_size or job.size) / rate, inputs / link)
    tuning = state.tuning
    return (
        min(seconds, tuning.remote_loss_seconds)
        if seconds > tuning.bearable_save_seconds or measured < inf
        else 0.0
    )


def draw(state: CampusState, hosts: list[Host], will_do: Callable[[Host], bool]) -> list[Host]:
    start = state.random.randrange(len(hosts))
    return list(islice(filter(will_do, chain(hosts[start:], hosts[:start])), state.tuning.draws))


def cheapest_first(
    choices: Iterable[tuple[float, T]], more_loss: Callable[[T], float]
) -> Iterator[tuple[float, T]]:
    """By both losses together. The second is never below 0, so only the leaders are asked for it."""
    heap = [(loss, True, place, choice) for place, (loss, choice) in enumerate(choices)]
    heapq.heapify(heap)
    while heap:
        loss, is_partial, place, choice = heapq.heappop(heap)
        if is_partial and (more := more_loss(choice)):
            heapq.heappush(heap, (loss + more, False, place, choice))
        else:
            yield loss, choice


def best_drawn(
    state: CampusState,
    hosts: list[Host],
    will_do: Callable[[Host], bool],
    loss: Callable[[Host], float],
    more_loss: Callable[[Host], float] = lambda host: 0.0,
    may_do: Callable[[Host], bool] = lambda host: host.takes_more,
) -> Host | None:
    """`may_do` is a quick part of `will_do`. The rest is asked only of the winner, unless that fails it."""
    for test in may_do, will_do:
        if not (drawn := draw(state, hosts, test)):
            break
        _, best = next(cheapest_first(zip(map(loss, drawn), drawn, strict=True), more_loss))
        if test is will_do or will_do(best):
            return best
    return None


def noisy(state: CampusState, value: float) -> float:
    return value * (1 + state.tuning.noise * state.random.random())
