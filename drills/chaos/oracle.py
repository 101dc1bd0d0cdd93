"""Holds each write to the ledger, and each act of a host, to P1-P4 and the rules.

It believes no report. It knows what is on every disk, and what every instance began with and printed.
"""

import dataclasses
from collections import Counter, defaultdict
from math import inf

import msgspec
from msgspec.structs import replace

from drills.chaos.disk import Key
from drills.chaos.hardware import Hardware
from drills.chaos.layout import Desktop, Engine
from drills.chaos.lineage import Lineage
from drills.chaos.program import Lines, State, digest_of
from drills.chaos.run import MARGIN_BYTES, Run
from drills.chaos.stage import Stage
from drills.chaos.verdict import require
from drills.chaos.work import WorkAccount
from tidepool.broker.core import Batch
from tidepool.broker.core.schema import Kept
from tidepool.model.fleet import HostState
from tidepool.model.host_messages import News, Prepare, TurnAway, Welcome
from tidepool.model.ids import JobId, submission_of
from tidepool.model.job import FINAL_STATES, Cause, Checkpoint, JobRecord, JobState, Outcome, Placement
from tidepool.model.line import LENT_EPOCHS, as_if_saved, left_out
from tidepool.model.platforms import Platform
from tidepool.model.reasons import NO_HOLDERS, Reason
from tidepool.model.site_messages import Assign, Change, Directory, JobNews, Note, ToCampus
from tidepool.model.spec import Origin
from tidepool.policy.links import Plans
from tidepool.site.controller import CLONE
from tidepool.site.state import REMARK_SECONDS

SHUNNED_SECONDS = 70.0
FAR_NOTICE_SECONDS = 15.0
RAN_WELL_SECONDS = 30.0
BROKEN_LAB_HOSTS = 3  # after so many, the rest of a lab may be set aside too
WAITING = (JobState.QUEUED, JobState.RESTORING, JobState.STRANDED)
_decode_record = msgspec.msgpack.Decoder(JobRecord | None).decode


