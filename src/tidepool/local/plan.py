"""Which nodes a local pool has, and where they listen."""

import ipaddress
import platform
import random
import re
import socket
from collections import Counter
from collections.abc import Iterable

from msgspec import Struct

from tidepool.config.fleet_file import CampusEntry, Fleet, LabEntry
from tidepool.config.node_file import BrokerSettings, HostSettings, NodeFile
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import NAME_PATTERN, Address
from tidepool.model.spec import GIB, Resources
from tidepool.model.views import JoinGrant, Role

MAX_HOSTS = 20_000
_DISK_FOR_COPIES = 44 * GIB  # lent beyond what the slots need
_PORTS = range(10_000, 32_000)  # below those that the kernel hands to diallers
_PORTS_A_BROKER = 3


class Node(Struct, frozen=True):
    name: str
    grant: JoinGrant
    settings: NodeFile

    @property
    def role(self) -> Role:
        return self.grant.role


class Plan(Struct, frozen=True):
    """Every node has an IP of its own, counted from `network`, and they all use one port.

    Both are drawn at random, from about a billion pairs. So pools need not agree with each other on ports,
    and a stopped pool's addresses are still free when it starts again.
    """

    fleet: Fleet
    network: str
    port: int
    brokers: int = 1
    broker_settings: BrokerSettings = BrokerSettings()

    def nodes(self) -> list[Node]:
        """Brokers come first, but take the last addresses, so that adding one moves no other node."""
        others: list[Node] = []
        for campus in self.fleet.campuses:
            grant = JoinGrant(Role.SITE, campus.name)
            others.append(Node(f"{campus.name}-site", grant, NodeFile(self._address(len(others)))))
            for lab in campus.labs:
                grant, lent = JoinGrant(Role.HOST, campus.name, lab.name), _host_settings(lab)
                for number in range(1, lab.hosts + 1):
                    settings = NodeFile(self._address(len(others)), host=lent)
                    others.append(Node(f"{lab.name}-host{number}", grant, settings))
        return [self._broker(index, len(others) + index) for index in range(self.brokers)] + others

    def check(self) -> None:
        labs = [lab for campus in self.fleet.campuses for lab in campus.labs]
        if sum(lab.hosts for lab in labs) > MAX_HOSTS:
            raise TidepoolError(Code.TOO_LARGE, f"A local pool has at most {MAX_HOSTS:,} hosts.")
        names = Counter(node.name for node in self.nodes())
        names.update([campus.name for campus in self.fleet.campuses] + [lab.name for lab in labs])
        for name, uses in names.items():
            if uses > 1 or not re.match(NAME_PATTERN, name):
                problem = "is taken" if uses > 1 else "is too long"
                raise TidepoolError(
                    Code.INVALID, f"A node would be called {name}, which {problem}. Rename the lab or campus."
                )

    def _broker(self, index: int, place: int) -> Node:
        campus = self.fleet.campuses[index % len(self.fleet.campuses)]
        settings = NodeFile(self._address(place), broker=self.broker_settings)
        return Node(f"broker{index + 1}", JoinGrant(Role.BROKER, campus.name), settings)

    def _address(self, place: int) -> Address:
        return f"{ipaddress.ip_address(self.network) + place + 1}:{self.port}"


def new_plan(fleet: Fleet) -> Plan:
    chance = random.SystemRandom()
    network = f"127.{chance.randrange(16, 254)}.{chance.randrange(256)}.0"
    for port in chance.sample(_PORTS, 100):
        if _are_free(network, range(port, port + _PORTS_A_BROKER)):
            return Plan(fleet, network, port)
    raise TidepoolError(Code.UNFIT_MACHINE, f"Cannot listen on {network}. Is the loopback interface up?")


def regular_fleet(campuses: int = 2, labs: int = 3, hosts_per_lab: int = 2) -> Fleet:
    """Labs are numbered across the campuses."""
    return Fleet(
        tuple(
            CampusEntry(
                f"campus{campus + 1}",
                labs=tuple(
                    LabEntry(f"lab{campus * labs + lab + 1}", hosts=hosts_per_lab) for lab in range(labs)
                ),
            )
            for campus in range(campuses)
        )
    )


def _host_settings(lab: LabEntry) -> HostSettings:
    slot = Resources()
    return HostSettings(
        slots=lab.slots,
        cores=lab.cores or lab.slots * slot.cores,
        memory=lab.memory or lab.slots * slot.memory,
        disk=lab.disk or lab.slots * slot.disk + _DISK_FOR_COPIES,
        labels=lab.labels,
        architecture=lab.architecture or platform.machine(),
        vms=lab.vms,
        always=True,
        stay_awake=False,
        overcommit_disk=True,
    )


def _are_free(ip: str, ports: Iterable[int]) -> bool:
    """Finds programs that listen on every address."""
    try:
        for port in ports:
            socket.create_server((ip, port)).close()
    except OSError:
        return False
    return True
