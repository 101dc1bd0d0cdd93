"""Does what a host's core orders for one instance, and runs the imitated job."""

from collections.abc import Callable, Coroutine
from math import inf
from typing import Any

from msgspec.structs import replace

from drills.chaos.process import Reply, Task, sleep
from drills.chaos.program import LINE_BYTES, Lines, Program, State, digest_of
from drills.chaos.run import MARGIN_BYTES, Run
from drills.chaos.shell import Shell
from drills.chaos.vault import SIGNER, head_after
from drills.chaos.verdict import require
from tidepool.broker.vault.questions import ListResults, ReadInputs, WriteForJob
from tidepool.host.core import effects, events
from tidepool.host.core.stops import LAST_SAVE_SECONDS
from tidepool.host.instance.ending import QUOTA_RETRY_SECONDS
from tidepool.host.instance.worker import cause_of
from tidepool.host.parking import Note
from tidepool.host.servers.retry import RETRY_SECONDS
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.job import (
    Cause,
    Checkpoint,
    Ending,
    Head,
    JobRecord,
    Outcome,
    Output,
    Proposal,
    ResourceUse,
    SegmentReceipt,
    beyond,
)
from tidepool.model.limits import MAX_PAGE
from tidepool.model.line import seen_by
from tidepool.model.platforms import ANYWHERE
from tidepool.model.process_limits import ProcessLimits
from tidepool.model.reasons import LENT_ROOM
from tidepool.model.spec import Bundle

PAUSE_SECONDS = 0.01
ROUNDING_SECONDS = 1e-6
PREPARE_SECONDS = (0.01, 0.05, 0.3, 2.0)
TURN_SECONDS = (0.0, 0.0, 0.0, 5.0)


