"""An flock or an OFD lock belongs to an open file, and lasts while any descriptor or mapping of that does.

CRIU opens a file afresh for its mappings. So each open file that has both locks and mappings is listed for
engine/edits/mapped_locks.h, which opens it once.
"""

import fcntl
import os
import struct
from collections import Counter

from tidepool.host.runtime.init.seccomp import libc
from tidepool.host.runtime.snapshot.init.job import Descriptor, Job, Mapping, Process, read
from tidepool.host.runtime.snapshot.init.nameless import TOPS
from tidepool.host.runtime.snapshot.init.part import Part, lasting

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    Lock = tuple[int, bool, int, int, int]  # its taker, whether it is an flock, its type, start and length
    View = tuple[Process, Mapping]
    OpenFile = tuple[list[Lock], list[View], list[Descriptor]]

_RANGE, _ROW = struct.Struct("hhqqi4x"), struct.Struct("8q")
_KCMP = 312
_FEW = 64  # CRIU's store of open files holds a few hundred
_NONE = (0, False, fcntl.F_UNLCK, 0, 0)  # so that the next snapshot too can tell an open file without locks


class MappedLocks(Part):
    name = "mapped_locks"

    def __init__(self) -> None:
        self._files: list[OpenFile] = []  # for each inode: the locks that no descriptor has, and all its uses
        self._questions: list[str] = []

    def check(self, job: Job) -> None:
        self._files = []
        locked = []
        for file in job.mapped_files((*TOPS, "/memfd:")):
            if file.way and (felt := _feel(file.way)) is not None:
                its = file.views[0][1]
                name = f"{os.major(its.device):02x}:{os.minor(its.device):02x}:{its.inode}"
                locked.append((name, felt, file.views, file.descriptors))
        listed = _listed({name for name, *_ in locked}) if locked else []
        for name, felt, views, descriptors in locked:
            shown = [lock for same in _by_open_file(descriptors) for lock in _locks_of(same[0])]
            left = [*(Counter(lock for its, lock in listed if its == name) - Counter(shown)).elements()]
            if not any(is_flock for _, is_flock, *_ in shown + left):  # its taker has ended
                left += felt
            if shown or left:
                self._files.append((left, views, descriptors))
                self._ask(job, views, descriptors)

    def _ask(self, job: Job, views: "list[View]", descriptors: "list[Descriptor]") -> None:
        """Which of its process's descriptors each was mapped through. CRIU leaves that one, or none."""
        for process, mapping in views:
            self._questions.append(path := _question(job, process, mapping))
            with open(path, "wb") as file:
                file.writelines(
                    struct.pack("i", each.number) for each in descriptors if each.pid == process.pid
                )

    def save(self, job: Job) -> None:
        files = [each for file in self._files for each in _open_files(job, *file) if each[1]]
        with open(f"{job.image}/mapped-locks", "wb") as table:
            for number, (locks, views, descriptors) in enumerate(files):
                flags = int(descriptors[0].info["flags"], 8) if descriptors else -1
                uses = [(process.pid, mapping.start) for process, mapping in views]
                for use in uses + [(each.pid, ~each.number) for each in descriptors]:
                    table.writelines(
                        _ROW.pack(*use, number, flags, *lock[1:])
                        for lock in locks or [_NONE] * (number < _FEW)
                    )

    def release(self) -> None:
        while self._questions:
            os.unlink(self._questions.pop())


def _question(job: Job, process: Process, mapping: Mapping) -> str:
    return f"{job.scratch}/through-{process.pid}-{mapping.start:x}"


