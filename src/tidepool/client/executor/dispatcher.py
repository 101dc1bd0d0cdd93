"""The thread that turns an executor's calls into jobs, and their results into the outcomes of futures."""

import os
import sys
import tempfile
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

from tidepool.client.ahead import ahead
from tidepool.client.executor.batching import FORK_SECONDS, OVERRUN_SECONDS, SPLIT_INTO, Backlog, Call
from tidepool.client.executor.job.entry import OUTCOMES
from tidepool.client.executor.job.parcel import Outcome
from tidepool.client.executor.program import outcomes_in, result_of, write_program
from tidepool.client.session import Session, has_stopped
from tidepool.files.excerpts import entry_name
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.job import JobState, Stream
from tidepool.model.spec import Excerpt
from tidepool.model.views import JobView

PROGRAM = ".tidepool-calls.zip"
LEAST_QUEUED = 8  # as many jobs may be queued as are running, so the number doubles until the pool is full
PAUSE_SECONDS = (0.1, 2.0)  # between looks. It grows while nothing changes.


@dataclass
class _Job:
    calls: list[Call]
    running_since: float | None = None


class Dispatcher:
    def __init__(self, session: Session, python: str, max_jobs: int) -> None:
        self._session, self._python, self._max_jobs = session, python, max_jobs
        self._backlog, self._jobs = Backlog(), dict[JobId, _Job]()
        self._lock, self._woken = threading.RLock(), threading.Event()
        self._unfinished: set[Call] = set()
        self._later: dict[Session, None] = {}  # with inputs that had changed, the latest last
        self._drawn: set[bytes] = set()  # the states from which calls have drawn random numbers
        self._is_closed = False
        self._error: BaseException | None = None

    def require_open(self) -> None:
        if self._error:
            raise self._error
        if self._is_closed:
            raise RuntimeError("cannot schedule new futures after shutdown")

    def add(self, call: Call) -> None:
        with self._lock:
            self.require_open()
            self._unfinished.add(call)
            if call.session:
                self._later[call.session] = None
            unfinished = [call]  # emptied, so that a future that is kept does not keep its arguments
            call.future.add_done_callback(lambda _: self._forget(unfinished.pop()))
            self._backlog.calls.append(call)
        self._woken.set()

    def close(self, *, cancel: bool = False, error: BaseException | None = None) -> None:
        """With an `error`, running calls end too, and raise it."""
        with self._lock:
            self._is_closed, self._error = True, self._error or error
            calls = list(self._unfinished) if cancel else []
        for call in calls:
            call.future.cancel()
        if error:
            self._session.given_up.set()
        self._woken.set()

    def run(self) -> None:
        shortest, longest = PAUSE_SECONDS
        pause = shortest
        try:
            while not self._error and (not self._is_closed or self._unfinished):
                self._woken.clear()
                pause = shortest if self._collect() + self._send() else min(1.3 * pause, longest)
                self._drop_old_inputs()
                time.sleep(shortest * (1 + len(self._jobs) / 100))
                self._woken.wait(pause - shortest)
        except BaseException as error:
            self.close(error=error)
        with self._lock:
            left = [call for call in self._unfinished if call.begin()]
        for call in left:
            call.future.set_exception(self._error)
        with suppress(TidepoolError):
            list(ahead(self._session.discard, self._jobs))
            for session in (*self._later, self._session):
                session.close()

    def _drop_old_inputs(self) -> None:
        with self._lock:
            old = set(list(self._later)[:-1])
            old = old and old - {call.session for call in self._unfinished}
            self._later = {each: None for each in self._later if each not in old}
        for session in old:
            session.close()

    def _forget(self, call: Call) -> None:
        with self._lock:
            call.begin()  # only this tells `wait` and `as_completed` of a cancellation
            self._unfinished.discard(call)
        self._woken.set()

    def _begin(self, call: Call) -> bool:
        with self._lock:
            return call.begin()

    def _send(self) -> int:
        running = sum(job.running_since is not None for job in self._jobs.values())
        room = min(self._max_jobs, running + max(LEAST_QUEUED, running)) - len(self._jobs)
        with self._lock:
            batches = [batch for _ in range(room) if (batch := self._backlog.next_batch())]
        for calls, job in ahead(self._submit, batches):
            if isinstance(job, TidepoolError):
                self._fail(calls, job)
        return len(batches)

    def _submit(self, calls: list[Call]) -> JobId | TidepoolError:
        session = calls[0].session or self._session
        try:
            with tempfile.TemporaryDirectory(prefix="tidepool-calls-") as scratch:
                file = Path(scratch, entry_name(PROGRAM))
                write_program(file, ((call.function, call.arguments, call.number) for call in calls))
                os.utime(file, (0, 0))  # or the upload would wait to see whether it still grows
                bundle = session.patiently(lambda: session.client.upload([file]))
            job = session.submit(
                calls[0].name + f" ({len(calls)} calls)" * (len(calls) > 1),
                command=(self._python, PROGRAM),
                results=(OUTCOMES,),
                excerpts=(*session.spec.excerpts, Excerpt(PROGRAM, bundle=bundle, size=bundle.size)),
            )
        except TidepoolError as error:
            return error
        self._jobs[job] = _Job(calls)
        return job

    def _collect(self) -> int:
        """Returns how many jobs it is done with."""
        views = self._session.statuses(self._jobs)
        for job in self._jobs.keys() - views.keys():
            error = TidepoolError(Code.NOT_FOUND, f"Job {job} was removed.")
            self._fail(self._jobs.pop(job).calls, error, for_good=True)
        done = [view for view in views.values() if self._is_done_with(view)]
        for view, ending in ahead(self._ending, done):
            calls = self._jobs.pop(view.id).calls
            if isinstance(ending, TidepoolError):
                self._fail(calls, ending, for_good=view.state is JobState.CANCELLED)
            else:
                self._settle(calls, ending)
        return len(done)

    def _is_done_with(self, view: JobView) -> bool:
        job, now = self._jobs[view.id], time.monotonic()
        if view.state is not JobState.RUNNING:
            job.running_since = None
        elif job.running_since is None:
            job.running_since = now
            for call in job.calls:
                self._begin(call)
        elif len(job.calls) > 1 and now - job.running_since > OVERRUN_SECONDS:
            return True
        return has_stopped(view) or all(call.future.cancelled() for call in job.calls)

    def _ending(self, view: JobView) -> list[Outcome] | TidepoolError:
        session = self._session
        ending: list[Outcome] | TidepoolError = TidepoolError(Code.CONFLICT, f"{view.id} is {view.state}.")
        if view.state is JobState.SUCCEEDED:
            try:
                content = session.patiently(lambda: session.client.read(view, OUTCOMES))
            except TidepoolError as error:  # which is no other job's trouble
                return error
            ending = outcomes_in(content)
            self._show_output(view)
        elif has_stopped(view) and len(self._jobs[view.id].calls) == 1:
            return TidepoolError(Code.CONFLICT, session.failure(view))
        session.discard(view.id)
        return ending

    def _show_output(self, view: JobView) -> None:
        for stream, file in ((Stream.STDOUT, sys.stdout), (Stream.STDERR, sys.stderr)):
            if view.output_bytes:
                with suppress(TidepoolError, OSError, ValueError):  # the results matter more
                    file.write(b"".join(self._session.client.logs(view.id, stream)).decode(errors="replace"))

    def _fail(self, calls: list[Call], error: TidepoolError, for_good: bool = False) -> None:
        if len(calls) > 1 and not for_good:
            with self._lock:
                self._backlog.take_back(calls, len(calls) // SPLIT_INTO)
        else:
            for call in filter(self._begin, calls):
                call.future.set_exception(error)

    def _settle(self, calls: list[Call], outcomes: list[Outcome]) -> None:
        if returned := [each for each in outcomes if not each.traceback]:  # an error may come early
            seconds, size = fmean(e.seconds for e in returned), fmean(len(e.pickled) for e in returned)
            self._backlog.learn(calls[0].kind, seconds + FORK_SECONDS * (len(outcomes) == 1), size)
        with self._lock:
            self._backlog.take_back(calls[len(outcomes) :], len(outcomes))
        for call, outcome in zip(calls, outcomes, strict=False):
            if self._begin(call):
                try:
                    self._require_new_numbers(outcome)
                    result = result_of(outcome)
                except BaseException as error:
                    call.future.set_exception(error)
                else:
                    call.future.set_result(result)

    def _require_new_numbers(self, outcome: Outcome) -> None:
        """At home, such a module would be imported once, and each call would go on with its generator."""
        for state, module in outcome.drawn.items():
            if state in self._drawn:
                raise RuntimeError(
                    f"This call drew the same random numbers as another, since each imports {module}, "
                    "which seeds a generator. Seed it in the call, or make one there."
                )
        self._drawn.update(outcome.drawn)
