"""How many more jobs a campus will take from the queue."""

from tidepool.model.spec import GIB
from tidepool.policy.cadence import affordable_interval, weight_of
from tidepool.site.desk import Desk

LABS_TO_SAVE_AT_HOME = 3
UPLINK_BACKLOG_SECONDS = 300.0
SLOW_COPY_SECONDS = 60.0
UNKNOWN_FOR_SECONDS = 30.0  # a job that has offered no checkpoint by then is taken to need no link
GUESSED_SIZE = 3 * GIB


def count_openings(desk: Desk, unplaced: int) -> int:
    openings = sum(lab.free_slots for lab in desk.fleet.home_labs) - unplaced
    if _saves_abroad(desk) and openings > 0:
        openings = min(openings, _uplink_openings(desk))
    return max(0, openings)


def is_last_resort(desk: Desk) -> bool:
    return _saves_abroad(desk) and _usual_size(desk) / desk.fleet.uplink.outward.budget > SLOW_COPY_SECONDS


def _saves_abroad(desk: Desk) -> bool:
    fleet = desk.fleet
    return len(fleet.home_labs) < LABS_TO_SAVE_AT_HOME and bool(fleet.other_labs)


def _usual_size(desk: Desk) -> float:
    sizes = [job.size for job in desk.jobs.values() if job.size]
    return sum(sizes) / len(sizes) if sizes else GUESSED_SIZE


def _uplink_openings(desk: Desk) -> int:
    """A campus that saves across its uplink takes only the jobs that the uplink can save."""
    uplink, jobs = desk.fleet.uplink.outward, desk.jobs.values()
    deltas = [job.delta_size for job in jobs if job.delta_size]
    if deltas:
        usual = weight_of(sum(deltas) // len(deltas))
        if affordable_interval(usual, uplink, desk.tuning) > desk.tuning.thin_interval_seconds / 2:
            return 0
    unknown = sum(not job.size and job.safe_at > desk.now - UNKNOWN_FOR_SECONDS for job in jobs)
    room = (UPLINK_BACKLOG_SECONDS - uplink.backlog_seconds) * uplink.budget
    return max(int(room / _usual_size(desk)), 0 if uplink.owed_bytes else 1) - unknown
