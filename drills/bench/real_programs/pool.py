"""A local pool of three hosts with one job, driven through a `tidepool` command and watched in /proc."""

import ctypes
import json
import os
import re
import select
import struct
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from drills.bench.gauges import require, resident_mib, wait_until
from drills.bench.real_programs.programs import compiled
from tidepool import process_tree

Figures = defaultdict[str, list[float]]
GB = 1e9
PROCESS_MADVISE, PAGE_OUT = 440, 21
LAB = '[[campus.lab]]\nname = "lab{}"\nhosts = 1\nvms = "off"\nmemory = "{}"\n'
PATIENCE_SECONDS = 600
QUIET_BYTES = 300_000  # in a second, on the loopback


def _stat(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/stat").read_text("latin-1").rpartition(")")[2].split()


def _witness_below(agent: int) -> int | None:
    for pid in process_tree.tree(agent):
        with suppress(OSError):
            if Path(f"/proc/{pid}/comm").read_text() == "witness\n":
                return pid
    return None


def _carried() -> int:
    return int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])


class Job:
    """Run it in namespaces of its own: their loopback counts its bytes, and their end is the pool's."""

    def __init__(self, tidepool: str, command: str, flags: Sequence[str | Path], lent: str = "12GB") -> None:
        self._tidepool, self._pool = tidepool, Path("pool").resolve()
        labs = "".join(LAB.format(number, lent) for number in (1, 2, 3))
        Path("fleet.toml").write_text(f'[[campus]]\nname = "campus1"\n{labs}')
        self._run("local", "up", self._pool, "--fleet", "fleet.toml")
        nodes = json.loads(self._run("local", "ps", self._pool, "--json"))
        agents = {node["name"]: node["pid"] for node in nodes if node["role"] == "host"}
        inputs = ("-i", compiled("witness"), "--result", "witness")
        self._id = self._run("submit", *inputs, *flags, "--", "./witness", command).split()[0].decode()
        self._host = wait_until("a host", lambda: self._status()["host"], every=0.3)
        self._runner, self._holders = agents.pop(self._host), list(agents.values())
        self.witness = wait_until("the job", lambda: _witness_below(self._runner), every=0.2)

    @property
    def work(self) -> Path:
        return Path(f"/proc/{self.witness}/cwd")

    def processes(self) -> list[int]:
        return list(process_tree.tree(self.witness))

    def agents_peak(self) -> float:
        """Since the last call."""
        peak = resident_mib(self._runner, "VmHWM") * 2**20
        Path(f"/proc/{self._runner}/clear_refs").write_text("5")
        return peak

    def cpu_so_far(self) -> float:
        return self._gauges()["cpu"]

    def longest_pause(self) -> float:
        return max((end - start for start, end in self._stills()), default=0)

    def evict(self, name: str) -> None:
        """Takes one of the job's files out of the page cache, which keeps whatever the agent has mapped."""
        with (self.work / name).open("rb") as file, open(os.pidfd_open(self._runner), "rb", 0) as agent:
            os.fsync(file)
            status = os.fstat(file.fileno())
            for line in Path(f"/proc/{self._runner}/maps").read_text().splitlines():
                start, end = (int(each, 16) for each in line.split()[0].split("-"))
                for at in range(start, end, 2**30) if int(line.split()[4]) == status.st_ino else ():
                    span = struct.pack("2Q", at, min(2**30, end - at))
                    ctypes.CDLL(None).syscall(PROCESS_MADVISE, agent.fileno(), span, 1, PAGE_OUT, 0)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        cached = subprocess.check_output(
            ["fincore", "--bytes", "--noheadings", "-o", "RES", self.work / name]
        )
        require(int(cached) <= status.st_size // 100, f"the file is cold, with {int(cached)} bytes cached")

    def wait_for_steps(self, count: int) -> None:
        def has_them() -> bool:
            require(self._status()["state"] == "running", "the job runs")
            return self._run("logs", "--live", self._id).count(b"step") >= count

        wait_until("the job's first steps", has_them, every=1)

    def wait_for_first_save(self) -> None:
        wait_until("a first save", lambda: self._status()["saved_checkpoint"], every=1)
        self._wait_for_quiet()

    def save(self) -> dict[str, float]:
        """What the hosts spent until all was quiet again, and the pause by the job's clock and the pool's."""
        before, began = self._gauges(), time.time()
        self._run("save", self._id)
        ended = time.time()
        self._wait_for_quiet()
        print(f"A save took {ended - began:.1f} s", file=sys.stderr)
        spent = {name: figure - before[name] for name, figure in self._gauges().items()}
        stills = [end - start for start, end in self._stills() if began < end and start < ended]
        reported = self._status()["save_cost"]["pause"]
        return spent | {"seconds": ended - began, "pause": max(stills, default=0), "reported": reported}

    def lose_host(self) -> float:
        """The seconds from the death of the runner's agent until the job runs on a holder."""
        death = os.pidfd_open(self._runner)
        with subprocess.Popen(
            [self._tidepool, "local", "kill", self._pool, self._host], stdout=subprocess.DEVNULL
        ):
            require(select.select([death], [], [], 60)[0], "the host was killed")
            killed = time.time()

        def restored() -> int | None:
            return next(filter(None, map(_witness_below, self._holders)), None)

        def resumed() -> float | None:
            time.sleep(2)  # asking often would slow the restore
            return next((end for start, end in self._stills() if start < killed < end), None)

        wait_until("the restore", restored, every=0.2)
        seconds = wait_until("the restored job", resumed) - killed
        print(f"The restore took {seconds:.1f} s", file=sys.stderr)
        self.witness = wait_until("the restored job", restored)
        return seconds

    def finish(self) -> bytes:
        """Ends the job, which must have gone on from its snapshot. Returns its stdout."""
        (self.work / "end").touch()
        self._run("wait", self._id)
        require(self._run("logs", "--stderr", self._id).count(b"witness began") == 1, "the job began once")
        return self.committed()

    def committed(self) -> bytes:
        return self._run("logs", self._id)

    def _run(self, *words: str | Path) -> bytes:
        variables = os.environ | {"TIDEPOOL_CONFIG": str(self._pool / "client.toml")}
        done = subprocess.run(
            [self._tidepool, *words], env=variables, capture_output=True, timeout=PATIENCE_SECONDS
        )
        require(not done.returncode, f"`tidepool {words[0]}` succeeded: {done.stdout + done.stderr!r}")
        return done.stdout

    def _status(self) -> Any:
        return json.loads(self._run("status", self._id, "--json"))

    def _stills(self) -> list[tuple[float, float]]:
        found = re.findall(
            rb"still from ([\d.]+) to ([\d.]+)", self._run("logs", "--stderr", "--live", self._id)
        )
        return [(float(start), float(end)) for start, end in found]

    def _wait_for_quiet(self) -> None:
        def is_quiet() -> bool:
            before = self._gauges()
            time.sleep(1)
            after = self._gauges()
            return after["carried"] - before["carried"] < QUIET_BYTES and after["cpu"] - before["cpu"] < 0.15

        wait_until("the hosts to rest", is_quiet)

    def _gauges(self) -> dict[str, float]:
        """Totals of the agents and all that they started, ended or not, but for the job."""
        totals: dict[str, float] = defaultdict(float, carried=_carried())
        job = set(self.processes())
        for agent in (self._runner, *self._holders):
            for pid in set(process_tree.tree(agent)) - job:
                with suppress(OSError, KeyError):
                    cpu = sum(map(int, _stat(pid)[11:15])) / os.sysconf("SC_CLK_TCK")
                    io = process_tree.read_fields(f"/proc/{pid}/io")
                    totals["cpu"] += cpu
                    if agent == self._runner:
                        totals["runner's cpu"] += cpu
                        totals["read"] += int(io["read_bytes"])
                    else:
                        totals["written"] += int(io["write_bytes"])
        return totals
