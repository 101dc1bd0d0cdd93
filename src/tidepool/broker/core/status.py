"""A job's or an array's status, as its owner sees it."""

from math import ceil

from msgspec.structs import replace

from tidepool.broker.core.directory import Demand, Directory
from tidepool.broker.core.dispatch import Dispatcher
from tidepool.broker.core.family import Family
from tidepool.broker.core.history import Histories
from tidepool.broker.core.settings import Clock
from tidepool.broker.core.waits import Waits
from tidepool.model.job import FINAL_STATES, JobRecord, JobState
from tidepool.model.spec import Resources
from tidepool.model.units import format_duration
from tidepool.model.views import HolderView, InstanceView, JobView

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
        self._reasons: dict[Demand, str] = {}

    def array(self, family: Family) -> JobView:
        submission = family.submission
        needs, time_limit = family.rest_limits
        counts = {each: count for each in JobState if (count := family.counts.get(each))}
        state = next(each for each in _PRECEDENCE if each in counts)
        reason = ", ".join(f"{count:,} {each}" for each, count in counts.items())
        if family.rest_count and submission.rest is JobState.QUEUED:
            reason += f"; {self._why_queued(family, needs)}"
        return JobView(
            str(family.number),
            submission.user,
            submission.spec.name,
            state,
            reason,
            submission.at,
            needs,
            time_limit,
            counts,
        )

    def job(self, family: Family, record: JobRecord) -> JobView:
        submission, saved, lines = family.submission, record.saved, self._directory.lines
        view = JobView(
            record.id,
            record.user,
            submission.spec.name,
            record.state,
            self._reason(family, record),
            submission.at,
            record.needs,
            record.time_limit,
            epoch=record.epoch,
            campus=record.campus,
            saved_checkpoint=saved.checkpoint.number if saved else 0,
            saved_at=saved.at if saved else None,
            holders=tuple(HolderView(name, lines[name].lab, lines[name].campus) for name in record.holders),
            output_bytes=record.output.stdout.length + record.output.stderr.length,
            output=record.output,
            results=record.results,
            exit_code=record.exit_code,
            retries_used=record.failures,
        )
        instances = [each for each in self._histories.of(record.id) if not each.on_trial]
        if not instances:
            return view
        latest = instances[-1]
        view = replace(view, started_at=instances[0].started_at)
        if record.state in FINAL_STATES:
            return replace(
                view, host=latest.host, lab=latest.lab, campus=latest.campus, ended_at=latest.ended_at
            )
        return self._with_runner(view, record, latest) if record.runner else view

    def _with_runner(self, view: JobView, record: JobRecord, runner: InstanceView) -> JobView:
        view = replace(view, host=runner.host, lab=runner.lab)
        if record.saved and record.saved.end:
            return view
        safe_at = max(runner.started_at, record.saved.captured_at if record.saved else 0.0)
        at_risk = max(0.0, self._clock.wall - safe_at)
        if record.saved:
            return replace(view, at_risk_seconds=at_risk)
        warning = f"nothing is saved, so {format_duration(ceil(at_risk))} of work is at risk"
        if sum(len(campus.labs) for campus in self._directory.campuses.values()) < 2:
            warning += ": a checkpoint needs holders in two labs, and the pool has only one"
        return replace(view, at_risk_seconds=at_risk, warning=warning, reason=view.reason or warning)

    def _reason(self, family: Family, record: JobRecord) -> str:
        if record.state in FINAL_STATES or record.state is JobState.HELD:
            return record.reason
        if record.campus is None:
            return self._why_queued(family, record.needs)
        if record.campus not in self._dispatcher.intakes:
            return (
                f"no site controller serves {record.campus}, so it cannot be started or saved until one does"
            )
        if record.runner is None and not record.reason:
            return f"{record.campus} is preparing a host for it"
        return record.reason

    def _why_queued(self, family: Family, needs: Resources) -> str:
        demand = family.demand(needs)
        if demand not in self._reasons:
            self._reasons[demand] = self._waits.explain(family.submission.user, demand)
        return self._reasons[demand]
