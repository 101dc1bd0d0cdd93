"""Tries what docs/owners.md promises, on small pools of real nodes and sandboxed jobs.

    python -m drills.bench.owners [TRIAL...]

Each trial starts a pool of its own, and fails if a promise is broken or an answer is wrong.
"""

import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

from msgspec.structs import replace

from drills.bench.gauges import connect, local_pool, pid_of, require, resident_mib, show, spread, wait_until
from drills.bench.patient import Patient
from drills.bench.trials import run_trials
from tidepool import process_tree
from tidepool.client import Client
from tidepool.host.core.wear import WORN
from tidepool.host.lending import owner, status
from tidepool.local.plan import Node, regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role
from tidepool.node.create import write_settings
from tidepool.node.folder import Folder

MIB = 1 << 20
REPEATS = 7
HOG = JobSpec(("python3", "-c", "x = b'x' * 2**30\nwhile True: pass"))
# It writes 2 MiB five times a second, and so wears a disk out in seconds.
SCRIBBLER = """
    [ -e step ] || echo 0 > step
    while [ $(cat step) -lt 100 ]; do
        head -c 2M /dev/urandom > /tmp/new; rm /tmp/new; sleep 0.2
        echo $(($(cat step) + 1)) > next; mv next step; cat step
    done
"""


def reclaim() -> None:
    """The owner's programs are busy loops, one for each of the two cores that the agent may use."""
    cores = set(sorted(os.sched_getaffinity(0))[:2])
    with _limited_pool(labs=1, on_reclaim="kill") as (pool, client):
        (host,) = pool.with_role(Role.HOST)
        for thread in os.listdir(f"/proc/{pid_of(pool, host)}/task"):
            os.sched_setaffinity(int(thread), cores)
        for title, busy in (("A quiet machine", set[int]()), ("Every core busy", cores)):
            times = [_reclaim_once(pool, client, host, busy) for _ in range(REPEATS)]
            killed, freed = zip(*times, strict=True)
            show(f"{title}, `host reclaim` to the job killed", spread(killed))
            show(f"{title}, `host reclaim` to its 1 GiB freed", spread(freed))


def _reclaim_once(pool: LocalPool, client: Client, host: Node, busy: set[int]) -> tuple[float, float]:
    """Each has a new job, as one that keeps being interrupted waits twice as long each time."""
    job = client.submit(HOG)

    def find_hog() -> int | None:
        return next(
            (pid for pid in process_tree.tree(pid_of(pool, host))[1:] if _memory_of(pid) > 1024), None
        )

    hog = wait_until("the job", find_hog)
    command = [sys.executable, "-m", "tidepool", "host", "reclaim", str(pool.folder(host))]
    with _keeping_busy(busy):
        began = time.monotonic()
        with subprocess.Popen(command, stdout=subprocess.DEVNULL):
            wait_until("the kill", partial(_is_killed, hog), every=0.002)
            killed = time.monotonic() - began
            wait_until("the memory", partial(_is_freed, hog), every=0.002)
            freed = time.monotonic() - began
    wait_until("the job's loss", lambda: client.status(job).state is not JobState.RUNNING)
    require(client.status(job).retries_used == 0, "a reclaim is not the job's failure")
    client.cancel(job)
    owner.lend(pool.folder(host))
    return killed, freed


@contextmanager
def _keeping_busy(cores: set[int]) -> Iterator[None]:
    with ExitStack() as stack:
        for core in cores:
            loop = stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            stack.callback(loop.kill)
            os.sched_setaffinity(loop.pid, {core})
        time.sleep(0.5)
        yield


def _memory_of(pid: int) -> float:
    try:
        return resident_mib(pid)
    except KeyError:
        return 0.0


def _is_killed(pid: int) -> bool:
    """With SIGKILL pending, it runs nothing more of its own."""
    fields = process_tree.read_fields(f"/proc/{pid}/status")
    return "VmRSS" not in fields or bool(int(fields["ShdPnd"], 16) & 1 << 8)


def _is_freed(pid: int) -> bool:
    """A process that frees its own memory shows none from the start, and is done only once it has gone."""
    fields = process_tree.read_fields(f"/proc/{pid}/status")
    if "VmRSS" in fields:
        return int(fields["VmRSS"].split()[0]) < 16 * 1024
    return fields.get("State", "Z")[0] == "Z"


