"""A local pool on thin links, and what an administrator's hands and bad luck do to its machines."""

import re
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from random import Random
from typing import TypeVar

import msgspec

from drills.real.answers import WrongAnswer
from drills.real.backlog import DAILY_WRITES, Backlog
from drills.real.folders import remove
from drills.real.version import Refused, Version
from drills.record import Json
from tidepool.durable import write_file
from tidepool.local import processes
from tidepool.local.launcher import LOG_FILE, launch
from tidepool.local.pool import LocalPool
from tidepool.local.processes import Process
from tidepool.model.errors import UNEXPECTED

T = TypeVar("T")
LABS = {campus: [f"{campus}-{number}" for number in (1, 2, 3)] for campus in ("north", "south")}
CAMPUSES = (*LABS, "east")
READER, READER_LABEL = "readers-host1", "reader"  # off until the end, so that it has seen no input
STEP_SECONDS = 240
_FIRST_KILL_SECONDS, _LATER_KILL_SECONDS, _MOST_KILLS = (0.0, 2.0), (3.0, 15.0), 3
_BROKERS_SHARE_OF_KILLS = 0.75
_LOOK_SECONDS = 3.0


class Machines:
    def __init__(self, folder: Path, old: str | None, seed: int) -> None:
        self.folder = folder
        self.client_file = folder / "pool" / "client.toml"
        self.new = Version(None, folder, self.client_file)
        self.old = Version(old, folder / "old", self.client_file) if old else self.new
        self.backlog = Backlog(folder, self.old, self.new)
        self.chance = Random(seed)
        self.brokers: list[str] = []
        self.killed: set[str] = set()  # by bad luck
        self._began = time.monotonic()
        self._numbers = count(1)
        self._new_and_running: set[str] = set()
        self._is_shut_down = False
        self._hands = threading.RLock()

    def bring_up(self, brokers: int, uplink: str) -> None:
        self.old("local", "up", self.folder / "pool", "--fleet", self.fleet(uplink), "--brokers", brokers)
        self._local = LocalPool.open(self.folder / "pool")
        self.brokers = [f"broker{next(self._numbers)}" for _ in range(brokers)]
        if self.old is self.new:
            self._new_and_running = {node.name for node in self._local.nodes}
        self.stop(READER)

    def shut_down(self) -> None:
        self._is_shut_down = True
        self.kill(*(folder.name for folder in self.dir("").glob("*")))

    def fleet(self, uplink: str) -> Path:
        labs = {name: [{"name": lab, "hosts": 1, "slots": 2} for lab in LABS[name]] for name in LABS}
        labs["east"] = [{"name": "readers", "hosts": 1, "slots": 4, "labels": [READER_LABEL]}]
        campuses = [{"name": name, "uplink": uplink, "lab": labs[name]} for name in CAMPUSES]
        if self.old.has_drafts:
            campuses = [each | {"daily_writes": DAILY_WRITES} for each in campuses]
        (file := self.folder / "fleet.toml").write_bytes(msgspec.toml.encode({"campus": campuses}))
        return file

    def dir(self, name: str) -> Path:
        return self.folder / "pool" / "nodes" / name

    def say(self, text: str) -> None:
        print(f"{time.monotonic() - self._began:6.1f} s  {text.replace(f'{self.folder}/', '')}", flush=True)

    def step(self, *arguments: object) -> str:
        """A command of the manual."""
        self.say(f"tidepool {' '.join(str(each)[:200] for each in arguments)}")
        return self.insist(lambda: self.new(*arguments))

    def insist(self, command: Callable[[], T]) -> T:
        """One that fails has promised nothing, and is repeated."""
        deadline, told = time.monotonic() + STEP_SECONDS, ""
        while True:
            try:
                return command()
            except Refused as error:
                if time.monotonic() > deadline or self._is_shut_down:
                    raise
                if error.stderr != told:
                    self.say(f"  {error}")
                told = error.stderr
                time.sleep(0.2)

    def wait_for_brokers(self) -> None:
        self.step("brokers", "--wait", "--timeout", f"{STEP_SECONDS}s")

    def drain(self, lab: str) -> None:
        self.step("drain", lab, "--wait", "--timeout", f"{STEP_SECONDS}s")

    def leader(self) -> str:
        return str(self.await_broker("leads", lambda health: health["leader"])["name"])

    def await_broker(self, what: str, fits: Callable[[Json], bool]) -> Json:
        deadline = time.monotonic() + STEP_SECONDS
        while time.monotonic() < deadline:
            for health in self.insist(lambda: self.new.json("brokers")).values():
                if health and fits(health):
                    return dict(health)
        raise WrongAnswer(f"no broker {what}")

    def join(self, role: str, campus: str) -> str:
        number = next(self._numbers)
        name, address = f"{role}{number}", f"{self._local.plan.network.removesuffix('0')}{100 + number}"
        token = self.step("token", role, "--campus", campus).strip()
        listen = f"{address}:{self._local.plan.port}"
        self.say(f"tidepool {role} join {name}, on {campus}")
        self.insist(lambda: self.new(role, "join", self.dir(name), token, "--name", name, "--listen", listen))
        self.start(name)
        self.brokers += [name] * (role == "broker")
        return name

    def hand_out(self, client_file: str) -> None:
        write_file(self.client_file, client_file.encode())

    def start(self, *names: str) -> None:
        """With the new code."""
        with self._hands:
            launch(self.folder / "launch.lock", [self.dir(name) for name in names])
            self._new_and_running.update(names)

    def stop(self, *names: str) -> None:
        with self._hands:
            processes.stop(self._taken_out(names), 30)

    def kill(self, *names: str) -> None:
        with self._hands:
            processes.kill(self._taken_out(names))

    def wipe(self, name: str) -> None:
        self.say(f"the data of {name} is wiped")
        remove(self.dir(name) / "data")

    def set_aside(self, name: str) -> Path:
        """The machine is gone, and this is its folder."""
        self.say(f"{name} is gone")
        self.kill(name)
        self.brokers = [broker for broker in self.brokers if broker != name]
        (self.folder / "aside").mkdir(exist_ok=True)
        if (aside := self.folder / "aside" / name).exists():  # a restore has used its name again
            aside.rename(aside.with_suffix(f".{next(self._numbers)}"))
        return self.dir(name).rename(aside)

    def copy_data(self, name: str) -> Path:
        """Of a node that is stopped."""
        return Path(
            shutil.copytree(
                self.dir(name) / "data", self.folder / f"{name}.copy-{time.monotonic_ns()}", symlinks=True
            )
        )

    def swap_data(self, name: str, other: Path) -> None:
        self.say(f"{name} gets its other disk")
        data = self.dir(name) / "data"
        between = data.rename(self.folder / "between")
        other.rename(data)
        between.rename(other)

    @contextmanager
    def kills(self) -> Iterator[None]:
        """At least one node is killed meanwhile. It starts again at once, as under systemd."""
        over = threading.Event()
        with ThreadPoolExecutor(2) as threads:
            killing = threads.submit(self._keep_killing, Random(self.chance.random()), over)
            attending = threads.submit(self._attend_to_cold_starts, over)
            try:
                yield
            finally:
                over.set()
            killing.result()
            attending.result()

    def check_nodes(self) -> None:
        if ended := [name for name in self._new_and_running if not Process.of_node(self.dir(name))]:
            raise WrongAnswer(f"{ended} ended by themselves")
        self._await_hosts()
        for log in (*self.dir("").glob(f"*/{LOG_FILE}"), *self.folder.glob(f"aside/*/{LOG_FILE}")):
            text = log.read_text(errors="replace")
            if self.old is self.new and ("Traceback" in text or UNEXPECTED in text):
                raise WrongAnswer(f"every answer was right, but {log} has an unexpected error")

    def _await_hosts(self) -> None:
        """The pool must have every host that runs."""
        running, deadline = {name for name in self._new_and_running if "-host" in name}, time.monotonic() + 60
        while missing := running - {h["name"] for h in self.new.json("hosts") if h["state"] == "ready"}:
            if time.monotonic() > deadline:
                raise WrongAnswer(f"{sorted(missing)} run, but are not ready in the pool")
            time.sleep(1)

    def _keep_killing(self, chance: Random, over: threading.Event) -> None:
        over.wait(chance.uniform(*_FIRST_KILL_SECONDS))
        for _ in range(_MOST_KILLS):
            with self._hands:
                brokers = self._new_and_running.intersection(self.brokers)
                among = brokers if chance.random() < _BROKERS_SHARE_OF_KILLS else set()
                victim = chance.choice(sorted(among or self._new_and_running))
                self.say(f"KILL {victim}")
                self.killed.add(victim)
                self.kill(victim)
                self.start(victim)
            if over.wait(chance.uniform(*_LATER_KILL_SECONDS)):
                return

    def _attend_to_cold_starts(self, over: threading.Event) -> None:
        """A kill while another broker is gone leaves no quorum, and `state` then says what to do."""
        while not over.wait(_LOOK_SECONDS):
            self.insist(self._recover_if_asked)

    def _recover_if_asked(self) -> None:
        """Each try reads `state` afresh, since the procedure may have revoked that broker meanwhile."""
        gone = {folder.name for folder in self.folder.glob("aside/broker*")} - set(self.brokers)
        for health in filter(None, self.new.json("brokers").values() if gone else ()):
            if (awaited := set(re.findall(r"--without (\w+)", health["state"]))) and awaited <= gone:
                without = [f"--without={name}" for name in awaited]
                self.say(f"tidepool broker recover {health['name']} {' '.join(without)}")
                self.new("broker", "recover", self.dir(health["name"]), *without)
                return

    def _taken_out(self, names: tuple[str, ...]) -> list[Process]:
        self._new_and_running.difference_update(names)
        return [process for name in names if (process := Process.of_node(self.dir(name)))]
