"""One pass over a job's copies: choose their hosts, tell the ledger who has them, plan, and close the gap."""

from math import inf

from tidepool.model.job import Checkpoint
from tidepool.site.copies.gap import Gap
from tidepool.site.copies.gates import Gates
from tidepool.site.copies.holders import Holders
from tidepool.site.copies.naming import Naming
from tidepool.site.copies.plan import wanted_copies
from tidepool.site.copies.replicas import Replicas
from tidepool.site.copies.save import HOLDERS, Capture, SavePhase
from tidepool.site.copies.spares import Spares
from tidepool.site.copies.surplus import Surplus
from tidepool.site.fleet import Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.links.prefetch import worth_stocking
from tidepool.site.links.transfers import Shipment, Transfers
from tidepool.site.placement.disk import disk_that_no_host_lends
from tidepool.site.placement.holders import HolderPlacement
from tidepool.site.services.pacing import Pacer
from tidepool.site.state import CampusState


class Keeper:
    def __init__(self, state: CampusState, transfers: Transfers, pacer: Pacer) -> None:
        self._state = state
        self._transfers = transfers
        placement, surplus = HolderPlacement(state), Surplus(state)
        self.gap = Gap(state, transfers, surplus)
        self.first_saves = Gates(state, state.tuning.least_first_saves, adds_to_backlog=True)
        self._naming = Naming(state, surplus)
        self._holders = Holders(state, placement, pacer, transfers)
        self._spares = Spares(state, placement, transfers)
        self.replicas = Replicas(state, transfers, self.gap)

    def save(self, job: Job, capture: Capture, runner: Host, *, may_wait: bool = False) -> bool:
        """The pass for a job whose capture is to be saved. False if that cannot be done now."""
        state = self._state
        job.save.replicate()
        if disk_that_no_host_lends(job, capture.proposal, state):
            return False  # it would take the place of a checkpoint that can be restored
        is_committing = self._naming.commit(job, capture, runner)
        if not is_committing:
            if not state.sources(job, capture.proposal.checkpoint):
                return False
            if may_wait and self._waits_at_gate(job, runner):
                job.save.wait_at_gate()
                return True
            job.save.take_turn()
            self._holders.choose(job, runner)
            self._naming.name_repaired(job, runner)
        self.close_gap(job, runner)
        return is_committing or len(job.save.holders) >= HOLDERS

    def keep(self, job: Job, runner: Host | None) -> None:
        """The pass for any other job. `runner` runs it, or is about to."""
        state, saved = self._state, job.record.checkpoint
        if saved and (found := state.holders(job, saved)) and not state.detector.is_in_grace():
            self._holders.choose(job, runner)
            self._naming.name_holders(job, saved, found, runner)
        is_steady = job.run.phase is RunPhase.RUNNING and not job.save.capture
        if is_steady and runner and not saved and worth_stocking(job):
            self._holders.choose_first(job, runner)
        self._spares.choose(job, runner if is_steady else None)
        self.close_gap(job, runner, self.replicas.to_refresh(job) if is_steady else None)

    def close_gap(self, job: Job, runner: Host | None, refreshed: Host | None = None) -> None:
        self.gap.close(job, wanted_copies(self._state, job, runner, refreshed), runner)

    def follow_gate(self, job: Job) -> None:
        """After each look. A first save keeps others back until it has set out."""
        save, gates = job.save, self.first_saves
        is_wanted = save.phase is SavePhase.REPLICATING and not job.record.saved
        if not gates.link_of(job) or (is_wanted and job.changing):
            return
        if not (is_wanted and self.is_queued(job)):
            gates.leave(job)
            save.leave_gate()

    def may_grow_old(self, job: Job) -> bool:
        """Of a first save: its turn is far off, or its copy so brief that a delta will soon follow."""
        gates = self.first_saves
        link = gates.link_of(job)
        return link is not None and (gates.holds_back(job) or gates.is_brief(link, job.size))

    def forget(self, job: Job) -> None:
        self.first_saves.leave(job)
        self.replicas.forget(job)
        self._holders.forget(job)

    def to_holders(self, job: Job) -> list[Shipment]:
        shipments = self._transfers.of(job)
        return [shipments[host] for host in job.save.holders if host in shipments]

    def seconds_left(self, job: Job, checkpoint: Checkpoint) -> float:
        """Until a copy of it that is under way should have arrived."""
        now, shipments = self._state.clock.now, self._transfers.of(job).values()
        legs = (leg for each in shipments if each.checkpoint == checkpoint for leg in each.legs)
        left = (
            (leg.flow.size - leg.sent_by(now)) / leg.flow.rate if leg.measured == inf else inf
            for leg in legs
            if leg.flow.rate
        )
        return min(left, default=inf)

    def is_queued(self, job: Job) -> bool:
        """Whether the capture to be saved waits for a link, and has yet to set out for any holder."""
        if job.save.capture is None or job.save.phase is not SavePhase.REPLICATING:
            return False
        if job.save.is_at_gate:
            return True
        checkpoint = job.save.capture.proposal.checkpoint
        ours = [each for each in self.to_holders(job) if each.checkpoint == checkpoint]
        has_arrived = any(host.can_send(job.id, checkpoint) for host in job.save.holders)
        return bool(ours) and not (has_arrived or any(map(self._transfers.has_set_out, ours)))

    def is_on_its_way(self, job: Job, target: Host | None) -> bool:
        shipment = self._transfers.of(job).get(target) if target else None
        return shipment is not None and self._transfers.has_set_out(shipment)

    def withdraw(self, job: Job) -> None:
        """Stop sending the capture in hand."""
        for shipment in list(self._transfers.of(job).values()):
            if job.save.capture and shipment.checkpoint == job.save.capture.proposal.checkpoint:
                self._transfers.cancel(shipment)

    def _waits_at_gate(self, job: Job, runner: Host) -> bool:
        if not (job.record.saved or job.save.has_had_turn or self.first_saves.link_of(job)):
            self.first_saves.join(job, runner.lab.link.outward, job.save.safe_at)
        return self.first_saves.holds_back(job)
