"""Decides which hosts are to hold a job's checkpoints: the same as last time, while they will do."""

from tidepool.model.fleet import HostState
from tidepool.model.job import Proposal
from tidepool.policy.cadence import use_of_allowance, weight_of
from tidepool.policy.links import path
from tidepool.site.desk import RETRY_SECONDS, Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.tending.choosing import ABROAD, CLOSING, OWN_LAB, Chooser
from tidepool.site.tending.moves import leave_at
from tidepool.site.transfers import Transfers

HOLDERS = 2
CHEAP_COPY_SECONDS = 0.2  # such a holder is replaced even by a controller that doubts itself,
FAILOVER_SECONDS = 1.5  # once most hosts have had time to find that
GATHERING_SECONDS = 3.0  # after a campus's first host is back, until each of its labs has one
LOOK_AGAIN_SECONDS = 0.1


class Targets:
    def __init__(self, desk: Desk, chooser: Chooser, transfers: Transfers) -> None:
        self._desk = desk
        self._chooser = chooser
        self._transfers = transfers

    def choose(self, job: Job, runner: Host | None) -> None:
        desk = self._desk
        kept: list[Host] = []
        for host in job.targets or desk.named(job.record.holders):
            if host is not runner and self._will_stay(job, host) and all(host.lab is not k.lab for k in kept):
                kept.append(host)
        del kept[HOLDERS:]
        while len(kept) < HOLDERS and (chosen := self._next_holder(job, runner, kept)):
            kept.append(chosen)
        if len(kept) < 2:
            desk.wake(job, desk.now + RETRY_SECONDS)
        elif job.proposal is None and not self._transfers.of(job):
            self._improve(job, runner, kept)
        elif desk.now < desk.doubts.back_at + GATHERING_SECONDS:
            self._bring_home(job, runner, kept)
        elif job.proposal and job.is_being_rescued:
            self._rescue_to_a_slot(job, job.proposal, runner, kept)
        if kept != job.targets:
            self._set(
                job, sorted(kept, key=lambda host: (not host.local, host.lab.link.outward.pressure)), runner
            )
        elif runner and runner is not job.route_from:
            self.weigh(job, runner)

    def weigh(self, job: Job, runner: Host | None) -> None:
        """Enter the job's saves on the links that they will cross."""
        for link in job.route:
            link.weight = max(0.0, link.weight - job.weight)
            link.savers -= 1
        route = [host.wear for host in (runner, *job.targets) if host and host.wear]
        sender = runner
        for target in job.targets:
            target.target_of[job.id] = runner.lab.name if runner else None
            if sender:
                route += path(sender, target)
                sender = target
        job.route, job.route_from = route, runner
        # A first copy that weighed nothing would make its holders' labs look idle, and draw every other.
        size = job.delta_size if job.record.saved else job.size
        job.weight = weight_of(size) * use_of_allowance(job.affordable, job.interval)
        for link in route:
            link.weight += job.weight
            link.savers += 1

    def forget(self, job: Job) -> None:
        self._set(job, [], None)

    def _next_holder(self, job: Job, runner: Host | None, kept: list[Host]) -> Host | None:
        is_last = len(kept) == HOLDERS - 1
        if is_last and self._lacks_free_slot(job, kept) and (free := self._free_holder(job, runner, kept)):
            return free
        return self._chooser.holder(job, runner, kept)

    def _free_holder(self, job: Job, runner: Host | None, beside: list[Host]) -> Host | None:
        return self._chooser.holder(job, runner, beside, nearer_than=ABROAD, with_slot=True)

    def _improve(self, job: Job, runner: Host | None, kept: list[Host]) -> None:
        """Swap one holder for a better. It keeps the saved copy meanwhile, so this is done between saves."""
        desk, chooser = self._desk, self._chooser
        for index, host in enumerate(kept):
            distance = OWN_LAB + 1 if host.drained else chooser.distance(host.lab, runner)
            if distance and (distance != CLOSING or desk.now >= leave_at(job, host, desk)):
                others = kept[:index] + kept[index + 1 :]
                if better := chooser.holder(job, runner, others, nearer_than=distance):
                    kept[index] = better
                    return
        is_steady = job.record.runner is not None and not (job.attempt or job.record.trial)
        has_time = job.size / kept[0].links[0].inward.budget < job.interval / 2
        if is_steady and has_time and self._lacks_free_slot(job, kept):
            kept[-1] = self._free_holder(job, runner, kept[:-1]) or kept[-1]

    def _bring_home(self, job: Job, runner: Host | None, kept: list[Host]) -> None:
        """A holder abroad that was chosen before our labs were back may have lost its controller too."""
        for index, host in enumerate(kept):
            if not host.local and not host.has_base(job.id):
                others = kept[:index] + kept[index + 1 :]
                kept[index] = self._chooser.holder(job, runner, others, nearer_than=ABROAD) or host
                self._desk.wake(job, self._desk.now + LOOK_AGAIN_SECONDS)

    def _rescue_to_a_slot(self, job: Job, proposal: Proposal, runner: Host | None, kept: list[Host]) -> None:
        """If a delta is most of a copy, send the copy to a host that can run it, and spare a third hop."""
        sources = self._desk.sources(job, proposal.checkpoint)
        unserved = [host for host in kept if host not in sources and host not in self._transfers.of(job)]
        if (
            unserved
            and 2 * proposal.delta_size > proposal.size
            and self._lacks_free_slot(job, kept + sources)
        ):
            others = [host for host in kept if host is not unserved[-1]]
            if free := self._free_holder(job, runner, others):
                kept[:] = [*others, free]

    def _lacks_free_slot(self, job: Job, kept: list[Host]) -> bool:
        """Whether a restore would have to fetch its copy, though there are slots to spare."""
        if any(host.has_slot_for(job.spec, job.record.needs) for host in kept):
            return False
        labs, share = self._desk.fleet.home_labs, self._desk.tuning.standby_free_share
        return sum(lab.free_slots for lab in labs) > share * sum(lab.slots for lab in labs)

    def _will_stay(self, job: Job, host: Host) -> bool:
        desk = self._desk
        if host.in_touch:
            serving = host.address is not None and (host.state is HostState.READY or host.has_base(job.id))
            return serving and (not desk.health.avoids(job, host, desk.now) or self._is_current(job, host))
        if host.is_known_gone or job.is_being_rescued:
            return False
        # Waiting for a silent holder is worth about what a first copy to another would cost.
        patience = min(2 * job.size / host.links[0].inward.budget, desk.tuning.holder_patience_seconds)
        # After a whole campus restarts, hosts come back as they finish checking their copies.
        until = max(host.since + patience, desk.doubts.back_at + 2 * patience)
        if patience < CHEAP_COPY_SECONDS:
            until = max(until, min(desk.doubts.settled_at, host.since + FAILOVER_SECONDS))
        else:
            until = max(until, desk.doubts.settled_at)
        if desk.now >= until:
            return False
        desk.wake(job, until)
        return True

    def _is_current(self, job: Job, host: Host) -> bool:
        return host.has_copy(job.id, job.proposal.checkpoint if job.proposal else job.record.checkpoint)

    def _set(self, job: Job, targets: list[Host], runner: Host | None) -> None:
        for host in job.targets:
            if host not in targets:
                host.target_of.pop(job.id, None)
                shipment = self._transfers.of(job).get(host)
                if shipment and not (job.attempt and job.attempt.host is host):
                    self._transfers.cancel(shipment)
        job.targets = targets
        for host in targets:
            self._desk.watch(job, host)
        self.weigh(job, runner)
