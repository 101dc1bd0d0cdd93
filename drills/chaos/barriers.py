"""What stands between a pool's hosts: NATs, firewalls and slow cables. Servers' ports are always open."""

from dataclasses import dataclass, field
from math import inf

from drills.chaos.hardware import Hardware
from drills.chaos.process import Process


@dataclass(eq=False)
class Relay:
    """One run of a relay's process."""

    controller: Process  # with which it is paused and ends
    was_killed: bool = False
    grants: set[str] = field(default_factory=set)


@dataclass
class Barriers:
    behind_nat: set[str] = field(default_factory=set)  # campuses
    closed: set[str] = field(default_factory=set)  # labs and hosts that accept no connection
    rates: dict[str, float] = field(default_factory=dict)  # of the hosts that are slower than planned
    relays: dict[str, Relay] = field(default_factory=dict)  # by controller
    hides_relays: bool = False  # hosts reach their controllers, and not the relays beside them

    def admit(self, campus: str, machine: Hardware) -> bool:
        """A connection from that campus."""
        desktop = machine.desktop
        is_hidden = desktop.campus != campus and desktop.campus in self.behind_nat
        return machine.is_dialable and not is_hidden and self.closed.isdisjoint((desktop.lab, desktop.name))

    def rate_between(self, *machines: Hardware) -> float:
        return min(self.rates.get(each.node, inf) for each in machines)
