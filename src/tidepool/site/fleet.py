"""The pool's hosts as one campus's controller sees them: its own first hand, the others by the directory."""

from collections import Counter, deque
from collections.abc import Collection
from itertools import takewhile
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from tidepool.model.fleet import HostInfo, HostState, Offer, Peer, Room
from tidepool.model.hardware import Cards
from tidepool.model.host_messages import HANDS_IN, Abort, Holding
from tidepool.model.ids import Address, CampusName, HostName, JobId, LabName
from tidepool.model.job import Checkpoint
from tidepool.model.line import SKIPS, TRIALS
from tidepool.model.platforms import Platform
from tidepool.model.spec import Resources
from tidepool.policy.links import Duplex, Link, Plans
from tidepool.policy.platform_census import PlatformCensus
from tidepool.policy.timetable import DAY
from tidepool.policy.write_budget import WriteBudget

NO_ROOM = Room(0, Resources(0, 0, 0))
SAVES_SHARE_OF_WRITES = 0.5  # of what an owner allows; the rest is for the jobs' own


def is_empty(holding: Holding) -> bool:
    return not (holding.instance or holding.copies or holding.in_memory or holding.is_checking)


def left_of(room: Room, taken: Collection[Resources]) -> Room:
    if not taken:
        return room
    return Room(
        max(0, room.slots - len(taken)),
        Resources(
            room.free.memory - sum(needs.memory for needs in taken),
            room.free.disk - sum(needs.disk for needs in taken),
            room.free.cores - sum(needs.cores for needs in taken),
        ),
    )


class Cores(NamedTuple):
    """A host's."""

    lent: int = 0
    machine: int = 0  # lent or not. With 0, two more than its jobs take are assumed.
    free: int = 0

    def spare(self, more: int = 0) -> int | None:
        """That its jobs would leave to its agent, with so many more taken. None if it would run no job."""
        taken = self.lent - self.free + more
        return max(0, (self.machine or taken + 2) - taken) if taken else None


class Campus:
    def __init__(self, name: CampusName, uplink: Duplex) -> None:
        self.name = name
        self.uplink = uplink
        self.labs: list[Lab] = []
        self.expects: dict[JobId, int] = {}  # the bytes of our restores that have booked a slot there

    @property
    def slots(self) -> int:
        return sum(lab.slots for lab in self.labs)

    @property
    def free_slots(self) -> int:
        return sum(lab.free_slots for lab in self.labs)

    @property
    def can_save_at_home(self) -> bool:
        """It has a lab for a runner, and two more for the holders."""
        return sum(lab.in_touch > 0 for lab in self.labs) >= 3


class Lab:
    def __init__(self, name: LabName, campus: CampusName, link: Duplex, uplink: Duplex) -> None:
        self.name = name
        self.campus = campus
        self.link = link
        self.uplink = uplink
        self.hosts: list[Host] = []
        self.disks = Link(name, 0.0)  # the sum of its hosts' `disk`, for its weight alone
        self.copies = Link(name, 0.0)  # and of their `copies`
        link.outward.copies = link.inward.copies = self.copies
        self.free: dict[Host, None] = {}  # ready, with a slot that nothing has booked
        self.free_by_cores: dict[Cores, dict[Host, None]] = {}  # the same hosts
        self.in_touch = 0
        self.slots = 0  # of its ready hosts
        self.free_slots = 0
        self.memory = self.free_memory = 0
        self.cores = self.free_cores = 0
        self.closes = inf  # on the controller's clock
        self.power: str | None = None
        self.is_erased = False  # at each boot
        self.is_frail = False  # so, in a pool that has other labs. No job's copies are all in such labs.

    def fails_with(self, other: "Lab") -> bool:
        return self.power is not None and self.power == other.power and self.campus == other.campus


