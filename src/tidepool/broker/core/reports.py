"""Everything that clients read. A page looks at a bounded number of jobs, so a short one may not be last."""

import bisect
import heapq
import re
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.accounts.storage import Storage
from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.history import Histories
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.jobs.status import Viewer, source_of
from tidepool.broker.core.jobs.waits import Waits
from tidepool.broker.core.placement.assignments import Assignments
from tidepool.broker.core.placement.directory import CampusHosts, Demand, Directory
from tidepool.broker.core.placement.dispatch import Dispatcher, Intake
from tidepool.broker.core.settings import Clock, Settings
from tidepool.model import limits
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import CampusPlan, HostInfo, HostState
from tidepool.model.ids import (
    JOB_ID_PATTERN,
    CampusName,
    HostName,
    JobId,
    LabName,
    UserName,
    submission_of,
    task_of,
)
from tidepool.model.job import JobRecord, JobState
from tidepool.model.reasons import HostReason, host_reason
from tidepool.model.spec import JobSpec
from tidepool.model.views import (
    CampusView,
    History,
    HistoryPage,
    HostPage,
    JobPage,
    JobView,
    PoolView,
    Role,
    UserView,
)
from tidepool.policy.fair_share import FairQueue

T = TypeVar("T")

MAX_EXAMINED_PER_PAGE = 20_000


