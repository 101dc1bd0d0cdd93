"""Holds jobs while a host that is off may have a later save than a recovered ledger knows of (P2).

Once a job has committed anew, a later save from before the recovery can no longer be taken back.
Where a controller's list is lost too, only hosts' notes say which jobs have ended, so none may be missing.
"""

from collections.abc import Iterable

from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.jobs.control import Control
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.recovery.lost_saves import LostSaves
from tidepool.broker.core.schema import ONLY, LedgerRows, Review, Sweep, Table
from tidepool.model.ids import CampusName, HostName
from tidepool.model.job import JobState
from tidepool.model.views import Role

MAY_HAVE_SAVED = (
    "the pool went back to an earlier ledger, and a host that has been off since may have a later save of "
    "this job. It goes on once every host has connected. To go on without that save, run `tidepool release`."
)
MAY_HAVE_JOINED = (
    "the pool went back to a ledger of an earlier release, and a host that has joined since may have a later "
    "save of this job. Run `tidepool release` once every host is on."
)


class UnheardHosts:
    def __init__(
        self, ledger: LedgerRows, outbox: Outbox, members: Members, control: Control, lost_saves: LostSaves
    ) -> None:
        self._outbox = outbox
        self._members = members
        self._control = control
        self._lost_saves = lost_saves
        self._names = set(ledger.raw(Table.UNHEARD))
        rows = ledger.rows(Table.UNHEARD, object)
        self._notes_needed = {name: since for name, since in rows if type(since) is int}
        self.are_joins_logged = bool(ledger.raw(Table.JOINS))  # so every broker is of 0.5.1 or later
        if ledger.is_empty:
            self.note_logging(by_all=True)

    def note_logging(self, *, by_all: bool) -> None:
        """Whether every broker logs joins. A ledger that may have lost some keeps what was true of it."""
        outbox = self._outbox
        if by_all == self.are_joins_logged or outbox.halt or outbox.doubt.explain():
            return
        self.are_joins_logged = by_all
        if by_all:
            outbox.put(Table.JOINS.key(ONLY), True)
        else:
            outbox.delete(Table.JOINS.key(ONLY))

    def hold_jobs(self, review: Review) -> None:
        """Every job, as even one that was queued may have run on any campus since."""
        if not self.are_joins_logged:  # so no roll of hosts is known to be whole
            self._control.sweep_all(Sweep(JobState.HELD, reason=MAY_HAVE_JOINED))
            return
        for host in self._members.of_role(Role.HOST):
            if not host.revoked:
                self._outbox.boundary()
                self._names.add(host.name)
                if not (review.has_old_ledger or host.campus in review.listed):
                    self._notes_needed.setdefault(host.name, review.sequence or 0)
                self._outbox.put(Table.UNHEARD.key(host.name), self._notes_needed.get(host.name, True))
        if self._names:
            self._control.sweep_all(Sweep(JobState.HELD, reason=MAY_HAVE_SAVED, is_provisional=True))

    def hear_notes(self, campus: CampusName, name: HostName, since: int) -> None:
        if 0 < since <= self._notes_needed.get(name, 0) and self._campus_of(name) == campus:
            del self._notes_needed[name]
            self._outbox.boundary()
            self._outbox.put(Table.UNHEARD.key(name), True)

    def _campus_of(self, name: HostName) -> CampusName:
        return host.campus if (host := self._members.get(name)) else ""

    def hear(self, hosts: Iterable[HostName]) -> None:
        """The jobs are released first, so that the next leader repeats what this one did not finish."""
        heard = self._names.intersection(hosts)
        for name in sorted(heard):
            if self._notes_needed.pop(name, None) is not None:
                self._lost_saves.hold_unwitnessed(self._campus_of(name))
        if heard and heard == self._names:
            self._control.sweep_all(Sweep(JobState.QUEUED, is_provisional=True))
        for name in sorted(heard):
            self._outbox.boundary()
            self._names.remove(name)
            self._outbox.delete(Table.UNHEARD.key(name))

    def tick(self) -> None:
        if all(host and host.revoked for host in map(self._members.get, self._names)):
            self.hear(self._names)
