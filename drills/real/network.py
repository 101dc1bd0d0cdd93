"""The network that a drill's nodes are on: namespaces as root, and otherwise loopback.

    backbone ---uplink--- campus ---lab link--- lab ---host link--- host
                          |    |
                      client  servers

Each of those is a namespace and each line a veth pair, whose two ends are capped. The client has its own
line to every campus, so watching a run adds nothing to the links that are measured. The namespaces have no
names: they last only while this process or a node does.
"""

import ctypes
import ipaddress
import os
import random
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext
from itertools import count
from pathlib import Path
from typing import TypeAlias

from drills.scenario import SLOW_SHARE, Scenario

_CLONE_NEWNET = 0x40000000
_OWN_NAMESPACE = "/proc/thread-self/ns/net"
_CLIENT_IP = "10.255.0.1"
_NEXT_HOP = "via 169.254.0.1 onlink"
_END = "address 02:00:00:00:00:01 arp off"  # one address for all, so that a line needs no ARP
_QUEUE_SECONDS = 0.05
_SMALLEST_QUEUE_BYTES = 256 << 10
_SLOW_QUEUE_BYTES = 32 << 10
_SERVER_PORTS = 3  # a broker has the most
_libc = ctypes.CDLL(None, use_errno=True)

Islands: TypeAlias = set[frozenset[str]]  # of nodes that reach only each other


class Namespace:
    """Gathers commands for `ip` and `tc`, to run as one batch each."""

    def __init__(self) -> None:
        with _returning():
            _check(_libc.unshare(_CLONE_NEWNET))
            self._descriptor = os.open(_OWN_NAMESPACE, os.O_RDONLY)
        self.ip = ["link set lo up"]
        self.tc: list[str] = []
        self.veths: list[str] = []

    @contextmanager
    def entered(self) -> Iterator[None]:
        """Moves this thread, and so the threads and processes that it starts."""
        with _returning():
            _check(_libc.setns(self._descriptor, _CLONE_NEWNET))
            yield

    def connect(self, device: str, other: "Namespace", other_device: str, rate: int | None) -> None:
        there = f"/proc/{os.getpid()}/fd/{other._descriptor}"
        self.veths.append(f"link add name {device} type veth peer name {other_device} netns {there}")
        for namespace, name in ((self, device), (other, other_device)):
            namespace.ip.append(f"link set dev {name} {_END} up")
            namespace.tc += _cap(name, rate) if rate else []

    def route(self, destination: str, device: str) -> None:
        self.ip.append(f"route add {destination} dev {device} {_NEXT_HOP}")

    def run(self, command: str, lines: list[str]) -> None:
        if lines:
            with self.entered():
                subprocess.run(command.split(), input="\n".join(lines) + "\n", text=True, check=True)

    def filter(self, table: str, hook: str, rules: list[str]) -> None:
        """Replaces that table's rules."""
        old = [f"table ip {table}", f"delete table ip {table}"]
        self.run("nft -f -", [*old, f"table ip {table} {{ chain rules {{ type {hook};", *rules, "}", "}"])

    def counters(self) -> dict[str, tuple[int, int]]:
        """By device, the bytes sent and received."""
        with self.entered():
            lines = Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]
        rows = (line.replace(":", " ").split() for line in lines)
        return {row[0]: (int(row[9]), int(row[1])) for row in rows}

    def close(self) -> None:
        os.close(self._descriptor)


class Loopback:
    """Gives every node an address of its own, and can do no more."""

    isolates = False
    description = "loopback: links are NOT capped or measured, and a power-off or a cut freezes the node"

    def __init__(self, scenario: Scenario) -> None:
        chance = random.SystemRandom()
        self.port = chance.randrange(10_000, 32_000)
        self.ips = _addresses(scenario, f"127.{chance.randrange(16, 254)}.{chance.randrange(256)}.1")
        self.forwarded: dict[str, str] = {}

    def at(self, node: str | None) -> AbstractContextManager[None]:
        return nullcontext()

    def isolate(self, silent: set[str], islands: Islands) -> None:
        pass

    def slow(self, hosts: set[str]) -> None:
        pass

    def counters(self) -> dict[str, tuple[int, int]]:
        return {}

    def close(self) -> None:
        pass


