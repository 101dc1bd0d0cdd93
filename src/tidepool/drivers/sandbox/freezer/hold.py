"""Holds single threads with ptrace. Unlike SIGSTOP, it leaves their siblings asleep and tells no parent."""

import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from queue import SimpleQueue
from typing import Any, TypeVar

from tidepool.drivers.sandbox.freezer import ptrace
from tidepool.drivers.sandbox.freezer.mending import Mender

T = TypeVar("T")


class Hold:
    """A tracer is one thread, so this has its own. Use all but `release` only within `run`."""

    def __init__(self, on_cut: Callable[[], object] = int) -> None:
        """A thread whose call is cut short beyond mending is never let go, so `on_cut` must end it."""
        self.is_released = False
        self._asked: dict[int, int | None] = {}  # by thread: its wait status, once it has stopped
        self._mender = Mender(on_cut)
        self._work: SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None] = SimpleQueue()
        self._queueing = threading.Lock()
        threading.Thread(target=self._serve, name="job-hold", daemon=True).start()

    def run(self, work: Callable[[], T]) -> T | None:
        """None once it is released."""
        answer: Future[T] = Future()
        with self._queueing:
            if self.is_released:
                return None
            self._work.put((work, answer))
        return answer.result()

    def release(self) -> None:
        """Returns at once. The next hold waits for any thread that this has yet to let go of."""
        with self._queueing:
            self.is_released = True
            self._work.put(None)

    def ask(self, thread: int) -> bool:
        """False if it has gone, or has a debugger."""
        if ptrace.ask(ptrace.SEIZE, thread, ptrace.MARK_CALL_STOPS):
            self._asked[thread] = None
            ptrace.ask(ptrace.INTERRUPT, thread)
        return thread in self._asked

    def has_asked(self, thread: int) -> bool:
        return thread in self._asked

    def has_stopped(self, thread: int) -> bool:
        return self._asked.get(thread) is not None

    def is_interrupted(self, thread: int) -> bool:
        """It has stopped for our asking, and not on its way to take a signal."""
        return bool((self._asked.get(thread) or 0) >> 16)

    def collect(self) -> None:
        """Notes the threads that have stopped, and hands the dead on to their parents."""
        with suppress(ChildProcessError):
            while (news := os.waitpid(-1, ptrace.OWN_TRACEES | os.WNOHANG))[0]:
                if os.WIFSTOPPED(news[1]):
                    self._asked[news[0]] = news[1]
                else:
                    self._asked.pop(news[0], None)

    def _serve(self) -> None:
        while item := self._work.get():
            work, answer = item
            try:
                answer.set_result(work())
            except Exception as error:
                answer.set_exception(error)
        for thread, status in reversed(self._asked.items()):  # parents first
            if status is not None:
                self._mender.let_go_of(thread, status)
        with suppress(ChildProcessError):  # until those that were slow to stop, and the transfers, are done
            while True:
                thread, status = os.waitpid(-1, ptrace.OWN_TRACEES)
                if os.WIFSTOPPED(status):
                    self._mender.let_go_of(thread, status)
