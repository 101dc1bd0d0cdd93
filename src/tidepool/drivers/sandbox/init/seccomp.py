"""Has the kernel hand chosen system calls to another process, and hold their threads meanwhile."""

import _thread
import ctypes
import os
import struct
import time

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    import signal
    from collections.abc import Callable
    from typing import Protocol

    Rules = dict[int, dict[int, bytes]]  # by architecture and call
    Notification = tuple[int, int, int, int, list[int]]  # an id, thread, architecture, call and arguments

    class Watcher(Protocol):
        rules: Rules

        def note(self, thread: int, number: int, arguments: list[int]) -> None:
            """While the thread is held. The kernel then carries the call out."""

    class Doubter(Protocol):
        catch_up: Callable[[], object]  # the listener's. It returns once all call-offs until now are told.

        def called_off(self) -> None:
            """By a signal, before anyone saw which call it was."""

        def repeated(self, thread: int) -> None:
            """After each call, whoever watches for it."""

        def all_are_heard(self) -> None:
            """Of the calls that were called off until now."""

else:
    import _signal as signal

_SECCOMP, _GETTID, _TIMER_CREATE, _TIMER_SET, NATIVE, COMPATIBLE = {
    "x86_64": (317, 186, 222, 223, 0xC000003E, 0x40000003),
    "aarch64": (277, 178, 107, 110, 0xC00000B7, 0x40000028),
}[os.uname().machine]
LOAD, AND, IF_EQUAL, IF_ABOVE, IF_AT_LEAST, IF_ANY_BIT = 0x20, 0x54, 0x15, 0x25, 0x35, 0x45
NUMBER, ARCHITECTURE, ARGUMENTS = 0, 4, 16  # offsets to load from
JUMP, _RETURN = 0x05, 0x06
_SET_MODE_FILTER = 1
_SPEC_ALLOW, _NEW_LISTENER = 4, 8
_WAIT_KILLABLE = 32  # once a call has been taken up, no signal repeats it. From Linux 5.19.
_RECEIVE, _SEND = 0xC0502100, 0xC0182101
_CONTINUE = 1
NOTIFICATION = struct.Struct("QIIiIQ6Q")
_TO_ONE_THREAD = 4
SHORTEST_GAP_SECONDS, LONGEST_GAP_SECONDS = 0.05, 2.5  # between a listener's alarms

libc = ctypes.CDLL(None, use_errno=True)


def step(operation: int, operand: int, skip_if: int = 0, skip_unless: int = 0) -> bytes:
    return struct.pack("HBBI", operation, skip_if, skip_unless, operand)


NOTIFY, ALLOW = step(_RETURN, 0x7FC00000), step(_RETURN, 0x7FFF0000)
IGNORE = step(_RETURN, 0x00050000)  # the call does nothing, and succeeds


def refusal(error: int) -> bytes:
    return step(_RETURN, 0x00050000 | error)


class Fixed:
    """Implements `Watcher`, for rules that hand nothing over."""

    def __init__(self, rules: "Rules") -> None:
        self.rules = rules

    def note(self, thread: int, number: int, arguments: "list[int]") -> None:
        pass


def listen(watchers: "list[Watcher]", doubter: "Doubter") -> None:
    """To all that the main thread starts. It has the filter too, so the listener never hangs up."""
    signal.signal(signal.SIGWINCH, lambda *_: None)
    waiters: list[_thread.LockType] = []
    thread = start_vital(_serve, install([each.rules for each in watchers]), watchers, doubter, waiters)

    def catch_up() -> None:
        (told := _thread.allocate_lock()).acquire()
        waiters.append(told)
        seconds = 0.0001
        while not told.acquire(timeout=seconds):
            signal.pthread_kill(thread, signal.SIGWINCH)
            seconds = min(2 * seconds, SHORTEST_GAP_SECONDS)

    doubter.catch_up = catch_up


def start_vital(work: "Callable[..., object]", *arguments: object) -> int:
    """If that thread dies so does the sandbox, or the job would wait for its answers for ever."""

    def run() -> None:
        try:
            work(*arguments)
        finally:
            os._exit(1)

    return _thread.start_new_thread(run, ())