class Host:
    def __init__(self, name: HostName, lab: Lab, link: Duplex, local: bool) -> None:
        self.name = name
        self.lab = lab
        self.links = (link, lab.link, lab.uplink)
        self.local = local
        self.state = HostState.AWAY
        self.in_touch = False
        self.since = 0.0  # when it last came into touch or went out of it
        self.dead = False  # its agent is known to have ended, and its instances with it
        self.cut_off_since = inf  # from the brokers, though in touch with its controller
        self.leaves_since = inf  # its agent said then that it is stopping, and has not started again
        self.back_in = 0.0  # with its disk, by its own word. 0 if it has not said so.
        self.is_erased_now = False  # it is leaving for a boot that empties its disk
        self.drained = False
        self.unfit_since = inf  # by its own word
        self.reason = self.reason_code = ""
        self.run = ""
        self.enrolment = 0  # see `Member`
        self.address: Address | None = None
        self.own_address: Address | None = None
        self.cards: Cards = ()
        self.offer: Offer | None = None
        self.wear: Link | None = None  # its owner's limit on writes, which stretches intervals as a link does
        self.disk = Link(name, 0.0)  # likewise, the pool's own budget for writes. Pacing sets it.
        self.copies = Link(name, 0.0)  # its weight is the bytes a second of whole copies that it can expect
        self.writes_left = inf
        self.unused_memory = 0  # of what its jobs were promised
        self.core_share = 1.0  # see `Vitals`
        self.held = 0  # the memory that drafts are expected to take. Pacing sets it.
        self.captures: dict[JobId, int] = {}  # and what each capture takes, as it leaves or arrives
        self.damaged, self.damage, self.written, self.errors = 0, "", 0, 0
        self.room = NO_ROOM  # as it reported it, without the bookings
        self.bookings: dict[JobId, Resources] = {}  # slots promised that its reports do not show yet
        self.booked_copies: dict[JobId, int] = {}  # the disk that those jobs' copies will take besides
        self.booked_unused: dict[JobId, int] = {}  # the memory that they will leave unused
        self.reservations: dict[JobId, Resources] = {}  # kept for waiting jobs, the most urgent first
        self.guests: set[JobId] = set()  # other campuses' jobs among those
        self.misfits: set[JobId] = set()  # and new jobs, which come last
        self.ready_for: tuple[JobId, ...] = ()  # see `HostInfo`. Of another campus's host.
        self.cleared_for: JobId | None = None  # see `HostInfo`
        self.holdings: dict[JobId, Holding] = {}
        self.rival_copies: set[tuple[JobId, Checkpoint]] = set()  # listed by a clone that was turned away
        self.rival_heard_at = 0.0
        self.holder_of: dict[JobId, LabName | None] = {}  # the jobs that it is to hold, and where each runs
        self.missed_aborts: list[Abort] = []  # while it was out of touch
        # `Fleet.recount` works out the rest from the above.
        self.takes_more = False
        self.unbooked = NO_ROOM
        self.cores = Cores()
        self.spare_cores: int | None = None
        self.counted_offer: Offer | None = None  # under which `Fleet.offers` has it
        self.counted_platform: Platform | None = None  # under which `Fleet.platforms` has it
        self.counted = (0, 0, 0, 0, 0, 0)  # its part of its lab's slots, memory and cores: lent, and free

    @property
    def is_known_gone(self) -> bool:
        """Unlike one that is only silent."""
        return self.dead or self.is_revoked

    @property
    def is_leaving(self) -> bool:
        return self.leaves_since < inf

    @property
    def goes_for_good(self) -> bool:
        """Or comes back with an empty disk."""
        return self.is_leaving and not self.back_in

    @property
    def is_revoked(self) -> bool:
        return self.state is HostState.REVOKED

    @property
    def peer(self) -> Peer:
        return Peer(self.name, self.address, self.own_address)

    @property
    def keeps_copies(self) -> bool:
        """Through a loss of power."""
        return not (self.offer and self.offer.is_diskless)

    @property
    def hands_in(self) -> bool:
        return self.offer is not None and HANDS_IN in self.offer.features

    @property
    def knows_lines(self) -> bool:
        return self.offer is not None and TRIALS in self.offer.features

    @property
    def knows_skips(self) -> bool:
        return self.offer is not None and SKIPS in self.offer.features

    @property
    def is_limited(self) -> bool:
        """By its owner, in what it may send or write."""
        return self.offer is not None and bool(self.offer.network_rate or self.offer.daily_writes)

    @property
    def spare_memory(self) -> int:
        return self.room.free.memory + self.unused_memory - self.held

    def room_for(self, job: JobId | None) -> Room:
        """What is neither booked nor kept for a job ahead of that one."""
        if not (self.reservations or self.booked_copies):
            return self.unbooked
        ahead = [self.reservations[each] for each in takewhile(lambda each: each != job, self.reservations)]
        room = left_of(self.unbooked, ahead)
        if coming := self.copies_to_come(job):
            room = Room(room.slots, replace(room.free, disk=room.free.disk - coming))
        is_used_up = min(room.free.memory, room.free.disk, room.free.cores) <= 0
        return Room(0, Resources(0, self.unbooked.free.disk, 0)) if ahead and is_used_up else room

    def copies_to_come(self, but: JobId | None) -> int:
        """The bytes that the restores which are booked here have yet to fetch."""
        return sum(self._yet_to_come(each) for each in self.booked_copies if each != but)

    def _yet_to_come(self, job: JobId) -> int:
        return max(0, self.booked_copies[job] - (self.holdings[job].disk if job in self.holdings else 0))

    def room_for_guest(self, job: JobId | None) -> Room:
        """Another campus's restore goes before our new jobs."""
        return self.room_for(
            next((each for each in self.reservations if each == job or each in self.misfits), None)
        )

    def is_in_the_way(self, job: JobId) -> bool:
        """Whether a copy of that job here would keep another from running."""
        return self.cleared_for not in (None, job)

    @property
    def info(self) -> HostInfo:
        lab, room = self.lab, self.room_for_guest(None)
        return HostInfo(
            self.name,
            lab.campus,
            lab.name,
            self.state,
            self.reason,
            self.run,
            self.address,
            self.offer,
            room,
            self.damaged,
            self.damage,
            self.written,
            self.errors,
            tuple(
                job
                for job, needs in self.reservations.items()
                if job in self.guests and self.room_for(job).fits(needs)
            ),
            self.cleared_for,
            bool(self.misfits),
            own_address=self.own_address,
            reason_code=self.reason_code,
            back_in=self.back_in,
            core_share=self.core_share,
            cards=self.cards,
        )

    def has_copy(self, job: JobId, checkpoint: Checkpoint | None) -> bool:
        holding = self.holdings.get(job)
        return holding is not None and checkpoint in holding.copies

    def can_send(self, job: JobId, checkpoint: Checkpoint) -> bool:
        holding = self.holdings.get(job)
        return holding is not None and (checkpoint in holding.copies or checkpoint in holding.in_memory)

    def is_known_to_lack(self, job: JobId, checkpoint: Checkpoint) -> bool:
        """As against being out of touch. The agent that we hear may also be a clone, on an old disk."""
        is_denied = self.has_told_of(job) and not self.has_copy(job, checkpoint)
        return self.is_revoked or (is_denied and (job, checkpoint) not in self.rival_copies)

    def has_base(self, job: JobId) -> bool:
        holding = self.holdings.get(job)
        return holding is not None and bool(holding.copies)

    def has_told_of(self, job: JobId) -> bool:
        """Whether what is missing from its holding is really missing."""
        return self.in_touch and (self.local or job in self.holdings) and not self.is_checking(job)

    def is_checking(self, job: JobId) -> bool:
        """Since it has just started, it may soon list more copies."""
        holding = self.holdings.get(job)
        return holding is not None and holding.is_checking


