"""Before a rush, put a third copy in a third lab, in place of the neighbours' copies.

The links could not carry every job's first copy at once. So each job's spare gets one at some time in the
hour before, keeps it as a base, and needs only the difference at the last moment.
"""

from tidepool.policy.rationing import Worth
from tidepool.site.tending.choosing import ABROAD
from tidepool.site.tending.neighbours import Neighbours

SOONEST, EARLIEST = 600.0, 3000.0  # before a rush, between which first copies are spread

_spares = {}


def install():
    Neighbours.prepare_for_rush = prepare_for_rush


def prepare_for_rush(self, job, saved, runner):
    desk, chooser = self._desk, self._chooser
    rush = desk.rushes.next_after(desk.now)
    if desk.now < rush - SOONEST - job.turn * (EARLIEST - SOONEST) or job.draft_interval:
        return
    spare = _spares.get(job.id)
    apart = spare and all(spare.lab is not host.lab for host in (runner, *job.targets))
    if not (apart and chooser.is_fit_neighbour(job, spare, runner)):
        spare = _spares[job.id] = chooser.holder(job, runner, job.targets, nearer_than=ABROAD)
    if spare is None or spare.has_copy(job.id, saved):
        return
    if rush < job.saved_at + job.interval or not spare.has_base(job.id):
        self._transfers.ship(job, saved, desk.sources(job, saved), spare, Worth.SPARE)
