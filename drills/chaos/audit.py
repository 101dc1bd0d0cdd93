"""What must be true once the faults stop: jobs end, copies are repaired, and nothing is left behind."""

from collections.abc import Iterator

from drills.chaos.disk import Key
from drills.chaos.machine import Machine
from drills.chaos.process import sleep
from drills.chaos.run import Run
from drills.chaos.users import Users
from drills.chaos.verdict import require
from drills.chaos.world import World
from tidepool.model.errors import TidepoolError
from tidepool.model.job import FINAL_STATES, JobRecord, JobState
from tidepool.model.reasons import Reason
from tidepool.site.campus import CampusCore

STALL_SECONDS = 130.0  # longer than a broken host's rest can have grown in the time of faults


def records(world: World, users: Users) -> Iterator[JobRecord]:
    leader = world.leader
    for job in users.owners:
        if leader and (record := leader.storage.record(job)):
            yield record


def unfinished(world: World, users: Users) -> list[str]:
    leader = world.leader
    if leader is None or leader.halted or users.busy:
        return ["the broker does not answer"]
    waiting = [record for record in records(world, users) if record.state not in FINAL_STATES]
    return [f"{record.id} is {record.state}: {_reason(world, record)}" for record in waiting]


async def watch_for_stalls(world: World, users: Users) -> None:
    """With jobs waiting, some job prints a line or some record changes, every so often."""
    before = None
    while True:
        oracle = world.oracle
        progress = (sum(len(run.lines) for run in oracle.runs.values()), list(oracle.records.values()))
        waiting = unfinished(world, users)
        require(progress != before or not waiting, "stall", "; ".join(waiting[:3]))
        before = progress
        await sleep(STALL_SECONDS)


def unsaved(world: World, users: Users, lines_then: dict[str, int]) -> list[str]:
    """Running jobs that are misdescribed, or could be saved and have not been since they had those lines."""
    found = []
    for record in records(world, users):
        run = world.oracle.runs[record.runner.ticket] if record.runner else None
        if not (run and run.is_executing and run.program.lingers):
            continue
        if record.state is not JobState.RUNNING:
            found.append(f"{record.id} runs, and is said to be {record.state}")
        roomy = with_room(world, record.id, run.program.size)
        labs = {each.desktop.lab for each in roomy if each is not run.machine}
        can_save = can_capture(world, run) and world.layout.can_keep(labs)
        # A large copy may take that long to cross a thin uplink, but `status` must then say so.
        is_on_its_way = record.reason_code == Reason.SAVE_WAITS_FOR_LINK and record.id in crossing(world)
        is_due = can_save and not (run.program.grows_to and is_on_its_way)
        if is_due and len(world.oracle.output(record)) <= lines_then.get(run.ticket, 0):
            found.append(f"{record.id} runs, and is not saved")
    return found


def can_capture(world: World, run: Run) -> bool:
    """A snapshot needs no safe point, and has the disk that is set aside for its memory."""
    if run.platform and world.layout.imitates_snapshots:
        return not (run.machine.is_revoked or run.machine.trouble)
    return bool(run.program.safe_every) and run.machine in with_room(world, run.job, run.program.size)


def crossing(world: World) -> set[str]:
    """The jobs that have a copy on its way between campuses."""
    machines = world.machines
    agents = filter(None, (each.agent for each in machines.values()))
    return {
        order.job
        for order in (each.order for agent in agents for each in agent.peers.sessions.values())
        if machines[order.source.name].desktop.campus != machines[order.target.name].desktop.campus
    }


def unrepaired(world: World, users: Users) -> list[str]:
    """Held jobs whose checkpoint could be in two labs, and is not. Rot shows only when a copy is read."""
    found = []
    for record in records(world, users):
        if (
            record.state is JobState.HELD or (record.state in FINAL_STATES and record.export)
        ) and record.saved:
            key = (record.id, record.saved.checkpoint)
            keepers = [
                each
                for each in world.machines.values()
                if key in each.disk.written and key in each.disk.synced and not each.is_revoked
            ]
            possible = with_room(world, record.id, record.saved.size)
            has, could = ({each.desktop.lab for each in some} for some in (keepers, possible))
            if len(has) == 1 and world.layout.can_keep(could):
                found.append(f"{record.id} has copies only on {[each.node for each in keepers]}")
    return found


def leaks(world: World) -> Iterator[str]:
    for machine in world.machines.values():
        agent = machine.agent
        if agent and not machine.is_revoked:
            yield from (f"{machine.node} keeps a copy of {job}" for job, _ in machine.disk.written)
            yield from (
                f"{machine.node} keeps an instance of {each.run.job}" for each in agent.workers.values()
            )
            if agent.core.is_busy:
                yield f"{machine.node} is still busy"
    for controller in world.controllers.values():
        for name, campus in controller.core._campuses.items():
            yield from (f"the controller of {name} keeps {what}" for what in _kept_by(campus))
    for view in world.leader.reports.pool().campuses if world.leader else ():
        hosts = [each for each in world.machines.values() if each.desktop.campus == view.name]
        slots = sum(machine.desktop.slots for machine in hosts if not machine.is_revoked)
        if (view.slots, view.busy_slots, view.jobs, view.waiting_restores) != (slots, 0, 0, 0):
            yield f"the broker does not see {view.name} as idle: {view.hosts}, {view.busy_slots} busy"
        if slots and not view.openings:
            yield f"{view.name} has no openings"


def with_room(world: World, job: str, size: int) -> list[Machine]:
    """A copy that the ledger has outlived is no excuse, since the pool is free to delete it."""

    def is_needed(key: Key) -> bool:
        return not world.oracle.records[key[0]].has_outlived(key[1])

    usable = (machine for machine in world.machines.values() if not (machine.is_revoked or machine.trouble))
    allowed = (each for each in usable if world.oracle.lineage.admits(job, each.desktop.campus))
    return [each for each in allowed if each.agent and each.agent.has_room_for(job, size, is_needed)]


def _kept_by(campus: CampusCore) -> Iterator[str]:
    state = campus.state
    yield from (f"job {job}" for job in state.jobs)
    for job, hosts in state.present.items():
        yield from (f"a holding of {job} on {host.name}" for host in hosts)
    for host in state.fleet.hosts.values():
        yield from (f"a booking for {job} on {host.name}" for job in host.bookings)
        yield from (f"a target of {job} on {host.name}" for job in host.holder_of)
        for link in (way for duplex in host.links for way in (duplex.inward, duplex.outward)):
            if link.granted or link.owed_bytes or link.weight > 0.001:
                yield f"a share of the link of {link.name}"


def _reason(world: World, record: JobRecord) -> str:
    try:
        return world.leader.reports.status(record.user, record.id).reason if world.leader else ""
    except TidepoolError as error:
        return error.message
