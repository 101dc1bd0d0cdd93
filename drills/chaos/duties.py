"""Once the faults stop, whatever the pool could start, restore, move, save or repair must soon have been.

What is possible is read from the machines themselves, and not from anything that a server believes.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace
from math import inf

from drills.chaos import audit
from drills.chaos.machine import Machine
from drills.chaos.room import fits
from drills.chaos.run import Run
from drills.chaos.users import Users
from drills.chaos.verdict import require
from drills.chaos.world import World
from tidepool.broker.core import BrokerCore
from tidepool.model.job import FINAL_STATES, JobRecord, JobState, Placement
from tidepool.model.spec import JobSpec
from tidepool.policy.links import Plans
from tidepool.policy.timetable import closes_in

SOON_SECONDS = 130.0  # as `audit.STALL_SECONDS`
BUSY_SHARE = 0.8


class Duties:
    def __init__(self, world: World, users: Users) -> None:
        self._world = world
        self._users = users
        self._waited: dict[str, float] = {}
        self._saves: dict[str, Run] = {}  # those of the duties that are to save an instance
        self._relayed: dict[str, float] = {}  # the bytes of each that a relay has carried
        self._checked_at = world.clock.now

    def check(self) -> None:
        """Call it every few seconds."""
        now, leader = self._world.clock.now, self._world.leader
        self._saves = {}
        owed = list(self._owed(leader)) if leader and not leader.halted else []
        before, passed, self._checked_at = self._waited, now - self._checked_at, now
        self._waited = {duty: before[duty] + passed if duty in before else 0.0 for duty in owed}
        self._relayed = {duty: size for duty, size in self._relayed.items() if duty in self._saves}
        for duty, run in self._saves.items():
            self._waited[duty] -= self._seconds_at_floor(duty, run, passed)
        for duty, waited in self._waited.items():
            require(waited < SOON_SECONDS, "duty", f"for {waited:.0f} s, {duty}")

    def _seconds_at_floor(self, duty: str, run: Run, passed: float) -> float:
        """A full relay owes a large save only a tenth of itself. That excuses the time of two copies."""
        agents = filter(None, (each.agent for each in self._world.machines.values()))
        relayed = [each for agent in agents for each in agent.peers.sessions.values() if each.relay]
        own = [each for each in relayed if each.is_sending and each.order.job == run.job]
        if not own or self._relayed.get(duty, 0.0) >= 2 * run.program.size:
            return 0.0
        plans, tuning = plans_in_force(self._world), self._world.layout.tuning
        plan = plans.campus(run.machine.desktop.campus)
        budget = tuning.link_fill * (plan.relay_link or max(plan.host_link, plans.uplink_budget(plan.name)))
        rate = sum(each.rate for each in own)
        self._relayed[duty] = self._relayed.get(duty, 0.0) + rate * passed
        in_use = sum(each.rate for each in relayed if each.is_sending and each.relay is own[0].relay)
        return passed * min(1.0, rate / (tuning.floor_share * budget)) * (in_use >= BUSY_SHARE * budget)

    def _owed(self, leader: BrokerCore) -> Iterator[str]:
        world = self._world
        active = [each for each in audit.records(world, self._users) if each.state not in FINAL_STATES]
        specs = {each.id: world.oracle.lineage.spec_of(each.id) for each in active}
        drained = {view.name for view in leader.drainer.views()}
        hosts = [
            each
            for each in world.machines.values()
            if each.agent and not (each.is_revoked or each.trouble or {each.node, each.desktop.lab} & drained)
        ]
        runs = {each.id: self._live_run(each.trial or each.runner) for each in active}
        unplaced = [
            each
            for each in active
            if each.state is not JobState.HELD
            and not world.oracle.lineage.awaited_by(each.id)
            and ((run := runs[each.id]) is None or not self._may_stay(run, hosts))
        ]
        # A host that could run some waiting job, and has not the room for it yet, may be kept for it.
        idle = [
            host
            for host in hosts
            if all(
                fits(world, host, each, specs[each.id])
                for each in unplaced
                if _suits(world, host, each, specs[each.id]) and _is_in_use(host)
            )
        ]
        # So may one for a job that must move, and whose save is still crossing an uplink.
        slow = [each for each in unplaced if runs[each.id] and each.id in audit.crossing(world)]
        idle = [host for host in idle if not any(_suits(world, host, each, specs[each.id]) for each in slow)]
        for record in active:
            run = runs[record.id]
            if record in unplaced and not record.faults:
                yield from self._unplaced(record, specs[record.id], run, idle, hosts)
            if record.saved:
                yield from self._unrepaired(record, run, hosts)
            if run and run.is_executing and run.lacks_disk_until == inf:
                yield from self._outgrown(record, specs[record.id], run, idle)
            yield from self._unsaved(record, specs[record.id], hosts)

    def _unsaved(self, record: JobRecord, spec: JobSpec, hosts: list[Machine]) -> Iterator[str]:
        """A trial is always owed a save. A live runner below it is still owed its own."""
        runner, trial = self._live_run(record.runner), self._live_run(record.trial)
        is_due = runner and runner.is_executing and spec.checkpoint_every
        for run in filter(None, (runner if is_due else None, trial)):
            if self._can_save(record, run, hosts):
                duty = f"{record.id} could have been saved in epoch {run.epoch} after {record.checkpoint}"
                self._saves[duty] = run
                yield duty

    def _live_run(self, placement: Placement | None) -> Run | None:
        run = self._world.oracle.runs.get(placement.ticket) if placement else None
        agent = self._world.machines[run.machine.node].agent if run else None
        worker = agent.workers.get(run.ticket) if run and agent else None
        return (
            run if worker and not worker.is_halted else None
        )  # a halted job is owed a host, as a lost one is

    def _may_stay(self, run: Run, hosts: list[Machine]) -> bool:
        """A job's time to leave a closing lab is at the latest when three tenths of the notice are left."""
        notice = self._world.layout.tuning.evacuate_seconds
        if self._crowds_its_host(run):
            return False
        return any(run.machine is each for each in hosts) and self._closes_in(run.machine.node) > 0.3 * notice

    def _crowds_its_host(self, run: Run) -> bool:
        """It is the latest of those that share the host's cores."""
        agent = self._world.machines[run.machine.node].agent
        if agent is None or self._world.oracle.speed_on(run.machine) == 1:
            return False
        return run is [each.run for each in agent.workers.values() if each.run.is_executing][-1]

    def _is_closing(self, node: str) -> bool:
        return self._closes_in(node) < self._world.layout.tuning.closing_seconds

    def _closes_in(self, node: str) -> float:
        world, desktop = self._world, self._world.machines[node].desktop
        return closes_in(Plans(world.layout.plans), desktop.campus, desktop.lab, world.wall(""))

    def _unplaced(
        self, record: JobRecord, spec: JobSpec, run: Run | None, idle: list[Machine], hosts: list[Machine]
    ) -> Iterator[str]:
        if run and not (run.is_executing and record.saved and self._can_save(record, run, hosts)):
            return  # a move begins with a save, and a job with nothing saved runs to its end
        yield from self._could_start(record, spec, run, idle)

    def _outgrown(self, record: JobRecord, spec: JobSpec, run: Run, idle: list[Machine]) -> Iterator[str]:
        """Its snapshots find no room, and would not fit beside its `disk` if the host had nothing else."""
        needed = record.needs.disk + run.program.size
        if needed >= run.machine.desktop.offer.total.disk and not (record.faults or run.machine.declines):
            larger = [each for each in idle if each.desktop.offer.total.disk > needed]
            yield from self._could_start(record, spec, run, larger)

    def _could_start(
        self, record: JobRecord, spec: JobSpec, run: Run | None, idle: list[Machine]
    ) -> Iterator[str]:
        keepers, sending = self._keepers(record), self._busy_with_first_copies()
        for host in idle if record.epoch else (each for each in idle if each.desktop.campus not in sending):
            is_better = run is None or not self._is_closing(host.node)
            if (
                _suits(self._world, host, record, spec)
                and not host.fails_restores
                and fits(self._world, host, record, spec)
                and is_better
                and (keepers or not record.saved)
            ):
                what = f"{record.id} could have been {'moved' if run else 'started'} on {host.node}"
                yield f"{what} after epoch {record.epoch}"

    def _busy_with_first_copies(self) -> set[str]:
        """A campus of fewer than three labs takes new jobs no faster than its uplink carries those."""
        machines, records = self._world.machines, self._world.oracle.records
        places = {(each.desktop.campus, each.desktop.lab) for each in machines.values()}
        labs, rates = Counter(campus for campus, _ in places), defaultdict[str, float](float)
        for agent in filter(None, (each.agent for each in machines.values())):
            for session in agent.peers.sessions.values():
                order, record = session.order, records[session.order.job]
                here, there = (machines[end.name].desktop.campus for end in (order.source, order.target))
                if session.is_sending and record.campus == here != there and not record.saved:
                    rates[here] += session.rate
        budget = plans_in_force(self._world).uplink_budget
        return {each for each, rate in rates.items() if labs[each] < 3 and rate >= BUSY_SHARE * budget(each)}

    def _unrepaired(self, record: JobRecord, run: Run | None, hosts: list[Machine]) -> Iterator[str]:
        assert record.saved is not None
        keepers = self._keepers(record)
        labs = {each.desktop.lab for each in keepers if not (run and each is run.machine)}
        if (
            keepers
            and len(labs) < 2
            and self._can_keep(labs | self._labs_with_room(record, record.saved.size, run, hosts))
        ):
            yield f"checkpoint {record.saved.checkpoint.number} of {record.id} could have been repaired"

    def _can_save(self, record: JobRecord, run: Run, hosts: list[Machine]) -> bool:
        labs = self._labs_with_room(record, run.program.size, run, hosts)
        return audit.can_capture(self._world, run) and self._can_keep(labs)

    def _can_keep(self, labs: set[str]) -> bool:
        """A host that has enrolled since may have brought the pool's first lab that is not erased."""
        desktops = tuple(each.desktop for each in self._world.machines.values())
        return replace(self._world.layout, desktops=desktops).can_keep(labs)

    def _keepers(self, record: JobRecord) -> list[Machine]:
        key, machines = (record.id, record.checkpoint), self._world.machines.values()
        return [each for each in machines if each.agent and key in each.disk.written and not each.is_revoked]

    def _labs_with_room(
        self, record: JobRecord, size: int, run: Run | None, hosts: list[Machine]
    ) -> set[str]:
        """A copy that must cross an uplink may wait for as long as others are crossing."""
        roomy = [each for each in audit.with_room(self._world, record.id, size) if each in hosts]
        if audit.crossing(self._world):
            roomy = [each for each in roomy if each.desktop.campus == record.campus]
            roomy = [each for each in roomy if not self._is_closing(each.node)]  # which comes after a far lab
            roomy = [each for each in roomy if not run or each.desktop.lab != run.machine.desktop.lab]
        return {each.desktop.lab for each in roomy if not (run and each is run.machine)}


