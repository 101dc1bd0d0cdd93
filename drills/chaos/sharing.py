"""What `--sharing` brings: hosts that take more jobs than they have slots, and jobs that grow."""

from collections.abc import Callable
from dataclasses import replace as changed
from random import Random

from msgspec.structs import replace

from drills.chaos.layout import SLOT, Layout
from drills.chaos.machine import Machine
from drills.chaos.process import sleep
from drills.chaos.program import Program
from drills.chaos.verdict import require
from drills.chaos.world import World
from tidepool.model.spec import JobSpec

SCALE = 8  # of memory, since a job's margin alone is more than a usual slot here has
LONGEST_OVERDRAFT_SECONDS = 20.0  # a guest's last snapshot is tried for 10 s


def with_sharing_hosts(layout: Layout, random: Random) -> Layout:
    desktops = (
        changed(
            each,
            spare_disk=2 * SCALE * each.spare_disk,
            slot_memory=SCALE * SLOT.memory,
            jobs_a_core=random.choice((0, 1, 2, 2, 2, 2)),
        )
        for each in layout.desktops
    )
    tuning = replace(layout.tuning, shares_cores_after_any_loss=True)  # or it would seldom happen
    return changed(layout, desktops=tuple(desktops), tuning=tuning)


def using_memory(new_spec: Callable[[Random, World], JobSpec]) -> Callable[[Random, World], JobSpec]:
    def spec_of(random: Random, world: World) -> JobSpec:
        spec = new_spec(random, world)
        memory = spec.memory * SCALE if spec.memory <= SLOT.memory else spec.memory
        uses = (memory // 16, memory // random.choice((1, 16)))
        program = replace(Program.of(spec), uses=uses, lingers=random.random() < 0.5)
        return replace(
            spec,
            command=program.spec().command,
            memory=memory,
            array=spec.array or random.choice((None, 2, 4)),
        )

    return spec_of


async def watch_memory(world: World) -> None:
    """What jobs really use may pass what is lent only for as long as it takes to save one."""
    since: dict[Machine, float] = {}
    while True:
        await sleep(1.0)
        now = world.clock.now
        since = {each: since.get(each, now) for each in world.machines.values() if _is_overdrawn(each)}
        for machine, began in since.items():
            is_brief = now - began < LONGEST_OVERDRAFT_SECONDS
            require(is_brief, "memory", f"the jobs of {machine.node} use more than it lends")


def _is_overdrawn(machine: Machine) -> bool:
    if not (machine.agent and machine.agent.process.is_running):
        return False
    used = sum(each.run.memory for each in machine.agent.workers.values() if each.run.is_executing)
    return used > machine.desktop.offer.total.memory