class Oracle:
    def __init__(self, world: Stage) -> None:
        self.records: dict[JobId, JobRecord] = {}  # the latest, kept after a removal too
        self.ahead: dict[JobId, JobRecord] = {}  # as a controller without a broker last told a host
        self.ahead_with: dict[tuple[JobId, int], JobRecord] = {}  # the last of those with that epoch in it
        self.runs: dict[str, Run] = {}
        self.orders: dict[str, Prepare] = {}  # by ticket
        self.hosts_are_sound = False  # only servers fail, so nothing may interrupt a job
        self.ledger_went_back = False  # no promise can outlast that, and the broker must halt instead
        self.inputs_are_lost = False  # by a test's own doing, as no simulated fault loses them
        self.stopped_by_owner: set[JobId] = set()
        self.being_removed: set[JobId] = set()
        self.ever_drained: set[str] = set()
        self.faults_stopped_at = inf
        self.changes_of_state: Counter[str] = Counter()  # by user
        self.lineage = Lineage(world, self.records, self._require)
        self.work = WorkAccount(world, self.lineage.admits, self._require)
        self._world = world
        self._on: defaultdict[Hardware, list[Run]] = defaultdict(list)
        self._labels: dict[JobId, set[str]] = {}
        self._changed_at: dict[JobId, float] = {}
        self._remarks: dict[tuple[JobId, int], tuple[str, float]] = {}  # by version: the code, and since when
        self._passed_over_at: dict[JobId, float] = {}
        self._written: defaultdict[tuple[JobId, int], set[object]] = defaultdict(set)  # by version
        self._state_since: defaultdict[JobId, float] = defaultdict(float)
        self._captures: dict[Key, tuple[Run, State]] = {}
        self._damaged: set[tuple[str, Key]] = set()
        self._saved: dict[tuple[JobId, int], Checkpoint] = {}
        self._in_vault: dict[JobId, Origin | None] = {}
        self._may_go: set[JobId] = set()  # ended jobs whose last checkpoint need no longer be held
        self._surplus: set[tuple[str, Key]] = set()  # as that node was told, until it obeys or is named again
        self._dropped: set[Key] = set()
        self._named: defaultdict[Key, set[str]] = defaultdict(
            set
        )  # hosts that the ledger has known to have it
        self._grants: dict[tuple[JobId, int], Placement] = {}
        self._lent: defaultdict[JobId, set[int]] = defaultdict(set)  # the first of each block of epochs
        self._carried: dict[Placement, Checkpoint] = {}  # skipped origins whose proposals their trials had
        # The runner and save, for a trial with a lent epoch
        self._began_under: dict[Placement, tuple[Placement | None, Checkpoint | None]] = {}
        self._named_ahead: set[Key] = set()  # as drafts, by a controller without a broker
        self._runners: set[tuple[JobId, int]] = set()
        self.last_with: dict[tuple[JobId, int], JobRecord] = {}  # that had the epoch on its line
        self._answered: dict[tuple[JobId, int], int] = {}  # by epoch, since a stale runner goes on for a time
        self._started: set[tuple[JobId, int]] = set()
        self._welcomed: dict[str, str] = {}  # the node that last spoke under each host's name
        self._greetings: defaultdict[str, list[tuple[float, Desktop]]] = defaultdict(list)  # by node
        self._ran_well_before: Counter[JobId] = Counter()  # how many of `runs` its failures are forgiven for
        self._faults: defaultdict[JobId, list[str]] = defaultdict(list)

    def output(self, record: JobRecord) -> Lines:
        return self._world.vault.read(record.id, record.output.stdout)

    def keepers(self, key: Key) -> list[Hardware]:
        """The machines that would have the checkpoint, intact, after a loss of power."""
        machines = self._world.machines.values()
        return [
            m for m in machines if m.disk.written.get(key) == m.disk.synced.get(key) == self._captures[key][1]
        ]

    def bound_to(self, record: JobRecord) -> Platform | None:
        """Where the snapshot was really taken that the job would next start from."""
        return self._taken_on(record.id, record.checkpoint)

    def can_start(self, record: JobRecord, host: Desktop) -> bool:
        """As far as snapshots and campuses go."""
        spec = self.lineage.spec_of(record.id)
        has_engine = not spec.snapshots if host.engine is Engine.UNPROVEN else True
        is_allowed = self.lineage.admits(record.id, host.campus)
        return is_allowed and has_engine and host.can_resume(self.bound_to(record))

    def before_damage(self, machine: Hardware, keys: list[Key]) -> None:
        """A copy that is destroyed between its vouch and the commit is beyond anyone's knowledge."""
        self._damaged |= {(machine.desktop.name, key) for key in keys if self._is_whole(machine, key)}

    def sharing_rot(self, machine: Hardware, key: Key) -> None:
        """A holder is about to vouch for a copy that shares a rotten block with an older one."""
        self._require(False, "rule 4", f"{machine.desktop.name} vouches for a rotten block of {key[0]}")

    def written(self, batch: Batch) -> None:
        """One write may stand for several changes to a job. Those before the last show only in its news."""
        self.lineage.written(batch)
        parcels = (message.items for _, message in batch.messages if isinstance(message, ToCampus))
        told = [item.record for items in parcels for item in items if isinstance(item, JobNews)]
        kept = {key[5:]: value for key, value in batch.writes.items() if key.startswith("kept/")}
        for job, value in kept.items():
            is_stopped = job in self.records and self.records[job].state in FINAL_STATES
            is_early = value is None and is_stopped and job not in self.being_removed  # no run lasts a week
            self._require(not is_early, "rule 11", f"the last checkpoint of {job} was let go before its time")
            self._in_vault[job] = msgspec.msgpack.decode(value, type=Kept).origin if value else None
        for key, value in batch.writes.items():
            if (
                key.startswith("job/")
                and (last := self._read(key, value))
                and last != self.records.get(last.id)
            ):
                since = self.records[last.id].version if last.id in self.records else -1
                steps = {each.version: each for each in told if each.id == last.id}
                for version in sorted(each for each in steps if since < each < last.version):
                    self._take(steps[version])
                self._take(last)
        for job in kept:
            if origin := self._in_vault[job]:
                self.exported(job, origin)
                taken_on = self._taken_on(job, self._saved.get((job, origin.number)))
                self._require(origin.platform == taken_on, "platform", f"the vault mistakes that of {job}")

    def exported(self, job: JobId, origin: Origin) -> None:
        checkpoint = self._saved.get((job, origin.number))
        is_right = checkpoint and self._captures[job, checkpoint][1].bundle == origin.bundle
        self._require(is_right, "P2", f"the vault has files for {job} that are no saved checkpoint's")
        if checkpoint and origin.is_end:
            has_ended = self._captures[job, checkpoint][1].fate == Outcome(Cause.EXITED, 0)
            self._require(has_ended, "rule 12", f"the vault takes a checkpoint of {job} for its end")

    def overhear(self, receiver: str, item: object) -> None:
        machines = self._world.machines
        if isinstance(item, News) and item.ahead:  # which its controller may hand in, though no host hears it
            self._named_ahead.update((item.job, draft) for draft in item.ahead.record.drafts)
        if isinstance(item, News) and item.is_surplus and item.record and item.record.checkpoint:
            self._check_surplus(machines[receiver].desktop, item.record, item.record.checkpoint)
            self._surplus.add((receiver, (item.job, item.record.checkpoint)))
        if isinstance(item, Change) and isinstance(note := item.action, Note) and note.is_remark:
            self._remarks[item.job, item.version] = note.code, (at := self._world.clock.now - note.age)
            if note.code != Reason.RESTORE_WAITS_FOR_SLOT and at <= self._passed_over_at.get(item.job, -inf):
                del self._passed_over_at[item.job]
        for record in [each.record for each in item.jobs] if isinstance(item, Assign) else ():
            if self._remarks.get((record.id, record.version), ("",))[0] != record.reason_code:
                self._remarks.pop((record.id, record.version), None)  # that leader has not heard it
        for news in item.each_job() if isinstance(item, Assign) else [item]:
            if isinstance(news, JobNews) and news.spec:
                self._labels[news.record.id] = set(news.spec.labels)
        if isinstance(item, Welcome):
            self._welcomed[machines[receiver].desktop.name] = receiver
            self._greetings[receiver].append((self._world.clock.now, machines[receiver].desktop))
        if isinstance(item, TurnAway) and item.reason == CLONE:
            twins = [
                each for each in machines.values() if each.desktop.name == machines[receiver].desktop.name
            ]
            require(len(twins) > 1, "blame", f"{receiver} was told that it is a clone")
        for line in item.hosts if isinstance(item, Directory) else ():
            if line.state is HostState.BENCHED:
                broken = {each.desktop for each in machines.values() if each.has_been_broken}
                in_its_lab = {each.name for each in broken if each.lab == line.lab}
                is_fair = line.name in in_its_lab or len(in_its_lab) >= BROKEN_LAB_HOSTS
                self._require(is_fair, "blame", f"{line.name}: {line.reason}")

    def shown(self, record: JobRecord) -> None:
        known = self.records.get(record.id)
        is_written = {_standing(record), record.lent} <= self._written[record.id, record.version]
        is_current = known is not None and is_written and _differs_by_remarks(record, known)
        durable = is_current or (known is not None and record.version < known.version)
        self._require(
            durable, "rule 9", f"a host was shown a record of {record.id} that is not in the ledger"
        )

    def told_ahead(self, ahead: JobRecord) -> None:
        """A controller without a broker may only add to the line, and only with epochs that it was lent."""
        job = ahead.id
        self.ahead[job] = ahead
        for placement in _line(ahead):
            self.ahead_with[job, placement.epoch] = ahead
            if (job, placement.epoch) not in self._grants:
                is_lent = any(0 <= placement.epoch - first < LENT_EPOCHS for first in self._lent[job])
                self._require(is_lent, "rule 9", f"{job} was given an epoch that no ledger has lent")
                self._grants[job, placement.epoch] = placement
                self._began_under[placement] = ahead.runner, ahead.checkpoint
                self._world.note("a trial was started without a broker")
            is_once = self._grants[job, placement.epoch] == placement
            self._require(is_once, "rule 7", f"an epoch of {job} was given twice")
            if placement != ahead.runner and not self.ledger_went_back:
                self._require_descent(ahead, placement)
            self._note_answers(ahead, placement)

    def _note_answers(self, record: JobRecord, placement: Placement) -> None:
        key = record.id, placement.epoch
        self.last_with[key] = record
        self._answered[key] = max(self._answered.get(key, 0), self._last_answered(record, placement))

    def ordered(self, machine: Hardware, order: Prepare) -> None:
        """A controller may go by what a host was. The host must then refuse, which `starting` sees to."""
        twins = [each for each in self._world.machines.values() if each.desktop.name == machine.desktop.name]
        known = (desktop for each in twins for desktop in (each.desktop, *each.former_desktops))
        record = as_if_saved(order.record, order.draft) if order.draft else order.record
        suits = any(self.can_start(record, desktop) for desktop in known)
        self._require(suits, "platform", f"{order.job} was given to {machine.node}, which never suited it")

    def preparing(self, run: Run, order: Prepare) -> None:
        self.runs[run.ticket], self._labels[run.job] = run, set(order.spec.labels)
        self.orders[run.ticket], offer = order, run.machine.desktop.offer
        suits = order.spec.architecture == offer.architecture and set(order.spec.labels) <= set(offer.labels)
        self._require(
            suits, "placement", f"{run.job} was given to {run.machine.node}, which does not suit it"
        )
        self._check_sharing(run, order.record)
        self.work.preparing(run)

    def speed_on(self, machine: Hardware) -> float:
        """Of its jobs, which share its cores evenly."""
        if machine.desktop.jobs_a_core < 2:
            return 1.0
        cores = sum(
            self.orders[run.ticket].record.needs.cores for run in self._placed(machine) if run.is_executing
        )
        return machine.desktop.slots / max(cores, machine.desktop.slots)

    def _placed(self, machine: Hardware) -> list[Run]:
        self._on[machine] = runs = [run for run in self._on[machine] if run.has_place]
        return runs

    def _check_sharing(self, run: Run, record: JobRecord) -> None:
        """Only a job that has run before may come to a host that has no room of its own for it."""
        if not run.machine.desktop.jobs_a_core or (record.saved and record.saved.end):
            return
        self._on[run.machine].append(run)
        run.has_place, lent = True, run.machine.desktop.offer.total
        needs = [self.orders[each.ticket].record.needs for each in self._placed(run.machine)]
        run.is_guest = sum(each.memory for each in needs) > lent.memory
        cores = sum(each.cores for each in needs)
        if run.is_guest or cores > lent.cores:
            self._world.note(f"a job came to share {'memory' if run.is_guest else 'cores'}")
            self._require(record.last_epoch, "sharing", f"{run.job} is new, and has no slot of its own")
            is_bounded = cores <= lent.cores * run.machine.desktop.jobs_a_core
            require(is_bounded, "sharing", f"{run.machine.node} shares its cores too thinly")

    def must_make_way(self, run: Run) -> bool:
        """It came as a guest, and its host's jobs have since come near to using all that is lent."""
        return run.is_guest and run.was_crowded_out

    def memory_grew(self, machine: Hardware) -> None:
        def claim(run: Run) -> int:
            asked = self.orders[run.ticket].record.needs.memory
            return min(asked, run.memory + MARGIN_BYTES) if run.memory else asked

        placed = self._placed(machine)
        for run in placed if sum(map(claim, placed)) > machine.desktop.offer.total.memory else ():
            run.was_crowded_out = True

    def starting(self, run: Run, executing: int) -> None:
        """`executing` counts the instances on its host, itself included."""
        job, machine = run.job, run.machine
        self._world.log(machine.node, "starts", job, "epoch", run.epoch, "at line", len(run.lines))
        grant = self._grants.get((job, run.epoch))
        self._require(grant and grant.ticket == run.ticket, "rule 9", f"{job} started with no durable grant")
        self._require(
            (job, run.epoch) not in self._started, "rule 7", f"{job} started epoch {run.epoch} again"
        )
        self._started.add((job, run.epoch))
        self.lineage.starting(job)
        truth = self._captures[job, run.origin][1].lines if run.origin else ()
        require(run.began_with == truth, "P2", f"{job} started from a corrupt copy on {machine.node}")
        if taken_on := self._taken_on(job, run.origin):
            is_own = taken_on == machine.desktop.platform
            self._world.note(f"a snapshot was restored on {'its own' if is_own else 'another'} platform")
            suits = machine.desktop.can_resume(taken_on)
            self._require(suits, "platform", f"{job} started on {machine.node}, which cannot resume it")
        most = machine.desktop.slots * max(machine.desktop.jobs_a_core, 1)
        require(executing <= most, "slots", f"{machine.node} runs more than it offers")
        self.work.starting(run, self.output(self.records[job]))

    def handing_in(self, run: Run, epoch: int) -> None:
        self._require((run.job, epoch) in self._runners, "rule 6", f"a trial of {run.job} shows its work")

    def capturing(self, run: Run, epoch: int, number: int, stop: str) -> None:
        """Each kind of stop may make one capture ahead of its turn. None is proposed so."""
        self._require((run.job, epoch) in self._started, "rule 6", f"{run.job} was captured with no epoch")
        is_ahead = number > self._answered.get((run.job, epoch), 0) + 1
        may_be_ahead = stop and stop not in run.captured_ahead.values()
        self.proposing(run.job, epoch, number - 1 if may_be_ahead else number)
        if is_ahead:
            run.captured_ahead[number] = stop

    def proposing(self, job: JobId, epoch: int, number: int) -> None:
        in_turn = number <= self._answered.get((job, epoch), 0) + 1
        self._require(in_turn, "rule 10", f"{job} has two saves in flight")

    def captured(self, run: Run, checkpoint: Checkpoint, state: State) -> None:
        self._captures[run.job, checkpoint] = (run, state)
        self.work.captured(run, checkpoint)

    def dropping(self, machine: Hardware, key: Key) -> None:
        self._world.log(machine.node, "deletes", key)
        record = self.records[key[0]]
        is_below_top = key[1] != record.checkpoint and record.epoch < key[1].epoch < record.last_epoch
        if machine.desktop.is_old and is_below_top:
            return  # 0.5.1 takes that epoch to be closed. No save may name it, which P1's check sees to.
        self._dropped.add(key)
        needed = (
            key[1] in (record.checkpoint, *record.drafts)
            and record.id not in self._may_go | self.being_removed
        )
        labs = {self._world.machines[name].desktop.lab for name in record.holders}
        is_spare = machine.desktop.name not in record.holders and len(labs) > 1
        if needed and is_spare and (machine.node, key) in self._surplus:
            self._world.note("a copy made way for a job")
            needed = False
        self._surplus.discard((machine.node, key))
        self._require(
            not needed, "rule 5", f"{machine.node} deleted the saved checkpoint or the draft of {record.id}"
        )

    def removing(self, run: Run) -> None:
        self.work.ending(run)
        runner = self.records[run.job].runner
        if self.must_make_way(run):
            self._world.note("a guest gave back the memory that it shared")
        if (
            run.is_executing
            and not (run.mishap or run.machine.is_revoked or self.must_make_way(run))
            and runner
            and runner.ticket == run.ticket
        ):
            rotten = any(
                host == run.machine.desktop.name and key[0] == run.job for host, key in self._damaged
            )
            self._require(rotten, "rule 11", f"{run.machine.node} stopped {run.job} while it was the runner")

    def _taken_on(self, job: JobId, checkpoint: Checkpoint | None) -> Platform | None:
        """That of an origin was checked when the vault took it."""
        origin = self._captures[job, checkpoint][1] if checkpoint else self.lineage.spec_of(job).resume
        return origin.platform if origin else None

    def _read(self, key: str, value: bytes | None) -> JobRecord | None:
        """A row that is deleted may have been packed into a volume."""
        record: JobRecord | None = _decode_record(value) if value else None
        return record or self._world.ledger.reread().storage.record(key.removeprefix("job/"))

    def _take(self, new: JobRecord) -> None:
        self._world.log("ledger", new)
        old = self.records.get(new.id) or JobRecord(new.id, new.user, -1, JobState.QUEUED, new.needs)
        self.records[new.id], self._changed_at[new.id] = new, self._world.clock.now
        self._written[new.id, new.version] |= {_standing(new), new.lent}
        self.work.recorded(old, new)
        self.changes_of_state[new.user] += new.state is not old.state
        if new.state is not old.state:
            self._state_since[new.id] = self._world.clock.now
        if new.checkpoint:
            self._saved[new.id, new.checkpoint.number] = new.checkpoint
        if new.state in FINAL_STATES and new.id not in self._may_go:
            self._check_keeping(new)
        for placement in _line(new):
            self._note_answers(new, placement)
        if new.lent:
            self._lent[new.id].add(new.lent.first)
        if not self.ledger_went_back:
            self._check_change(old, new)

    def _check_keeping(self, record: JobRecord) -> None:
        """The last safe point of a job that did not succeed stays on its holders until the vault has it."""
        job, checkpoint, origin = record.id, record.checkpoint, self._in_vault.get(record.id)
        is_wanted = checkpoint and record.state is not JobState.SUCCEEDED and job not in self.being_removed
        if not (checkpoint and is_wanted) or self._captures[job, checkpoint][1].fate:
            self._may_go.add(job)
        elif origin and origin.number == checkpoint.number:
            self._world.note("an ended job's checkpoint was kept")
            self._may_go.add(job)
        elif record.export is None:
            if not self.ledger_went_back:
                self._check_all_gone(record)
            self._may_go.add(job)

    def _require(self, holds: object, promise: str, how: str) -> None:
        require(holds or self.ledger_went_back, promise, how)

    def _is_whole(self, machine: Hardware, key: Key) -> bool:
        return machine.disk.written.get(key) == self._captures[key][1]

    def _check_change(self, old: JobRecord, new: JobRecord) -> None:
        job = new.id
        if old.state in FINAL_STATES:
            copies = {"holders": new.holders, "former_holders": new.former_holders, "export": new.export}
            is_same = old.export is not None and replace(old, version=new.version, **copies) == new
            require(is_same, "rule 1", f"{job} changed after its end")
        is_new = new.version > old.version or _differs_by_remarks(old, new)
        require(is_new, "rule 1", f"the version of {job} did not rise")
        if old.lent and new.lent != old.lent and new.version == old.version:
            is_unused = new.lent and new.lent.first >= old.lent.first + LENT_EPOCHS
            require(is_unused, "rule 7", f"epochs of {job} were lent twice")
        if new.state in FINAL_STATES or new.state is JobState.HELD:
            require(not (new.runner or new.trial), "rule 1", f"{job} is {new.state} with an open epoch")
        if new.output != old.output:
            self._check_output(old, new)
        if new.checkpoint != old.checkpoint:
            self._check_save(old, new)
        for placement in _line(new):
            if placement not in _line(old) and (began_under := self._began_under.get(placement)):
                has_it = self._began_with_save(self.runs[placement.ticket], old)
                is_in_time = began_under[0] == old.runner and (began_under[1] == old.checkpoint or has_it)
                if began_under[1] != old.checkpoint:
                    self._world.note("a trial outlasted a save that it descends from")
                require(is_in_time, "rule 6", f"a trial of {job} outlasted a save or a takeover")
                self._world.note("the ledger took in a trial that it had not started")
        for placement, draft in _drafts(new).items():
            self._check_draft(old, new, placement, draft)
        for skipped in set(new.drafts) - {*old.drafts, *_drafts(new).values()}:
            (placement,) = (each for each in _line(new) if each.epoch == skipped.epoch)
            self._check_draft(old, new, placement, skipped)
        if new.checkpoint:
            self._named[job, new.checkpoint].update(new.holders)
            self._surplus -= {(name, (job, new.checkpoint)) for name in new.holders}
        require(
            new.trial == (new.trials[-1].placement if new.trials else None), "rule 6", f"{job} has two lines"
        )
        for placement in _line(new):
            self._check_grant(old, new, placement)
        if old.runner and new.runner != old.runner:
            self._check_close(old, new, self.runs[old.runner.ticket])
        if new.state is JobState.HELD and old.state is not new.state:
            if new.reason_code == Reason.ALL_COPIES_GONE:
                self._check_all_gone(new)
            elif new.reason_code == Reason.CANNOT_SET_UP:
                self._check_cannot_set_up(old)

    def _began_with_save(self, run: Run, record: JobRecord) -> bool:
        """From that very capture or a later one, and with every line of it."""
        if not (run.origin and record.checkpoint and run.origin.number >= record.checkpoint.number):
            return False
        lines = self._captures[run.job, record.checkpoint][1].lines
        return run.began_with[: len(lines)] == lines

    def _check_output(self, old: JobRecord, new: JobRecord) -> None:
        job, before, after = new.id, self.output(old), self.output(new)
        require(after[: len(before)] == before, "P3", f"committed output of {job} was replaced")
        committer = self._committer(old, new)
        printed = self.runs[committer.ticket].lines if committer else ()
        require(
            after == printed[: len(after)], "P3", f"output of {job} was committed that is not its runner's"
        )
        covered = new.checkpoint != old.checkpoint or new.state in FINAL_STATES
        require(covered, "rule 2", f"output of {job} was committed with no checkpoint and no end")

    def _check_save(self, old: JobRecord, new: JobRecord) -> None:
        job, checkpoint = new.id, new.checkpoint
        require(checkpoint, "P2", f"{job} lost its saved checkpoint")
        assert checkpoint is not None
        key = (job, checkpoint)
        run, state = self._captures[key]
        committer = self._committer(old, new)
        require(committer, "P3", f"a stale instance of {job} saved")
        assert committer is not None
        runner, maker = self.runs[committer.ticket], self._grants[job, checkpoint.epoch]
        is_adopted = committer != old.runner
        is_its_own = run is runner or (is_adopted and checkpoint == runner.origin)
        require(is_its_own and maker in _line(old), "P3", f"a stale instance of {job} saved")
        if is_adopted:
            self._require_descent(old, committer)
            self._world.note(f"a line was adopted at {'its own capture' if run is runner else 'its origin'}")
            if len(old.trials) > 1:
                self._world.note("a line of several trials was adopted")
        in_turn = checkpoint in old.drafts or checkpoint.number == self._last_answered(old, maker) + 1
        require(in_turn, "P2", f"{job} skipped")
        later = checkpoint.number > (old.checkpoint.number if old.checkpoint else 0)
        require(later, "P2", f"{job} went back to an older checkpoint")
        if old.draft:
            self._world.note("a draft was saved" if checkpoint == old.draft else "a save followed drafts")
        require(self.output(new) == state.lines, "rule 2", f"the output of {job} is not its checkpoint's")
        require(key not in self._dropped, "rule 5", f"{job} saved a checkpoint that a host has deleted")
        keepers = {machine.desktop.name for machine in self.keepers(key)}
        vouched = [name for name in new.holders if name in keepers or (name, key) in self._damaged]
        require(len(vouched) == len(new.holders), "P1", f"a holder of {job} has no whole, synced copy")
        labs = {
            self._world.machines[name].desktop.lab
            for name in vouched
            if name not in (run.machine.desktop.name, runner.machine.desktop.name)
        }
        require(len(labs) >= 2, "P1", f"{job} was saved with no two labs besides its runner")
        layout, machines = self._world.layout, self._world.machines
        left = tuple(each for each in layout.desktops if not machines[each.name].is_revoked)
        can_keep = dataclasses.replace(layout, desktops=left).can_keep(labs)
        require(can_keep, "P1", f"{job} was saved only in erased labs")
        self._named[key].add(runner.machine.desktop.name)
        self._faults[job].clear()
        if new.saved and new.saved.ran_seconds > RAN_WELL_SECONDS:
            self._ran_well_before[job] = list(self.runs).index(run.ticket)
        if state.fate:
            self._world.note("an end was saved as a checkpoint")

    def _check_surplus(self, host: Desktop, record: JobRecord, checkpoint: Checkpoint) -> None:
        """A saved copy may be ordered off a disk that a job needs, if two other labs really have it."""
        job, key = record.id, (record.id, checkpoint)
        runner = record.runner.host if record.runner and record.state not in WAITING else None
        keepers = {machine.desktop.name for machine in self.keepers(key)}
        labs = {
            self._world.machines[name].desktop.lab
            for name in set(record.holders) - {host.name, runner}
            if name in keepers or (name, key) in self._damaged
        }
        is_outlived = self.records[job].checkpoint != checkpoint or job in self._may_go | self.being_removed
        self._require(len(labs) > 1 or is_outlived, "rule 5", f"{job} has no copy to spare on {host.name}")
        if host.name == runner and record.needs.disk + self._captures[key][1].size > host.offer.total.disk:
            return
        is_wanted = any(self._may_want(other, host) for other in self.records.values() if other.id != job)
        is_wanted |= any(self._lacks_disk(run) for run in self.runs.values() if run.machine.node == host.name)
        self._require(is_wanted, "rule 5", f"no job needs the disk that {job} takes on {host.name}")

    def _lacks_disk(self, run: Run) -> bool:
        """Whether it runs and its last snapshot found no room, as far as a controller may know."""
        runner, lately = self.records[run.job].runner, self._world.clock.now - SHUNNED_SECONDS
        is_runner = runner is not None and runner.ticket == run.ticket
        return run.lacks_disk_until > lately and (is_runner or self._state_since[run.job] > lately)

    def _may_want(self, record: JobRecord, host: Desktop) -> bool:
        """Whether it suits that host, and waits or may have to move, as far as a controller may know."""
        if not (
            record.needs.within(host.offer.total) and self._labels.get(record.id, set()) <= set(host.labels)
        ):
            return False
        if record.state in WAITING or self._world.clock.now < self._state_since[record.id] + SHUNNED_SECONDS:
            return True
        if record.runner is None or record.runner.host == host.name:
            return False
        lab = self._world.machines[record.runner.host].desktop.lab
        closing = {
            each.name for plan in self._world.layout.plans for each in plan.labs if each.closes_at is not None
        }
        return bool({record.runner.host, lab} & (closing | self.ever_drained))

    def _committer(self, old: JobRecord, new: JobRecord) -> Placement | None:
        """The runner, unless this write is a save that raises the epoch to that of the top trial."""
        is_adopted = old.trial and new.epoch == old.trial.epoch and new.checkpoint != old.checkpoint
        return old.trial if is_adopted else old.runner

    def _require_descent(self, record: JobRecord, placement: Placement) -> None:
        """It really began with the saved checkpoint, or a draft of an instance that did, and so on."""
        origin = self.runs[placement.ticket].origin
        if origin != record.checkpoint:
            makers = [each for each, draft in _drafts(record).items() if draft == origin]
            for trial in record.trials:
                if trial.origin_proposal:
                    self._carried[trial.placement] = trial.origin_proposal.checkpoint
            if origin and origin in record.drafts and self._carried.get(placement) == origin:
                makers += [each for each in _line(record) if each.epoch == origin.epoch]
            makers += [each for each in left_out(record) if origin and each.epoch == origin.epoch]
            require(makers, "P2", f"{record.id} resumes from {origin}, which is not saved")
            if makers[0] != record.runner:
                self._require_descent(record, makers[0])

    def _last_answered(self, record: JobRecord, placement: Placement) -> int:
        """The number of its origin, or of its latest capture that was saved or named as a draft."""
        own = (each for each in record.drafts if each.epoch == placement.epoch)
        known = (record.checkpoint, self.runs[placement.ticket].origin, *own)
        return max((each.number for each in known if each), default=0)

    def _check_draft(self, old: JobRecord, new: JobRecord, placement: Placement, draft: Checkpoint) -> None:
        """Only a draft lets a save skip numbers, so it is held to a save's order."""
        job, (run, _) = new.id, self._captures[new.id, draft]
        require(placement.ticket == run.ticket, "P3", f"{job} has a stale instance's draft")
        require(new.checkpoint == old.checkpoint, "P2", f"a draft of {job} outlasted a save")
        in_turn = draft in old.drafts or draft.number == self._last_answered(old, placement) + 1
        is_later = draft.number > self._last_answered(old, placement)
        require(in_turn or (is_later and (job, draft) in self._named_ahead), "P2", f"{job} skipped a draft")
        if placement != new.runner and draft not in old.drafts:
            self._world.note("a trial made a draft")

    def _check_grant(self, old: JobRecord, new: JobRecord, placement: Placement) -> None:
        job, run = new.id, self.runs[placement.ticket]
        if placement not in _line(old):
            require(placement.epoch > old.last_epoch, "rule 6", f"the epoch of {job} did not rise")
            self._grants.setdefault((job, placement.epoch), placement)
        require(
            self._grants[job, placement.epoch] == placement, "rule 7", f"an epoch of {job} was given twice"
        )
        if placement != new.runner:
            self._require_descent(new, placement)
            if placement not in _line(old) and run.origin != new.checkpoint:
                self._world.note("a trial started from a draft")
        elif placement not in (old.runner, self._committer(old, new)):  # see `_check_save` for the second
            require(
                run.origin == new.checkpoint, "P2", f"{job} resumes from {run.origin}, which is not saved"
            )
        if placement == new.runner:
            self._runners.add((job, placement.epoch))
            if not old.epoch:
                self._check_no_restore_waits(new, run.machine.desktop)

    def _check_no_restore_waits(self, new: JobRecord, host: Desktop) -> None:
        """Only once no host can still be shunned for a fault."""
        now = self._world.clock.now
        for other in self.records.values() if now > self.faults_stopped_at + SHUNNED_SECONDS else ():
            notice = 5.0 if other.campus == host.campus else self._seconds_to_cross(other, host)
            unremarked = other.reason_code, self._changed_at[other.id]
            code, since = self._remarks.get((other.id, other.version), unremarked)
            waits = code == Reason.RESTORE_WAITS_FOR_SLOT and now > since + notice
            fits = waits and other.needs.within(new.needs) and self._labels[other.id] <= set(host.labels)
            fits = fits and self.can_start(other, host) and not self._is_too_old(host, other.id)
            # A new job that resumes another's snapshot is a restore too, and no other such goes before it.
            is_ahead = other.epoch > 0 or (other.campus == host.campus and not self.bound_to(new))
            passed_over = fits and not other.faults and is_ahead
            if passed_over and other.id not in self._passed_over_at:
                self._passed_over_at[other.id] = now
                self._world.clock.after(2 * REMARK_SECONDS, self._check_it_had_a_host, other.id, new.id)

    def _check_it_had_a_host(self, job: JobId, new: JobId) -> None:
        """The remark that says so is held back for a moment, and is dated."""
        require(
            job not in self._passed_over_at, "rule 13", f"{new} got a slot while {job} waited to be restored"
        )

    def _is_too_old(self, host: Desktop, job: JobId) -> bool:
        """It does not ask `Offer.suits`, which would excuse whatever the product wrongly rules out."""
        return host.is_old and not set(self.lineage.spec_of(job).features) <= set(host.offer.features)

    def _seconds_to_cross(self, record: JobRecord, host: Desktop) -> float:
        """A restore takes a far slot at the latest once it has waited as long as its copy would take."""
        plans = Plans(self._world.layout.plans)
        rate = min(plans.campus(each).uplink for each in (record.campus or "", host.campus)) / 4
        return FAR_NOTICE_SECONDS + (record.saved.size / rate if record.saved else 0.0)

    def _check_close(self, old: JobRecord, new: JobRecord, run: Run) -> None:
        job, fate = new.id, run.fate
        if fate and fate.cause in (Cause.KILLED, Cause.CANNOT_START):
            self._faults[job].append(run.machine.node)
        if new.state is JobState.SUCCEEDED:
            require(fate == Outcome(Cause.EXITED, 0), "rule 12", f"{job} succeeded without finishing")
        elif new.state is JobState.FAILED or new.failures > old.failures:
            require(self._is_its_fault(run), "rule 12", f"{job} was blamed for this: {run.mishap or fate}")
        if new.state in (JobState.SUCCEEDED, JobState.FAILED):
            require(self.output(new) == run.lines, "P3", f"{job} ended without all of its output")
            require(
                new.results and new.results.digest == digest_of(run.lines), "P3", f"{job} has wrong results"
            )
        elif self.hosts_are_sound and run.is_executing and new.reason_code != Cause.OVER_QUOTA:
            asked = submission_of(job) in self.stopped_by_owner
            require(
                asked and not new.runner,
                "rule 13",
                f"{job} was healthy, and was taken from its host",
            )

    def _is_its_fault(self, run: Run) -> bool:
        if run.fate is None or run.fate == Outcome(Cause.EXITED, 0):
            return False
        if run.fate.cause is Cause.CANNOT_START and run.program.starts:
            return self._has_failed_in_several_labs(run.job)
        faults = self._faults[run.job]
        return run.fate.cause is not Cause.KILLED or len(set(faults)) > 1 or len(faults) > 2

    def _check_cannot_set_up(self, old: JobRecord) -> None:
        is_live = old.runner and self.runs[old.runner.ticket].is_executing
        require(not is_live, "rule 12", f"{old.id} was stopped, because it could not be set up elsewhere")
        is_evident = self.inputs_are_lost or self._has_failed_in_several_labs(old.id)
        require(is_evident, "rule 12", f"{old.id} was held for one lab's fault")

    def _has_failed_in_several_labs(self, job: JobId) -> bool:
        """Since it last ran well. Or in the only lab that could run it."""
        record, since = self.records[job], self._ran_well_before[job]
        runs = [run for run in list(self.runs.values())[since:] if run.job == job and run.met_a_broken_host]

        def suits(host: Desktop) -> bool:
            is_large = record.needs.within(host.offer.total) and self._labels[job] <= set(host.labels)
            return is_large and self.can_start(record, host) and not self._is_too_old(host, job)

        def is_news(host: Hardware) -> bool:
            """It has come to suit the job, and has not told the pool so, or only just."""
            greetings, lately = self._greetings[host.node], self._world.clock.now - FAR_NOTICE_SECONDS
            settled = sum(at < lately for at, _ in greetings)
            return not greetings or not all(suits(told) for _, told in greetings[max(settled - 1, 0) :])

        machines = (each for each in self._world.machines.values() if not each.is_revoked)
        possible = {each.desktop.lab for each in machines if suits(each.desktop) and not is_news(each)}
        failed = {run.machine.desktop.lab for run in runs}
        return len(failed) > 1 or (len(failed) == 1 and possible <= failed)

    def _check_all_gone(self, record: JobRecord) -> None:
        assert record.checkpoint is not None
        key = (record.id, record.checkpoint)
        self._world.note("a job lost every copy")
        keepers = self.keepers(key)
        for machine in keepers:
            name = machine.desktop.name
            # To the pool, a clone that lacks the copy is its twin with an old disk, until the twin is back.
            if self._world.machines[self._welcomed.get(name, machine.node)] not in keepers:
                continue
            overlooked = (
                name in self._named[key] and not machine.is_revoked and (name, key) not in self._damaged
            )
            require(not overlooked, "rule 8", f"{record.id} was given up, but {name} has its checkpoint")


