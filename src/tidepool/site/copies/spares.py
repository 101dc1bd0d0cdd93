"""One old copy in a third lab of the campus, for a job whose state is large and changes little.

It is sent once and never brought up to date. When a holder is lost, the spare takes its place and needs only
a delta. Otherwise a power-off has the campus's links carry a whole copy for most of its jobs.
"""

from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.links.transfers import Transfers
from tidepool.site.placement.holders import HolderPlacement, wants_spare
from tidepool.site.placement.scoring import writes_are_dear
from tidepool.site.state import CampusState


class Spares:
    def __init__(self, state: CampusState, placement: HolderPlacement, transfers: Transfers) -> None:
        self._state = state
        self._placement = placement
        self._transfers = transfers
        self._sending: dict[Job, Host] = {}

    def choose(self, job: Job, runner: Host | None) -> None:
        """`runner` is None unless the job is running, with no capture in hand."""
        spare = job.save.spare
        if spare not in self._transfers.of(job) or spare in job.save.holders:
            job.save.set_spare(self._new_spare(job, runner) if runner else None)

    def _new_spare(self, job: Job, runner: Host) -> Host | None:
        """One is chosen just after a save, so that its copy arrives by the next."""
        state, saved, holders = self._state, job.record.checkpoint, job.save.holders
        is_fresh = state.clock.now < job.save.saved_at + state.tuning.retry_seconds
        if not (saved and is_fresh and wants_spare(job, runner, state.tuning)) or writes_are_dear(state):
            return None
        lacking = [host for host in holders if host.in_touch and not host.has_copy(job.id, saved)]
        is_busy = any(host.local for host in (*lacking, *self._transfers.of(job)))
        if is_busy or self._placement.spare(job, runner, holders):
            return None
        self._sending = {each: to for each, to in self._sending.items() if to in self._transfers.of(each)}
        if 2 * len(self._sending) >= len(state.fleet.home_labs):
            return None
        host = self._placement.host_for_spare(job, runner, holders)
        # Thin links are better left to saves.
        soon = min(job.pace.interval, state.tuning.bearable_save_seconds) / 2
        if host is None or ((link := host.lab.link.inward).owed_bytes + job.size) / link.budget >= soon:
            return None
        self._sending[job] = host
        return host
