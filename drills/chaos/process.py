"""Imitated processes on virtual time. Each can be paused or killed, and runs coroutines as a shell does."""

import types
from collections.abc import Callable, Coroutine, Generator
from typing import Any, Generic, TypeVar

from drills.simulator.clock import Clock

T = TypeVar("T")


class Reply(Generic[T]):
    """A value that one task waits for. The first one given counts."""

    def __init__(self) -> None:
        self.given: list[T] = []
        self.waiter: Task | None = None

    def give(self, value: T) -> None:
        if not self.given:
            self.given.append(value)
            if self.waiter:
                self.waiter.process.after(0.0, self.waiter.step)

    def __await__(self) -> Generator["Reply[T]", None, T]:
        if not self.given:
            yield self
        return self.given[0]


@types.coroutine
def sleep(seconds: float) -> Generator[float, None, None]:
    yield seconds


class Task:
    """A cancelled task is never resumed, so tasks must not rely on `finally`."""

    def __init__(self, process: "Process", begin: Callable[[], Coroutine[Any, Any, None]]) -> None:
        self.process = process
        self.cancelled = False
        self._begin = begin
        self._coroutine: Coroutine[Any, Any, None] | None = None

    def step(self) -> None:
        if self.cancelled:
            return
        self._coroutine = self._coroutine or self._begin()
        try:
            awaited = self._coroutine.send(None)
        except StopIteration:
            return
        if isinstance(awaited, Reply):
            awaited.waiter = self
        else:
            self.process.after(awaited, self.step)


class Process:
    def __init__(self, clock: Clock, node: str, uptime: float = 0.0) -> None:
        self.node = node
        self.alive = True
        self.paused = False
        self.slept_seconds = 0.0  # with its clock stopped
        self.on_kill: dict[object, Callable[[], None]] = {}  # the kernel resets its sockets
        self._clock = clock
        self._uptime = uptime  # no two monotonic clocks agree
        self._backlog: list[tuple[Callable[..., object], tuple[Any, ...]]] = []
        self._asleep_since: float | None = None

    @property
    def now(self) -> float:
        return self._clock.now + self._uptime

    @property
    def is_running(self) -> bool:
        return self.alive and not self.paused

    def after(self, seconds: float, action: Callable[..., object], *arguments: Any) -> None:
        self._clock.after(seconds, self.run, action, *arguments)

    def run(self, action: Callable[..., object], *arguments: Any) -> None:
        if self.paused:
            self._backlog.append((action, arguments))
        elif self.alive:
            action(*arguments)

    def spawn(self, work: Callable[..., Coroutine[Any, Any, None]], *arguments: Any) -> Task:
        task = Task(self, lambda: work(*arguments))
        self.after(0.0, task.step)
        return task

    def pause(self, *, clock_too: bool = False) -> None:
        if self.is_running:
            self.paused = True
            self._asleep_since = self._clock.now if clock_too else None

    def resume(self) -> None:
        if not self.paused:
            return
        if self._asleep_since is not None:
            self._uptime -= self._clock.now - self._asleep_since
            self.slept_seconds += self._clock.now - self._asleep_since
        self.paused = False
        backlog, self._backlog = self._backlog, []
        for action, arguments in backlog:
            self.run(action, *arguments)

    def kill(self, *, silently: bool = False) -> None:
        """After a loss of power, which is silent, its peers are told nothing."""
        self.alive = self.paused = False
        self._backlog.clear()
        for reset in [] if silently else list(self.on_kill.values()):
            reset()
