"""Has the kernel hand chosen system calls to another process, and hold their threads meanwhile."""

import _thread
import ctypes
import os
import struct

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Protocol

    Rules = dict[int, dict[int, bytes]]  # by architecture and call
    Notification = tuple[int, int, int, int, list[int]]  # an id, thread, architecture, call and arguments

    class Watcher(Protocol):
        rules: Rules

        def note(self, thread: int, arguments: list[int]) -> None:
            """While the thread is held. The kernel then carries the call out."""

        def called_off(self) -> None:
            """By a signal, before anyone saw which call it was."""

        def repeated(self, thread: int) -> None:
            """After each call, whoever watches for it."""


_SECCOMP, NATIVE, COMPATIBLE = {
    "x86_64": (317, 0xC000003E, 0x40000003),
    "aarch64": (277, 0xC00000B7, 0x40000028),
}[os.uname().machine]
LOAD, AND, IF_EQUAL, IF_ABOVE, IF_AT_LEAST, IF_ANY_BIT = 0x20, 0x54, 0x15, 0x25, 0x35, 0x45
NUMBER, ARCHITECTURE, ARGUMENTS = 0, 4, 16  # offsets to load from
_RETURN = 0x06
_SET_MODE_FILTER = 1
_SPEC_ALLOW, _NEW_LISTENER = 4, 8
_WAIT_KILLABLE = 32  # once a call has been taken up, no signal repeats it. From Linux 5.19.
_RECEIVE, _SEND = 0xC0502100, 0xC0182101
_CONTINUE = 1
_NOTIFICATION = struct.Struct("QIIiIQ6Q")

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

    def note(self, thread: int, arguments: "list[int]") -> None:
        pass

    def called_off(self) -> None:
        pass

    def repeated(self, thread: int) -> None:
        pass


def listen(watchers: "list[Watcher]") -> None:
    """To all that this thread starts. It has the filter too, so the listener never hangs up."""

    def serve(listener: int) -> None:
        for notification in notifications(listener):
            if notification:
                show(watchers, notification)
                respond(listener, notification[0])
            else:
                for watcher in watchers:
                    watcher.called_off()

    _thread.start_new_thread(serve, (install([watcher.rules for watcher in watchers]),))


def show(watchers: "list[Watcher]", notification: "Notification") -> None:
    _, thread, architecture, number, arguments = notification
    for watcher in watchers:
        if number in watcher.rules.get(architecture, ()):
            watcher.note(thread, arguments)
    for watcher in watchers:
        watcher.repeated(thread)


def install(all_rules: "list[Rules]") -> int:
    """For this thread and its descendants, which can have only one listener. Returns that."""
    code = step(LOAD, ARCHITECTURE)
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


def notifications(listener: int) -> "Iterator[Notification | None]":
    """With None for calls that a signal has called off, before any later call.

    The kernel tells of each once, but perhaps late. It numbers calls in turn, so a gap tells at once.
    """
    heard = skipped = last = 0
    while True:
        known = max(heard, skipped)
        if notification := _receive(listener):
            skipped += (notification[0] - last - 1) % (1 << 64) if last else 0
            last = notification[0]
        else:
            heard += 1
        if max(heard, skipped) > known:
            yield None
        if notification:
            yield notification


def _receive(listener: int) -> "Notification | None":
    """None if a signal has called it off."""
    notification = ctypes.create_string_buffer(_NOTIFICATION.size)
    while libc.ioctl(listener, ctypes.c_ulong(_RECEIVE), notification):
        if not isinstance(OSError(ctypes.get_errno(), ""), InterruptedError):
            return None
    call, thread, _, number, architecture, _, *arguments = _NOTIFICATION.unpack(notification)
    return call, thread, architecture, number, arguments


def respond(listener: int, call: int, result: "int | None" = None) -> None:
    """With no result, the kernel carries the call out."""
    response = struct.pack("QqiI", call, result or 0, 0, _CONTINUE if result is None else 0)
    libc.ioctl(listener, ctypes.c_ulong(_SEND), response)  # it fails only if the thread has gone on


def _case(value: int, rule: bytes) -> bytes:
    return step(IF_EQUAL, value, 0, len(rule) // 8) + rule
