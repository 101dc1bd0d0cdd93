"""Traces every thread of a job from its birth, to see a signal from outside before the job can act on it.

A signal reaches a thread in one of three ways:
- It is delivered, to a handler or to its default action. The kernel stops the thread first.
- The thread asks for it. The seccomp filter stops it at those calls, and a signalfd's holder stops at all.
- It is SIGKILL. The thread stops as it exits, while its pipes are still open and its parent knows nothing.
"""

import ctypes
import os
import signal
import struct
from contextlib import suppress

from experiments.tracer.resumption import Resumptions
from experiments.tracer.signals import SIGNALFD_INFO, TERMINATIONS, OwnKills, first_from_outside
from experiments.tracer.thread import (
    CONT,
    EXIT_STATUS,
    INTERRUPT,
    LISTEN,
    SEIZE,
    SIGINFO_BYTES,
    SYSCALL,
    Call,
    Thread,
    processes,
)

FORK, VFORK, CLONE, EXEC, EXIT, FILTER, STOP = 1, 2, 3, 4, 6, 7, 128  # ptrace's events
MARK_CALL_STOPS, DIE_WITH_TRACER = 1, 1 << 20
EVENTS = (FORK, VFORK, CLONE, EXEC, EXIT, FILTER)
OPTIONS = sum(1 << event for event in EVENTS) | MARK_CALL_STOPS | DIE_WITH_TRACER
CALL_STOP = signal.SIGTRAP | 0x80
SPARE_STACK = 256  # below the stack pointer, and below the 128 bytes that x86 functions may use there
WAITS = ("sigtimedwait", "sigtimedwait_time64")
READS = ("read", "readv", "preadv2")
KILLS = ("kill", "tkill", "tgkill", "sigqueue", "tgsigqueue", "pidfd_send_signal", "prctl")