class Worker:
    def __init__(self, agent: Shell, effect: effects.MakeCandidate) -> None:
        self._agent = agent
        self._world = agent.world
        self._order = order = effect.order
        self._names = (effect.job, effect.ticket)
        self._tasks: list[Task] = []
        self._command: Task | None = None
        self._may_go_on: Reply[None] = Reply()
        self._uploaded = order.record.output
        self._receipts = list(order.draft.receipts if order.draft else ())
        self._is_uploading = self._is_prepared = self._is_due = self._is_up = self.is_halted = False
        self._stands = False  # for its last capture
        self.may_carry = self.is_spilled = False
        self._may_go_on_uploading: Reply[None] = Reply()
        self._refusal: TidepoolError | None = None
        self._carried: tuple[tuple[Head, Lines], ...] = ()  # they lead to `_uploaded`
        self._due_at = 0.0
        self._answer_seconds = 0.0  # the longest from being due to a capture
        self._answers_at_once = order.spec.snapshots and agent.world.layout.imitates_snapshots
        self.run = Run(*self._names, agent.machine, Program.of(order.spec), order.record.checkpoint)
        self._world.oracle.preparing(self.run, order)
        self._begin(self._prepare)

    def do(self, effect: effects.InstanceEffect) -> None:
        match effect:
            case effects.Start():
                self.run.epoch, self.run.is_executing = effect.epoch, True
                self.run.platform = self.run.machine.desktop.platform if self._order.spec.snapshots else None
                self._world.oracle.starting(self.run, self._agent.executing)
                self._command = self._agent.jobs.spawn(self._execute)
            case effects.SetDue():
                self._is_due, self._due_at = True, self._agent.process.now
                self._answer_soon(effect.patience)
            case effects.Halt():
                require(self.run.mishap, "rule 11", f"{self.run.job} was halted for nothing")
                self.is_halted = True
                self._halt()
                self._agent.process.after(PAUSE_SECONDS, self._agent.tell, events.SafePoint(*self._names))
            case effects.Continue():
                require(not self.is_halted, "the owner", f"{self.run.job} was let go on after a reclaim")
                self._stands = False
                self._may_go_on.give(None)
                self._answer_soon()
            case effects.Capture():
                has_cause = bool(self.run.mishap) or self._world.oracle.must_make_way(self.run)
                stops = {
                    "leaving": effect.parks and self.run.must_park,
                    "standing": effect.stays_stopped and has_cause,
                    "time limit": self._is_near_limit(effect),
                }
                stop = next((name for name, applies in stops.items() if applies), "")
                self._world.oracle.capturing(self.run, effect.epoch, effect.number, stop)
                if self._is_due:
                    self._answer_seconds = max(self._answer_seconds, self._agent.process.now - self._due_at)
                self._is_due = False
                self._begin(self._save, effect, self.run.lines)
                if effect.stays_stopped:
                    self._stands = True
                else:
                    self._agent.process.after(PAUSE_SECONDS, self._may_go_on.give, None)
            case effects.UploadEnd():
                self._world.oracle.handing_in(self.run, effect.epoch)
                self._halt()
                self._begin(self._upload_end, effect)
            case effects.Spill():
                self.is_spilled = True
                self._agent.process.after(0.0, self._agent.tell, events.Spilled(*self._names))
            case effects.Kill():
                if self.run.machine.is_lent and not (self.is_halted or self._stands):
                    self.run.fate = self.run.fate or Outcome(Cause.TIME_LIMIT)
                self._halt()

    def halt_if_standing(self) -> None:
        """A job that a reclaim finds stopped for its last capture needs no `Halt`, but must stay stopped."""
        if self._stands and self.run.is_executing:
            self._world.note("a reclaim found a job stopped for its last capture")
            self.is_halted = True
            self._halt()

    def _is_near_limit(self, capture: effects.Capture) -> bool:
        record = self._world.oracle.records.get(self.run.job, self._order.record)
        limits = [
            each.time_limit - self._lead(each.time_limit) / 2 - each.ran_seconds
            for each in (seen_by(record, capture.epoch), self._order.record, *self._own_record)
            if each.time_limit
        ]
        return capture.ran_seconds >= min(limits, default=inf) - ROUNDING_SECONDS

    @property
    def _own_record(self) -> list[JobRecord]:
        """A trial's time limit counts the work of its line, which the ledger may not know, or no longer."""
        oracle, key = self._world.oracle, (self.run.job, self.run.epoch)
        records = (oracle.ahead_with.get(key), oracle.last_with.get(key))
        return [seen_by(each, self.run.epoch) for each in records if each]

    def _lead(self, limit: float) -> float:
        """How long before its limit a last capture is due, going by how it has really answered."""
        least, most = LAST_SAVE_SECONDS
        return min(max(least, min(limit / 10, most), 3 * self._answer_seconds), limit / 2)

    def remove(self) -> None:
        self._world.oracle.removing(self.run)
        self._halt()
        for task in self._tasks:
            task.cancelled = True

    def signal(self, outcome: Outcome) -> None:
        """Something from outside ends the command, which then looks as if it had ended like that."""
        if self.run.is_executing:
            self._halt()
            self._agent.process.after(0.0, self._agent.tell, events.Stopped(*self._names, outcome))

    def _answer_soon(self, patience: float = 0.0) -> None:
        """A snapshot waits for no safe point, but now and then for its turn."""

        def answer() -> None:
            if self._is_due and self._is_up and self.run.is_executing:
                self._agent.tell(events.SafePoint(*self._names))

        if self._answers_at_once and self._is_due:
            turn = min(self._world.random.choice(TURN_SECONDS), patience)
            self._agent.process.after(PAUSE_SECONDS + turn, answer)

    def _halt(self) -> None:
        self.run.is_executing = self.run.has_place = False
        if self._command:
            self._command.cancelled = True

    def _exit(self, outcome: Outcome) -> None:
        self.run.fate = outcome
        self.signal(outcome)

    def _fail(self, cause: Cause, mishap: str) -> None:
        self.run.mishap = mishap
        self._agent.tell(events.Stopped(*self._names, Outcome(cause, detail=mishap)))

    def _begin(self, work: Callable[..., Coroutine[Any, Any, None]], *arguments: Any) -> None:
        async def guarded() -> None:
            try:
                await work(*arguments)
            except TidepoolError as error:
                self._fail(cause_of(error, self._is_prepared), error.message)

        self._tasks.append(self._agent.process.spawn(guarded))

    async def _prepare(self) -> None:
        agent, run = self._agent, self.run
        await sleep(self._world.random.choice(PREPARE_SECONDS) + self._world.extra_prepare_seconds)
        if agent.machine.trouble is Cause.HOST_FAULT:
            run.met_a_broken_host = True
            return self._fail(Cause.HOST_FAULT, "its host is broken")
        if agent.disk.is_full:
            return self._fail(Cause.NO_ROOM if run.origin else Cause.LOST, "its host's disk is full")
        for parent in self._order.spec.job_data:
            await self._read_results(parent)
        while self._order.awaits_copy and (run.job, run.origin) not in agent.disk.synced:
            await sleep(PREPARE_SECONDS[1])
        if run.origin:
            state = agent.read((run.job, run.origin))
            if state is None:
                return self._fail(Cause.BAD_COPY, "its copy is bad")
            if not covers(state, self._order.record.output):
                return self._fail(Cause.CANNOT_START, "its checkpoint does not go with the committed output")
            run.began_with = run.lines = state.lines
            draft = self._order.draft
            run.fate, self._carried = state.fate, state.carried if draft and draft.carries_output else ()
        elif files := self._order.spec.first_files:
            await self._agent.ask_vault(ReadInputs(agent.machine.desktop.name, run.job, files.digest).put_to)
            if self._order.spec.resume_end:  # which the oracle checked when the vault took it
                run.fate = Outcome(Cause.EXITED, 0)
        self._is_prepared = True
        return agent.tell(events.Prepared(*self._names))

    async def _read_results(self, parent: JobId) -> None:
        host, job = self._agent.machine.desktop.name, self.run.job
        given = []
        for each in (await self._agent.ask_vault(ListResults(host, job, parent, 0, MAX_PAGE).put_to)).results:
            grant = (await self._agent.ask_vault(ReadInputs(host, job, of=each.job).put_to)).grant
            given.append(replace(each, bundle=grant and grant.bundle))
        self._world.oracle.lineage.reading(job, parent, given)

    async def _execute(self) -> None:
        agent, run, program, random = self._agent, self.run, self.run.program, self._world.random
        limits = agent.machine.desktop.limits
        refuses = agent.machine.fails_restores or (limits and limits.open_files < program.open_files)
        fails = refuses and self._world.oracle.bound_to(self._order.record)
        if fails or (run.origin and agent.machine.trouble is Cause.CANNOT_RESTORE):
            self._world.note("a restore failed")
            run.met_a_broken_host, run.mishap = True, "its host cannot restore it"
            return self.signal(Outcome(Cause.CANNOT_RESTORE, detail=run.mishap))
        if not program.starts or agent.machine.trouble is Cause.CANNOT_START:
            run.met_a_broken_host = program.starts
            return self._exit(Outcome(Cause.CANNOT_START))
        self._is_up, size = True, run.program.size
        self._answer_soon()
        while len(run.lines) < program.steps or (program.lingers and self._world.jobs_linger):
            self._use_memory(program.uses[2 * len(run.lines) > program.steps])
            await sleep(program.step_seconds / self._world.oracle.speed_on(agent.machine))
            while self._stands:
                await sleep(program.step_seconds)
            run.lines += (f"{run.ticket}:{len(run.lines)}",)
            run.stepped_at = self._world.clock.now
            if random.random() < program.fail_chance:
                return self._exit(Outcome(Cause.EXITED, 1))
            if 2 * len(run.lines) > program.steps and program.memory > self._order.record.needs.memory:
                return self._exit(Outcome(Cause.MEMORY_LIMIT))
            if 2 * len(run.lines) > program.steps and program.grows_to:
                run.program = replace(program, size=program.grows_to)
            if size != (size := run.program.size):
                agent.process.run(agent.tell, events.Measured(*self._names, size))
            if program.safe_every and len(run.lines) % program.safe_every == 0 and not self._answers_at_once:
                self._may_go_on = Reply()
                agent.process.run(agent.tell, events.SafePoint(*self._names))
                await self._may_go_on
        return self._exit(Outcome(Cause.EXITED, 0))

    def _use_memory(self, size: int) -> None:
        if size > self.run.memory:
            self.run.memory = size
            self._world.oracle.memory_grew(self.run.machine)
            unused = max(self._order.record.needs.memory - size - MARGIN_BYTES, 0)
            self._agent.process.run(self._agent.tell, events.MemoryUnused(*self._names, unused))

    async def _save(self, order: effects.Capture, lines: Lines) -> None:
        agent, run = self._agent, self.run
        if order.base and self._world.random.random() < 0.5:  # a capture reads only some of its base
            agent.read((run.job, order.base))
        overtaken = len(lines) * LINE_BYTES < self._uploaded.stdout.length
        if run.platform and agent.machine.declines and not order.end:
            self._world.note("a snapshot was declined")
            return self._capture_failed(order.number, "It holds a device.", is_declined=True)
        has_room = self._has_room_to_capture()
        if self._order.spec.snapshots:
            run.lacks_disk_until = min(run.lacks_disk_until, self._world.clock.now) if has_room else inf
        if not has_room:
            return self._capture_failed(order.number, f"It does not fit in the disk {LENT_ROOM}")
        if overtaken:
            return self._capture_failed(order.number)
        while order.parks and self._is_uploading:
            await sleep(0.2)
        prints_too_much = run.program.steps % 4 == 0  # to carry, as some jobs do
        if order.parks and self.may_carry:
            await self._upload(order.epoch, lines, order.committed)
        elif order.parks and not (order.end or agent.is_old or prints_too_much):
            self._carry(lines[self._uploaded.stdout.length // LINE_BYTES :])
        if order.parks:
            self._is_uploading, unsent = True, lines[self._uploaded.stdout.length // LINE_BYTES :]
            output, receipts = (
                Output(head_after(self._uploaded.stdout, unsent)),
                beyond(order.committed, self._receipts),
            )
        else:
            output, receipts = await self._upload(order.epoch, lines, order.committed)
        platform = (ANYWHERE if self._answers_at_once else None) if order.end else run.platform
        state = State(
            lines, output, run.fate if order.end else None, run.program.size, platform, self._carried
        )
        checkpoint = Checkpoint(order.epoch, order.number, state.root)
        self._world.oracle.captured(run, checkpoint, state)
        delta_size = run.program.delta_size if order.base else state.size
        proposal = Proposal(
            checkpoint,
            output,
            receipts,
            state.size,
            delta_size,
            PAUSE_SECONDS,
            order.ran_seconds,
            order.end,
            base=order.draft or order.base,
            platform=platform,
            carries_output=bool(self._carried),
            limits=ProcessLimits(run.program.open_files) if run.program.open_files and run.platform else None,
            use=ResourceUse(run.memory) if run.memory else None,
        )
        if order.parks:
            note = Note(proposal, self._uploaded, order.follows, agent.core.ahead_of(order.job))
            return await self._park(order, note, state, unsent)
        agent.process.spawn(self._seal, proposal, state)  # which a removal does not interrupt
        return None

    async def _park(self, order: effects.Capture, note: Note, state: State, unsent: Lines) -> None:
        agent, key = self._agent, (order.job, note.proposal.checkpoint)
        agent.disk.notes[order.job] = note, unsent
        copy = await agent.keep(key, state) if agent.has_room_for(order.job, state.size) else None
        self._world.note("a job was parked" if copy else "a job could not be parked")
        parked = replace(note.parked, proposal=None)
        agent.tell(events.Parked(order.job, parked, copy) if copy else events.Unparked(*key))
        self._is_uploading = False
        proposal = note.proposal
        if unsent or (proposal.carries_output and not self.may_carry):
            _, receipts = await self._upload(order.epoch, state.lines, order.committed, in_full=True)
            proposal = replace(proposal, receipts=receipts, carries_output=False)
        if copy and key in agent.disk.written:
            agent.tell(events.Captured(*self._names, proposal, copy))
        else:
            await self._seal(proposal, state)

    def _has_room_to_capture(self) -> bool:
        """As on a host with no memory to spare, since that is when its disk matters."""
        agent, size = self._agent, self.run.program.size
        set_aside = agent.core.spare_disk[0] if self._order.spec.snapshots and not agent.disk.is_full else 0
        return size < set_aside or agent.has_room_for(self.run.job, size)

    async def _seal(self, proposal: Proposal, state: State) -> None:
        agent, key = self._agent, (self.run.job, proposal.checkpoint)
        if proposal.base:
            agent.bases[key] = proposal.base
        copy = agent.hold(key, state, until_saved=bool(proposal.base))
        agent.tell(events.Captured(*self._names, proposal, copy))

    def _capture_failed(self, number: int, trouble: str = "", *, is_declined: bool = False) -> None:
        self.run.captured_ahead.pop(number, None)
        self._agent.tell(
            events.CaptureFailed(*self._names, trouble, is_declined, PAUSE_SECONDS * is_declined)
        )

    async def _upload_end(self, order: effects.UploadEnd) -> None:
        agent, run = self._agent, self.run
        await self._upload(order.epoch, run.lines, order.committed)
        while await self._room(order.epoch) < run.program.results_size:
            agent.tell(events.ResultsRefused(*self._names, "its results do not fit"))
            await sleep(QUOTA_RETRY_SECONDS)
        has_run = run.origin or order.outcome.cause is not Cause.CANNOT_START  # or it has made no results
        await sleep(run.program.results_seconds if has_run else 0.0)
        await self._room(order.epoch)
        output, receipts = await self._upload(order.epoch, run.lines, order.committed, in_full=True)
        results = SIGNER.results(run.job, Bundle(digest_of(run.lines), run.program.results_size))
        agent.tell(events.EndUploaded(*self._names, Ending(order.outcome, output, receipts, results)))

    async def _upload(
        self, epoch: int, lines: Lines, committed: Output, *, in_full: bool = False
    ) -> tuple[Output, tuple[SegmentReceipt, ...]]:
        while self._is_uploading:
            await sleep(0.2)
        self._is_uploading, fresh = True, lines[self._uploaded.stdout.length // LINE_BYTES :]
        if fresh or self._carried:
            asking = self._agent.process.spawn(self._send, epoch, fresh)
            self._tasks.append(asking)
            while self._is_uploading and (in_full or not self.may_carry):
                self._may_go_on_uploading = Reply()
                await self._may_go_on_uploading
            if self._is_uploading:
                self._carry(fresh)
            asking.cancelled = True
        self._is_uploading = False
        if self._refusal:
            raise self._refusal
        self._receipts = [each for each in self._receipts if each.after.length > committed.stdout.length]
        return self._uploaded, tuple(self._receipts)

    def _carry(self, fresh: Lines) -> None:
        if fresh:
            self._world.note("a capture carried its output")
            self._carried += ((self._uploaded.stdout, fresh),)
            self._uploaded = Output(head_after(self._uploaded.stdout, fresh))

    async def _send(self, epoch: int, fresh: Lines) -> None:
        try:
            await self._room(epoch)
        except TidepoolError as error:
            self._refusal = error
        else:
            for before, lines in [*self._carried, *[(self._uploaded.stdout, fresh)] * bool(fresh)]:
                receipt = self._world.vault.append(self.run.job, before, lines)
                self._receipts = sorted({*self._receipts, receipt}, key=lambda each: each.after.length)
            self._carried, self._uploaded = (), Output(receipt.after)
        self._is_uploading = False
        self._may_go_on_uploading.give(None)

    def hear_news(self, *, is_alone: bool) -> None:
        self.may_carry = is_alone
        self._may_go_on_uploading.give(None)

    def hand_in_output(self, epoch: int) -> None:
        async def hand_in() -> None:
            receipts = (await self._upload(epoch, (), Output()))[1]
            self._agent.tell(events.OutputVouched(*self._names, receipts))

        if self._carried or self._agent.core.owes_receipts(self.run.job):
            self._begin(hand_in)

    async def _room(self, epoch: int) -> int:
        """Leave to write to the vault, as what is left of the quota."""
        while self._world.vault.is_full:
            await sleep(RETRY_SECONDS)
        answer = await self._agent.ask_vault(
            WriteForJob(self._agent.machine.desktop.name, self.run.job, epoch).put_to
        )
        assert answer.grant is not None
        return answer.grant.room


def covers(state: State, committed: Output) -> bool:
    return state.output == committed
