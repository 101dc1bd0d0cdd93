"""Pools on one machine whose hosts each have cores of their own, as separate machines would."""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import click

from drills.computing import report
from drills.computing.machines import CAMPUS

_FIRST_PORT = 7700
_STARTING_SECONDS = 120.0
_SAVING_THEMSELVES = {"small": "mapped"}


class Row(NamedTuple):
    cores: int  # of each host that runs jobs
    hosts: tuple[tuple[str, ...], ...]  # their jobs
    holders: int  # hosts that run none


class Options(NamedTuple):
    files: bool
    daily_writes: str | None
    warm_up: float
    seconds: float
    outside: float
    restore: float


ROWS = {
    "small-spare": Row(2, (("small",),), 2),
    "small-none": Row(1, (("small",),), 2),
    **{name: Row(4, ((name,),), 2) for name in ("light", "medium", "heavy")},
    "mix": Row(2, (("light", "medium"), ("light", "heavy")) * 2, 0),
    "six": Row(2, (("light", "medium"), ("light", "heavy"), ("light", "medium")), 0),  # for 30 GB of disk
    "three": Row(1, (("light",), ("medium",), ("heavy",)), 0),  # for a machine of four cores
}


def run_rows(names: Sequence[str], options: Options) -> str:
    """The servers and clients of all rows share the first core, and holders the next two."""
    servers, *cores = sorted(os.sched_getaffinity(0))
    has_holders = any(ROWS[name].holders for name in names)
    holders, free = (cores[:2], iter(cores[2:])) if has_holders else ([], iter(cores))
    dealt = [[list(islice(free, ROWS[name].cores)) for _ in ROWS[name].hosts] for name in names]
    if len(dealt[-1][-1]) < ROWS[names[-1]].cores:
        raise click.ClickException("This machine has too few cores for those rows.")
    scratch = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)  # a late file must not cost the table
    with scratch as folder, ThreadPoolExecutor(len(names)) as threads:
        pools = (
            _Pool(name, Path(folder, name), f"127.77.{os.getpid() % 250}.{number + 1}", servers, options)
            for number, name in enumerate(names)
        )
        runs = [threads.submit(pool.run, own, holders) for pool, own in zip(pools, dealt, strict=True)]
        return report.table([line for run in runs for line in run.result()])


class _Pool:
    def __init__(self, name: str, folder: Path, address: str, servers: int, options: Options) -> None:
        self._name, self._folder, self._address = name, folder, address
        self._servers, self._options = [servers], options
        self._kit, self._stack = folder / "kit", ExitStack()

    def run(self, cores: list[list[int]], holders: list[int]) -> list[report.Line]:
        row, options = ROWS[self._name], self._options
        labs = {f"{self._name}{n}": [self._program(job) for job in jobs] for n, jobs in enumerate(row.hosts)}
        self._folder.mkdir()
        with self._stack:
            alone = [
                self._start(own, "outside", f"{lab}-host", *labs[lab], f"--seconds={options.outside}")
                for lab, own in zip(labs, cores, strict=True)
            ]
            self._start(self._servers, "prepare", self._kit, self._at(0)).wait()
            for each in alone:
                each.wait()
            self._start(self._servers, "serve", self._kit, self._folder / "servers", self._at(5))
            self._await_hosts(0)
            hosts = [(lab, own, len(labs[lab])) for lab, own in zip(labs, cores, strict=True)]
            hosts += [(f"holder{n}", [holders[n]], 1) for n in range(row.holders)]
            self._set_budget([lab for lab, _, _ in hosts])
            for number, (lab, own, slots) in enumerate(hosts):
                lent = f"--slots={slots}", f"--cores={len(own)}", "--memory=12GB", "--disk=30GB"
                listen = f"--listen={self._at(10 + number)}"
                self._start(own, "lend", self._kit, self._folder / lab, lab, *lent, listen)
            self._await_hosts(len(hosts))
            jobs = [f"{job}@{lab}" for lab in labs for job in labs[lab]]
            times = f"--warm-up={options.warm_up}", f"--seconds={options.seconds}", "--outside=0"
            flags = f"--pool={self._kit}/admin.toml", f"--restore={options.restore}", *times
            self._start(self._servers, "run", *jobs, *flags).wait()
        return [json.loads(line) for line in (self._folder / "lines").read_text().splitlines()]

    def _program(self, job: str) -> str:
        return _SAVING_THEMSELVES.get(job, job) if self._options.files else f"{job}-plain"

    def _at(self, port: int) -> str:
        return f"{self._address}:{_FIRST_PORT + port}"

    def _start(self, cores: list[int], *arguments: object) -> subprocess.Popen[bytes]:
        command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-m", "drills.computing"]
        with (self._folder / "lines").open("a") as lines:
            process = self._stack.enter_context(
                subprocess.Popen([*command, *map(str, arguments)], stdout=lines)
            )
        self._stack.callback(process.terminate)
        return process

    def _ask(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        config = {"TIDEPOOL_CONFIG": str(self._kit / "admin.toml")}
        return subprocess.run(
            ["tidepool", *arguments], env=os.environ | config, capture_output=True, text=True
        )

    def _set_budget(self, labs: list[str]) -> None:
        if budget := self._options.daily_writes:
            entries = ", ".join(f'{{name = "{lab}"}}' for lab in labs)
            text = f'[[campus]]\nname = "{CAMPUS}"\ndaily_writes = "{budget}"\nlab = [{entries}]'
            (file := self._folder / "fleet.toml").write_text(text)
            self._ask("fleet", "apply", str(file)).check_returncode()

    def _await_hosts(self, count: int) -> None:
        deadline = time.monotonic() + _STARTING_SECONDS
        while time.monotonic() < deadline:
            answer = self._ask("hosts", "--json")
            if (
                not answer.returncode
                and sum(h["state"] == "ready" for h in json.loads(answer.stdout)) >= count
            ):
                return
            time.sleep(1)
        raise click.ClickException(f"The pool of {self._name} did not start.")
