"""The rest of the pool, which runs natively: its servers, and a host in each of two other labs."""

import ctypes
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

ADDRESS = "192.0.2.1"  # on the loopback device of the drill's own network namespace
_CLONE_NEWNET = 0x40000000


def enter_own_network() -> None:
    assert ctypes.CDLL(None).unshare(_CLONE_NEWNET) == 0
    subprocess.run(f"ip link set lo up && ip address add {ADDRESS} dev lo", shell=True, check=True)


class Pool:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._running: dict[str, subprocess.Popen[bytes]] = {}

    def found(self) -> None:
        self.tidepool("init", "broker", "--listen", f"{ADDRESS}:7700", "--campus", "north", "--name", "b")
        self.start("broker")
        token = self.tidepool("token", "site", "--campus", "north")
        self.tidepool("site", "join", "site", token, "--listen", f"{ADDRESS}:7710", "--name", "s")
        self.start("site")
        for number in (1, 2):
            flags = ("--listen", f"{ADDRESS}:772{number}", "--always", "--vms=off", "--disk=4GB")
            name = f"holder{number}"
            self.tidepool("host", "join", name, self.token(f"lab{number}"), "--name", name, *flags)
            self.start(name, "host")

    def tidepool(self, *arguments: str) -> str:
        environment = os.environ | {"TIDEPOOL_CONFIG": f"{self._folder}/broker/admin.toml"}
        command = [sys.executable, "-m", "tidepool", *arguments]
        done = subprocess.run(command, cwd=self._folder, env=environment, capture_output=True, text=True)
        assert not done.returncode, f"{arguments}\n{done.stdout}{done.stderr}"
        return done.stdout.strip()

    def json(self, *arguments: str) -> Any:
        return json.loads(self.tidepool(*arguments, "--json"))

    def token(self, lab: str) -> str:
        return self.tidepool("token", "host", "--campus", "north", "--lab", lab)

    def start(self, name: str, role: str = "") -> None:
        with (self._folder / f"{name}.log").open("a") as log:
            command = [sys.executable, "-m", "tidepool", role or name, "run", name]
            self._running[name] = subprocess.Popen(command, cwd=self._folder, stderr=log)

    def stop(self, *names: str) -> None:
        """By default, all."""
        for name in names or list(reversed(self._running)):
            process = self._running.pop(name)
            process.terminate()
            process.wait()
