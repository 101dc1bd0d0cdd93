"""An flock or an OFD lock belongs to an open file, and lasts while any descriptor or mapping of that does.

CRIU opens a file afresh for its mappings. So each open file that has both locks and mappings is listed for
engine/edits/mapped_locks.h, which opens it once.
"""

import fcntl
import json
import os
import stat
import struct
from collections import Counter
from functools import cmp_to_key
from itertools import groupby

from tidepool.drivers.sandbox.init.seccomp import libc
from tidepool.drivers.snapshot.init import later_locks
from tidepool.drivers.snapshot.init.borrowing import Borrowed
from tidepool.drivers.snapshot.init.job import Descriptor, Job, MappedFile, Mapping, Process, read, write
from tidepool.drivers.snapshot.init.nameless import TOPS
from tidepool.drivers.snapshot.init.part import Part, lasting, passing
from tidepool.drivers.snapshot.layout import SHARED_FILES

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Any

    from tidepool.drivers.sandbox.init.seccomp import Watcher

    Lock = tuple[int, bool, int, int, int]  # its taker, whether it is an flock, its type, start and length
    View = tuple[Process, Mapping]
    OpenFile = tuple[list[Lock], list[View], list[Descriptor]]

_USE, _ROW = struct.Struct("q"), struct.Struct("8q")
_KCMP = 312
_FEW = 64
_MOST_UNLOCKED = 1000  # mappings that are asked about. Each try adds a millisecond to the pause.
_MOST_BORROWED = 2000  # tries of other processes' descriptors that have no lock
_UNANSWERED = _USE.pack(0)  # as the process could not borrow another's descriptor
_NONE = (0, False, fcntl.F_UNLCK, 0, 0)  # so that the next snapshot too can tell an open file without locks


