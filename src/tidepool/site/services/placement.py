"""Chooses the hosts that run a job and hold its checkpoints.

Hard constraints filter the hosts. Of those left, the one wins on which the job is expected to lose the fewest
seconds. Labs are scored first, with a little noise, and then a few hosts drawn from the best lab that has
any. So the work does not grow with the pool, and the best hosts are not mobbed.
"""

from collections.abc import Callable, Iterator, Sequence
from enum import IntEnum
from itertools import chain, islice
from math import inf

from tidepool.model.fleet import disk_with_copy, least_room, shared_disk
from tidepool.model.job import Proposal
from tidepool.model.spec import Resources
from tidepool.policy.cadence import affordable_interval, weight_of
from tidepool.policy.links import Link
from tidepool.policy.timetable import DAY
from tidepool.policy.tuning import Tuning
from tidepool.site.fleet import Campus, Host, Lab
from tidepool.site.job import Job, RunPhase
from tidepool.site.state import CampusState

LEAST_SIZE = 1 << 20  # so that a job with next to nothing to save still prefers an idle link


class Place(IntEnum):
    """For a copy. A worse kind of place is used only if no better has room."""

    HOME = 0
    RUNNERS_POWER = 1
    REMOTE = 2
    CLOSING = 3
    RUNNERS_LAB = 4
    NOWHERE = 5