def _serve(
    listener: int, watchers: "list[Watcher]", doubter: "Doubter", waiters: "list[_thread.LockType]"
) -> None:
    """The kernel tells of each call-off, but perhaps late. It numbers calls in turn, so a gap tells at once.

    It interrupts the wait for a call only when it has nothing left to tell, which an alarm thus finds out.
    """
    heard = skipped = last = 0
    buffer, alarm = ctypes.create_string_buffer(NOTIFICATION.size), _Alarm()
    while True:
        known, waiting = max(heard, skipped), len(waiters)
        ctypes.memset(buffer, 0, NOTIFICATION.size)
        is_call = not libc.ioctl(listener, ctypes.c_ulong(_RECEIVE), buffer)
        if is_call:
            notification = parse(buffer.raw)
            skipped += (notification[0] - last - 1) % (1 << 64) if last else 0
            last = notification[0]
        elif _was_interrupted():
            doubter.all_are_heard()
            alarm.set()
            for _ in range(waiting):
                waiters.pop(0).release()
        else:
            heard += 1
        if max(heard, skipped) > known:
            doubter.called_off()
        if is_call:
            show(watchers, notification)
            doubter.repeated(notification[1])
            respond(listener, notification[0])


class _Alarm:
    """Interrupts the thread that makes it, less often as the job grows older."""

    def __init__(self) -> None:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGWINCH])
        self._began, self._timer = time.monotonic(), ctypes.c_int(-1)
        event = struct.pack("Q3i44x", 0, signal.SIGWINCH, _TO_ONE_THREAD, libc.syscall(_GETTID))
        libc.syscall(_TIMER_CREATE, time.CLOCK_MONOTONIC, event, ctypes.byref(self._timer))
        self.set()

    def set(self) -> None:
        gap = min(max((time.monotonic() - self._began) / 8, SHORTEST_GAP_SECONDS), LONGEST_GAP_SECONDS)
        libc.syscall(_TIMER_SET, self._timer, 0, struct.pack("4q", *divmod(int(gap * 1e9), 10**9) * 2), None)


def parse(raw: bytes) -> "Notification":
    call, thread, _, number, architecture, _, *arguments = NOTIFICATION.unpack_from(raw)
    return call, thread, architecture, number, arguments


def show(watchers: "list[Watcher]", notification: "Notification") -> None:
    _, thread, architecture, number, arguments = notification
    for watcher in watchers:
        if number in watcher.rules.get(architecture, ()):
            watcher.note(thread, number, arguments)


def install(all_rules: "list[Rules]", first: bytes = b"") -> int:
    """For this thread and its descendants, which can have only one listener. Returns that.

    The rules judge what the filter `first` allows. Each further filter would cost every call that they judge.
    """
    own = [first[at : at + 8] for at in range(0, len(first), 8)]
    code = b"".join(step(JUMP, len(own) - at) if each == ALLOW else each for at, each in enumerate(own, 1))
    code += step(LOAD, ARCHITECTURE)
    for architecture in (NATIVE, COMPATIBLE):
        cases = b"".join(_case(*case) for rules in all_rules for case in rules.get(architecture, {}).items())
        code += _case(architecture, step(LOAD, NUMBER) + cases + ALLOW)
    steps = ctypes.create_string_buffer(code := code + ALLOW)
    program = struct.pack("HP", len(code) // 8, ctypes.addressof(steps))
    for wait in (_WAIT_KILLABLE, 0):
        listener: int = libc.syscall(_SECCOMP, _SET_MODE_FILTER, _SPEC_ALLOW | _NEW_LISTENER | wait, program)
        if listener >= 0:
            return listener
    raise OSError(ctypes.get_errno(), f"seccomp is refused: {os.strerror(ctypes.get_errno())}")


def respond(listener: int, call: int, result: "int | None" = None) -> None:
    """With no result, the kernel carries the call out."""
    response = struct.pack("QqiI", call, result or 0, 0, _CONTINUE if result is None else 0)
    while libc.ioctl(listener, ctypes.c_ulong(_SEND), response) and _was_interrupted():
        pass  # otherwise it fails only if the thread has gone on


def _was_interrupted() -> bool:
    return isinstance(OSError(ctypes.get_errno(), ""), InterruptedError)


def _case(value: int, rule: bytes) -> bytes:
    return step(IF_EQUAL, value, 0, len(rule) // 8) + rule


def checked(result: int) -> int:
    """Raises the error of a call to `libc` that failed."""
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
