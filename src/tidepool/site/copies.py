"""Keeps a job's checkpoints on hosts in different labs: spreads new ones, commits them and repairs losses."""

from msgspec.structs import replace

from tidepool.model.fleet import HostState
from tidepool.model.job import Checkpoint, Proposal, beyond
from tidepool.model.site_messages import Save, SetHolders
from tidepool.policy.cadence import use_of_allowance, weight_of
from tidepool.policy.links import path
from tidepool.policy.rationing import Worth
from tidepool.site.choosing import ABROAD, CLOSING, OWN_LAB, Chooser
from tidepool.site.desk import RETRY_SECONDS, Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.moves import leave_at
from tidepool.site.transfers import Transfers

HOLDERS = 2
MOST_HOLDERS = 6  # keeps a job's record small


def spans_two_labs(hosts: list[Host]) -> bool:
    return any(host.lab is not hosts[0].lab for host in hosts)


def _counted(job: Job, sources: list[Host], runner: Host | None) -> list[Host]:
    """Neither the runner's copy nor its neighbour's is one of the two (rule 3)."""
    own_lab = runner.lab if runner else None
    return [
        host for host in sources if host.lab is not own_lab or (host in job.targets and host is not runner)
    ]


def _is_first_hop(sources: list[Host], runner: Host | None) -> bool:
    """The bytes leave the runner's lab once, and the first holder passes them on."""
    return runner is not None and all(host.lab is runner.lab for host in sources)


