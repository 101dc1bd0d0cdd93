"""Finds the reruns of one job of an array, without a look at those of its other jobs."""

from collections.abc import Callable, Sequence

from msgspec import Struct

LARGE_RERUN = 1_000  # tasks. Such a one is asked, since to list its tasks would take too long.


class RerunIndex(Struct, gc=False):
    reruns: tuple[int, ...] = ()  # that it has entered
    by_task: dict[int, list[int]] = {}
    large: list[int] = []

    def candidates(
        self, reruns: tuple[int, ...], task: int, tasks_of: Callable[[int], Sequence[int]]
    ) -> list[int]:
        """Those of the array's `reruns` that may have that task, in order."""
        if reruns is not self.reruns:
            if reruns[: len(self.reruns)] != self.reruns:
                self.reruns, self.by_task, self.large = (), {}, []
            for number in reruns[len(self.reruns) :]:
                if len(tasks := tasks_of(number)) > LARGE_RERUN:
                    self.large.append(number)
                else:
                    for each in tasks:
                        self.by_task.setdefault(each, []).append(number)
            self.reruns = reruns
        return sorted((*self.by_task.get(task, ()), *self.large))
