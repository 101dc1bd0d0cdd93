"""Gives queued jobs to campuses. Fair share says whose turn it is, and this says whether and where."""

from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, islice
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from tidepool.broker.core.jobs.family import REST, split_place
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.jobs.transitions import waiting_state
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Demand, Directory
from tidepool.broker.core.placement.overtaking import Overtaking
from tidepool.broker.core.placement.reservations import Reservations
from tidepool.broker.core.settings import Clock, Settings
from tidepool.model.campuses import allows
from tidepool.model.fleet import HostState, Offer, Room, bound_platform
from tidepool.model.ids import CampusName, HostName, JobId, UserName
from tidepool.model.job import JobState
from tidepool.model.site_messages import MOST_MISFITS, Load
from tidepool.policy.fair_share import FairQueue

MAX_DISPATCHES_PER_ROUND = 1_000  # keeps the event loop moving; the next drain carries on
FEW_MISFITS = 20  # in a round. More are worth a look at every free host, which rules most of them out.
MOST_UNSEEN = 100  # a controller places all that it is sent in one turn, and is silent meanwhile
SIBLINGS_PULL = 0.04  # of a campus's slots: an array's inputs then cross fewer uplinks
WORTH_A_WAIT = 0.1  # of its slots: a campus that is so much emptier is waited for, while it places jobs
# Once it has been behind for so long, only by campuses that would be left no room for their restores.
# And by none, once it has taken up no job for as long.
PATIENCE_SECONDS, ROOMY = 5.0, 0.9
LAST_RESORT = 3.0  # beyond any other pressure: a campus that cannot save its jobs well gets what fits nowhere
EASY_LINK_USE = 0.7  # of a budget. Use beyond it counts against a campus as its busy slots do.
MOST_LAB_STRAIN = 0.04  # saves fill lab links by design, so more would only unbalance the campuses


class Place(NamedTuple):
    """Where a dispatched job is known to fit. Its campus may choose another host."""

    demand: Demand
    campus: CampusName
    host: HostName


@dataclass
class Intake:
    """What a served campus will take."""

    load: Load = field(default_factory=lambda: Load(0, 0, 0, {}))
    link_strain: float = 0.0
    dispatched: int = 0  # since its `Assign`
    unseen: deque[Place] = field(default_factory=deque)  # dispatched, and not yet counted in `load`
    moved_at: float = 0.0  # when the first of those was sent, or some were last counted
    behind_since: float = inf  # every round since has ended with as many of those as it may have
    fed: deque[int] = field(default_factory=lambda: deque(maxlen=64))  # submissions whose inputs it has
    misfits: list[Demand] = field(default_factory=list)  # of the jobs in `load.misfits`
    backoffs: dict[Demand, float] = field(default_factory=dict)  # handed back; until when
    # While restores wait, queued jobs get only openings that stood free for a whole grace period (rule 13).
    ripe: int = 0
    ripening: int = 0  # the fewest openings so far in this period

    @property
    def openings(self) -> int:
        return max(0, self.load.openings - len(self.unseen))


