"""One desktop: the product's host core, with its work imitated.

A checkpoint's root is the seconds of work that it holds, so any host can tell what a delta would weigh.
"""

from collections.abc import Callable
from math import inf
from typing import Any, Protocol

from drills.simulator.accounts import Account
from drills.simulator.clock import Clock
from drills.simulator.costs import Costs
from drills.simulator.runs import Run
from drills.simulator.streams import Stream
from drills.simulator.vaults import Vaults
from drills.simulator.wires import Wires
from tidepool.host.core import HostCore, effects, events
from tidepool.model.fleet import Offer
from tidepool.model.host_messages import (
    UNGRANTED_RATE,
    Drain,
    Holding,
    Prepare,
    Transfer,
    TransferFailed,
    TransferFault,
    Vitals,
)
from tidepool.model.job import Cause, Checkpoint, Ending, Outcome, Output, Proposal
from tidepool.model.spec import Bundle

NO_OUTPUT = Output()
INPUTS_SHARE_OF_DISK = 10  # as in host/agent.py


class Carriage:
    """One transfer, which moves only while both ends want it and are awake."""

    def __init__(self, order: Transfer, now: float) -> None:
        self.order = order
        self.ends: list[Desktop] = []
        self.stream: Stream | None = None
        self.began_at = now


class Surroundings(Protocol):
    clock: Clock
    wires: Wires
    vaults: Vaults
    costs: Costs
    disk_rate: float
    desktops: dict[str, "Desktop"]
    accounts_by_job: dict[str, Account]
    runs: dict[str, Run]  # by ticket
    carriages: dict[str, Carriage]

    def saved(self, job: str) -> Checkpoint | None: ...

    def hear(self, desktop: "Desktop", report: Holding | Vitals | TransferFailed) -> None: ...


