"""The work that a job turns out to have kept, beyond the time for which it was charged as it ran.

Nothing is charged for a trial, or on a campus that no controller serves, since that work may come to nothing.
"""

from collections import defaultdict
from dataclasses import dataclass

from tidepool.broker.core.settings import Clock
from tidepool.model.ids import CampusName, JobId
from tidepool.model.job import JobRecord
from tidepool.model.line import saved_seconds


@dataclass(slots=True)
class _Paid:
    seconds: float  # of the job's running time, up to its latest change
    began: float  # had it run without a break. No host's word or step of the wall clock counts beyond that.
    campus: CampusName | None = None  # on which it has been charged since
    since: float = 0.0  # by that campus's clock


class Arrears:
    def __init__(self) -> None:
        self._clocks: defaultdict[CampusName, float] = defaultdict(float)  # seconds that each was charged
        self._paid: dict[JobId, _Paid] = {}

    def charged(self, campus: CampusName, seconds: float) -> None:
        self._clocks[campus] += seconds

    def settle(
        self, job: JobId, record: JobRecord | None, campus: CampusName | None, clock: Clock, pending: float
    ) -> float:
        """The seconds that are owed. From now on it is charged on `campus`, if any.

        `pending` seconds have passed since the last charge.
        """
        paid = self._paid.pop(job, None)
        has_instance = record is not None and bool(record.runner or record.trial)
        if record is None or not (paid or has_instance):
            return 0.0
        kept = max(saved_seconds(record), record.ran_seconds)
        if paid is None:  # an earlier leader may have charged all of its unsaved time
            safe_at = max(record.started_at or 0.0, record.saved.captured_at if record.saved else 0.0)
            seconds = kept + max(0.0, clock.wall - safe_at)
            paid = _Paid(seconds, clock.now - seconds)
        kept = min(kept, clock.now - paid.began)
        seconds = paid.seconds + (self._clocks[paid.campus] + pending - paid.since if paid.campus else 0.0)
        if has_instance:
            since = self._clocks[campus] + pending if campus else 0.0
            self._paid[job] = _Paid(max(seconds, kept), paid.began, campus, since)
        return max(0.0, kept - seconds)