class Copies:
    def __init__(self, desk: Desk, chooser: Chooser, transfers: Transfers) -> None:
        self._desk = desk
        self._chooser = chooser
        self._transfers = transfers

    def save(self, job: Job, proposal: Proposal, runner: Host, worth: Worth = Worth.SAVE) -> bool:
        """Bring the proposal nearer to being saved. False if that cannot be done now."""
        desk = self._desk
        sources = desk.sources(job, proposal.checkpoint)
        vouched = _counted(job, sources, runner)
        if spans_two_labs(vouched):
            if proposal.receipts:  # a draft may have been saved since it was captured
                proposal = replace(proposal, receipts=beyond(job.record.output, proposal.receipts))
            desk.change(job, Save(proposal, tuple(host.name for host in vouched[:MOST_HOLDERS])))
            return True
        if not sources:
            return False
        self._choose_targets(job, runner)
        self._spread(job, proposal.checkpoint, sources, runner, worth)
        return len(job.targets) >= 2

    def repair(self, job: Job, checkpoint: Checkpoint, runner: Host | None) -> None:
        """Keep the saved checkpoint on enough hosts besides the one that runs the job, or is about to."""
        desk = self._desk
        sources = desk.sources(job, checkpoint)
        if not sources:
            return
        if desk.unsettled:
            desk.wake(job, desk.doubts.settled_at)
            return
        self._choose_targets(job, runner)
        enough = spans_two_labs(_counted(job, sources, runner))
        self._spread(job, checkpoint, sources, runner, Worth.SPARE if enough else Worth.REPAIR)
        if not job.changing:
            self._record_holders(job, checkpoint, sources, runner)

    def is_gone(self, job: Job, host: Host, checkpoint: Checkpoint) -> bool:
        """Whether the host is known not to have that copy, as against being out of touch."""
        if host.state is HostState.REVOKED:
            return True
        return host.has_told_of(job.id) and not host.has_copy(job.id, checkpoint)

    def weigh(self, job: Job, runner: Host | None) -> None:
        """Enter the job's saves on the links that they will cross."""
        for link in job.route:
            link.weight = max(0.0, link.weight - job.weight)
        route = [host.wear for host in (runner, *job.targets) if host and host.wear]
        sender = runner
        for target in job.targets:
            target.standby_for[job.id] = runner.lab.name if runner else None
            if sender:
                route += path(sender, target)
                sender = target
        job.route = route
        job.weight = weight_of(job.delta_size) * use_of_allowance(job.affordable, job.interval)
        for link in route:
            link.weight += job.weight

    def forget(self, job: Job) -> None:
        self._set_targets(job, [], None)

    def _choose_targets(self, job: Job, runner: Host | None) -> None:
        desk, chooser = self._desk, self._chooser
        kept: list[Host] = []
        for host in job.targets or desk.named(job.record.holders):
            if host is not runner and self._will_stay(job, host) and all(host.lab is not k.lab for k in kept):
                kept.append(host)
        del kept[HOLDERS:]
        while len(kept) < HOLDERS and (chosen := chooser.holder(job, runner, kept)):
            kept.append(chosen)
        if len(kept) < 2:
            desk.wake(job, desk.now + RETRY_SECONDS)
        elif job.proposal is None and not self._transfers.of(job):
            self._improve(job, runner, kept)
        if kept != job.targets:
            self._set_targets(
                job, sorted(kept, key=lambda host: (not host.local, host.lab.link.outward.pressure)), runner
            )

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
        if self._lacks_standby(job, kept):
            better = chooser.holder(job, runner, kept[:-1], nearer_than=ABROAD, standby=True)
            kept[-1] = better or kept[-1]

    def _lacks_standby(self, job: Job, kept: list[Host]) -> bool:
        """Whether a restore would have to fetch its copy, though there are slots and time to spare."""
        desk = self._desk
        if any(host in host.lab.free for host in kept) or job.attempt or job.record.trial:
            return False
        labs = desk.fleet.home_labs
        roomy = sum(lab.free_slots for lab in labs) > desk.tuning.standby_free_share * sum(
            lab.slots for lab in labs
        )
        return (
            roomy
            and job.record.runner is not None
            and job.size / kept[0].links[0].inward.budget < job.interval / 2
        )

    def _will_stay(self, job: Job, host: Host) -> bool:
        desk = self._desk
        if host.in_touch:
            serving = host.address is not None and (host.state is HostState.READY or host.has_base(job.id))
            return serving and (not job.shuns(host, desk.now) or self._is_current(job, host))
        if host.dead or host.state is HostState.REVOKED:
            return False
        # Waiting for a silent holder is worth about what a first copy to another would cost.
        patience = min(2 * job.size / host.links[0].inward.budget, desk.tuning.holder_patience_seconds)
        # After a whole campus restarts, hosts come back as they finish checking their copies.
        until = max(host.since + patience, desk.doubts.back_at + 2 * patience, desk.doubts.settled_at)
        if desk.now >= until:
            return False
        desk.wake(job, until)
        return True

    def _is_current(self, job: Job, host: Host) -> bool:
        return host.has_copy(job.id, job.proposal.checkpoint if job.proposal else job.record.checkpoint)

    def _set_targets(self, job: Job, targets: list[Host], runner: Host | None) -> None:
        for host in job.targets:
            if host not in targets:
                host.standby_for.pop(job.id, None)
                shipment = self._transfers.of(job).get(host)
                if shipment and not (job.attempt and job.attempt.host is host):
                    self._transfers.cancel(shipment)
        job.targets = targets
        for host in targets:
            self._desk.watch(job, host)
        self.weigh(job, runner)

    def _spread(
        self, job: Job, checkpoint: Checkpoint, sources: list[Host], runner: Host | None, worth: Worth
    ) -> None:
        desk = self._desk
        for target in job.targets:
            if target in sources or not target.in_touch:
                continue
            if not self._transfers.ship(job, checkpoint, sources, target, worth):
                desk.wake(job, desk.now + RETRY_SECONDS)
            elif _is_first_hop(sources, runner):
                return

    def _record_holders(
        self, job: Job, checkpoint: Checkpoint, sources: list[Host], runner: Host | None
    ) -> None:
        desk, record = self._desk, job.record
        running = record.runner.host if record.runner else None
        holders = [host for host in sources if host.name != running]
        staying = [host for host in _counted(job, holders, runner) if not host.drained]
        if spans_two_labs(staying):
            holders = [host for host in holders if host in staying or host is runner]
        if not spans_two_labs([host for host in holders if host is not runner]):
            listed = desk.named(record.holders)
            holders += [h for h in listed if h not in holders and not self.is_gone(job, h, checkpoint)]
        if not spans_two_labs(holders):
            holders += [host for host in sources if host not in holders]
        holders.sort(key=lambda host: host not in job.targets)
        names = tuple(host.name for host in holders[:MOST_HOLDERS])
        if set(names) != set(record.holders):
            desk.change(job, SetHolders(checkpoint, names))
