"""Chooses the peers that keep a job's drafts in memory."""

from tidepool.site.fleet import Host, Lab
from tidepool.site.job import Job
from tidepool.site.placement.places import Place, place_of, takes_copy
from tidepool.site.placement.scoring import best_drawn, draw, writes_are_dear
from tidepool.site.state import CampusState

MEMORY_MARGIN = 1.25  # since hosts report their memory only roughly


def has_memory_for_drafts(state: CampusState, job: Job, host: Host) -> bool:
    save, held = job.save, job.pace.held
    if (
        host is save.refused_draft
        and state.clock.now < save.no_drafts_until + state.tuning.longest_backoff_seconds
    ):
        return False
    margin = 1.0 if held and held[0] is host else MEMORY_MARGIN
    return job.pace.fits_in_memory(host, margin * job.draft_size_on(host))


def pause_drafts(state: CampusState, job: Job) -> None:
    """The pause is brief if no saves will take the place of drafts."""
    tuning = state.tuning
    most = 2 * tuning.revisit_seconds if writes_are_dear(state) else tuning.longest_interval_seconds
    job.save.pause_drafts(state.clock.now, tuning.transfer_backoff_seconds, most)


def far_neighbours(state: CampusState, job: Job, runner: Host) -> list[Host]:
    """Hosts in other labs with the memory for its drafts: the last one, and the best new one."""

    def will_do(host: Host) -> bool:
        return (
            has_memory_for_drafts(state, job, host)
            and host.lab in labs
            and not (host.is_limited or host in job.save.holders)
            and takes_copy(state, job, host, runner)
        )

    def pressure(lab: Lab) -> float:
        relay = state.reach.way(runner, lab.hosts[0], job.spec.campuses).relay
        return lab.link.inward.pressure_at(1.0) + (relay.link.pressure if relay else 0.0)

    labs = [lab for lab in state.fleet.home_labs if place_of(state, lab, runner) is Place.HOME]
    last = job.save.neighbour
    found = [last] if last and will_do(last) else []
    for lab in sorted(labs, key=pressure):
        if roomiest := best_drawn(state, lab.hosts, will_do, lambda host: -host.spare_memory):
            return [*found, roomiest]
    return found


def far_peer(state: CampusState, job: Job, runner: Host) -> Host | None:
    """For a campus without a broker. One that has the memory is best, and next one that has the base."""

    def will_do(host: Host) -> bool:
        return (
            host.local
            and host.takes_more
            and host.lab is not runner.lab
            and not state.health.avoids(job, host)
        )

    last = job.pace.drafts_to or job.save.neighbour
    known = [host for host in [*filter(None, [last]), *job.save.holders] if will_do(host)]
    if roomy := next((host for host in known if has_memory_for_drafts(state, job, host)), None):
        return roomy
    if found := [*filter(will_do, far_neighbours(state, job, runner)), *known]:
        return found[0]
    labs = (lab for lab in state.fleet.home_labs if lab is not runner.lab)
    drawn = (
        draw(state, lab.hosts, lambda h: will_do(h) and takes_copy(state, job, h, runner)) for lab in labs
    )
    return next((hosts[0] for hosts in drawn if hosts), None)


def has_near_neighbours(state: CampusState, job: Job, runner: Host) -> bool:
    """One behind a relay does not count: that costs as many links as another lab does, and is less safe."""
    if runner.address is None and runner.lab in state.reach.walled:
        return False
    other = next((host for host in runner.lab.hosts if host is not runner and host.in_touch), None)
    return other is not None and not state.reach.way(runner, other, job.spec.campuses, may_try=True).relay


def neighbour_for_drafts(state: CampusState, job: Job, runner: Host) -> Host | None:
    """Another host in the runner's lab, for drafts: the same as last time, if it will do."""

    def will_do(host: Host) -> bool:
        if writes_are_dear(state) and not has_memory_for_drafts(state, job, host):
            return False
        return host.lab is runner.lab and not host.is_limited and takes_copy(state, job, host, runner)

    if (
        runner.is_limited
        or state.clock.now < job.save.no_drafts_until
        or not has_near_neighbours(state, job, runner)
    ):
        return None
    if job.save.neighbour and will_do(job.save.neighbour):
        return job.save.neighbour
    returned = (host for host in state.present.get(job.id, ()) if host.has_base(job.id))
    if known := next(filter(will_do, returned), None):
        return known
    return best_drawn(
        state, runner.lab.hosts, will_do, lambda host: -host.spare_memory / (1 + len(host.holdings))
    )
