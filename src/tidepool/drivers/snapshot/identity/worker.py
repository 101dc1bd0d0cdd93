"""One thread that does what it is handed. `concurrent.futures` would slow every start."""

import _thread
from _queue import SimpleQueue

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any, TypeVar

    T = TypeVar("T")


class Worker:
    def __init__(self) -> None:
        self._tasks: SimpleQueue[tuple[Callable[[], Any], SimpleQueue[Any]]] = SimpleQueue()
        self._thread = 0

    def begin(self, work: "Callable[[], T]") -> "Callable[[], T]":
        """Returns what waits for the result, once."""

        def result() -> "Any":
            if isinstance(outcome := done.get(), Exception):
                raise outcome
            return outcome

        done: SimpleQueue[Any] = SimpleQueue()
        self._thread = self._thread or _thread.start_new_thread(self._serve, ())
        self._tasks.put((work, done))
        return result

    def _serve(self) -> None:
        while True:
            work, done = self._tasks.get()
            try:
                done.put(work())
            except Exception as error:
                done.put(error)
