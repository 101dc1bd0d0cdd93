"""Puts the broker's state machine together from the ledger."""

from collections.abc import Callable, Iterable
from functools import partial

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.accounts.backup_key import BackupKey
from tidepool.broker.core.accounts.datasets import Datasets
from tidepool.broker.core.accounts.groups import Groups
from tidepool.broker.core.accounts.key_changes import KeyChanges
from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.accounts.origins import AllowedOrigins
from tidepool.broker.core.accounts.replacements import Replacements
from tidepool.broker.core.accounts.sign_ins import SignIns
from tidepool.broker.core.accounts.storage import Storage
from tidepool.broker.core.accounts.tokens import Tokens
from tidepool.broker.core.accounts.usage import Meter, month_of
from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.callers import Callers
from tidepool.broker.core.jobs.admission import Admission
from tidepool.broker.core.jobs.changes import Changes
from tidepool.broker.core.jobs.control import Control
from tidepool.broker.core.jobs.dependencies import Dependencies
from tidepool.broker.core.jobs.editing import Editor
from tidepool.broker.core.jobs.exports import Exports
from tidepool.broker.core.jobs.history import Histories
from tidepool.broker.core.jobs.notices import Notices
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.old_brokers import OldBrokers
from tidepool.broker.core.outbox import Batch, Outbox
from tidepool.broker.core.placement.assignments import Assignments
from tidepool.broker.core.placement.directory import Demand, Directory
from tidepool.broker.core.placement.dispatch import Dispatcher
from tidepool.broker.core.placement.drains import Drainer
from tidepool.broker.core.placement.survey import Surveyor
from tidepool.broker.core.placement.uplinks import UplinkDivider
from tidepool.broker.core.placement.waking import Waker
from tidepool.broker.core.recovery.labels import Labels
from tidepool.broker.core.recovery.lost_files import LostFiles
from tidepool.broker.core.recovery.lost_saves import LostSaves
from tidepool.broker.core.recovery.trust import LedgerTrust
from tidepool.broker.core.recovery.unheard_hosts import UnheardHosts
from tidepool.broker.core.recovery.witnesses import Witnesses
from tidepool.broker.core.reports import Reports
from tidepool.broker.core.schema import LedgerRows, Table
from tidepool.broker.core.settings import Clock, Settings
from tidepool.broker.core.sites import Sites
from tidepool.broker.signer import Signer
from tidepool.model.job import Stamp
from tidepool.model.views import Role
from tidepool.policy.fair_share import FairQueue

_COMMITTING = "committing"
_STILL_TABLES = frozenset({Table.INPUTS, Table.MEMBER, Table.OFFER, Table.CARDS})
_JOBS_TABLES = frozenset({Table.SUBMISSION, Table.JOB, Table.HISTORY, Table.VOLUME})


