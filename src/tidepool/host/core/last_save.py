"""The save of a job that has passed a limit. The job stands still from then on, so no work is lost."""

from dataclasses import dataclass
from math import inf

from tidepool.model.job import Checkpoint, JobRecord, Outcome
from tidepool.model.reasons import NO_HOLDERS

SNAPSHOT_SECONDS = 10.0  # for which one is tried, since what declines it often lasts a moment
OWN_SAVE_SECONDS = 30.0  # the least for a job that saves itself
EARLIER_SAVE_SECONDS = 1.0  # for which the capture waits for the answer to the one before it
LEAST_SENDING_SECONDS = 600.0
NO_HOLDERS_SECONDS = 10.0


@dataclass
class LastSave:
    outcome: Outcome  # how the instance ends then
    is_past_most: bool  # it is to be held, even if it ends by itself meanwhile
    capture_by: float
    at_risk: float  # seconds of work
    number: int = 0  # of the capture, while it is being taken and once it has been
    taken: Checkpoint | None = None
    taken_at: float = inf

    def given_up_at(self, record: JobRecord) -> float:
        """When its instance ends, unless the record changes first."""
        if self.taken is None:
            return inf if self.number else self.capture_by
        if self.taken in (record.checkpoint, record.draft):
            return -inf
        if record.reason_code in NO_HOLDERS:
            return self.taken_at + min(self.at_risk, NO_HOLDERS_SECONDS)
        return self.taken_at + max(self.at_risk, LEAST_SENDING_SECONDS)
