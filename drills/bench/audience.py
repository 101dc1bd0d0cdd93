"""Users who poll their jobs, and read and replace each as it ends. They keep to the clock."""

import os
import random
import tempfile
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
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec

T = TypeVar("T")
Waits: TypeAlias = dict[str, list[float]]

INPUT_BYTES = 2_000_000
POLLERS = 8
GAVE_UP = "gave up"


class Part(NamedTuple):
    """What one process does. Times are Unix times."""

    client_file: Path
    start: float
    seconds: float
    polls_a_second: float
    polled: Sequence[JobId]
    ends: Sequence[tuple[float, JobId]]
    successor: JobSpec


def attend(part: Part) -> Waits:
    with Client(part.client_file) as client, ThreadPoolExecutor(POLLERS + len(part.ends)) as threads:
        user = _User(client, part)
        work = [threads.submit(user.poll) for _ in range(POLLERS)]
        for due, job in part.ends:
            _sleep_until(due)
            work.append(threads.submit(user.see_out, job, due))
        for each in work:
            try:
                each.result()
            except (TimeoutError, TidepoolError) as error:
                if isinstance(error, TidepoolError) and error.code not in (Code.UNAVAILABLE, Code.OVERLOADED):
                    raise
                user.waits[GAVE_UP].append(0.0)
    return dict(user.waits)


class _User:
    def __init__(self, client: Client, part: Part) -> None:
        self.waits: Waits = defaultdict(list)
        self._client = client
        self._part = part

    def poll(self) -> None:
        part = self._part
        gap, end = POLLERS / part.polls_a_second, part.start + part.seconds
        due = part.start + random.uniform(0, gap)
        while max(due, time.time()) < end:
            _sleep_until(due)
            self._time("status", lambda: self._client.status(random.choice(part.polled)))
            due += gap

    def see_out(self, job: JobId, due: float) -> None:
        client = self._client
        view = client.wait(job, timeout=120)
        self.waits["exit to succeeded"].append(time.time() - due)
        require(view.state is JobState.SUCCEEDED, f"{job} succeeded: {view.reason}")
        for _ in range(2):
            output = self._time("logs", lambda: b"".join(client.logs(job)))
            require(output and output == output_of(job, view.output_bytes), f"{job}'s output is right")
        history = self._time("history", lambda: client.history(job))
        require(any(each.exit_code == 0 for each in history.instances), f"{job}'s history has its end")
        with tempfile.TemporaryDirectory() as folder:
            self._time("fetch", lambda: client.fetch(view, folder))
            result, given = Path(folder, RESULT_FILE).read_bytes(), Path(folder, "input")
            require(result == result_of(job, view.output_bytes), f"{job}'s result follows from its output")
            given.write_bytes(os.urandom(INPUT_BYTES))
            self._time("submit", lambda: client.submit(self._part.successor, inputs=[given]))

    def _time(self, name: str, call: Callable[[], T]) -> T:
        seconds, answer = timed(call)
        self.waits[name].append(seconds)
        return answer


def _sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))
