"""A job's processes as procfs shows them: who descends from whom, what joins them, and what they wait for."""

import errno
import fcntl
import os
import select
import signal
import socket
import stat
import struct
import termios
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from tidepool import linux, process_tree
from tidepool.host.runtime.freezer import calls
from tidepool.host.runtime.freezer.calls import Call

_PTY_SLAVES, _PTY_MASTER = range(136, 144), os.makedev(5, 2)
_CONTROL = "/run/tidepool/"
_FOR_EVER = 0xFFFFFFFF  # as the timeout of `poll`


class Channel(NamedTuple):
    """The kernel does not say which sockets are pairs, so all that one process made are one channel."""

    kind: str  # "pipe", "fifo", "pty" or "socket"
    name: object


class End(NamedTuple):
    channel: Channel
    reads: bool
    writes: bool


class Thread(NamedTuple):
    is_asleep: bool
    switches: int  # rises whenever it has run
    call: Call  # that it sleeps in
    id: int


@dataclass
class Process:
    pid: int
    parent: int
    command: list[str]
    ends: dict[int, End] | None  # by descriptor; None if the process hides them
    children: list[int] = field(default_factory=list)

    @property
    def name(self) -> str:
        return name_of(self.command)

    def reading(self) -> dict[int, Channel]:
        return {number: end.channel for number, end in (self.ends or {}).items() if end.reads}

    def writing(self) -> dict[int, Channel]:
        return {number: end.channel for number, end in (self.ends or {}).items() if end.writes}

    def threads(self) -> list[Thread]:
        return threads_of(self.pid)

    def has_variable(self, setting: str) -> bool:
        with suppress(OSError):
            return setting.encode() in Path(f"/proc/{self.pid}/environ").read_bytes().split(b"\0")
        return False

    def unread(self, number: int) -> int:
        """The bytes that wait to be read from that descriptor."""
        with suppress(ProcessLookupError, PermissionError), _borrowed(self.pid, number) as descriptor:
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            poller.poll(0)  # which makes a terminal finish what it is passing on
            with suppress(OSError):  # a listening socket, or the number has been used again
                return int(struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0])
        return 0


class Job(dict[int, Process]):
    """All but process 1, by pid. It is one look at processes that may be running."""

    def __init__(self, pids: list[int]) -> None:
        super().__init__((pid, process) for pid in pids[1:] if (process := _process(pid)))
        for process in self.values():
            if process.parent in self:
                self[process.parent].children.append(process.pid)

    def ancestors(self, pids: Iterable[int]) -> set[int]:
        found = set()
        for pid in pids:
            while (pid := self[pid].parent) in self and pid not in found:
                found.add(pid)
        return found

    def descendants(self, pids: Iterable[int]) -> set[int]:
        found = [child for pid in pids for child in self[pid].children]
        for pid in found:
            found += self[pid].children
        return set(found)


class Traffic(NamedTuple):
    """Through `read` and `write`."""

    read: int = 0
    written: int = 0
    writes: int = 0

    def plus(self, other: "Traffic") -> "Traffic":
        return Traffic(self.read + other.read, self.written + other.written, self.writes + other.writes)


def traffic(pid: int, thread: int = 0) -> Traffic:
    """One thread's, or the whole process's with that of the children that it has collected."""
    with suppress(PermissionError):
        fields = process_tree.read_fields(f"/proc/{pid}/task/{thread}/io" if thread else f"/proc/{pid}/io")
        return Traffic(*(int(fields.get(name, 0)) for name in ("rchar", "wchar", "syscw")))
    return Traffic()


def age_of(pid: int) -> float:
    with suppress(OSError):
        began = int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[19])
        return time.clock_gettime(time.CLOCK_BOOTTIME) - began / os.sysconf("SC_CLK_TCK")
    return 0.0


def collected_by(pid: int) -> int:
    """Rises with each child that it collects, as it is their page faults."""
    with suppress(OSError):
        return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[8])
    return 0


def is_in_background(pid: int) -> bool:
    """A script's shell has all that it starts with `&` ignore these signals."""
    ignored = process_tree.read_fields(f"/proc/{pid}/status").get("SigIgn", "0")
    return all(process_tree.has_signal(ignored, each) for each in (signal.SIGINT, signal.SIGQUIT))


