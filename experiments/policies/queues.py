"""Designs that lost in journal/one-queue.md and journal/power-offs.md. They need an uncompiled checkout."""

from tidepool.site.copies.spares import Spares
from tidepool.site.services import admission

MOST_REFRESH_RATE = 600e3  # bytes a second


def fill_thin_campus():
    """A campus that saves across its uplink takes a job for every free slot, however long its save waits."""
    admission.Admission._uplink_openings = lambda self: 1 << 30


def current_spares():
    """A spare copy is brought up to date after each save, if that is cheap."""
    choose = Spares.choose

    def choose_or_refresh(self, job, runner):
        choose(self, job, runner)
        if runner and not job.save.spare and job.pace.delta_size < MOST_REFRESH_RATE * job.pace.interval:
            job.save.set_spare(self._placement.spare(job, runner, job.save.holders))

    Spares.choose = choose_or_refresh
