"""Chooses the hosts that run a job and the hosts that hold its checkpoints.

Each choice first ranks labs, with a little noise, and then takes the best of a few hosts drawn from the
first lab that has any. So its cost does not grow with the pool, and the best hosts are not mobbed.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import chain, islice
from math import inf

from tidepool.model.host_messages import IDLE_BEAT_SECONDS
from tidepool.policy.cadence import affordable_interval, weight_of
from tidepool.site.desk import Desk
from tidepool.site.fleet import Host, Lab
from tidepool.site.job import Job

AT_HOME, ABROAD, CLOSING, OWN_LAB = range(4)  # places for a copy, from the best to the worst
UPLINK_PATIENCE_SECONDS = 10.0
DRAWS = 12
NOISE = 0.15
STRAIN = 1.2  # times the usual load of a campus's lab links
JOBS_A_FREE_SLOT = 4  # that may count on it for their restores
LIMITED_HOST = 8  # the cost of a host whose owner's limits would slow the job, in other jobs' copies
BEARABLE_SAVE_SECONDS = 60.0
CLOSING_MARGIN = 1.5  # times the evacuation: nothing new goes to a lab that closes sooner


class Chooser:
    def __init__(self, desk: Desk) -> None:
        self._desk = desk

    def closing(self, lab: Lab) -> bool:
        return lab.closes - self._desk.now < self._desk.tuning.evacuate_seconds * CLOSING_MARGIN

    def runner(
        self, job: Job, sources: Sequence[Host], patience: float, barred: Callable[[Host], bool]
    ) -> Host | None:
        """A host with a slot for the job, as near to a copy as can be."""
        desk, needs = self._desk, job.record.needs
        failed = desk.health.failed_on(job)

        def will_do(host: Host) -> bool:
            if (
                not host.has_slot_for(job.spec, needs)
                or desk.health.avoids(job, host, desk.now)
                or barred(host)
            ):
                return False
            if not sources or host in sources:
                return True
            in_reach = host.address is not None or any(source.address for source in sources)
            return in_reach and (host.has_base(job.id) or host.unbooked.free.disk >= needs.disk + job.size)

        def cost(host: Host) -> tuple[bool, bool, bool, bool, float]:
            holding = host.holdings.get(job.id)
            is_cold = holding is None or holding.ready is None
            crowding = len(host.target_of) - (job.id in host.target_of)
            crowding += LIMITED_HOST * _would_slow(job, host)
            risk = desk.reliability.riskiness(host.name)
            return host in failed, self.closing(host.lab), not host.local, is_cold, crowding + risk

        if holders := [host for host in sources if will_do(host) and host not in failed]:
            return min(holders, key=cost)

        def best_in(lab: Lab) -> Host | None:
            return min(self._draw(list(lab.free), will_do), key=cost, default=None)

        labs = self._labs_to_run(job, sources, patience)
        if failed:
            labs.sort(key=lambda lab: _likeness(lab, failed))
        # Not a generator expression: the compiled simulator would run one to its end, and draw in every lab.
        return _first_not_slow(job, filter(None, map(best_in, labs)))

    def distance(self, lab: Lab, runner: Host | None) -> int:
        """How poor a place for a copy the lab is."""
        if runner and lab is runner.lab:
            return OWN_LAB
        if self.closing(lab):
            return CLOSING
        return AT_HOME if lab.campus == self._desk.fleet.campus else ABROAD

    def holder(
        self,
        job: Job,
        runner: Host | None,
        beside: Sequence[Host],
        nearer_than: int = OWN_LAB + 1,
        with_slot: bool = False,
    ) -> Host | None:
        """A host for one more copy, in a lab that has none of the others."""
        desk = self._desk
        taken = {host.lab for host in beside}
        if with_slot and not job.is_being_rescued:  # that host is to run the job, and not to hold its saves
            taken.update(self._strained_labs(job))

        def will_do(host: Host) -> bool:
            return (not with_slot or _could_stand_by(job, host, runner)) and self._takes_copy(
                job, host, runner
            )

        def can_resume(host: Host) -> bool:
            """Whole labs may lack a VM's flavour. They get its copies only if no lab as near has it."""
            return will_do(host) and host.could_run(job.spec, job.record.needs)

        def cost(host: Host) -> float:
            return self._holder_cost(job, host, runner)

        returned = [host for host in desk.present.get(job.id, ()) if host.has_base(job.id)]
        for labs in self._tiers(job, runner, taken, nearer_than):
            for test in (can_resume, will_do) if job.spec.flavour else (will_do,):
                if known := [host for host in returned if host.lab in labs and test(host)]:
                    return max(known, key=lambda host: max(c.number for c in host.holdings[job.id].copies))
                for lab in sorted(labs, key=lambda lab: self._holding_lab_cost(job, lab, runner, beside)):
                    if drawn := self._draw(lab.hosts, test):
                        return min(drawn, key=cost)
        return None

    def neighbour(self, job: Job, of: Host) -> Host | None:
        """Another host in that one's lab, for an extra copy."""
        returned = (host for host in self._desk.present.get(job.id, ()) if host.has_base(job.id))
        if known := next(
            (h for h in returned if h.lab is of.lab and self.is_fit_neighbour(job, h, of)), None
        ):
            return known
        drawn = self._draw(of.lab.hosts, lambda host: self.is_fit_neighbour(job, host, of))
        return min(drawn, key=lambda host: len(host.holdings), default=None)

    def is_fit_neighbour(self, job: Job, host: Host, of: Host) -> bool:
        return not host.is_limited and self._takes_copy(job, host, of)

    def _labs_to_run(self, job: Job, sources: Sequence[Host], patience: float) -> list[Lab]:
        """Those with a free slot, best first: this campus's, then those that a copy can reach in time."""
        desk, near = self._desk, {source.lab for source in sources}

        def home_cost(lab: Lab) -> tuple[bool, bool, float, float]:
            may_be_off = job.is_restore and self._may_be_off(lab)
            wait = lab.link.inward.backlog_seconds if sources else 0
            busy = lab.slots - lab.free_slots
            return (
                self.closing(lab),
                may_be_off,
                wait // 20,
                self._noisy((busy + 1) / lab.link.outward.budget),
            )

        def journey(lab: Lab) -> float:
            """Seconds for a copy to reach that lab's campus. One that cannot set out soon stays here."""
            if not sources or any(lab.uplink is other.uplink for other in near):
                return 0.0
            links = (sources[0].lab.uplink.outward, lab.uplink.inward)
            if any(link.backlog_seconds > desk.tuning.move_backlog_seconds for link in links):
                return inf
            return max((link.owed_bytes + job.size) / link.budget for link in links)

        def far_cost(lab: Lab) -> tuple[bool, float, float]:
            return self.closing(lab), journey(lab), self._noisy(1 - lab.free_slots / lab.slots)

        home = [lab for lab in desk.fleet.home_labs if lab.free]
        far = [lab for lab in desk.fleet.other_labs if patience and lab.free and journey(lab) < patience]
        return sorted(home, key=home_cost) + sorted(far, key=far_cost)

    def _may_be_off(self, lab: Lab) -> bool:
        """If it has lost power, its idle hosts are the last to be missed."""
        return self._desk.now < lab.silenced_at + IDLE_BEAT_SECONDS

    def _strained_labs(self, job: Job) -> list[Lab]:
        """The free slots may all be behind one link, and are not worth the saves that would queue there."""
        labs = [lab for lab in self._desk.fleet.home_labs if lab.in_touch]
        usual = sum(lab.link.inward.pressure for lab in labs) / max(1, len(labs))
        slack = JOBS_A_FREE_SLOT * weight_of(job.delta_size or job.size)
        return [
            lab
            for lab in labs
            if lab.link.inward.weight > STRAIN * usual * lab.link.inward.budget + slack
            or lab.link.inward.backlog_seconds > BEARABLE_SAVE_SECONDS
        ]

    def _takes_copy(self, job: Job, host: Host, runner: Host | None) -> bool:
        return (
            host.takes_more
            and host.address is not None
            and host is not runner
            and not self._desk.health.avoids(job, host, self._desk.now)
            and (host.has_base(job.id) or min(host.unbooked.free.disk, host.writes_left) >= job.size)
        )

    def _holding_lab_cost(
        self, job: Job, lab: Lab, runner: Host | None, beside: Sequence[Host]
    ) -> tuple[int, bool, bool, float]:
        desk = self._desk
        kin = [host.lab for host in (*beside, *([runner] if runner else []))]
        link, uplink = lab.link.inward, lab.uplink.inward
        load = (link.weight + job.weight + 1) / link.budget * (1 + link.backlog_seconds / 60)
        load += lab.link.outward.pressure / 2  # one of the two holders relays
        if lab.campus != desk.fleet.campus:
            load += (uplink.weight + job.weight + 1) / uplink.budget
        # A second copy on the campus that has the first spares both uplinks.
        apart = all(lab.uplink is not host.lab.uplink for host in beside)
        together = max((desk.timetable.shared_outages(lab.name, other.name) for other in kin), default=0)
        load *= desk.timetable.riskiness(lab.name, len(lab.hosts), desk.now + desk.wall_offset)
        is_risky = together > 1 or self._may_be_off(lab)
        crowding = 1.0 if lab.free else 1.5
        return self.distance(lab, runner), apart, is_risky, self._noisy(load * crowding)

    def _holder_cost(self, job: Job, host: Host, runner: Host | None) -> float:
        could_take_over = host.has_slot_for(job.spec, job.record.needs)
        crowding = (
            3 * _rivals(host, runner) + len(host.target_of) + 2 * self._desk.reliability.riskiness(host.name)
        )
        return crowding + (0 if could_take_over else 4) + LIMITED_HOST * _would_slow(job, host)

    def _tiers(self, job: Job, runner: Host | None, taken: set[Lab], nearer_than: int) -> Iterator[list[Lab]]:
        fleet = self._desk.fleet
        distances = list(range(nearer_than))
        if ABROAD in distances and not self._uplink_allows(job):
            # Saves that wait for a choked uplink lose more than a copy beside the runner risks.
            distances.remove(ABROAD)
            distances += [ABROAD] if nearer_than > OWN_LAB else []
        for distance in distances:
            labs = fleet.home_labs if distance == AT_HOME else list(fleet.labs.values())
            open_labs = (lab for lab in labs if lab.in_touch and lab not in taken)
            yield [lab for lab in open_labs if self.distance(lab, runner) == distance]

    def _uplink_allows(self, job: Job) -> bool:
        desk, uplink = self._desk, self._desk.fleet.uplink.outward
        if sum(lab.in_touch > 0 for lab in desk.fleet.home_labs) < 2:
            return True  # one copy must cross it anyway, and the second is relayed on the far side
        first_copy_seconds = (uplink.owed_bytes + job.size) / uplink.budget
        interval = affordable_interval(weight_of(job.delta_size), uplink, desk.tuning)
        return max(first_copy_seconds, interval) <= max(job.interval, UPLINK_PATIENCE_SECONDS)

    def _draw(self, hosts: list[Host], will_do: Callable[[Host], bool]) -> list[Host]:
        start = self._desk.random.randrange(len(hosts))
        return list(islice(filter(will_do, chain(hosts[start:], hosts[:start])), DRAWS))

    def _noisy(self, value: float) -> float:
        return value * (1 + NOISE * self._desk.random.random())


