"""Has sleeping hosts woken when jobs need them, in the labs that have a `wake_command`.

Nothing tells a sleeping host from one that is off, so any host that is out of touch may be called.
It holds only soft state: a new leader calls again.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import islice
from math import inf

from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.jobs.family import REST, split_place
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Demand, Directory
from tidepool.broker.core.placement.placed import placed_jobs
from tidepool.broker.core.settings import Clock
from tidepool.model.campuses import Campuses, allows
from tidepool.model.fleet import HostInfo, HostState, Offer, bound_platform
from tidepool.model.host_messages import WATCH_SECONDS, Sleeper, WakeHosts
from tidepool.model.ids import CampusName, HostName, LabName, UserName
from tidepool.model.job import JobState
from tidepool.model.platforms import Platform
from tidepool.model.reasons import NO_HOLDERS, Reason
from tidepool.model.site_messages import Tell
from tidepool.policy.fair_share import FairQueue

REVIEW_SECONDS = 2.0
ARRIVAL_SECONDS = 120.0  # to boot, and then to be found idle
LONGEST_GAP_SECONDS = 3600.0  # between calls to a host that does not answer them
MOST_CALLED = 20  # in a lab at each review, as machines that start together can trip its breakers
_LACKS_A_HOST = (Reason.RESTORE_WAITS_FOR_SLOT, Reason.RESTORE_WAITS_FOR_HOST, Reason.NO_FREE_SLOT)
_LACKS_A_COPY = (Reason.NO_COPY_IN_REACH, Reason.CAMPUS_CUT_OFF)

_Wanted = Counter[tuple[Demand, Platform | None, CampusName | None]]  # the last is where it would best run


class Waker:
    def __init__(
        self,
        outbox: Outbox,
        members: Members,
        directory: Directory,
        jobs: Jobs,
        queue: FairQueue[Demand],
        clock: Clock,
    ) -> None:
        self._outbox = outbox
        self._members = members
        self._directory = directory
        self._jobs = jobs
        self._queue = queue
        self._clock = clock
        self._review_at = clock.now + REVIEW_SECONDS
        self._calls: dict[HostName, tuple[float, int]] = {}  # the latest's time, and how many went unanswered
        self._watches: dict[LabName, tuple[HostName, float]] = {}  # who was last told to stay awake, and when
        self._wanted: _Wanted = Counter()  # at the last review

    def tick(self) -> None:
        if self._clock.now < self._review_at:
            return
        self._review_at = self._clock.now + REVIEW_SECONDS
        plans = (plan for plan in self._members.plans() if plan.name in self._outbox.routes)
        commands = {lab.name: lab.wake_command for plan in plans for lab in plan.labs if lab.wake_command}
        if not commands:
            return
        sleepers: dict[HostName, HostInfo] = {}
        callers: defaultdict[LabName, list[HostInfo]] = defaultdict(list)
        for name, line in self._directory.lines.items():
            if line.state.in_touch:
                self._calls.pop(name, None)
                if line.offer and line.offer.can_wake:
                    callers[line.lab].append(line)
            elif line.lab in commands and line.state is not HostState.REVOKED and self._may_answer(name):
                sleepers[name] = line
        needed: defaultdict[LabName, dict[HostName, HostInfo]] = defaultdict(dict)
        for line in self._needed(sleepers) if sleepers else ():
            if not self._is_on_its_way(line.name):
                needed[line.lab][line.name] = line
        for lab, command in commands.items():
            self._call(lab, command, list(needed[lab].values())[:MOST_CALLED], callers)

    def _call(
        self, lab: LabName, command: str, lines: list[HostInfo], callers: dict[LabName, list[HostInfo]]
    ) -> None:
        """One host of each lab is kept awake, as routers drop Wake-on-LAN. With none, another lab's tries."""
        now, (watcher, told_at) = self._clock.now, self._watches.get(lab, ("", -inf))
        near = callers[lab]
        if lines and not near:
            near = [each for others in callers.values() for each in others if each.campus == lines[0].campus]
        if not near:
            return
        tries = max((self._calls.get(line.name, (0.0, 0))[1] for line in lines), default=0)
        near = sorted(near, key=lambda each: (not _has_jobs(each), each.name != watcher, each.name))
        caller = near[tries % len(near)]  # the last one's command may be broken
        if lines or caller.name != watcher or now >= told_at + WATCH_SECONDS / 3:
            order = WakeHosts(lab, command, tuple(Sleeper(line.name, line.cards) for line in lines))
            self._outbox.send(caller.campus, Tell(caller.name, order))
            self._watches[lab] = caller.name, now
            self._calls |= {line.name: (now, self._calls.get(line.name, (0.0, 0))[1] + 1) for line in lines}

    def _is_on_its_way(self, host: HostName) -> bool:
        return self._clock.now < self._calls.get(host, (-inf, 0))[0] + ARRIVAL_SECONDS

    def _may_answer(self, host: HostName) -> bool:
        at, calls = self._calls.get(host, (-inf, 0))
        gap = min(ARRIVAL_SECONDS * 2 ** min(calls - 1, 10), LONGEST_GAP_SECONDS)
        return self._is_on_its_way(host) or self._clock.now >= at + gap

    def _needed(self, sleepers: dict[HostName, HostInfo]) -> Iterator[HostInfo]:
        wanted: _Wanted = Counter()
        unsaved: set[Campuses] = set()
        for family, record in placed_jobs(self._jobs):
            if record.state is JobState.STRANDED or record.reason_code in _LACKS_A_COPY:
                names = (*record.holders, *record.former_holders, record.runner.host if record.runner else "")
                yield from filter(None, map(sleepers.get, names))
            elif record.reason_code in _LACKS_A_HOST:
                platform = bound_platform(record, family.submission.spec)
                wanted[family.demand(record.needs), platform, record.campus] += 1
            elif record.reason_code in NO_HOLDERS:
                unsaved.add(family.submission.spec.campuses)
        for user, demand, places in self._queue.lines():
            if not self._has_room(demand):
                wanted[demand, None, demand.home] += sum(self._jobs_at(user, place) for place in places)
        # A job that is merely between two hosts is not waiting at the next review.
        lasting, self._wanted = wanted & self._wanted, wanted
        lendable = [line for line in sleepers.values() if not self._directory.is_drained(line)]
        lendable.sort(key=lambda line: (not self._is_on_its_way(line.name), self._calls.get(line.name, ())))
        for campuses in unsaved:
            yield from self._one_of_each_lab(line for line in lendable if allows(campuses, line.campus))
        yield from _hosts_for(lasting, lendable)

    def _has_room(self, demand: Demand) -> bool:
        served = (name for name in self._outbox.routes if allows(demand.campuses, name))
        rooms = (room for name in served for _, room in self._directory.campuses[name].hosts_for(demand))
        return any(map(demand.has_disk_in, rooms))

    def _jobs_at(self, user: UserName, place: int) -> int:
        """One place in the queue stands for all of an array's rest, or for many packed jobs."""
        number, task = split_place(place)
        if task != REST:
            return 1
        if (family := self._jobs.families.get(str(number))) is None:
            return self._jobs.portfolios[user].counts[JobState.QUEUED]
        return min(family.rest_count, family.submission.max_running or family.rest_count)

    def _one_of_each_lab(self, lines: Iterable[HostInfo]) -> Iterable[HostInfo]:
        """Of two labs that lend nothing now, which is enough for a job's copies."""
        firsts: dict[LabName, HostInfo] = {}
        for line in lines:
            if not self._directory.campuses[line.campus].lent_hosts[line.lab]:
                firsts.setdefault(line.lab, line)
        return islice(firsts.values(), 2)


def _hosts_for(wanted: _Wanted, sleepers: list[HostInfo]) -> Iterator[HostInfo]:
    """As few as have room for those jobs, from the front."""
    by_offer: defaultdict[tuple[Offer, CampusName], list[HostInfo]] = defaultdict(list)
    for line in reversed(sleepers):
        if line.offer:
            by_offer[line.offer, line.campus].append(line)
    turns = {line.name: turn for turn, line in enumerate(sleepers)}
    for (demand, platform, home), count in wanted.items():
        kinds = [
            (offer, campus, lines)
            for (offer, campus), lines in by_offer.items()
            if demand.met_by(offer) and not offer.lacks(platform) and allows(demand.campuses, campus)
        ]
        while count > 0 and (kinds := [kind for kind in kinds if kind[2]]):
            offer, _, lines = min(kinds, key=lambda kind: (kind[1] != home, turns[kind[2][-1].name]))
            total, needs = offer.total, demand.needs
            count -= max(1, min(offer.slots, total.cores // needs.cores, total.memory // needs.memory))
            yield lines.pop()


def _has_jobs(line: HostInfo) -> bool:
    return bool(line.offer and line.room and line.room.slots < line.offer.slots)
