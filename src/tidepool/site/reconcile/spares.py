"""One old copy in a third lab of the campus, for a job whose state is large and changes little.

It is sent once and never brought up to date. When a holder is lost, the spare takes its place and needs only
a delta. Otherwise a power-off has the campus's links carry a whole copy for most of its jobs.
"""

from tidepool.policy.bandwidth import Priority
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.links.transfers import Shipping, Transfers
from tidepool.site.placement.holders import HolderPlacement, wants_spare
from tidepool.site.placement.scoring import writes_are_dear
from tidepool.site.state import CampusState


class Spares:
    def __init__(self, state: CampusState, placement: HolderPlacement, transfers: Transfers) -> None:
        self._state = state
        self._placement = placement
        self._transfers = transfers
        self._sending: dict[Job, Host] = {}

    def step(self, job: Job, runner: Host) -> None:
        """For a running job with no save under way. One is sent just after a save, to arrive by the next."""
        state, saved, holders = self._state, job.record.saved, job.save.holders
        is_fresh = state.clock.now < job.save.saved_at + state.tuning.retry_seconds
        if not (saved and is_fresh and wants_spare(job, runner, state.tuning)) or writes_are_dear(state):
            return
        if any(host.local for host in self._transfers.of(job)) or self._placement.spare(job, runner, holders):
            return
        self._sending = {each: to for each, to in self._sending.items() if to in self._transfers.of(each)}
        if 2 * len(self._sending) >= len(state.fleet.home_labs):
            return
        host = self._placement.host_for_spare(job, runner, holders)
        link = host.lab.link.inward if host else None
        soon = (
            min(job.pace.interval, state.tuning.bearable_save_seconds) / 2
        )  # thin links are better left to saves
        if host and link and (link.owed_bytes + job.size) / link.budget < soon:
            shipping = Shipping(saved.checkpoint, job.size, job.save.safe_at, Priority.SAVE)
            self._transfers.ship(job, shipping, state.holders(job, saved.checkpoint), host)
            self._sending[job] = host
