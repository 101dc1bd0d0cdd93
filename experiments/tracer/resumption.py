"""Carries on a system call that was cut short though no handler is to run.

The kernel discards an ignored signal, such as most SIGCHLDs, unless its target is traced. A traced thread
wakes, and its blocked `write` returns early, which many programs would not notice. So does a frozen one's.
"""

import errno
import os
import signal
import struct

from experiments.tracer.returning import Returning
from experiments.tracer.signals import SI_TKILL, SIGINFO
from experiments.tracer.thread import CAUGHT, EXIT_SIGNAL, INTERRUPT, PARENT, THREADS, Thread

_FOR_ONE_BUFFER = {"writev": "write", "pwritev2": "write", "sendmsg": "sendto", "recvmsg": "recvfrom"}
_SENDFILES = ("sendfile", "sendfile64")
_TRANSFERS = {"read", "getrandom", *_SENDFILES, *_FOR_ONE_BUFFER, *_FOR_ONE_BUFFER.values()}
_NO_OFFSET = 2**64 - 1
_MSG_PEEK, _MSG_WAITALL = 0x2, 0x100
_ENDLESS_DEVICES = ("/dev/zero", "/dev/random", "/dev/urandom")
_STREAMS = (b"UNIX-STREAM\0", b"TCP\0", b"TCPv6\0")
_IGNORED_BY_DEFAULT = (signal.SIGCHLD, signal.SIGCONT, signal.SIGURG, signal.SIGWINCH)
_CHILDS_ENDS = (os.CLD_EXITED, os.CLD_KILLED, os.CLD_DUMPED)
_WATCHED_STOPS = 128  # two for each call, so a signal costs a busy thread a few milliseconds
_INTERRUPTIONS = (-errno.EINTR, -512)  # the second is the kernel's own ERESTARTSYS
# Waits that the kernel does not restart, each with the argument that is its timeout.
_WAITS = {
    "semop": None,
    "sigtimedwait": 2,
    "semtimedop": 3,
    "epoll_wait": 3,
    "epoll_pwait": 3,
    "epoll_pwait2": 3,
}


class _Wait:
    def __init__(self, call: Returning) -> None:
        self._call, self._result = call, call.result

    def go_on(self, result: int) -> bool:
        """Takes the result of the last attempt, and says whether it has set up another."""
        self._result = result
        if result == -errno.EINTR:
            self._call.turn_into(self._call.name)
        return result == -errno.EINTR

    def end(self) -> None:
        self._call.end_with(self._result)


class _Transfer:
    """Its rest is made as a plain call for each buffer."""

    def __init__(self, call: Returning, buffers: list[tuple[int, int]], flags: int = 0) -> None:
        self._call, self._buffers, self._flags = call, buffers, flags
        self._done = 0

    def go_on(self, result: int) -> bool:
        if result <= 0 and result not in _INTERRUPTIONS:
            return False
        done = self._done = self._done + max(result, 0)
        for address, length in self._buffers:
            if done < length:
                self._call_for(address + done, length - done)
                return True
            done -= length
        return False

    def end(self) -> None:
        self._call.end_with(self._done)

    def _call_for(self, address: int, length: int) -> None:
        call, name = self._call, _FOR_ONE_BUFFER.get(self._call.name, self._call.name)
        if name in _SENDFILES:  # which keeps its own place in the file
            call.turn_into(name, *call.arguments[:3], length)
        elif name == "getrandom":
            call.turn_into(name, address, length)
        else:
            call.turn_into(name, call.arguments[0], address, length, self._flags, 0, 0)


