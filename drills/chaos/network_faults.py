"""Campuses' real networks: NATs and firewalls that stay, and slow hosts and dying relays that pass."""

from collections.abc import Callable
from random import Random

from drills.chaos.barriers import Relay
from drills.chaos.faults import Faults
from drills.chaos.world import World


def raise_barriers(world: World, random: Random) -> None:
    """One pool in five is open."""
    if random.random() < 0.2:
        return
    barriers, nat, closed = world.barriers, random.choice((0, 0.5, 1, 1)), random.choice((0, 1 / 3, 1))
    barriers.behind_nat = {campus for campus in world.layout.campuses if random.random() < nat}
    labs = dict.fromkeys(desktop.lab for desktop in world.layout.desktops)
    barriers.closed = {lab for lab in labs if random.random() < closed}


def network_faults(world: World, faults: Faults, random: Random) -> list[Callable[[], None]]:
    barriers = world.barriers

    def slow_host() -> None:
        node = faults._victim("a host's link crawls").node
        barriers.rates[node] = random.choice((2e4, 2e5, 1e6))
        faults._later(lambda: barriers.rates.pop(node, None))

    def kill_relay() -> None:
        name = random.choice(list(barriers.relays))
        faults._say("a relay is killed", name)
        barriers.relays[name].was_killed = True
        barriers.relays[name] = Relay(barriers.relays[name].controller)

    return [kill_relay] * 2 + ([] if world.oracle.hosts_are_sound else [slow_host] * 3)