def _feel(path: str) -> "list[Lock] | None":
    """An flock that is in the way, or None if no lock of any kind is. Listing all takes milliseconds."""
    if os.statvfs(path).f_flag & os.ST_RDONLY:  # the host's
        return None
    with open(path, "rb", buffering=0) as file:
        for attempt, kind in ((fcntl.LOCK_SH, fcntl.F_WRLCK), (fcntl.LOCK_EX, fcntl.F_RDLCK)):
            try:
                fcntl.flock(file, attempt | fcntl.LOCK_NB)
            except BlockingIOError:
                return [(0, True, kind, 0, 0)]
        answer = fcntl.fcntl(file, fcntl.F_OFD_GETLK, _RANGE.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
    return None if _RANGE.unpack(answer)[0] == fcntl.F_UNLCK else []


def _parse(lines: "list[str]") -> "list[tuple[str, Lock]]":
    found = []
    for words in map(str.split, lines):
        if words[1] in ("FLOCK", "OFDLCK"):
            _, family, _, access, taker, file, first, last = words
            kind = fcntl.F_WRLCK if access == "WRITE" else fcntl.F_RDLCK
            length = 0 if last == "EOF" else int(last) + 1 - int(first)
            found.append((file, (int(taker), family == "FLOCK", kind, int(first), length)))
    return found


def _listed(files: "set[str]") -> "list[tuple[str, Lock]]":
    """The list is the whole host's, and skips or repeats lines if it changes while it is read."""
    before = None
    for _ in range(20):
        now = sorted(each for each in _parse(read("/proc/locks").splitlines()) if each[0] in files)
        if now == before:
            return now
        before = now
    raise OSError("the host's list of locks kept changing")


def _locks_of(each: Descriptor) -> "list[Lock]":
    lines = read(f"/proc/{each.pid}/fdinfo/{each.number}").splitlines()
    return [lock for _, lock in _parse([line[5:] for line in lines if line.startswith("lock:")])]


def _by_open_file(descriptors: "list[Descriptor]") -> "list[list[Descriptor]]":
    groups: list[list[Descriptor]] = []
    for each in descriptors:
        for group in groups:
            if not libc.syscall(_KCMP, each.pid, group[0].pid, 0, each.number, group[0].number):
                group.append(each)
                break
        else:
            groups.append([each])
    return groups


def _open_files(
    job: Job, left: "list[Lock]", views: "list[View]", descriptors: "list[Descriptor]"
) -> "list[OpenFile]":
    """Of one inode. The kernel does not say which mapping has a lock, but only who took an flock."""
    files: list[OpenFile] = [(_locks_of(same[0]), [], same) for same in _by_open_file(descriptors)]
    by_number = {(each.pid, struct.pack("i", each.number)): file for file in files for each in file[2]}
    by_taker: dict[int, OpenFile] = {}
    for lock in left:
        by_taker.setdefault(lock[0], ([], [], []))[0].append(lock)
    rest: list[View] = []
    for process, mapping in views:
        with open(_question(job, process, mapping), "rb") as answer:
            file = by_number.get((process.pid, answer.read())) or by_taker.get(process.pid)
        (file[1] if file else rest).append((process, mapping))
    files += [file for file in by_taker.values() if file[1]]
    rest = _hand_down(job, files, rest)
    if unclaimed := [lock for locks, its, _ in by_taker.values() if not its for lock in locks]:
        closed = [file for file in files if not file[2]] + [([], rest, [])] * bool(rest)
        kinds = {frozenset(_origin(its) for owner, its in rest if owner is process) for process, _ in rest}
        if len(closed) != 1 or (kinds and not frozenset.intersection(*kinds)):
            raise lasting(
                f"One of several mappings of {views[0][1].path} holds a lock whose descriptor is closed"
            )
        closed[0][0].extend(unclaimed)
        files += closed * bool(rest)
    return files


def _origin(mapping: Mapping) -> int:
    return mapping.start - mapping.offset


def _hand_down(job: Job, files: "list[OpenFile]", views: "list[View]") -> "list[View]":
    """A fork's copy of a mapping has the same open file. Returns the views that are no such copies."""
    parents = {each.pid: int(each.status["PPid"]) for each in job.processes}
    known: dict[int, dict[int, OpenFile]] = {}
    for file in files:
        for process, mapping in file[1]:
            known.setdefault(_origin(mapping), {})[process.pid] = file
    for process, mapping in views:
        if alike := known.get(_origin(mapping)):
            pid = process.pid
            while pid in parents and pid not in alike:
                pid = parents[pid]
            alike.get(pid, alike[min(alike)])[1].append((process, mapping))
    return [view for view in views if _origin(view[1]) not in known]
