"""The other side of two small trade-offs. They need a checkout that is not compiled."""

from tidepool.site import campus
from tidepool.site.job import Run

SPARE_SLOT_SHARE = 0.02
SMALL_CAMPUS_SLOTS = 100


def no_trials():
    """A silent runner is waited for, and nothing runs meanwhile."""
    Run.trial_failed = property(lambda run: True, lambda run, value: None)


def spare_slots():
    """Each campus keeps some slots free for restores."""
    count = campus.count_openings

    def count_but_spare(state, unplaced):
        slots = sum(lab.slots for lab in state.fleet.home_labs)
        return count(state, unplaced + int(SPARE_SLOT_SHARE * max(0, slots - SMALL_CAMPUS_SLOTS)))

    campus.count_openings = count_but_spare
