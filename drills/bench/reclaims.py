"""Takes hosts back from real jobs: how soon they stop, what the owner gives up, and whether work is repeated.

    python -m drills.bench.reclaims [TRIAL...]

`hungry` needs a memory cgroup that this user may make, of either version, and takes 4 GB within it.
"""

import itertools
import os
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from drills.bench.gauges import connect, local_pool, pid_of, require, show, spread, wait_until
from drills.bench.trials import run_trials
from tidepool import process_tree
from tidepool.client import Client
from tidepool.drivers.sandbox import cgroups
from tidepool.host.lending import owner, status
from tidepool.local.plan import Node, regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.ids import JobId
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role

MIB = 1 << 20
REPEATS = 3
BUSY_SECONDS = 5.0
# It computes without a break, rewrites its memory, and prints each step with both of its clocks.
STEPPER = """
import itertools, os, sys, time
state, noise = bytearray(int(sys.argv[1]) << 20), os.urandom(1 << 19) + bytes(1 << 19)
for at in range(0, len(state), 1 << 20):
    state[at : at + (1 << 20)] = noise = noise[1:] + noise[:1]
for step in itertools.count(1):
    at, noise, until = (step << 20) % len(state), noise[1:] + noise[:1], time.process_time() + 0.01
    state[at : at + (1 << 20)] = noise
    while time.process_time() < until:
        pass
    print(step, time.time(), time.monotonic(), flush=True)
"""
HUNGRY = """
import mmap, sys, threading, time
def take():
    kept.append(mmap.mmap(-1, int(sys.argv[1]) // 2, mmap.MAP_PRIVATE | mmap.MAP_ANON | mmap.MAP_POPULATE))
kept, threads = [], [threading.Thread(target=take) for _ in range(2)]
sys.stdin.readline()
began = time.monotonic()
for act in (threading.Thread.start, threading.Thread.join):
    list(map(act, threads))
print(time.monotonic() - began)
"""


class Taken(NamedTuple):
    stopped: float  # seconds from the command until no job could run
    job_ran: float  # CPU seconds that the busiest job had meanwhile
    owner_waited: float  # for the core that she had least of meanwhile, if she was busy
    gone: float  # until the host had nothing left
    owners_share: float  # of her cores meanwhile, if she was busy
    down: list[float]  # for each job


def stepper(megabytes: int) -> JobSpec:
    return JobSpec(("python3", "-c", STEPPER, str(megabytes)), checkpoint_every=3600)


def steps() -> None:
    """The owner's programs are busy loops, one for each of the two cores that the host may use, for 5 s."""
    for jobs, megabytes, is_busy in ((1, 1024, False), (4, 128, False), (1, 64, True), (4, 32, True)):
        taken = [_reclaim_once(jobs, megabytes, is_busy) for _ in range(REPEATS)]
        title = f"{jobs} of {megabytes} MB, {'every core busy' if is_busy else 'a quiet machine'}"
        show(f"{title}: stopped", spread([each.stopped for each in taken]))
        show(f"{title}: a job's CPU until then", spread([each.job_ran for each in taken]))
        show(f"{title}: gone from the host", spread([each.gone for each in taken]))
        show(f"{title}: down, with no step repeated", spread([x for each in taken for x in each.down]))
        if is_busy:
            show(f"{title}: her wait for a core until then", spread([each.owner_waited for each in taken]))
            shares = [each.owners_share for each in taken]
            show(f"{title}: her share", f"median {statistics.median(shares):.1%}, least {min(shares):.1%}")


