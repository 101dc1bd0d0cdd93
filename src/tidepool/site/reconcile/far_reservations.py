"""Asks other campuses to keep hosts for a restore that needs more than their free slots give (rule 13)."""

from math import inf

from tidepool.model.site_messages import Book, Tell
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.placement.runners import journey_seconds
from tidepool.site.placement.scoring import labs_for
from tidepool.site.reconcile.reservations import hosts_to_keep, room_wanted
from tidepool.site.state import CampusState


def gather_afar(job: Job, waited: float, patience: float, open_past: float, state: CampusState) -> None:
    """A host that is kept shows no free slot, so the same ones are asked each time."""
    run, saved = job.run, job.record.checkpoint
    if not state.fleet.other_labs or not state.clock.reached(
        run.asked_afar_at + state.tuning.retry_seconds / 2
    ):
        return
    holders = state.holders(job, saved) if saved else []

    def will_do(host: Host) -> bool:
        is_able = host.takes_more and not state.health.avoids(job, host) and host.lab.closes > open_past
        return (
            is_able
            and not job.instance_on(host)
            and journey_seconds(state, job, holders, host.lab) < patience
        )

    kept = {
        host: wanted
        for host in run.kept_afar
        if will_do(host) and (wanted := room_wanted(job, host, holders))
    }
    labs = labs_for(state, job.platform, state.fleet.other_labs)
    spent = state.health.spent_labs(job)
    labs = [lab for lab in labs if lab not in spent and journey_seconds(state, job, holders, lab) < patience]
    for host in (host for lab in labs for host in lab.free):
        if len(kept) >= hosts_to_keep(waited, state):
            break
        if job.could_run_on(host) and will_do(host):
            wanted = room_wanted(job, host, holders)
            if wanted and not host.unbooked.fits(wanted):
                kept[host] = wanted
    run.kept_afar, run.asked_afar_at = list(kept), state.clock.now if kept else -inf
    for host, wanted in kept.items():
        state.watch(job, host)
        state.to_broker.append(Tell(host.name, Book(job.id, wanted, gathers=True)))
        state.clock.again_in(state.tuning.retry_seconds)
