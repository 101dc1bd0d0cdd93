"""Machines that reboot in good order, one or all at once, and labs whose disks each boot empties."""

from collections.abc import Callable
from dataclasses import replace
from random import Random

from msgspec import structs

from drills.chaos.disk import Disk
from drills.chaos.faults import Faults
from drills.chaos.layout import Layout
from drills.chaos.machine import Machine
from drills.chaos.world import World
from tidepool.host.core.events import Going


def with_erased_labs(layout: Layout, random: Random) -> Layout:
    share = random.choice((0.0, 0.3, 0.6))
    plans = (
        structs.replace(
            plan, labs=tuple(structs.replace(lab, erased=random.random() < share) for lab in plan.labs)
        )
        for plan in layout.plans
    )
    desktops = tuple(replace(each, sees_signals=n % 4 > 0) for n, each in enumerate(layout.desktops))
    return replace(layout, plans=tuple(plans), desktops=desktops)


def upgrade_hosts(world: World, random: Random, seconds: float) -> None:
    """Half of the old ones, at any time."""

    def upgrade(machine: Machine) -> None:
        def start() -> None:
            if machine.agent:  # another fault has started the old one again
                machine.kill()
            machine.desktop = replace(machine.desktop, is_old=False)
            machine.start()

        world.note("a host was upgraded", machine.node)
        machine.stop_agent(Going.RESTART, lambda: world.clock.after(1.0, start))

    for machine in world.machines.values():
        if machine.desktop.is_old and random.random() < 0.5 and not world.oracle.hosts_are_sound:
            world.clock.after(random.uniform(0, seconds - 25), upgrade, machine)


def reboot_faults(world: World, faults: Faults, random: Random) -> list[Callable[[], None]]:
    def reboot(machine: Machine, seconds: float) -> None:
        def go_off() -> None:
            if machine.desktop.lab in world.layout.erased:
                machine.replace_disk(Disk())
            machine.power_off()
            world.clock.after(seconds * random.uniform(0.5, 1.5), machine.start)

        machine.checks_late = random.random() < 0.6
        machine.stop_agent(Going.REBOOT, lambda: world.clock.after(0.5, go_off))

    def reboot_host() -> None:
        reboot(faults._victim("a host reboots"), faults._duration())

    def reboot_all_hosts() -> None:
        faults._say("every host reboots")
        seconds, spread = faults._duration(), random.choice((0.0, 3.0))
        for machine in world.machines.values():
            world.clock.after(random.uniform(0, spread), reboot, machine, seconds)

    def cut_power_in_a_reboot() -> None:
        machine = faults._victim("a host loses power as it reboots")
        machine.stop_agent(Going.REBOOT)
        world.clock.after(at := random.uniform(0.9, 1.5), machine.power_off)
        world.clock.after(at + faults._duration(), machine.start)

    def reclaim_in_a_reboot() -> None:
        machine, seconds = faults._victim("a host is reclaimed as it reboots"), faults._duration()
        world.clock.after(random.uniform(0, 1.5), reboot, machine, seconds)
        world.clock.after(random.uniform(0, 1.5), machine.lend, False)
        world.clock.after(1.5 + random.uniform(0, seconds), machine.lend, True)

    def restart_agent() -> None:
        machine = faults._victim("an agent is restarted")
        machine.stop_agent(Going.RESTART, lambda: world.clock.after(1.0, machine.start))

    return [reboot_host, reboot_all_hosts, cut_power_in_a_reboot, reclaim_in_a_reboot, restart_agent]