class Reports:
    def __init__(
        self,
        jobs: Jobs,
        histories: Histories,
        queue: FairQueue[Demand],
        accounts: Accounts,
        members: Members,
        directory: Directory,
        storage: Storage,
        dispatcher: Dispatcher,
        assignments: Assignments,
        doubt: Callable[[], str],
        clock: Clock,
        settings: Settings,
    ) -> None:
        self._jobs = jobs
        self._histories = histories
        self._queue = queue
        self._accounts = accounts
        self._members = members
        self._directory = directory
        self._storage = storage
        self._dispatcher = dispatcher
        self._assignments = assignments
        self._doubt = doubt
        self._settings = settings
        waits = Waits(directory, dispatcher, queue)
        self._viewer = partial(Viewer, histories, directory, dispatcher, waits, clock)

    def status(self, user: UserName, job: JobId) -> JobView:
        family, record = self._jobs.owned(user, job)
        view = self._viewer().job(family, record) if record else self._viewer().array(family)
        if not family.submission.reruns:
            return view
        _, dot, task = job.partition(".")
        named = (f"{number}{dot}{task}" for number in family.submission.reruns)
        reruns = tuple(each for each in named if self._jobs.find(each) or each in self._jobs.families)
        return replace(view, reruns=reruns)

    def spec(self, user: UserName, job: JobId) -> JobSpec:
        return self._jobs.owned(user, job)[0].submission.spec

    def history(self, user: UserName, job: JobId) -> History:
        family, record = self._jobs.owned_job(user, job)
        return History(job, family.submission.at, self._histories.shown(record), source_of(family, job))

    def jobs(
        self, user: UserName, *, state: JobState | None = None, after: JobId | None = None, limit: int = 100
    ) -> JobPage:
        """Newest first, with each array as one line. An array matches a state that any of its jobs is in."""
        _check_page(after, limit)
        numbers, viewer = self._jobs.portfolios[user].numbers, self._viewer()
        end = len(numbers) if after is None else bisect.bisect_left(numbers, int(submission_of(after)))

        def view(position: int) -> JobView | None:
            if state and not self._jobs.has_any(numbers[position], state):
                return None
            family = self._jobs.numbered(numbers[position])
            record = None if family.is_array else self._jobs.record(family, 0)
            return viewer.job(family, record) if record else viewer.array(family)

        if state and not self._jobs.portfolios[user].counts[state]:
            return JobPage(())
        return JobPage(*_page(range(end - 1, -1, -1), limit, view, lambda position: str(numbers[position])))

    def tasks(
        self,
        user: UserName,
        array: JobId,
        *,
        state: JobState | None = None,
        after: JobId | None = None,
        limit: int = 100,
        started: bool = False,
    ) -> JobPage:
        """An array's jobs in order, or just the job if it is not an array."""
        return JobPage(*self._page_of_tasks(user, array, state, after, limit, self._viewer().job, started))

    def recorded_tasks(self, user: UserName, array: JobId) -> Iterator[JobRecord]:
        """Without the rest, which may be millions and have never started."""
        family, _ = self._jobs.owned(user, array)
        return filter(None, (self._jobs.record(family, task) for task in sorted(family.records)))

    def histories(
        self, user: UserName, array: JobId, *, state: JobState | None, after: JobId | None, limit: int
    ) -> HistoryPage:
        """As `tasks`, for those that have started."""

        def history(family: Family, record: JobRecord) -> History | None:
            instances = self._histories.shown(record)
            source = source_of(family, record.id)
            return History(record.id, family.submission.at, instances, source) if instances else None

        return HistoryPage(*self._page_of_tasks(user, array, state, after, limit, history, started=True))

    def _page_of_tasks(
        self,
        user: UserName,
        array: JobId,
        state: JobState | None,
        after: JobId | None,
        limit: int,
        show: Callable[[Family, JobRecord], T | None],
        started: bool,
    ) -> tuple[tuple[T, ...], JobId | None]:
        _check_page(after, limit)
        family, only = self._jobs.owned(user, array)
        tasks = [task_of(only.id)] if only else family.tasks
        may_lack_ends = family.submission.may_lack_ends  # then any may have started, in writes that were lost
        if started and not (only or may_lack_ends) and family.rest_count > len(family.records):
            tasks = sorted(family.records)
        start = 0 if after is None else bisect.bisect_right(tasks, task_of(after))

        def view(position: int) -> T | None:
            if state and family.state_of(tasks[position]) is not state:
                return None
            record = self._jobs.record(family, tasks[position])
            if record and (not started or may_lack_ends or record.epoch or record.saved or record.gaps):
                return show(family, record)
            return None

        if state and state not in family.counts:
            return (), None
        return _page(range(start, len(tasks)), limit, view, lambda position: family.job_id(tasks[position]))

    def disks(self) -> tuple[Counter[CampusName], Counter[CampusName], Counter[CampusName]]:
        """For each campus: its damaged hosts, and the bytes written in a day by all and by the busiest."""
        damaged, written, most = Counter[CampusName](), Counter[CampusName](), Counter[CampusName]()
        for line in self._directory.lines.values():
            damaged[line.campus] += line.damaged > 0
            written[line.campus] += line.written
            most[line.campus] = max(most[line.campus], line.written)
        return damaged, written, most

    def host_lines(self) -> list[HostInfo]:
        return list(self._directory.lines.values())

    def hosts(
        self,
        *,
        campus: CampusName | None = None,
        lab: LabName | None = None,
        after: HostName | None = None,
        limit: int = limits.MAX_PAGE,
        for_admin: bool = False,
    ) -> HostPage:
        limits.check_range("limit", limit, 1, limits.MAX_PAGE)
        lines = self._directory.lines
        wanted = (
            name
            for name, line in lines.items()
            if name > (after or "") and campus in (None, line.campus) and lab in (None, line.lab)
        )
        names = heapq.nsmallest(limit + 1, wanted)
        hosts = tuple(self._as_known(lines[name], for_admin) for name in names[:limit])
        return HostPage(hosts, hosts[-1].name if len(names) > limit else None)

    def pool(self) -> PoolView:
        return PoolView(
            tuple(map(self._campus, self._assignments.plans())),
            _nonzero(self._jobs.counts),
            self._settings.max_queued,
            self._queue.users_waiting,
            self._members.brokers(),
            self._assignments.addresses(),
            self._doubt(),
            self._members.inside_brokers(),
            self._settings.version,
        )

    def absent_controllers(self) -> tuple[str, ...]:
        members, connected = self._members.of_role(Role.SITE), self._assignments.connected
        return tuple(each.name for each in members if not each.revoked and each.name not in connected)

    def user(self, name: UserName) -> UserView:
        account = self._accounts.get(name)
        return UserView(
            name,
            account.admin,
            account.shares,
            account.quota,
            self._storage.used(name),
            self._accounts.count_tokens(name),
            _nonzero(self._jobs.portfolios[name].counts),
            account.group,
            account.mail,
        )

    def users(self) -> tuple[UserView, ...]:
        return tuple(map(self.user, self._accounts.names()))

    def _as_known(self, line: HostInfo, for_admin: bool) -> HostInfo:
        code = host_reason(line.reason_code, line.reason)
        if code == HostReason.FAILED_A_START and not for_admin:  # the error may name anyone's files
            line = replace(line, reason=f"{HostReason.FAILED_A_START.words}. An administrator can see why.")
        if line.damage and not for_admin:
            line = replace(line, damage=re.sub(r"job [0-9.]+", "a job", line.damage))
        state = self.state_as_known(line.campus, line.state)
        if state is line.state:
            return line
        return replace(line, state=state, reason=f"no site controller serves {line.campus}")

    def state_as_known(self, campus: CampusName, state: HostState) -> HostState:
        return self._dispatcher.state_as_known(campus, state)

    def _drained_free_slots(self, plan: CampusPlan) -> int:
        lines = self._directory.lines.values() if plan.drained else ()
        ready = (line for line in lines if line.campus == plan.name and line.state is HostState.READY)
        return sum(
            max(0, line.room.slots)
            for line in ready
            if line.room and line.offer and self._directory.is_drained(line)
        )

    def _campus(self, plan: CampusPlan) -> CampusView:
        hosts = self._directory.campuses.get(plan.name) or CampusHosts()
        appointment = self._assignments.appointments.get(plan.name)
        served = plan.name in self._dispatcher.intakes
        intake = self._dispatcher.intakes.get(plan.name) or Intake()
        states: Counter[str] = Counter()
        for (_, state, _), count in hosts.census.items():
            states[self.state_as_known(plan.name, state).value] += count
        return CampusView(
            name=plan.name,
            plan=plan,
            controller=appointment.controller if appointment and served else None,
            generation=appointment.generation if appointment else 0,
            labs=tuple(sorted(hosts.labs)),
            hosts=dict(sorted(states.items())),
            slots=hosts.slots - self._drained_free_slots(plan) if served else 0,
            busy_slots=hosts.slots - hosts.free_slots if served else 0,
            openings=intake.openings,
            jobs=len(self._jobs.on_campus[plan.name]),
            waiting_restores=intake.load.waiting_restores,
            link_use=dict(intake.load.link_use),
            network=intake.load.network,
        )


def _check_page(after: JobId | None, limit: int) -> None:
    limits.check_range("limit", limit, 1, limits.MAX_PAGE)
    if after is not None and not re.match(JOB_ID_PATTERN, after):
        raise TidepoolError(Code.INVALID, "after must be the `next` of the page before.")


def _page(
    positions: range, limit: int, view: Callable[[int], T | None], name: Callable[[int], JobId]
) -> tuple[tuple[T, ...], JobId | None]:
    """What was found, and where the next page starts."""
    views: list[T] = []
    for examined, position in enumerate(positions, start=1):
        if found := view(position):
            views.append(found)
        if (len(views) == limit or examined == MAX_EXAMINED_PER_PAGE) and examined < len(positions):
            return tuple(views), name(position)
    return tuple(views), None


def _nonzero(counts: Mapping[JobState, int]) -> dict[JobState, int]:
    return {state: counts[state] for state in JobState if counts.get(state)}
