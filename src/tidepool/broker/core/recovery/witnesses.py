"""Who was in touch with the leader, and so must be heard before its ledger is believed again (rule 15).

Whoever stayed in touch has the stamp of any later write. See journal/old-disks.md.
"""

from collections import Counter
from collections.abc import Collection, Iterable

from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.assignments import Assignments
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.schema import Attendance, Doubt, LedgerRows, Table
from tidepool.broker.core.settings import Clock
from tidepool.model.fleet import HostState
from tidepool.model.ids import CampusName
from tidepool.model.views import Role

TOLERANCE = 0.1  # of a count, so that hosts' coming and going seldom costs a write
FALL_SECONDS = 30.0  # a new leader or controller has not yet heard from hosts that are there


class Witnesses:
    def __init__(
        self,
        ledger: LedgerRows,
        outbox: Outbox,
        members: Members,
        directory: Directory,
        assignments: Assignments,
        clock: Clock,
    ) -> None:
        self._outbox = outbox
        self._members = members
        self._directory = directory
        self._assignments = assignments
        self._clock = clock
        self._recorded = dict(ledger.rows(Table.ATTENDANCE, Attendance))
        self._low_since: dict[CampusName, float] = {}

    @property
    def has_served(self) -> bool:
        return bool(self._recorded)

    def record(self, campuses: Iterable[CampusName]) -> None:
        """Of served campuses. An old ledger must not choose its own witnesses, so one in doubt notes none."""
        now = self._clock.now
        for campus in campuses if self._outbox.doubt == Doubt() else ():
            old = self._recorded.get(campus)
            before, hosts = old.hosts if old else 0, self._count(campus, in_touch=True)
            if hosts >= before * (1 - TOLERANCE):
                self._low_since.pop(campus, None)
                hosts = hosts if hosts > before * (1 + TOLERANCE) else before
            elif now < self._low_since.setdefault(campus, now) + FALL_SECONDS:
                hosts = before
            new = Attendance(self._assignments.appointments[campus].controller, hosts)
            if new != old:
                self._outbox.boundary()
                self._recorded[campus] = new
                self._outbox.put(Table.ATTENDANCE.key(campus), new)

    def missing_controllers(self, heard: Collection[str]) -> tuple[str, ...]:
        serving = {each.controller for each in self._recorded.values()}
        members = self._members.of_role(Role.SITE)
        return tuple(m.name for m in members if m.name in serving and not m.revoked and m.name not in heard)

    def missing_hosts(self, heard: Counter[CampusName], survivors: Collection[str]) -> int:
        """How many more would make a majority. A controller that kept running speaks for its hosts."""
        there = answered = 0
        for campus, recorded in self._recorded.items():
            hosts = min(recorded.hosts, self._count(campus, in_touch=False))
            there += hosts
            answered += hosts if recorded.controller in survivors else heard[campus]
        return max(0, there // 2 + 1 - answered) if there else 0

    def _count(self, campus: CampusName, *, in_touch: bool) -> int:
        """Its hosts that are in touch, or else all that are not revoked."""
        hosts = self._directory.campuses.get(campus)
        return sum(
            count
            for (_, state, _), count in (hosts.census.items() if hosts else ())
            if (state.in_touch if in_touch else state is not HostState.REVOKED)
        )
