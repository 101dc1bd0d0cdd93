"""Describes a frozen job, at its dump and again before it resumes. A restore that differs is refused.

A fact leaves out what the next host may rightly change. See journal/comparing-restored-jobs.md.
"""

import _socket
import fcntl
import os
import stat

from tidepool.drivers.snapshot.identity.layout import CODE, CODE_SIZE, LOW_CODE
from tidepool.drivers.snapshot.init.borrowing import Borrowed, unread
from tidepool.drivers.snapshot.init.job import Descriptor, Fields, Job, Process, read
from tidepool.drivers.snapshot.init.nameless import DELETED, TOPS
from tidepool.drivers.snapshot.init.part import Decline, Part
from tidepool.drivers.snapshot.init.terminals import is_terminal
from tidepool.drivers.snapshot.layout import REHEARSAL

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator

    Facts = Iterator[tuple[str, object, object]]  # each one's kind, subject and value
    Described = dict[str, dict[str, dict[str, str]]]  # by kind, pid and subject

# Stored snapshots name the kinds, so one whose meaning changes needs a new name.
_UNREHEARSED = {"pipe", "watches", "eventfd-count"}  # see engine/edits/rehearsals.toml
_OF_THE_HOST = {"limit", "mapping", "time"}  # which follow its hard limits, its vDSO and its file system
_RAISED = "limit", "address space"  # see engine/shim/limits.c
_FLAGS = os.O_ACCMODE | os.O_APPEND | os.O_NONBLOCK | os.O_SYNC | os.O_ASYNC | os.O_CLOEXEC | os.O_PATH
_ALWAYS = 0x18  # epoll's hang-ups and errors, which a spent entry gets back if its file cannot be made ready
_TCGETS, _TIOCGWINSZ, _GET_PIPE_SIZE = 0x5401, 0x5413, 1032
_OPTIONS = (_socket.SO_REUSEADDR, _socket.SO_REUSEPORT, _socket.SO_KEEPALIVE, _socket.SO_OOBINLINE)


class Description(Part):
    name, saves_early = "description", True

    def __init__(self, output: "list[int]") -> None:
        self._output = output
        self._described: Described = {}

    def check(self, job: Job) -> None:
        self._described = _fleeting(job, self._output)

    def save(self, job: Job) -> "Described":
        return _add(self._described, job, _steady)

    def release(self) -> None:
        self._described = {}

    def restore(self, job: Job, record: "Described | None") -> None:
        if not record:
            return
        afresh = Job(job.image, job.scratch, job.engine)  # other parts have changed it
        now = _add(_fleeting(afresh, self._output), afresh, _steady)
        skipped = _UNREHEARSED if os.path.exists(f"{job.image}/{REHEARSAL}") else _OF_THE_HOST
        names = {str(each.pid): each.name for each in job.everyone}
        found = []
        for kind in sorted(record.keys() - skipped):
            for pid in sorted({*record[kind], *now.get(kind, ())}):
                old, new = record[kind].get(pid, {}), now.get(kind, {}).get(pid, {})
                found += [
                    f"{kind} {subject} of {names.get(pid, pid)} would change"
                    f" from {old.get(subject, 'nothing')} to {new.get(subject, 'nothing')}"
                    for subject in (old if kind == "path" else old | new)
                    if old.get(subject) != new.get(subject) and (kind, subject) != _RAISED
                ]
        if found:
            raise Decline("; ".join(found[:2])[:600])


def _add(described: "Described", job: Job, facts_of: "Callable[[Process], Facts]") -> "Described":
    for process in job.everyone[1:]:
        pid = str(process.pid)
        for kind, subject, value in facts_of(process):
            described.setdefault(kind, {}).setdefault(pid, {})[str(subject)] = ascii(value)
    return described


def _fleeting(job: Job, output: "list[int]") -> "Described":
    """What CRIU disturbs while it dumps. The other guards have read the mappings by then."""

    def facts_of(process: Process) -> "Facts":
        pid, status = process.pid, process.status
        if status["State"][0] == "Z":
            return
        for thread in process.threads:
            its = status if thread == pid else Fields(f"/proc/{pid}/task/{thread}/status")
            yield "thread", thread, its["Name"]
            yield "signal mask", thread, its["SigBlk"]
        for each in sorted(process.descriptors, key=lambda each: each.number):
            yield from _of_descriptor(each, firsts)

    firsts = {(its.st_dev, its.st_ino): f"output {at}" for at, its in enumerate(map(os.fstat, output))}
    return _add({}, job, facts_of)


