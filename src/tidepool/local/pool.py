"""A local pool's folder, and what can be done to its nodes.

pool.json     its plan
client.toml   the administrator's client file
nodes/NAME/   each node's folder, with its log
"""

import os
import socket
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Self

import msgspec

from tidepool.checkpoint.tree import remove_tree
from tidepool.client.config import ClientConfig
from tidepool.client.transport import Transport
from tidepool.drivers.sandbox import memory_folders
from tidepool.local import processes
from tidepool.local.launcher import LOG_FILE, launch
from tidepool.local.plan import Node, Plan
from tidepool.local.processes import Process
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.views import Role
from tidepool.net.addresses import split_address
from tidepool.node.folder import Layout

PLAN_FILE = "pool.json"
STALL_SECONDS = 90.0  # how long to wait when no further node becomes ready
_GRACE_SECONDS = 10.0
_REBOOT_GRACE_SECONDS = 1230.0  # as long as systemd gives an agent that keeps asking


class NodeView(msgspec.Struct, frozen=True):
    name: str
    role: Role
    campus: str
    lab: str | None
    state: str  # running, paused or stopped
    pid: int | None
    address: str
    dir: str
    leader: bool | msgspec.UnsetType = msgspec.UNSET  # brokers only


class BrokerState(msgspec.Struct, frozen=True):
    leader: bool = False
    ready: bool = False


