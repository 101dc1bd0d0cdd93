"""What one more job costs the others of a lab or a host, in seconds."""

from collections.abc import Callable
from math import inf, log1p

from tidepool.model.host_messages import SMALL_DRAFTS_BYTES
from tidepool.model.platforms import Platform
from tidepool.model.spec import Resources
from tidepool.policy.cadence import weight_of
from tidepool.site.fleet import Host, Lab, left_of
from tidepool.site.job import Job
from tidepool.site.placement.scoring import labs_for
from tidepool.site.state import CampusState

MOST_HOURS = 3.0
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
        return tuning.link_loss * weight * pressure

    def of_room(self, job: Job, lab: Lab) -> float:
        """A lab's free slots and memory are where the jobs whose copies it holds would be restored."""
        tuning = self._state.tuning
        slots, memory = 1 - lab.free_slots / max(1, lab.slots), 1 - lab.free_memory / max(1, lab.memory)
        when_full = tuning.full_memory_seconds_a_gigabyte * job.record.needs.memory / 1e9
        return tuning.full_lab_loss_seconds * slots + when_full * memory**4

    def of_class(self, job: Job, offered: Platform | None) -> float:
        """A new job is bound to its first host's platform, whose labs must take in each other's jobs."""
        fleet, tuning, needs = self._state.fleet, self._state.tuning, job.record.needs
        if not (offered and job.spec.snapshots) or job.platform:
            return 0.0
        alike = labs_for(self._state, platform := job.spec.platform_on(offered), fleet.home_labs)
        if len(alike) == len(fleet.home_labs):
            return 0.0
        if len(fleet.platforms.resuming(platform)) < 2:
            alike = []  # not even another campus could help
        jobs = max(1, sum(each.slots - each.free_slots for each in fleet.home_labs))

        def loss(need: int, room: Callable[[Lab], tuple[int, int]]) -> float:
            """A large job that waits leaves room for several others, and keeps them from it otherwise."""
            staying = [room(each)[0] for each in alike if each.closes == inf]
            closing = tuning.closing_worth * sum(room(each)[0] for each in alike if each.closes < inf)
            free = sum(staying) + closing - sum(lent - unused for lent, unused in map(room, alike)) - need
            usual = sum(lent - unused for lent, unused in map(room, fleet.home_labs)) / jobs
            return (
                _hours_to_wait([tuning.class_share * each for each in staying], free) * need / (usual or need)
            )

        by_memory = loss(needs.memory, lambda each: (each.memory, each.free_memory))
        by_slots = loss(1, lambda each: (each.slots, each.free_slots))
        by_cores = loss(needs.cores, lambda each: (each.cores, each.free_cores))
        return tuning.class_loss_seconds * max(by_memory, by_slots, by_cores)

    def of_host(self, job: Job, host: Host) -> float:
        """Spread evenly, small jobs would leave no host on which a large one could be restored."""
        before, needs = host.unbooked, job.record.needs
        larger = [each for each in self._survey() if not each.within(needs) and before.fits(each)]
        spoilt = sum(not left_of(before, [needs]).fits(each) for each in larger)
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


def _hours_to_wait(losses: list[float], free: float) -> float:
    """Until enough hosts are back, if each is away for an hour on average, summed over the losses.

    That is the logarithm of a loss over what is free. It is rounded off, since not all of that can be used.
    """
    return min(sum(log1p((each / free) ** 4) / 4 for each in losses), MOST_HOURS) if free > 0 else MOST_HOURS
