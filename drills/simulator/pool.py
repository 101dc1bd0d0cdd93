"""Runs a scenario on the product's cores. Heartbeats are not sent: silence is noticed when it would be."""

from collections import Counter
from random import Random
from typing import cast

from msgspec.structs import replace

from drills.scenario import Action, Group, Scenario
from drills.simulator.accounts import Account, Accounts
from drills.simulator.clock import Clock
from drills.simulator.costs import Costs
from drills.simulator.desktop import Desktop
from drills.simulator.lending import Lending, offers
from drills.simulator.observer import Observer, protected
from drills.simulator.runs import Run
from drills.simulator.servers import Servers
from drills.simulator.transfers import Transfers
from drills.simulator.vaults import Vaults
from drills.simulator.wires import Wires, address_of
from drills.trace import Arrivals, Outage, Outages, outages, timeline
from tidepool.host.core import events
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import (
    BUSY_BEAT_SECONDS,
    IDLE_BEAT_SECONDS,
    SILENCE_SECONDS,
    Holding,
    JobOrder,
    SetResultRate,
    ShareInputs,
    Transfer,
    TransferFailed,
    Vitals,
)
from tidepool.model.job import Checkpoint, JobRecord, JobState
from tidepool.policy.liveness import CHECK_SECONDS
from tidepool.policy.tuning import Tuning
from tidepool.site.fleet import Host

SAMPLE_SECONDS = 30.0
AGE_SECONDS = 410.0  # out of step with the class changes
METER_SECONDS = 1800.0
FILLING_STEP_SECONDS = 10
RESUBMIT_SECONDS = 0.5  # for a user to see a job's end and submit the next
POWER_OFF_HOSTS = 20  # an outage of this many at once is followed up by itself


