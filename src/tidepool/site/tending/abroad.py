"""Repeats what may have been lost on its way to or from a host of another campus."""

from tidepool.model.host_messages import Ask
from tidepool.site.desk import RETRY_SECONDS, Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.transfers import Transfers


def ask_abroad(job: Job, desk: Desk, transfers: Transfers) -> None:
    awaited = [h for h in job.watched if not h.local and h.in_touch and _awaits(job, h, transfers)]
    if not awaited:
        return
    if desk.now >= job.asked_abroad_at + RETRY_SECONDS:
        job.asked_abroad_at = desk.now
        for host in awaited:
            desk.order(host, Ask(job.id))
            if job.id in host.bookings:
                desk.book(host, job.id, job.record.needs)
    desk.wake(job, job.asked_abroad_at + RETRY_SECONDS)


def _awaits(job: Job, host: Host, transfers: Transfers) -> bool:
    shipment = transfers.of(job).get(host)
    return (
        (job.id not in host.holdings and host.name in job.record.possible_holders)
        or (shipment is not None and shipment.ordered_at is not None)
        or (job.attempt is not None and job.attempt.host is host)
        or (job.record.trial is not None and job.record.trial.host == host.name)
    )