def output_pipes(pid: int) -> list[Channel]:
    pipes = []
    for number in (1, 2):
        with suppress(OSError):
            if stat.S_ISFIFO((file := os.stat(f"/proc/{pid}/fd/{number}")).st_mode):
                pipes += [end.channel] if (end := _end(pid, number, file)) else []
    return pipes


def children_of(pid: int, thread: int) -> set[int]:
    with suppress(OSError):
        return set(map(int, Path(f"/proc/{pid}/task/{thread}/children").read_bytes().split()))
    return set()


def mapped_for_writing(pid: int) -> list[bytes]:
    """The files that it can change without a system call, as the job sees them."""
    lines = Path(f"/proc/{process_tree.living_thread(pid)}/maps").read_bytes().splitlines()
    mappings = (line.split(maxsplit=5) for line in lines)
    return [words[5] for words in mappings if len(words) == 6 and words[1][1::2] == b"ws"]


def let_run(pids: list[int], seconds: float) -> None:
    """Returns once each of their threads that is waiting for a CPU has had one."""

    def time_run(thread: str) -> bytes:
        with suppress(OSError):
            if process_tree.read_fields(f"/proc/{thread}/status").get("State", "")[:1] == "R":
                return Path(f"/proc/{thread}/schedstat").read_bytes().split()[0]
        return b""

    times = {str(each): time_run(str(each)) for pid in pids for each in process_tree.threads(pid)}
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline and (
        times := {each: ran for each, ran in times.items() if ran and ran == time_run(each)}
    ):
        time.sleep(0.0005)


def pid_inside(pid: int) -> str:
    return process_tree.read_fields(f"/proc/{pid}/status").get("NSpid", "0").split()[-1]