class LocalPool:
    """Wherever a method takes names, each is a node's, or a lab's or a campus's for all its hosts."""

    def __init__(self, path: Path, plan: Plan) -> None:
        self.path = path.absolute()
        self.plan = plan
        self.nodes = plan.nodes()
        self.client_file = self.path / "client.toml"

    @classmethod
    def open(cls, path: Path) -> Self:
        try:
            return cls(path, msgspec.json.decode((path / PLAN_FILE).read_bytes(), type=Plan))
        except (FileNotFoundError, NotADirectoryError, msgspec.DecodeError):
            raise TidepoolError(
                Code.NOT_FOUND, f"There is no local pool in {path}. Make one with `tidepool local up`."
            ) from None

    def folder(self, node: Node) -> Path:
        return self.path / "nodes" / node.name

    def process(self, node: Node) -> Process | None:
        return Process.of_node(self.folder(node))

    def with_role(self, *roles: Role) -> list[Node]:
        return [node for node in self.nodes if node.role in roles]

    def select(self, names: Iterable[str]) -> list[Node]:
        wanted = set(names)
        chosen = [node for node in self.nodes if wanted & _names_for(node)]
        if unknown := wanted.difference(*map(_names_for, chosen)):
            raise TidepoolError(
                Code.NOT_FOUND,
                f"This pool has no node, and no lab or campus with hosts, called {min(unknown)}. "
                f"`tidepool local ps {self.path}` lists them.",
            )
        return chosen

    def ps(self) -> list[NodeView]:
        brokers = self.with_role(Role.BROKER)
        with ThreadPoolExecutor() as threads:
            states = dict(zip(brokers, threads.map(self.broker_state, brokers), strict=True))
        return [self._view(node, states.get(node)) for node in self.nodes]

    def kill(self, *names: str) -> None:
        processes.kill(self._processes(self.select(names)))
        memory_folders.sweep(os.geteuid())  # as a power cut would

    def pause(self, *names: str) -> None:
        processes.pause(self._processes(self.select(names)))

    def resume(self, *names: str) -> None:
        processes.resume(self._processes(self.select(names)))

    def start(self, *names: str) -> None:
        """Returns once they listen. Whether they are ready depends on the rest of the pool."""
        stopped = [node for node in self.select(names) if not self.process(node)]
        self.launch(stopped)
        self.wait_until_listening(stopped)

    def reboot(self, *names: str, off_seconds: float = 0.0) -> None:
        """Stops them in good order, and starts them again. A host in an `erased` lab comes back empty."""
        nodes = self.select(names)
        hosts = [node for node in nodes if node.role is Role.HOST and self.process(node)]
        for node in hosts:
            Layout(self.folder(node)).rebooting.touch()
        erased = {lab.name for campus in self.plan.fleet.campuses for lab in campus.labs if lab.erased}

        def reboot(node: Node) -> None:
            processes.stop(self._processes([node]), _REBOOT_GRACE_SECONDS)
            if node.role is Role.HOST and node.grant.lab in erased:
                self.wipe(node.name)
            time.sleep(off_seconds)
            self.start(node.name)

        with ThreadPoolExecutor(len(nodes)) as threads:  # since one may stay until another is back
            list(threads.map(reboot, nodes))

    def wipe(self, *names: str) -> None:
        from tidepool.node.running import locked  # slow to import, and kill and pause must be quick

        nodes = self.select(names)
        for node in nodes:
            if self.process(node):
                raise TidepoolError(
                    Code.CONFLICT, f"{node.name} is not stopped, so nothing was wiped. Kill it first."
                )
        for node in nodes:
            with locked(self.folder(node)):
                remove_tree(Layout(self.folder(node)).data)

    def down(self) -> None:
        """Controllers are told first, so that nobody tries to restore the jobs of the hosts that follow."""
        nodes = self.with_role(Role.SITE) + self.with_role(Role.HOST, Role.BROKER)
        processes.stop(self._processes(nodes), _GRACE_SECONDS + len(nodes) / 100)

    def launch(self, nodes: Sequence[Node]) -> None:
        launch(self.path / "launch.lock", [self.folder(node) for node in nodes if not self.process(node)])

    def wait_until_listening(self, nodes: list[Node]) -> None:
        self.wait_for(nodes, lambda left: [node for node in left if not _listens(node)], "listening")

    def wait_for(self, nodes: list[Node], laggards: Callable[[list[Node]], list[Node]], goal: str) -> None:
        """Fails, showing its log, as soon as one of the nodes ends or all of them stall."""
        deadline = time.monotonic() + STALL_SECONDS
        while nodes and (left := laggards(nodes)):
            if len(left) < len(nodes):
                deadline = time.monotonic() + STALL_SECONDS
            nodes = left
            for node in nodes:
                if not self.process(node):
                    raise self._failure(node, f"ended before it was {goal}")
            if time.monotonic() > deadline:
                raise self._failure(nodes[0], f"is not {goal} after {STALL_SECONDS:.0f} s")
            time.sleep(0.05 + len(self.nodes) / 2000)

    def broker_state(self, broker: Node) -> BrokerState:
        process = self.process(broker)
        if process is None or process.is_paused or not self.client_file.exists():
            return BrokerState()
        config = msgspec.structs.replace(
            ClientConfig.load(self.client_file), brokers=(broker.settings.listen,)
        )
        try:
            with closing(Transport(config, patience=0)) as transport:
                return msgspec.json.decode(transport.request("GET", "/v1/broker").body, type=BrokerState)
        except TidepoolError:
            return BrokerState()

    def _processes(self, nodes: Iterable[Node]) -> list[Process]:
        return [process for node in nodes if (process := self.process(node))]

    def _view(self, node: Node, broker: BrokerState | None) -> NodeView:
        process = self.process(node)
        return NodeView(
            name=node.name,
            role=node.role,
            campus=node.grant.campus,
            lab=node.grant.lab,
            state="stopped" if process is None else "paused" if process.is_paused else "running",
            pid=process.pid if process else None,
            address=node.settings.listen,
            dir=str(self.folder(node)),
            leader=broker.leader if broker else msgspec.UNSET,
        )

    def _failure(self, node: Node, problem: str) -> TidepoolError:
        log = self.folder(node) / LOG_FILE
        ending = log.read_text(errors="replace").splitlines()[-12:] if log.exists() else []
        return TidepoolError(Code.UNFIT_MACHINE, "\n".join([f"{node.name} {problem}. {log} ends:", *ending]))


def _names_for(node: Node) -> set[str]:
    return {node.name, node.grant.lab, node.grant.campus} if node.grant.lab else {node.name}


def _listens(node: Node) -> bool:
    try:
        socket.create_connection(split_address(node.settings.listen), timeout=1).close()
    except OSError:
        return False
    return True
