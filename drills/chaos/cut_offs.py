"""Campuses go without the brokers for long enough to act alone, and lose hosts meanwhile."""

from random import Random

from drills.chaos.faults import Faults
from drills.chaos.world import World


def cut_off_campuses(world: World, faults: Faults, random: Random, seconds: float) -> None:
    def cut(length: float) -> None:
        campus = random.choice(sorted({each.desktop.campus for each in world.machines.values()}))
        faults.cut_from_brokers(campus, length)
        at = random.uniform(0, 20)
        while at < length:
            world.clock.after(at, lose_host, campus)
            at += random.expovariate(1 / 12)

    def lose_host(campus: str) -> None:
        busy = [
            each
            for each in world.machines.values()
            if each.desktop.campus == campus and each.agent and each.agent.executing
        ]
        if busy:
            faults.strike(random.choice(busy))

    begins = random.uniform(10, 25)
    while begins < seconds - 15:
        length = random.uniform(15, 70)
        world.clock.after(begins, cut, length)
        begins += length + random.choice((0.5, 3.0, 10.0))