class Fleet:
    def __init__(self, campus: CampusName, plans: Plans) -> None:
        self.campus = campus
        self.plans = plans
        self.hosts: dict[HostName, Host] = {}
        self.labs: dict[LabName, Lab] = {}
        self.home_labs: list[Lab] = []
        self.other_labs: list[Lab] = []
        self.other_campuses: dict[CampusName, Campus] = {}
        self._uplinks: dict[CampusName, Duplex] = {}
        self.uplink_shares: dict[CampusName, float] = {}  # see relay_shares.py
        self.uplink = self.uplink_of(campus)
        self.has_broker = False
        self.can_share = False  # some host has offered to
        self.restarts = inf  # when all this campus's hosts next do, on the controller's clock
        self.writes = WriteBudget(plans.campus(campus).daily_writes)
        self.platforms = PlatformCensus()  # of the hosts that are neither drained nor revoked
        self.offers: dict[CampusName, Counter[Offer]] = {}  # of the hosts in touch
        self.slots_freed_at: deque[float] = deque(maxlen=20)  # on this campus
        self._broker_link = Link(campus, self.server_budget(campus))

    @property
    def last_closing(self) -> float:
        """Of the labs that have a free slot."""
        return max((lab.closes for lab in self.labs.values() if lab.free), default=-inf)

    def enrol(self, info: HostInfo) -> Host:
        host = self.hosts.get(info.name)
        if host is None:
            lab = self._lab(info.campus, info.lab)
            link = Duplex(info.name, self.plans.campus(info.campus).host_link, is_shared=False)
            host = self.hosts[info.name] = Host(info.name, lab, link, info.campus == self.campus)
            lab.hosts.append(host)
            self._set_lab_budget(lab)
            host.drained = self._is_drained(host)
        return host

    def path_from_vault(self, host: Host) -> list[Link]:
        own, lab, uplink = host.links
        return [
            own.inward,
            lab.inward,
            self._broker_link if self.has_broker and host.local else uplink.inward,
        ]

    def take_offer(self, host: Host, offer: Offer | None) -> None:
        if offer != host.offer:
            host.offer = offer
            self.can_share |= bool(offer and offer.jobs_a_core)
            self._set_budgets(host)

    def replan(self, plans: Plans) -> list[Host]:
        """Returns the hosts that have been drained, or no longer are."""
        self.plans = plans
        self.writes.daily = plans.campus(self.campus).daily_writes
        self._broker_link.budget = self.server_budget(self.campus)
        for campus, uplink in self._uplinks.items():
            uplink.set_budget(plans.uplink_budget(campus) * self.uplink_shares.get(campus, 1.0))
        for lab in self.labs.values():
            self._set_lab_budget(lab)
            lab.power = plans.lab(lab.name).power
            for host in lab.hosts:
                self._set_budgets(host)
        self.mark_erased_labs()
        changed = [host for host in self.hosts.values() if host.drained != self._is_drained(host)]
        for host in changed:
            host.drained = not host.drained
        return changed

    def share_uplink(self, campus: CampusName, share: float) -> None:
        self.uplink_shares[campus] = share
        self.uplink_of(campus).set_budget(self.plans.uplink_budget(campus) * share)

    def recount(self, host: Host) -> bool:
        """Bring the lab's totals up to date with the host, and say whether it has a slot free."""
        lab, ready = host.lab, host.state is HostState.READY and not host.drained
        host.takes_more, host.unbooked = ready, left_of(host.room, host.bookings.values())
        slots = host.offer.slots if ready and host.offer else 0
        free = host.unbooked.slots if ready else 0
        lab.slots += slots - host.counted[0]
        lab.free_slots += free - host.counted[1]
        memory = host.offer.total.memory if ready and host.offer else 0
        free_memory = max(host.unbooked.free.memory, 0) if ready else 0
        lab.memory += memory - host.counted[2]
        lab.free_memory += free_memory - host.counted[3]
        cores = host.offer.total.cores if ready and host.offer else 0
        free_cores = max(host.unbooked.free.cores, 0) if ready else 0
        lab.cores += cores - host.counted[4]
        lab.free_cores += free_cores - host.counted[5]
        host.counted = (slots, free, memory, free_memory, cores, free_cores)
        self._count_platform(host)
        self._count_offer(host)
        self._list_room(host, is_free=free > 0)
        return free > 0

    def _list_room(self, host: Host, *, is_free: bool) -> None:
        lab, offer, cores = host.lab, host.offer, Cores()
        if offer:
            machine = offer.machine_cores or offer.total.cores * (offer.slots > 1)
            cores = Cores(offer.total.cores, machine, host.unbooked.free.cores)
        if host in lab.free and not (is_free and cores == host.cores):
            del lab.free_by_cores[host.cores][host]
            if not lab.free_by_cores[host.cores]:
                del lab.free_by_cores[host.cores]
        host.cores, host.spare_cores = cores, cores.spare()
        if is_free:
            lab.free[host] = lab.free_by_cores.setdefault(cores, {})[host] = None
        else:
            lab.free.pop(host, None)

    def _count_offer(self, host: Host) -> None:
        if (offer := host.offer if host.in_touch else None) is not (old := host.counted_offer):
            offers, host.counted_offer = self.offers.setdefault(host.lab.campus, Counter()), offer
            if offer:
                offers[offer] += 1
            if old and (left := offers.pop(old) - 1):
                offers[old] = left

    def _count_platform(self, host: Host) -> None:
        is_usable = not (host.drained or host.is_revoked)
        platform = host.offer.snapshot_platform if host.offer and is_usable else None
        if platform is not host.counted_platform:
            self.platforms.count(host.counted_platform, host.lab.name, -1)
            self.platforms.count(platform, host.lab.name, +1)
            host.counted_platform = platform

    def server_budget(self, campus: CampusName) -> float:
        """Unless its plan says, a server's link is taken to be as good as a desktop's, and as the uplink."""
        plan = self.plans.campus(campus)
        return plan.relay_link or max(plan.host_link, self.plans.uplink_budget(campus))

    def mark_erased_labs(self) -> None:
        for lab in self.labs.values():
            lab.is_erased = self.plans.lab(lab.name).erased
        others = (lab for lab in self.labs.values() if not lab.is_erased)
        has_others = any(not lab.hosts or not all(host.is_revoked for host in lab.hosts) for lab in others)
        for lab in self.labs.values():
            lab.is_frail = lab.is_erased and has_others

    def _is_drained(self, host: Host) -> bool:
        return self.plans.campus(host.lab.campus).drains(host.info)

    def _set_lab_budget(self, lab: Lab) -> None:
        """A few hosts cannot fill a fast link, which would otherwise draw every job's copies to them."""
        hosts = len(lab.hosts) * self.plans.campus(lab.campus).host_link
        lab.link.set_budget(min(self.plans.lab_budget(lab.campus, lab.name, len(lab.hosts)), hosts))

    def _set_budgets(self, host: Host) -> None:
        offer, link = host.offer, self.plans.campus(host.lab.campus).host_link
        host.links[0].set_budget(min(link, (offer and offer.network_rate) or link))
        if offer and offer.daily_writes:
            host.wear = host.wear or Link(host.name, 0.0)
            host.wear.budget = offer.daily_writes / DAY * SAVES_SHARE_OF_WRITES
        else:
            host.wear = None

    def uplink_of(self, campus: CampusName) -> Duplex:
        if campus not in self._uplinks:
            self._uplinks[campus] = Duplex(campus, self.plans.uplink_budget(campus))
        return self._uplinks[campus]

    def _lab(self, campus: CampusName, name: LabName) -> Lab:
        if name not in self.labs:
            link = Duplex(name, self.plans.lab_budget(campus, name))
            self.labs[name] = lab = Lab(name, campus, link, self.uplink_of(campus))
            lab.power = self.plans.lab(name).power
            self.mark_erased_labs()
            (self.home_labs if campus == self.campus else self.other_labs).append(lab)
            if campus != self.campus:
                self.other_campuses.setdefault(campus, Campus(campus, lab.uplink)).labs.append(lab)
        return self.labs[name]
