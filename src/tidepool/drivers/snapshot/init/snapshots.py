"""Takes a snapshot of the job, or restores one, with each part's help."""

import fcntl
import json
import os
from contextlib import suppress

from tidepool.drivers.snapshot.init import privileges
from tidepool.drivers.snapshot.init.criu import Criu, Failed
from tidepool.drivers.snapshot.init.job import Job, read, write
from tidepool.drivers.snapshot.init.part import Part
from tidepool.drivers.snapshot.init.stirred_waiters import StirredWaiters
from tidepool.drivers.snapshot.init.tasks import explain_refusal
from tidepool.drivers.snapshot.layout import HOST_NAME, REAPER_PID, RECORDS

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from tidepool.drivers.sandbox.init.seccomp import Watcher

LAST_PID = "/proc/sys/kernel/ns_last_pid"
_SET_PIPE_SIZE, _GET_PIPE_SIZE = 1031, 1032


def _prime_locks(job: Job) -> None:
    """A first read of this waits 20 ms or more for the other CPUs, and one soon after it does not."""
    with suppress(OSError), open("/proc/locks", "rb", buffering=0) as locks:
        locks.read(1)


class Snapshots:
    def __init__(self, parts: "list[Part]", output: "list[int]") -> None:
        self.command = 0  # its pid
        self._criu, self._parts, self._output = Criu(), parts, output
        self.image, self.fork = self._criu.image, self._criu.fork
        self._records: dict[str, Any] = {}
        self._is_restored = False
        self.last_pid_at_freeze = 0

    def take(self, hold: "Callable[[Job], None]") -> None:
        """`hold` is called when the image is complete, and the job stays frozen until it returns."""

        def check(job: Job) -> None:
            self.last_pid_at_freeze = int(read(LAST_PID))  # later ones are the engine's own threads
            waiters.judge(job.image)
            for part in self._parts:
                part.check(job)

        def save_early(job: Job) -> None:
            early.update((part.name, json.dumps(part.save(job))) for part in self._parts if part.saves_early)

        def save(job: Job) -> None:
            saved = (
                f'"{part.name}": {early.get(part.name) or json.dumps(part.save(job))}'
                for part in self._parts
                if part.name
            )
            parts = ", ".join(saved)
            records = {
                "command": self.command,
                "output": [os.fstat(pipe).st_ino for pipe in self._output],
                "output_sizes": [fcntl.fcntl(pipe, _GET_PIPE_SIZE) for pipe in self._output],
                "last_pid": int(read(LAST_PID)),
                "clocks": privileges.read_clocks(),
            }
            write(f"{job.image}/{RECORDS}", f'{{"parts": {{{parts}}}, {json.dumps(records)[1:]}')
            write(f"{job.image}/{HOST_NAME}", os.uname().nodename)
            hold(job)

        waiters = StirredWaiters(self._is_restored)
        early: dict[str, str] = {}  # as JSON, which is slow to make for hundreds of processes
        try:
            for part in self._parts:
                part.anticipate(self._criu.image)
            words = ["dump", "--tree", str(REAPER_PID), "--leave-running"]
            stages = {"seizing": _prime_locks, "fifo-waiters": waiters.identify, "frozen": check}
            self._criu.run(words, [], {**stages, "after frozen": save_early, "post-dump": save})
        except Failed:
            explain_refusal()
            raise
        finally:
            waiters.judge(self._criu.image)  # if the engine gave up earlier
            for part in self._parts:
                part.release()

    def open(self) -> None:
        """The first step of a restore, which needs every capability and one thread."""
        self._records = json.loads(read(f"{self._criu.image}/{RECORDS}"))
        self.command = int(self._records["command"])
        privileges.set_clocks(self._records["clocks"])

    def record_of(self, part: Part) -> "Any":
        return self._records["parts"][part.name]

    def watchers(self) -> "list[Watcher]":
        return [each for part in self._parts for each in part.watchers(self._records["parts"].get(part.name))]

    def restore(
        self, under_filter: "Callable[[Callable[[], int]], int]", when_whole: "Callable[[], object]"
    ) -> None:
        """The job runs once `when_whole` returns."""
        self._criu.under_filter, self._is_restored = under_filter, True
        records, self._records = self._records, {}

        def restoring(job: Job) -> None:
            for part in self._parts:
                part.restoring()

        def finish(job: Job) -> None:
            for part in self._parts:
                part.restore(job, records["parts"].get(part.name))
            write(LAST_PID, int(records["last_pid"]))
            when_whole()

        for part in self._parts:
            part.prepare(self._criu.image, records["parts"].get(part.name))
        for pipe, size in zip(self._output, records.get("output_sizes", ())):  # noqa: B905
            fcntl.fcntl(pipe, _SET_PIPE_SIZE, int(size))
        words = ["restore", "--restore-detached"]
        for at, pipe in enumerate(self._output):
            words.append(f"--inherit-fd=fd[{pipe}]:pipe:[{records['output'][at]:d}]")
        self._criu.run(words, self._output, {"pre-restore": restoring, "pre-resume": finish})