class Desktop:
    def __init__(self, name: str, campus: str, lab: str, offer: Offer, around: Surroundings) -> None:
        self.name = name
        self.campus = campus
        self.lab = lab
        self.offer = offer
        self.core: HostCore | None = None
        self.connected = False
        self.paused_at: float | None = None
        self.disk: dict[str, dict[Checkpoint, events.Copy]] = {}
        self.runs: dict[str, Run] = {}
        self._around = around
        self._clock = around.clock
        self._boots = 0
        self._wake_at = inf
        self._deferred: list[tuple[Callable[..., object], tuple[Any, ...]]] = []
        self._carriages: dict[str, Carriage] = {}
        self._fetched: dict[
            str, tuple[float, float]
        ] = {}  # by job, when its last copy began and ended arriving
        self.inputs: dict[str, int] = {}  # sizes by digest, the least recently used first
        self._standbys: dict[str, tuple[float, float]] = {}  # by job, the work in it and when it is ready
        self._do: dict[type, Callable[[Any], object]] = {
            effects.MakeCandidate: self._make_candidate,
            effects.Start: self._start,
            effects.SetDue: self._offer_safe_point,
            effects.Continue: lambda effect: None,
            effects.Capture: self._capture,
            effects.UploadEnd: self._upload_end,
            effects.Kill: self._remove,
            effects.Remove: self._remove,
            effects.SendCopy: self._join_transfer,
            effects.ReceiveCopy: self._join_transfer,
            effects.SetRate: self._set_rate,
            effects.CancelTransfer: lambda effect: self._leave_transfer(effect.id),
            effects.DropCopy: self._drop,
            effects.KeepStandby: self._keep_standby,
            effects.DropStandby: lambda effect: self._standbys.pop(effect.job, None),
            effects.VerifyCopy: lambda effect: None,
        }

    @property
    def verify_seconds(self) -> float:
        """How long a starting agent takes to check its copies again."""
        sizes = (max(copy.size for copy in copies.values()) for copies in self.disk.values())
        return sum(sizes) / self._around.disk_rate

    def boot(self) -> None:
        self._boots += 1
        copies = [(job, copy) for job, kept in self.disk.items() for copy in kept.values()]
        self.core = HostCore(self.name, f"{self.name}.{self._boots}", self.offer, self._clock.now, copies)

    def power_off(self, cause: str) -> None:
        self._interrupt(cause)
        for transfer_id in list(self._carriages):
            self._leave_transfer(transfer_id)
        self.core, self.paused_at, self._wake_at = None, None, inf
        self._boots += 1
        self._deferred.clear()
        self.runs.clear()
        self.inputs.clear()
        self._standbys.clear()

    def pause(self, cause: str) -> None:
        self._interrupt(cause)
        self.paused_at = self._clock.now
        for carriage in self._carriages.values():
            if carriage.stream:
                carriage.stream.pace(0)

    def resume(self) -> None:
        assert self.paused_at is not None
        now = self._clock.now
        for run in self.runs.values():
            if run.started_at < inf:
                run.stalled_seconds += now - self.paused_at
                run.since, run.stopped_at, run.noticed_at, run.stopped_by = now, inf, inf, ("move", inf)
            if run.stream:
                run.stream.pace(run.rate)
        self.paused_at = None
        for carriage in list(self._carriages.values()):
            self._leave_transfer(carriage.order.id)
            self.handle(events.TransferEnded(carriage.order.job, carriage.order.id, TransferFault.BROKEN))
        deferred, self._deferred = self._deferred, []
        for action, arguments in deferred:
            self._later(0.0, action, *arguments)

    def handle(self, event: events.Event) -> None:
        core = self.core
        assert core is not None
        for effect in core.handle(event, self._clock.now):
            if work := self._do.get(type(effect)):
                work(effect)
            elif self.connected:
                self._around.hear(self, effect)  # type: ignore[arg-type]
        if (wake_at := core.next_wake) < self._wake_at:
            self._wake_at = wake_at
            self._clock.at(wake_at, self._if_alive, self._boots, self._wake, (wake_at,))

    def drain(self, order: Drain) -> None:
        for run in self.runs.values():
            if run.job == order.job:
                run.pace(order.rate)

    def _interrupt(self, cause: str) -> None:
        now = self._clock.now
        self.connected = False
        for run in self.runs.values():
            run.halt(now)
            if run.stopped_at == inf:
                run.stopped_at, run.stopped_by = now, (cause, now)
            if run.stream:
                run.stream.pace(0)

    def _later(self, seconds: float, action: Callable[..., object], *arguments: Any) -> None:
        self._clock.after(seconds, self._if_alive, self._boots, action, arguments)

    def _if_alive(self, boots: int, action: Callable[..., object], arguments: tuple[Any, ...]) -> None:
        if boots == self._boots and self.paused_at is None:
            action(*arguments)
        elif boots == self._boots:
            self._deferred.append((action, arguments))

    def _wake(self, wanted_at: float) -> None:
        if wanted_at == self._wake_at:
            self._wake_at = inf
            self.handle(events.Wake())

    def _make_candidate(self, effect: effects.MakeCandidate) -> None:
        around, order, now = self._around, effect.order, self._clock.now
        account, saved = around.accounts_by_job[effect.job], order.record.saved
        origin = float(saved.checkpoint.root) if saved else 0.0
        began, ended = self._fetched.pop(effect.job, (now, now))
        run = Run(account, effect.job, effect.ticket, origin, now, ended - began if ended == now else 0.0)
        run.work = origin
        self.runs[run.ticket] = around.runs[run.ticket] = run
        inputs = order.spec.inputs
        if run.job in self._standbys:
            checking = around.costs.check_standby(account.task.state)
            self._later(checking + self._update_standby(run.job, origin), self._prepared, run)
            del self._standbys[run.job]
        elif saved or inputs is None:
            size = account.task.state if saved else 0
            self._later(around.costs.restore(size, around.disk_rate), self._prepared, run)
        elif inputs.digest in self.inputs:
            self._unpack(run, inputs)
        else:
            self._fetch_inputs(run, order, inputs)

    def _keep_standby(self, effect: effects.KeepStandby) -> None:
        seconds = self._update_standby(effect.job, float(effect.checkpoint.root))
        self._later(seconds, self.handle, events.StandbyKept(effect.job, effect.checkpoint))

    def _update_standby(self, job: str, work: float) -> float:
        """Returns how soon it will hold that much work, after any update that is under way."""
        around, now, account = self._around, self._clock.now, self._around.accounts_by_job[job]
        costs, state = around.costs, account.task.state
        if job in self._standbys:
            held, ready_at = self._standbys[job]
            changed = account.batch.delta(abs(work - held))
            ready_at = max(ready_at, now) + costs.update_standby(state, changed, around.disk_rate)
        else:
            ready_at = now + costs.build_standby(state, around.disk_rate)
        self._standbys[job] = (work, ready_at)
        return ready_at - now

    def _fetch_inputs(self, run: Run, order: Prepare, inputs: Bundle) -> None:
        around = self._around
        peers = [around.desktops[peer.name] for peer in order.nearby]
        sharer = next((peer.name for peer in peers if inputs.digest in peer.inputs), None)
        if sharer:
            wires = around.wires.between(sharer, self.name)
            run.stream = Stream(self._clock, wires, inputs.size, lambda: self._unpack(run, inputs))
            run.pace(order.input_rate)
        elif order.from_vault or inputs.size < UNGRANTED_RATE:
            run.stream = around.vaults.download(self.name, inputs.size, lambda: self._unpack(run, inputs))
            run.pace(order.input_rate)
        else:
            self._later(0.0, self.handle, events.Stopped(run.job, run.ticket, Outcome(Cause.BAD_COPY)))

    def _unpack(self, run: Run, inputs: Bundle) -> None:
        cache = self.inputs
        cache.pop(inputs.digest, None)
        while cache and sum(cache.values()) + inputs.size > self.offer.total.disk // INPUTS_SHARE_OF_DISK:
            del cache[next(iter(cache))]
        cache[inputs.digest] = inputs.size
        self._later(self._around.costs.restore(inputs.size, self._around.disk_rate), self._prepared, run)

    def _prepared(self, run: Run) -> None:
        run.ready_at, run.stream = self._clock.now, None
        self.handle(events.Prepared(run.job, run.ticket))

    def _start(self, effect: effects.Start) -> None:
        run = self.runs[effect.ticket]
        run.started_at, run.since = self._clock.now, self._clock.now + self._around.costs.program_start
        run.paused_seconds += self._around.costs.program_start
        self._offer_safe_point(effect)
        self._watch_for_end(run)

    def _offer_safe_point(self, effect: effects.InstanceEffect) -> None:
        account = self.runs[effect.ticket].account
        head_start = 0.0 if effect.job in self.disk else self._around.costs.head_start(account.task.state)
        self._later(
            head_start + account.batch.kind.step / 2, self.handle, events.SafePoint(effect.job, effect.ticket)
        )

    def _watch_for_end(self, run: Run) -> None:
        if run.ticket not in self.runs:
            return
        left = run.account.task.length - run.work_at(self._clock.now)
        if left > 1e-6:
            self._later(left + max(0.0, run.since - self._clock.now), self._watch_for_end, run)
        else:
            self.handle(events.Stopped(run.job, run.ticket, Outcome(Cause.EXITED, 0)))

    def _capture(self, effect: effects.Capture) -> None:
        around, now, run = self._around, self._clock.now, self.runs[effect.ticket]
        state, work = run.account.task.state, run.work_at(now)
        changed = int(run.account.batch.delta(work - float(effect.base.root))) if effect.base else state
        pause = around.costs.pause(state, changed) if effect.base else around.costs.first_pause(state)
        run.captured_at = now
        if effect.end is None:
            offers = (work - run.work) / run.account.batch.kind.step
            held_up = pause + around.costs.unseen_pause + offers * around.costs.unwanted_safe_point
            run.work, run.since = work, max(now, run.since) + held_up
            run.paused_seconds += held_up
        checkpoint = Checkpoint(effect.epoch, effect.number, repr(work))
        proposal = Proposal(checkpoint, NO_OUTPUT, (), state, changed, pause, effect.ran_seconds, effect.end)
        captured = events.Captured(run.job, run.ticket, proposal, events.Copy(checkpoint, state, changed))
        self._later(pause + around.costs.seal(state, changed, around.disk_rate), self._captured, captured)

    def _captured(self, captured: events.Captured) -> None:
        if captured.ticket in self.runs:
            self.disk.setdefault(captured.job, {})[captured.copy.checkpoint] = captured.copy
            self.handle(captured)

    def _upload_end(self, effect: effects.UploadEnd) -> None:
        run = self.runs[effect.ticket]
        uploaded = events.EndUploaded(run.job, run.ticket, Ending(effect.outcome, NO_OUTPUT))
        size = run.account.batch.kind.result_size
        run.stream = self._around.vaults.upload(
            self.name, size, lambda: self._later(0.05, self.handle, uploaded)
        )
        run.pace(UNGRANTED_RATE)

    def _remove(self, effect: effects.InstanceEffect) -> None:
        if run := self.runs.pop(effect.ticket, None):
            run.halt(self._clock.now)
            run.stopped_at = min(run.stopped_at, self._clock.now)
            if run.stream:
                run.stream.pace(0)

    def _drop(self, effect: effects.DropCopy) -> None:
        copies = self.disk[effect.job]
        del copies[effect.checkpoint]
        if not copies:
            del self.disk[effect.job]

    def _join_transfer(self, effect: effects.SendCopy | effects.ReceiveCopy) -> None:
        around, order = self._around, effect.order
        carriage = around.carriages.get(order.id) or Carriage(order, self._clock.now)
        self._carriages[order.id] = around.carriages[order.id] = carriage
        carriage.ends.append(self)
        if len(carriage.ends) < 2:
            return
        target = around.desktops[order.target.name]
        account, work = around.accounts_by_job[order.job], float(order.checkpoint.root)
        held, saved = target.disk.get(order.job, {}), around.saved(order.job)
        gaps = [abs(work - float(base.root)) for base in ([saved] if saved and saved in held else list(held))]
        size = int(account.batch.delta(min(gaps))) if gaps else account.task.state
        copy = events.Copy(order.checkpoint, account.task.state, size)
        wires = around.wires.between(order.source.name, target.name)
        delay = around.costs.verify(copy.size, size, around.disk_rate)
        carriage.began_at = self._clock.now
        carriage.stream = Stream(
            self._clock, wires, size, lambda: target._later(delay, _land, carriage, copy)
        )
        carriage.stream.pace(min(order.rate, around.disk_rate))

    def _set_rate(self, effect: effects.SetRate) -> None:
        carriage = self._carriages.get(effect.id)
        if (
            carriage
            and carriage.stream
            and carriage.order.source.name == self.name
            and len(carriage.ends) == 2
        ):
            awake = all(end.paused_at is None for end in carriage.ends)
            carriage.stream.pace(min(effect.rate, self._around.disk_rate) if awake else 0)

    def _leave_transfer(self, transfer_id: str) -> None:
        if carriage := self._carriages.pop(transfer_id, None):
            carriage.ends.remove(self)
            if carriage.stream:
                carriage.stream.pace(0)
                carriage.stream = None  # they refer to each other
            self._around.carriages.pop(transfer_id, None)

    def finish_transfer(self, carriage: Carriage, copy: events.Copy) -> None:
        order = carriage.order
        self._leave_transfer(order.id)
        if order.target.name == self.name:
            self.disk.setdefault(order.job, {})[copy.checkpoint] = copy
            self._fetched[order.job] = (carriage.began_at, self._clock.now)
            self.handle(events.TransferEnded(order.job, order.id, None, copy))
        else:
            self._if_alive(self._boots, self.handle, (events.TransferEnded(order.job, order.id),))


def _land(carriage: Carriage, copy: events.Copy) -> None:
    for end in list(carriage.ends):
        end.finish_transfer(carriage, copy)
