"""Gives queued jobs to campuses. Fair share says whose turn it is, and this says whether and where."""

from collections import Counter, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import chain, islice

from msgspec.structs import replace

from tidepool.broker.core.directory import Demand, Directory
from tidepool.broker.core.family import REST, split_place
from tidepool.broker.core.jobs import Jobs
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.settings import Clock, Settings
from tidepool.broker.core.transitions import waiting_state
from tidepool.model.campuses import allows
from tidepool.model.fleet import HostState
from tidepool.model.ids import CampusName, HostName, JobId
from tidepool.model.job import JobState
from tidepool.model.site_messages import MOST_MISFITS, Load
from tidepool.policy.fair_share import FairQueue

MAX_DISPATCHES_PER_ROUND = 1_000  # keeps the event loop moving; the next drain carries on
MOST_UNSEEN = 100  # a controller places all that it is sent in one turn, and is silent meanwhile
MOST_ALIKE = MOST_MISFITS // 2  # a campus keeps the other places for jobs that are the first of their kind
SIBLINGS_PULL = 0.04  # of a campus's slots: an array's inputs then cross fewer uplinks
LAST_RESORT = 3.0  # beyond any other pressure: a campus that cannot save its jobs well gets what fits nowhere
EASY_LINK_USE = 0.7  # of a budget. Use beyond it counts against a campus as its busy slots do.
MOST_LAB_STRAIN = 0.04  # saves fill lab links by design, so more would only unbalance the campuses


@dataclass
class Intake:
    """What a served campus will take."""

    load: Load = field(default_factory=lambda: Load(0, 0, 0, {}))
    link_strain: float = 0.0
    dispatched: int = 0  # since its `Assign`
    unseen: deque[Demand] = field(default_factory=deque)  # dispatched, and not yet counted in `load`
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
        self.intakes: dict[CampusName, Intake] = {}
        self._ripens_at: float | None = None  # set exactly while restores or moves wait
        self._worth_a_round = False
        # Hosts that no job suits keep a campus's openings ripe, so a host where a slot came free waits too.
        self._unripe: set[HostName] = set()
        self._sent_for: dict[JobId, Demand] = {}  # released jobs whose turn came with no slot at home

    @property
    def waiting_restores(self) -> int:
        return sum(intake.load.waiting_restores for intake in self.intakes.values())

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
        if self._ripens_at is not None and now >= self._ripens_at:
            self._begin_period(keep_ripened=True)
            self.wake()
        for intake in self.intakes.values():
            for demand in [demand for demand, until in intake.backoffs.items() if until <= now]:
                del intake.backoffs[demand]
                self.wake()

    def run(self) -> None:
        if not (self._worth_a_round or self._jobs.queue_grew):
            return
        self._worth_a_round = self._jobs.queue_grew = False
        room = sum(map(self._allowance, self.intakes.values()))
        room -= sum(intake.load.slots_wanted for intake in self.intakes.values())
        if room <= 0 or not self._queue.users_waiting:
            return
        self._sent_for = {job: demand for job, demand in self._sent_for.items() if self._lacks_slot(job)}
        unripe = set() if self._ripens_at is None else self._unripe | self._directory.freed
        places = _Places(self._directory, self.intakes, self._sent_for.values(), unripe, self._queue)
        turns = self._queue.turns(lambda demand: self._best_campus(demand, places) is not None)
        for count, (demand, place) in enumerate(islice(turns, min(room, MAX_DISPATCHES_PER_ROUND)), start=1):
            campus = self._best_campus(demand, places, split_place(place)[0])
            assert campus is not None
            is_sure = demand.home in (None, campus) and places.has(campus, demand)
            places.take(campus, demand)
            job = self._dispatch(demand.home or campus, demand, place)
            if demand.home and not is_sure:
                self._sent_for[job] = demand
            self._worth_a_round = count == MAX_DISPATCHES_PER_ROUND

    def _begin_period(self, keep_ripened: bool) -> None:
        self._ripens_at = self._clock.now + self._settings.restore_grace_seconds
        self._unripe, self._directory.freed = self._directory.freed if keep_ripened else set(), set()
        for intake in self.intakes.values():
            intake.ripe = intake.ripening if keep_ripened else 0
            intake.ripening = intake.openings

    def _allowance(self, intake: Intake) -> int:
        openings = intake.openings if self._ripens_at is None else intake.ripe
        return min(openings, MOST_UNSEEN - len(intake.unseen))

    def _best_campus(self, demand: Demand, places: "_Places", number: int = 0) -> CampusName | None:
        """Where it fits, or else where room can be made, lest smaller jobs take each slot for ever."""
        if demand.home and not self._can_take_one(demand.home):
            return None
        candidates = sorted(
            (
                campus != demand.home,
                self._pressure(campus, intake) - SIBLINGS_PULL * (number in intake.fed),
                campus,
            )
            for campus, intake in self.intakes.items()
            if self._allowance(intake) and demand not in intake.backoffs and allows(demand.campuses, campus)
        )
        fitting = (campus for *_, campus in candidates if places.has(campus, demand))
        willing = (campus for *_, campus in candidates if self._would_make_room(campus, demand))
        return next(chain(fitting, willing), None)

    def _would_make_room(self, campus: CampusName, demand: Demand) -> bool:
        """For one job of each kind at a time, or for a few if other users would take what comes free."""
        intake, misfits = self.intakes[campus], self.intakes[campus].load.misfits
        if misfits is None or len(misfits) >= MOST_MISFITS:
            return False
        if demand in (*intake.unseen, *self._sent_for.values()):
            return False
        hosts = self._directory.campuses[campus]
        may_add = len(misfits) < MOST_ALIKE and self._queue.users_waiting > 1
        if demand in intake.misfits and not (may_add and hosts.has_part_of_a_place(demand)):
            return False
        # A campus serves those that wait there in the order of their coming, whatever their shares.
        ahead = [each for each in self._queue.passed_over if each.home in (None, campus)]
        if ahead and any(each.displaced_by(demand) for each in self._queue.all_kinds()):
            ahead = []  # it must gather all the same, or yet smaller jobs would take its turns
        return hosts.could_make_room(demand, ahead) and next(hosts.places_for(demand), None) is None

    def _can_take_one(self, campus: CampusName) -> bool:
        return campus in self.intakes and len(self.intakes[campus].unseen) < MOST_UNSEEN

    def _lacks_slot(self, job: JobId) -> bool:
        found = self._jobs.find(job)
        return found is not None and found[1].state is JobState.RESTORING and found[1].runner is None

    def _pressure(self, campus: CampusName, intake: Intake) -> float:
        """The share of the campus's slots that would be spoken for, plus the strain on its links."""
        slots = max(1, self._directory.campuses[campus].slots)
        busy = 1 - (intake.openings - 0.5) / slots
        return busy + intake.link_strain + LAST_RESORT * intake.load.last_resort

    def _dispatch(self, campus: CampusName, demand: Demand, place: int) -> JobId:
        number, task = split_place(place)
        family = self._jobs.numbered(number)
        old = self._jobs.record(family, family.next_of_rest() if task == REST else task)
        assert old is not None
        self._outbox.boundary()
        new = replace(old, version=old.version + 1, campus=campus, state=waiting_state(old))
        self._jobs.put(family, old, new, dispatched=True)
        intake = self.intakes[campus]
        intake.dispatched += 1
        if family.submission.spec.inputs and number not in intake.fed:
            intake.fed.append(number)
        intake.unseen.append(demand)
        intake.ripe = max(0, intake.ripe - 1)
        intake.ripening = max(0, intake.ripening - 1)
        return new.id


