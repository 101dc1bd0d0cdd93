"""Learns which of many jobs are over, with a request for each page of them rather than for each."""

import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress

from tidepool.client.calls import Caller
from tidepool.model import routes
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId, submission_of
from tidepool.model.job import JobState
from tidepool.model.limits import MAX_PAGE, check_job_id
from tidepool.model.routes import JobsQuery, Nothing, StatusQuery, TasksQuery
from tidepool.model.units import counted
from tidepool.model.views import JobView

BRIEF_STATUS = StatusQuery(state=JobState.RUNNING)  # answered at once, without a word to the job's host
MOST_SINGLY = 8
PAUSE_SECONDS = (0.05, 2.0)  # between looks. It grows while nothing ends.


def held_before(call: Caller, view: JobView) -> JobView | None:
    waiting, seen = [view], set[JobId]()
    with suppress(TidepoolError):  # an outage is for the next look
        for each in (each for each in waiting if each.state is JobState.QUEUED):
            for name in sorted(
                set(call(routes.SPEC, Nothing(), each.id, patience=PAUSE_SECONDS[1]).parents) - seen
            ):
                seen.add(name)
                try:
                    waiting.append(call(routes.STATUS, BRIEF_STATUS, name, patience=PAUSE_SECONDS[1]))
                except TidepoolError as error:
                    if error.code is not Code.NOT_FOUND:  # as one is that succeeded and was removed
                        raise
                if waiting[-1].has_held_jobs:
                    return waiting[-1]
    return None


class Waiting:
    def __init__(self, call: Caller, jobs: Iterable[JobId], timeout: float) -> None:
        self._call, self._deadline = call, time.monotonic() + timeout
        self._left = dict.fromkeys([jobs] if isinstance(jobs, str) else jobs)  # and not its digits
        for job in self._left:
            check_job_id(job)

    def __iter__(self) -> Iterator[JobView]:
        while self._left:
            yield from self.for_any()

    def for_any(self) -> list[JobView]:
        pause, longest = PAUSE_SECONDS
        while True:
            over = [view for view in self.look() if view.is_over]
            for view in over:
                del self._left[view.id]
            if over or not self._left:
                return over
            if (seconds := self._patience()) <= 0:
                raise TimeoutError(f"{counted(len(self._left), 'job')} had not ended.")
            time.sleep(min(seconds, pause + len(self._left) / MAX_PAGE))
            pause = min(2 * pause, longest)

    def _patience(self) -> float:
        return self._deadline - time.monotonic()

    def look(self) -> list[JobView]:
        """A job that no listing has is asked for by name, so that one which is gone raises."""
        try:
            views = {view.id: view for view in self._listed()}
            return [views.get(job) or self._status(job) for job in self._left]
        except TidepoolError as error:
            if error.code is Code.UNAVAILABLE:
                raise TimeoutError(error.message) from None
            raise

    def _status(self, job: JobId) -> JobView:
        return self._call(routes.STATUS, BRIEF_STATUS, job, patience=self._patience())

    def _listed(self) -> Iterator[JobView]:
        by_array = defaultdict[JobId, set[JobId]](set)
        for job in self._left:
            by_array[submission_of(job) if "." in job else ""].add(job)
        for array, wanted in by_array.items():
            after = None
            while len(wanted) > MOST_SINGLY:
                patience = self._patience()
                if array:
                    page = self._call(
                        routes.TASKS, TasksQuery(after=after, limit=MAX_PAGE), array, patience=patience
                    )
                else:
                    page = self._call(routes.JOBS, JobsQuery(after=after, limit=MAX_PAGE), patience=patience)
                yield from page.jobs
                wanted.difference_update(view.id for view in page.jobs)
                if (after := page.next) is None:
                    break
