"""Tells whether the processes that a command has left can be killed with no work lost.

They must all have left its session and closed their output, so that nobody awaits them. Each must also wait
for something that cannot come, or be a program that is known to do no work. See journal/all-processes-end.md.
"""

import errno
import os
import socket
import stat
from collections.abc import Callable, Iterator
from contextlib import suppress

from tidepool import linux, process_tree

# These wake by timers, but do nothing except for a client, and nothing but print and exit.
_SERVERS = ("gpg-agent", "dirmngr", "keyboxd", "scdaemon", "ssh-agent", "dbus-daemon", "Xvfb")
_IDLERS = ("sleep", "tail")
# Likewise, but a client may be waiting for their work. By program, a word of its arguments or environment.
_BUILD_SERVERS = {
    "java": ("cmdline", "org.gradle.launcher.daemon.bootstrap.GradleDaemon"),
    "sccache": ("environ", "SCCACHE_START_SERVER=1"),
}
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


def can_do_no_more(pids: list[int], may_have_alarm: Callable[[int], bool]) -> bool:
    """All must wait at once, since one that runs or exits can wake another."""
    clients = {pid: status for pid, status in _living(pids).items() if not _runs(pid, status, _SERVERS)}
    if all(_runs(pid, status, _IDLERS) or _serves_builds(pid, status) for pid, status in clients.items()):
        return True
    if len(clients) > 1 and any(map(hides_its_calls, clients)):
        return False  # another could wake it as it is let go, and its next call would not be seen
    before = list(map(process_tree.all_switches, clients))
    if not all(map(_waits_for_ever, clients)) or any(map(may_have_alarm, clients)):
        return False
    return before == list(map(process_tree.all_switches, clients))


def _runs(pid: int, status: dict[str, str], programs: tuple[str, ...]) -> bool:
    """A script has its own name too, but runs another program."""
    with suppress(OSError):
        program = os.path.basename(os.readlink(f"/proc/{pid}/exe")).partition(" (deleted)")[0]
        return status["Name"] in programs and program in (status["Name"], "busybox", "coreutils")
    return False


def _serves_builds(pid: int, status: dict[str, str]) -> bool:
    if not _runs(pid, status, tuple(_BUILD_SERVERS)):
        return False
    file, word = _BUILD_SERVERS[status["Name"]]
    return word in process_tree.read(f"/proc/{pid}/{file}").split("\0")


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


def _has_timer(descriptor: int) -> bool:
    if stat.S_ISSOCK(os.fstat(descriptor).st_mode):
        with socket.socket(fileno=os.dup(descriptor)) as copy:
            return any(copy.getsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, 16))
    return "timerfd" in os.readlink(f"/proc/self/fd/{descriptor}")


def _waits_for_ever(pid: int) -> bool:
    """Unless another of them wakes it, or an alarm. Hidden calls are for whoever asks about alarms."""
    if process_tree.read(f"/proc/{pid}/timers"):
        return False
    try:
        if any(map(_has_timer, _borrowed(pid))):
            return False
        if hides_its_calls(pid):
            return [each["State"][0] for each in process_tree.thread_statuses(pid)] == ["S"]
        calls = (f"/proc/{pid}/task/{each}/syscall" for each in process_tree.threads(pid))
        return all(has_no_timeout(process_tree.read(path).split()) for path in calls)
    except OSError:
        return False


def hides_its_calls(pid: int) -> bool:
    """An undumpable process does, from all but root and its tracer."""
    try:
        process_tree.read(f"/proc/{pid}/syscall")
    except PermissionError:
        return True
    return False


def has_no_timeout(call: list[str]) -> bool:
    """Given the call as /proc shows it."""
    if not (call and call[0].isdigit() and int(call[0]) in _TIMEOUTS):
        return False
    kind, place = _TIMEOUTS[int(call[0])]
    timeout = int(call[1 + place], 16)
    return kind == _NEVER or (bool(timeout & 1 << 31) if kind == _MILLISECONDS else not timeout)