class Placement:
    def __init__(self, state: CampusState) -> None:
        self._state = state

    # Runners

    def runner(
        self, job: Job, holders: Sequence[Host], patience: float, barred: Callable[[Host], bool]
    ) -> Host | None:
        """A host with a slot. On another campus, a copy from `holders` must get there within `patience`."""
        state, needs = self._state, job.record.needs
        failed = state.health.failed_on(job)

        def will_do(host: Host) -> bool:
            wanted = room_beside_copy(job, host, holders)
            if not host.has_slot_for(job.spec, wanted) or barred(host) or state.health.avoids(job, host):
                return False
            if is_cramped_by_copy(job, host, holders, state):
                return False
            room = host.room_for(job.id) if host.earmarks or host.booked_copies else host.unbooked
            kept = host.unbooked.free.disk - room.free.disk  # which its copy may not take either
            return (
                room.fits(wanted) and host.could_run(job.spec, needs) and can_fetch(job, host, holders, -kept)
            )

        def loss_on(host: Host) -> float:
            others = len(host.holder_of) - (job.id in host.holder_of)  # each loses a place to be restored
            others += sum(each not in state.jobs for each in host.holdings)  # other campuses' replicas
            spoilt = others * self._fetch_seconds(job, host) / state.tuning.jobs_a_free_slot
            unfit = state.tuning.failure_loss_seconds * (host in failed)
            return (
                state.tuning.restore_chance * spoilt
                + self._throttled(job, host)
                + self._cramped(job, host)
                + unfit
            )

        def loss_on_holder(host: Host) -> float:
            return self._hazard(job, host.lab, ()) + self._away(host.lab) + loss_on(host)

        best = min((h for h in holders if will_do(h) and h not in failed), key=loss_on_holder, default=None)
        if best and best.local and not self._cramped(job, best):
            return best  # it needs no fetch, which outweighs whatever its lab's link is like
        least = loss_on_holder(best) if best else inf
        for lab_loss, lab in self._labs_to_run(job, holders, patience, failed):
            if lab_loss >= least:
                break
            if drawn := self._draw(list(lab.free), will_do):
                host = min(drawn, key=loss_on)
                if (loss := lab_loss + self._throttled(job, host) + self._cramped(job, host)) < least:
                    best, least = host, loss
        ready = (host for host in job.run.kept_afar if job.id in host.ready_for and host.takes_more)
        return best or next((h for h in ready if not (barred(h) or state.health.avoids(job, h))), None)

    def _labs_to_run(
        self, job: Job, holders: Sequence[Host], patience: float, failed: Sequence[Host]
    ) -> list[tuple[float, Lab]]:
        """Those with a free slot, best first."""
        fleet, tuning = self._state.fleet, self._state.tuning
        scored = []
        for lab in chain(fleet.home_labs, fleet.other_labs if patience else ()):
            if not lab.free:
                continue
            journey = self.journey(job, holders, lab)
            if lab.campus != fleet.campus and journey >= patience:
                continue
            # The lab's jobs share its link, and each one more makes their checkpoints older.
            age = (lab.slots - lab.free_slots + 1) * tuning.usual_delta / lab.link.outward.budget
            wait = min(journey, tuning.failure_loss_seconds) + lab.link.inward.backlog_seconds * bool(holders)
            # A lab's free slots are where the jobs whose copies it holds would be restored.
            crowding = tuning.full_lab_loss_seconds * (1 - lab.free_slots / lab.slots)
            loss = self._noisy(tuning.restore_chance * age + crowding) + wait + self._away(lab)
            scored.append((loss + self._hazard(job, lab, failed), lab))
        return sorted(scored, key=lambda each: each[0])

    def journey(self, job: Job, holders: Sequence[Host], lab: Lab) -> float:
        """Seconds for a copy to reach that lab's campus. One that cannot set out soon stays where it is."""
        if not holders or any(lab.uplink is holder.lab.uplink for holder in holders):
            return 0.0
        out, way_in = holders[0].lab.uplink.outward, lab.uplink.inward
        # A copy that the other campus has refused for now is on no link's books.
        far = self._state.fleet.other_campuses.get(lab.campus)
        queues = (
            (out, out.owed_bytes),
            (way_in, max(way_in.owed_bytes, sum(far.expects.values()) if far else 0)),
        )
        if any(owed > self._state.tuning.move_backlog_seconds * link.budget for link, owed in queues):
            return inf
        return max((owed + job.size) / link.budget for link, owed in queues)

    def _cramped(self, job: Job, host: Host) -> float:
        free, tuning = host.unbooked.free, self._state.tuning
        loss = tuning.write_back_loss_seconds * (least_room(job.record.footprint) > free.memory)
        spare = host.spare_cores(job.record.needs.cores) or 0
        alone = spare + (host.offer.total.cores - free.cores if host.offer else 0)
        return loss + tuning.last_core_loss_seconds * (tuning.cpu_share(spare) - tuning.cpu_share(alone))

    def _away(self, lab: Lab) -> float:
        """On another campus a job takes a slot that is promised there, and needs new holders."""
        return self._state.tuning.remote_loss_seconds * (lab.campus != self._state.fleet.campus)

    def _hazard(self, job: Job, lab: Lab, failed: Sequence[Host]) -> float:
        """What broke one host may have broken its lab, and what broke two labs their campus."""
        state, tuning = self._state, self._state.tuning
        loss = tuning.closing_loss_seconds * self.is_closing(lab)
        loss += tuning.power_off_loss_seconds * (job.is_restore and state.detector.may_be_off(lab))
        if failed:
            labs_there = {host.lab for host in failed if host.lab.campus == lab.campus}
            loss += tuning.failure_loss_seconds * (
                2 * sum(h.lab is lab for h in failed) + (len(labs_there) > 1)
            )
        return loss

    # Holders

    def is_closing(self, lab: Lab) -> bool:
        return lab.closes - self._state.clock.now < self._state.tuning.closing_seconds

    def place(self, lab: Lab, runner: Host | None) -> Place:
        if runner and lab is runner.lab:
            return Place.RUNNERS_LAB
        if self.is_closing(lab):
            return Place.CLOSING
        if lab.campus != self._state.fleet.campus:
            return Place.REMOTE
        return Place.RUNNERS_POWER if runner and lab.fails_with(runner.lab) else Place.HOME

    def holder(
        self, job: Job, runner: Host | None, beside: Sequence[Host], better_than: Place = Place.NOWHERE
    ) -> Host | None:
        """A host for one more copy, in a lab that has none of the others."""
        tiers = self._tiers(job, runner, {host.lab for host in beside}, better_than)
        return self._best_holder(job, runner, beside, tiers, lambda host: self._takes_copy(job, host, runner))

    def exporter(self, job: Job, runner: Host | None, beside: Sequence[Host]) -> Host | None:
        """As `holder`, but one that may also write the checkpoint out."""

        def will_do(host: Host) -> bool:
            return job.may_export(host) and self._takes_copy(job, host, runner)

        tiers = self._tiers(job, runner, {host.lab for host in beside}, Place.NOWHERE)
        return self._best_holder(job, runner, beside, tiers, will_do)

    def holder_in_the_way(self, job: Job, runner: Host | None, beside: Sequence[Host]) -> Host | None:
        """One that is being cleared for a waiting job, which matters less than a second copy."""
        taken = {host.lab for host in beside}
        hosts = (host for lab in self._state.fleet.labs.values() if lab not in taken for host in lab.free)
        return next((h for h in hosts if h.cleared_for and self._could_hold(job, h, runner)), None)

    def spare(self, job: Job, runner: Host | None, beside: Sequence[Host]) -> Host | None:
        """A host in another lab of this campus that has an old copy, and could become a holder."""
        for host in self._state.present.get(job.id, ()):
            is_apart = self.place(host.lab, runner) is Place.HOME and all(
                host.lab is not h.lab for h in beside
            )
            if is_apart and host.has_base(job.id) and self._takes_copy(job, host, runner):
                return host
        return None

    def host_for_spare(self, job: Job, runner: Host, beside: Sequence[Host]) -> Host | None:
        """A busy one if possible, since a free one's page cache is for the copies that restores read."""

        def is_busy(host: Host) -> bool:
            return host not in host.lab.free and self._takes_copy(job, host, runner)

        tiers = self._tiers(job, runner, {host.lab for host in beside}, Place.RUNNERS_POWER)
        busy = self._best_holder(job, runner, beside, tiers, is_busy)
        return busy or self.holder(job, runner, beside, better_than=Place.RUNNERS_POWER)

    def holder_with_slot(self, job: Job, runner: Host | None, beside: Sequence[Host]) -> Host | None:
        """One on this campus, on which the job could be restored at once."""
        taken = {host.lab for host in beside}
        if not job.save.is_rescue:  # or that host is to run the job, and not to hold its saves
            taken.update(self._strained_labs(job), self._needlessly_alike(job, runner, beside))

        def will_do(host: Host) -> bool:
            return self._could_restore(job, host, runner) and self._takes_copy(job, host, runner)

        return self._best_holder(
            job, runner, beside, self._tiers(job, runner, taken, Place.RUNNERS_POWER), will_do
        )

    def holder_sooner(self, job: Job, runner: Host | None, beside: Sequence[Host], than: Host) -> Host | None:
        """One on this campus, whose lab would have the whole copy before the queue for that host's ends."""
        queue, taken = than.lab.link.inward, {host.lab for host in beside}
        taken.update(self._needlessly_alike(job, runner, beside))
        (labs,) = self._tiers(job, runner, taken, Place.RUNNERS_POWER)
        sooner = [
            lab
            for lab in labs
            if (lab.link.inward.owed_bytes + 2 * job.size) / lab.link.inward.budget < queue.backlog_seconds
            and not self._state.detector.may_be_off(lab)
        ]
        tiers = ([lab] for lab in sorted(sooner, key=lambda lab: lab.link.inward.backlog_seconds))
        return self._best_holder(job, runner, beside, tiers, lambda host: self._takes_copy(job, host, runner))

    def replica(self, job: Job, campus: Campus) -> Host | None:
        """A host on that campus, for a copy that no save waits for."""

        def will_do(host: Host) -> bool:
            is_able = not host.is_limited and host.could_run(job.spec, job.record.needs)
            return is_able and host not in job.save.holders and self._takes_copy(job, host, None)

        labs = [lab for lab in campus.labs if lab.in_touch and not self.is_closing(lab)]
        for lab in sorted(labs, key=lambda lab: (not lab.free, self._state.random.random() / len(lab.hosts))):
            if drawn := self._draw(lab.hosts, will_do):
                return max(drawn, key=lambda host: (host in lab.free, host.unbooked.free.disk))
        return None

    def neighbour(self, job: Job, runner: Host) -> Host | None:
        """Another host in the runner's lab, for drafts: the same as last time, if it will do."""

        def will_do(host: Host) -> bool:
            return host.lab is runner.lab and not host.is_limited and self._takes_copy(job, host, runner)

        if runner.is_limited or self._state.clock.now < job.save.no_drafts_until:
            return None
        if job.save.neighbour and will_do(job.save.neighbour):
            return job.save.neighbour
        returned = (host for host in self._state.present.get(job.id, ()) if host.has_base(job.id))
        if known := next(filter(will_do, returned), None):
            return known
        drawn = self._draw(runner.lab.hosts, will_do)
        return max(
            drawn,
            key=lambda host: host.spare_memory / (1 + len(host.holdings)),
            default=None,
        )

    def _best_holder(
        self,
        job: Job,
        runner: Host | None,
        beside: Sequence[Host],
        tiers: Iterator[list[Lab]],
        will_do: Callable[[Host], bool],
    ) -> Host | None:
        def can_resume(host: Host) -> bool:
            """Whole labs may lack a VM's flavour. They get its copies only if no lab as near has it."""
            return will_do(host) and host.could_run(job.spec, job.record.needs)

        returned = [host for host in self._state.present.get(job.id, ()) if host.has_base(job.id)]
        for labs in tiers:
            for test in (can_resume, will_do) if job.spec.flavour else (will_do,):
                if known := [
                    host for host in returned if host.lab in labs and test(host)
                ]:  # needs only a delta
                    return max(known, key=lambda host: max(c.number for c in host.holdings[job.id].copies))
                for lab in sorted(labs, key=lambda lab: self._loss_holding_in(job, lab, beside)):
                    if drawn := self._draw(lab.hosts, test):
                        return min(drawn, key=lambda host: self._loss_holding_on(job, host, runner))
        return None

    def _loss_holding_in(self, job: Job, lab: Lab, beside: Sequence[Host]) -> float:
        """A restore redoes the work since the saved checkpoint, whose age the lab's links decide."""
        state, tuning = self._state, self._state.tuning
        age = (
            self._age_behind(job, lab.link.inward) + self._age_behind(job, lab.link.outward) / 2
        )  # one relays
        age += self._worn(job, lab.disks.weight / max(1, lab.in_touch))
        may_go_too = state.detector.may_be_off(lab) or any(lab.fails_with(host.lab) for host in beside)
        loss = tuning.power_off_loss_seconds * may_go_too
        if lab.campus != state.fleet.campus:
            age += self._age_behind(job, lab.uplink.inward)
            if beside and all(lab.uplink is not host.lab.uplink for host in beside):
                loss += tuning.remote_loss_seconds  # a second copy beside the first would spare both uplinks
        fetch = 0.0 if lab.free else self._fetch_seconds(job, lab.hosts[0])
        return loss + self._noisy(tuning.restore_chance * (age + fetch))

    def _worn(self, job: Job, weight: float) -> float:
        """For the time by which sharing a disk's budget with so much would delay its saves."""
        tuning, size = self._state.tuning, job.pace.changed_size or self._state.tuning.usual_delta
        return tuning.wear_weight * weight_of(size) * weight * DAY / tuning.daily_save_bytes

    def _age_behind(self, job: Job, link: Link) -> float:
        """The interval that the link would afford the job, and the wait for its first copy."""
        weight = max(job.pace.weight, weight_of(LEAST_SIZE))
        return (
            weight * (link.weight + weight) / link.budget / self._state.tuning.link_fill
            + link.backlog_seconds
        )

    def _loss_holding_on(self, job: Job, host: Host, runner: Host | None) -> float:
        """A restore must fetch the copy, unless this host has a slot that no other job takes first."""
        tuning = self._state.tuning
        fetches = _rivals(host, runner) + len(host.holder_of) / tuning.jobs_a_free_slot
        fetches += not host.has_slot_for(job.spec, job.room_on(host))
        wait = fetches * self._fetch_seconds(job, host)
        worn = self._worn(job, host.disk.weight)
        worn += tuning.failure_loss_seconds * (host.written > tuning.daily_write_bytes)
        crowded = tuning.last_core_loss_seconds * tuning.cpu_share(host.spare_cores())
        return tuning.restore_chance * (wait + worn + crowded) + self._throttled(job, host)

    def _tiers(
        self, job: Job, runner: Host | None, taken: set[Lab], better_than: Place
    ) -> Iterator[list[Lab]]:
        fleet = self._state.fleet
        places = [place for place in Place if place < better_than]
        if Place.REMOTE in places and not self._uplink_allows(job):
            # Saves that wait for a choked uplink lose more than a copy beside the runner risks.
            places.remove(Place.REMOTE)
            places += [Place.REMOTE] if better_than is Place.NOWHERE else []
        for place in places:
            labs = fleet.home_labs if place < Place.REMOTE else list(fleet.labs.values())
            yield [
                lab for lab in labs if lab.in_touch and lab not in taken and self.place(lab, runner) is place
            ]

    def _uplink_allows(self, job: Job) -> bool:
        fleet, tuning = self._state.fleet, self._state.tuning
        if sum(lab.in_touch > 0 for lab in fleet.home_labs) < 2:
            return True  # one copy must cross it anyway, and the second is relayed on the far side
        uplink = fleet.uplink.outward
        if job.run.phase is RunPhase.IDLE:  # it has no saves to wait for that
            return uplink.backlog_seconds <= tuning.move_backlog_seconds
        first_copy_seconds = (uplink.owed_bytes + job.size) / uplink.budget
        interval = affordable_interval(weight_of(job.pace.delta_size), uplink, tuning)
        return max(first_copy_seconds, interval) <= max(job.pace.interval, tuning.recheck_seconds)

    def _needlessly_alike(self, job: Job, runner: Host | None, beside: Sequence[Host]) -> list[Lab]:
        """The labs on the other holders' power, if one on another supply would take the copy."""
        alike = [lab for lab in self._state.fleet.home_labs if any(lab.fails_with(h.lab) for h in beside)]
        (others,) = self._tiers(job, runner, {*alike, *(host.lab for host in beside)}, Place.RUNNERS_POWER)
        hosts = (host for lab in others for host in lab.hosts)
        return alike if alike and any(self._takes_copy(job, host, runner) for host in hosts) else []

    def _strained_labs(self, job: Job) -> list[Lab]:
        """The free slots may all be behind one link, and are not worth the saves that would queue there."""
        tuning, labs = self._state.tuning, [lab for lab in self._state.fleet.home_labs if lab.in_touch]
        usual = sum(lab.link.inward.pressure for lab in labs) / max(1, len(labs))
        slack = tuning.jobs_a_free_slot * weight_of(job.pace.delta_size or job.size)
        return [
            lab
            for lab in labs
            if lab.link.inward.weight > tuning.strained_link * usual * lab.link.inward.budget + slack
            or lab.link.inward.backlog_seconds > tuning.bearable_save_seconds
        ]

    def _takes_copy(self, job: Job, host: Host, runner: Host | None) -> bool:
        return not host.is_in_the_way(job.id) and self._could_hold(job, host, runner)

    def _could_hold(self, job: Job, host: Host, runner: Host | None) -> bool:
        return (
            host.takes_more
            and host.address is not None
            and host is not runner
            and (host.has_base(job.id) or min(disk_for(job, host, self._state), host.writes_left) >= job.size)
            and not self._state.health.avoids(job, host)
        )

    def _could_restore(self, job: Job, host: Host, runner: Host | None) -> bool:
        """The last free hosts of a busy lab would otherwise get so many copies that no job fitted there."""
        return (
            host in host.lab.free
            and len(host.holder_of) < self._state.tuning.jobs_a_free_slot * host.unbooked.slots
            and host.has_slot_for(job.spec, job.room_on(host))
            and disk_for(job, host, self._state) >= job.room_on(host).disk + job.size
            and _rivals(host, runner) < host.unbooked.slots
        )

    # For both

    def _fetch_seconds(self, job: Job, host: Host) -> float:
        return max(job.size, LEAST_SIZE) / self._state.fleet.plans.campus(host.lab.campus).host_link

    def _throttled(self, job: Job, host: Host) -> float:
        """What an owner's limits would cost the job, if that is more than is worth avoiding the host for."""
        if not host.is_limited:
            return 0.0
        link = host.links[0].inward.budget
        rate = min(link, host.wear.budget if host.wear else inf)
        inputs = job.spec.inputs.size if job.spec.inputs and not job.record.saved else 0
        seconds = max((job.pace.delta_size or job.size) / rate, inputs / link)
        tuning = self._state.tuning
        return min(seconds, tuning.remote_loss_seconds) if seconds > tuning.bearable_save_seconds else 0.0

    def _draw(self, hosts: list[Host], will_do: Callable[[Host], bool]) -> list[Host]:
        start = self._state.random.randrange(len(hosts))
        return list(islice(filter(will_do, chain(hosts[start:], hosts[:start])), self._state.tuning.draws))

    def _noisy(self, value: float) -> float:
        return value * (1 + self._state.tuning.noise * self._state.random.random())


