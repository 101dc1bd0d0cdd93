"""Accounts for every step that a job does again (rules 17 to 19).

At each start, whatever had more of the job's work must have a reason not to be its origin. An instance or a
copy that a fault destroyed needs none, so only what the pool itself ends, deletes or passes over is judged.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from math import inf

from drills.chaos.disk import Key, is_intact
from drills.chaos.hardware import Hardware
from drills.chaos.program import Lines, State
from drills.chaos.run import Run
from drills.chaos.stage import Stage
from tidepool.model.ids import JobId
from tidepool.model.job import Cause, Checkpoint, JobRecord, JobState
from tidepool.model.reasons import NO_HOLDERS, Reason

PROMISE = "rule 17"
NOTICE_SECONDS = 10.0  # for the pool to learn that a fault is over
OWNERS_DEADLINE_SECONDS = 600.0  # the shortest for which a leaving or reclaimed host keeps a job
LATE_SECONDS = 180.0  # for a host that left in good order
EXIT_SECONDS = 15.0  # within which a job that saves itself must answer a stop
LINK_CROSSINGS = 3.0  # of a whole copy, to save it and to restore from it

FAULT, OWNER, USER = "a fault hid it", "its host's owner took it", "its job was stopped or failed"
QUICKER, UNUSABLE = "doing it again was quicker", "it could not be captured, saved or resumed"


@dataclass(frozen=True)
class Work:
    """An instance, or a copy of one of its captures."""

    run: Run
    machine: Hardware
    lines: Lines
    checkpoint: Checkpoint | None = None

    def __str__(self) -> str:
        what = f"capture {self.checkpoint.number} of " if self.checkpoint else ""
        return f"{what}epoch {self.run.epoch} on {self.machine.node}"


@dataclass(frozen=True)
class Discard:
    work: Work
    at: float
    stood_seconds: float  # by then, since its instance's last step
    reason: str


@dataclass(frozen=True)
class PutOff:
    """An objection to a start, while an instance that is as far runs on under another controller."""

    apart: Run
    start: Run
    work: Work
    how: str


class WorkAccount:
    def __init__(
        self, world: Stage, admits: Callable[[JobId, str], bool], require: Callable[[object, str, str], None]
    ) -> None:
        self.is_binding = False
        self._world, self._admits, self._require = world, admits, require
        self._runs: defaultdict[JobId, list[Run]] = defaultdict(list)  # that the pool has not ended
        self._makers: dict[Key, Run] = {}
        self._discards: defaultdict[JobId, list[Discard]] = defaultdict(list)
        self._settled: set[tuple[Run, int]] = set()  # with its steps, when a start accounted for them
        self._put_off: list[PutOff] = []
        self._ordered_at: dict[Run, float] = {}

    def preparing(self, run: Run) -> None:
        self._ordered_at[run] = self._world.clock.now

    def captured(self, run: Run, checkpoint: Checkpoint) -> None:
        self._makers[run.job, checkpoint] = run

    def recorded(self, old: JobRecord, new: JobRecord) -> None:
        """A user's hold and a job's failure both go back to what was saved, and the manual says so."""
        is_held = new.state is JobState.HELD and new.reason_code == Reason.HELD_BY_OWNER
        is_tried_elsewhere = len(new.faults) > len(old.faults) and new.reason_code == Cause.EXITED
        is_unsavable = is_tried_elsewhere and old.reason_code in NO_HOLDERS  # see bug 11857
        if (is_held and old.state is not JobState.HELD) or new.failures > old.failures or is_unsavable:
            self._discards.pop(new.id, None)
            for work in self._existing(new.id):
                self._settled.add((work.run, len(work.lines)))
                work.run.is_written_off = True

    def ending(self, run: Run) -> None:
        """Its host removes it, or leaves in good order."""
        if run in self._runs[run.job]:
            self._runs[run.job].remove(run)
            self._judge_put_off([run], is_fault=False)
            others = self._runs[run.job]
            is_outrun = any(each.is_executing and len(each.lines) >= len(run.lines) for each in others)
            if not (is_outrun or self._is_captured(run)):
                self._discard(Work(run, run.machine, run.lines))

    def deleting(self, machine: Hardware, key: Key) -> None:
        """What is only on the runner's own host does not stand in for a copy on another."""
        if state := _copy_on(machine, key):
            work = Work(self._makers[key], machine, state.lines, key[1])
            if not any(self._stands_in(each, work) for each in self._existing(key[0])):
                self._discard(work)

    def leaving(self, machine: Hardware, *, is_erased: bool) -> None:
        for run in [run for runs in self._runs.values() for run in runs if run.machine is machine]:
            self.ending(run)
        for key in [*machine.in_memory, *(machine.disk.written if is_erased else ())]:
            state = _copy_on(machine, key)
            if state and (is_erased or key not in machine.disk.written):
                work = Work(self._makers[key], machine, state.lines, key[1])
                if not any(self._outlasts(each, work) for each in self._existing(key[0])):
                    self._discard(work)

    def destroyed(self, machine: Hardware) -> None:
        for runs in self._runs.values():
            self._judge_put_off([run for run in runs if run.machine is machine], is_fault=True)
            runs[:] = [run for run in runs if run.machine is not machine]

    def starting(self, run: Run, committed: Lines) -> None:
        run.stepped_at = self._world.clock.now
        if run.lines[: len(committed)] == committed:  # or a cut-off controller has made a trial in vain
            self._account_for(run)
        self._runs[run.job].append(run)

    def _account_for(self, run: Run) -> None:
        now, since = self._world.clock.now, self._ordered_at[run]
        others = (each for each in self._runs[run.job] if _runs_apart(each, run))
        apart = max(others, key=lambda each: len(each.lines), default=None)
        living = len(apart.lines) if apart else 0
        passed_over = [
            Discard(each, now, now - each.run.stepped_at, self._why_not_from(each, since, run.machine))
            for each in self._existing(run.job)
            if each.checkpoint or each.run.is_executing or not self._is_captured(each.run)
        ]
        for each in self._discards.pop(run.job, []) + passed_over:
            work = each.work
            steps = len(work.lines) - len(run.lines)
            is_ahead = steps > 0 and work.lines[: len(run.lines)] == run.lines
            if is_ahead and (work.run, len(work.lines)) not in self._settled:
                seconds = steps * run.program.step_seconds
                is_quicker = seconds <= max(each.stood_seconds, self._seconds_to_fetch(work, run.machine))
                reason = each.reason or (QUICKER if is_quicker else "")
                fate = "is still there" if each in passed_over else f"was given up at {each.at:.1f} s"
                how = f"{run.job} repeats {seconds:.0f} s, with no reason: {work} had that work, and {fate}"
                if apart and len(work.lines) <= living:
                    self._put_off += [] if reason else [PutOff(apart, run, work, how)]
                    continue
                self._require(reason or not self.is_binding, PROMISE, how)
                self._world.note(
                    f"work was repeated: {reason or 'with no reason'}", run.job, steps, str(work)
                )
        for each in passed_over:
            if len(each.work.lines) > max(len(run.lines), living):
                self._settled.add((each.work.run, len(each.work.lines)))
                each.work.run.outrun_by = run

    def _judge_put_off(self, gone: list[Run], *, is_fault: bool) -> None:
        """An objection lapses only if its start goes first, or a fault destroys that very work."""
        for each in self._put_off:
            is_destroyed = is_fault and each.work.machine is each.apart.machine
            if each.apart in gone and each.start not in gone and not is_destroyed:
                self._require(not self.is_binding, PROMISE, f"{each.how}. Its runner then gave way")
        self._put_off = [each for each in self._put_off if not (each.apart in gone or each.start in gone)]

    def _existing(self, job: JobId) -> Iterator[Work]:
        for run in self._runs[job]:
            yield Work(run, run.machine, run.lines)
        for machine in self._world.machines.values():
            for key in dict.fromkeys((*machine.in_memory, *machine.disk.written)):
                if key[0] == job and (state := _copy_on(machine, key)):
                    yield Work(self._makers[key], machine, state.lines, key[1])

    def _is_captured(self, run: Run) -> bool:
        return any(each.checkpoint and each.lines == run.lines for each in self._existing(run.job))

    def _stands_in(self, other: Work, work: Work) -> bool:
        is_as_far = other != work and other.lines[: len(work.lines)] == work.lines
        is_at_work = any(
            run.machine is other.machine and run.is_executing for run in self._runs[work.run.job]
        )
        return is_as_far and (other.machine is work.machine or not is_at_work)

    def _outlasts(self, other: Work, work: Work) -> bool:
        """A host that leaves may count on a runner, but on nothing that is about to leave too."""
        is_as_far = other != work and other.lines[: len(work.lines)] == work.lines
        is_on_disk = (work.run.job, other.checkpoint) in other.machine.disk.written
        lasts = is_on_disk and other.machine.desktop.lab not in self._world.layout.erased
        return is_as_far and (lasts or other.machine.leaves_since == inf)

    def _discard(self, work: Work) -> None:
        now, run, machine = self._world.clock.now, work.run, work.machine
        is_overdue = now >= min(machine.leaves_since, machine.reclaimed_at) + OWNERS_DEADLINE_SECONDS
        reason = OWNER if is_overdue else self._why_not_from(work, now)
        self._discards[run.job].append(Discard(work, now, now - run.stepped_at, reason))

    def _why_not_from(self, work: Work, since: float, target: Hardware | None = None) -> str:
        run, machine = work.run, work.machine
        if run.is_written_off or (work.checkpoint is None and run.fate):
            return USER
        if work.checkpoint is None and run.was_signalled:
            return FAULT
        if (run.outrun_by and run.outrun_by.is_executing) or self._is_hidden(machine, since, target):
            return FAULT
        if machine.cleared_at >= since - NOTICE_SECONDS or since >= machine.left_at + LATE_SECONDS:
            return OWNER
        if work.checkpoint is None and not ((target and run.is_executing) or self._can_capture(run)):
            return UNUSABLE
        usable = [
            each
            for each in self._world.machines.values()
            if self._admits(run.job, each.desktop.campus) and not (each.is_revoked or each.disk.is_full)
        ]
        labs = {each.desktop.lab for each in usable if each is not machine}
        can_resume = any(each.desktop.can_resume(run.platform) for each in usable)
        return "" if can_resume and self._world.layout.can_keep(labs) else UNUSABLE

    def _is_hidden(self, machine: Hardware, since: float, target: Hardware | None) -> bool:
        """From a controller, from the host that starts the job, or with its whole campus from the brokers."""
        since -= NOTICE_SECONDS
        if machine.is_revoked or machine.silent_until >= since:
            return True
        sites = {f"{each.desktop.campus}-site" for each in (machine, target) if each}
        controllers = (f"{campus}-site" for campus in self._world.layout.campuses)  # any may stand in
        paths = [{machine.node, other} for other in (*controllers, target and target.node)]
        if target is None or len(sites) > 1 or machine.controller != target.controller:
            brokers = [f"broker{number + 1}" for number in range(self._world.layout.brokers)]
            paths += [{site, broker} for site in sites for broker in brokers]
        network = self._world.network
        stalled = (*network.blocked, *(path for path, at in network.stalled_at.items() if at >= since))
        return any(set(path) in paths for path in stalled)

    def _can_capture(self, run: Run) -> bool:
        machine, program = run.machine, run.program
        if run.platform and self._world.layout.imitates_snapshots:
            return not (machine.declines or machine.disk.is_full)
        return not run.was_reclaimed and 0 < program.safe_every * program.step_seconds < EXIT_SECONDS

    def _seconds_to_fetch(self, work: Work, target: Hardware) -> float:
        plans, is_far = self._world.layout.plans, work.machine.desktop.campus != target.desktop.campus
        rates = [plan.share * lab.link for plan in plans for lab in plan.labs]
        rates += [plan.share * plan.uplink for plan in plans if is_far]
        return LINK_CROSSINGS * work.run.program.size / min(rates, default=inf)


def _runs_apart(run: Run, start: Run) -> bool:
    """While a campus changes controllers, each takes the other's hosts for silent. Nothing is lost yet."""
    here, there = run.machine, start.machine
    is_split = here.desktop.campus == there.desktop.campus and here.controller != there.controller
    return is_split and run.is_executing


def _copy_on(machine: Hardware, key: Key) -> State | None:
    state = machine.disk.written.get(key) or machine.in_memory.get(key)
    return state if state and is_intact(key[1], state) else None
