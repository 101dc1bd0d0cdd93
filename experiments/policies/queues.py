"""Designs that lost in journal/one-queue.md and journal/power-offs.md. They need an uncompiled checkout."""

from collections import Counter

from tidepool.policy.bandwidth import Priority
from tidepool.site.job import RunPhase
from tidepool.site.links.transfers import Shipping
from tidepool.site.reconcile.replicas import Replicas
from tidepool.site.reconcile.spares import Spares
from tidepool.site.services import admission

SLOTS_A_READY_RESTORE = 200
MOST_REFRESH_RATE = 600e3  # bytes a second


def staging():
    """A waiting job's copy is sent to another campus before a slot is free there."""
    plan = Replicas.plan

    def plan_and_stage(self):
        state = self._state
        waiting = [
            job for job in state.jobs.values() if job.run.phase is RunPhase.WAITING and job.record.saved
        ]
        staged = [job for job in waiting if self._base_of(job) or self._transfers.of(job)]
        ready = Counter(job.save.replica.lab.campus for job in staged if job.save.replica)
        for job in waiting:
            able = [
                each
                for each in self._room
                if ready[each.name] < 1 + each.slots / SLOTS_A_READY_RESTORE and self._is_clear(each)
            ]
            if host := self._base_of(job):
                self._send(job, host, job.pace.delta_size or job.size)
            elif job not in staged and able and (host := self._placement.replica(job, able[0])):
                self._send(job, host, job.size)
                ready[host.lab.campus] += 1
        plan(self)

    Replicas.plan = plan_and_stage


def fill_thin_campus():
    """A campus that saves across its uplink takes a job for every free slot, however long its save waits."""
    admission._uplink_openings = lambda state: 1 << 30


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
