"""What one machine lets through. It needs root and `nft`, and one campus a machine.

Nothing translates addresses. Behind "NAT" a host takes no connection from another campus, and a controller
is reached at a forwarded port, which is all that the pool can see of one.
"""

import socket
import subprocess
import threading
from collections.abc import Iterable

from drills.spread.kit import Kit
from tidepool.local.plan import Node
from tidepool.model.ids import Address
from tidepool.model.views import Role
from tidepool.net.addresses import split_address

NFT_TURN = threading.Lock()  # a change of the rules fails a reading that it interrupts
_DIALS = "tcp flags & (syn | ack) == syn"


class Firewall:
    def __init__(self, kit: Kit, nodes: list[Node]) -> None:
        self._kit = kit
        self._nodes = nodes
        self._homes = kit.homes()
        self._reach: frozenset[str] | None = None

    def abroad(self) -> str:
        """The machines of other campuses, as a set of nft's."""
        campus = self._nodes[0].grant.campus
        return self._machines_of(node.name for node in self._kit.scenario.nodes() if node.campus != campus)

    def raise_walls(self) -> None:
        scenario, hosts = self._kit.scenario, [node for node in self._nodes if node.role is Role.HOST]
        rules, forwards = [], []
        closed_labs = scenario.closed_labs
        if closed := [node for node in hosts if node.grant.lab in closed_labs]:
            rules.append(f"ip daddr != 127.0.0.1 tcp dport {_ports(closed)} {_DIALS} drop")
        if scenario.firewalls.nat and hosts:
            rules.append(f"ip saddr {self.abroad()} tcp dport {_ports(hosts)} {_DIALS} drop")
        for node in self._nodes:
            if node.settings.advertise and (outer := _port(node.settings.advertise)) != (
                inner := _port(node.settings.listen)
            ):
                forwards.append(f"fib daddr type local tcp dport {outer} redirect to {inner}")
        if rules:
            replace_table("walls", chain("filter", "input", rules))
        if forwards:
            replace_table("forwards", *(chain("nat", hook, forwards) for hook in ("prerouting", "output")))

    def confine(self, reach: frozenset[str] | None) -> None:
        """The pool's connections then lead only to those nodes' machines, or with None anywhere again."""
        if reach == self._reach:
            return
        self._reach, chains = reach, []
        ports = "{}-{}".format(*self._kit.port_range())
        for hook, end, device in () if reach is None else (("input", "s", "iif"), ("output", "d", "oif")):
            far = f"{device} != lo" + (f" ip {end}addr != {self._machines_of(reach)}" if reach else "")
            chains.append(chain("filter", hook, [f"{far} tcp {way}port {ports} drop" for way in "sd"]))
        replace_table("cuts", *chains)

    def _machines_of(self, nodes: Iterable[str]) -> str:
        return _set_of(map(socket.gethostbyname, {self._homes[name] for name in nodes}))


def chain(kind: str, hook: str, rules: list[str], priority: int = -10) -> str:
    return "\n".join([f"chain on_{hook} {{ type {kind} hook {hook} priority {priority};", *rules, "}"])


def replace_table(name: str, *parts: str) -> None:
    table = f"table ip drill_{name}"
    lines = [table, f"delete {table}", f"{table} {{", *parts, "}", ""]
    with NFT_TURN:
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)


def _port(address: Address) -> int:
    return split_address(address)[1]


def _ports(nodes: list[Node]) -> str:
    return _set_of(str(_port(node.settings.listen)) for node in nodes)


def _set_of(items: Iterable[str]) -> str:
    return "{ " + ", ".join(sorted(set(items))) + " }"
