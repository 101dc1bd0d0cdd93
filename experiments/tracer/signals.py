"""Tells a signal that came from outside the sandbox from the job's own, and from the agent's."""

import os
import resource
import signal
import struct
from contextlib import suppress

from experiments.tracer import AGENTS_MARK
from experiments.tracer.thread import STARTED, SYSTEM_TIME, USER_TIME, Call, Thread, processes

TERMINATIONS = {signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM}
MOST_NOTES = 4096  # well over two for each process that a job may have
PIDFD_SIGNAL_PROCESS_GROUP = 4
SI_USER, SI_QUEUE, SI_TKILL = 0, -1, -6
SIGINFO, SIGNALFD_INFO = "i4xi4xi4xi100x", "i4xii28xi80x"  # the number, code, sender and value


def is_from_outside(number: int, code: int, sender: int, value: int = 0) -> bool:
    """A sender outside the sandbox has no pid in it."""
    is_sent = code in (SI_USER, SI_TKILL) or (code == SI_QUEUE and value != AGENTS_MARK)
    return number in TERMINATIONS and is_sent and sender == 0


def first_from_outside(records: bytes, layout: str = SIGINFO) -> int | None:
    return next((info[0] for info in struct.iter_unpack(layout, records) if is_from_outside(*info)), None)


class OwnKills:
    """The processes that the job itself has had SIGKILL sent to. Any other came from outside."""

    def __init__(self) -> None:
        self._processes: dict[int, int] = {}  # each with the time of its start, as numbers are used again
        self._groups: set[int] = set()

    def note(self, sender: Thread, call: Call) -> None:
        if len(self._processes) + len(self._groups) > MOST_NOTES:
            self._forget_the_gone()
        target = call.first
        if call.name in ("prctl", "timer_create"):  # to be killed when its parent ends, or its time is up
            self._add(sender)
        elif call.name == "pidfd_send_signal" and call.arguments[3] & PIDFD_SIGNAL_PROCESS_GROUP:
            self._groups.add(sender.named_by(target).id)
        elif call.name == "pidfd_send_signal":
            self._add(sender.named_by(target))
        elif target > 0:
            self._add(Thread(target))
        elif target == -1:
            for other in processes():
                with suppress(OSError):
                    if other.id != sender.process().id:
                        self._add(other)
        else:
            self._groups.add(-target or os.getpgid(sender.id))

    def born(self, number: int) -> None:
        self._groups.discard(number)

    def explain(self, victim: Thread) -> bool:
        process = victim.process()
        if self._processes.get(process.id) == process.stat(STARTED) or os.getpgid(process.id) in self._groups:
            return True
        limit = resource.prlimit(process.id, resource.RLIMIT_CPU)[1]
        used = (process.stat(USER_TIME) + process.stat(SYSTEM_TIME)) / os.sysconf("SC_CLK_TCK")
        return limit != resource.RLIM_INFINITY and used > limit / 2  # the two clocks differ

    def _add(self, thread: Thread) -> None:
        process = thread.process()
        self._processes[process.id] = process.stat(STARTED)

    def _forget_the_gone(self) -> None:
        """Not at a death: a zombie that its parent never reaps is reported again, as an orphan."""
        groups = {}
        for process in processes():
            with suppress(OSError):
                groups[process.id] = os.getpgid(process.id)
        self._processes = {pid: started for pid, started in self._processes.items() if pid in groups}
        self._groups &= set(groups.values())
