"""Having running jobs saved now. On a busy pool their last saves may be hours old."""

import time
from collections.abc import Callable, Iterator
from contextlib import suppress

from msgspec.structs import replace

from tidepool.client.calls import Caller
from tidepool.client.transport import PATIENCE_SECONDS
from tidepool.client.waiting import Waiting
from tidepool.model import routes
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.job import FINAL_STATES, JobState, Stream
from tidepool.model.limits import MAX_PAGE
from tidepool.model.routes import Nothing, SaveJobs, StatusQuery, TailQuery, TasksQuery
from tidepool.model.views import JobView, Saving

LONGEST_PAUSE_SECONDS = 2.0
TROUBLE_SECONDS = 10.0  # for another host or controller to be tried, or a lost one to return
OLD_OUTPUT_SECONDS = 600.0  # so readers cause no more saves than a `checkpoint_every` of this would


def begin_checked_save(call: Caller, job: JobId, *, then_hold: bool = False) -> Callable[[], Saving]:
    """Another's request wipes out the record of this one's failure, so each job must show a new save."""
    before = {view.id: (view.saved_checkpoint, view.saved_at) for view in _running(call, job)}
    finish = begin_save(call, job, then_hold=then_hold)

    def finish_and_check() -> Saving:
        saving, missed = finish(), 0
        try:
            views = Waiting(call, before, PATIENCE_SECONDS).look() if before and not saving.unsaved else []
        except TimeoutError as error:
            raise TidepoolError(Code.UNAVAILABLE, str(error)) from None
        for view in views:
            has_ended = view.results or view.state in (JobState.FINISHING, JobState.SUCCEEDED)
            missed += not has_ended and (view.saved_checkpoint, view.saved_at) == before[view.id]
        return replace(saving, jobs=max(saving.jobs, missed), failed=max(saving.failed, missed))

    return finish_and_check


def _running(call: Caller, job: JobId) -> Iterator[JobView]:
    view, query = call(routes.STATUS, StatusQuery(), job), TasksQuery(JobState.RUNNING, limit=MAX_PAGE)
    if view.counts is None and view.state is JobState.RUNNING:
        yield view
    while view.counts:
        yield from (page := call(routes.TASKS, query, job)).jobs
        if page.next is None:
            return
        query = replace(query, after=page.next)


def begin_save(call: Caller, job: JobId, *, then_hold: bool = False) -> Callable[[], Saving]:
    if then_hold or not (earlier := call(routes.SAVING, Nothing(), job)).pending:
        return _ask(call, job, then_hold)

    def ask_afterwards() -> Saving:
        """A request would join the one in hand, whose snapshot may already have been taken."""
        missed = awaited(call, job, earlier).unsaved - earlier.failed
        saving = _ask(call, job, then_hold)()
        failed = max(saving.failed, missed - saving.pending)
        return replace(saving, jobs=max(saving.jobs, missed), failed=failed)

    return ask_afterwards


def _ask(call: Caller, job: JobId, then_hold: bool) -> Callable[[], Saving]:
    asked = call(routes.SAVE, SaveJobs(then_hold), job)

    def finish() -> Saving:
        """Returns once each has been saved or found unable to be, or has long had no controller."""
        saving = awaited(call, job, asked)
        if then_hold and saving.pending:
            call(routes.HOLD, Nothing(), job)
        return saving

    return finish


def awaited(call: Caller, job: JobId, asked: Saving, seconds: float = float("inf")) -> Saving:
    now, pause, unserved_for = asked, 0.02, 0.0
    began = time.monotonic()
    while now.pending and time.monotonic() < began + seconds and unserved_for < TROUBLE_SECONDS:
        time.sleep(pause)
        now = call(routes.SAVING, Nothing(), job)
        # Time without a broker does not count, as controllers can return only after it.
        unserved_for = 0.0 if now.pending > now.unserved else unserved_for + pause
        pause = min(1.3 * pause, LONGEST_PAUSE_SECONDS)
    return Saving(asked.jobs, now.pending, now.unserved, now.failed + max(0, now.stopped - asked.stopped))


def count_held(saving: Saving, view: JobView) -> int:
    """Without those that ended or were released while they were being saved."""
    return min(saving.jobs, (view.counts or {view.state: 1}).get(JobState.HELD, 0))


def count_ended(saving: Saving, view: JobView) -> int:
    counts = view.counts or {view.state: 1}
    return max(0, saving.jobs - sum(count for state, count in counts.items() if state not in FINAL_STATES))


def has_old_work(view: JobView) -> bool:
    return view.host is not None and (view.at_risk_seconds or 0.0) > OLD_OUTPUT_SECONDS


def commit_old_output(call: Caller, job: JobId, stream: Stream, seconds: float) -> None:
    """Has the job saved if it has printed since an old save, and waits up to so long for that."""
    with suppress(TidepoolError):  # what is committed can still be read
        view = call(routes.STATUS, StatusQuery(), job)
        unread = TailQuery(stream, view.output.head(stream).length)
        if has_old_work(view) and call(routes.TAIL, unread, job).data:
            awaited(call, job, call(routes.SAVE, SaveJobs(), job), seconds)
