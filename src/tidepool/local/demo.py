"""Jobs outlive a lab's power cut, on a local pool, and their output is checked."""

import math
import platform
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree
from tidepool.client import Client
from tidepool.client.page import page_address
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan, regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec
from tidepool.model.views import JobView, Role

JOB = Path(__file__).with_name("demo_job.sh")
TASKS, FIRST, WIDTH, BLOCKS = 4, 100_000, 200, 60
_PATIENCE_SECONDS = 180.0


def run_demo(show: Callable[[str], None], wait: Callable[[str], object]) -> None:
    """Raises `TidepoolError` unless jobs were restored from checkpoints and every byte was right.

    `wait` is given a prompt wherever someone who follows on the web page needs time.
    """
    started = time.monotonic()

    def say(text: str) -> None:
        show(f"{time.monotonic() - started:5.1f}s  {text}")

    scratch = Path(tempfile.mkdtemp(prefix="tidepool-demo-"))
    pool = LocalPool(scratch / "pool", new_plan(regular_fleet()))
    try:
        say(f"Starting {len(pool.with_role(Role.HOST))} hosts in 6 labs on 2 campuses, each a real process.")
        bring_up(pool.path, pool.plan)
        with Client(pool.client_file) as client:
            say(f"Its web page is {page_address(client.config.brokers[0])} (--web waits for you to sign in).")
            wait(
                f"Accept the pool's own certificate there, and sign in with {pool.client_file}\n"
                "Press Enter to start the jobs."
            )
            _Demo(pool, client, say).run(scratch / "results")
            wait("Press Enter to remove the pool.")
    finally:
        pool.kill(*(node.name for node in pool.nodes))
        remove_tree(scratch)


def expected(task: int) -> tuple[bytes, bytes]:
    """A task's output and its primes.txt, by a sieve, which shares nothing with the job's trial division."""
    first = FIRST + task * WIDTH * BLOCKS
    last = first + WIDTH * BLOCKS
    composite = {n for factor in range(2, math.isqrt(last) + 1) for n in range(factor * factor, last, factor)}
    primes = [n for n in range(first, last) if n not in composite]
    ends = range(first + WIDTH, last + 1, WIDTH)
    output = "".join(f"{sum(p < end for p in primes)} primes from {first} below {end}\n" for end in ends)
    return output.encode(), "".join(f"{prime}\n" for prime in primes).encode()


class _Demo:
    def __init__(self, pool: LocalPool, client: Client, say: Callable[[str], None]) -> None:
        self._pool = pool
        self._client = client
        self._say = say
        self._seen: dict[JobId, JobView] = {}

    def run(self, results: Path) -> None:
        spec = JobSpec(
            command=("sh", JOB.name, str(FIRST), str(WIDTH), str(BLOCKS)),
            array=TASKS,
            results=("primes.txt",),
            checkpoint_every=3.0,
            architecture=platform.machine(),
        )
        array = self._client.submit(spec, inputs=[JOB])
        self._say(
            f"The pool is ready. Submitted {TASKS} jobs of an ordinary script that searches for primes."
        )
        jobs = self._narrate_until(array, lambda job: job.saved_checkpoint > 0 or job.is_over)
        victims = self._cut_power(jobs)
        jobs = self._narrate_until(array, lambda job: job.is_over)
        for task, job in enumerate(jobs):
            self._verify(task, job, results / job.id)
        for victim in victims:
            self._verify_restore(victim)
        self._say(
            "Verified: the lab's jobs resumed from their checkpoints, and no line is missing or repeated."
        )

    def _cut_power(self, jobs: list[JobView]) -> list[JobView]:
        running = [job for job in jobs if not job.is_over]
        labs = Counter(job.lab for job in running if job.lab)
        if not labs:
            raise _failed("no job was running with a saved checkpoint when the power was to be cut.")
        [(lab, _)] = labs.most_common(1)
        victims = [job for job in running if job.lab == lab]
        self._pool.kill(lab)
        self._say(
            f"POWER CUT in {lab}. Its hosts are gone, with job {' and '.join(job.id for job in victims)}."
        )
        return victims

    def _narrate_until(self, array: JobId, done: Callable[[JobView], bool]) -> list[JobView]:
        deadline = time.monotonic() + _PATIENCE_SECONDS
        while True:
            jobs = list(self._client.tasks(array))
            for job in jobs:
                for news in self._news_of(job, self._seen.get(job.id)):
                    self._say(f"  job {job.id} {news}")
                self._seen[job.id] = job
            waiting = [job for job in jobs if not done(job)]
            if not waiting:
                return jobs
            if time.monotonic() > deadline:
                raise _failed(f"job {waiting[0].id} is still {waiting[0].state}. {waiting[0].reason}")
            time.sleep(0.1)

    def _news_of(self, job: JobView, before: JobView | None) -> list[str]:
        news = []
        if job.epoch != (before.epoch if before else 0):
            origin = self._resumed_from(job)
            action = f"RESUMED from checkpoint {origin}" if origin else "started"
            news.append(f"{action} on {job.host}")
        if job.holders and job.saved_checkpoint != (before.saved_checkpoint if before else 0):
            holders = " and ".join(holder.host for holder in job.holders)
            news.append(f"saved checkpoint {job.saved_checkpoint} on {holders}")
        if before and job.state not in (before.state, JobState.RUNNING, JobState.FINISHING):
            news.append(f"{job.state}{': ' if job.reason else ''}{job.reason}")
        return news

    def _resumed_from(self, job: JobView) -> int:
        instances = self._client.history(job.id).instances
        return next(instance.resumed_from for instance in instances if instance.epoch == job.epoch)

    def _verify(self, task: int, job: JobView, folder: Path) -> None:
        if job.state is not JobState.SUCCEEDED:
            raise _failed(f"job {job.id} {job.state}. {job.reason}")
        output, primes = expected(task)
        if b"".join(self._client.logs(job.id)) != output:
            raise _failed(f"the output of job {job.id} is wrong.")
        if (
            self._client.fetch(job.id, folder) != ["primes.txt"]
            or (folder / "primes.txt").read_bytes() != primes
        ):
            raise _failed(f"the results of job {job.id} are wrong.")
        self._say(
            f"Job {job.id}: {BLOCKS} lines and {len(primes.split()):,} primes match an independent sieve."
        )

    def _verify_restore(self, victim: JobView) -> None:
        job = self._seen[victim.id]
        if job.epoch <= victim.epoch or self._resumed_from(job) < victim.saved_checkpoint:
            raise _failed(f"job {job.id} did not resume from its saved checkpoint.")


def _failed(problem: str) -> TidepoolError:
    return TidepoolError(Code.CONFLICT, f"The demo failed: {problem}")