class BrokerCore:
    """The leader's memory. Its parts change it at once, and raise `TidepoolError` having changed nothing.

    The shell calls `set_time` before each call and `tick` several times a second. It commits the batches from
    `drain` in order, and sends messages and answers only once theirs is durable. If a write may have been
    lost, it throws the whole core away. `term` is random, and never given to two cores.
    """

    def __init__(
        self,
        pairs: Iterable[tuple[str, bytes]],
        term: str,
        signer: Signer,
        settings: Settings | None = None,
        *,
        now: float,
        wall: float,
    ) -> None:
        settings = settings or Settings()
        signer = self.signer = signer.copy()  # which learns from this ledger when a former key ended
        ledger = LedgerRows(pairs)
        queue: FairQueue[Demand] = FairQueue()
        clock = self._clock = Clock(now, wall)
        outbox = self._outbox = Outbox(ledger, term, signer, clock)
        audit = self.audit = Audit(ledger, outbox, clock)
        tokens = self.tokens = Tokens(ledger, outbox, audit, clock)
        groups = self.groups = Groups(ledger, outbox, audit, queue.set_group_shares)
        accounts = self.accounts = Accounts(
            ledger,
            outbox,
            audit,
            tokens,
            groups,
            signer,
            settings.default_quota,
            queue.set_shares,
        )
        self.backup_key = BackupKey(ledger, outbox, audit)
        self.callers = Callers(ledger, outbox, clock)
        members = self.members = Members(ledger, outbox, audit, tokens)
        self._key_changes = KeyChanges(ledger, outbox, audit, accounts, members, signer)
        directory = Directory(ledger, outbox, members.of_role(Role.HOST), members.drained)
        histories = Histories(ledger, outbox, directory, clock)
        jobs = self._jobs = Jobs(ledger, outbox, queue, histories, settings.volume_jobs)
        self.long_changes = jobs.long_changes
        storage = Storage(ledger, outbox, jobs, accounts, directory, clock, settings.inputs_pin_seconds)
        exports = self.exports = Exports(ledger, outbox, jobs, storage, clock)
        dispatcher = self._dispatcher = Dispatcher(outbox, jobs, queue, directory, clock, settings)
        assignments = Assignments(
            ledger, outbox, members, directory, jobs, dispatcher, clock, settings, signer
        )
        changes = Changes(outbox, jobs, histories, directory, storage, exports, dispatcher, signer, clock)
        self._assignments = assignments
        self.storage = storage
        dependencies = self.dependencies = Dependencies(outbox, jobs)
        old_brokers = self.old_brokers = OldBrokers(ledger, outbox, members)
        notices = self.notices = Notices(ledger, outbox, audit, accounts, jobs, clock)
        self.origins = AllowedOrigins(ledger, outbox, audit)
        self.datasets = Datasets(ledger, outbox, audit, accounts, groups, directory, storage, clock)
        self.sign_ins = SignIns(ledger, outbox, audit, accounts, groups, self.datasets, signer, clock)
        self.admission = Admission(
            outbox,
            jobs,
            accounts,
            directory,
            storage,
            self.datasets,
            exports,
            dependencies,
            notices,
            old_brokers,
            clock,
            settings,
        )
        self.control = Control(
            outbox, jobs, histories, directory, storage, exports, dependencies, assignments
        )
        self.editor = Editor(outbox, jobs, histories, directory, old_brokers)
        witnesses = Witnesses(ledger, outbox, members, directory, assignments, clock)
        lost_saves = self.lost_saves = LostSaves(outbox, jobs, histories, directory, signer)
        unheard = self.unheard = UnheardHosts(ledger, outbox, members, self.control, lost_saves)
        self.merged = frozenset(ledger.raw(Table.MERGED))
        trust = self.trust = LedgerTrust(
            outbox,
            tokens,
            accounts,
            members,
            self.datasets,
            self.control,
            witnesses,
            unheard,
            lost_saves,
            signer,
            clock,
        )
        self.labels = Labels(jobs, lost_saves, exports)
        self.lost_files = LostFiles(outbox, jobs)
        self.sites = Sites(
            outbox,
            members,
            directory,
            jobs,
            storage,
            dispatcher,
            assignments,
            changes,
            lost_saves,
            trust,
            clock,
        )
        self.reports = Reports(
            jobs,
            histories,
            queue,
            accounts,
            members,
            directory,
            storage,
            dispatcher,
            assignments,
            trust.explain,
            clock,
            settings,
        )
        self.surveyor = Surveyor(self.reports, jobs, histories, queue, accounts, directory, clock)
        self.replacements = Replacements(outbox, members, directory, assignments, clock)
        self.drainer = Drainer(members, directory, jobs, dispatcher)
        self.uplinks = UplinkDivider(members, assignments, dispatcher, clock)
        self._waker = Waker(outbox, members, directory, jobs, queue, clock)
        self.meter = Meter(ledger, outbox, accounts, members, jobs, directory, clock)
        self.file_is_unused: Callable[[str, int], bool] = lambda name, sequence: False  # the shell knows
        self.is_resting: Callable[[str], bool] = lambda chore: False  # likewise
        self.chore = _COMMITTING  # to blame for an error of `tick` or `drain`
        if not self.halted:
            self._key_changes.follow()
            self.control.resume_sweeps()
            self.editor.resume_edits()
            trust.repeat_owed(ledger)

    @property
    def halted(self) -> str | None:
        """Why the broker must answer nothing until `recover` has been run (rule 15)."""
        return self._outbox.halt.message if self._outbox.halt else None

    @property
    def era(self) -> int:
        """Changes with each recovery, which may take back what was shown before it."""
        return self._outbox.floors.sequence + self._outbox.floors.skip

    @property
    def may_be_rehearsal(self) -> bool:
        """Then clients get no stamps, and keep those of the live pool."""
        return self._outbox.has_recovered and not self._assignments.has_had_a_controller()

    def is_dormant(self, key: str) -> bool:
        """Whether that record of the ledger is likely to stay as it is for weeks."""
        table, _, name = key.partition("/")
        if table == Table.AUDIT:
            return self.audit.is_finished(name)
        if table == Table.USAGE:
            return name[:7] < month_of(self._clock.wall)
        return table in _STILL_TABLES or (table in _JOBS_TABLES and self._jobs.is_over(name))

    def has_let_go_of_file(self, name: str) -> bool:
        """Of a cold file. A ledger in doubt may be an old one, that knows nothing of it."""
        return not self.trust.explain() and self.file_is_unused(name, self.stamp().sequence)

    def note_disk(self, size: int, free: int) -> None:
        """Of the disk that this broker's ledger is on, in bytes."""
        self._jobs.footprint.measure(size, free)

    def write_anyway(self) -> None:
        self._outbox.touch()

    def require_running(self) -> None:
        self._outbox.require_running()

    def stamp(self) -> Stamp:
        """Of the write that makes durable all that has been decided so far."""
        return self._outbox.stamp()

    def set_time(self, now: float, wall: float) -> None:
        self._clock.now = now
        self._clock.wall = wall

    def note_lag(self) -> None:
        """The shell is behind with its work, so a controller's absence may be our own fault."""
        self._assignments.note_lag()

    def note_lost_controller(self, name: str | None) -> None:
        """This broker has itself heard it fall silent, perhaps before it led."""
        self._assignments.note_lost(name)

    @property
    def seconds_deserted(self) -> float:
        """For which no controller has come, though none is turned away, and another broker could lead."""
        if self.halted or self.trust.is_grave or not (seconds := self._assignments.seconds_deserted):
            return 0.0
        return seconds if len(self.members.brokers()) > 2 else 0.0

    @property
    def serves_every_campus(self) -> bool:
        """That has had a controller."""
        return self._assignments.appointments.keys() <= self._outbox.routes.keys()

    def tick(self) -> None:
        if not self.halted:
            self._do("judging the ledger", self.trust.tick)
            self._do("ending a former key", self._key_changes.tick)
            self._do("assigning campuses", self._assignments.review)
            self._do("passing on hosts' lines", self.sites.bulletin.tick)
            self._do("reviewing the queue", self._dispatcher.tick)
            self._do("dividing uplinks", self.uplinks.tick)
            self._do("waking hosts", self._waker.tick)
            self._do("expiring uploads", self.storage.expire_pins)
            self._do("ageing lost jobs", self.storage.count_lost_hours)
            self._do("expiring checkpoints", self.exports.expire)
            self._do("counting usage", self.meter.tick)
            self._do("purging removed jobs", self._jobs.purge)
            self._do("noting messages", self.notices.review)
            self._do("packing finished jobs", self._jobs.pack)

    def _do(self, chore: str, work: Callable[[], object]) -> None:
        if not self.is_resting(chore):
            self.chore = chore
            work()
            self.chore = _COMMITTING

    def drain(self) -> list[Batch]:
        """Dispatches what can be, and returns all that has been decided since the last call."""
        if not self.halted:
            self._do("changing an array", self.long_changes.go_on)
            self._do("reviewing dependencies", self.dependencies.review)
            self._do("noting messages", self.notices.review)
            self._do("dispatching", self._dispatcher.run)
        batches = self._outbox.drain()
        for batch in batches:
            self._do("counting usage", partial(self.meter.follow, batch.changed))
        return batches
