"""Chooses hosts for the copies that no save waits for: replicas and drafts."""

from tidepool.site.fleet import Campus, Host
from tidepool.site.job import Job
from tidepool.site.placement.places import takes_copy
from tidepool.site.placement.scoring import draw, is_closing
from tidepool.site.state import CampusState


def host_for_replica(state: CampusState, job: Job, campus: Campus) -> Host | None:
    """A host on that campus, for a copy that no save waits for."""

    def will_do(host: Host) -> bool:
        is_able = not host.is_limited and job.could_run_on(host)
        return is_able and host not in job.save.holders and takes_copy(state, job, host, None)

    labs = [lab for lab in campus.labs if lab.in_touch and not is_closing(state, lab)]
    for lab in sorted(labs, key=lambda lab: (not lab.free, state.random.random() / len(lab.hosts))):
        if drawn := draw(state, lab.hosts, will_do):
            return max(drawn, key=lambda host: (host in lab.free, host.unbooked.free.disk))
    return None


def neighbour_for_drafts(state: CampusState, job: Job, runner: Host) -> Host | None:
    """Another host in the runner's lab, for drafts: the same as last time, if it will do."""

    def will_do(host: Host) -> bool:
        return host.lab is runner.lab and not host.is_limited and takes_copy(state, job, host, runner)

    if runner.is_limited or state.clock.now < job.save.no_drafts_until:
        return None
    if job.save.neighbour and will_do(job.save.neighbour):
        return job.save.neighbour
    returned = (host for host in state.present.get(job.id, ()) if host.has_base(job.id))
    if known := next(filter(will_do, returned), None):
        return known
    drawn = draw(state, runner.lab.hosts, will_do)
    return max(
        drawn,
        key=lambda host: host.spare_memory / (1 + len(host.holdings)),
        default=None,
    )
