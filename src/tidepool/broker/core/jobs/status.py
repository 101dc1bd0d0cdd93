"""A job's or an array's status, as its owner sees it."""

from functools import cache
from itertools import islice
from math import ceil

from msgspec.structs import replace

from tidepool.broker.core.jobs.advice import FILES_MEANS_SNAPSHOTS, way_to_save
from tidepool.broker.core.jobs.archive import tally_of
from tidepool.broker.core.jobs.family import Family, Progress
from tidepool.broker.core.jobs.history import Histories
from tidepool.broker.core.jobs.losses import losses_of
from tidepool.broker.core.jobs.transitions import CANCELLED_BY_OWNER, HELD_BY_OWNER, dependency_failed
from tidepool.broker.core.jobs.waits import Waits, held_back
from tidepool.broker.core.placement.directory import Demand, Directory
from tidepool.broker.core.placement.dispatch import Dispatcher
from tidepool.broker.core.settings import Clock
from tidepool.model.ids import HostName, JobId, task_of
from tidepool.model.job import CUT_SHORT, FINAL_STATES, JobRecord, JobState, ResourceUse
from tidepool.model.line import seen_by, trials_of
from tidepool.model.reasons import Reason
from tidepool.model.spec import FILES, JobSpec, Resources
from tidepool.model.units import format_duration
from tidepool.model.views import HolderView, InstanceView, JobView, Source

SAMPLED_JOBS = 64  # of an array's running ones, for its time left
VOLUMES_A_REQUEST = 32  # that are opened for want of a tally
MAY_LACK_OUTPUT = (
    "the brokers lost writes while it ran, and `logs` will say if any of its output went with them"
)
SHARES_CORES = (
    "It shares cores until a slot is free for a job that lost its host, and gets {:.0%} of those that it "
    "asked for. Its time limit and usage count only that part."
)
# An array is in the first of these states that any of its jobs is in.
_PRECEDENCE = (
    JobState.RUNNING,
    JobState.RESTORING,
    JobState.FINISHING,
    JobState.STRANDED,
    JobState.QUEUED,
    JobState.HELD,
    JobState.FAILED,
    JobState.CANCELLED,
    JobState.SUCCEEDED,
)
# For records without a code, such as those of an array's jobs that never started
_CODE_OF_WORDS = {
    "": Reason.NONE,
    HELD_BY_OWNER: Reason.HELD_BY_OWNER,
    CANCELLED_BY_OWNER: Reason.CANCELLED_BY_OWNER,
}


def source_of(family: Family, job: JobId) -> Source | None:
    submission = family.submission
    if not (submission.rerun_of and (origin := submission.origins.get(task_of(job)))):
        return None
    is_of_an_array = "." in job and "." not in submission.rerun_of
    return Source(submission.rerun_of + f".{task_of(job)}" * is_of_an_array, origin.number)


