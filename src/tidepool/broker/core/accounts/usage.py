"""Adds up, by month, the time that users' jobs ran and the time that labs lent.

It keeps count of what runs and what is lent, and once a second charges those counts, with a
correction for each job that began or ended in that second. So its cost follows the
number of labs and users, not of hosts or jobs. The totals are stored once a minute. In between, one
record, the tab, holds what has been added, so that a new leader carries on from there.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import UTC, datetime
from operator import add
from typing import NamedTuple, TypeAlias

from tidepool.broker.core.accounts.arrears import Arrears
from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Directory, tally
from tidepool.broker.core.placement.placed import placed_jobs
from tidepool.broker.core.schema import ONLY, Account, LedgerRows, Table
from tidepool.broker.core.settings import Clock
from tidepool.model.ids import CampusName, HostName, JobId, LabName, UserName
from tidepool.model.job import JobRecord, JobState
from tidepool.model.upkeep import CampusUsage, GroupUsage, LabUsage, Usage, UserUsage

CHARGE_SECONDS = 1.0
LONGEST_CHARGE_SECONDS = 5.0  # a leader that was paused does not know what ran meanwhile
STORE_SECONDS = 60.0
IDLE_TAB_SECONDS = 5.0  # between writes of the tab while no job runs
FRESH_SECONDS = 2.0  # of a report, so that watchers cannot cause more writes than this allows

SLASH = "\x1f"  # in a group's name, as a key's parts are joined by the real one
USER, GROUP, LAB = "user", "group", "lab"
KWH = "kwh-"  # before a kind. These rows stand apart, as a broker of 0.5.1 knows the others' length.
JOULES_A_KWH = 3.6e6
Totals: TypeAlias = dict[tuple[str, ...], list[float]]  # by month, kind, name and the campus


_Tab: TypeAlias = list[tuple[tuple[str, ...], list[float]]]


class _Load(NamedTuple):
    user: UserName
    campus: CampusName
    lab: LabName
    cores: int


class Meter:
    def __init__(
        self,
        ledger: LedgerRows,
        outbox: Outbox,
        accounts: Accounts,
        members: Members,
        jobs: Jobs,
        directory: Directory,
        clock: Clock,
    ) -> None:
        self._outbox = outbox
        self._accounts = accounts
        self._members = members
        self._jobs = jobs
        self._directory = directory
        self._clock = clock
        rows = ledger.rows(Table.USAGE, list[float])
        self._stored: Totals = {tuple(name.split("/")): seconds for name, seconds in rows}
        self._unstored: Totals = dict(ledger.row(Table.TAB, ONLY, _Tab) or ())
        self._charged_at = self._stored_at = self._tab_at = clock.now
        self._has_inherited = bool(self._unstored)
        self._running: dict[JobId, tuple[HostName, _Load]] = {}
        self._on_host: defaultdict[HostName, Counter[_Load]] = defaultdict(Counter)
        self._user_jobs: Counter[tuple[UserName, CampusName]] = Counter()
        self._user_cores: Counter[tuple[UserName, CampusName]] = Counter()
        self._lab_jobs: Counter[LabName] = Counter()
        self._busy_hosts: Counter[LabName] = Counter()
        self._busy_corrections: defaultdict[LabName, float] = defaultdict(float)
        self._loads: Counter[_Load] = Counter()
        self._corrections: defaultdict[_Load, float] = defaultdict(float)  # seconds, at the next charge
        self._arrears = Arrears()
        self._latest: dict[JobId, _Load] = {}  # of its runner or top trial
        for _, record in placed_jobs(jobs):
            self._follow(record.id, record)

    def follow(self, changed: Iterable[JobId]) -> None:
        for job in sorted(changed):
            number, dot, task = job.partition(".")
            family = self._jobs.families.get(number)
            if task != "*" and not (family and family.progress and not dot):  # which stand for arrays
                record = family.records.get(int(task or 0)) if family else None
                self._follow(job, record if isinstance(record, JobRecord) else None)

    def tick(self) -> None:
        if self._clock.now >= self._charged_at + CHARGE_SECONDS:
            self._charge()
            if self._unstored and (self._running or self._clock.now >= self._tab_at + IDLE_TAB_SECONDS):
                self._outbox.boundary()
                self._outbox.put(Table.TAB.key(ONLY), list(self._unstored.items()))
                self._tab_at = self._clock.now
        if self._clock.now >= self._stored_at + STORE_SECONDS:
            self._store()

    def report(self, asker: Account, first: str | None, last: str | None) -> Usage:
        """Of those months and the ones between. It shows only what is stored."""
        if self._has_inherited or self._clock.now >= self._stored_at + FRESH_SECONDS:
            self._store()
        sums: Totals = {}
        for (month, kind, name, campus), seconds in self._stored.items():
            if kind.startswith(KWH):
                continue
            energy = self._stored.get((month, KWH + kind, name, campus), [0.0])
            name = name.replace(SLASH, "/")
            is_shown = kind == LAB or asker.admin or name == (asker.group if kind == GROUP else asker.name)
            if is_shown and (first or month) <= month <= (last or month):
                _add(sums, (kind, name, campus), seconds + energy)
        rows = sorted(sums.items())
        labs = tuple(
            LabUsage(name, campus, *seconds) for (kind, name, campus), seconds in rows if kind == LAB
        )
        users = [UserUsage(name, campus, *seconds) for (kind, name, campus), seconds in rows if kind == USER]
        groups = [GroupUsage(name, campus, *each) for (kind, name, campus), each in rows if kind == GROUP]
        groups += _in_no_group(users, groups) if asker.admin else ()
        months = tuple(sorted({key[0] for key in self._stored}))
        return Usage(months, tuple(users), _by_campus(labs), labs, tuple(groups))

    def _follow(self, job: JobId, record: JobRecord | None) -> None:
        old = self._running.get(job)
        if not (record and record.runner and record.state in (JobState.RUNNING, JobState.FINISHING)):
            if old:
                self._count(*self._running.pop(job), -1)
        elif not (old and old[0] == record.runner.host and old[1].cores == record.needs.cores):
            if old:
                self._count(*old, -1)
            self._running[job] = record.runner.host, self._load_of(record, record.runner.host)
            self._count(*self._running[job], +1)
        self._make_up(job, record)

    def _load_of(self, record: JobRecord, name: HostName) -> _Load:
        host = self._directory.lines[name]
        return _Load(record.user, host.campus, host.lab, record.needs.cores)

    def _make_up(self, job: JobId, record: JobRecord | None) -> None:
        """Only to its user. A lab's use stays comparable with the time that it was seen to lend."""
        load, running = self._latest.pop(job, None), self._running.get(job)
        if running:
            load = self._latest[job] = running[1]
        elif record and (top := record.trial or record.runner):
            load = self._latest[job] = self._load_of(record, top.host)
        campus = running[1].campus if running else None
        owed = self._arrears.settle(job, record, campus, self._clock, self._uncharged())
        if owed and load:
            self._charge_user(month_of(self._clock.wall), load.user, load.campus, [owed, load.cores * owed])

    def _count(self, host: HostName, load: _Load, change: int) -> None:
        was_busy = bool(self._on_host[host])
        tally(self._on_host[host], load, change)
        more_busy = bool(self._on_host[host]) - was_busy
        tally(self._busy_hosts, load.lab, more_busy)
        self._busy_corrections[load.lab] -= more_busy * self._uncharged()
        tally(self._loads, load, change)
        tally(self._user_jobs, (load.user, load.campus), change)
        tally(self._user_cores, (load.user, load.campus), change * load.cores)
        tally(self._lab_jobs, load.lab, change)
        self._corrections[load] -= change * self._uncharged()

    def _uncharged(self) -> float:
        return min(self._clock.now - self._charged_at, LONGEST_CHARGE_SECONDS)

    def _charge(self) -> None:
        """Nothing is known of a campus that no controller serves, so its work is charged once it is kept."""
        seconds = self._uncharged()
        self._charged_at = self._clock.now
        month = month_of(self._clock.wall)
        for (user, campus), jobs in self._user_jobs.items():
            if campus in self._outbox.routes:
                cores = self._user_cores[user, campus]
                self._charge_user(month, user, campus, [jobs * seconds, cores * seconds])
        for campus in self._outbox.routes:
            self._arrears.charged(campus, seconds)
            hosts = self._directory.campuses[campus]
            for lab in sorted(hosts.labs):
                counts = hosts.lent_hosts[lab], hosts.lent_slots[lab], self._lab_jobs[lab]
                if any(counts):
                    _add(self._unstored, (month, LAB, lab, campus), [count * seconds for count in counts])
        for host, share in self._directory.core_shares.items():  # a job pays only for the cores that it gets
            for load, jobs in self._on_host[host].items():
                self._corrections[load] -= (1 - share) * jobs * seconds
        for (user, campus, lab, cores), more in self._corrections.items():
            if more and campus in self._outbox.routes:
                self._charge_user(month, user, campus, [more, cores * more])
                _add(self._unstored, (month, LAB, lab, campus), [0.0, 0.0, more])
        self._charge_energy(month, seconds)
        self._corrections.clear()
        self._busy_corrections.clear()

    def _charge_energy(self, month: str, seconds: float) -> None:
        """What a lab's busy hosts draw is divided among its jobs by their cores."""
        plans = (plan for plan in self._members.plans() if plan.name in self._outbox.routes)
        watts = {lab.name: lab.watts for plan in plans for lab in plan.labs if lab.watts}
        core_seconds = {
            load: load.cores * (self._loads[load] * seconds + self._corrections.get(load, 0.0))
            for load in (*self._loads, *self._corrections)
            if load.lab in watts
        }
        of_lab: defaultdict[LabName, float] = defaultdict(float)
        for load, own in core_seconds.items():
            of_lab[load.lab] += max(own, 0.0)
        for (user, campus, lab, _), own in core_seconds.items():
            if own <= 0:
                continue
            busy_seconds = self._busy_hosts[lab] * seconds + self._busy_corrections[lab]
            energy = watts[lab] * busy_seconds / JOULES_A_KWH * own / of_lab[lab]
            _add(self._unstored, (month, KWH + LAB, lab, campus), [energy])
            self._charge_user(month, user, campus, [energy], KWH)

    def _charge_user(
        self, month: str, user: UserName, campus: CampusName, amounts: list[float], prefix: str = ""
    ) -> None:
        _add(self._unstored, (month, prefix + USER, user, campus), amounts)
        if group := self._accounts.get(user).group:
            _add(self._unstored, (month, prefix + GROUP, group.replace("/", SLASH), campus), amounts)

    def _store(self) -> None:
        """In one batch with the tab's removal, or a new leader would count something twice."""
        if self._unstored:
            self._outbox.cut()
            self._outbox.delete(Table.TAB.key(ONLY))
        for key, seconds in self._unstored.items():
            _add(self._stored, key, seconds)
            self._outbox.put(Table.USAGE.key("/".join(key)), self._stored[key])
        self._unstored, self._stored_at, self._has_inherited = {}, self._clock.now, False


def month_of(wall: float) -> str:
    return f"{datetime.fromtimestamp(wall, UTC):%Y-%m}"


def _add(totals: Totals, key: tuple[str, ...], seconds: list[float]) -> None:
    before = totals.get(key)
    totals[key] = list(map(add, before, seconds)) if before else seconds


def _in_no_group(users: list[UserUsage], groups: list[GroupUsage]) -> list[GroupUsage]:
    """As what is left, so that the two tables add up to the same, also for months that knew no groups."""
    sums: Totals = {}
    for sign, rows in ((1, users), (-1, groups)):
        for row in rows:
            _add(sums, (row.campus,), [sign * row.slot_seconds, sign * row.core_seconds, sign * row.kwh])
    return [
        GroupUsage("", campus, *seconds) for (campus,), seconds in sorted(sums.items()) if seconds[0] > 0.01
    ]


def _by_campus(labs: Iterable[LabUsage]) -> tuple[CampusUsage, ...]:
    sums: Totals = {}
    for lab in labs:
        _add(sums, (lab.campus,), [lab.lent_slot_seconds, lab.used_slot_seconds, lab.kwh])
    return tuple(CampusUsage(campus, *seconds) for (campus,), seconds in sorted(sums.items()))
