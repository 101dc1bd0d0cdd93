"""Users who poll their jobs, and read and replace each as it ends. They keep to the clock."""

import math
import os
import random
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeAlias, TypeVar

from drills.bench.gauges import require, timed
from drills.bench.printing import RESULT_FILE, output_of, result_of
from tidepool.client import Client
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.job import JobState, Stream
from tidepool.model.spec import JobSpec

T = TypeVar("T")
Waits: TypeAlias = dict[str, list[float]]

INPUT_BYTES = 2_000_000
POLLS_A_THREAD = 6  # a second, so that slow answers seldom lighten the load
FOLLOW_SECONDS, END_SECONDS = 20.0, 120.0
GAVE_UP, READ_BACK = "gave up", "exit to read back"


class Part(NamedTuple):
    """What one process does. Times are Unix times."""

    client_file: Path
    start: float
    seconds: float
    polls_a_second: float
    polled: Sequence[JobId]
    ends: Sequence[tuple[float, JobId]]
    successor: JobSpec  # submitted with new inputs, whenever as many jobs have ended as it has tasks

    @property
    def pollers(self) -> int:
        return max(1, math.ceil(self.polls_a_second / POLLS_A_THREAD))


def attend(part: Part) -> Waits:
    with Client(part.client_file) as client, ThreadPoolExecutor(part.pollers + len(part.ends)) as threads:
        user = _User(client, part)
        work = [threads.submit(user.poll) for _ in range(part.pollers)]
        for count, (due, job) in enumerate(part.ends):
            _sleep_until(due)
            work.append(threads.submit(user.see_out, job, due))
            if count % (part.successor.array or 1) == 0:
                work.append(threads.submit(user.submit))
        for each in work:
            try:
                each.result()
            except (TimeoutError, TidepoolError) as error:
                if isinstance(error, TidepoolError) and error.code not in (Code.UNAVAILABLE, Code.OVERLOADED):
                    raise
                user.waits[GAVE_UP].append(0.0)
    return dict(user.waits)


def follow(client_file: Path, jobs: Sequence[JobId], since: float, ramp: float, until: float) -> Waits:
    """Each as a `logs -f` of its own. They begin at random over `ramp` seconds."""
    firsts: list[float] = []
    checks: list[bool] = []

    def one(job: JobId) -> None:
        with Client(client_file) as client:
            _sleep_until(began := since + random.uniform(0, ramp))
            length = 0
            for data in client.logs(job, follow=True):
                firsts.extend([] if length else [time.time() - began])
                checks.append(data == output_of(job, len(data), length))
                length += len(data)

    for job in jobs:
        threading.Thread(target=one, args=(job,), daemon=True).start()
    _sleep_until(until)
    require(all(checks), "the followers' output is right")
    return {"a follower's first answer": firsts + [math.inf] * (len(jobs) - len(firsts))}


class _User:
    def __init__(self, client: Client, part: Part) -> None:
        self.waits: Waits = defaultdict(list)
        self._client = client
        self._part = part

    def poll(self) -> None:
        part = self._part
        gap, end = part.pollers / part.polls_a_second, part.start + part.seconds
        due = part.start + random.uniform(0, gap)
        while max(due, time.time()) < end:
            _sleep_until(due)
            self._time("status", lambda: self._client.status(random.choice(part.polled)))
            due += gap

    def see_out(self, job: JobId, due: float) -> None:
        """As the scenario runner's researcher does, whose `fetch` is a command with a new connection."""
        client = self._client
        followed, deadline = b"", time.time() + END_SECONDS
        while True:
            part = client.output(job, Stream.STDOUT, len(followed), wait=FOLLOW_SECONDS)
            followed += part.data
            if part.final and len(followed) >= part.length:
                break
            if time.time() > deadline:
                raise TimeoutError
        self.waits["exit to succeeded"].append(time.time() - due)
        view, history = client.status(job), self._time("history", lambda: client.history(job))
        require(view.state is JobState.SUCCEEDED, f"{job} succeeded: {view.reason}")
        require(any(each.exit_code == 0 for each in history.instances), f"{job}'s history has its end")
        output = self._time("logs", lambda: b"".join(client.logs(job)))
        require(
            output and output == followed == output_of(job, view.output_bytes), f"{job}'s output is right"
        )
        require(not any(client.logs(job, Stream.STDERR)), f"{job} wrote no errors")
        with tempfile.TemporaryDirectory() as folder, Client(self._part.client_file) as command:
            self._time("fetch", lambda: command.fetch(job, folder))
            result = Path(folder, RESULT_FILE).read_bytes()
        require(result == result_of(job, view.output_bytes), f"{job}'s result follows from its output")
        self.waits[READ_BACK].append(time.time() - due)

    def submit(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            (given := Path(folder, "input")).write_bytes(os.urandom(INPUT_BYTES))
            self._time("submit", lambda: self._client.submit(self._part.successor, inputs=[given]))

    def _time(self, name: str, call: Callable[[], T]) -> T:
        seconds, answer = timed(call)
        self.waits[name].append(seconds)
        return answer


def _sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))
