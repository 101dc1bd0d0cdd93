"""Tells the ledger which hosts have a checkpoint: commits a new one, and renames the saved one's holders."""

from tidepool.model.job import Checkpoint
from tidepool.model.line import is_only_trial_from
from tidepool.model.site_messages import Save, SetHolders
from tidepool.site.copies.facts import counted, must_go, span_two_labs, with_receipts
from tidepool.site.copies.save import Capture
from tidepool.site.copies.surplus import Surplus
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.state import CampusState

MOST_HOLDERS = 6  # keeps a job's record small


class Naming:
    def __init__(self, state: CampusState, surplus: Surplus) -> None:
        self._state = state
        self._surplus = surplus

    def commit(self, job: Job, capture: Capture, runner: Host) -> bool:
        """Ask the ledger to save the capture. False until hosts in two labs have vouched for it."""
        state, proposal, now = self._state, capture.proposal, self._state.clock.now
        vouched = counted(job, _unless_emptied(job, state.holders(job, proposal.checkpoint)), runner)
        vouched = [host for host in vouched if host is not job.run.move_target or host in job.save.holders]
        trial = job.trial
        adopts = trial.placement.ticket if trial and job.run.may_be_adopted else None
        # A silent runner's draft is saved meanwhile, which takes nothing from it or from the trial.
        may_be_saved = adopts or not trial or is_only_trial_from(job.recorded, proposal.checkpoint)
        if not (may_be_saved and span_two_labs(vouched)):
            return False
        if (whole := with_receipts(job, proposal, *state.present.get(job.id, ()))) is None:
            return False
        names = tuple(host.name for host in vouched[:MOST_HOLDERS])
        sent_at = None if state.leader_offset is None else now + state.leader_offset
        job.save.commit()
        state.change(
            job,
            Save(
                whole,
                names,
                max(0.0, now - capture.at),
                sent_at,
                adopts,
            ),
        )
        return True

    def name_repaired(self, job: Job, runner: Host) -> None:
        """Record a repair that has ended while a save is in hand, since that save may have long to wait."""
        state, saved = self._state, job.record.checkpoint
        if saved is None or job.changing or state.detector.is_in_grace():
            return
        if not span_two_labs([h for h in state.named(job.record.holders) if h.in_touch and h is not runner]):
            found = state.holders(job, saved)
            if span_two_labs(counted(job, found, runner)):
                self.name_holders(job, saved, found, runner)

    def name_holders(self, job: Job, saved: Checkpoint, found: list[Host], runner: Host | None) -> None:
        """`found` have vouched for it. One that may yet obey an order to delete it is not named."""
        if job.changing or self._is_about_to_claim(job):
            return
        record, wanted = job.record, self._to_name(job, saved, found, runner)
        sure = [host for host in found if not self._surplus.may_yet_shed(job, saved, host)]
        if doubted := [host for host in wanted if host in found and host not in sure]:
            for host in doubted:
                if host in job.save.holders or not span_two_labs(sure):
                    self._surplus.recall(job, host)
            if not sure:
                return
            wanted = self._to_name(job, saved, sure, runner)
        names = tuple(host.name for host in wanted)
        if set(names) != set(record.holders) or record.has_no_copy_left:
            self._state.change(job, SetHolders(saved, names))

    def _is_about_to_claim(self, job: Job) -> bool:
        """The claim would wait for this write, and then make another necessary."""
        state, asked_at = self._state, job.run.candidate.asked_at if job.run.candidate else None
        return asked_at is not None and not state.clock.reached(asked_at + state.tuning.recheck_seconds)

    def _to_name(self, job: Job, saved: Checkpoint, found: list[Host], runner: Host | None) -> list[Host]:
        record = job.record
        running = record.runner.host if record.runner else None
        found = _unless_emptied(job, found) or found
        holders = [host for host in found if host.name != running]
        extra = (job.save.replica, job.run.move_target)
        at_home = [host for host in holders if host not in extra or host in job.save.holders]
        if span_two_labs(counted(job, at_home, runner)):
            holders = at_home  # or each save would need a second write to name the replica
        staying = [host for host in counted(job, holders, runner) if not must_go(job, host)]
        if span_two_labs(staying):
            holders = [host for host in holders if host in staying or host is runner]
        if not span_two_labs([host for host in holders if host is not runner]):
            listed = self._state.named(record.holders)
            holders += [h for h in listed if h not in holders and not h.is_known_to_lack(job.id, saved)]
        if not span_two_labs(holders):
            holders += [host for host in found if host not in holders]
        # Those already named stay, or with more than fit the list could change for ever.
        holders.sort(key=lambda host: (host not in job.save.holders, host.name not in record.holders))
        return holders[:MOST_HOLDERS]


def _unless_emptied(job: Job, holders: list[Host]) -> list[Host]:
    """A drained host may have been called empty. If its copy is needed, it is still found."""
    return [host for host in holders if not host.drained or host.name in job.record.holders]
