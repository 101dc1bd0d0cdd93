"""How many more jobs a campus will take from the queue."""

from tidepool.site.state import CampusState

LABS_TO_SAVE_AT_HOME = 3  # the runner's, and two for its holders


def count_openings(state: CampusState, unplaced: int) -> int:
    openings = sum(lab.free_slots for lab in state.fleet.home_labs) - unplaced
    if _saves_remotely(state) and openings > 0:
        openings = min(openings, _uplink_openings(state))
    return max(0, openings)


def is_last_resort(state: CampusState) -> bool:
    first_copy_seconds = (
        _usual_size(state) / state.fleet.uplink.outward.budget if _saves_remotely(state) else 0
    )
    return first_copy_seconds > state.tuning.bearable_save_seconds


def _saves_remotely(state: CampusState) -> bool:
    return len(state.fleet.home_labs) < LABS_TO_SAVE_AT_HOME and bool(state.fleet.other_labs)


def _usual_size(state: CampusState) -> float:
    sizes = [job.size for job in state.jobs.values() if job.size]
    return sum(sizes) / len(sizes) if sizes else state.tuning.usual_size


def _uplink_openings(state: CampusState) -> int:
    """A campus that saves across its uplink takes jobs no faster than it can send their first copies."""
    tuning, usual = state.tuning, _usual_size(state)
    young = state.clock.now - 1.5 * tuning.first_save_seconds  # an older one without a size may need no link
    owed = sum(
        job.size or usual * (job.save.safe_at > young) for job in state.jobs.values() if not job.record.saved
    )
    return max(
        int((tuning.bearable_save_seconds * state.fleet.uplink.outward.budget - owed) / usual),
        0 if owed else 1,
    )
