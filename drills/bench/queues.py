"""The trials of `waits` that concern the queue: filling it, reading it and getting past it."""

import json
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from drills.bench.gauges import (
    connect,
    local_pool,
    percentile,
    require,
    require_exactly,
    run_command,
    show,
    spread,
    timed,
    wait_until,
)
from tidepool.client import Client
from tidepool.local.plan import regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.ids import JobId
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec

NO_HOSTS = regular_fleet(campuses=1, labs=0)
SUBMIT_SECONDS = 4.0
PROCESSES, THREADS = 4, 12  # of the many clients
REPEATS = 7
SWEEP_JOBS = 300


def submissions() -> None:
    for brokers in (1, 3):
        with local_pool(NO_HOSTS, brokers) as pool, connect(pool) as client:
            jobs = [job for shape in ((1, 1), (PROCESSES, THREADS)) for job in _submit_from(pool, *shape)]
            seconds, batched = timed(lambda: client.submit_many([JobSpec(("true",))] * 10_000))
            show(f"submit_many, {brokers} brokers", f"{len(batched) / seconds:,.0f}/s")
            names = [node.name for node in pool.nodes]
            pool.kill(*names)
            pool.start(*names)
            require_exactly(client, [*jobs, *map(str, batched)])


def _submit_from(pool: LocalPool, processes: int, threads: int) -> list[JobId]:
    start = time.monotonic() + 1.5
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as workers:
        loads = [
            workers.submit(_submit_in_threads, pool.client_file, threads, start) for _ in range(processes)
        ]
    answers = [answer for load in loads for answer in load.result()]
    rate, p99 = len(answers) / SUBMIT_SECONDS, percentile([seconds for seconds, _ in answers], 99)
    title = f"Submissions, {pool.plan.brokers} brokers, {processes * threads} clients"
    show(title, f"{rate:,.0f}/s, p99 {p99 * 1000:.1f} ms")
    return [job for _, job in answers]


def _submit_in_threads(config: Path, threads: int, start: float) -> list[tuple[float, JobId]]:
    def submit(_: int) -> list[tuple[float, JobId]]:
        answers = []
        with Client(config) as client:
            client.me()
            time.sleep(max(0, start - time.monotonic()))
            while time.monotonic() < start + SUBMIT_SECONDS:
                answers.append(timed(lambda: client.submit(JobSpec(("true",)))))
        return answers

    with ThreadPoolExecutor(threads) as workers:
        return [answer for answers in workers.map(submit, range(threads)) for answer in answers]


def arrays() -> None:
    """Both are timed as whole commands, and the ten arrays make the million that `status` then faces."""
    with local_pool(NO_HOSTS, brokers=3) as pool, connect(pool) as client:
        submitted = [
            run_command(pool.client_file, "submit", "--array", "100000", "--", "true") for _ in range(10)
        ]
        show("`submit --array 100000`", spread([seconds for seconds, _ in submitted]))
        require(client.pool().jobs == {JobState.QUEUED: 1_000_000}, "a million jobs are queued")
        array = submitted[0][1].strip()
        for arguments in (["status"], ["status", array], ["status", f"{array}.99999"]):
            answers = [run_command(pool.client_file, *arguments) for _ in range(REPEATS)]
            require(all("queued" in printed for _, printed in answers), "`status` says that they are queued")
            show(
                f"`{' '.join(arguments)}` with 1,000,000 queued", spread([seconds for seconds, _ in answers])
            )


def sweep() -> None:
    """Reading back a finished array, as whole commands."""
    with local_pool(regular_fleet(1, 3, 2), brokers=3) as pool, connect(pool) as client:
        spec = JobSpec(("sh", "-c", "echo $TIDEPOOL_TASK | tee answer"), array=SWEEP_JOBS)
        array, folder = client.submit(spec), pool.path / "fetched"
        require(client.wait(array, timeout=300).state is JobState.SUCCEEDED, "the array succeeded")
        answers = [f"{task}\n" for task in range(SWEEP_JOBS)]
        logs, printed = run_command(pool.client_file, "logs", array)
        require(printed == "".join(answers), "the output is each job's, in order")
        history, printed = run_command(pool.client_file, "history", array, "--json")
        require(len(json.loads(printed)) == SWEEP_JOBS, "each job has a history")
        fetch, _ = run_command(pool.client_file, "fetch", array, str(folder))
        fetched = [(folder / f"{array}.{task}" / "answer").read_text() for task in range(SWEEP_JOBS)]
        require(fetched == answers, "the results are each job's")
        show(f"An array of {SWEEP_JOBS}", f"logs {logs:.2f} s, history {history:.2f} s, fetch {fetch:.2f} s")


def newcomer() -> None:
    with local_pool(regular_fleet(1, 3, 2)) as pool, connect(pool) as hoarder:
        array, places = hoarder.submit(JobSpec(("sleep", "1"), array=100_000)), []
        wait_until("the first jobs", lambda: (hoarder.status(array).counts or {}).get(JobState.SUCCEEDED))
        for number in range(REPEATS):
            hoarder.admin.set_user(f"newcomer{number}")
            with connect(pool, f"newcomer{number}") as client:
                view = client.wait(client.submit(JobSpec(("true",))), timeout=60)
            require(view.state is JobState.SUCCEEDED and view.started_at, "the newcomer's job succeeded")
            others = (
                task.started_at or 0 for task, _ in zip(hoarder.tasks(array), range(1000), strict=False)
            )
            places.append(1 + sum(view.submitted_at < at < (view.started_at or 0) for at in others))
        show("A newcomer behind 100,000", f"got slot number {', '.join(map(str, sorted(places)))}")


TRIALS = (submissions, arrays, sweep, newcomer)