class Dispatcher:
    def __init__(
        self,
        outbox: Outbox,
        jobs: Jobs,
        queue: FairQueue[Demand],
        directory: Directory,
        clock: Clock,
        settings: Settings,
    ) -> None:
        self._outbox = outbox
        self._jobs = jobs
        self._queue = queue
        self._directory = directory
        self._clock = clock
        self._settings = settings
        self.reservations = Reservations(jobs, queue, directory, clock)
        self.intakes: dict[CampusName, Intake] = {}
        self._ripens_at: float | None = None  # set exactly while restores or moves wait
        self._worth_a_round = False
        # Hosts that no job suits keep a campus's openings ripe, so a host where a slot came free waits too.
        self._unripe: set[HostName] = set()
        self._sent_for: dict[JobId, Place] = {}  # released jobs whose turn came with no slot at home

    @property
    def waiting_restores(self) -> int:
        return sum(intake.load.waiting_restores for intake in self.intakes.values())

    @property
    def wants_slots(self) -> bool:
        """For restores or moves, which go before the queue."""
        return self._ripens_at is not None

    def state_as_known(self, campus: CampusName, state: HostState) -> HostState:
        """With no controller there, a host's last state is only a memory."""
        return HostState.SILENT if state.in_touch and campus not in self.intakes else state

    def open(self, campus: CampusName) -> None:
        self.intakes[campus] = Intake()

    def shut(self, campus: CampusName) -> None:
        self.intakes.pop(campus, None)

    def wake(self) -> None:
        self._worth_a_round = True

    def take_load(self, campus: CampusName, load: Load) -> None:
        intake = self.intakes[campus]
        intake.load = load
        found = filter(None, map(self._jobs.find, load.misfits or ()))
        intake.misfits = [family.demand(record.needs) for family, record in found]
        intake.link_strain = _link_strain(campus, load)
        while len(intake.unseen) > max(0, intake.dispatched - load.jobs_seen):
            intake.unseen.popleft()
            intake.moved_at = self._clock.now
        intake.ripening = min(intake.ripening, intake.openings)
        intake.ripe = min(intake.ripe, intake.openings)
        if not (self.waiting_restores or any(each.load.waiting_moves for each in self.intakes.values())):
            self._ripens_at = None
        elif self._ripens_at is None:
            self._begin_period(keep_ripened=False)
        self.wake()

    def handed_back(self, campus: CampusName, demand: Demand) -> None:
        self.intakes[campus].backoffs[demand] = self._clock.now + self._settings.hand_back_seconds

    def tick(self) -> None:
        now = self._clock.now
        if self.reservations.review(self.intakes):
            self.wake()
        if self._ripens_at is not None and now >= self._ripens_at:
            self._begin_period(keep_ripened=True)
            self.wake()
        for intake in self.intakes.values():
            if now >= intake.behind_since + PATIENCE_SECONDS:
                self.wake()
            for demand in [demand for demand, until in intake.backoffs.items() if until <= now]:
                del intake.backoffs[demand]
                self.wake()

    def run(self) -> None:
        if not (self._worth_a_round or self._jobs.queue_grew):
            return
        self._worth_a_round = self._jobs.queue_grew = False
        self._round()
        for each in self.intakes.values():
            is_behind = len(each.unseen) >= MOST_UNSEEN
            each.behind_since = min(each.behind_since, self._clock.now) if is_behind else inf

    def _round(self) -> None:
        room = sum(map(self._allowance, self.intakes.values()))
        room -= sum(intake.load.slots_wanted for intake in self.intakes.values())
        if room <= 0 or not self._queue.users_waiting:
            return
        self._sent_for = {job: place for job, place in self._sent_for.items() if self._awaits(job, place)}
        self.reservations.review(self.intakes)
        unripe = set() if self._ripens_at is None else self._unripe | self._directory.freed
        unseen = (
            place for name, each in self.intakes.items() for place in each.unseen if place.campus == name
        )
        places = _Places(self._directory, chain(unseen, self._sent_for.values()), unripe)
        most = min(room, MAX_DISPATCHES_PER_ROUND)
        for count, (place, in_line) in enumerate(
            islice(chain(self._owed(places), self._turns(places)), most), 1
        ):
            places.take(place)
            self._dispatch(place, in_line)
            self._worth_a_round = count == MAX_DISPATCHES_PER_ROUND

    def _owed(self, places: "_Places") -> Iterator[tuple[Place, int]]:
        """Jobs for which hosts are kept have had their turns, and take any place that they fit."""
        for claimant in self.reservations.claimants():
            while self._queue.places(*claimant) and (hosts := self.reservations.hosts_of(claimant)):
                demand, campuses = claimant.demand, self._open_to(claimant.demand)
                kept = (Place(demand, self._directory.lines[host].campus, host) for host in hosts)
                ready = (each for each in kept if each.campus in campuses and places.is_ready(each))
                if (place := next(ready, None) or self._best_place(demand, places)) is None:
                    break
                self.reservations.settle(claimant, place.host)
                places.search_afresh()
                self._queue.note_served(claimant.user)
                yield place, self._queue.first(*claimant)
        if self.reservations.review(self.intakes):
            places.search_afresh()

    def _turns(self, places: "_Places") -> Iterator[tuple[Place, int]]:
        def may_fit(demand: Demand) -> bool:
            return len(self._queue.passed_over) < FEW_MISFITS or places.may_have_room(demand)

        overtaking = Overtaking(
            self._queue, self._directory, self.reservations, self._open_to, may_fit, places.has_room
        )
        turns = self._queue.turns(
            lambda each: may_fit(each) and self._best_place(each, places) is not None,
            partial(self._defers, places, overtaking),
        )
        for demand, in_line in turns:
            number = split_place(in_line)[0]
            if self._queue.passed_over and overtaking.reserve_ahead_of(
                self._jobs.numbered(number).submission.user, demand
            ):
                places.search_afresh()
            if place := self._best_place(demand, places, number):
                yield place, in_line

    def _defers(self, places: "_Places", overtaking: Overtaking, user: UserName, demand: Demand) -> bool:
        """Jobs that wait on a campus for disk go in the order of their coming, so none joins out of turn."""
        if not (places.short_of_disk and self._queue.slots(user)):
            return False
        place = self._best_place(demand, places)
        if place is None or places.find(place.campus, demand):
            return False
        offer = self._directory.lines[place.host].offer
        return any(
            campus == place.campus
            and overtaking.has_passed_another(user, kind)
            and offer
            and kind.met_by(offer)
            for campus, kind in places.short_of_disk
        )

    def _begin_period(self, keep_ripened: bool) -> None:
        self._ripens_at = self._clock.now + self._settings.restore_grace_seconds
        self._unripe, self._directory.freed = self._directory.freed if keep_ripened else set(), set()
        for intake in self.intakes.values():
            intake.ripe = intake.ripening if keep_ripened else 0
            intake.ripening = intake.openings

    def _allowance(self, intake: Intake) -> int:
        openings = intake.openings if self._ripens_at is None else intake.ripe
        return min(openings, MOST_UNSEEN - len(intake.unseen))

    def _open_to(self, demand: Demand) -> list[CampusName]:
        if demand.home and not self._can_take_one(demand.home):
            return []
        return [
            campus
            for campus, intake in self.intakes.items()
            if self._allowance(intake) and demand not in intake.backoffs and allows(demand.campuses, campus)
        ]

    def _best_place(self, demand: Demand, places: "_Places", number: int = 0) -> Place | None:
        """Where it fits, or else where only disk is short. Only its campus can move copies away."""

        def cost(campus: CampusName) -> tuple[bool, float, CampusName]:
            intake = self.intakes[campus]
            return (
                campus != demand.home,
                self._pressure(campus, intake) - SIBLINGS_PULL * (number in intake.fed),
                campus,
            )

        campuses = sorted(self._open_to(demand), key=cost)
        if demand.home is None and (ceiling := self._ceiling(demand, places)) < inf:
            campuses = [each for each in campuses if cost(each)[1] < ceiling]
        fitting = (places.find(campus, demand) for campus in campuses)
        cramped = (
            places.short_of_disk.get((c, demand)) for c in campuses if self._would_clear_disk(c, demand)
        )
        return next(filter(None, chain(fitting, cramped)), None)

    def _ceiling(self, demand: Demand, places: "_Places") -> float:
        """The pressure beyond which a campus leaves the job to one that is still placing its last ones.

        Or quick controllers' campuses would fill up, and their restores would all have to cross uplinks.
        """
        behind = [(campus, each) for campus, each in self.intakes.items() if len(each.unseen) >= MOST_UNSEEN]
        if not behind or self._jobs.counts[JobState.QUEUED] >= sum(e.openings for e in self.intakes.values()):
            return inf
        since = self._clock.now - PATIENCE_SECONDS
        return min(
            (
                max(self._pressure(campus, intake) + WORTH_A_WAIT, ROOMY * (intake.behind_since <= since))
                for campus, intake in behind
                if intake.openings
                and intake.moved_at > since
                and demand not in intake.backoffs
                and allows(demand.campuses, campus)
                and places.find(campus, demand)
            ),
            default=inf,
        )

    def _would_clear_disk(self, campus: CampusName, demand: Demand) -> bool:
        """For one job of each kind at a time."""
        intake = self.intakes[campus]
        if intake.load.misfits is None or len(intake.load.misfits) >= MOST_MISFITS:
            return False
        return demand not in intake.misfits and all(each.demand != demand for each in intake.unseen)

    def _can_take_one(self, campus: CampusName) -> bool:
        return campus in self.intakes and len(self.intakes[campus].unseen) < MOST_UNSEEN

    def _awaits(self, job: JobId, place: Place) -> bool:
        """The queue knows no platforms, so a job may have been sent for a host that cannot resume it."""
        if (found := self._jobs.find(job)) is None:
            return False
        (family, record), offer = found, self._directory.lines[place.host].offer
        suits = offer is not None and not (
            offer.lacks(bound_platform(record, family.submission.spec)) or offer.lacks_limits(record)
        )
        return suits and record.state is JobState.RESTORING and record.runner is None

    def _pressure(self, campus: CampusName, intake: Intake) -> float:
        """The share of the campus's slots that would be spoken for, plus the strain on its links."""
        slots = max(1, self._directory.campuses[campus].slots)
        busy = 1 - (intake.openings - 0.5) / slots
        return busy + intake.link_strain + LAST_RESORT * intake.load.last_resort

    def _dispatch(self, place: Place, place_in_line: int) -> None:
        demand, campus = place.demand, place.demand.home or place.campus
        number, task = split_place(place_in_line)
        family = self._jobs.numbered(number)
        old = self._jobs.record(family, family.next_of_rest() if task == REST else task)
        assert old is not None
        self._outbox.boundary()
        new = replace(old, version=old.version + 1, campus=campus, state=waiting_state(old))
        self._jobs.put(
            family, old, new, dispatched=True, reserved=self.reservations.tempting(demand, place.campus)
        )
        intake = self.intakes[campus]
        intake.dispatched += 1
        if family.submission.spec.inputs and number not in intake.fed:
            intake.fed.append(number)
        intake.moved_at = intake.moved_at if intake.unseen else self._clock.now
        intake.unseen.append(place)
        intake.ripe = max(0, intake.ripe - 1)
        intake.ripening = max(0, intake.ripening - 1)
        if campus != place.campus:
            self._sent_for[new.id] = place


