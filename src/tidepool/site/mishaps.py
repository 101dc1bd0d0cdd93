"""Keeps an error that nobody foresaw to the job that met it. All that is known of a job can be rebuilt."""

import logging

from tidepool.model.errors import UNEXPECTED
from tidepool.model.job import FINAL_STATES, JobState
from tidepool.model.reasons import Reason
from tidepool.model.site_messages import Hold
from tidepool.site.job import Job, ToBeHeld
from tidepool.site.services.health import REPEATED, doubled
from tidepool.site.state import CampusState

log = logging.getLogger(__name__)

REST_SECONDS = (1.0, 600.0)  # least and most


class Mishaps:
    def __init__(self, state: CampusState) -> None:
        self.count = 0
        self._state = state

    def note(self, job: Job, error: Exception) -> None:
        """It is looked at again after a rest, and saved and held if that keeps failing."""
        state, record = self._state, job.record
        self.count += 1
        job.errors += 1
        log.error("Job %s: %s, number %d of this campus", job.id, UNEXPECTED, self.count, exc_info=error)
        job.rest_until = state.clock.now + doubled(REST_SECONDS[0], job.errors, REST_SECONDS[1])
        state.wake(job, job.rest_until)
        is_stopped = record.state is JobState.HELD or record.state in FINAL_STATES
        if job.errors >= REPEATED and not is_stopped:
            why = f"Its campus's controller keeps meeting an unexpected {type(error).__name__}."
            remedy = f"Tell your administrator, or try `tidepool release {job.id}`."
            hold = Hold(f"{why} {remedy}", Reason.POOL_ERROR)
            if job.to_be_held is None:
                job.to_be_held, job.rest_until = ToBeHeld(hold, state.clock.now), 0.0
                state.mark(job)
            elif not job.changing:  # so it cannot be saved either
                state.change(job, hold)
