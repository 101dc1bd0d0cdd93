"""Chooses the hosts whose copies make a checkpoint count as saved."""

from collections.abc import Callable, Iterator, Sequence
from math import inf
from operator import countOf
from typing import TypeAlias

from tidepool.policy.cadence import weight_of
from tidepool.policy.links import Link
from tidepool.policy.timetable import DAY
from tidepool.policy.tuning import Tuning
from tidepool.policy.write_budget import BUSIEST_HOST
from tidepool.site.copies.facts import span_two_labs
from tidepool.site.fleet import Host, Lab
from tidepool.site.job import Job
from tidepool.site.placement.disk import disk_for
from tidepool.site.placement.places import (
    Place,
    could_hold,
    place_of,
    takes_copy,
    takes_copy_slowly,
    tiers_of_labs,
)
from tidepool.site.placement.scoring import (
    LEAST_SIZE,
    best_drawn,
    cheapest_first,
    fetch_seconds,
    noisy,
    throttled,
)
from tidepool.site.state import CampusState

_Choice: TypeAlias = tuple[Lab, Callable[[Host], bool]]  # and which of its hosts will do

FEW_COPIES = 2
RELAY_LOSS_SECONDS = 60.0  # a whole campus shares a relay's link, but two supplies of power matter more
UNABLE_LOSS_SECONDS = 20.0  # a lab where the job cannot resume, besides the time of a fetch