class _Places:
    """One round's count of free places, so that a kind of job that few hosts suit takes few openings."""

    def __init__(
        self,
        directory: Directory,
        intakes: dict[CampusName, Intake],
        sent_for: Iterable[Demand],
        unripe: set[HostName],
        queue: FairQueue[Demand],
    ) -> None:
        self._directory = directory
        self._unripe = unripe
        self._owed = Counter((campus, demand) for campus, each in intakes.items() for demand in each.unseen)
        self._owed.update(
            (campus, demand) for demand in sent_for for campus in intakes if campus != demand.home
        )
        self._unseen = {campus: Counter(each.unseen) for campus, each in intakes.items()}
        self._queue = queue
        self._found: Counter[tuple[CampusName, Demand]] = Counter()
        self._searches: dict[tuple[CampusName, Demand], Iterator[HostName]] = {}

    def has(self, campus: CampusName, demand: Demand) -> bool:
        key = (campus, demand)
        if key not in self._searches:
            hosts = self._directory.campuses[campus].places_for(demand)
            self._searches[key] = (host for host in hosts if host not in self._unripe)
        # What a larger job that is on its way will take or gather is not for the users behind its owner.
        ahead = (each for each in self._unseen[campus].items() if each[0] in self._queue.passed_over)
        displaced = sum(count * demand.displaced_by(other) for other, count in ahead)
        while self._found[key] <= self._owed[key] + displaced:
            if next(self._searches[key], None) is None:
                return False
            self._found[key] += 1
        return True

    def take(self, campus: CampusName, demand: Demand) -> None:
        self._owed[campus, demand] += 1
        self._unseen[campus][demand] += 1


def _link_strain(campus: CampusName, load: Load) -> float:
    labs = [use for link, use in load.link_use.items() if link != campus]
    in_labs = min(MOST_LAB_STRAIN, _strain(sum(labs) / len(labs))) if labs else 0.0
    return max(_strain(load.link_use.get(campus, 0.0)), in_labs)


def _strain(use: float) -> float:
    return (max(0.0, use - EASY_LINK_USE) / (1 - EASY_LINK_USE)) ** 3
