"""Chooses a host on which a displaced job shares memory or cores, if that beats waiting for a slot."""

from collections.abc import Callable, Iterable, Sequence
from itertools import chain, islice, takewhile
from math import inf
from operator import itemgetter

from tidepool.model.sharing import fits_by_sharing, peak_memory, unused_memory
from tidepool.policy.timetable import DAY
from tidepool.site.fleet import Host, Lab
from tidepool.site.job import Job, RunPhase
from tidepool.site.placement.disk import (
    can_fetch,
    is_cramped_by_copy,
    is_too_small_to_capture,
    room_beside_copy,
)
from tidepool.site.placement.runners import journey_seconds
from tidepool.site.placement.scoring import fetch_seconds, is_closing, labs_for, throttled
from tidepool.site.state import CampusState

MOST_LOOKS = 48  # at one lab's hosts, since a job that finds none soon looks again
MOST_LABS = 3  # whose busy cores are compared, as they are much alike
REBOOT_SECONDS = 300.0
SLACK_SHARE = 32  # of a host's memory, by which its jobs may grow before one has to leave


class SharedPlacement:
    def __init__(self, state: CampusState) -> None:
        self._state = state

    def instead_of(
        self, slot: Host | None, job: Job, holders: Sequence[Host], barred: Callable[[Host], bool]
    ) -> Host | None:
        """`slot` is the best host that has one for it."""
        state, tuning = self._state, self._state.tuning
        if not state.fleet.can_share or self._will_have_slot(job):
            return None
        least = min(self._wait_for(slot, job, holders) if slot else inf, tuning.longest_sharing_loss_seconds)
        if least <= tuning.shared_memory_loss_seconds:
            return None
        best, own = None, 0 if job.run.needs_all_its_memory else unused_memory(job.record, job.spec)

        busy_labs = MOST_LABS * self._may_share_cores(job)

        def consider(hosts: Iterable[Host], least_wait: float) -> bool:
            """Whether any has room."""
            nonlocal best, least
            cores = -inf if busy_labs > 0 else job.record.needs.cores
            hosts = (host for host in hosts if cores <= host.room.free.cores)  # which is quick to tell
            roomy = ((self._cost(job, host, own), host) for host in hosts if self._fits(job, host, own))
            has_room = False
            while drawn := sorted(islice(roomy, tuning.draws), key=itemgetter(0)):
                for cost, host in drawn:
                    if least_wait + cost >= least:
                        return True
                    if self._suits(job, host, holders, barred):
                        has_room = True
                        if (loss := self._wait_for(host, job, holders) + cost) < least:
                            best, least = host, loss
                if has_room:
                    break
            return has_room

        consider((host for host in holders if host.local), 0.0)
        for lab in sorted(labs_for(state, job.platform, state.fleet.home_labs), key=_backlog):
            has_cores = busy_labs > 0 or lab.free_cores >= job.record.needs.cores
            if has_cores and _backlog(lab) + tuning.shared_memory_loss_seconds < least:
                start = state.random.randrange(len(lab.hosts))
                hosts = islice(chain(lab.hosts[start:], lab.hosts[:start]), MOST_LOOKS)
                fetch = _backlog(lab) + fetch_seconds(state, job, lab.hosts[0]) if holders else 0.0
                busy_labs -= consider(hosts, fetch) and not state.detector.may_be_off(lab)
        return best

    def _will_have_slot(self, job: Job) -> bool:
        """Its host is only rebooting. After a reboot of all, links are too busy for it to move back soon."""
        lost = self._state.runner_of(job)
        if lost is None or not lost.is_erased_now:
            return False
        return lost.in_touch or not self._state.clock.reached(lost.since + REBOOT_SECONDS)

    def _fits(self, job: Job, host: Host, own: int) -> bool:
        if not (host.takes_more and host.offer):
            return False
        unused = own + host.unused_memory + sum(host.booked_unused.values())
        capture = self._state.tuning.capture_share * max([peak_memory(job.record), *host.captures.values()])
        unused = max(unused - max(host.offer.total.memory // SLACK_SHARE, int(capture)), 0)
        unused *= not job.run.needs_all_its_memory
        if not fits_by_sharing(job.record.needs, job.spec, host.offer, host.unbooked, unused):
            return False
        return _jobs_slowed(job, host) <= self._state.tuning.most_jobs_slowed * self._may_share_cores(job)

    def _may_share_cores(self, job: Job) -> bool:
        """That spreads a loss and saves none. So it is for when a whole lab has gone without warning."""
        lost = self._state.runner_of(job)
        is_sudden = lost is not None and not (lost.lab.in_touch or lost.is_leaving or self._has_closed(lost))
        return not job.run.seeks_cores and (is_sudden or self._state.tuning.shares_cores_after_any_loss)

    def _has_closed(self, lost: Host) -> bool:
        """It went at about its lab's closing time. Once that has passed, `closes` is the next day's."""
        early, margin = lost.lab.closes - lost.since, self._state.tuning.closing_seconds
        return early < inf and (early + margin) % DAY < 2 * margin

    def _suits(self, job: Job, host: Host, holders: Sequence[Host], barred: Callable[[Host], bool]) -> bool:
        state = self._state
        if not job.could_run_on(host) or barred(host) or state.health.avoids(job, host):
            return False
        if job.instance_on(host) or self._is_kept_for_another(job, host):
            return False
        disk = host.room_for(job.id).free.disk
        return (
            room_beside_copy(job, host, holders).disk <= disk
            and can_fetch(job, host, holders, disk - host.unbooked.free.disk)
            and not is_cramped_by_copy(job, host, holders, state)
        )

    def _is_kept_for_another(self, job: Job, host: Host) -> bool:
        """That stands still too, and has waited for longer."""
        ahead = (self._state.jobs.get(each) for each in takewhile(job.id.__ne__, host.reservations))
        return any(each is None or (each.is_restore and each.run.phase is RunPhase.WAITING) for each in ahead)

    def _wait_for(self, host: Host, job: Job, holders: Sequence[Host]) -> float:
        """Until its copy is there, and for a host that is soon lost again."""
        state, tuning, lab = self._state, self._state.tuning, host.lab
        loss = tuning.closing_loss_seconds * is_closing(state, lab) + throttled(state, job, host)
        loss += tuning.power_off_loss_seconds * state.detector.may_be_off(lab)
        loss += tuning.failure_loss_seconds * (host in state.health.failed_on(job))
        loss += tuning.stranding_loss_seconds * is_too_small_to_capture(job, host)
        if holders and host not in holders:
            loss += _backlog(lab) + fetch_seconds(state, job, host)
            loss += min(journey_seconds(state, job, holders, lab), tuning.failure_loss_seconds)
        return loss

    def _cost(self, job: Job, host: Host, own: int) -> float:
        """To it and the host's other jobs, which lose speed and the memory for their captures and drafts."""
        assert host.offer is not None
        tuning, needs, free = self._state.tuning, job.record.needs, host.unbooked.free
        spare = host.spare_memory + free.memory - host.room.free.memory + sum(host.booked_unused.values())
        loss = tuning.shared_memory_loss_seconds * (1 + min((needs.memory - own) / max(spare, 1), 2))
        if slowed := _jobs_slowed(job, host):
            loss += tuning.shared_cores_loss_seconds * (slowed + max(-free.cores, 0) / host.offer.total.cores)
        return loss


def _jobs_slowed(job: Job, host: Host) -> float:
    """The speed that it and the host's jobs would lose together. One that waits loses all of its own."""
    assert host.offer is not None
    lent, free, cores = host.offer.total.cores, host.unbooked.free.cores, job.record.needs.cores
    if cores <= free:
        return 0.0
    present = (name for name, each in host.holdings.items() if each.instance and not each.instance.ending)
    jobs = len({*present, *host.bookings})
    return (jobs + 1) * (1 - lent / (lent - free + cores)) - jobs * (1 - lent / max(lent - free, lent))


def _backlog(lab: Lab) -> float:
    return lab.link.inward.backlog_seconds if lab.slots else inf