def _reclaim_once(count: int, megabytes: int, is_busy: bool) -> Taken:
    cores = sorted(os.sched_getaffinity(0))
    with _pool_with_jobs(count, megabytes) as (pool, client, host, jobs), ExitStack() as stack:
        for node in pool.nodes:  # other machines have cores of their own
            _pin(pid_of(pool, node), cores[:2] if node == host else cores[2:] or cores)
        stack.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, cores[2:] or cores)
        workers, work = _workers(pool, host), pool.folder(host) / "data/work"
        require(len(workers) == count, "every job is at work")
        loops = [stack.enter_context(_busy_loop(core)) for core in cores[:2] if is_busy]
        time.sleep(1)
        began, wall, before = time.monotonic(), time.time(), _ran(loops)
        counts = _ran_and_waited(workers, loops)
        with subprocess.Popen(_reclaim(pool, host), stdout=subprocess.DEVNULL):
            wait_until("the stop", lambda: not any(map(_can_run, workers)), every=0.002)
            stopped, stopped_at = time.monotonic() - began, time.time()
            since = [now - then for now, then in zip(_ran_and_waited(workers, loops), counts, strict=True)]
        time.sleep(BUSY_SECONDS * is_busy)
        share = (_ran(loops) - before) / (2 * (time.monotonic() - began))
        for loop in loops:
            os.kill(loop, signal.SIGKILL)
        wait_until("the jobs to go", lambda: not any(work.glob("*/stdout")), seconds=90)
        gone = time.monotonic() - began
        stack.close()
        # A job that hardly gets the CPU may have made its last step some time ago.
        down = [_down(client, job, wall - 3 * is_busy, stopped_at) for job in jobs]
        return Taken(stopped, max(since[:count]), max(since[count:], default=0.0), gone, share, down)


def _down(client: Client, job: JobId, reclaimed_at: float, stopped_at: float) -> float:
    """Output commits with its checkpoint, so a step that was repeated would bear a later time."""

    def with_later_steps() -> list[tuple[float, ...]] | None:
        if (view := client.status(job)).epoch > 1 and view.state is JobState.RUNNING:
            client.save(job)
        lines = [tuple(map(float, line.split())) for line in b"".join(client.logs(job)).split(b"\n")[:-1]]
        return lines if lines and lines[-1][1] > stopped_at else None

    lines = wait_until("its return", with_later_steps, every=1.0, seconds=60)
    require([line[0] for line in lines] == list(range(1, len(lines) + 1)), "each step is there once")
    last, first = next(pair for pair in itertools.pairwise(lines) if pair[1][1] > stopped_at)
    require(last[1] > reclaimed_at - 0.1, f"no step was repeated (of {reclaimed_at - last[1]:.2f} s)")
    require(client.status(job).retries_used == 0, "a reclaim is not the job's failure")
    client.cancel(job)
    return first[1] - stopped_at


def hungry() -> None:
    """The host and the owner share 4 GB. Its job has 1 GB and cannot be saved, and she takes 3.4."""
    for title, delay in (("as the job stops", 0.0), ("during its capture", 0.5), ("after that", 6.0)):
        seconds, alone, peaks = zip(*(_starve_once(delay) for _ in range(3)), strict=True)
        figures = f"{spread(seconds)}, against {statistics.median(alone):.3g} alone"
        show(f"She takes her memory {title}", f"{figures}; the peak was {max(peaks) // MIB} of 4096 MB")


def _starve_once(delay: float) -> tuple[float, float, int]:
    limit, wanted = 4096 * MIB, 3400 * MIB
    with (
        _memory_cgroup(limit) as (group, peak),
        _pool_with_jobs(1, 1024, group) as (pool, client, host, jobs),
    ):
        (site,) = pool.with_role(Role.SITE)
        pool.pause(site.name)
        with _hungry_program(group, wanted) as program:
            subprocess.run(_reclaim(pool, host), stdout=subprocess.DEVNULL, check=True)
            time.sleep(delay)
            require((now := status.ask(pool.folder(host))) and now.vacating, "the job stays while it may")
            seconds = float(program.communicate("\n")[0] or "nan")
        require(program.returncode == 0, "her program was not killed")
        most = int(peak.read_text())
        require(most < limit, "she never met the limit, at which the kernel makes her wait")
        with _hungry_program(group, wanted) as program:
            alone = float(program.communicate("\n")[0])
        pool.resume(site.name)
        wait_until("the job's return", lambda: client.status(jobs[0]).epoch > 1)
        require("memory was needed" in client.history(jobs[0]).instances[0].ended, "its history says why")
        return seconds, alone, most


