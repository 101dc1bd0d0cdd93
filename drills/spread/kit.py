"""What every machine of a run is given.

plan.json   the scenario, the seed, and which machine runs which node
broker1/    the first broker's folder
admin.toml  the administrator's client file, with which each machine enrols its own nodes
"""

import itertools
from collections import defaultdict
from pathlib import Path
from typing import Self

import msgspec
from msgspec import Struct, field, structs

from drills.real.api import DrillError
from drills.record import NodeEntry
from drills.scenario import (
    AMBUSHES,
    ON_FOLDERS,
    ON_NETWORK,
    ON_VAULTS,
    Group,
    Scenario,
    read_scenario,
)
from tidepool.client.deployment import ADMIN_FILE, admin_config, init_pool
from tidepool.config.reader import read_toml
from tidepool.durable import write_file
from tidepool.local.plan import Node, Plan
from tidepool.model.flavours import Vms
from tidepool.model.views import Role

FOUNDER = "broker1"
_PLAN_FILE = "plan.json"
_PORTS_A_BROKER = 3


class Machines(Struct, frozen=True):
    addresses: tuple[str, ...]
    runs: tuple[str, ...]  # nodes, labs or campuses, whose nodes are dealt out among the addresses


class Layout(Struct, frozen=True):
    groups: tuple[Machines, ...] = field(name="machines")
    network: str = "separate machines"  # in words, what is enforced between them
    listen: str = "0.0.0.0"
    first_port: int = 7700


class Kit(Struct, frozen=True):
    name: str
    scenario: Scenario
    seed: int
    layout: Layout

    @classmethod
    def read(cls, folder: Path) -> Self:
        try:
            return msgspec.json.decode((folder / _PLAN_FILE).read_bytes(), type=cls)
        except FileNotFoundError:
            raise DrillError(f"{folder} is no kit. Make one with `prepare`.") from None

    def homes(self) -> dict[str, str]:
        """By node, its machine's address. A node's own name outranks its lab's, and that its campus's."""
        addresses: defaultdict[str, list[str]] = defaultdict(list)
        for group in self.layout.groups:
            for name in group.runs:
                addresses[name] += group.addresses
        turns = {name: itertools.cycle(each) for name, each in addresses.items()}
        homes = {}
        for node in self.scenario.nodes():
            turn = turns.get(node.name) or turns.get(node.lab or "") or turns.get(node.campus)
            if turn is None:
                raise DrillError(f"No machine runs {node.name}. Add it, its lab or its campus to a `runs`.")
            homes[node.name] = next(turn)
        return homes

    def local_plan(self) -> Plan:
        return Plan(self.scenario.fleet, "127.0.0.0", self.layout.first_port, self.scenario.brokers)

    def nodes(self) -> list[Node]:
        """As in a local pool, but each with a port of its own on its machine."""
        homes, port, nodes = self.homes(), self.layout.first_port, []
        forwarded = itertools.count(port - 1, -1)
        for node in self.local_plan().nodes():
            host = node.settings.host
            outer = next(forwarded) if self.scenario.firewalls.nat and node.role is Role.SITE else port
            settings = structs.replace(
                node.settings,
                listen=f"{self.layout.listen}:{port}",
                advertise=None if host else f"{homes[node.name]}:{outer}",
                host=host and structs.replace(host, vms=Vms.OFF),
            )
            nodes.append(structs.replace(node, settings=settings))
            port += _PORTS_A_BROKER if node.role is Role.BROKER else 1
        return nodes

    def port_range(self) -> tuple[int, int]:
        first, scenario = self.layout.first_port, self.scenario
        return first - len(scenario.campuses), first + len(
            scenario.nodes()
        ) + _PORTS_A_BROKER * scenario.brokers

    def entries(self) -> list[NodeEntry]:
        return [
            NodeEntry(
                node.name,
                node.role,
                node.grant.campus,
                node.grant.lab or None,
                node.settings.host.slots if node.settings.host else 0,
                node.settings.advertise or "",
                "",
            )
            for node in self.nodes()
        ]


def prepare(scenario_file: Path, layout_file: Path, seed: int, folder: Path) -> None:
    kit = Kit(scenario_file.stem, read_scenario(scenario_file), seed, read_toml(layout_file, Layout))
    brokers = [node for node in kit.nodes() if node.role is Role.BROKER]
    if any(fault.target in (Group.RUNNER, Group.HOLDERS) for fault in kit.scenario.faults):
        raise DrillError("No machine knows a job's runner or holders. Aim those faults at hosts or labs.")
    if any(
        fault.target in (Group.FOLLOWER, *AMBUSHES) or fault.action in ON_VAULTS | ON_FOLDERS
        for fault in kit.scenario.faults
    ):
        raise DrillError(
            "Only a drill on one machine can aim at a follower, a vault alone or a node's folder."
        )
    if any(each.action in ON_NETWORK for each in kit.scenario.faults):
        raise DrillError("Only a drill on one machine slows a host or kills a relay.")
    if folder.exists():
        raise DrillError(f"{folder} exists. Name a new folder.")
    founder = init_pool(folder / FOUNDER, FOUNDER, brokers[0].grant.campus, brokers[0].settings)
    addresses = tuple(broker.settings.advertise for broker in brokers)
    config = structs.replace(admin_config(founder), brokers=addresses)
    write_file(folder / ADMIN_FILE, config.to_toml().encode())
    write_file(folder / _PLAN_FILE, msgspec.json.encode(kit))