def _steady(process: Process) -> "Facts":
    pid, status, numbers = process.pid, process.status, process.numbers
    yield "family", pid, [status[name] for name in ("PPid", "NSpgid", "NSsid")]
    if status["State"][0] == "Z":
        yield "exit status", pid, int(numbers[52])
        return
    yield "terminal", pid, numbers[7:9]
    yield "layout", pid, numbers[26:29] + numbers[45:52]
    yield "setting", "umask", status["Umask"]
    for name in ("personality", "coredump_filter"):
        yield "setting", name, read(f"/proc/{pid}/{name}").strip()
    yield from _of_name("cwd", process.folder)
    for line in process.limits.splitlines()[1:]:
        if "resident" not in line:  # which is ours
            yield "limit", line[4:26].strip(), line[26:].split()[:2]
    for timer in read(f"/proc/{pid}/timers").replace("ClockID", "").split("ID: ")[1:]:
        yield "timer", timer.split()[0], timer.split()[2]
    yield "signal handling", pid, (status["SigIgn"], status["SigCgt"])
    yield from _of_mappings(process)


def _of_name(subject: object, path: str) -> "Facts":
    """The host's files may move, and a deleted name may give way to another that the file has."""
    if f"{path}/".startswith(TOPS) and not path.endswith(DELETED):
        yield "path", subject, path


def _of_mappings(process: Process) -> "Facts":
    """Neighbours that are alike count as one, since the kernel may join them."""
    runs: list[tuple[int, int, object]] = []
    for each in process.mappings:
        if not (each.path.startswith("[v") or each.start & ~CODE_SIZE in (CODE, LOW_CODE)):
            what = each.rights + f" from {each.start - each.offset:x}" * each.path.startswith(TOPS)
            start = runs.pop()[0] if runs and runs[-1][1:] == (each.start, what) else each.start
            runs.append((start, each.end, what))
    for start, end, value in runs:
        yield "mapping", f"{start:x}", (end - start, value)


def _of_descriptor(each: Descriptor, firsts: "dict[tuple[int, int], str]") -> "Facts":
    """`firsts` names each file by the first descriptor that has it."""
    number, status, name = each.number, each.status, f"{each.pid}/{each.number}"
    is_anonymous, kind = each.target.startswith("anon_inode:"), stat.S_IFMT(status.st_mode)
    flags = int(each.info["flags"], 8) & _FLAGS & ~(os.O_ACCMODE * is_anonymous)
    yield "descriptor", number, oct(flags)
    if is_anonymous:
        yield from _of_anonymous(each)
    elif is_terminal(each) and not flags & os.O_PATH:
        with Borrowed(each) as ours:
            settings = [fcntl.ioctl(ours, at, bytes(36)).hex() for at in (_TCGETS, _TIOCGWINSZ)]
        yield "terminal settings", number, settings
    elif _is_own(each):
        first = firsts.setdefault((status.st_dev, status.st_ino), name)
        yield "file", number, (stat.filemode(status.st_mode)[0], first)
        yield from _of_name(number, each.target)
        if kind == stat.S_IFREG:
            yield "position and size", number, (int(each.info["pos"]), status.st_size)
            yield "mode", number, stat.filemode(status.st_mode)
            yield "time", number, status.st_mtime_ns
            if "lock" in each.info:
                yield "locks", number, sorted(words[2:5] + words[7:] for words in _lines(each, "lock:"))
        elif first == name and not flags & os.O_PATH and kind != stat.S_IFDIR:
            yield from _of_pipe(each) if kind == stat.S_IFIFO else _of_socket(each)


def _is_own(each: Descriptor) -> bool:
    if each.target.startswith(TOPS):
        return not os.statvfs(each.path).f_flag & os.ST_RDONLY
    return each.target.startswith(("/memfd:", "pipe:", "socket:"))


def _lines(each: Descriptor, first_word: str) -> "list[list[str]]":
    lines = read(f"/proc/{each.pid}/fdinfo/{each.number}").splitlines()
    return [line.split() for line in lines if line.startswith(first_word)]


def _of_anonymous(each: Descriptor) -> "Facts":
    for key in ("eventfd-count", "sigmask", "clockid", "it_interval", "Pid"):
        if key in each.info:
            yield key, each.number, each.info[key]
    if each.target.endswith("inotify"):
        yield "watches", each.number, sorted(words[1] for words in _lines(each, "inotify"))
    if "tfd" in each.info:
        entries = ((words[1], int(words[3], 16) | _ALWAYS, words[5]) for words in _lines(each, "tfd:"))
        yield "epoll", each.number, sorted(entries)


def _of_pipe(each: Descriptor) -> "Facts":
    with Borrowed(each) as ours:
        yield "pipe", each.number, (fcntl.fcntl(ours, _GET_PIPE_SIZE), unread(ours))


def _of_socket(each: Descriptor) -> "Facts":
    socket = _socket.socket(fileno=Borrowed(each).number)
    try:
        if socket.family != _socket.AF_NETLINK:  # whose two types are alike
            listens = socket.getsockopt(_socket.SOL_SOCKET, _socket.SO_ACCEPTCONN)
            yield "socket", each.number, (socket.family, socket.type, listens)
            yield "options", each.number, [socket.getsockopt(_socket.SOL_SOCKET, at) for at in _OPTIONS]
            if listens or socket.type == _socket.SOCK_DGRAM:  # an accepted Unix socket loses its name
                yield "address", each.number, socket.getsockname()
    finally:
        socket.close()