class Resumptions:
    def __init__(self) -> None:
        self._calls: dict[int, _Wait | _Transfer] = {}
        self._watched: dict[int, int] = {}  # threads, each with the stops at its calls that are left

    def __contains__(self, thread: int) -> bool:
        """Whether a call of its is being carried on."""
        return thread in self._calls

    def watches(self, thread: Thread) -> bool:
        """Whether it must stop at its next call. Ask once for each stop."""
        if (left := self._watched.pop(thread.id, 0)) > 1:
            self._watched[thread.id] = left - 1
        return left > 0 or thread.id in self

    def forget(self, thread: Thread) -> None:
        self._calls.pop(thread.id, None)
        self._watched.pop(thread.id, None)

    def stopped(self, thread: Thread) -> None:
        if thread.id not in self:
            self._take_up(thread)

    def signalled(self, thread: Thread, number: int) -> None:
        """If a call is still to go on after this, no signal but SIGSTOP may be passed to the thread."""
        self.stopped(thread)
        if thread.id in self and number != signal.SIGSTOP and not _is_ignored(thread, number):
            self._calls.pop(thread.id).end()  # a handler finds it ended, as it would anywhere
        elif _may_be_taken_unseen(thread, number) and _is_ignored(thread, number):
            self._watch_all(thread)

    def returned(self, thread: Thread, result: int) -> None:
        """From a call. This stop takes the place of any interruption that was to come."""
        if thread.id not in self:
            if result > 0 or result == -errno.EINTR:
                self._take_up(thread)
        elif not self._calls[thread.id].go_on(result):
            self._calls.pop(thread.id).end()

    def expect_sigchld(self, dead: Thread) -> None:
        """It may wake one of the parent's threads and be taken by another, so all are made to stop."""
        if dead.stat(EXIT_SIGNAL) == signal.SIGCHLD:
            parent = Thread(dead.stat(PARENT))
            if parent.stat(THREADS) > 1 and not parent.stat(CAUGHT) >> signal.SIGCHLD - 1 & 1:
                for thread in parent.siblings():
                    thread.ask(INTERRUPT)

    def _watch_all(self, stopped: Thread) -> None:
        """The next such signal may wake one thread and be taken by another. Only a watched one would stop."""
        for thread in stopped.siblings():
            if thread.id not in self._watched and thread.id != stopped.id:
                thread.ask(INTERRUPT)
            self._watched[thread.id] = _WATCHED_STOPS

    def _take_up(self, thread: Thread) -> None:
        call = Returning(thread)
        rest: _Wait | _Transfer | None = None
        if call.result == -errno.EINTR and call.name in _WAITS and _has_no_timeout(call):
            rest = _Wait(call)
        elif call.result > 0 and call.name in _TRANSFERS:
            rest = _transfer_of(call)
        if rest and rest.go_on(call.result):
            self._calls[thread.id] = rest


def _may_be_taken_unseen(thread: Thread, number: int) -> bool:
    """Not one that is for a single thread, finds them all stopped, or is a child's end, which is expected."""
    if number in (signal.SIGPIPE, signal.SIGSTOP, signal.SIGCONT) or not thread.has_siblings():
        return False
    code = struct.unpack(SIGINFO, thread.arriving_signal())[1]
    return code != SI_TKILL and not (number == signal.SIGCHLD and code in _CHILDS_ENDS)


def _is_ignored(thread: Thread, number: int) -> bool:
    caught, ignored = (
        int(thread.field("status", mask), 16) >> number - 1 & 1 for mask in ("SigCgt", "SigIgn")
    )
    return bool(ignored or (number in _IGNORED_BY_DEFAULT and not caught))


def _has_no_timeout(wait: Returning) -> bool:
    """Only the program knows how much of one is left, and event loops work that out after EINTR."""
    timeout = 0 if (index := _WAITS[wait.name]) is None else wait.arguments[index]
    return bool(timeout >> 31 & 1) if wait.name in ("epoll_wait", "epoll_pwait") else not timeout


def _transfer_of(call: Returning) -> _Transfer | None:
    """None for a call that may return less than it was asked for even if nothing disturbs it."""
    if call.name == "getrandom":
        return _Transfer(call, [(call.arguments[0], call.arguments[1])])
    descriptor, address, count, flags = call.arguments[:4]
    path = f"/proc/{call.thread.id}/fd/{descriptor & 0xFFFFFFFF}"
    if call.name in _SENDFILES:
        return None if os.readlink(path).startswith("pipe:") else _Transfer(call, [(0, call.arguments[3])])
    if call.name == "pwritev2" and (call.arguments[3] != _NO_OFFSET or call.arguments[5]):
        return None
    if call.name == "recvmsg" and call.words(address, 5)[4]:
        return None  # it asks for control messages, which a plain call would drop
    if call.name in ("sendmsg", "recvmsg"):
        flags, (address, count) = count, call.words(address, 4)[2:]
    if call.name == "read" and os.readlink(path) not in _ENDLESS_DEVICES:
        return None
    if call.name.startswith("recv") and not (
        flags & (_MSG_WAITALL | _MSG_PEEK) == _MSG_WAITALL
        and os.getxattr(path, "system.sockprotoname") in _STREAMS
    ):
        return None
    words = call.words(address, 2 * count) if call.name in _FOR_ONE_BUFFER else [address, count]
    return _Transfer(call, list(zip(words[::2], words[1::2], strict=True)), flags)