def could_take(world: World, host: Machine, record: JobRecord, spec: JobSpec) -> bool:
    """With its copy, if the host had nothing else."""
    disk = record.needs.disk + (record.saved.size if record.saved else 0)
    return _suits(world, host, record, spec) and disk <= host.desktop.offer.total.disk


def _suits(world: World, host: Machine, record: JobRecord, spec: JobSpec) -> bool:
    offer = host.desktop.offer
    return (
        offer.suits(spec)
        and record.needs.within(offer.total)
        and world.oracle.can_start(record, host.desktop)
    )


def _is_in_use(host: Machine) -> bool:
    return host.agent is not None and bool(host.agent.workers)


def plans_in_force(world: World) -> Plans:
    """A fault may have changed the budgets for good."""
    assert world.leader is not None
    return Plans(world.leader.members.plans())


def could_have_ended(world: World, users: Users) -> Iterator[str]:
    """The jobs that are not over, but for those that no host could take, and those that await such."""
    hosts = [
        each
        for each in world.machines.values()
        if not (each.is_revoked or each.trouble or each.fails_restores)
    ]
    for record in audit.records(world, users):
        if record.state not in FINAL_STATES and not world.oracle.lineage.awaited_by(record.id):
            spec = world.oracle.lineage.spec_of(record.id)
            if any(could_take(world, each, record, spec) for each in hosts):
                yield f"{record.id} is {record.state}: {record.reason}"