class Tracer:
    """Its methods give the number of a signal from outside, if they find one."""

    def __init__(self, job: int) -> None:
        if Thread(job).ask(SEIZE, None, OPTIONS):
            raise OSError(ctypes.get_errno(), f"ptrace is refused: {os.strerror(ctypes.get_errno())}")
        self._own_kills = OwnKills()
        self._resumptions = Resumptions()
        self._calls: dict[int, Call] = {}  # by thread: those whose result is awaited
        self._followed: set[int] = set()  # threads that hold a signalfd for a termination
        self._has_signalfds = False

    def stopped(self, thread: Thread, status: int) -> int | None:
        """If there is none, the thread goes on as if it were not traced."""
        number, event = os.WSTOPSIG(status), status >> 16
        try:
            if outside := self._examine(thread, number, event):
                return outside
        except PermissionError:
            return signal.SIGKILL  # it runs a program that it may not read, so nothing can be ruled out
        except OSError:
            pass  # it, or what it named, has gone
        if event == STOP and number != signal.SIGTRAP:
            thread.ask(LISTEN)
        else:
            stops_at_calls = (
                self._resumptions.watches(thread) or thread.id in self._calls or thread.id in self._followed
            )
            thread.ask(
                SYSCALL if stops_at_calls else CONT, None, 0 if event else self._to_pass_on(thread, number)
            )
        return None

    def dead(self, thread: Thread, was_killed: bool) -> int | None:
        """Before it is reaped. A SIGKILL that comes during another stop may leave no stop at the exit."""
        self._forget(thread)
        with suppress(OSError):
            self._resumptions.expect_sigchld(thread)
        return self._killed(thread) if was_killed else None

    def dying(self) -> int | None:
        """At the job's end, which may have come of such a process closing its pipes."""
        for process in processes():
            with suppress(OSError):
                if process.stat(EXIT_STATUS) == signal.SIGKILL and self._killed(process):
                    return signal.SIGKILL
        return None

    def _forget(self, thread: Thread) -> None:
        self._calls.pop(thread.id, None)
        self._followed.discard(thread.id)
        self._resumptions.forget(thread)

    def _to_pass_on(self, thread: Thread, number: int) -> int:
        """An ignored signal is dropped here, or a handler set just now would run inside the resumed call."""
        is_dropped = thread.id in self._resumptions and number != signal.SIGSTOP
        return 0 if is_dropped or number == CALL_STOP else number

    def _killed(self, thread: Thread) -> int | None:
        is_all_killed = any(map(_kills_all, self._calls.values()))
        return None if is_all_killed or self._own_kills.explain(thread) else signal.SIGKILL

    def _examine(self, thread: Thread, number: int, event: int) -> int | None:
        if event == FILTER or number == CALL_STOP:
            seen = thread.call_or_result()
            if isinstance(seen, Call):
                self._begin(thread, seen, is_filtered=event == FILTER)
            elif seen is not None:
                return self._returned(thread, seen)
        elif event == EXEC:  # any thread that does it takes the first one's number
            self._forget(Thread(thread.event_message()))
            self._forget(thread)
            self._follow_if_it_reads_signals(thread)
        elif event == EXIT:
            was_killed = thread.event_message() == signal.SIGKILL
            return self._killed(thread) if was_killed else first_from_outside(thread.pending_signals())
        elif event == STOP:  # at its birth, among other times
            self._follow_if_it_reads_signals(thread)
            self._resumptions.stopped(thread)
        elif event:
            self._own_kills.born(thread.event_message())
        elif outside := first_from_outside(thread.arriving_signal()):
            return outside
        else:
            self._resumptions.signalled(thread, number)
        return None

    def _begin(self, thread: Thread, call: Call, is_filtered: bool) -> None:
        if is_filtered and call.name == "timer_create":
            if (event := call.arguments[1]) and thread.memory(event + 8, 1)[0] == signal.SIGKILL:
                self._own_kills.note(thread, call)
            return
        if is_filtered and call.name in KILLS:
            self._own_kills.note(thread, call)
            if not _kills_all(call):
                return
        self._calls[thread.id] = call
        if is_filtered and call.name in WAITS and call.is_native and not call.arguments[1]:
            thread.set_second_argument(call.stack - SPARE_STACK)  # it does not ask who the sender is

    def _returned(self, thread: Thread, result: int) -> int | None:
        call = self._calls.pop(thread.id, None)
        try:
            return self._finish(thread, call, result) if call else None
        finally:  # last, since `_finish` puts back an argument that a resumption would keep
            with suppress(OSError):  # its descriptor has been closed, say
                self._resumptions.returned(thread, result)

    def _finish(self, thread: Thread, call: Call, result: int) -> int | None:
        if call.name in WAITS:
            return self._waited_for(thread, call, result)
        if call.name in READS and result > 0 and thread.signals_read_by(call.first):
            return first_from_outside(_read_by(thread, call, result), SIGNALFD_INFO)
        if call.name.startswith("signalfd") and thread.signals_read_by(result) & TERMINATIONS:
            self._has_signalfds = True
            self._followed.add(thread.id)
            for sibling in thread.siblings():
                if sibling.id not in self._followed:
                    sibling.ask(INTERRUPT)
        elif _kills_all(call):  # those too that were born as it began
            self._own_kills.note(thread, call)
        return first_from_outside(thread.pending_signals())  # of which `sigpending` or `poll` may have told

    def _waited_for(self, thread: Thread, call: Call, number: int) -> int | None:
        if call.is_native and not call.arguments[1]:
            thread.set_second_argument(0)
        if number not in TERMINATIONS:
            return None
        if not call.is_native:
            return number  # whoever sent it
        return first_from_outside(thread.memory(call.arguments[1] or call.stack - SPARE_STACK, SIGINFO_BYTES))

    def _follow_if_it_reads_signals(self, thread: Thread) -> None:
        descriptors = thread.descriptors() if self._has_signalfds else []
        if any(thread.signals_read_by(descriptor) & TERMINATIONS for descriptor in descriptors):
            self._followed.add(thread.id)
        else:
            self._followed.discard(thread.id)


def _kills_all(call: Call) -> bool:
    return (call.name, call.first, call.arguments[1]) == ("kill", -1, signal.SIGKILL)


def _read_by(thread: Thread, call: Call, length: int) -> bytes:
    address, count = call.arguments[1:3]
    if call.name == "read":
        return thread.memory(address, length)
    data = b""
    for start, room in struct.iter_unpack("QQ", thread.memory(address, 16 * count)):
        data += thread.memory(start, min(room, length - len(data)))
    return data
