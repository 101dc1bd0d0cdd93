"""The one loop that closes the gap between the copies that are wanted and those that there are."""

from tidepool.model.host_messages import Persist
from tidepool.policy.bandwidth import Priority
from tidepool.site.copies.facts import has_base, needs_repair
from tidepool.site.copies.plan import Medium, Role, Wanted
from tidepool.site.copies.save import Capture
from tidepool.site.copies.surplus import Surplus
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.links.transfers import Shipping, Transfers
from tidepool.site.state import CampusState


class Gap:
    def __init__(self, state: CampusState, transfers: Transfers, surplus: Surplus) -> None:
        self._state = state
        self._transfers = transfers
        self._surplus = surplus

    def close(self, job: Job, plan: list[Wanted], runner: Host | None = None) -> None:
        """Take the next step towards each copy. Steps that are under way already are left to go on."""
        self._surplus.shed(job, [copy for copy in plan if copy.medium is Medium.NONE])
        is_leaving_lab = False  # the bytes leave the runner's lab once, and the first holder passes them on
        for copy in plan:
            is_holder = copy.role is Role.HOLDER
            if not _is_missing(job, copy) or (is_holder and is_leaving_lab):
                continue
            sources = self._sources(job, copy)
            if not self._bring(job, copy, sources, job.save.capture):
                self._state.clock.again_in(self._state.tuning.retry_seconds)
            elif is_holder and runner:
                is_leaving_lab = all(host.lab is runner.lab for host in self._sources(job, copy))

    def bring_origin(self, job: Job, draft: Capture, host: Host) -> bool:
        """False if no source can serve that host now."""
        copy = Wanted(Role.ORIGIN, draft.proposal.checkpoint, host, Medium.DISK, Priority.RESTORE)
        return self._bring(job, copy, self._sources(job, copy), draft)

    def _sources(self, job: Job, copy: Wanted) -> list[Host]:
        state = self._state
        if copy.role is Role.DRAFT:
            return [host for host in state.sources(job, copy.checkpoint) if host is state.runner_of(job)]
        is_saved = copy.checkpoint == job.record.checkpoint
        have = state.holders(job, copy.checkpoint) if is_saved else state.sources(job, copy.checkpoint)
        if copy.role is Role.NEXT_RUNNER:  # the runner may drop its capture at the commit
            near = have + self._transfers.receivers(job, copy.checkpoint)
            return [host for host in near if host in job.save.holders]
        return have + self._transfers.receivers(job, copy.checkpoint) if copy.role is Role.HOLDER else have

    def _bring(self, job: Job, copy: Wanted, sources: list[Host], capture: Capture | None) -> bool:
        """False if no source can serve that host now."""
        state, host, saved = self._state, copy.host, job.record.saved
        # A newer capture keeps the place that the one before had in a link's queue.
        since = state.clock.now if copy.role is Role.REPLICA else job.save.safe_at
        if capture is None or copy.checkpoint != capture.proposal.checkpoint:
            size = min(job.size, (host.has_base(job.id) and job.pace.delta_size) or job.size)
        elif host.can_send(job.id, copy.checkpoint) and not job.only_lends(host, copy.checkpoint):
            if not host.state.is_lent:
                return False  # it may not write, and one of 0.6.0 would drop the draft instead
            if copy.checkpoint in host.holdings[job.id].unwritten and not state.health.avoids(job, host):
                state.health.back_off(job, host, state.tuning.transfer_backoff_seconds)
                state.mark(job)  # another is chosen, and gets the draft from it
            state.order(host, Persist(job.id, copy.checkpoint))
            state.clock.again_in(state.tuning.retry_seconds)
            return True
        else:
            size, runner = _size_of(job, capture, host), state.runner_of(job)
            is_much_larger = saved is not None and capture.proposal.size > 2 * saved.size
            if (
                is_much_larger
                and copy.role is not Role.ORIGIN
                and not host.has_base(job.id)
                and needs_repair(state, job, runner)
            ):
                sources = []  # the repair goes first, and is then the base for a delta
            elif not has_base(job, capture, host):
                sources = [each for each in sources if each is not runner]
            if saved and not sources:  # so a peer first sends what the capture builds on
                draft = job.record.draft
                base = draft if draft and draft == capture.proposal.base else saved.checkpoint
                if host.has_copy(job.id, base):
                    return False  # the capture builds on a draft that has been outlived
                sources = [h for h in state.sources(job, base) if h is not runner or h.has_copy(job.id, base)]
                copy, size = copy._replace(checkpoint=base, medium=Medium.DISK), saved.size
        in_memory = copy.medium is Medium.MEMORY
        shipping = Shipping(copy.checkpoint, size, since, copy.priority, in_memory, copy.most_rate)
        return self._transfers.ship(job, shipping, sources, host)


def _is_missing(job: Job, copy: Wanted) -> bool:
    has = copy.host.can_send if copy.role is Role.DRAFT else copy.host.has_copy
    if copy.checkpoint == job.record.checkpoint and copy.host.is_checking(job.id):
        return False
    return copy.medium is not Medium.NONE and copy.host.in_touch and not has(job.id, copy.checkpoint)


def _size_of(job: Job, capture: Capture, host: Host) -> int:
    """The bytes on the wire, given what the host has."""
    proposal, saved, draft = capture.proposal, job.record.checkpoint, job.record.draft
    if draft and proposal.step_size and host.can_send(job.id, draft):
        return proposal.step_size
    size = proposal.delta_size if job.is_followed_by(host, saved) else proposal.size
    if proposal.base is None and job.pace.holds_delta and not host.local and host.has_copy(job.id, saved):
        return min(size, job.pace.delta_size or size)  # a whole capture does not say how much has changed
    return size
