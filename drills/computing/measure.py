"""Runs programs in a pool and outside it. It uses only the command line, so it can measure any release."""

import json
import os
import shutil
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from statistics import fmean
from typing import Any

from drills.computing.programs import PROGRAMS
from drills.computing.transcript import lines_of, useful_share

HAZARD = 0.073 / 3600  # of losing a host, on the reference pool
RESTORES_AND_PAUSES = 0.0005
JOB_SECONDS = 16 * 3600  # over which the first saves' cost is spread
POLL_SECONDS = 2.0
CAPTURES_APART_SECONDS = 3.0  # more than the error of an age
LEAD_SECONDS = 10.0  # a cycle is cut this long before its capture, so that it holds one whole pause
LOADING_SECONDS = 20.0  # not measured, outside
_SOURCE = Path(__file__).parents[2] / "src"  # for tidepool.guest


def tidepool(*arguments: str) -> str:
    return subprocess.run(["tidepool", *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def expected_lost(useful: float, outside: float, mean_age: float) -> float:
    return 1 - useful / outside + HAZARD * mean_age + RESTORES_AND_PAUSES


@dataclass
class Run:
    program: str
    job: str
    ages: list[tuple[float, float]] = field(default_factory=list)  # when, and of what a restore would use
    first_saved_at: float | None = None  # when that was seen
    status: dict[str, Any] = field(default_factory=dict)
    output: str = ""
    restored: str = "not tried"

    def see(self, status: dict[str, Any]) -> None:
        self.status, now = status, time.time()
        self.first_saved_at = self.first_saved_at or (now if status["saved_at"] else None)
        self.ages.append((now, status.get("draft_age_seconds") or status["at_risk_seconds"]))

    def figures(self, since: float, until: float, outside: float | None) -> dict[str, Any]:
        """Over whole cycles from one checkpoint to the next, if the window has any."""
        arrivals = [
            (at - age, at)
            for (was_at, was), (at, age) in pairwise(self.ages)
            if at - age > max(since, was_at - was + CAPTURES_APART_SECONDS)
        ]
        (began, first_seen), (ended, last_seen) = (
            (arrivals[0], arrivals[-1]) if len(arrivals) > 1 else ((since, since), (until, until))
        )
        useful = useful_share(self.output, began - LEAD_SECONDS, ended - LEAD_SECONDS)
        age = fmean(age for at, age in self.ages if first_seen <= at < last_seen)
        started = lines_of(self.output, "progress")[0]["at"]
        warming_up = max(0, useful - useful_share(self.output, started, since)) * (since - started)
        useful -= warming_up / JOB_SECONDS
        return {
            "program": self.program,
            "host": self.status["host"],
            "epoch": self.status["epoch"],
            "expected_lost": expected_lost(useful, outside, age) if outside else None,
            "useful": useful,
            "useful_outside": outside,
            "mean_age": age,
            "cycles": max(0, len(arrivals) - 1),
            "reported": self.status.get("save_cost"),
            "first_save": self.first_saved_at and self.first_saved_at - started,
            "restored": self.restored,
        }


def submit(name: str, label: str, binary: Path, until: float) -> Run:
    program = PROGRAMS[name]
    inputs = [f"--input={path}" for path in (binary, *program.inputs)]
    flags = ["--name", name, *inputs, *program.flags(), *(["--label", label] if label else [])]
    flags.append(f"--env=VERIFY_AT={until + 1:.0f}")
    return Run(name, tidepool("submit", *flags, "--", *program.command()).strip())


def watch(runs: list[Run], until: float) -> None:
    while (now := time.time()) < until:
        statuses = {status["id"]: status for status in json.loads(tidepool("status", "--json"))}
        for run in runs:
            run.see(statuses[run.job])
        time.sleep(max(0, now + POLL_SECONDS - time.time()))
    for run in runs:
        run.output = tidepool("logs", "--live", run.job)


def restore_and_cancel(runs: list[Run], seconds: float) -> None:
    """A figure counts only if what was saved is exact, which the program checks when it resumes."""
    waiting = [
        run for run in runs if run.status["saved_checkpoint"] and PROGRAMS[run.program].verifies_itself
    ]
    holds = [subprocess.Popen(["tidepool", "hold", run.job], stdout=subprocess.DEVNULL) for run in waiting]
    for run in waiting:
        run.restored = "too slow"
    deadline, released = time.time() + seconds, {}
    while waiting and time.time() < deadline:
        for run in list(waiting):
            if run.job not in released:
                if json.loads(tidepool("status", "--json", run.job))["state"] == "held":
                    released[run.job] = time.time()
                    tidepool("release", run.job)
                continue
            output = tidepool("logs", "--live", run.job)
            is_exact = any(line["at"] > released[run.job] for line in lines_of(output, "verified"))
            if is_exact or lines_of(output, "wrong"):
                run.restored = "exact" if is_exact else "WRONG"
                waiting.remove(run)
        time.sleep(POLL_SECONDS)
    for hold in holds:
        hold.terminate()
        hold.wait()
    for run in runs:
        tidepool("cancel", run.job)


def share_outside(name: str, binary: Path, seconds: float) -> float:
    """With no pool, saving nothing, and with its state in memory."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        for path in (binary, *PROGRAMS[name].inputs):
            shutil.copy(path, folder)
        since = time.time() + LOADING_SECONDS
        command = ["timeout", str(LOADING_SECONDS + seconds), *PROGRAMS[name].command()]
        environment = {"PATH": os.environ["PATH"], "HOME": folder, "PYTHONPATH": str(_SOURCE)}
        output = subprocess.run(
            command, cwd=folder, env=environment, stdout=subprocess.PIPE, text=True
        ).stdout
    return useful_share(output, since, time.time())
