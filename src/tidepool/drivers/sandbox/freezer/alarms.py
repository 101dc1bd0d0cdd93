"""Has a waiting process ask for its own alarm, which Linux shows to nobody else. All of it blocks."""

import errno
import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress

from tidepool import process_tree
from tidepool.drivers.sandbox import daemons
from tidepool.drivers.sandbox.freezer import calls, mending, ptrace
from tidepool.drivers.sandbox.freezer.hold import Hold

LONGEST_SECONDS = 1.0  # for a thread to stop, and again to go back to sleep
_GETITIMER, _ANSWER_BYTES, _RED_ZONE = 36, 32, 128
_INTERRUPTED = (
    -errno.EINTR,
    mending.RESTART_IF_ASKED,
    mending.RESTART_UNLESS_HANDLED,
    mending.RESTART_FROM_BLOCK,
)


class Alarms:
    """An answer stands until its process has run."""

    def __init__(self, ask_tracer: Callable[[int], bool]) -> None:
        """`ask_tracer` says if a thread that the host already traces is known to have none."""
        self._answers: dict[int, tuple[list[int], bool]] = {}
        self._ask_tracer = ask_tracer

    def may_be_set(self, pid: int) -> bool:
        """If it hides its calls, a timeout counts as an alarm."""
        if pid not in self._answers or self._answers[pid][0] != process_tree.all_switches(pid):
            self._ask(pid)
            if self._answers[pid][1]:  # perhaps only because its last alarm rang meanwhile
                self._ask(pid)
        return self._answers[pid][1]

    def _ask(self, pid: int) -> None:
        tracer = _tracer(thread := process_tree.living_thread(pid))
        before = _doings(pid, thread)
        if tracer:
            is_unset = not daemons.hides_its_calls(pid) and self._ask_tracer(thread)
        else:
            hold = Hold()
            try:
                is_unset = bool(hold.run(lambda: _has_none(hold, thread)))
            finally:
                hold.release()
        deadline = time.monotonic() + LONGEST_SECONDS
        while not _is_asleep(thread, tracer) and time.monotonic() < deadline:
            time.sleep(0.001)
        self._answers[pid] = process_tree.all_switches(pid), not is_unset or _doings(pid, thread) != before


def _doings(pid: int, thread: int) -> tuple[str, list[int]]:
    """What the question leaves as it was: the thread's call, and how often its siblings have run."""
    call = ""
    with suppress(OSError):
        call = process_tree.read(f"/proc/{thread}/syscall")
    siblings = (each for each in process_tree.thread_statuses(pid) if each["Pid"] != str(thread))
    return call, list(map(process_tree.switches, siblings))


def _tracer(thread: int) -> int:
    return int(process_tree.read_fields(f"/proc/{thread}/status").get("TracerPid", "0"))


def _is_asleep(thread: int, tracer: int) -> bool:
    """Its call shows only once it has left the CPU."""
    with suppress(OSError):
        is_let_go = _tracer(thread) in (0, tracer)
        is_let_go &= process_tree.read_fields(f"/proc/{thread}/status").get("State", "X")[0] not in "tR"
        return is_let_go and not process_tree.read(f"/proc/{thread}/syscall").startswith("running")
    return True


def _has_none(hold: Hold, thread: int) -> bool:
    deadline = time.monotonic() + LONGEST_SECONDS
    if not calls.IS_X86_64 or not hold.ask(thread):
        return False
    while not hold.has_stopped(thread) and time.monotonic() < deadline:
        time.sleep(0.001)
        hold.collect()
    before = ptrace.registers(thread) if hold.is_interrupted(thread) else None
    if not before or mending.is_narrow(before) or mending.number_of(before) < 0:
        return False
    if before[mending.RESULT] not in _INTERRUPTED:  # it has woken, and may be about to set one
        return False
    is_hidden = daemons.hides_its_calls(thread)
    if is_hidden and not _was_in_an_endless_wait(before):
        return False
    if before[mending.RESULT] == mending.RESTART_FROM_BLOCK:  # after which /proc would not show the call
        before[mending.RESULT] = mending.RESTART_UNLESS_HANDLED
    is_unset = answers_none(thread, mending.calling(before, _GETITIMER), before)
    return is_unset and (not is_hidden or _is_alone(thread))


def _was_in_an_endless_wait(registers: list[int]) -> bool:
    call = [str(mending.number_of(registers)), *(f"{registers[at] % 2**64:x}" for at in mending.ARGUMENTS)]
    return daemons.has_no_timeout(call)


def _is_alone(thread: int) -> bool:
    return process_tree.read_fields(f"/proc/{thread}/status").get("Threads") == "1"


def _has_a_signal_coming(thread: int) -> bool:
    """Such as that of an alarm that has just rung. A blocked one counts, as `sigwait` takes those."""
    status = process_tree.read_fields(f"/proc/{thread}/status")
    return any(int(status.get(name, "0"), 16) for name in ("SigPnd", "ShdPnd"))


def answers_none(thread: int, at_a_call: list[int], afterwards: list[int]) -> bool:
    """Of a stopped thread, given registers with which it would make a call next, and those to leave it."""
    asking, mask = at_a_call.copy(), ptrace.signal_mask(thread)
    answer = asking[mending.STACK] - _RED_ZONE - _ANSWER_BYTES
    asking[mending.RESULT] = _GETITIMER
    asking[mending.ARGUMENTS[0]], asking[mending.ARGUMENTS[1]] = signal.ITIMER_REAL, answer
    ptrace.set_signal_mask(thread, (1 << 64) - 1)
    ptrace.set_registers(thread, asking)
    former = b""
    with suppress(OSError):
        former = calls.memory(thread, answer, _ANSWER_BYTES)  # a mended call keeps its arguments there
    try:
        if not (_goes_to_a_calls_edge(thread) and _goes_to_a_calls_edge(thread)):
            return False
        has_worked = (after := ptrace.registers(thread)) is not None and after[mending.RESULT] == 0
        is_zero = has_worked and calls.memory(thread, answer, _ANSWER_BYTES) == bytes(_ANSWER_BYTES)
        return is_zero and not _has_a_signal_coming(thread)
    except OSError:
        return False
    finally:
        with suppress(OSError):
            calls.put_memory(thread, answer, former)
        ptrace.set_registers(thread, afterwards)
        ptrace.set_signal_mask(thread, mask)


def _goes_to_a_calls_edge(thread: int) -> bool:
    if not ptrace.ask(ptrace.SYSCALL, thread):
        return False
    status = os.waitpid(thread, ptrace.OWN_TRACEES)[1]
    return os.WIFSTOPPED(status) and os.WSTOPSIG(status) == ptrace.CALL_STOP