@contextmanager
def _pool_with_jobs(
    count: int, megabytes: int, group: Path | None = None
) -> Iterator[tuple[LocalPool, Client, Node, list[JobId]]]:
    """All the jobs run on one host. Each has been saved, and has then changed its memory for 5 s."""
    fleet = regular_fleet(1, 4, 1)
    (campus,) = fleet.campuses
    campus = replace(campus, labs=tuple(replace(lab, slots=count) for lab in campus.labs))
    with local_pool(replace(fleet, campuses=(campus,))) as pool, connect(pool) as client:
        host, *others = pool.with_role(Role.HOST)
        if group:
            (group / "cgroup.procs").write_text(str(pid_of(pool, host)))
        for other in others:
            owner.reclaim(pool.folder(other))
        wait_until("the reclaims", lambda: sum(each.state == "ready" for each in client.hosts()) == 1)
        jobs = [client.submit(stepper(megabytes)) for _ in range(count)]
        wait_until("the jobs", lambda: all(client.status(job).state is JobState.RUNNING for job in jobs))
        for other in others:
            owner.lend(pool.folder(other))
        for job in jobs:
            client.save(job)
            wait_until("a save", partial(lambda job: client.status(job).saved_checkpoint, job))
        time.sleep(5)
        yield pool, client, host, jobs


@contextmanager
def _memory_cgroup(limit: int) -> Iterator[tuple[Path, Path]]:
    """With the file that has its peak."""
    paths = dict(line.split(":", 2)[1:] for line in cgroups.MEMBERSHIP.read_text().splitlines())
    is_old = "memory" in paths
    own = cgroups.ROOT / (f"memory{paths['memory']}" if is_old else f".{paths['']}")
    (group := own / f"tidepool-bench-{os.getpid()}").mkdir()
    try:
        (group / ("memory.limit_in_bytes" if is_old else "memory.max")).write_text(str(limit))
        yield group, group / ("memory.max_usage_in_bytes" if is_old else "memory.peak")
    finally:
        wait_until("the cgroup to empty", lambda: not (group / "cgroup.procs").read_text())
        group.rmdir()


@contextmanager
def _hungry_program(group: Path, size: int) -> Iterator[subprocess.Popen[str]]:
    """It takes nothing until it is sent a line."""
    words, pipe = [sys.executable, "-c", HUNGRY, str(size)], subprocess.PIPE
    with subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True) as program, ExitStack() as stack:
        stack.callback(program.kill)
        (group / "cgroup.procs").write_text(str(program.pid))
        yield program


@contextmanager
def _busy_loop(core: int) -> Iterator[int]:
    with subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True) as loop:
        os.sched_setaffinity(loop.pid, {core})
        try:
            yield loop.pid
        finally:
            loop.kill()


def _reclaim(pool: LocalPool, host: Node) -> list[str]:
    return [sys.executable, "-m", "tidepool", "host", "reclaim", str(pool.folder(host))]


def _pin(root: int, cores: list[int]) -> None:
    for pid in process_tree.tree(root):
        for thread in process_tree.threads(pid):
            os.sched_setaffinity(thread, cores)


def _workers(pool: LocalPool, host: Node) -> list[int]:
    commands = {
        pid: process_tree.read(f"/proc/{pid}/cmdline") for pid in process_tree.tree(pid_of(pool, host))
    }
    return [pid for pid, words in commands.items() if words.startswith(f"python3\0-c\0{STEPPER}")]


def _can_run(pid: int) -> bool:
    """Once the engine traces it, it runs none of its own code."""
    return process_tree.read_fields(f"/proc/{pid}/status").get("TracerPid") == "0"


def _ran(pids: list[int]) -> float:
    return sum(_ran_and_waited(pids, []))


def _ran_and_waited(running: list[int], waiting: list[int]) -> list[float]:
    fields = [*((pid, 0) for pid in running), *((pid, 1) for pid in waiting)]
    return [int(process_tree.read(f"/proc/{pid}/schedstat").split()[at]) / 1e9 for pid, at in fields]


if __name__ == "__main__":
    run_trials(__doc__, (steps, hungry))