class Viewer:
    """Serves one request of one user, and works out each reason for a wait only once."""

    def __init__(
        self, histories: Histories, directory: Directory, dispatcher: Dispatcher, waits: Waits, clock: Clock
    ) -> None:
        self._histories = histories
        self._directory = directory
        self._dispatcher = dispatcher
        self._waits = waits
        self._clock = clock
        self._top_priority = cache(waits.top_priority)
        self._volumes_to_open = VOLUMES_A_REQUEST
        self._reasons: dict[Demand, tuple[str, str]] = {}

    def array(self, family: Family) -> JobView:
        submission = family.submission
        needs, time_limit = family.rest_limits
        counts = {each: count for each in JobState if (count := family.counts.get(each))}
        state = next(each for each in _PRECEDENCE if each in counts)
        reason = ", ".join(f"{count:,} {each}" for each, count in counts.items())
        code = ""
        if family.rest_count and submission.rest is JobState.QUEUED:
            code, why = self._why_queued(family, needs)
            reason += f"; {why}"
        elif JobState.QUEUED in counts and (own := held_back(family)):
            code, reason = own[0], f"{reason}; {own[1]}"
        elif family.rest_count and submission.held_for:
            code, reason = Reason.DEPENDENCY_FAILED, f"{reason}; {dependency_failed(submission.held_for)}"
        view = JobView(
            str(family.number),
            submission.user,
            submission.spec.name,
            state,
            reason,
            submission.at,
            needs,
            time_limit,
            counts,
            reason_code=code,
            checkpoint=submission.spec.checkpoint_kind,
            campuses=submission.spec.campuses,
            priority=submission.priority,
            max_running=submission.max_running,
            max_memory=submission.spec.max_memory,
            max_disk=submission.spec.max_disk,
        )
        return self._with_progress(view, family, family.progress) if family.progress else view

    def _with_progress(self, view: JobView, family: Family, progress: Progress) -> JobView:
        while progress.untallied and self._volumes_to_open:
            progress.tally.add(tally_of(progress.untallied.pop()))
            self._volumes_to_open -= 1
        if progress.untallied:
            return view
        tally, slots = progress.tally, len(progress.placed)
        sample = islice(progress.placed, 0, None, slots // SAMPLED_JOBS + 1) if tally.succeeded else ()
        ran = [self._ran(each) for task in sample if isinstance(each := family.records[task], JobRecord)]
        going = sum(family.counts.get(state, 0) for state in _PRECEDENCE[: _PRECEDENCE.index(JobState.HELD)])
        return replace(
            view,
            peak_memory=tally.peak_memory or None,
            peak_disk=tally.peak_disk or None,
            seconds_left=tally.seconds_left(ran, slots, going - slots),
        )

    def _ran(self, record: JobRecord) -> float:
        current = (
            each for each in self._histories.of(record.id) if record.runner and each.epoch == record.epoch
        )
        return record.ran_seconds + sum(self._clock.wall - each.started_at for each in current)

    def job(self, family: Family, record: JobRecord) -> JobView:
        submission, saved = family.submission, record.saved
        code, reason = self._reason(family, record)
        if code == Reason.SNAPSHOT_DECLINED and family.submission.spec.checkpoint == FILES:
            reason = f"{reason} {FILES_MEANS_SNAPSHOTS}"
        may_lack_end = record.may_lack_end or (
            submission.may_lack_ends and record.state is JobState.CANCELLED
        )
        view = JobView(
            record.id,
            record.user,
            submission.spec.name,
            record.state,
            reason,
            submission.at,
            record.needs,
            record.time_limit,
            epoch=record.epoch,
            campus=record.campus,
            saved_checkpoint=saved.checkpoint.number if saved else 0,
            saved_at=saved.at if saved else None,
            holders=() if record.state in FINAL_STATES else self._holders(record),
            output_bytes=record.output.stdout.length + record.output.stderr.length,
            output=record.output,
            results=record.results,
            exit_code=record.exit_code,
            retries_used=record.failures,
            reason_code=code,
            checkpoint=submission.spec.checkpoint_kind,
            campuses=submission.spec.campuses,
            warning=MAY_LACK_OUTPUT if record.gaps or may_lack_end else "",
            priority=family.priority_of(record),
            max_memory=submission.spec.max_memory,
            max_disk=submission.spec.max_disk,
            gaps=record.gaps,
            may_lack_end=may_lack_end,
            source=source_of(family, record.id),
        )
        instances = [each for each in self._histories.of(record.id) if not each.on_trial]
        if not instances:
            return view
        latest, use = instances[-1], record.use or ResourceUse()
        view = replace(
            view,
            peak_memory=use.peak_memory or None,
            peak_disk=use.peak_disk or None,
            cpu_seconds=use.cpu_seconds or None,
            started_at=instances[0].started_at,
            save_cost=saved.cost if saved else None,
            losses=losses_of(record, instances, self._clock.wall),
        )
        if record.state is JobState.FAILED and latest.cause in CUT_SHORT:
            view = replace(view, results=None, partial=record.results)
        if record.state in FINAL_STATES:
            return replace(
                view, host=latest.host, lab=latest.lab, campus=latest.campus, ended_at=latest.ended_at
            )
        return (
            self._with_runner(view, record, latest, submission.spec_of(task_of(record.id)))
            if record.runner or record.trial
            else view
        )

    def _with_runner(self, view: JobView, record: JobRecord, runner: InstanceView, spec: JobSpec) -> JobView:
        if record.runner and record.lost_at is None:
            view = replace(view, host=runner.host, lab=runner.lab)
            if record.state is JobState.RUNNING and (share := self._directory.core_shares.get(runner.host)):
                reason = f"{view.reason} {SHARES_CORES.format(share)}".strip()
                view = replace(
                    view, reason=reason, reason_code=view.reason_code or Reason.SHARES_CORES, core_share=share
                )
        if spec.resume_end or (record.saved and record.saved.end):
            return view
        safe_at = max(runner.started_at, record.saved.captured_at if record.saved else 0.0)
        at_risk, top = max(0.0, (record.stopped_at or self._clock.wall) - safe_at), record
        if record.trial:
            # A trial from the save may yet give way to the runner. One from a draft has the runner's work.
            is_beside = record.is_cut_off or trials_of(record)[0].origin == record.checkpoint
            is_beside &= record.runner is not None
            silent = (each.behind for each in record.trials[1:] if each.origin == record.checkpoint)
            at_risk = max(at_risk * is_beside, self._histories.seconds_on_trial(record), *silent)
            top = seen_by(record, record.trial.epoch)
        if top.draft and top.drafted_at:
            view = replace(view, draft_age_seconds=max(0.0, self._clock.wall - top.drafted_at))
        if record.saved:
            return replace(view, at_risk_seconds=at_risk)
        since = f" since {view.source}" if view.source else ""
        warning = f"nothing is saved{since}, so {format_duration(ceil(at_risk))} of work is at risk"
        if sum(len(campus.labs) for campus in self._directory.campuses.values()) < 2:
            warning += ": a checkpoint needs holders in two labs, and the pool has only one"
        elif not view.reason and (way := way_to_save(spec, at_risk)):
            warning += f". {way}"
        if not view.reason:
            view = replace(view, reason=warning, reason_code=Reason.NOTHING_SAVED)
        return replace(view, at_risk_seconds=at_risk, warning=warning)

    def _holders(self, record: JobRecord) -> tuple[HolderView, ...]:
        """One that was erased since the save stays in the record, and has a copy only if it got a new one."""
        holders, lines = tuple(map(self._holder, record.holders)), self._directory.lines
        saved_at = record.saved.at if record.saved else 0.0
        # The number of an enrolment is its time.
        kept = tuple(h for h in holders if h.host not in lines or lines[h.host].enrolment <= saved_at)
        return holders if any(holder.in_touch for holder in kept) else kept

    def _holder(self, name: HostName) -> HolderView:
        if (line := self._directory.lines.get(name)) is None:  # it joined in writes that the ledger lacks
            return HolderView(name, "", "", False)
        return HolderView(
            name, line.lab, line.campus, self._dispatcher.state_as_known(line.campus, line.state).in_touch
        )

    def _reason(self, family: Family, record: JobRecord) -> tuple[str, str]:
        """The code and the words."""
        code = record.reason_code or _CODE_OF_WORDS.get(record.reason, Reason.OTHER)
        if record.state in FINAL_STATES or record.state is JobState.HELD:
            return code, record.reason
        if record.campus is None:
            return self._why_queued(family, record.needs, record)
        if record.campus not in self._dispatcher.intakes:
            why = (
                f"no site controller serves {record.campus}, so it cannot be started or saved until one does"
            )
            if record.state is JobState.STRANDED and record.holders:
                why += f". Its checkpoint is on {', '.join(record.holders)}"
            return Reason.NO_CONTROLLER, why
        if record.pending_hold:
            return (
                Reason.SAVING_BEFORE_HOLD,
                f"It is being saved, and will then be held. {record.reason}".strip(),
            )
        if record.awaits_turn:
            return self._why_queued(family, record.needs, record)
        if record.runner is None and not record.reason:
            return Reason.PREPARING, f"{record.campus} is preparing a host for it"
        return code, record.reason

    def _why_queued(
        self, family: Family, needs: Resources, record: JobRecord | None = None
    ) -> tuple[str, str]:
        if family.submission.is_waiting:
            return Reason.WAITING_FOR_JOBS, f"waiting for {family.awaited or 'other jobs'} to succeed"
        if own := held_back(family):
            return own
        demand = family.demand(needs)
        if demand not in self._reasons:
            self._reasons[demand] = self._waits.explain(family.submission.user, demand)
        code, why = self._reasons[demand]
        if (top := self._top_priority(family.submission.user)) > family.priority_of(record):
            why += f"; your jobs of priority {top} go first"
        return code, why