class Pool:
    def __init__(
        self, scenario: Scenario, seed: int, tuning: Tuning, costs: Costs, begin: float = 0.0
    ) -> None:
        self.clock = Clock(begin)
        self.wires = Wires(scenario)
        self.costs = costs
        self.disk_rate = float(scenario.disk_rate)
        self.accounts = Accounts(begin)
        self.accounts_by_job: dict[str, Account] = {}
        self.runs: dict[str, Run] = {}
        self.transfers = Transfers(self.clock, self.wires, costs, self.disk_rate, self.accounts_by_job)
        self._scenario = scenario
        self._random = Random(seed)
        self._arrivals = Arrivals(scenario, seed, begin)
        self._outages = Outages()
        by_lab = offers(scenario)
        self.desktops = {
            node.name: Desktop(node.name, node.campus, node.lab, by_lab[node.lab], self)
            for node in scenario.nodes()
            if node.lab
        }
        self._turns = dict.fromkeys(self.desktops, 0)  # voids what was planned for a host that has changed
        self._lending = Lending(scenario, self.accounts)
        self._observer = Observer(self.accounts, self.desktops, self.runs)
        self._servers = Servers(scenario, tuning, seed, self.clock, self._deliver, self._committed)
        self.vaults = Vaults(self.clock, self.wires, self._servers.share_uplinks)
        self._servers.settle()
        faults = outages(scenario, seed)
        for outage in faults:
            is_on_hosts = outage.nodes and all(node in self.desktops for node in outage.nodes)
            if not (
                is_on_hosts
                or outage.cause in (Group.RUNNER, Group.HOLDERS)
                or outage.action is Action.KILL_RELAY
            ):
                raise TidepoolError(Code.INVALID, f"Only hosts fail in a simulation, and not {outage.cause}.")
        self._timeline = timeline(faults, begin)[::-1]  # kept off the agenda, which stays small
        while self._timeline and self._timeline[-1][0] < begin:
            outage = self._timeline.pop()[2]
            self._outages.begin(outage, outage.nodes)
        for desktop in self.desktops.values():
            self._lending.note(desktop.name, begin, absent=bool(self._absences(desktop)))
            self._boot(desktop, 0)
        self._plan_next_fault()
        seconds = scenario.load.filling if begin else scenario.load.ramp
        filling = range(int(begin), int(begin + seconds) + FILLING_STEP_SECONDS, FILLING_STEP_SECONDS)
        for at in sorted({0.0, *filling, *(kind.at for kind in scenario.jobs)}):
            self.clock.at(at, self._submit)
        if scenario.load.backlog:
            self.clock.at(scenario.duration, self._withdraw_backlog)
        self.clock.after(0.0, self._sample)
        self.clock.after(METER_SECONDS, self._meter_writes)
        self.clock.after(AGE_SECONDS, self._sample_ages)

    @property
    def unfinished(self) -> int:
        return len(self.accounts.jobs) - self._observer.finished

    def run(self, until: float) -> None:
        self.clock.run(until, self._servers.settle)
        self._observer.book_running(until)
        self._lending.book(until)
        self.accounts.write(until, [desktop.hardware.written for desktop in self.desktops.values()])

    def retune(self, tuning: Tuning) -> None:
        for campus in self._servers.campuses.values():
            campus.state.tuning = tuning

    def close(self) -> None:
        self._observer.book_waiting(self.clock.now)

    def saved(self, job: str) -> Checkpoint | None:
        record = self._observer.records.get(job)
        return record.checkpoint if record else None

    def protected(self, job: str) -> Checkpoint:
        """What a restore would go on from."""
        record = self._observer.records.get(job)
        return (record and protected(record)) or Checkpoint(0, 0, "0")

    def hear(self, desktop: Desktop, report: Holding | Vitals | TransferFailed) -> None:
        if isinstance(report, TransferFailed):
            self.accounts.refusals[report.fault.value] += 1
        self._servers.campuses[desktop.campus].host_said(self._host(desktop), report, self.clock.now)

    def _host(self, desktop: Desktop) -> Host:
        """As its controller knows it. The controller is about to be told something."""
        self._servers.stirred[desktop.campus] = None
        return cast(Host, self._servers.campuses[desktop.campus].host(desktop.name))

    def _deliver(self, host: str, order: JobOrder) -> None:
        desktop = self.desktops[host]
        if desktop.connected and isinstance(order, SetResultRate):
            desktop.drain(order)
        elif desktop.connected and isinstance(order, Transfer) and order.id in desktop.carriages:
            self.transfers.set_rate(desktop, order.id, order.rate)  # all that its core would do
        elif desktop.connected and not isinstance(order, ShareInputs):
            desktop.handle(cast(events.Order, order))

    def _committed(self, record: JobRecord) -> None:
        if record.campus != self._scenario.campuses[0].name and record.checkpoint != self.saved(record.id):
            self.accounts.hour(self.clock.now).uplink_bytes += self.costs.talk_a_save
        self._observer.take(record, self.accounts_by_job[record.id], self.clock.now)
        if record.state is JobState.SUCCEEDED:
            self.clock.after(RESUBMIT_SECONDS, self._submit)

    def _submit(self) -> None:
        now = self.clock.now
        if now < self._scenario.duration:
            for batch in self._arrivals.due(now, self.unfinished):
                if batch.kind.input_size:
                    self.vaults.take_inputs(batch.kind.input_size)
                for job, task in zip(self._servers.submit(batch), batch.tasks, strict=True):
                    self.accounts_by_job[job] = account = Account(batch, task, now)
                    self.accounts.jobs.append(account)

    def _withdraw_backlog(self) -> None:
        for job, account in self.accounts_by_job.items():
            if account.started_at is None:
                self._servers.cancel(account.batch.user, job)
        self.accounts.jobs = [account for account in self.accounts.jobs if account.started_at is not None]

    def _sample(self) -> None:
        hour = self.accounts.hour(self.clock.now)
        hour.job_seconds += len(self._observer.records) * SAMPLE_SECONDS
        busy = Counter(self._observer.running_on())
        for name in self._servers.campuses:
            hour.busy[name] = hour.busy.get(name, 0.0) + busy[name] * SAMPLE_SECONDS
        self.clock.after(SAMPLE_SECONDS, self._sample)

    def _sample_ages(self) -> None:
        self._observer.note_ages(self.clock.now)
        self.clock.after(AGE_SECONDS, self._sample_ages)

    def _meter_writes(self) -> None:
        for desktop in self.desktops.values():
            desktop.meter_writes()
        self.clock.after(METER_SECONDS, self._meter_writes)

    def _plan_next_fault(self) -> None:
        if self._timeline:
            at, begins, outage = self._timeline.pop()
            self.clock.at(at, self._begin if begins else self._end, outage)
            self.clock.at(at, self._plan_next_fault)

    def _begin(self, outage: Outage) -> None:
        if outage.action is Action.KILL_RELAY:
            for controller in outage.nodes:
                self.transfers.kill_relay(address_of(controller))
            return
        nodes = outage.nodes or self._victims(outage)
        self._outages.begin(outage, nodes)
        self._apply(outage, nodes)
        if len(outage.nodes) >= POWER_OFF_HOSTS:
            self._observer.note_exposed(outage.cause, self.clock.now)

    def _end(self, outage: Outage) -> None:
        self._apply(outage, self._outages.end(outage))

    def _victims(self, outage: Outage) -> tuple[str, ...]:
        """Nobody, if that job has no runner or holders at this moment."""
        jobs = list(self.accounts_by_job)
        record = self._observer.records.get(jobs[outage.job]) if outage.job < len(jobs) else None
        if record and outage.cause == Group.HOLDERS:
            return outage.of_holders(list(record.holders))
        return (record.runner.host,) if record and record.runner else ()

    def _apply(self, outage: Outage, nodes: tuple[str, ...]) -> None:
        for name in nodes:
            desktop = self.desktops[name]
            if self.wires.set_slow(name, Action.SLOW in self._outages.actions(name)):
                self.transfers.repace(desktop)
            actions = self._absences(desktop)
            was_connected, was_busy = desktop.connected, desktop.core is not None and desktop.core.is_busy
            runs = list(desktop.runs.values())
            self._lending.note(name, self.clock.now, absent=bool(actions))
            if actions - {Action.PAUSE}:
                desktop.power_off(outage.cause)
                if Action.WIPE in actions:
                    desktop.store.shelves.clear()
            elif desktop.core is None:
                self._turns[name] += 1
                self.clock.after(
                    self.costs.agent_start + desktop.store.verify_seconds,
                    self._boot,
                    desktop,
                    self._turns[name],
                )
            elif actions and desktop.paused_at is None:
                desktop.pause("pause")
            elif not actions and desktop.paused_at is not None:
                desktop.resume()
                self._connect(desktop)
            if was_connected and not desktop.connected:
                self._lose_touch(desktop, runs, was_busy, reset=bool(actions & {Action.KILL, Action.WIPE}))

    def _absences(self, desktop: Desktop) -> set[Action]:
        return self._outages.actions(desktop.name) - {Action.SLOW}

    def _lose_touch(self, desktop: Desktop, runs: list[Run], was_busy: bool, *, reset: bool) -> None:
        beat = BUSY_BEAT_SECONDS if was_busy else IDLE_BEAT_SECONDS
        last_heard = self.clock.now - self._random.uniform(0, beat)
        noticed_at = last_heard + beat + SILENCE_SECONDS + self._random.uniform(0, CHECK_SECONDS)
        noticed_at = self.clock.now + 0.03 if reset else noticed_at
        for run in runs:
            run.noticed_at = noticed_at
        self.clock.at(noticed_at, self._notice, desktop, None if reset else last_heard)

    def _notice(self, desktop: Desktop, last_heard: float | None) -> None:
        campus = self._servers.campuses[desktop.campus]
        if desktop.connected:
            return
        if last_heard is None:
            campus.host_died(self._host(desktop), self.clock.now)
        else:
            campus.host_silent(self._host(desktop), last_heard, self.clock.now)

    def _boot(self, desktop: Desktop, turn: int) -> None:
        if turn == self._turns[desktop.name] and not self._absences(desktop):
            desktop.boot()
            self._connect(desktop)

    def _connect(self, desktop: Desktop) -> None:
        assert desktop.core
        now, desktop.connected = self.clock.now, True
        hello = replace(desktop.core.hello(1, 0, None, now), streams=True, own_address=desktop.name)
        campus, host = self._servers.campuses[desktop.campus], self._host(desktop)
        campus.host_joined(host, hello, desktop.name, now)
        if desktop.name in self.wires.closed:
            campus.host_probed(host, None, now)
