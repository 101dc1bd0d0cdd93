"""What the control plane's benchmarks share: a pool to measure, and ways to measure it from outside."""

import itertools
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from drills.real.answers import WrongAnswer
from tidepool import process_tree
from tidepool.client import Client
from tidepool.config.fleet_file import Fleet
from tidepool.local.bring_up import bring_up
from tidepool.local.launcher import LOG_FILE
from tidepool.local.plan import Node, new_plan
from tidepool.local.pool import LocalPool
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import JobId, UserName
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role

T = TypeVar("T")

TIDEPOOL = str(Path(sys.executable).with_name("tidepool"))
PATIENCE_SECONDS = 300.0
OUTAGE_PATIENCE_SECONDS = 120.0
SUBMIT_EVERY_SECONDS = 0.02


@contextmanager
def local_pool(fleet: Fleet, brokers: int = 1) -> Iterator[LocalPool]:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # or its nodes would outlive us
    with tempfile.TemporaryDirectory(prefix="tidepool-bench-") as folder:
        pool = bring_up(Path(folder), replace(new_plan(fleet), brokers=brokers))
        try:
            yield pool
        except Exception:
            for node in pool.nodes:
                if pool.process(node) is None:
                    print(f"{node.name} is not running:", (pool.folder(node) / LOG_FILE).read_text()[-2000:])
            raise
        finally:
            pool.kill(*(node.name for node in pool.nodes))


def connect(pool: LocalPool, user: str | None = None) -> Client:
    return Client(pool.client_file, patience=OUTAGE_PATIENCE_SECONDS, as_user=user)


def leader_of(pool: LocalPool) -> Node:
    brokers = pool.with_role(Role.BROKER)
    return wait_until("a leader", lambda: next((b for b in brokers if pool.broker_state(b).leader), None))


def wait_for_brokers(pool: LocalPool) -> None:
    brokers = pool.with_role(Role.BROKER)
    wait_until("the brokers", lambda: all(pool.broker_state(broker).ready for broker in brokers))


def pid_of(pool: LocalPool, node: Node) -> int:
    process = pool.process(node)
    if process is None:
        raise WrongAnswer(f"{node.name} has ended")
    return process.pid


def server_processes(pool: LocalPool, node: Node) -> dict[str, int]:
    """The server's own process as "main", and a broker's children as "etcd" and "vault"."""
    main = pid_of(pool, node)
    names = {
        pid: process_tree.read_fields(f"/proc/{pid}/status")["Name"].strip()
        for pid in process_tree.children(main)
    }
    return {"main": main} | {"etcd" if name == "etcd" else "vault": pid for pid, name in names.items()}


def require(holds: object, claim: str) -> None:
    if not holds:
        raise WrongAnswer(f"it is not true that {claim}")


def wait_until(
    goal: str, look: Callable[[], T | None], *, every: float = 0.05, seconds: float = PATIENCE_SECONDS
) -> T:
    deadline = time.monotonic() + seconds
    while not (found := look()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"Gave up waiting for {goal} after {seconds:.0f} s.")
        time.sleep(every)
    return found


def timed(work: Callable[[], T]) -> tuple[float, T]:
    began = time.monotonic()
    result = work()
    return time.monotonic() - began, result


def run_command(config: Path, *arguments: str) -> tuple[float, str]:
    """How long the whole command took, and what it printed."""
    environment = os.environ | {"TIDEPOOL_CONFIG": str(config)}
    began = time.monotonic()
    ran = subprocess.run(
        [TIDEPOOL, *arguments], env=environment, capture_output=True, text=True, timeout=PATIENCE_SECONDS
    )
    require(ran.returncode == 0, f"`{' '.join(arguments)}` succeeded: {ran.stderr}")
    return time.monotonic() - began, ran.stdout


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text("latin-1").rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def resident_mib(pid: int, part: str = "VmRSS") -> float:
    return int(process_tree.read_fields(f"/proc/{pid}/status")[part].split()[0]) / 1024


def cores_used(pids: Sequence[int], seconds: float) -> list[float]:
    before = [cpu_seconds(pid) for pid in pids]
    elapsed, _ = timed(lambda: time.sleep(seconds))
    return [(cpu_seconds(pid) - start) / elapsed for pid, start in zip(pids, before, strict=True)]


def longest_gap(moments: Sequence[float]) -> float:
    return max(later - earlier for earlier, later in itertools.pairwise(sorted(moments)))


def percentile(values: Sequence[float], percent: int) -> float:
    return sorted(values)[min(len(values) - 1, len(values) * percent // 100)]


def spread(seconds: Sequence[float]) -> str:
    tail = f"p99 {percentile(seconds, 99):.3g}, " if len(seconds) >= 100 else ""
    return f"median {statistics.median(seconds):.3g} s, {tail}worst {max(seconds):.3g}, n={len(seconds)}"


def show(measure: str, figure: str) -> None:
    print(f"{measure}: {figure} [load {os.getloadavg()[0]:.0f}]", flush=True)


class Trickle(NamedTuple):
    user: UserName
    jobs: list[JobId]
    moments: list[float]  # the Unix time of each answer


@contextmanager
def trickle(pool: LocalPool, spec: JobSpec) -> Iterator[Trickle]:
    """Keeps submitting as a new user. Afterwards each job must exist, once."""
    user, jobs, moments = trickled = Trickle(f"trickle{time.time_ns()}", [], [])
    stop = threading.Event()

    def submit(client: Client) -> None:
        last = False
        while not last:
            last = stop.wait(SUBMIT_EVERY_SECONDS)
            jobs.append(client.submit(spec))
            moments.append(time.time())

    with connect(pool) as admin, connect(pool, user) as client, ThreadPoolExecutor(1) as thread:
        admin.admin.set_user(user)
        submitting = thread.submit(submit, client)
        try:
            wait_until("a first submission", lambda: moments or submitting.done())
            yield trickled
        finally:
            stop.set()
        submitting.result()
        require_exactly(client, jobs)


def submit_singly(client: Client, spec: JobSpec, count: int) -> list[JobId]:
    jobs = []
    for outcome in client.submit_many([spec] * count):
        if isinstance(outcome, TidepoolError):
            raise outcome
        jobs.append(outcome)
    return jobs


def require_exactly(client: Client, acknowledged: Sequence[JobId]) -> None:
    listed = sorted(view.id for view in client.jobs())
    require(listed == sorted(acknowledged), "the pool has each acknowledged job once, and no other")