def disk_for(job: Job, host: Host, state: CampusState) -> int:
    """Its free disk, less the first copies of the other jobs that have chosen it."""
    awaited = (each for each in host.holder_of if each != job.id and not host.has_base(each))
    return host.unbooked.free.disk - sum(state.jobs[each].size for each in awaited)


def is_short_of_disk(job: Job, state: CampusState) -> bool:
    """Whether some host has no room for its copy."""
    runner = state.runner_of(job)
    others = (host for host in state.fleet.hosts.values() if host.takes_more and host is not runner)
    return any(not host.has_base(job.id) and disk_for(job, host, state) < job.size for host in others)


def disk_to_restore(job: Job, host: Host, holders: Sequence[Host]) -> int:
    """For its directory and its copy together."""
    copy = _copy_bytes(job, host, holders)
    return job.room_on(host, copy).disk + copy


def room_beside_copy(job: Job, host: Host, holders: Sequence[Host]) -> Resources:
    return job.room_on(host, _copy_bytes(job, host, holders))


def is_cramped_by_copy(job: Job, host: Host, holders: Sequence[Host], state: CampusState) -> bool:
    """Whether it would again be stopped for the disk that its copy takes. Two other labs would free that."""
    if job.run.outgrew != job.record.checkpoint or not disk_shared_with_copy(job, host, holders):
        return False

    def could_hold(other: Host) -> bool:
        return other in holders or (other.takes_more and disk_for(job, other, state) >= job.size)

    labs = state.fleet.labs.values()
    able = (lab for lab in labs if any(each is not host and could_hold(each) for each in lab.hosts))
    return len(list(islice(able, 2))) < 2