def _likeness(lab: Lab, failed: list[Host]) -> tuple[int, bool]:
    """What broke one host may have broken its lab, and what broke two labs their campus."""
    labs_there = {host.lab for host in failed if host.lab.campus == lab.campus}
    return sum(host.lab is lab for host in failed), len(labs_there) > 1


def _rivals(host: Host, runner: Host | None) -> int:
    """Jobs that fail together need different holders, or their restores queue for one slot."""
    return sum(lab == runner.lab.name for lab in host.target_of.values()) if runner else 0


def _could_stand_by(job: Job, host: Host, runner: Host | None) -> bool:
    """The last free hosts of a busy lab would otherwise get so many copies that no job fitted beside them."""
    return (
        host in host.lab.free
        and len(host.target_of) < JOBS_A_FREE_SLOT * host.unbooked.slots
        and host.has_slot_for(job.spec, job.record.needs)
        and host.unbooked.free.disk >= job.record.needs.disk + job.size
        and _rivals(host, runner) < host.unbooked.slots
    )


def _first_not_slow(job: Job, hosts: Iterator[Host]) -> Host | None:
    """Or else the first. A lab's hosts tend to have the same limits, so it looks on into the next labs."""
    first = next(hosts, None)
    if first is None or not _would_slow(job, first):
        return first
    return next((host for host in hosts if host.local and not _would_slow(job, host)), first)


def _would_slow(job: Job, host: Host) -> bool:
    if not host.is_limited:
        return False
    link = host.links[0].inward.budget
    rate = min(link, host.wear.budget if host.wear else inf)
    inputs = job.spec.inputs.size if job.spec.inputs and not job.record.saved else 0
    return max((job.delta_size or job.size) / rate, inputs / link) > BEARABLE_SAVE_SECONDS
