"""Makes a candidate for a job: a host with a slot and a verified directory. Every start takes this path."""

from collections.abc import Callable

from tidepool.model.host_messages import Discard, InstanceReport, Phase
from tidepool.model.job import Outcome
from tidepool.model.reasons import Reason
from tidepool.model.site_messages import Hold
from tidepool.model.units import counted
from tidepool.policy.rationing import Worth
from tidepool.site.desk import RETRY_SECONDS, Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Attempt, Job
from tidepool.site.tending.choosing import Chooser
from tidepool.site.tending.inputs import Inputs
from tidepool.site.transfers import Transfers

ANSWER_SECONDS = 1.5  # a host that has not begun by then may be silent, and no restore waits on one
MOST_DOUBLINGS = 3  # of that, when host after host is late: the controller itself may be behind


class Candidates:
    def __init__(self, desk: Desk, chooser: Chooser, transfers: Transfers) -> None:
        self._desk = desk
        self._chooser = chooser
        self._transfers = transfers
        self.inputs = Inputs(desk, transfers)

    def begin(
        self, job: Job, sources: list[Host], patience: float, no_better: Callable[[Host], bool] | None = None
    ) -> Attempt | None:
        """Pick a host and book its slot. On another campus, the copy must get there within `patience`."""
        desk, record = self._desk, job.record
        running = desk.named([record.runner.host]) if record.runner else []
        barred = [host for host in running if job.instance_on(host)]
        if record.faults and desk.health.has_untried_host(job):
            barred += desk.named(record.faults)
        host = self._chooser.runner(
            job, sources, patience, lambda host: host in barred or (no_better is not None and no_better(host))
        )
        if host is None:
            return None
        job.attempt = attempt = Attempt(host, record.checkpoint)
        desk.book(host, job.id, record.needs)
        desk.watch(job, host)
        return attempt

    def advance(self, job: Job, attempt: Attempt, sources: list[Host]) -> InstanceReport | None:
        """Take the next step, and return the candidate once it is ready. A failed attempt is abandoned."""
        desk, host = self._desk, attempt.host
        instance = job.instance_on(host)
        if not host.in_touch or attempt.origin != job.record.checkpoint:
            self.abandon(job)
        elif attempt.asked_at is None:
            self._fetch_then_prepare(job, attempt, sources)
        elif instance and instance.origin == attempt.origin and not instance.epoch:
            attempt.ticket, job.unanswered = instance.ticket, 0
            desk.unbook(host, job.id)
            if instance.ending:
                self.failed(job, host, instance, instance.ending.outcome)
                self.abandon(job)
            elif instance.phase is Phase.READY:
                self.inputs.done(job, host)
                return instance
        elif attempt.ticket or desk.now >= attempt.asked_at + _patience(job):
            job.unanswered += attempt.ticket is None
            desk.health.back_off(job, host, RETRY_SECONDS, desk.now)
            self.abandon(job)
        else:
            desk.wake(job, attempt.asked_at + _patience(job))
        return None

    def abandon(self, job: Job) -> None:
        """Give up the attempt. Whatever the host has made of it is then discarded as a stray."""
        if attempt := job.attempt:
            job.attempt = None
            self.inputs.done(job, None)
            self._desk.unbook(attempt.host, job.id)
            self._desk.stirred[job] = None
            shipment = self._transfers.of(job).get(attempt.host)
            if shipment and attempt.host not in job.targets:
                self._transfers.cancel(shipment)

    def discard_strays(self, job: Job) -> None:
        desk, record = self._desk, job.record
        for host in desk.present.get(job.id, ()):
            instance = host.holdings[job.id].instance
            if instance is None or instance.epoch or not host.in_touch:
                continue
            attempt = job.attempt
            wanted = attempt is not None and attempt.host is host and attempt.asked_at is not None
            granted = any(p and p.ticket == instance.ticket for p in (record.runner, record.trial))
            if not (wanted or granted):
                desk.order(host, Discard(job.id, instance.ticket))
                desk.health.back_off(job, host, 0.2, desk.now)

    def failed(self, job: Job, host: Host, instance: InstanceReport, outcome: Outcome) -> None:
        """A candidate or an instance came to nothing on that host. A job that can run nowhere is held."""
        desk, runner = self._desk, job.record.runner
        desk.health.failed(job, host, instance, outcome, desk.now)
        if runner and runner.ticket != instance.ticket and _may_still_run(job, desk.fleet.hosts[runner.host]):
            return
        if desk.health.cannot_be_set_up(job, desk.now):
            tried = counted(len(desk.health.failed_on(job)), "host")
            desk.health.blame(job)
            desk.health.forget(job)
            desk.change(
                job, Hold(f"It could not be set up on any of {tried}: {outcome.detail}", Reason.CANNOT_SET_UP)
            )

    def _fetch_then_prepare(self, job: Job, attempt: Attempt, sources: list[Host]) -> None:
        desk, host = self._desk, attempt.host
        order = None
        if desk.health.avoids(job, host, desk.now):
            self.abandon(job)
        elif attempt.origin is None or host in sources:
            order = self.inputs.prepare(job, host)
        elif not self._transfers.ship(job, attempt.origin, sources, host, Worth.RESTORE):
            desk.health.back_off(job, host, RETRY_SECONDS, desk.now)
            self.abandon(job)
        if order:
            attempt.asked_at = desk.now
            desk.invite(job)
            desk.order(host, order)
            desk.wake(job, desk.now + _patience(job))


def _may_still_run(job: Job, runner: Host) -> bool:
    if runner.in_touch:
        return job.instance_on(runner) is not None or not runner.has_told_of(job.id)
    return not runner.is_known_gone


def _patience(job: Job) -> float:
    return ANSWER_SECONDS * (1 << min(job.unanswered, MOST_DOUBLINGS))
