"""What `--snapshots` brings: unlike hosts that change, declined snapshots, and restores that fail."""

from collections.abc import Callable
from dataclasses import replace
from random import Random

from drills.chaos import audit
from drills.chaos.duties import could_take
from drills.chaos.faults import Faults
from drills.chaos.layout import PLATFORM, Desktop, Engine, Layout
from drills.chaos.machine import Machine
from drills.chaos.process import sleep
from drills.chaos.users import Users
from drills.chaos.world import World
from tidepool.model.job import FINAL_STATES
from tidepool.model.platforms import Cpu, Platform

# The second resumes what the first and the third saved. The last has their instructions, but other registers.
CPUS = (Cpu(b"\x01", "7"), Cpu(b"\x03", "7"), Cpu(b"\x02", "7"), Cpu(b"\x07", "e7"))
PLATFORMS = [Platform(os, cpu) for os in ("debian-12", "debian-12", "debian-13", "ubuntu-24") for cpu in CPUS]


def with_unlike_hosts(layout: Layout, random: Random) -> Layout:
    """Most of a lab's hosts are alike."""
    platforms = random.sample(PLATFORMS, random.choice((1, 2, 2, 3, 5)))
    usual = {desktop.lab: random.choice(platforms) for desktop in layout.desktops}
    weights = random.choice(((1, 0), (8, 2), (3, 3)))
    desktops = (
        replace(
            desktop,
            platform=usual[desktop.lab] if random.random() < 0.8 else random.choice(platforms),
            engine=random.choices(list(Engine), weights)[0],
        )
        for desktop in layout.desktops
    )
    return replace(layout, desktops=tuple(desktops), imitates_snapshots=True)


class SnapshotFaults:
    def __init__(self, world: World, faults: Faults, random: Random) -> None:
        self._world, self._faults, self._random = world, faults, random
        self.kinds: list[Callable[[], None]] = [self.decline]
        if not world.oracle.hosts_are_sound:
            self.kinds += [self.decline, self.reinstall, self.reinstall, self.update, self.fail_restores] * 3

    def decline(self) -> None:
        self._faults._set_for_a_while(self._faults._victim("snapshots are declined"), "declines", True, False)

    def fail_restores(self) -> None:
        machine = self._faults._victim("a host fails every restore")
        machine.has_been_broken = machine.fails_restores = True
        if self._random.random() < 0.8:
            self._faults._set_for_a_while(machine, "fails_restores", True, False)

    def reinstall(self) -> None:
        machine = self._faults._victim("a host comes back with another platform")
        machine.power_off()
        in_use = [desktop.platform for desktop in self._world.layout.desktops]
        self._change(machine, self._random.choice(self._random.choice((in_use, PLATFORMS))))
        self._faults._later(machine.start)

    def update(self) -> None:
        """Under a running agent, which then proves its engine again."""
        machine = self._faults._pick()
        self._faults._say("a host's packages are updated", machine.node)
        own = machine.desktop.platform
        self._change(machine, Platform(self._random.choice((own.os, own.os, "debian-13")), own.cpu))

    async def add_missing_hosts(self, users: Users) -> None:
        """As an administrator would, for a job that no sound host could take even if it were idle."""
        world = self._world
        while True:
            for record in list(audit.records(world, users)):
                if record.state not in FINAL_STATES and not any(
                    could_take(world, each, record, users.specs[record.id])
                    for each in world.machines.values()
                    if not (each.is_revoked or each.trouble or each.fails_restores)
                ):
                    world.note("a host was added for a job that had none", record.id)
                    allowed = world.oracle.lineage.spec_of(record.id).campuses or world.layout.campuses
                    campus, bound = allowed[-1], world.oracle.bound_to(record)
                    platform = bound if bound and bound.os else PLATFORM
                    name, lab = world.new_id(f"{campus}-added"), f"{campus}-new"
                    added = Desktop(name, campus, lab, slots=3, labels=("gpu",), platform=platform)
                    await self._faults._enrol(
                        replace(added, slot_memory=world.layout.desktops[0].slot_memory)
                    )
                    await sleep(2.0)
            await sleep(10.0)

    def mend(self) -> None:
        for machine in self._world.machines.values():
            machine.fails_restores = False

    def _change(self, machine: Machine, platform: Platform) -> None:
        engine = Engine.UNPROVEN if self._random.random() < 0.3 else Engine.PROVEN
        self._world.log(machine.node, "now has", platform, engine)
        machine.become(replace(machine.desktop, platform=platform, engine=engine))
