"""Keeps a pool busy, and notes all that it acknowledges."""

import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from enum import Enum, auto
from functools import partial
from itertools import count

from msgspec.structs import replace

from drills.procedures.machines import READER_LABEL, STEP_SECONDS, Machines
from drills.real.answers import WrongAnswer
from drills.real.version import Refused
from drills.scenario import MB, JobClass

RUNS = JobClass("runs", (1.0,), memory=256 * MB, disk=256 * MB, checkpoint_every=2.0, input_size=MB // 4)
WAITS = replace(RUNS, name="waits", labels=(READER_LABEL,), input_size=MB)  # only the vaults have its input
_STREAMS, _SHORT_SECONDS, _LOOK_SECONDS = 3, 2.0, 1.0

# Between a stream's uploads. The first keeps the default uplink full. Brokers before 0.4.0 then lag for ever.
_UPLOAD_SECONDS, _OLD_UPLOAD_SECONDS = 3.0, 12.0


class Owed(Enum):
    """What the manual promises of a job, once the ledger has gone back."""

    ALL = auto()
    ALL_BUT_GAPS = auto()  # its output may have gaps, which are named
    THE_JOB = auto()  # its saves since may not return, so it may run again or be held
    NOTHING = auto()  # it may be gone too


@dataclass
class Job:
    id: str
    key: str
    kind: JobClass
    length: float
    sent_at: float
    acknowledged_at: float
    owed: Owed = Owed.ALL
    saved: int = 0  # the highest checkpoint shown
    output: str = ""  # the most that was shown
    seen_over_at: float | None = None


class Users:
    def __init__(self, machines: Machines, length: float) -> None:
        self.jobs: list[Job] = []
        self._machines = machines
        self._streams = [(RUNS, length), (WAITS, RUNS.step)] * _STREAMS + [(RUNS, _SHORT_SECONDS)]
        self._over = threading.Event()
        self._lost: tuple[float, float] | None = None  # acknowledgements between those times may be undone

    @contextmanager
    def at_work(self) -> Iterator[None]:
        """It begins once the pool has something to lose."""
        with ThreadPoolExecutor(len(self._streams)) as threads:
            streams = [threads.submit(self._work, number) for number in range(len(self._streams))]
            try:
                self.await_progress()
                yield
            except BaseException:
                self._machines.shut_down()
                raise
            finally:
                self._over.set()
            for stream in streams:
                stream.result()

    def await_progress(self) -> None:
        """Until the pool has taken another input, and saved a long job again."""

        def progress() -> tuple[int, int]:
            long = (job for job in self.jobs if job.length > _SHORT_SECONDS)
            return sum(job.kind is WAITS for job in self.jobs), sum(job.saved for job in long)

        before, deadline = progress(), time.monotonic() + STEP_SECONDS
        while any(now == then for now, then in zip(progress(), before, strict=True)):
            if time.monotonic() > deadline:
                raise WrongAnswer("the pool takes no jobs, or saves none")
            time.sleep(0.05)

    def accept_loss(self, since: float) -> None:
        """Call it while the brokers are stopped. Their ledger goes back to then."""
        self._lost = since, time.monotonic()
        for job in self.jobs:
            if job.acknowledged_at > since:
                job.owed = Owed.NOTHING
            elif job.kind is WAITS or (job.seen_over_at and job.seen_over_at < since):
                continue
            elif job.sent_at + job.length < time.monotonic():
                job.owed = Owed.THE_JOB
            else:
                job.owed = Owed.ALL_BUT_GAPS

    def _work(self, stream: int) -> None:
        kind, length = self._streams[stream]
        for number in count():
            key, sent_at = f"{stream}-{number}", time.monotonic()
            # Even at the end, since only an answer tells whether the job exists.
            id = self._machines.insist(partial(self._machines.old.submit, key, kind, length))
            self.jobs.append(job := Job(id, key, kind, length, sent_at, time.monotonic()))
            if self._lost and sent_at < self._lost[1]:
                job.owed = Owed.NOTHING
            if kind is WAITS:
                self._over.wait(
                    _UPLOAD_SECONDS if self._machines.old is self._machines.new else _OLD_UPLOAD_SECONDS
                )
            while kind is RUNS and not job.seen_over_at and not self._over.wait(_LOOK_SECONDS):
                if job.owed in (Owed.THE_JOB, Owed.NOTHING):
                    break
                with suppress(Refused):  # the reading back at the end accepts no refusal
                    self._look_at(job)
            if self._over.is_set():
                return

    def _look_at(self, job: Job) -> None:
        view = self._machines.old.json("status", job.id)
        if not self._lost and view["saved_checkpoint"] < job.saved:
            raise WrongAnswer(f"the saved checkpoint of job {job.id} went back")
        job.saved = max(job.saved, view["saved_checkpoint"])
        job.seen_over_at = time.monotonic() if view["ended_at"] else None
        output = self._machines.old("logs", job.id)
        if job.owed is Owed.ALL and not output.startswith(job.output[: len(output) if self._lost else None]):
            raise WrongAnswer(f"the output of job {job.id} changed")
        job.output = max(job.output, output, key=len)
