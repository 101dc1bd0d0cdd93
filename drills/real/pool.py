"""A pool's folders and processes, made by the commands of a real deployment.

Its methods block. Call them from one thread that lasts as long as the pool, because nodes die with it.
"""

import logging
import os
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import TypeVar

import msgspec

from drills.real.api import DrillError
from drills.real.folders import Folder, remove
from drills.real.network import Network
from drills.real.processes import NodeProcess
from drills.record import NodeEntry
from drills.scenario import DAY, LONGEST_REBOOT_SECONDS, MB, ON_FOLDERS, ON_VAULTS, Action, Node, Scenario
from drills.trace import Outages
from tidepool.config.fleet_file import LabEntry
from tidepool.model.errors import UNEXPECTED
from tidepool.node.folder import Layout

T = TypeVar("T")
R = TypeVar("R")
log = logging.getLogger(__name__)
_COMMAND_SECONDS = 180
_PORTS_APART = 10
_SLOT_MEMORY, _SLOT_DISK, _DISK_FOR_COPIES = 2048 * MB, 6144 * MB, 24576 * MB


class Pool:
    def __init__(
        self, scenario: Scenario, network: Network, command: list[str], folder: Path, seed: int
    ) -> None:
        self.command = command
        self.nodes = {node.name: node for node in scenario.nodes()}
        self.admin_file = folder / "nodes" / "broker1" / "admin.toml"
        self._scenario = scenario
        self._network = network
        self._folder = folder
        self._labs = {lab.name: lab for campus in scenario.fleet.campuses for lab in campus.labs}
        self._processes: dict[str, NodeProcess] = {}
        self._dying: dict[str, NodeProcess] = {}
        self._unpowered: set[str] = set()  # frozen for want of a network that can silence them
        self._reclaimed: set[str] = set()
        self._leaving: set[str] = set()  # told to stop in good order
        self._actions = {fault.action for fault in scenario.faults}
        self._folders = {name: Folder(Path(self._dir(name)), Random(f"{seed} {name}")) for name in self.nodes}
        self._on_folders: dict[str, set[Action]] = {}
        self._clones: dict[str, NodeProcess] = {}
        for part in ("nodes", "logs", "users"):
            (folder / part).mkdir()

    def address(self, node: str) -> str:
        return self._network.forwarded.get(node) or self._listen(node)

    def with_role(self, *roles: str) -> list[str]:
        return [node.name for node in self.nodes.values() if node.role in roles]

    def entries(self) -> list[NodeEntry]:
        return [
            NodeEntry(
                name,
                node.role,
                node.campus,
                node.lab,
                self.slots(name),
                self.address(name),
                self._dir(name),
                self.is_erased(name),
            )
            for name, node in self.nodes.items()
        ]

    def is_erased(self, node: str) -> bool:
        lab = self.nodes[node].lab
        return bool(lab and self._labs[lab].erased)

    def is_leaving(self, node: str) -> bool:
        return node in self._leaving and self._processes[node].exit_code is None

    def slots(self, node: str) -> int:
        lab = self.nodes[node].lab
        return self._labs[lab].slots if lab else 0

    def found(self) -> None:
        for folder in self._folders.values() if Action.FILL_DISK in self._actions else ():
            folder.mount()
        first = self.nodes["broker1"]
        self._run(first.name, "init", self._dir(first.name), "--campus", first.campus, *self._identity(first))
        self._start(first.name)

    def enrol(self, names: list[str]) -> None:
        nodes = [self.nodes[name] for name in names]
        grants = list(dict.fromkeys(map(_grant, nodes)))
        tokens = dict(
            zip(grants, _at_once(lambda grant: self._run(None, "token", *grant), grants), strict=True)
        )
        _at_once(lambda node: self._join(node, tokens[_grant(node)].strip()), nodes)
        for name in names:
            self._start(name)

    def take_first_images(self, names: Iterable[str]) -> None:
        """So the first broker's is from before the pool grew."""
        for name in names if self._actions & {Action.OLD_DISK, Action.CLONE} else ():
            self._take_image(name)

    def add_users(self, users: list[str]) -> dict[str, Path]:
        """Returns their client files."""
        files = {user: self._folder / "users" / f"{user}.toml" for user in users}
        _at_once(lambda user: files[user].write_text(self._run(None, "token", "user", user)), users)
        return files

    def apply_fleet(self) -> None:
        """Closing times are shifted, so that now is the scenario's midnight."""
        try:
            self._apply_fleet(knows_power=True)
        except DrillError as error:
            if "power" not in str(error).partition("failed")[2]:
                raise
            log.warning("This version cannot be told which labs share their power.")
            self._apply_fleet(knows_power=False)

    def _apply_fleet(self, knows_power: bool) -> None:
        campuses = [
            {
                "name": campus.name,
                "uplink": f"{campus.uplink}B/s",
                "host_link": f"{campus.host_link}B/s",
                "share": campus.share,
                **({"relay_link": f"{campus.relay_link}B/s"} if campus.relay_link else {}),
                "lab": [_lab_table(lab, knows_power) for lab in campus.labs],
            }
            for campus in self._scenario.fleet.campuses
        ]
        file = self._folder / "fleet.toml"
        file.write_bytes(msgspec.toml.encode({"campus": campuses}))
        self._run(None, "fleet", "apply", str(file))

    def impose(self, outages: Outages, changed: Iterable[str]) -> None:
        """Puts the nodes into the state that the faults now in force call for."""
        under = {name: outages.actions(name) for name in self.nodes}
        silent = {name for name, actions in under.items() if Action.POWER_OFF in actions}
        self._network.isolate(silent, outages.islands())
        self._network.slow({name for name in self.with_role("host") if Action.SLOW in under[name]})
        wanted = {name: under[name] for name in changed}
        self._obey_owners(wanted)
        for name, actions in wanted.items():
            self._impose_on_folder(name, actions & ON_FOLDERS)
            self._impose_on(name, actions)
            lengths = [each.until - each.at for each in outages.on(name) if each.action is Action.SHUT_DOWN]
            if lengths and name in self._processes.keys() - self._leaving:
                self._tell_to_stop(name, is_reboot=max(lengths) <= LONGEST_REBOOT_SECONDS)
        for name, actions in wanted.items():
            if Action.WIPE in actions:
                self._erase_data(name)

    def kill_relays(self, controllers: Iterable[str]) -> None:
        for name in self._processes.keys() & controllers:
            self._processes[name].kill_relay()

    def crashes(self) -> dict[str, int]:
        """The exit codes of the nodes that have ended by themselves since the last call."""
        codes = {name: code for name, each in self._processes.items() if (code := each.exit_code) is not None}
        crashes = {name: code for name, code in codes.items() if code or name not in self._leaving}
        for name in codes:
            del self._processes[name]
            self._leaving.discard(name)
        return crashes

    def errors(self) -> dict[str, str]:
        """The first unexpected error in each node's log that has one."""
        first: dict[str, str] = {}
        for file in (self._folder / "logs").glob("*.log"):
            with file.open(errors="replace") as lines:
                if line := next((each for each in lines if UNEXPECTED in each), None):
                    first[file.stem] = line.strip()
        return first

    def stop(self, keep_data: bool) -> None:
        for name in list(self._processes):
            self._kill(name)
        for name in list(self._clones):
            self._end_clone(name)
        for name in self.nodes:
            self._wait_until_gone(name)
            self._folders[name].unmount()
        if not keep_data:
            for part in ("nodes", "users"):
                remove(self._folder / part)

    def _impose_on(self, name: str, actions: set[Action]) -> None:
        killing, freezing = {Action.KILL, Action.WIPE, Action.OLD_DISK}, {Action.PAUSE}
        if self._network.isolates:
            killing.add(Action.POWER_OFF)
        else:
            freezing |= {Action.POWER_OFF, Action.CUT_OFF}
            if Action.POWER_OFF in actions:
                self._unpowered.add(name)
            elif name in self._unpowered:
                self._unpowered.remove(name)
                self._kill(name)
        if actions & killing:
            self._kill(name)
        elif actions & freezing:
            if name in self._processes:
                self._processes[name].freeze()
        elif actions & ON_VAULTS:
            if name in self._processes:
                self._processes[name].hit_vault(kill=Action.KILL_VAULT in actions)
        elif name in self._processes:
            self._processes[name].thaw()
        elif Action.SHUT_DOWN not in actions:
            self._start(name)

    def _tell_to_stop(self, name: str, is_reboot: bool) -> None:
        if is_reboot:
            Layout(Path(self._dir(name))).rebooting.touch()
        self._leaving.add(name)
        self._processes[name].terminate()

    def _impose_on_folder(self, name: str, actions: set[Action]) -> None:
        folder, before = self._folders[name], self._on_folders.get(name, set())
        self._on_folders[name] = actions
        for action in sorted(before ^ actions):
            match action, action in actions:
                case Action.FILL_DISK, True:
                    folder.fill()
                case Action.FILL_DISK, False:
                    folder.make_room()
                case Action.FLIP_BITS, True:
                    folder.flip_bits(self._folder / "logs" / "flips.log")
                case Action.FLIP_BITS, False:
                    self._kill(name)
                    folder.put_settings_back()
                case Action.BREAK, True:
                    folder.break_work()
                case Action.BREAK, False:
                    folder.mend_work()
                case Action.COPY_DISK, True:
                    self._take_image(name)
                case Action.OLD_DISK, True:
                    self._kill(name)
                    self._wait_until_gone(name)
                    folder.put_image_back()
                case Action.CLONE, True:
                    self._start_clone(name)
                case Action.CLONE, False:
                    self._end_clone(name)

    def _take_image(self, name: str) -> None:
        if process := self._processes.get(name):
            process.freeze()
        self._folders[name].take_image()
        if process:
            process.thaw()

    def _start_clone(self, name: str) -> None:
        """On a host's machine, with its settings changed as far as they must be for it to listen there."""
        machine, clone = self.with_role("host")[0], self._folders[name].clone()
        settings = msgspec.toml.decode((clone / "node.toml").read_bytes())
        port = self._network.port + _PORTS_APART * (1 + list(self.nodes).index(name))
        settings["listen"] = f"{self._network.ips[machine]}:{port}"
        (clone / "node.toml").write_bytes(msgspec.toml.encode(settings))
        command = [*self.command, self.nodes[name].role, "run", str(clone)]
        with self._network.at(machine):
            self._clones[name] = NodeProcess(command, self._folder / "logs" / f"{clone.name}.log")

    def _end_clone(self, name: str) -> None:
        clone = self._clones.pop(name)
        clone.kill()
        clone.wait_until_gone()

    def _obey_owners(self, wanted: dict[str, set[Action]]) -> None:
        hosts = [
            name
            for name, actions in wanted.items()
            if self.nodes[name].role == "host" and (Action.RECLAIM in actions) != (name in self._reclaimed)
        ]
        self._reclaimed ^= set(hosts)
        verbs = {host: "reclaim" if host in self._reclaimed else "lend" for host in hosts}
        _at_once(lambda host: self._run(host, "host", verbs[host], self._dir(host)), hosts)

    def _start(self, name: str) -> None:
        self._wait_until_gone(name)
        command = [*self.command, self.nodes[name].role, "run", self._dir(name)]
        with self._network.at(name):
            self._processes[name] = NodeProcess(command, self._folder / "logs" / f"{name}.log")

    def _kill(self, name: str) -> None:
        if process := self._processes.pop(name, None):
            process.kill()
            self._leaving.discard(name)
            self._dying[name] = process

    def _wait_until_gone(self, name: str) -> None:
        if process := self._dying.pop(name, None):
            process.wait_until_gone()

    def _erase_data(self, name: str) -> None:
        self._wait_until_gone(name)
        remove(Path(self._dir(name)) / "data")

    def _join(self, node: Node, token: str) -> None:
        lent = _lending(self._labs[node.lab]) if node.lab else []
        self._run(node.name, node.role, "join", self._dir(node.name), token, *self._identity(node), *lent)

    def _identity(self, node: Node) -> list[str]:
        public = self._network.forwarded.get(node.name)
        return [
            "--name",
            node.name,
            "--listen",
            self._listen(node.name),
            *(["--advertise", public] if public else ()),
        ]

    def _listen(self, node: str) -> str:
        return f"{self._network.ips[node]}:{self._network.port}"

    def _dir(self, name: str) -> str:
        return str(self._folder / "nodes" / name)

    def _run(self, node: str | None, *arguments: str) -> str:
        """Runs a command on that node, or with None as the administrator."""
        with self._network.at(node):
            done = subprocess.run(
                [*self.command, *arguments],
                env=os.environ | {"TIDEPOOL_CONFIG": str(self.admin_file)},
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                timeout=_COMMAND_SECONDS,
            )
        if done.returncode:
            command = " ".join(arguments[:3])
            raise DrillError(f"`tidepool {command}` failed, with {done.returncode}: {done.stderr.strip()}")
        return done.stdout


def _at_once(work: Callable[[T], R], items: list[T]) -> list[R]:
    with ThreadPoolExecutor(min(16, len(os.sched_getaffinity(0)))) as threads:
        return list(threads.map(work, items))


def _grant(node: Node) -> tuple[str, ...]:
    return (node.role, "--campus", node.campus, *(("--lab", node.lab) if node.lab else ()))


def _lending(lab: LabEntry) -> list[str]:
    return [
        "--always",
        f"--slots={lab.slots}",
        f"--cores={lab.cores or lab.slots}",
        f"--memory={lab.memory or lab.slots * _SLOT_MEMORY}B",
        f"--disk={lab.disk or lab.slots * _SLOT_DISK + _DISK_FOR_COPIES}B",
        *(f"--label={label}" for label in lab.labels),
    ]


def _lab_table(lab: LabEntry, knows_power: bool) -> dict[str, str | bool]:
    table: dict[str, str | bool] = {"name": lab.name, "link": f"{lab.link}B/s"}
    if lab.power and knows_power:
        table["power"] = lab.power
    if lab.erased:
        table["erased"] = True
    if lab.closes is not None:
        table["closes"] = time.strftime("%H:%M:%S", time.gmtime((time.time() + lab.closes) % DAY))
    return table