def disk_that_no_host_lends(job: Job, proposal: Proposal, state: CampusState) -> int:
    """What a restore from that capture would need, or 0 if some host of the pool could make one."""
    needs, copy = job.record.needs, proposal.stored or proposal.size
    hosts = (host for host in state.fleet.hosts.values() if not host.is_revoked)
    if any(host.could_restore(job.spec, needs, copy) for host in hosts):
        return 0
    return disk_with_copy(needs.disk, copy, 0)


def disk_shared_with_copy(job: Job, host: Host, holders: Sequence[Host]) -> int:
    if not (holders and host.offer):
        return 0
    return shared_disk(job.record.needs.disk, _copy_bytes(job, host, holders), host.offer.total.disk)


def _copy_bytes(job: Job, host: Host, holders: Sequence[Host]) -> int:
    """`job.size` is compressed, and a copy is not. Older hosts do not say."""
    told = (each.holdings[job.id].disk for each in ([host] if host in holders else holders))
    return (min(told) or job.size) if holders else 0


def can_fetch(job: Job, host: Host, holders: Sequence[Host], freed_disk: int = 0) -> bool:
    """Whether the host has the job's checkpoint, or can get it and still has the disk to run the job."""
    if not holders or host in holders:
        return True
    in_reach = host.address is not None or any(holder.address for holder in holders)
    has_room = host.unbooked.free.disk + freed_disk >= disk_to_restore(job, host, holders)
    return in_reach and (has_room or host.has_base(job.id))


def wants_spare(job: Job, runner: Host, tuning: Tuning) -> bool:
    """Whether a whole copy takes long, and a delta is a small part of it."""
    is_slow = job.size / runner.links[0].outward.budget > tuning.spare_from_seconds
    return is_slow and 0 < job.pace.delta.size < job.size / 3


def _rivals(host: Host, runner: Host | None) -> int:
    """Jobs that fail together need different holders, or their restores queue for one slot."""
    return sum(lab == runner.lab.name for lab in host.holder_of.values()) if runner else 0
