"""What becomes of a job whose hosts leave in good order, and may soon be back.

| Its runner                      | The job                                                              |
|---------------------------------|----------------------------------------------------------------------|
| is leaving                      | is saved elsewhere if that is quicker, or is the only way            |
| is due back, with the job       | waits for it, unless another host has its last capture               |
| is back, with the job parked    | goes on from that capture, which outranks any older draft            |
| is gone                         | waits for a peer that is due back with its draft                     |
"""

from tidepool.model.host_messages import InstanceReport, Parked, Persist, Phase, Stay
from tidepool.model.job import JobState
from tidepool.model.line import seen_by
from tidepool.model.reasons import Reason
from tidepool.model.site_messages import Skip
from tidepool.site.copies.facts import has_draft_beyond
from tidepool.site.copies.keeper import Keeper
from tidepool.site.copies.origins import left_behind
from tidepool.site.copies.save import Capture, SavePhase
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.placement.draft_peers import far_peer
from tidepool.site.placement.places import takes_copy
from tidepool.site.state import CampusState

STAY_SECONDS = 10.0  # at a time
QUICK_SAVE_SECONDS = 20.0  # by which a save elsewhere may put off a host's return
LONGEST_CHECK_SECONDS = 300.0  # for which a host that may have the draft is awaited, once it is back
RESTORE_SECONDS = 60.0  # what going elsewhere is taken to cost, with the copies that it makes necessary


def parked_on(job: Job, runner: Host, epoch: int = 0) -> Parked | None:
    """The last capture of the job's runner, if it is on that host's disk and can still be saved.

    `epoch` names an instance below the top of the job's line instead.
    """
    holding, record = runner.holdings.get(job.id), seen_by(job.recorded, epoch) if epoch else job.record
    parked = holding.parked if holding and not runner.is_revoked else None
    if holding is None or parked is None or parked.checkpoint.epoch != record.epoch:
        return None
    if runner.is_erased_now and (holding.instance or not runner.in_touch):
        return None  # it stays only for one that an earlier run of its agent has parked
    has_ended = record.saved is not None and record.saved.end is not None
    is_to_come = parked.checkpoint.number >= record.next_number and not has_ended
    return parked if is_to_come or parked.checkpoint in record.drafts else None


