"""Measures the waits that people notice, on small pools of real nodes and sandboxed jobs.

    python -m drills.bench.waits [TRIAL...]

Each trial starts a pool of its own, and fails if any answer is wrong.
"""

import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from drills.bench import queues
from drills.bench.gauges import (
    TIDEPOOL,
    connect,
    cores_used,
    leader_of,
    local_pool,
    longest_gap,
    require,
    resident_mib,
    show,
    spread,
    trickle,
    wait_for_brokers,
)
from drills.bench.patient import Patient, seconds_lost, starts_in
from drills.bench.trials import run_trials
from tidepool.client import Client
from tidepool.host.lending.footprint import TRIM_EVERY_SECONDS
from tidepool.local.plan import regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import Role

REPEATS = 7
PAUSE_SECONDS = 40.0
SAVE_EVERY_SECONDS = 2.0
SETTLE_SECONDS = 7.0  # a new controller counts no silence at first
CLOCK = JobSpec(("date", "+%s.%N"))


@contextmanager
def small_pool(brokers: int = 1, campuses: int = 1) -> Iterator[tuple[LocalPool, Client]]:
    with local_pool(regular_fleet(campuses, labs=4), brokers) as pool, connect(pool) as client:
        yield pool, client


def start() -> None:
    for brokers in (1, 3):
        with small_pool(brokers) as (_, client):
            waits = []
            for _ in range(3 * REPEATS):
                began = time.time()
                job = client.submit(CLOCK)
                require(client.wait(job, timeout=60).state is JobState.SUCCEEDED, f"{job} succeeded")
                waits.append(float(b"".join(client.logs(job))) - began)
            show(f"Submit to running, {brokers} brokers", spread(waits))


def kill() -> None:
    _interrupt("Killed agent to running again", LocalPool.kill, LocalPool.start)


def silence() -> None:
    _interrupt("Silent host to running again", LocalPool.pause, LocalPool.resume)


def _interrupt(
    title: str, fault: Callable[[LocalPool, str], None], cure: Callable[[LocalPool, str], None]
) -> None:
    with small_pool() as (pool, client):
        patient, faults = Patient(client, pool.path, SAVE_EVERY_SECONDS), []
        time.sleep(SETTLE_SECONDS)
        for _ in range(REPEATS):
            view = patient.next_save()
            assert view.host
            faults.append((time.time(), view.saved_checkpoint))
            fault(pool, view.host)
            patient.next_save(after_epoch=view.epoch)
            cure(pool, view.host)
        waits = []
        for (at, saved), line in zip(faults, starts_in(patient.finish())[1:], strict=True):
            require(int(line["checkpoint"]) >= saved, "the job resumed from its latest checkpoint")
            waits.append(float(line["time"]) - at)
        show(title, spread(waits))


def pause() -> None:
    """Restoring would cost the unsaved work and a start. Waiting would cost the whole pause."""
    with small_pool() as (pool, client), ThreadPoolExecutor() as threads:

        def suffer(patient: Patient, delay: float) -> str:
            patient.next_save()
            time.sleep(delay)
            view = client.status(patient.id)
            assert view.host
            pool.pause(view.host)
            time.sleep(PAUSE_SECONDS)
            pool.resume(view.host)
            patient.next_save()
            return f"{seconds_lost(patient.finish()):.1f} s with {view.at_risk_seconds:.1f} s unsaved"

        patients = [Patient(client, pool.path, 60.0) for _ in range(2)]
        show("Cost of a host's 40 s pause", ", ".join(threads.map(suffer, patients, (1.0, 10.0))))


def outage() -> None:
    with small_pool(brokers=3, campuses=2) as (pool, client), _busy(pool, client) as saves:
        servers = [node.name for node in pool.with_role(Role.BROKER, Role.SITE)]
        pool.pause(*servers)
        time.sleep(PAUSE_SECONDS)
        pool.resume(*servers)
        time.sleep(2 * SETTLE_SECONDS)
        gap = max(map(longest_gap, saves)) - PAUSE_SECONDS
    show("All servers paused 40 s", f"no job interrupted; each saved within {gap:.1f} s more")


def failover() -> None:
    for role in (Role.BROKER, Role.SITE):
        with small_pool(brokers=3, campuses=2) as (pool, client), _busy(pool, client) as saves:
            save_gaps, submission_gaps = [], []
            for repeat in range(4):
                victim = leader_of(pool) if role is Role.BROKER else pool.with_role(role)[repeat % 2]
                for moments in saves:
                    del moments[:-1]
                with trickle(pool, JobSpec(("sleep", "600"))) as submissions:
                    pool.kill(victim.name)
                    time.sleep(SETTLE_SECONDS)
                save_gaps.append(max(longest_gap([*moments, time.time()]) for moments in saves))
                submission_gaps.append(longest_gap(submissions.moments))
                pool.start(victim.name)
                wait_for_brokers(pool)
        show(f"Leading {role} killed, gap in a job's saves", spread(save_gaps))
        show(f"Leading {role} killed, gap in submissions", spread(submission_gaps))


@contextmanager
def _busy(pool: LocalPool, client: Client) -> Iterator[list[list[float]]]:
    """Jobs that save every second, with the time of each one's saves. None may be interrupted."""
    patients = [Patient(client, pool.path, 1.0, size=8 << 20) for _ in range(4)]
    saves = [[patient.next_save().saved_at or 0.0] for patient in patients]
    stop = threading.Event()

    def watch() -> None:
        while not stop.wait(0.1):
            for patient, moments in zip(patients, saves, strict=True):
                if (saved_at := client.status(patient.id).saved_at) and saved_at > moments[-1]:
                    moments.append(saved_at)

    with ThreadPoolExecutor(1) as thread:
        watching = thread.submit(watch)
        try:
            yield saves
        finally:
            stop.set()
        watching.result()
    for patient in patients:
        patient.next_save()
        require(len(client.history(patient.id).instances) == 1, f"{patient.id} was never started again")
        patient.finish()


def idle() -> None:
    """The agent is started as on a desktop, since a local pool's nodes share their memory."""
    with local_pool(regular_fleet(1, 3, 1)) as pool, connect(pool) as client:
        host = pool.with_role(Role.HOST)[0]
        pool.kill(host.name)
        command = [TIDEPOOL, "host", "run", str(pool.folder(host))]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as agent:
            try:
                _show_idle("Idle agent", agent.pid)
                patients = [Patient(client, pool.path, SAVE_EVERY_SECONDS) for _ in range(3)]
                for patient in 3 * patients:
                    patient.next_save()
                for patient in patients:
                    patient.finish()
                _show_idle("Idle agent, after running and holding jobs", agent.pid)
            finally:
                agent.terminate()


def _show_idle(title: str, pid: int) -> None:
    time.sleep(TRIM_EVERY_SECONDS)
    (cores,) = cores_used([pid], 20)
    show(
        title,
        f"{resident_mib(pid):.1f} MiB ({resident_mib(pid, 'RssAnon'):.1f} private), {cores:.2%} of a core",
    )


if __name__ == "__main__":
    run_trials(__doc__, (start, kill, silence, pause, outage, failover, idle, *queues.TRIALS))
