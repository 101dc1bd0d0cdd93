"""Tells whether the processes that a command has left can be killed with no work lost.

They must all have left its session and closed their output, so that nobody awaits them. Each must also be a
server, whose clients are gone, or wait for something that cannot come. See journal/all-processes-end.md.
"""

import errno
import os
import signal
import socket
import stat
from collections.abc import Iterator
from contextlib import suppress

from tidepool import linux, process_tree

_GIVEN_PORTS = range(32768, 61000)  # in any new network namespace
_NEVER, _MILLISECONDS, _POINTER = range(3)
# The calls that wait: their numbers on x86_64 and on arm64, the kind of their timeout, and its argument.
_WAITS = (
    ((0, 19, 45, 47, 43, 288), (63, 65, 207, 212, 202, 242), _NEVER, 0),  # read, recv and accept
    ((61, 247, 34, 130, 2, 257), (260, 95, 133, 56), _NEVER, 0),  # for a child, a signal or a FIFO
    ((7,), (), _MILLISECONDS, 2),  # poll
    ((232, 281), (22,), _MILLISECONDS, 3),  # epoll_wait
    ((271, 128), (73, 137), _POINTER, 2),  # ppoll and sigtimedwait
    ((202, 441), (98, 441), _POINTER, 3),  # futex and epoll_pwait2
    ((23, 270), (72,), _POINTER, 4),  # select
)
_TIMEOUTS = {
    number: (kind, place)
    for on_x86, on_arm, kind, place in _WAITS
    for number in (on_x86 if os.uname().machine == "x86_64" else on_arm)
}


def have_detached(pids: list[int], sessions: tuple[int, ...]) -> bool:
    """`sessions` are any that the command has had, as the job sees them."""
    try:
        return all(
            int(status["NSsid"].split()[-1]) not in sessions and all(_is_silent(pid, each) for each in (1, 2))
            for pid, status in _living(pids).items()
        )
    except OSError:
        return False


def can_do_no_more(pids: list[int]) -> bool:
    living = _living(pids)
    servers = set(filter(_listens, living))

    def is_spent(pid: int) -> bool:
        if int(living[pid]["PPid"]) not in living and _writes_no_file(pid, living[pid]["Name"]):
            return True  # it will only print and exit, and nobody would hear
        above = pid
        while above in living and above not in servers:
            above = int(living[above]["PPid"])
        return above in servers or _waits_for_ever(pid, living[pid])

    return all(map(is_spent, living))


def _writes_no_file(pid: int, name: str) -> bool:
    """A script has its own name too, but runs another program."""
    with suppress(OSError):
        program = os.path.basename(os.readlink(f"/proc/{pid}/exe"))
        return name in ("sleep", "tail") and program in (name, "busybox", "coreutils")
    return False


def _living(pids: list[int]) -> dict[int, dict[str, str]]:
    statuses = {
        pid: process_tree.read_fields(f"/proc/{process_tree.living_thread(pid)}/status") for pid in pids
    }
    return {pid: status for pid, status in statuses.items() if status.get("State", "Z")[0] != "Z"}


def _is_silent(pid: int, descriptor: int) -> bool:
    """Whether that descriptor is closed, or is /dev/null."""
    try:
        found = os.stat(f"/proc/{process_tree.living_thread(pid)}/fd/{descriptor}")
    except FileNotFoundError:
        return True
    except PermissionError:  # the process is undumpable, as agents of keys are
        return all(
            os.fstat(each).st_rdev == os.stat(os.devnull).st_rdev
            for each in _borrowed(pid, range(descriptor, descriptor + 1))
        )
    return found.st_rdev == os.stat(os.devnull).st_rdev


def _borrowed(pid: int, numbers: "range | None" = None) -> Iterator[int]:
    """A copy of each of its descriptors in turn."""
    count = int(process_tree.read_fields(f"/proc/{pid}/status").get("FDSize", 0))
    with open(linux.pidfd_open(pid), "rb", buffering=0) as process:
        for number in numbers or range(count):
            try:
                copy = linux.pidfd_getfd(process.fileno(), number)
            except OSError as error:
                if error.errno != errno.EBADF:
                    raise
                continue
            try:
                yield copy
            finally:
                os.close(copy)


def _listens(pid: int) -> bool:
    with suppress(OSError):
        for each in _borrowed(pid):
            if stat.S_ISSOCK(os.fstat(each).st_mode):
                with socket.socket(fileno=os.dup(each)) as copy:
                    if copy.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN) or _serves_datagrams(copy):
                        return True
    return False


def _serves_datagrams(copy: socket.socket) -> bool:
    """At an address of its own choice. One that only sends is given a port by the kernel."""
    if copy.type != socket.SOCK_DGRAM or not (name := copy.getsockname()):
        return False
    if copy.family == socket.AF_UNIX:
        return isinstance(name, str)
    return copy.family in (socket.AF_INET, socket.AF_INET6) and name[1] != 0 and name[1] not in _GIVEN_PORTS


def _waits_for_ever(pid: int, status: dict[str, str]) -> bool:
    """Unless another of them wakes it. Linux does not show an alarm, so a handler for one counts as that."""
    if process_tree.has_signal(status["SigCgt"], signal.SIGALRM) or process_tree.read(f"/proc/{pid}/timers"):
        return False
    try:
        if any("timerfd" in os.readlink(f"/proc/self/fd/{each}") for each in _borrowed(pid)):
            return False
        calls = (f"/proc/{pid}/task/{each}/syscall" for each in process_tree.threads(pid))
        return all(_has_no_timeout(process_tree.read(path).split()) for path in calls)
    except OSError:
        return False


def _has_no_timeout(call: list[str]) -> bool:
    if not (call and call[0].isdigit() and int(call[0]) in _TIMEOUTS):
        return False
    kind, place = _TIMEOUTS[int(call[0])]
    timeout = int(call[1 + place], 16)
    return kind == _NEVER or (bool(timeout & 1 << 31) if kind == _MILLISECONDS else not timeout)
