"""The other side of five small trade-offs."""

from math import inf

from tidepool.policy.rushes import Rushes
from tidepool.site import campus
from tidepool.site.job import Job
from tidepool.site.tending import copies, targets

SPARE_SLOT_SHARE = 0.02
SMALL_CAMPUS_SLOTS = 100


def direct():
    """The runner sends to both holders itself."""
    weigh = targets.Targets.weigh

    def weigh_direct(self, job, runner):
        weigh(self, job, runner)
        if runner:
            for link in job.route:
                link.weight -= job.weight
                link.savers -= 1
            job.route = [link for target in job.targets for link in targets.path(runner, target)]
            for link in job.route:
                link.weight += job.weight
                link.savers += 1

    copies._is_first_hop = lambda sources, runner: False
    targets.Targets.weigh = weigh_direct


def three_holders():
    """A third is of use only if current, so a save waits for one that needs just the delta."""
    save = copies.Copies.save

    def save_on_all(self, job, proposal, runner, worth=copies.Worth.SAVE):
        sources = self._desk.sources(job, proposal.checkpoint)
        current = (t for t in job.targets if t.in_touch and t.has_copy(job.id, job.record.checkpoint))
        if not sources or all(target in sources for target in current):
            return save(self, job, proposal, runner, worth)
        self._targets.choose(job, runner)
        self._spread(job, proposal.checkpoint, sources, runner, worth)
        return True

    targets.HOLDERS = 3
    copies.Copies.save = save_on_all


def no_trials():
    """A silent runner is waited for, and nothing runs meanwhile."""
    Job.trial_failed = property(lambda job: True, lambda job, value: None)


def no_rushes():
    """Class changes come as a surprise."""
    Rushes.next_after = lambda self, now: inf


def spare_slots():
    """Each campus keeps some slots free for restores."""
    count = campus.count_openings

    def count_but_spare(desk, unplaced):
        slots = sum(lab.slots for lab in desk.fleet.home_labs)
        return count(desk, unplaced + int(SPARE_SLOT_SHARE * max(0, slots - SMALL_CAMPUS_SLOTS)))

    campus.count_openings = count_but_spare