def _line(record: JobRecord) -> list[Placement]:
    return [*filter(None, [record.runner]), *(each.placement for each in record.trials)]


def _drafts(record: JobRecord) -> dict[Placement, Checkpoint]:
    require(record.runner or not record.draft, "P3", f"{record.id} has a stale instance's draft")
    named = [(record.runner, record.draft), *((each.placement, each.draft) for each in record.trials)]
    return {placement: draft for placement, draft in named if placement and draft}


def _standing(record: JobRecord) -> object:
    """All of a remark that must be written before it is shown. Only its words need not be."""
    losses = (record.lost_at, *(each.lost_at for each in record.trials))
    return record.state, losses, record.is_cut_off, record.reason_code in NO_HOLDERS


def _differs_by_remarks(one: JobRecord, other: JobRecord) -> bool:
    """If at all. Those say only how an active job stands, and keep its version, as a loan does."""

    def bare(record: JobRecord) -> JobRecord:
        if record.state is JobState.HELD or record.state in FINAL_STATES:
            return record
        trials = tuple(replace(each, lost_at=None) for each in record.trials)
        unsaid = {"reason": "", "reason_code": "", "lost_at": None, "is_cut_off": False}
        return replace(record, state=JobState.RUNNING, trials=trials, lent=None, **unsaid)

    return bare(one) == bare(other)