class MappedLocks(Part):
    name = "mapped_locks"

    def __init__(self) -> None:
        # For each inode: the locks that no descriptor has, all its uses, and whether it is the job's own.
        self._files: list[tuple[OpenFile, bool]] = []
        self._questions: list[str] = []
        self._in_doubt: list[Descriptor] = []  # whose open files may have mappings that were not asked about
        self._unasked: dict[str, list[int]] = {}  # by question, the descriptors that it leaves out
        self._others: dict[str, tuple[list[Descriptor], list[Descriptor]]] = {}  # see `_held_by_others`
        self._later_locks = later_locks.LaterLocks()

    def check(self, job: Job) -> None:
        self._files, self._in_doubt, self._unasked, self._others = [], [], {}, {}
        files = {_name(file.views[0][1]): file for file in job.mapped_files(("/",))}
        own = {name for name, file in files.items() if _is_own(file)}
        data = {name for name, file in files.items() if all("x" not in its.rights for _, its in file.views)}
        listed, shared = _listed(own | data), {}
        for name, file in sorted(files.items(), key=lambda each: len(each[1].views)):
            views, descriptors = file.views, file.descriptors
            locking = _by_open_file([each for each in descriptors if "lock" in each.info])
            shown = [lock for same in locking for lock in _locks_of(same[0])]
            left = [*(Counter(lock for its, lock in listed if its == name) - Counter(shown)).elements()]
            if name in own and file.way and not any(lock[1] for lock in shown + left):  # its taker has ended
                left += _feel(file.way)
            if name in data and name not in own:
                shared[name] = ascii(views[0][1].path), sum(not lock[0] for lock in shown)
            is_locked, has_room = bool(shown or left), len(self._questions) + len(views) <= _MOST_UNLOCKED
            if is_locked or (descriptors and has_room and all(map(_is_plain, descriptors))):
                self._files.append(((left, views, descriptors), name in own))
                tries = len(descriptors) if is_locked else max(3, _FEW // len(views))
                self._ask(job, views, descriptors, bool(left), tries)
            else:
                self._in_doubt += descriptors
            if self._later_locks.is_on:
                self._in_doubt += filter(later_locks.is_marked, descriptors)
        write(f"{job.image}/{SHARED_FILES}", json.dumps(shared))

    def _ask(
        self, job: Job, views: "list[View]", descriptors: "list[Descriptor]", has_closed: bool, tries: int
    ) -> None:
        """Which descriptor or earlier mapping has the same open file. CRIU leaves that one, or none."""
        earlier: dict[int, dict[int, int]] = {}
        others = _held_by_others(views, descriptors)
        has_room = sum(len(others[process.pid]) for process, _ in views) <= _MOST_BORROWED
        # Closing a borrowed descriptor would end the process's POSIX locks.
        lockers = {
            each.pid for each in descriptors if "POSIX" in read(f"/proc/{each.pid}/fdinfo/{each.number}")
        }
        for process, mapping, numbers in _likeliest_first(views, descriptors):
            uses = [~number for number in numbers[:tries]]
            if has_closed and _origin(mapping) not in (starts := earlier.setdefault(process.pid, {})):
                uses += [*starts.values()][:_FEW]
                starts[_origin(mapping)] = mapping.start
            self._questions.append(path := _question(job, process, mapping))
            self._unasked[path], theirs = numbers[tries:], others[process.pid]
            asked = [
                each for each in theirs if process.pid not in lockers and (has_room or "lock" in each.info)
            ]
            self._others[path] = theirs, asked
            uses += map(_anothers, asked)
            with open(path, "wb") as file:
                file.writelines(map(_USE.pack, uses))

    def save(self, job: Job) -> "list[tuple[int, int]]":
        """Its record is the descriptors that are in doubt."""
        files: list[OpenFile] = []
        for file, own in self._files:
            files += (its := [each for each in _open_files(job, *file, own) if each[1]])
            self._doubt_the_untied(job, file[1], file[2], its)
        with open(f"{job.image}/mapped-locks", "wb") as table:
            for number, (locks, views, descriptors) in enumerate(files):
                flags = int(descriptors[0].info["flags"], 8) if descriptors else -1
                uses = [(process.pid, mapping.start) for process, mapping in views]
                for use in uses + [(each.pid, ~each.number) for each in descriptors]:
                    table.writelines(_ROW.pack(*use, number, flags, *lock[1:]) for lock in locks or [_NONE])
        return sorted({(each.pid, each.number) for each in self._in_doubt if _can_be_locked(each)})

    def _doubt_the_untied(
        self, job: Job, views: "list[View]", descriptors: "list[Descriptor]", files: "list[OpenFile]"
    ) -> None:
        """A mapping is not compared with all of many descriptors, nor always with other processes'."""
        tied = {id(mapping) for file in files if file[2] for _, mapping in file[1]}
        if not (untied := [(process, mapping) for process, mapping in views if id(mapping) not in tied]):
            return
        left_out = {(view[0].pid, at) for view in untied for at in self._unasked[_question(job, *view)]}
        for path in (_question(job, *view) for view in untied):
            theirs, asked = self._others[path]
            answered = set() if _answer(path) == _UNANSWERED else set(asked)
            for each in (each for each in theirs if each not in answered):
                if _locks_of(each):
                    raise passing(f"Another process's mapping of {each.target} may hold a lock on it")
                left_out.add((each.pid, each.number))
        mappers = {process.pid for process, _ in views}
        for same in _by_open_file(descriptors):
            is_elsewhere = mappers.isdisjoint(each.pid for each in same)
            if not _locks_of(same[0]) and (
                is_elsewhere or any((each.pid, each.number) in left_out for each in same)
            ):
                self._in_doubt += same

    def watchers(self, record: "Any") -> "list[Watcher]":
        return [self._later_locks] if record else []

    def restore(self, job: Job, record: "Any") -> None:
        for pid, number in record or ():
            later_locks.mark(Descriptor(int(pid), int(number)))
        self._later_locks.is_on = bool(record)

    def release(self) -> None:
        while self._questions:
            os.unlink(self._questions.pop())


def _likeliest_first(
    views: "list[View]", descriptors: "list[Descriptor]"
) -> "Iterator[tuple[Process, Mapping, list[int]]]":
    """Each with a descriptor for each open file of its process. Later mappings tend to lie lower."""
    opened = [{each.pid: each.number for each in same} for same in _by_open_file(descriptors)]
    for process, group in groupby(views, lambda view: view[0]):
        mappings = [mapping for _, mapping in group]
        numbers = sorted((same[process.pid] for same in opened if process.pid in same), reverse=True)
        for at, mapping in enumerate(mappings):
            first = max(0, at * len(numbers) // len(mappings) - 1)
            yield process, mapping, numbers[first : first + 2][::-1] + numbers[first + 2 :] + numbers[:first]


def _held_by_others(views: "list[View]", descriptors: "list[Descriptor]") -> "dict[int, list[Descriptor]]":
    """For each process that maps the file, a descriptor of each open file that it may have had and closed.

    One that no such process holds is left out unless it is locked, as it is cheaper to doubt it.
    """
    mappers = {process.pid for process, _ in views}
    held = [
        (same[0], {each.pid for each in same})
        for same in _by_open_file(descriptors)
        if _can_be_locked(same[0]) and int(same[0].info["flags"], 8) & os.O_ACCMODE != os.O_WRONLY
    ]
    held = [(each, pids) for each, pids in held if pids & mappers or _locks_of(each)]
    return {pid: [each for each, pids in held if pid not in pids] for pid in mappers}


def _anothers(descriptor: Descriptor) -> int:
    return ~(descriptor.pid << 32 | descriptor.number)


def _answer(question: str) -> bytes:
    with open(question, "rb") as answer:
        return answer.read()


def _question(job: Job, process: Process, mapping: Mapping) -> str:
    return f"{job.scratch}/through-{process.pid}-{mapping.start:x}"


def _name(mapping: Mapping) -> str:
    return f"{os.major(mapping.device):02x}:{os.minor(mapping.device):02x}:{mapping.inode}"


def _is_own(file: MappedFile) -> bool:
    is_read_only = file.way and os.statvfs(file.way).f_flag & os.ST_RDONLY
    return file.views[0][1].path.startswith((*TOPS, "/memfd:")) and not is_read_only


def _can_be_locked(each: Descriptor) -> bool:
    return not int(each.info["flags"], 8) & os.O_PATH


def _is_plain(each: Descriptor) -> bool:
    """Whether any host can open it again as it is."""
    if int(each.info["flags"], 8) & (os.O_DIRECT | os.O_PATH) or not stat.S_ISREG(each.status.st_mode):
        return False
    if not each.target.startswith("/memfd:"):
        return True
    with Borrowed(each) as ours:  # see engine/edits/seals.toml
        return not fcntl.fcntl(ours, fcntl.F_GET_SEALS) & fcntl.F_SEAL_WRITE


def _feel(path: str) -> "list[Lock]":
    """An flock that is in the way."""
    with open(path, "rb", buffering=0) as file:
        for attempt, kind in ((fcntl.LOCK_SH, fcntl.F_WRLCK), (fcntl.LOCK_EX, fcntl.F_RDLCK)):
            try:
                fcntl.flock(file, attempt | fcntl.LOCK_NB)
            except BlockingIOError:
                return [(0, True, kind, 0, 0)]
    return []


def _parse(lines: "list[str]") -> "list[tuple[str, Lock]]":
    found = []
    for words in map(str.split, lines):
        if words[1] in ("FLOCK", "OFDLCK"):
            _, family, _, access, taker, file, first, last = words
            kind = fcntl.F_WRLCK if access == "WRITE" else fcntl.F_RDLCK
            length = 0 if last == "EOF" else int(last) + 1 - int(first)
            found.append((file, (int(taker), family == "FLOCK", kind, int(first), length)))
    return found


def _listed(names: "set[str]") -> "list[tuple[str, Lock]]":
    """All on those files, and the job's flocks on any.

    The list is the whole host's, and skips or repeats lines if it changes while it is read.
    """
    before = None
    for _ in range(20):
        now = sorted(
            each for each in _parse(read("/proc/locks").splitlines()) if each[0] in names or each[1][0] > 0
        )
        if now == before:
            return now
        before = now
    raise OSError("the host's list of locks kept changing")


def _locks_of(each: Descriptor) -> "list[Lock]":
    lines = read(f"/proc/{each.pid}/fdinfo/{each.number}").splitlines()
    return [lock for _, lock in _parse([line[5:] for line in lines if line.startswith("lock:")])]


def _by_open_file(descriptors: "list[Descriptor]") -> "list[list[Descriptor]]":
    def compare(one: Descriptor, other: Descriptor) -> int:
        return (0, -1, 1)[libc.syscall(_KCMP, one.pid, other.pid, 0, one.number, other.number)]

    return [[*same] for _, same in groupby(sorted(descriptors, key=cmp_to_key(compare)), cmp_to_key(compare))]


def _open_files(
    job: Job, left: "list[Lock]", views: "list[View]", descriptors: "list[Descriptor]", is_own: bool
) -> "list[OpenFile]":
    """Of one inode. The kernel does not say which mapping has a lock, but only who took an flock."""
    files: list[OpenFile] = [(_locks_of(same[0]), [], same) for same in _by_open_file(descriptors)]
    by_use = {(each.pid, _USE.pack(~each.number)): file for file in files for each in file[2]}
    borrowed = {_USE.pack(_anothers(each)): file for file in files for each in file[2]}
    by_origin: dict[tuple[int, int], OpenFile] = {}
    by_process: dict[int, list[OpenFile]] = {}  # those without a descriptor
    for process, mapping in views:
        answer, origin = _answer(_question(job, process, mapping)), (process.pid, _origin(mapping))
        file = by_use.get((process.pid, answer)) or borrowed.get(answer) or by_origin.get(origin)
        if not file:
            file = [], [], []
            by_process.setdefault(process.pid, []).append(file)
        if not file[2]:
            by_origin[process.pid, _origin(mapping)] = file
        by_use[process.pid, _USE.pack(mapping.start)] = file
        file[1].append((process, mapping))
    unclaimed = [lock for lock in left if lock[0] not in by_process]
    rest: list[View] = []
    for pid, closed in by_process.items():
        if not (taken := [lock for lock in left if lock[0] == pid]):
            rest += [view for file in closed for view in file[1]]
            continue
        if len(taken) != len(closed):
            raise _cannot_tell(views)
        for lock, file in zip(taken, closed):  # noqa: B905
            file[0].append(lock)  # several are all shared, and so alike
        files += closed
    # A fork's copy has the same open file. But relatives also tend to put their own mappings at one address.
    locked = {_origin(mapping) for file in files if not file[2] for _, mapping in file[1]}
    if any(_origin(mapping) in locked for _, mapping in rest):
        raise _cannot_tell(views)
    if not is_own and unclaimed and not any(lock[1] for lock in unclaimed):
        # An OFD lock here may be another job's. But none can ask to write, so a reader's hinders no job.
        files += [([], rest, [])] * bool(rest)
        for file in (file for file in files if not file[2]):
            file[0].extend({lock for lock in unclaimed if lock[2] == fcntl.F_RDLCK})
    elif unclaimed:
        closed = [file for file in files if not file[2]] + [([], rest, [])] * bool(rest)
        has_several = any(len(its) > 1 for its in by_process.values())
        if has_several or len(closed) != 1 or len({process.pid for process, _ in rest}) > 1:
            raise _cannot_tell(views)
        closed[0][0].extend(unclaimed)
        files += closed * bool(rest)
    return files


def _cannot_tell(views: "list[View]") -> Exception:
    return lasting(f"One of several mappings of {views[0][1].path} holds a lock whose descriptor is closed")


def _origin(mapping: Mapping) -> int:
    return mapping.start - mapping.offset