def writes() -> None:
    limit = 100 * MIB
    with _limited_pool(labs=7, daily_writes=limit) as (pool, client):
        job = client.submit(JobSpec(("sh", "-c", SCRIBBLER), checkpoint_every=600))
        require(client.wait(job, timeout=300).state is JobState.SUCCEEDED, f"{job} succeeded")
        steps = [int(line) for line in b"".join(client.logs(job)).split()]
        require(steps == list(range(1, 101)), f"{job} printed each step once, in order")
        instances = client.history(job).instances
        require(all(WORN in each.ended for each in instances[:-1]), "only the limit moved the job")
        require(client.status(job).retries_used == 0, "the limit is not the job's failure")
        worn = [pool.select([each.host])[0] for each in instances[:-1]]
        before = [_written_by(pool, host) for host in worn]
        for host in worn:
            pool.kill(host.name)
            pool.start(host.name)
        after = [_written_by(pool, host) for host in worn]
        show(
            "A job that writes 200 MB, on hosts that allow 100",
            f"it moved {len(worn)} times, from checkpoints {[each.resumed_from for each in instances[1:]]}; "
            f"they wrote {before} MB, and {after} after a crash",
        )


def _written_by(pool: LocalPool, host: Node) -> int:
    answer = wait_until(f"{host.name}'s status", lambda: status.ask(pool.folder(host)))
    require(answer.reason == WORN, f"{host.name} is not lent")
    return answer.written // MIB


def network() -> None:
    rate, size = 4 * MIB, 64 * MIB
    with _limited_pool(labs=3, network_rate=rate) as (pool, client):
        (pool.path / "input").write_bytes(os.urandom(size))
        script = "date +%s.%N; exec sleep 3600"
        job = client.submit(
            JobSpec(("sh", "-c", script), checkpoint_every=1),
            inputs=[pool.path / "input"],
        )
        began = time.time()
        saved_at = wait_until("a save", lambda: client.status(job).saved_at)
        started = float(b"".join(client.logs(job)))
        rates = (size / MIB / seconds for seconds in (started - began, saved_at - started))
        show("With a limit of 4 MB/s", "inputs came at {:.2f} MB/s, and a copy left at {:.2f}".format(*rates))


def serving() -> None:
    for serves in (True, False):
        with _limited_pool(labs=4, serve_in_use=serves) as (pool, client):
            require(_resumes_from_hosts_in_use(pool, client) is serves, "hosts serve just if they may")
        show(f"Holders in use, serve_in_use = {serves}", "the job resumed" if serves else "the job waited")


def _resumes_from_hosts_in_use(pool: LocalPool, client: Client) -> bool:
    """Both holders are reclaimed and the runner dies. The job must resume at last, when they are lent."""
    patient = Patient(client, pool.path, 600.0, size=8 * MIB)
    wait_until("a save", lambda: client.status(patient.id).saved_checkpoint)
    view = client.status(patient.id)
    holders = [pool.folder(node) for node in pool.select(each.host for each in view.holders)]
    assert view.host
    pool.pause(view.host)  # or it would replace the holders
    for folder in holders:
        owner.reclaim(folder)
    wait_until("the reclaims", lambda: all((now := status.ask(each)) and now.reason for each in holders))
    pool.kill(view.host)
    time.sleep(15)
    resumed = client.status(patient.id).epoch > view.epoch
    for folder in holders:
        owner.lend(folder)
    wait_until("its return", lambda: client.status(patient.id).epoch > view.epoch)
    require(client.history(patient.id).instances[-1].resumed_from >= 1, "it resumed from its save")
    patient.finish()
    return resumed


@contextmanager
def _limited_pool(labs: int, **settings: Any) -> Iterator[tuple[LocalPool, Client]]:
    with local_pool(regular_fleet(1, labs, 1)) as pool, connect(pool) as client:
        hosts, runs = pool.with_role(Role.HOST), {host.run for host in client.hosts()}
        pool.kill(*(host.name for host in hosts))
        for host in hosts:
            file = Folder.load(pool.folder(host)).settings
            assert file.host
            write_settings(pool.folder(host), replace(file, host=replace(file.host, **settings)))
        pool.start(*(host.name for host in hosts))
        wait_until("the hosts", lambda: not runs & {host.run for host in client.hosts()})
        yield pool, client


if __name__ == "__main__":
    run_trials(__doc__, (reclaim, writes, network, serving))
