"""One pass over every host and every started job, shared by all who watch the pool."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice

from msgspec.structs import replace

from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.jobs.history import Histories
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.placement.directory import Demand, Directory
from tidepool.broker.core.placement.placed import placed_jobs
from tidepool.broker.core.reports import Reports
from tidepool.broker.core.settings import Clock
from tidepool.model.fleet import HostState
from tidepool.model.ids import CampusName, HostName, JobId, LabName, UserName, submission_of
from tidepool.model.job import FINAL_STATES, JobRecord, JobState
from tidepool.model.overview import (
    BUSY_MARK,
    MARKS,
    ArrayRisk,
    Exposure,
    LabView,
    Overview,
    Protection,
    Risk,
    Share,
)
from tidepool.policy.fair_share import FairQueue

FRESH_SECONDS = 2.0  # so that the leader's work does not grow with the number of watchers
MUCH_WORK_SECONDS = 3600.0
MAX_RISKS = 6
MAX_SHARES = 12

_BY_LABS = (Protection.NO_LAB, Protection.ONE_LAB, Protection.TWO_LABS)
_RANK = {Protection.NO_LAB: 0, Protection.ONE_LAB: 1, Protection.UNSAVED: 2, Protection.TWO_LABS: 2}


@dataclass(frozen=True, slots=True)
class Survey:
    labs: tuple[LabView, ...]
    exposure: Exposure
    risks: tuple[Risk, ...]  # worst first
    arrays: dict[UserName, dict[JobId, ArrayRisk]]
    shares: tuple[Share, ...]  # most slots first


class Surveyor:
    def __init__(
        self,
        reports: Reports,
        jobs: Jobs,
        histories: Histories,
        queue: FairQueue[Demand],
        accounts: Accounts,
        directory: Directory,
        clock: Clock,
    ) -> None:
        self._reports = reports
        self._jobs = jobs
        self._histories = histories
        self._queue = queue
        self._accounts = accounts
        self._directory = directory
        self._clock = clock
        self._latest: Survey | None = None
        self._stale_at = 0.0

    def survey(self) -> Survey:
        """At most `FRESH_SECONDS` old."""
        if self._latest is None or self._clock.now >= self._stale_at:
            labs, in_touch = self._labs()
            self._latest = Survey(labs, *self._exposure(in_touch), self._shares())
            self._stale_at = self._clock.now + FRESH_SECONDS
        return self._latest

    def overview(self, user: UserName, *, for_admin: bool = False) -> Overview:
        survey, you = self.survey(), replace(self._reports.user(user), admin=for_admin)
        risks = [risk for risk in survey.risks if you.admin or risk.user == user]
        return Overview(
            at=self._clock.wall,
            you=you,
            pool=self._reports.pool(),
            labs=survey.labs,
            exposure=survey.exposure,
            risks=tuple(risks[:MAX_RISKS]),
            shares=tuple(islice((s for s in survey.shares if you.admin or s.user == user), MAX_SHARES)),
            active_users=len(survey.shares),
            active_shares=sum(share.shares for share in survey.shares),
            active_slots=sum(share.slots for share in survey.shares),
            more_risks=max(0, len(risks) - MAX_RISKS),
            arrays=survey.arrays.get(user, {}),
            absent_servers=self._reports.absent_controllers(),
        )

    def _labs(self) -> tuple[tuple[LabView, ...], dict[HostName, LabName]]:
        """Also gives the lab of each host that is in touch."""
        marks: defaultdict[tuple[CampusName, LabName], list[str]] = defaultdict(list)
        drained: defaultdict[LabName, list[int]] = defaultdict(list)
        in_touch: dict[HostName, LabName] = {}
        known = {
            (campus, state): (seen := self._reports.state_as_known(campus, state), seen.in_touch)
            for campus in self._directory.campuses
            for state in HostState
        }
        for name, line in sorted(self._directory.lines.items()):
            state, is_in_touch = known[line.campus, line.state]
            busy = (
                state is HostState.READY and line.offer and line.room and line.room.slots < line.offer.slots
            )
            if self._directory.is_drained(line):
                drained[line.lab].append(len(marks[line.campus, line.lab]))
            marks[line.campus, line.lab].append(BUSY_MARK if busy else MARKS[state])
            if is_in_touch:
                in_touch[name] = line.lab
        labs = (
            LabView(lab, campus, "".join(hosts), tuple(drained[lab]))
            for (campus, lab), hosts in sorted(marks.items())
        )
        return tuple(labs), in_touch

    def _exposure(
        self, in_touch: dict[HostName, LabName]
    ) -> tuple[Exposure, tuple[Risk, ...], dict[UserName, dict[JobId, ArrayRisk]]]:
        counts = dict.fromkeys(Protection, 0)
        risks: list[Risk] = []
        arrays = defaultdict[UserName, dict[JobId, ArrayRisk]](dict)
        total = most = 0.0
        for name, record in self._started():
            protection, seconds = _protection(record, in_touch), self._at_risk_seconds(record)
            counts[protection] += 1
            total, most = total + seconds, max(most, seconds)
            if protection is not Protection.TWO_LABS or seconds >= MUCH_WORK_SECONDS:
                risks.append(Risk(record.id, record.user, name, protection, seconds))
            if (array := submission_of(record.id)) != record.id:
                others = arrays[record.user].get(array, ArrayRisk())
                unsaved = others.unsaved + (protection is Protection.UNSAVED)
                arrays[record.user][array] = ArrayRisk(unsaved, others.at_risk_seconds + seconds)
        risks.sort(key=lambda risk: (_RANK[risk.protection], -risk.at_risk_seconds))
        return Exposure(counts, total, most), tuple(risks), arrays

    def _started(self) -> Iterator[tuple[str, JobRecord]]:
        """The name and the record of each job that has something to lose."""
        for family, record in placed_jobs(self._jobs):
            if (record.runner or record.saved) and record.state not in FINAL_STATES:
                yield family.submission.spec.name, record

    def _at_risk_seconds(self, record: JobRecord) -> float:
        runner, saved = record.runner, record.saved
        if runner is None or (saved and saved.end):
            return 0.0
        if saved and saved.checkpoint.epoch == runner.epoch:
            since = saved.captured_at
        else:
            starts = (each.started_at for each in self._histories.of(record.id) if each.epoch == runner.epoch)
            since = next(starts, self._clock.wall)
        return max(0.0, (record.lost_at or self._clock.wall) - since)

    def _shares(self) -> tuple[Share, ...]:
        queued = {user: each.counts[JobState.QUEUED] for user, each in self._jobs.portfolios.items()}
        shares = []
        for user, part in self._queue.fair_parts(
            [u for u in queued if queued[u] or self._queue.slots(u)]
        ).items():
            account = self._accounts.get(user)
            shares.append(
                Share(user, account.shares, self._queue.slots(user), queued[user], account.group, part)
            )
        return tuple(sorted(shares, key=lambda share: (-share.slots, -share.queued, share.user)))


def _protection(record: JobRecord, in_touch: dict[HostName, LabName]) -> Protection:
    if record.saved is None:
        return Protection.UNSAVED
    return _BY_LABS[min(2, len({in_touch[host] for host in record.holders if host in in_touch}))]
