"""How many more jobs a campus will take from the queue."""

from tidepool.site.job import Job
from tidepool.site.state import CampusState

LABS_TO_SAVE_AT_HOME = 3  # the runner's, and two for its holders


class Admission:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        # How many jobs may start before their sizes are known. Each that proves light adds one.
        self._window = 1
        self._weighed: dict[Job, bool] = {}  # whether it had a size by then

    @property
    def jobs_to_weigh(self) -> int:
        """For each count of its openings."""
        return len(self._state.jobs) * self._saves_remotely()

    def count_openings(self, spoken_for: int) -> int:
        openings = sum(lab.free_slots for lab in self._state.fleet.home_labs) - spoken_for
        if self._saves_remotely() and openings > 0:
            openings = min(openings, self._uplink_openings())
        return max(0, openings)

    def is_last_resort(self) -> bool:
        return self._saves_remotely() and self._usual_size() > self._bearable_bytes()

    def forget(self, job: Job) -> None:
        if job.record.is_settled and job.record.epoch and job not in self._weighed:
            self._weigh(job)
        self._weighed.pop(job, None)

    def _saves_remotely(self) -> bool:
        fleet = self._state.fleet
        return len(fleet.home_labs) < LABS_TO_SAVE_AT_HOME and bool(fleet.other_labs)

    def _usual_size(self) -> float:
        sizes = [job.size for job in self._state.jobs.values() if job.size]
        return sum(sizes) / len(sizes) if sizes else self._state.tuning.usual_size

    def _bearable_bytes(self) -> float:
        return self._state.tuning.bearable_save_seconds * self._state.fleet.uplink.outward.budget

    def _weigh(self, job: Job) -> None:
        self._weighed[job] = job.size > 0
        self._window = max(1, min(self._window + 1, int(self._bearable_bytes() / max(job.size, 1))))

    def _uplink_openings(self) -> int:
        """A campus that saves across its uplink takes jobs no faster than it can send their first copies."""
        state, usual = self._state, self._usual_size()
        young = state.clock.now - 1.5 * state.tuning.first_save_seconds  # an older one may need no link
        owed = unknown = 0
        for job in state.jobs.values():
            awaits_retry = job.record.faults and not job.record.runner  # and will likely save nothing
            if not job.size and job.save.safe_at > young and not awaits_retry:
                unknown += 1
            elif self._weighed.get(job) is not (job.size > 0) and (job.size or job.record.runner):
                self._weigh(job)
            owed += job.size * _owes_uplink(job)
        left = self._bearable_bytes() - owed
        by_window = int(self._window * left / self._bearable_bytes()) - unknown
        return max(int(left / usual) - unknown, by_window, 0 if owed or unknown else 1)


def _owes_uplink(job: Job) -> bool:
    """A first copy. Where the uplink is thin, that goes to the runner's own lab and the other."""
    stays_home = sum(host.local for host in job.save.holders) > 1
    return not (job.record.saved or job.has_nowhere_to_save or stays_home)
