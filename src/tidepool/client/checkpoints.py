"""Having saved checkpoints brought to the vault, from where they can be fetched or resumed."""

import logging
import time
from collections.abc import Iterator

from msgspec import structs

from tidepool.client.calls import Caller
from tidepool.client.saves import LONGEST_PAUSE_SECONDS, TROUBLE_SECONDS, begin_checked_save
from tidepool.model import routes
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.job import JobState
from tidepool.model.limits import MAX_PAGE
from tidepool.model.routes import CheckpointsQuery, ExportRequest, Nothing, StatusQuery
from tidepool.model.spec import EXIT, FILES
from tidepool.model.views import CheckpointView

log = logging.getLogger(__name__)

STOPPED = {JobState.FAILED, JobState.CANCELLED}


def exported(call: Caller, job: JobId, *, to_resume: bool = False) -> list[CheckpointView]:
    """Waits until each checkpoint is in the vault, or has been unable to get there for a while.

    What is running is saved first, unless it is of an array from which only stopped jobs will be resumed.
    """
    if not (to_resume and STOPPED.intersection(call(routes.STATUS, StatusQuery(), job).counts or ())):
        _save_first(call, job)
    if not to_resume and call(routes.SPEC, Nothing(), job).checkpoint == FILES:
        log.warning(
            'checkpoint = "files" now means snapshots, under which no save is ever due. So any state that %s '
            'writes only when one is due is missing or old. Use checkpoint = "exit" for that.',
            job,
        )
    call(routes.EXPORT, ExportRequest(to_resume), job)
    views = _awaited(call, job)
    if late := [view.id for view in views if view.can_ask]:  # they have saved for the first time since
        for each in [job] if to_resume else late:
            call(routes.EXPORT, ExportRequest(to_resume), each)
        views = _awaited(call, job)
    if to_resume:
        _await_reruns(call, job)
    return [view for view in views if view.id == job or not view.can_ask]


def _await_reruns(call: Caller, job: JobId) -> None:
    """One that has resumed the job, and stopped too, has the later checkpoint."""
    runs = list(call(routes.STATUS, StatusQuery(), job).reruns)
    for run in runs:
        view = call(routes.STATUS, StatusQuery(), run)
        runs += [each for each in view.reruns if each not in runs]
        if STOPPED.intersection(view.counts or [view.state]):
            _awaited(call, run)


def _save_first(call: Caller, job: JobId) -> None:
    if not begin_checked_save(call, job)().unsaved:
        return
    if call(routes.SPEC, Nothing(), job).checkpoint != EXIT:
        raise TidepoolError(
            Code.CONFLICT,
            f"{job} could not be saved, and has work that its last save lacks. See `tidepool status {job}`, "
            "and try again. To give that work up, `hold` it first.",
        )
    # It can be saved only when it exits with 85, which it may never do again.
    log.warning("%s could not be saved now, so this is an older save, without its work since.", job)


def _awaited(call: Caller, job: JobId) -> list[CheckpointView]:
    pause, moved_at = 0.05, time.monotonic()
    while True:
        views = list(_views(call, job))
        pending = [view for view in views if view.pending]
        if not all(view.reason for view in pending):
            moved_at = time.monotonic()
        if not pending or time.monotonic() > moved_at + TROUBLE_SECONDS:
            return views
        time.sleep(pause)
        pause = min(1.3 * pause, LONGEST_PAUSE_SECONDS)


def _views(call: Caller, job: JobId) -> Iterator[CheckpointView]:
    query = CheckpointsQuery(limit=MAX_PAGE)
    while True:
        page = call(routes.CHECKPOINTS, query, job)
        yield from page.checkpoints
        if page.next is None:
            return
        query = structs.replace(query, after=page.next)
