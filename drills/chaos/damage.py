"""What `--damage` mixes in with the faults: a broken lab, full disks, rot that spreads, and cold starts."""

from dataclasses import replace
from random import Random

from drills.chaos.disk import Disk
from drills.chaos.faults import Faults
from drills.chaos.layout import Desktop, Layout
from drills.chaos.machine import Machine
from drills.chaos.world import World
from tidepool.host.servers.memory import Known
from tidepool.model.job import Cause

BROKEN_LAB, BROKEN_HOSTS = "north-z", 20


def with_a_large_lab(layout: Layout) -> Layout:
    lab = (Desktop(f"{BROKEN_LAB}{number + 1}", "north", BROKEN_LAB) for number in range(BROKEN_HOSTS))
    return replace(layout, desktops=(*layout.desktops, *lab))


class Damage(Faults):
    def __init__(self, world: World, random: Random) -> None:
        super().__init__(world, random)
        world.copies_share_rot = True
        self.host_faults.remove(self.revoke_host)  # which would have to follow every clone
        self.server_faults += [self.fill_brokers_disks] * 2
        self.host_faults += [self.fill_many_disks, self.rot_holders, self.rot_memory, self.start_cold] * 3
        self._large_lab = [each for each in world.machines.values() if each.desktop.lab == BROKEN_LAB]
        if self._large_lab:
            self.host_faults.remove(self.break_host)  # whose end would mend one of them
            world.clock.at(random.uniform(0, 30), self.break_lab)

    def break_lab(self) -> None:
        """Until every job has ended."""
        trouble = self._random.choice((Cause.HOST_FAULT, Cause.CANNOT_START))
        self._say("a lab of 20 fails every start", trouble)
        for machine in self._large_lab:
            machine.trouble, machine.has_been_broken = trouble, True

    def mend_lab(self) -> None:
        for machine in self._large_lab:
            machine.trouble = None

    def fill_brokers_disks(self) -> None:
        """Their vaults refuse files first, and their ledger too if something else fills the reserve."""
        self._say("the brokers' disks fill")
        self._set_for_a_while(self._world.vault, "is_full", True, False)
        if self._random.random() < 0.5:
            self._set_for_a_while(self._world.ledger, "is_full", True, False)

    def fill_many_disks(self) -> None:
        lab = self._random.choice((self._pick().desktop.lab, None))
        self._say("a lab's disks fill" if lab else "every host's disk fills", lab)
        for machine in self._world.machines.values():
            if lab in (None, machine.desktop.lab):
                self._set_for_a_while(machine.disk, "is_full", True, False)

    def rot_holders(self) -> None:
        if saved := [record for record in self._world.oracle.records.values() if record.holders]:
            record = self._random.choice(saved)
            self._say("every holder's copies rot", record.id)
            for machine in map(self._world.machines.__getitem__, record.holders):
                for key in [key for key in machine.disk.written if key[0] == record.id]:
                    machine.corrupt(key)

    def rot_memory(self) -> None:
        """The file of what it knows of the pool fails its checksum at the next start."""
        machine = self._victim("a host's memory of the pool rots")
        machine.kill()
        machine.disk.known = Known()
        self._later(machine.start)

    def start_cold(self) -> None:
        """Images are taken now. Later every node goes down, and they return in any order."""
        images = {machine: machine.disk.image() for machine in self._world.machines.values()}
        self._world.clock.after(
            self._random.uniform(0, 20), self._strike, lambda: self._cut_power(images), []
        )

    def _cut_power(self, images: dict[Machine, Disk]) -> None:
        random = self._random
        self._say("every node loses power")
        for server in self._servers:
            self._crash(server, random.uniform(1, 15))
        for machine in list(self._world.machines.values()):
            machine.power_off()
            self._later(machine.start, random.uniform(1, 15))
            if machine in images and not machine.is_revoked and random.random() < 0.3:
                random.choice((self._put_back, self._clone))(machine, images[machine])

    def _put_back(self, machine: Machine, image: Disk) -> None:
        self._say("an old disk comes back", machine.node)
        machine.replace_disk(image)

    def _clone(self, machine: Machine, image: Disk) -> None:
        world, node = self._world, self._world.new_id(f"{machine.desktop.name}-clone")
        self._say("a clone starts", node)
        world.machines[node] = clone = Machine(world, machine.desktop, node)
        clone.disk, clone.trouble, clone.has_been_broken = image, machine.trouble, machine.has_been_broken
        self._later(clone.start, starts := self._random.uniform(1, 15))
        self._later(clone.scrap, starts + self._duration())