class HolderPlacement:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._standby: dict[Lab, list[Host]] = {}  # as they were found in this turn
        self._standby_at = -inf

    def holder(
        self, job: Job, runner: Host | None, beside: Sequence[Host], better_than: Place = Place.NOWHERE
    ) -> Host | None:
        """A host for one more copy, in a lab that has none of the others.

        A slow one improves on nothing, but goes before a lab that is closing or is the runner's.
        Nor does one that has just had no room for the job.
        """
        state, takes = self._state, takes_copy
        if better_than is Place.NOWHERE and state.speeds.has_doubts:
            if quick := self.holder(job, runner, beside, Place.CLOSING):
                return quick
            takes = takes_copy_slowly
        tiers = tiers_of_labs(state, job, runner, {host.lab for host in beside}, better_than)

        def will_do(host: Host) -> bool:
            is_no_better = better_than is not Place.NOWHERE and state.health.was_full(job, host)
            return not is_no_better and takes(state, job, host, runner)

        return self._best_holder(job, runner, beside, tiers, will_do)

    def unsteady_holder(self, job: Job, runner: Host | None, beside: Sequence[Host]) -> Host | None:
        """A near one that keeps breaking off, which is still better than a long way across an uplink."""
        state = self._state

        def will_do(host: Host) -> bool:
            is_unsteady = state.speeds.only_flaps(host, runner) and not state.health.was_full(job, host)
            return is_unsteady and takes_copy_slowly(state, job, host, runner)

        tiers = tiers_of_labs(state, job, runner, {host.lab for host in beside}, Place.REMOTE)
        return self._best_holder(job, runner, beside, tiers, will_do) if state.speeds.has_doubts else None

    def exporter(self, job: Job, runner: Host | None, beside: Sequence[Host]) -> Host | None:
        """As `holder`, but one that may also write the checkpoint out."""

        def will_do(host: Host) -> bool:
            return job.may_export(host) and takes_copy_slowly(self._state, job, host, runner)

        tiers = tiers_of_labs(self._state, job, runner, {host.lab for host in beside}, Place.NOWHERE)
        return self._best_holder(job, runner, beside, tiers, will_do)

    def holder_in_the_way(self, job: Job, runner: Host | None, beside: Sequence[Host]) -> Host | None:
        """One that is being cleared for a waiting job, which matters less than a second copy."""
        labs = self._state.fleet.labs.values()
        hosts = (host for lab in labs for host in lab.free if _is_apart(host, beside))
        return next((h for h in hosts if h.cleared_for and could_hold(self._state, job, h, runner)), None)

    def spare(self, job: Job, runner: Host | None, beside: Sequence[Host]) -> Host | None:
        """A host in another lab of this campus that has an old copy, and could become a holder."""
        for host in self._state.present.get(job.id, ()):
            is_apart = place_of(self._state, host.lab, runner) is Place.HOME and _is_apart(host, beside)
            if is_apart and host.has_base(job.id) and takes_copy(self._state, job, host, runner):
                return host
        return None

    def host_for_spare(self, job: Job, runner: Host, beside: Sequence[Host]) -> Host | None:
        """A busy one if possible, since a free one's page cache is for the copies that restores read."""

        def is_busy(host: Host) -> bool:
            return host not in host.lab.free and takes_copy(self._state, job, host, runner)

        tiers = tiers_of_labs(self._state, job, runner, {host.lab for host in beside}, Place.RUNNERS_POWER)
        busy = self._best_holder(job, runner, beside, tiers, is_busy)
        return busy or self.holder(job, runner, beside, better_than=Place.RUNNERS_POWER)

    def holder_with_slot(self, job: Job, runner: Host | None, beside: Sequence[Host]) -> Host | None:
        """One on this campus, on which the job could be restored at once."""
        if self._standby_at != self._state.clock.now:
            self._standby, self._standby_at = {}, self._state.clock.now
        taken = {host.lab for host in beside}
        if not (labs := [lab for lab in self._state.fleet.home_labs if self._standby.get(lab, lab.free)]):
            return None
        if not job.save.is_rescue:  # or that host is to run the job, and not to hold its saves
            taken.update(self._strained_labs(job), self._needlessly_alike(job, runner, beside))

        def will_do(host: Host) -> bool:
            return self._could_restore(job, host, runner) and self._takes_unworn(job, runner, host)

        tiers = tiers_of_labs(self._state, job, runner, taken, Place.RUNNERS_POWER)
        tiers = ([lab for lab in tier if lab in labs] for tier in tiers)
        return self._best_holder(job, runner, beside, tiers, will_do, self._standby_in)

    def holder_sooner(self, job: Job, runner: Host | None, beside: Sequence[Host], than: Host) -> Host | None:
        """One on this campus, whose lab would have the whole copy before the queue for that host's ends."""
        queue, taken = than.lab.link.inward, {host.lab for host in beside}
        taken.update(self._needlessly_alike(job, runner, beside))
        (labs,) = tiers_of_labs(self._state, job, runner, taken, Place.RUNNERS_POWER)
        usual = self._usual_copies()
        sooner = [
            lab
            for lab in labs
            if (lab.link.inward.owed_bytes + 2 * job.size) / lab.link.inward.budget < queue.backlog_seconds
            and not (self._state.detector.may_be_off(lab) or _hoarded(lab, usual) > 0)
        ]
        tiers = ([lab] for lab in sorted(sooner, key=lambda lab: lab.link.inward.backlog_seconds))

        def will_do(host: Host) -> bool:
            return not self._state.health.was_full(job, host) and self._takes_unworn(job, runner, host)

        return self._best_holder(job, runner, beside, tiers, will_do)

    def _best_holder(
        self,
        job: Job,
        runner: Host | None,
        beside: Sequence[Host],
        tiers: Iterator[list[Lab]],
        will_do: Callable[[Host], bool],
        among: Callable[[Lab], list[Host]] | None = None,  # for a `will_do` that asks for a slot
    ) -> Host | None:
        def can_resume(host: Host) -> bool:
            return job.could_run_on(host) and will_do(host)

        def more_loss(choice: _Choice) -> float:
            return self._relayed(job, choice[0].hosts[0], runner, *beside)

        state = self._state
        # Whole labs may lack its flavour or platform.
        tests = (can_resume, will_do) if (job.spec.flavour or job.platform) and not among else (will_do,)
        returned = [host for host in state.present.get(job.id, ()) if host.has_base(job.id)]
        for labs in tiers:
            for test in tests:
                if known := [host for host in returned if host.lab in labs and test(host)]:  # a delta will do
                    return max(known, key=lambda host: max(c.number for c in host.holdings[job.id].copies))
            losses = list(zip(self._losses_holding_in(job, labs, beside), labs, strict=True))
            choices = [(loss, (lab, tests[0])) for loss, lab in losses]
            if len(tests) > 1:
                choices += [
                    (loss + UNABLE_LOSS_SECONDS + fetch_seconds(state, job, lab.hosts[0]), (lab, will_do))
                    for loss, lab in losses
                ]
            best: tuple[float, Host] | None = None
            for loss, (lab, test) in cheapest_first(choices, more_loss):
                if best and loss >= best[0]:
                    break
                hosts = among(lab) if among else lab.hosts
                if hosts and (host := self._best_of(hosts, job, runner, test)):
                    # No disk is spared by putting both copies on one supply of power.
                    if self._is_worn(host) or (best and self._may_go_too(lab, beside)):
                        loss += state.tuning.failure_loss_seconds
                    elif best is None:
                        return host
                    if best is None or loss < best[0]:
                        best = loss, host
            if best:
                return best[1]
        return None

    def _is_worn(self, host: Host) -> bool:
        """By what it wrote in the last day, or by what the copies that it holds will bring in the next."""
        return max(host.written, host.copies.weight * DAY) > self._state.fleet.writes.most_daily

    def _takes_unworn(self, job: Job, runner: Host | None, host: Host) -> bool:
        return not self._is_worn(host) and takes_copy(self._state, job, host, runner)

    def _may_go_too(self, lab: Lab, beside: Sequence[Host]) -> bool:
        is_alike = lab.power is not None and any(lab.fails_with(host.lab) for host in beside)
        return is_alike or self._state.detector.may_be_off(lab)

    def _usual_copies(self) -> float:
        fleet = self._state.fleet
        return fleet.writes.whole_copies.savers / max(1, sum([lab.in_touch for lab in fleet.home_labs]))

    def _losses_holding_in(self, job: Job, labs: list[Lab], beside: Sequence[Host]) -> Iterator[float]:
        """A restore redoes the work since the saved checkpoint, whose age the lab's links decide."""
        state, tuning, fleet = self._state, self._state.tuning, self._state.fleet
        weight, (wear, overuse) = _weight(job), self._prices_of_writes(job)
        usual = self._usual_copies()
        for lab in labs:
            link, hosts, copies = lab.link, lab.in_touch or 1, lab.copies.weight
            age = (
                self._age_behind(weight, link.inward) + self._age_behind(weight, link.outward) / 2
            )  # one relays
            age += wear * lab.disks.weight / hosts
            age += overuse * (copies / hosts * DAY / fleet.writes.daily) ** 3
            age += overuse * (copies / link.inward.budget / tuning.spare_share) ** 3
            loss = tuning.power_off_loss_seconds * self._may_go_too(lab, beside)
            loss += tuning.erased_copy_seconds * lab.is_frail
            if (hoarded := _hoarded(lab, usual)) > 0:
                loss += tuning.hoarding_loss_seconds * hoarded
            if lab.campus != fleet.campus:
                age += self._age_behind(weight, lab.uplink.inward)
                if beside and all(lab.uplink is not host.lab.uplink for host in beside):
                    loss += (
                        tuning.remote_loss_seconds
                    )  # a second copy beside the first would spare both uplinks
            fetch = 0.0 if lab.free else fetch_seconds(state, job, lab.hosts[0])
            yield loss + noisy(state, tuning.restore_chance * (age + fetch))

    def _prices_of_writes(self, job: Job) -> tuple[float, float]:
        """Of each unit of weight that shares a disk's budget, and of a budget that whole copies use up."""
        tuning = self._state.tuning
        wear = tuning.wear_weight * weight_of(job.pace.packed_size or tuning.usual_delta)
        return wear * DAY / self._state.fleet.writes.daily, tuning.worn_seconds_a_gigabyte * job.size / 1e9

    def _age_behind(self, weight: float, link: Link) -> float:
        """The interval that the link would afford a job, and the wait for its first copy."""
        return (
            weight * (link.weight + weight) / self._state.tuning.link_fill + link.owed_bytes
        ) / link.budget

    def _best_of(
        self, hosts: list[Host], job: Job, runner: Host | None, will_do: Callable[[Host], bool]
    ) -> Host | None:
        """A restore must fetch the copy, unless its holder has a slot that no other job takes first."""
        state, tuning, lab = self._state, self._state.tuning, hosts[0].lab
        fetch, most = fetch_seconds(state, job, hosts[0]), state.fleet.writes.most_daily
        wear, overuse = self._prices_of_writes(job)

        def loss(host: Host) -> float:
            fetches = (
                _rivals(host, runner) + len(host.holder_of) / tuning.jobs_a_free_slot + (host not in lab.free)
            )
            worn = wear * host.disk.weight + tuning.failure_loss_seconds * (host.written > most)
            worn += overuse * ((host.copies.weight * DAY / most) ** 3 + (host.written / most) ** 3)
            crowded = tuning.last_core_loss_seconds * tuning.cpu_share(host.spare_cores)
            return tuning.restore_chance * (fetches * fetch + worn + crowded)

        def more_loss(host: Host) -> float:
            is_too_small = host in lab.free and not job.has_slot_on(host)
            slowed = throttled(state, job, host) + self._relayed(job, host, runner)
            return tuning.restore_chance * fetch * is_too_small + slowed

        return best_drawn(state, hosts, will_do, loss, more_loss)

    def _relayed(self, job: Job, host: Host, *peers: Host | None) -> float:
        relays = (self._state.reach.way(peer, host, job.spec.campuses).relay for peer in peers if peer)
        chance = self._state.tuning.restore_chance
        return sum(
            RELAY_LOSS_SECONDS + chance * self._age_behind(_weight(job), each.link) for each in relays if each
        )

    def _needlessly_alike(self, job: Job, runner: Host | None, beside: Sequence[Host]) -> list[Lab]:
        """The labs on the other holders' power, if one on another supply would take the copy."""
        shared = [host.lab for host in beside if host.lab.power is not None]
        if not (
            alike := [lab for each in shared for lab in self._state.fleet.home_labs if lab.fails_with(each)]
        ):
            return []
        (others,) = tiers_of_labs(
            self._state, job, runner, {*alike, *(host.lab for host in beside)}, Place.RUNNERS_POWER
        )
        hosts = (host for lab in others for host in lab.hosts)
        return alike if any(takes_copy(self._state, job, host, runner) for host in hosts) else []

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

    def _standby_in(self, lab: Lab) -> list[Host]:
        if lab not in self._standby:
            self._standby[lab] = list(filter(self._stands_by, lab.free))
        return self._standby[lab]

    def _stands_by(self, host: Host) -> bool:
        """The last free hosts of a busy lab would otherwise get so many copies that no job fitted there."""
        return len(host.holder_of) < self._state.tuning.jobs_a_free_slot * host.unbooked.slots

    def _could_restore(self, job: Job, host: Host, runner: Host | None) -> bool:
        return (
            self._stands_by(host)
            and job.has_slot_on(host)
            and disk_for(job, host, self._state) >= job.room_on(host).disk + job.size
            and _rivals(host, runner) < host.unbooked.slots
        )


def wants_spare(job: Job, runner: Host, tuning: Tuning) -> bool:
    """Whether a whole copy takes long, and a delta is a small part of it."""
    is_slow = job.size / runner.links[0].outward.budget > tuning.spare_from_seconds
    return is_slow and 0 < job.pace.delta.size < job.size / 3


def _hoarded(lab: Lab, usual: float) -> float:
    """A small lab's link is the least loaded, however many copies each of its hosts has."""
    return lab.copies.savers / (lab.in_touch or 1) / (usual + FEW_COPIES) - BUSIEST_HOST


def _weight(job: Job) -> float:
    return max(job.pace.weight, weight_of(LEAST_SIZE))


def _is_apart(host: Host, beside: Sequence[Host]) -> bool:
    return all(span_two_labs([host, each]) for each in beside)


def _rivals(host: Host, runner: Host | None) -> int:
    """Jobs that fail together need different holders, or their restores queue for one slot."""
    return countOf(host.holder_of.values(), runner.lab.name) if runner else 0
