"""Puts a third copy of a job's last checkpoint before a rush, when two holders may well go with the runner.

The links could not carry every job's first copy at once. So each job's spare gets one at some time in the
hour before, keeps it as a base, and needs only the difference at the last moment.
"""

from tidepool.model.job import Checkpoint
from tidepool.policy.rationing import Worth
from tidepool.site.choosing import ABROAD, Chooser
from tidepool.site.desk import Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.transfers import Transfers

BASE_SECONDS = (600.0, 3000.0)  # before a rush, between which first copies are spread


class Spares:
    def __init__(self, desk: Desk, chooser: Chooser, transfers: Transfers) -> None:
        self._desk = desk
        self._chooser = chooser
        self._transfers = transfers

    def tend(self, job: Job, checkpoint: Checkpoint, runner: Host) -> None:
        desk = self._desk
        rush = desk.rushes.next_after(desk.now)
        soonest, earliest = BASE_SECONDS
        if desk.now < rush - soonest - job.turn * (earliest - soonest) or job.draft_interval:
            return
        if len(job.targets) != 2:
            return
        captured_at = job.captured_at if job.proposal else job.safe_at
        committed_at = captured_at + job.commit_seconds
        is_last = committed_at < rush < committed_at + job.interval
        spare = job.spare
        if not (spare and self._will_do(job, spare, runner)):
            spare = job.spare = self._chooser.holder(job, runner, job.targets, nearer_than=ABROAD)
        if spare is None or spare.has_copy(job.id, checkpoint):
            return
        if is_last or not (spare.has_base(job.id) or job.proposal):
            sources = desk.sources(job, checkpoint)
            if any(target in sources for target in job.targets):
                self._transfers.ship(job, checkpoint, sources, spare, Worth.SPARE)

    def _will_do(self, job: Job, spare: Host, runner: Host) -> bool:
        apart = all(spare.lab is not host.lab for host in (runner, *job.targets))
        return apart and self._chooser.takes_copy(job, spare, runner)
