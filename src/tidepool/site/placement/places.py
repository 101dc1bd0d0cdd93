"""Where a copy may go at all, and which kinds of lab come first."""

from collections.abc import Iterator
from enum import IntEnum

from tidepool.policy.cadence import affordable_interval, weight_of
from tidepool.site.fleet import Host, Lab
from tidepool.site.job import Job, RunPhase
from tidepool.site.placement.disk import disk_for
from tidepool.site.placement.scoring import is_closing
from tidepool.site.state import CampusState


class Place(IntEnum):
    """For a copy. A worse kind of place is used only if no better has room."""

    HOME = 0
    RUNNERS_POWER = 1
    REMOTE = 2
    CLOSING = 3
    RUNNERS_LAB = 4
    NOWHERE = 5


_PLACES = tuple(Place)
_HOME = Place.HOME  # which is asked of every lab, and an enum's members are slow to look up


def place_of(state: CampusState, lab: Lab, runner: Host | None) -> Place:
    if runner and lab is runner.lab:
        return Place.RUNNERS_LAB
    if is_closing(state, lab):
        return Place.CLOSING
    if lab.campus != state.fleet.campus:
        return Place.REMOTE
    return Place.RUNNERS_POWER if runner and lab.fails_with(runner.lab) else _HOME


def tiers_of_labs(
    state: CampusState, job: Job, runner: Host | None, taken: set[Lab], better_than: Place
) -> Iterator[list[Lab]]:
    fleet = state.fleet
    if any(lab.is_frail for lab in taken):
        taken = taken | {lab for lab in fleet.labs.values() if lab.is_frail}

    def labs_in(place: Place) -> list[Lab]:
        labs = fleet.home_labs if place < Place.REMOTE else fleet.labs.values()
        return [
            lab for lab in labs if lab.in_touch and lab not in taken and place_of(state, lab, runner) is place
        ]

    is_choked = False
    for place in _PLACES[:better_than]:
        if place is Place.REMOTE and not _uplink_allows(state, job):
            is_choked = True
        else:
            yield labs_in(place)
    # Saves that wait for a choked uplink lose more than a copy beside the runner risks.
    if is_choked and better_than is Place.NOWHERE:
        yield labs_in(Place.REMOTE)


def _uplink_allows(state: CampusState, job: Job) -> bool:
    fleet, tuning = state.fleet, state.tuning
    if sum(lab.in_touch > 0 for lab in fleet.home_labs) < 2:
        return True  # one copy must cross it anyway, and the second is relayed on the far side
    uplink = fleet.uplink.outward
    if job.run.phase is RunPhase.IDLE:  # it has no saves to wait for that
        return uplink.backlog_seconds <= tuning.move_backlog_seconds
    first_copy_seconds = (uplink.owed_bytes + job.size) / uplink.budget
    interval = affordable_interval(weight_of(job.pace.delta_size), uplink, tuning)
    return max(first_copy_seconds, interval) <= max(job.pace.interval, tuning.recheck_seconds)


def takes_copy(state: CampusState, job: Job, host: Host, runner: Host | None) -> bool:
    return takes_copy_slowly(state, job, host, runner) and not state.speeds.holds_up(job, host, runner)


def takes_copy_slowly(state: CampusState, job: Job, host: Host, runner: Host | None) -> bool:
    return not host.is_in_the_way(job.id) and could_hold(state, job, host, runner)


def could_hold(state: CampusState, job: Job, host: Host, runner: Host | None) -> bool:
    return (
        host.takes_more
        and host.keeps_copies
        and job.may_use(host)
        and host is not runner
        and not job.cannot_vouch(host)
        and (host.has_base(job.id) or min(disk_for(job, host, state), host.writes_left) >= job.stored_size)
        and not state.health.avoids(job, host)
    )
