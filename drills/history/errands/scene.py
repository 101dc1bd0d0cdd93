"""The running drill, as an errand sees it."""

import asyncio
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

from msgspec import structs

from drills.history.testimony import Testimony
from drills.real.api import DrillError
from drills.real.researcher import OVER
from drills.record import Begin, Json, NodeEntry
from tidepool.client.config import ClientConfig

TIDEPOOL = str(Path(sys.executable).with_name("tidepool"))
_COMMAND_SECONDS = 90.0


@dataclass(frozen=True)
class Scene:
    folder: Path
    admin_file: Path
    begin: Begin
    note: Callable[[Testimony], None]
    latest: dict[str, Json] = field(default_factory=dict)  # the last status of each job
    ended: dict[str, Json] = field(default_factory=dict)  # and of those that are over
    ending: threading.Event = field(default_factory=threading.Event)
    stock_taken: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def seconds_left(self) -> float:
        return self.begin.at + self.begin.duration - time.time()

    def saw(self, view: Json) -> None:
        self.latest[view["id"]] = view
        if view["state"] in OVER:
            self.ended[view["id"]] = view

    def jobs(self, state: str) -> list[Json]:
        return [view for view in self.latest.copy().values() if view["state"] == state]

    def nodes(self, role: str) -> list[NodeEntry]:
        return [node for node in self.begin.nodes if node.role == role]

    def admin_on_every_broker(self) -> ClientConfig:
        """The administrator's own file names only the first."""
        brokers = tuple(each.address for each in self.nodes("broker"))
        return structs.replace(ClientConfig.load(self.admin_file), brokers=brokers)

    @contextmanager
    def machine_of(self, node: NodeEntry) -> Iterator[list[str]]:
        """What to put before a command to run it in a node's namespace. The node must be up at first."""
        if not self.begin.network.startswith("namespaces"):
            raise DrillError(f"{self.begin.scenario} needs network namespaces. Run it as root.")
        children = (pid for file in Path("/proc/self/task").glob("*/children") for pid in _words(file, None))
        pid = next(pid for pid in children if node.dir in _words(Path(f"/proc/{pid}/cmdline"), "\0"))
        with open(f"/proc/{pid}/ns/net", "rb") as namespace:
            yield ["nsenter", f"--net=/proc/{os.getpid()}/fd/{namespace.fileno()}"]


async def run(*command: str | Path, patience: float = _COMMAND_SECONDS) -> subprocess.CompletedProcess[str]:
    """A command that outlasts the patience is killed."""
    return await asyncio.to_thread(
        subprocess.run,
        ["timeout", "--signal=KILL", f"{patience:.3f}", *map(str, command)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )


def flip_a_bit(file: Path, at: int) -> None:
    """Its node may have removed or shortened the file meanwhile."""
    with suppress(FileNotFoundError, IndexError), file.open("r+b") as damaged:
        os.pwrite(damaged.fileno(), bytes([os.pread(damaged.fileno(), 1, at)[0] ^ 1]), at)


def _words(file: Path, separator: str | None) -> list[str]:
    try:
        return file.read_text().split(separator)
    except (FileNotFoundError, ProcessLookupError):
        return []
