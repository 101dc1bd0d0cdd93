"""Takes a job's host again and again, each time after a new snapshot, and says what became of the job."""

import math
import os
import random
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from tidepool import process_tree
from tidepool.client import Client, JobState, JobView
from tidepool.local.pool import LocalPool
from tidepool.model.reasons import Reason

PATIENCE_SECONDS = 150.0  # without a save
UNSAVED_SECONDS = 0.3  # the most work after a save, for a loss to throw away
AWAY_SECONDS = 5.0  # or until another host has the job
LEAST_CPU_SECONDS = 0.1  # procfs counts hundredths, so waiting for less could take most of a job
_TROUBLES = (Reason.SNAPSHOT_DECLINED, Reason.CAPTURE_FAILED)


@dataclass
class Fate:
    restores: int = 0  # each from a later snapshot than the last
    problems: list[str] = field(default_factory=list)
    notes: set[str] = field(default_factory=set)


def lose_hosts(pool: LocalPool, client: Client, job: str, losses: float, cpu_between: float) -> Fate:
    """Returns when the job is over, or has gone unsaved for too long.

    Losses are spaced by the job's CPU time, or on a busy machine they would all hit its first moments.
    """
    kills, saved, saved_at, notes = 0, 0, time.monotonic(), set[str]()
    cpu_between = cpu_between if cpu_between >= LEAST_CPU_SECONDS else 0.0
    fatal = math.inf  # the checkpoint after which the host goes
    while not (view := client.status(job)).is_over:
        if view.reason_code in _TROUBLES:
            notes.add(view.reason)
        if view.saved_checkpoint > saved:
            saved, saved_at = view.saved_checkpoint, time.monotonic()
        if view.state is JobState.HELD or time.monotonic() - saved_at > PATIENCE_SECONDS:
            client.cancel(job)
            break
        if view.host and saved >= fatal:
            time.sleep(random.uniform(0, UNSAVED_SECONDS))
            _lose(pool, client, view, view.host)
            kills, fatal = kills + 1, math.inf
        elif view.host and kills < losses and _cpu_seconds(pool, view.host) >= cpu_between:
            fatal = min(fatal, saved + (1 if cpu_between else random.randint(1, 3)))
        time.sleep(0.1)
    return judge(client, view, notes)


def _cpu_seconds(pool: LocalPool, host: str) -> float:
    """In user mode, of the job on that host, whose processes are those at the lowest priority."""
    agent, ticks = pool.process(pool.select([host])[0]), 0
    for pid in process_tree.tree(agent.pid) if agent else ():
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
            own, _, childrens, _, _, nice = map(int, fields[11:17])
            ticks += (own + childrens) * (nice == 19)
    return ticks / os.sysconf("SC_CLK_TCK")


def _lose(pool: LocalPool, client: Client, before: JobView, host: str) -> None:
    pool.kill(host)
    deadline = time.monotonic() + AWAY_SECONDS
    while time.monotonic() < deadline and client.status(before.id).epoch == before.epoch:
        time.sleep(0.05)
    pool.start(host)


def judge(client: Client, view: JobView, notes: Iterable[str] = ()) -> Fate:
    fate = Fate(notes=set(notes))
    if view.state is not JobState.SUCCEEDED:
        fate.problems.append(f"it is {view.state}. {view.reason} {view.warning}")
    if view.checkpoint != "snapshot":
        fate.problems.append(f"it was saved as {view.checkpoint}")
    instances, saved = client.history(view.id).instances, 0
    fate.restores = len({each.resumed_from for each in instances if each.resumed_from and not each.on_trial})
    fate.notes |= {f"An instance ended: {each.ended}" for each in instances[:-1] if each.cause}
    for each in instances:
        if not each.on_trial:
            if each.resumed_from < saved:
                fate.problems.append(f"it went back to checkpoint {each.resumed_from} from {saved}")
            saved = each.saved_checkpoint
    return fate
