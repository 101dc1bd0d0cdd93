"""Extra copies in a lab that already has one. They cross no lab link, so they cost other jobs nothing.

A rush takes many hosts of a few labs, and may take a job's runner and both holders. So for the last few saves
before one, each of the three passes its copy to a neighbour.
"""

from tidepool.model.job import Checkpoint
from tidepool.policy.rationing import Worth
from tidepool.site.desk import Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.tending.choosing import Chooser
from tidepool.site.transfers import Transfers

INTERVALS_BEFORE_RUSH = 2.5  # a first copy takes one of them


class Neighbours:
    def __init__(self, desk: Desk, chooser: Chooser, transfers: Transfers) -> None:
        self._desk = desk
        self._chooser = chooser
        self._transfers = transfers

    def pass_on(self, job: Job, checkpoint: Checkpoint, host: Host, worth: Worth) -> Host | None:
        """See that the host's neighbour gets the checkpoint from it. None if it has no fit neighbour."""
        neighbour = job.neighbours.get(host.lab)
        if not (neighbour and self._chooser.is_fit_neighbour(job, neighbour, host)):
            neighbour = self._chooser.neighbour(job, host)
        if neighbour:
            job.neighbours[host.lab] = neighbour
            if not neighbour.has_copy(job.id, checkpoint):
                self._transfers.ship(job, checkpoint, [host], neighbour, worth)
        return neighbour

    def prepare_for_rush(self, job: Job, saved: Checkpoint, runner: Host) -> None:
        desk = self._desk
        if desk.rushes.next_after(desk.now) < desk.now + INTERVALS_BEFORE_RUSH * job.interval:
            for host in (runner, *job.targets):
                if host.local and host.in_touch and host.has_copy(job.id, saved) and not host.is_limited:
                    self.pass_on(job, saved, host, Worth.SPARE)