class _Places:
    """One round's free places, less those of the jobs that campuses have not yet shown on their hosts."""

    def __init__(self, directory: Directory, taken: Iterable[Place], unripe: set[HostName]) -> None:
        self.short_of_disk: dict[tuple[CampusName, Demand], Place] = {}  # as `find` has met them
        self._directory = directory
        self._unripe = unripe
        self._left: dict[HostName, Room] = {}
        self._searches: dict[tuple[CampusName, Demand], Iterator[Place]] = {}
        self._roomiest: list[tuple[int, int, Offer]] | None = None
        self._suited: dict[Demand, list[tuple[int, int, Offer]]] = {}  # those of them that suit a job's like
        for place in taken:
            self.take(place)

    def find(self, campus: CampusName, demand: Demand) -> Place | None:
        if (campus, demand) not in self._searches:
            self._searches[campus, demand] = self._search(campus, demand)
        return next(self._searches[campus, demand], None)

    def may_have_room(self, demand: Demand) -> bool:
        """By the most free memory and cores on any host of each offer."""
        if self._roomiest is None:
            offers = (each for hosts in self._directory.campuses.values() for each in hosts.free.items())
            free = (([room.free for room in rooms.values()], offer) for offer, rooms in offers if rooms)
            most = ((max(x.memory for x in each), max(x.cores for x in each), offer) for each, offer in free)
            self._roomiest = sorted(most, key=lambda each: -each[0])
            self._suited.clear()
        if not self._roomiest or demand.needs.memory > self._roomiest[0][0]:
            return False
        if (like := demand.at_any_size) not in self._suited:
            self._suited[like] = [each for each in self._roomiest if demand.suited_by(each[2])]
        for memory, cores, offer in self._suited[like]:
            if demand.needs.memory > memory:
                break
            if demand.needs.cores <= cores and demand.met_by(offer):
                return True
        return False

    def is_ready(self, place: Place) -> bool:
        return place.host not in self._unripe and self.has_room(place.host, place.demand)

    def has_room(self, host: HostName, demand: Demand) -> bool:
        room = self._room(host)
        return room is not None and demand.fits_but_for_disk(room)

    def take(self, place: Place) -> None:
        if room := self._room(place.host):
            self._left[place.host] = place.demand.left_of(room)

    def search_afresh(self) -> None:
        """After a host was reserved or released."""
        self._roomiest = None
        self._searches.clear()
        self.short_of_disk.clear()

    def _room(self, host: HostName) -> Room | None:
        return self._left.get(host) or self._directory.lines[host].room

    def _search(self, campus: CampusName, demand: Demand) -> Iterator[Place]:
        """Gives each place again and again, until it has been taken."""
        for host, shown in self._directory.campuses[campus].hosts_for(demand):
            place = Place(demand, campus, host)
            if not demand.has_disk_in(shown) and self.is_ready(place):
                self.short_of_disk[campus, demand] = place
            while self.is_ready(place) and demand.has_disk_in(self._left.get(host, shown)):
                yield place


def _link_strain(campus: CampusName, load: Load) -> float:
    labs = [use for link, use in load.link_use.items() if link != campus]
    in_labs = min(MOST_LAB_STRAIN, _strain(sum(labs) / len(labs))) if labs else 0.0
    return max(_strain(load.link_use.get(campus, 0.0)), in_labs)


def _strain(use: float) -> float:
    return (max(0.0, use - EASY_LINK_USE) / (1 - EASY_LINK_USE)) ** 3