def command_of(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/cmdline").read_bytes().decode(errors="replace").split("\0")[:-1]


def name_of(command: list[str]) -> str:
    return os.path.basename(command[0]).lstrip("-")[:40] if command else "a process"


def threads_of(pid: int) -> list[Thread]:
    return [thread_of(pid, status) for status in process_tree.thread_statuses(pid)]


def reads_from(thread: Thread, descriptors: Iterable[int]) -> bool:
    return thread.call.name in calls.READS and thread.call.arguments[0] in descriptors


def read_in_progress(pid: int, file: int) -> Call | None:
    """The call in which a thread of that process waits to read the same file as our descriptor."""
    for thread in threads_of(pid):
        with suppress(OSError):
            link = thread.call.name in calls.READS and f"/proc/{pid}/fd/{thread.call.arguments[0]}"
            if link and os.path.samestat(os.stat(link), os.fstat(file)):
                return thread.call
    return None


def awaits_answer(pid: int, thread: int) -> bool:
    """Whether it waits to read from the host, as only an offer does."""
    call = calls.current(pid, thread)
    if call.name in calls.READS:
        with suppress(OSError):
            target = os.readlink(f"/proc/{pid}/fd/{call.arguments[0]}")
            is_ours = target.startswith("socket:") and _maker_of(pid, call.arguments[0]) == os.getpid()
            return is_ours or target.startswith(_CONTROL)
    return False


def polls(thread: Thread) -> bool:
    return thread.call.name in calls.POLLS


def is_at_work(thread: Thread) -> bool:
    name = thread.call.name
    return not thread.is_asleep or name == "sleep" or (name == "resumed" and not is_passive(thread))


def is_passive(thread: Thread) -> bool:
    """Whether it waits, and for nothing but what others may do."""
    name, arguments = thread.call
    polls_for_ever = name in ("poll", "resumed") and arguments[2] & _FOR_EVER == _FOR_EVER
    return waits_for_others(thread) or polls_for_ever or name == "restarted"


def waits_for_others(thread: Thread) -> bool:
    """Whether only another thread can wake it, and not the time."""
    name, arguments = thread.call
    return thread.is_asleep and (name in calls.READS or (name == "futex" and not arguments[3]))


def waits_for_mutex(thread: Thread) -> bool:
    """A plain wait for the value 2, which C libraries give to one that is wanted. Pools wait otherwise."""
    name, arguments = thread.call
    return name == "futex" and (arguments[1] & 0x7F, arguments[2] & 0xFFFFFFFF) == (0, 2)


def holders_of(files: list[os.stat_result], pids: list[int]) -> set[int]:
    wanted, found = {(file.st_dev, file.st_ino) for file in files}, set()
    for pid in pids[1:]:
        with suppress(OSError):
            if any((status.st_dev, status.st_ino) in wanted for _, status in _open_files(pid)):
                found.add(pid)
    return found


def identities(pids: list[int]) -> set[str]:
    """Of all that they have open, by device and inode."""
    found: set[str] = set()
    for pid in pids[1:]:
        with suppress(OSError):
            found |= {f"{file.st_dev}:{file.st_ino}" for _, file in _open_files(pid)}
    return found


def written_by(pid: int) -> Iterator[str]:
    """The paths of what it has open for writing, as the job sees them."""
    with suppress(OSError):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if link.lstat().st_mode & stat.S_IWUSR:
                    yield os.readlink(link)


def _open_files(pid: int) -> Iterator[tuple[int, os.stat_result]]:
    for name in os.listdir(folder := f"/proc/{process_tree.living_thread(pid)}/fd"):
        with suppress(FileNotFoundError, ProcessLookupError):
            yield int(name), os.stat(f"{folder}/{name}")


def _process(pid: int) -> Process | None:
    status = process_tree.read_fields(f"/proc/{pid}/status")
    if not status or (status["State"][0] in "ZX" and status["Threads"] == "1"):
        return None
    try:
        command = command_of(pid)
        try:
            ends = {number: end for number, file in _open_files(pid) if (end := _end(pid, number, file))}
        except PermissionError:
            return Process(pid, int(status["PPid"]), command, None)
    except (FileNotFoundError, ProcessLookupError):
        return None
    return Process(pid, int(status["PPid"]), command, ends)


def _end(pid: int, number: int, file: os.stat_result) -> End | None:
    link = f"/proc/{pid}/fd/{number}"
    with suppress(FileNotFoundError, ProcessLookupError):
        if stat.S_ISFIFO(file.st_mode):
            mode, kind = os.lstat(link).st_mode, "pipe" if os.readlink(link).startswith("pipe:") else "fifo"
            channel = Channel(kind, (file.st_dev, file.st_ino))
            return End(channel, bool(mode & stat.S_IRUSR), bool(mode & stat.S_IWUSR))
        if stat.S_ISSOCK(file.st_mode):
            maker = _maker_of(pid, number)
            return None if maker == os.getpid() else End(Channel("socket", maker), True, True)
        if stat.S_ISCHR(file.st_mode) and os.major(file.st_rdev) in _PTY_SLAVES:
            return End(Channel("pty", os.minor(file.st_rdev)), False, True)
        if stat.S_ISCHR(file.st_mode) and file.st_rdev == _PTY_MASTER:
            index = process_tree.read_fields(f"/proc/{pid}/fdinfo/{number}").get("tty-index", -1)
            return End(Channel("pty", int(index)), True, False)
    return None


def _maker_of(pid: int, number: int) -> int:
    """0 for a socket that is not a Unix one, or is not connected."""
    with _borrowed(pid, number) as descriptor, suppress(OSError):  # the number has been used again
        end = socket.socket(fileno=descriptor)
        try:
            return end.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)
        finally:
            end.detach()
    return 0


@contextmanager
def _borrowed(pid: int, number: int) -> Iterator[int]:
    """A copy of a process's descriptor. Raises ProcessLookupError if either has gone."""
    handle = linux.pidfd_open(pid)
    try:
        descriptor = linux.pidfd_getfd(handle, number)
    except OSError as error:
        raise (ProcessLookupError if error.errno == errno.EBADF else error) from None
    finally:
        os.close(handle)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def thread_of(pid: int, status: dict[str, str]) -> Thread:
    switches, thread = process_tree.switches(status), int(status["Pid"])
    if status["State"][0] != "S":
        return Thread(status["State"][0] in "ZX", switches, Call(), thread)
    call = calls.current(pid, thread)
    return Thread(bool(call.arguments), switches, call, thread)
