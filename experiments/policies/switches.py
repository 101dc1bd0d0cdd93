"""The other side of small trade-offs. They need a checkout that is not compiled."""

from tidepool.policy.bandwidth import Priority
from tidepool.policy.links import Link, path
from tidepool.site import campus
from tidepool.site.job import Run
from tidepool.site.links import transfers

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


def whole_route():
    """A first save books both its hops as one path. The second is then not booked, even if it lags."""
    ship = transfers.Transfers.ship

    def ship_both_hops(self, job, shipping, sources, target):
        holders, shipments = job.save.holders, self.of(job)
        others = [
            host for host in holders if host is not target and not host.can_send(job.id, shipping.checkpoint)
        ]
        if shipping.priority is Priority.FIRST_SAVE and target in holders:
            if feeds := [host for host in others if host in sources]:
                sources, transfers.path = feeds, lambda source, target: [Link("booked", 1e9)]
            elif others and others[0] not in shipments:
                transfers.path = lambda source, target: path(source, target) + path(target, others[0])
        try:
            return ship(self, job, shipping, sources, target)
        finally:
            transfers.path = path

    transfers.Transfers.ship = ship_both_hops