class Namespaces:
    isolates = True
    port = 7700

    def __init__(self, scenario: Scenario) -> None:
        self.description = f"namespaces: links are {'capped' if scenario.caps else 'NOT capped'}"
        self.description += ", campuses are behind NAT" * scenario.firewalls.nat
        if closed := len(scenario.closed_labs):
            self.description += f", {closed} of {len(scenario.labs)} labs accept no connections"
        self.ips = _addresses(scenario, "10.0.0.1")
        self._scenario = scenario
        self._client, self._backbone = Namespace(), Namespace()
        self._spaces: dict[str, Namespace] = {}  # of each campus, lab and node
        self._above: dict[str, tuple[Namespace, str]] = {}  # its router, and that router's device for it
        self._rules: dict[Namespace, list[str]] = {}
        self._host_links: dict[str, int] = {}
        self._slowed: set[str] = set()
        self.forwarded: dict[str, str] = {}  # the public addresses of servers that are behind NAT
        self._lay_out()
        self._build()
        self._raise_firewalls()

    def at(self, node: str | None) -> AbstractContextManager[None]:
        """Where a node's commands run, or with None the client's."""
        return (self._spaces[node] if node else self._client).entered()

    def isolate(self, silent: set[str], islands: Islands) -> None:
        """Replaces the last call. A node's own router drops its packets, and tells nobody."""
        rules: dict[Namespace, list[str]] = {router: [] for router in self._rules}
        for router in self._routers_of(silent):
            ips = self._set_of(node for node in silent if self._above[node][0] is router)
            rules.setdefault(router, []).extend([f"ip saddr {ips} drop", f"ip daddr {ips} drop"])
        for island in sorted(islands, key=sorted):
            ips = self._set_of(island)
            both_ways = [f"ip saddr {ips} ip daddr != {ips} drop", f"ip saddr != {ips} ip daddr {ips} drop"]
            for router in self._routers_of(island):
                rules.setdefault(router, []).extend(both_ways)
        for router, lines in rules.items():
            if lines != self._rules.get(router):
                router.filter("faults", "filter hook forward priority 0", lines)
        self._rules = rules

    def slow(self, hosts: set[str]) -> None:
        """Replaces the last call."""
        for host in hosts ^ self._slowed:
            rate = int(self._host_links[host] * (SLOW_SHARE if host in hosts else 1))
            least_queue = _SLOW_QUEUE_BYTES if host in hosts else _SMALLEST_QUEUE_BYTES
            for namespace, device in (self._above[host], (self._spaces[host], "uplink")):
                namespace.run(
                    "tc -batch -", [f"qdisc del dev {device} root", *_cap(device, rate, least_queue)]
                )
        self._slowed = hosts

    def counters(self) -> dict[str, tuple[int, int]]:
        """By campus and by lab, the bytes that have gone out and come in."""
        found = {}
        for campus in self._scenario.campuses:
            devices = self._spaces[campus.name].counters()
            found[campus.name] = devices["uplink"]
            found |= {lab.name: devices[self._above[lab.name][1]][::-1] for lab in campus.labs}
        return found

    def close(self) -> None:
        for namespace in self._all():
            namespace.close()

    def _lay_out(self) -> None:
        host_links, is_routed = {}, not self._scenario.firewalls.nat
        self._client.ip.append(f"address add {_CLIENT_IP}/32 dev lo")
        for campus in self._scenario.campuses:
            router = self._attach(campus.name, self._backbone, campus.uplink)
            self._client.connect(self._above[campus.name][1], router, "client", None)
            router.route(_CLIENT_IP, "client")
            for outside in (self._backbone, self._client):
                outside.route(self._public_ip(campus.name), self._above[campus.name][1])
            for lab in campus.labs:
                self._attach(lab.name, router, lab.link)
                host_links[lab.name] = campus.host_link
        for node in self._scenario.nodes():
            ip, rate = self.ips[node.name], host_links[node.lab] if node.lab else None
            own = self._attach(node.name, self._spaces[node.lab or node.campus], rate)
            own.ip.append(f"address add {ip}/32 dev uplink")
            if rate:
                self._host_links[node.name] = rate
            for name in filter(None, (node.name, node.lab, node.campus if is_routed else None)):
                router, device = self._above[name]
                router.route(ip, device)
            self._client.route(ip, self._above[node.campus][1])

    def _attach(self, name: str, router: Namespace, rate: int | None) -> Namespace:
        below = self._spaces[name] = Namespace()
        device = f"down{len(self._spaces)}"
        self._above[name] = router, device
        router.connect(device, below, "uplink", rate if self._scenario.caps else None)
        below.route("default", "uplink")
        return below

    def _build(self) -> None:
        for namespace in self._all():
            namespace.run("ip -batch -", namespace.veths)
        for namespace in self._all():
            namespace.run("ip -batch -", namespace.ip)
            namespace.run("tc -batch -", namespace.tc)
        for router in self._routers_of(self._above):
            with router.entered():
                Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def _raise_firewalls(self) -> None:
        closed = self._scenario.closed_labs
        for node in self._scenario.nodes():
            if node.lab in closed:
                rule = "iifname uplink tcp flags & (syn | ack) == syn drop"
                self._spaces[node.name].filter("closed", "filter hook input priority 0", [rule])
        for campus in self._scenario.campuses if self._scenario.firewalls.nat else ():
            self._translate(campus.name)

    def _translate(self, campus: str) -> None:
        router, public, forwards = self._spaces[campus], self._public_ip(campus), []
        servers = (node.name for node in self._scenario.nodes() if node.campus == campus and not node.lab)
        for port, server in zip(count(self.port, _SERVER_PORTS), servers, strict=False):
            self.forwarded[server] = f"{public}:{port}"
            forwards += [
                f"iifname {{ uplink, client }} ip daddr {public} tcp dport {port + n}"
                f" dnat to {self.ips[server]}:{self.port + n}"
                for n in range(_SERVER_PORTS)
            ]
        router.filter("inward", "nat hook prerouting priority -100", forwards)
        router.filter("outward", "nat hook postrouting priority 100", [f"oifname uplink snat to {public}"])
        router.filter("no_loopback", "filter hook forward priority 0", [f"ip daddr {public} drop"])

    def _public_ip(self, campus: str) -> str:
        return f"198.18.0.{[each.name for each in self._scenario.campuses].index(campus) + 1}"

    def _all(self) -> list[Namespace]:
        return [self._client, self._backbone, *self._spaces.values()]

    def _routers_of(self, names: Iterable[str]) -> set[Namespace]:
        return {self._above[name][0] for name in names}

    def _set_of(self, nodes: Iterable[str]) -> str:
        return "{ " + ", ".join(sorted(self.ips[node] for node in nodes)) + " }"