class Returns:
    def __init__(self, state: CampusState, keeper: Keeper) -> None:
        self._state = state
        self._keeper = keeper

    def holds_up(self, job: Job, runner: Host, instance: InstanceReport | None) -> bool:
        """Whether nothing else is to be done about the job's run just now."""
        is_alive = runner.in_touch and instance is not None and instance.ending is None
        self._keep_draft(job)
        if runner.in_touch and runner.is_leaving and instance and (is_alive or left_behind(job, instance)):
            is_held_up = self._sees_off(job, runner, instance)
            has_ended = instance.phase is Phase.FINISHING or (instance.ending and instance.ending.output)
            if is_held_up and instance.stays_stopped and not has_ended:
                why = f"It has been stopped on {runner.name}, which is restarting."
                self._state.note(job, JobState.RESTORING, Reason.HOST_RESTARTS, why)
            return is_held_up
        ending = instance.ending if instance else None
        if is_alive or (
            ending and ending.output and (ending.outcome.is_success or not parked_on(job, runner))
        ):
            return False  # it runs, or its own end has been handed in, and would drop no capture
        goes_for_good = runner.goes_for_good and not instance
        if (
            runner.in_touch
            and (goes_for_good or not runner.is_leaving)
            and (parked := parked_on(job, runner))
        ):
            if goes_for_good and self._state.sources(job, parked.checkpoint) == [runner]:
                self._ask_to_stay(job, runner)
            return self._takes_up(job, runner, parked)
        awaited = self._awaited(job, runner, instance)
        if awaited:
            self._set_aside(job)
            why = f"Waiting for {awaited.name}, which is restarting and has its latest work."
            self._state.note(job, JobState.RESTORING, Reason.HOST_RESTARTS, why)
        return awaited is not None

    def see_off_keepers(self, job: Job, capture: Capture) -> None:
        """Of a lost job's furthest work. If all of them are going for good, another host gets it first."""
        state = self._state
        keepers = state.sources(job, capture.proposal.checkpoint)
        if not keepers or not all(host.goes_for_good for host in keepers):
            return
        is_sent = bool(job.run.candidate or self._keeper.to_holders(job))
        if not is_sent:
            heir = job.save.neighbour
            if not (heir and takes_copy(state, job, heir, keepers[0])):
                job.save.set_neighbour(heir := far_peer(state, job, keepers[0]))
            is_sent = heir is not None and self._keeper.gap.bring_origin(job, capture, heir)
        if is_sent or (any(host.is_erased_now for host in keepers) and state.detector.is_any_due()):
            self._ask_to_stay(job, *keepers)

    def _sees_off(self, job: Job, runner: Host, instance: InstanceReport) -> bool:
        state, holders = self._state, job.save.holders
        has_stopped = instance.phase in (Phase.FINISHING, Phase.ENDED)
        proposal = instance.proposal or (instance.draft if has_stopped else None)
        is_last = proposal is not None and (proposal.must_be_saved or has_stopped)
        if runner.back_in and (parked_on(job, runner) or not is_last):
            is_quick = self._seconds_to_save(job, runner) < QUICK_SAVE_SECONDS
            is_quicker = is_quick and runner.back_in > RESTORE_SECONDS
            is_quicker &= all(host.takes_more for host in holders) and not state.detector.are_many_due()
            # The choice to wait is final, since a save that is called off makes the next look quicker.
            if not is_quicker or job.run.awaited_since == runner.leaves_since:
                if job.run.awaited_since != runner.leaves_since:
                    state.order(runner, Stay(job.id, 0.0))  # it has been heard
                job.run.awaited_since = runner.leaves_since
                self._set_aside(job)
                return True
            if not state.clock.reached(runner.leaves_since + 2 * QUICK_SAVE_SECONDS):
                self._ask_to_stay(job, runner)
            return False
        sources = state.sources(job, proposal.checkpoint) if proposal and is_last else []
        if any(not host.is_leaving for host in sources):
            return False  # it is out
        if runner.is_erased_now:
            awaits_others = state.detector.are_many_due() or any(map(self._is_on_its_way, holders))
        else:  # a reclaim's capture has outlasted its job, and is only a delta
            is_past_parking = has_stopped and not parked_on(job, runner)
            is_early = any(map(self._is_on_its_way, holders)) if holders else state.detector.are_many_due()
            awaits_others = is_past_parking and is_early
        if awaits_others:
            self._set_aside(job)
        if runner.is_erased_now or awaits_others or self._keeper.to_holders(job):
            self._ask_to_stay(job, runner, works_on=awaits_others)
        return awaits_others

    def _is_on_its_way(self, holder: Host) -> bool:
        """Through a reboot. One that stays may itself be waiting for others."""
        is_staying = holder.in_touch and self._state.clock.reached(holder.leaves_since + QUICK_SAVE_SECONDS)
        return self._state.detector.is_due_back(holder) and not is_staying

    def _seconds_to_save(self, job: Job, runner: Host) -> float:
        """Its own copies are no part of the queue, or beginning the save would be a reason to give it up."""
        own = [leg.flow for shipment in self._keeper.to_holders(job) for leg in shipment.legs]
        return max(
            (link.owed_bytes - sum(flow.owed for flow in own if link in flow.links) + job.size) / link.budget
            for link in job.way_to_holders or [each.outward for each in runner.links[:2]]
        )

    def _ask_to_stay(self, job: Job, *hosts: Host, works_on: bool = False) -> None:
        clock, (asked_at, was_working) = self._state.clock, job.run.asked_to_stay
        is_news = works_on != was_working or any(host.leaves_since > asked_at for host in hosts)
        if is_news or clock.reached(asked_at + STAY_SECONDS / 3):
            job.run.asked_to_stay = clock.now, works_on
            for host in hosts:
                self._state.order(host, Stay(job.id, STAY_SECONDS, host.is_erased_now, works_on))
            clock.again_in(STAY_SECONDS / 3)

    def _set_aside(self, job: Job) -> None:
        """A runner that still has the capture goes on listing it."""
        if job.save.phase in (SavePhase.DRAFTING, SavePhase.REPLICATING):
            self._keeper.withdraw(job)
            job.save.give_up()
        job.save.runner_is_well()

    def _keep_draft(self, job: Job) -> None:
        """A peer that leaves would take it along, and nobody knows yet whether a later one will be parked."""
        draft = job.record.draft
        for host in self._state.sources(job, draft) if draft else ():
            if draft and host.back_in and not (host.has_copy(job.id, draft) or job.only_lends(host, draft)):
                self._state.order(host, Persist(job.id, draft))

    def _awaited(self, job: Job, runner: Host, instance: InstanceReport | None) -> Host | None:
        state, record, detector = self._state, job.record, self._state.detector
        parked = parked_on(job, runner)
        if job.run.candidate and not job.run.candidate.draft:
            return None
        # An agent may go before its last word is heard.
        if (parked or (instance.ending is None if instance else not runner.run)) and detector.is_due_back(
            runner
        ):
            return None if parked and self._is_out(job, runner, parked) else runner
        if record.draft is None or any(not host.back_in for host in state.sources(job, record.draft)):
            return None
        if job.run.candidate and job.run.candidate.host.takes_more and job.run.candidate.asked_at:
            return None
        for host in state.present.get(job.id, ()):
            if host.in_touch and host.is_checking(job.id):
                if not state.clock.reached(host.since + LONGEST_CHECK_SECONDS):
                    return host
            elif host is not runner and host.can_send(job.id, record.draft) and detector.is_due_back(host):
                return host
        return None

    def _is_out(self, job: Job, runner: Host, parked: Parked) -> bool:
        """Only hosts that have stayed count. If one is back already, the runner soon will be."""
        sources = self._state.sources(job, parked.checkpoint)
        return any(not host.back_in and host.since < runner.leaves_since for host in sources)

    def _takes_up(self, job: Job, runner: Host, parked: Parked) -> bool:
        """Makes the capture an origin like any other. It outlives no draft that a peer has."""
        state, record, now = self._state, job.record, self._state.clock.now
        is_named = parked.checkpoint == record.draft
        if is_named and (job.save.known(record.draft) or record.draft_proposal):
            return False
        work = record.ran_seconds + parked.ran_seconds - job.saved_seconds
        if parked.proposal is None:  # its output is on its way to the vault
            return not state.clock.reached(runner.since + max(work, LONGEST_CHECK_SECONDS))
        is_next = parked.checkpoint.number == record.next_number or parked.checkpoint == record.skipped
        goes_on_here = runner.takes_more and (job.run.kept_slot is runner or job.is_prepared_on(runner))
        if is_next and (goes_on_here or has_draft_beyond(state, job, runner)):
            is_known = job.save.latest is not None and job.save.latest.proposal == parked.proposal
            if not is_known or (goes_on_here and job.save.capture):
                self._set_aside(job)
                job.save.parked_found(Capture(parked.proposal, now))
            return False  # a claim names it, or `Rescue` does once another host has it
        self._set_aside(job)
        if is_named:
            job.save.draft_found(Capture(parked.proposal, now))
            return False
        if is_next:
            state.change(job, Skip(parked.checkpoint, 0.0, parked.proposal))
        elif parked.follows and parked.follows.number == record.next_number:
            state.change(job, Skip(parked.follows, keeps_draft=runner.knows_skips))
        elif state.line_key:  # a cut-off campus used up the numbers between, and that line is forgotten
            state.change_ahead(job, Skip(parked.checkpoint, 0.0, parked.proposal))
        else:
            return False
        return True
