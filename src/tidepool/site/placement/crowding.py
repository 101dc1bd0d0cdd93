"""What one more job costs the others of a lab or a host, in seconds."""

from math import inf

from tidepool.model.host_messages import SMALL_DRAFTS_BYTES
from tidepool.model.spec import Resources
from tidepool.policy.cadence import weight_of
from tidepool.site.fleet import Host, Lab, left_of
from tidepool.site.job import Job
from tidepool.site.state import CampusState

USUAL_CHANGE = 0.25  # of the memory that a job asks for, until it has been measured


class Crowding:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._largest: set[Resources] = set()  # of the campus's jobs, by memory and by cores
        self._surveyed_at = -inf

    def of_link(self, job: Job, lab: Lab) -> float:
        """The lab's checkpoints get older. So jobs that change much go where few share a link."""
        tuning, link = self._state.tuning, lab.link.outward
        weight = weight_of(job.pace.delta.size or int(USUAL_CHANGE * job.record.needs.memory))
        unmeasured = max(0, lab.slots - lab.free_slots - link.savers) + 1
        pressure = (link.weight + unmeasured * weight) / link.budget / tuning.link_fill
        return tuning.restore_chance * weight * pressure

    def of_room(self, job: Job, lab: Lab) -> float:
        """A lab's free slots and memory are where the jobs whose copies it holds would be restored."""
        tuning = self._state.tuning
        slots, memory = 1 - lab.free_slots / max(1, lab.slots), 1 - lab.free_memory / max(1, lab.memory)
        when_full = tuning.full_memory_seconds_a_gigabyte * job.record.needs.memory / 1e9
        return tuning.full_lab_loss_seconds * slots + when_full * memory**4

    def of_host(self, job: Job, host: Host) -> float:
        """Spread evenly, small jobs would leave no host on which a large one could be restored."""
        before, needs = host.unbooked, job.record.needs
        after = left_of(before, [needs])
        spoilt = sum(
            before.fits(each) and not after.fits(each) and not each.within(needs) for each in self._survey()
        )
        return self._state.tuning.last_room_loss_seconds * spoilt

    def of_drafts(self, job: Job, host: Host) -> float:
        """A host drops other jobs' drafts if it needs their memory."""
        own = job.pace.held[1] if job.pace.held and job.pace.held[0] is host else 0
        evicts = host.held - own > SMALL_DRAFTS_BYTES and job.record.needs.memory > host.spare_memory + own
        return self._state.tuning.eviction_loss_seconds * evicts

    def _survey(self) -> set[Resources]:
        state = self._state
        if state.clock.now >= self._surveyed_at + state.tuning.revisit_seconds:
            self._surveyed_at = state.clock.now
            needs = [job.record.needs for job in state.jobs.values()]
            self._largest = {
                Resources(max((each.memory for each in needs), default=0), 0, 1),
                Resources(0, 0, max((each.cores for each in needs), default=0)),
            }
        return self._largest
