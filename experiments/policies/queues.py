"""Designs that lost in journal/one-queue.md and journal/power-offs.md. They need an uncompiled checkout."""

from tidepool.policy.bandwidth import Priority
from tidepool.site.links.transfers import Shipping
from tidepool.site.reconcile.spares import Spares
from tidepool.site.services import admission

MOST_REFRESH_RATE = 600e3  # bytes a second


def fill_thin_campus():
    """A campus that saves across its uplink takes a job for every free slot, however long its save waits."""
    admission.Admission._uplink_openings = lambda self: 1 << 30


def current_spares():
    """A spare copy is brought up to date after each save, if that is cheap."""
    step = Spares.step

    def step_and_refresh(self, job, runner):
        step(self, job, runner)
        state, checkpoint, size = self._state, job.record.checkpoint, job.pace.delta_size
        spare = self._placement.spare(job, runner, job.save.holders)
        if spare and not spare.has_copy(job.id, checkpoint) and size < MOST_REFRESH_RATE * job.pace.interval:
            shipping = Shipping(checkpoint, size, state.clock.now, Priority.SAVE)
            self._transfers.ship(job, shipping, state.holders(job, checkpoint), spare)

    Spares.step = step_and_refresh