Network: TypeAlias = Loopback | Namespaces


def may_make_namespaces() -> bool:
    try:
        with closing(Namespace()):
            return True
    except PermissionError:
        return False


def _addresses(scenario: Scenario, first: str) -> dict[str, str]:
    return {node.name: str(ipaddress.ip_address(first) + n) for n, node in enumerate(scenario.nodes())}


def _cap(device: str, rate: int, least_queue: int = _SMALLEST_QUEUE_BYTES) -> list[str]:
    queue = max(int(rate * _QUEUE_SECONDS), least_queue)
    burst = max(rate // 500, 3000)
    return [
        f"qdisc add dev {device} root handle 1: htb default 1",
        f"class add dev {device} parent 1: classid 1:1 htb rate {rate * 8}bit"
        f" burst {burst} cburst {burst} quantum 65536",
        f"qdisc add dev {device} parent 1:1 bfifo limit {queue}",
    ]


@contextmanager
def _returning() -> Iterator[None]:
    """Brings this thread back to the namespace that it is in now."""
    with open(_OWN_NAMESPACE, "rb") as home:
        try:
            yield
        finally:
            if not os.path.samestat(os.fstat(home.fileno()), os.stat(_OWN_NAMESPACE)):
                _check(_libc.setns(home.fileno(), _CLONE_NEWNET))


def _check(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
