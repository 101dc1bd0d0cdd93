"""Processes that outlive the job's command are part of the job for as long as any of them works.

They are killed and named once all have idled for a whole grace period. To kill one at work fails the job.
"""

import fcntl
import os
import re
import stat
import sys
import termios
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass

from tidepool import process_tree
from tidepool.host.runtime.init.procfs import is_alive
from tidepool.host.runtime.init.scripts import never_ends
from tidepool.model.job_paths import SCRATCH, WORK

GRACE_SECONDS = 30.0
FILTER_SECONDS = 600.0
POLLING_SECONDS = 600.0  # for those that only look around, or keep a log in a loop without an end
TRICKLE_SECONDS = 3600.0  # for others that hardly compute
COPYING_BYTES_A_SECOND = 1 << 20
IDLE_SHARE = 0.05  # of a core: more than a monitor takes, with the programs that it starts
OWN_IDLE_SHARE = 0.005  # and more than a thread takes that only wakes
LONGEST_GAP_SECONDS = 0.1
LONGEST_STEP_SECONDS = 1.0  # beyond that we were paused, and perhaps the job too
MOST_NAMED = 5
TICK_SECONDS = 0.01  # a file's time may lag by that
LEAST_READ_BYTES = 256  # between two looks: more than a script takes from `$(date)`
_MONITORS = {"dstat", "free", "iostat", "mpstat", "nvidia-smi", "pidstat", "sar", "top", "vmstat", "watch"}
_MAPPED_RESULT = re.compile(rf" rw.s .* {WORK}/")


@dataclass(frozen=True)
class Leftovers:
    note: str = ""  # which names them
    is_output_cut: bool = False  # so the job cannot count as finished

    @staticmethod
    def after_grace(
        pids: Callable[[], list[int]],
        stopped: threading.Event,
        has_failed: bool,
        has_output_since: Callable[[float], bool],
        is_held: Callable[[], bool],
        on_work: Callable[[], object] = int,
        holds: Callable[[], int] = int,
        inputs: "Inputs | None" = None,
        listing: Callable[[], int] = int,
    ) -> "Leftovers":
        """Blocks. No time counts while the host holds them up, and no work once the command has failed.

        Writes count only if `has_output_since` that time of day, as a watchdog writes to its own pipes.
        `holds` rises with each snapshot, which wakes them.
        """
        activity, gap, looked_at = _Activity(), 0.001, time.monotonic()
        waited = stirred_at = worked_at = computed_at = 0.0
        seen_holds, settled_at = holds(), 0.0
        has_written, searched_at, since = False, 0.0, time.time()
        has_run, listed_at, listed = False, 0.0, listing()
        monitors: set[int] = set()
        while left := pids() or pids():  # one pass can miss an orphan on its way to a new parent
            before, looked_at = looked_at, time.monotonic()
            if not is_held():
                waited += min(looked_at - before, LONGEST_STEP_SECONDS)
                if not has_failed and activity.has_computed(left, waited):
                    computed_at = waited
                writes, has_woken, has_advanced = activity.stirrings(left, waited)
                has_written, has_output = has_written or writes, False
                if has_written and waited - max(searched_at, worked_at) >= GRACE_SECONDS / 5:
                    earlier, since, searched_at = since, time.time() - TICK_SECONDS, waited
                    has_written, has_output = False, not has_failed and has_output_since(earlier)
                if seen_holds != (seen_holds := holds()) or is_held():
                    settled_at = waited + 2 * gap
                counts = waited > settled_at and not has_failed
                has_run |= activity.has_run(left) and counts
                if has_run and counts and waited - max(listed_at, worked_at) >= GRACE_SECONDS / 5:
                    has_output |= listed != (listed := listing())  # to move or delete a file writes no byte
                    has_run, listed_at = False, waited
                if has_output or (has_woken and counts):
                    stirred_at = waited
                if (
                    computed_at == waited
                    or (has_advanced and counts)
                    or (has_output and _may_finish(left, monitors))
                ):
                    stirred_at = worked_at = waited
                    on_work()
            idle = waited - (worked_at if waited - worked_at >= POLLING_SECONDS else stirred_at)
            if idle >= GRACE_SECONDS and (idle >= FILTER_SECONDS or not any(map(_may_be_filter, left))):
                filters = [pid for pid in left if not (inputs and inputs.is_inherited(pid, left))]
                is_cut = any(_may_be_filter(pid) and _has_unread_input(pid) for pid in filters)
                return Leftovers(_note(left, f"idle{' with unread input' * is_cut} for {idle:.0f} s"), is_cut)
            if worked_at - computed_at >= TRICKLE_SECONDS or stopped.is_set():
                return Leftovers(_note(left, f"still at work {waited:.0f} s"), is_output_cut=True)
            stopped.wait(gap := min(1.5 * gap, LONGEST_GAP_SECONDS, GRACE_SECONDS / 30))
        return Leftovers()


class Inputs:
    """Remembers for which process each pipe was the stdin first, from looks while the command runs."""

    def __init__(self) -> None:
        self._readers: dict[str, int] = {}
        self.by_holder: dict[int, int] = {}  # the same, as a restore keeps pids and renames pipes

    def look(self, pids: list[int]) -> None:
        """Parents come first. It blocks."""
        pipes = {_own_pid(pid): pipe for pid in reversed(pids) if "pipe:" in (pipe := _stdin(pid))}
        restored = {} if self._readers else self.by_holder
        readers = {pipe: self._readers.get(pipe, restored.get(pid, pid)) for pid, pipe in pipes.items()}
        self._readers, self.by_holder = readers, {pid: readers[pipe] for pid, pipe in pipes.items()}

    def is_inherited(self, pid: int, left: list[int]) -> bool:
        """Then the input was meant for another, which has ended without wanting the rest."""
        own = _own_pid(pid)
        first = self._readers.get(_stdin(pid), own) if self._readers else self.by_holder.get(own, own)
        return first not in map(_own_pid, left)


def _own_pid(pid: int) -> int:
    """As the job sees it."""
    return int(process_tree.read_fields(f"/proc/{pid}/status").get("NSpid", "0").split()[-1])


def _stdin(pid: int) -> str:
    with suppress(OSError):
        return os.readlink(f"/proc/{pid}/fd/0")
    return ""


def _may_finish(pids: list[int], known: set[int]) -> bool:
    """False if each is a monitor, belongs to one or is fed by one, or has done nothing."""
    known.intersection_update(pids)
    monitors: set[int] = set()
    fed = set()
    for pid in pids:
        name = process_tree.read(f"/proc/{pid}/comm").strip()
        if pid in known or name in _MONITORS or _stdin(pid) in fed or never_ends(str(pid)):
            known.add(pid)
            monitors.update(process_tree.tree(pid))
            with suppress(OSError):
                fed |= {out} if (out := os.readlink(f"/proc/{pid}/fd/1")).startswith("pipe:") else set()
    others = (pid for pid in pids if pid not in monitors and is_alive(str(pid)))
    return not monitors or any(_has_worked(pid) or _may_stop(pid, monitors) for pid in others)


def _may_stop(pid: int, monitors: set[int]) -> bool:
    """Whether it is a parent that waits for more than its monitor, as `timeout` does."""
    children = set(process_tree.children(pid))
    is_timed = process_tree.read(f"/proc/{pid}/wchan") != "do_wait"
    return bool(children & monitors and (is_timed or children - monitors))


def _has_worked(pid: int) -> bool:
    return _runs_programs(pid) or _count(f"/proc/{pid}", "wchar") not in ("", "0")


class _Activity:
    """Compares the kernel's counts from look to look, so that what happens between two is seen too."""

    def __init__(self) -> None:
        self._since = 0.0  # of this stretch, of which a grace period has several
        self._used: dict[int, float] = {}  # by each process, at its start
        self._moved: dict[int, int] = {}  # the bytes that each had written by then
        self._switches: list[int] = []
        self._is_restless = True  # some thread was runnable at each look, though the owner may leave no CPU
        self._written: dict[int, str] = {}  # by each process, with the children that it has collected
        self._positions: dict[int, list[str]] = {}  # of each process, in the files that it reads
        self._read: dict[str, int] = {}  # by each thread that has slept, as any program reads while it loads
        self._ran: dict[str, tuple[float, float]] = {}  # by those: when we noted its CPU time, and that

    def has_run(self, pids: list[int]) -> bool:
        before = self._switches
        self._switches = [
            process_tree.switches(each) for pid in pids for each in process_tree.thread_statuses(pid)
        ]
        return bool(before) and before != self._switches

    def has_computed(self, pids: list[int], now: float) -> bool:
        states = (each["State"][0] for pid in pids for each in process_tree.thread_statuses(pid))
        self._is_restless &= any(state in "RD" for state in states)
        if (seconds := now - self._since) < GRACE_SECONDS / 6:
            return False
        used = {pid: process_tree.cpu_seconds(pid) for pid in pids}
        spent = sum(max(used[pid] - self._used.get(pid, used[pid] * (not self._since)), 0) for pid in used)
        moved = {pid: int(_count(f"/proc/{pid}", "wchar") or 0) for pid in pids}
        copied, self._moved = (
            sum(max(moved[pid] - self._moved.get(pid, moved[pid]), 0) for pid in pids),
            moved,
        )
        has_computed = self._is_restless or max(spent / IDLE_SHARE, copied / COPYING_BYTES_A_SECOND) > seconds
        self._since, self._used, self._is_restless = now, used, True
        return has_computed

    def stirrings(self, pids: list[int], now: float) -> tuple[bool, bool, bool]:
        """Whether any has written, stirred, or got on with its input. A snapshot may cause those two."""
        written = {pid: _count(f"/proc/{pid}", "wchar") for pid in pids}
        has_stirred = has_got_on = False
        has_written = any(count not in ("", self._written.get(pid, "0")) for pid, count in written.items())
        read, ran = {}, {}
        positions = {pid: _positions(pid) for pid in pids}
        for pid in pids:
            is_unseen = _maps_a_result(pid)
            has_advanced = positions[pid] != self._positions.get(pid, positions[pid])
            may_poll = _runs_programs(pid) and not (is_unseen or has_advanced or _may_be_filter(pid))
            least = LEAST_READ_BYTES if may_poll else 1
            for status in process_tree.thread_statuses(pid):
                if (thread := f"/proc/{pid}/task/{status['Pid']}") in self._read or status["State"][0] == "S":
                    read[thread] = process_tree.switches(status) if is_unseen else _bytes_read(thread)
                    has_read = read[thread] - self._read.get(thread, read[thread]) >= least
                    has_stirred |= has_read
                    has_got_on |= has_read and (is_unseen or has_advanced)
                    used = _own_seconds(thread)
                    then, before = ran[thread] = self._ran.get(thread, (now, used))
                    is_much = used - before > max(OWN_IDLE_SHARE * GRACE_SECONDS, 0.02)  # two ticks
                    has_stirred |= is_much
                    if is_much or now - then >= GRACE_SECONDS:
                        ran[thread] = now, used
        self._written, self._read, self._ran, self._positions = written, read, ran, positions
        return has_written, has_stirred, has_got_on


def has_changed(paths: Iterable[str], since: float) -> bool:
    """Whether any of them has, or anything in them."""
    return any(found.st_ctime >= since for _, found in _everything_in(paths))


def listing_of(paths: Iterable[str]) -> int:
    """It ignores times, which a poller's lock or heartbeat changes."""
    return sum(hash((path, found.st_mode)) for path, found in _everything_in(paths))


def _everything_in(paths: Iterable[str]) -> Iterator[tuple[str, os.stat_result]]:
    """No link is followed."""
    waiting = list(paths)
    while waiting:
        with suppress(OSError):
            yield (path := waiting.pop()), (found := os.lstat(path))
            if stat.S_ISDIR(found.st_mode):
                waiting += (f"{path}/{name}" for name in os.listdir(path))


def _runs_programs(pid: int) -> bool:
    """By the page faults of the children that it has collected."""
    return process_tree.read(f"/proc/{pid}/stat").rpartition(")")[2].split()[8:9] not in (["0"], [])


def _bytes_read(thread: str) -> int:
    with suppress(PermissionError):
        return int(process_tree.read_fields(f"{thread}/io").get("rchar", 0))
    return 0


def _positions(pid: int) -> list[str]:
    """In the files that it reads, and in its piped input."""
    found, folder = [], f"/proc/{process_tree.living_thread(pid)}"
    with suppress(OSError):
        for number in os.listdir(f"{folder}/fd"):
            if _is_piped_input(link := f"{folder}/fd/{number}"):
                found.append(str(_unread(link)))
            elif os.lstat(link).st_mode & stat.S_IRUSR and not os.readlink(link).startswith(
                ("/proc", "/sys")
            ):
                found.append(process_tree.read_fields(f"{folder}/fdinfo/{number}").get("pos", "0"))
    return [each for each in found if each != "0"]


def _note(pids: list[int], state: str) -> str:
    statuses = (process_tree.read_fields(f"/proc/{process_tree.living_thread(pid)}/status") for pid in pids)
    names = sorted({each["Name"] for each in statuses if each and each["State"][0] != "Z"})
    return (
        f"killed {', '.join(names[:MOST_NAMED]) or 'a process'}, {state} after the command had ended. "
        "Have it `wait` for what it starts, or `kill` that"
    )


def _count(folder: str, name: str) -> str:
    """Of bytes. An undumpable process hides those, so each time that it wakes may be a write."""
    try:
        return process_tree.read_fields(f"{folder}/io").get(name, "")
    except PermissionError:
        status = process_tree.read_fields(f"{folder}/status")
        return status["voluntary_ctxt_switches"] if status.get("State", "").startswith("S") else ""


def _own_seconds(thread: str) -> float:
    ticks = process_tree.read(f"{thread}/stat").rpartition(")")[2].split()[11:13]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def _maps_a_result(pid: int) -> bool:
    """Then it may write whenever it wakes."""
    with suppress(PermissionError):
        return bool(_MAPPED_RESULT.search(process_tree.read(f"/proc/{process_tree.living_thread(pid)}/maps")))
    return False


def _may_be_filter(pid: int) -> bool:
    """Nothing tells one that rests from a helper that inherited a pipe. But `sleep` never reads or prints."""
    folder = f"/proc/{process_tree.living_thread(pid)}"
    with suppress(OSError):
        is_fed = any(_is_piped_input(f"{folder}/fd/{number}") for number in os.listdir(f"{folder}/fd"))
        return is_fed and not os.readlink(f"{folder}/exe").endswith("/bin/sleep")
    return False


def _has_unread_input(pid: int) -> bool:
    folder = f"/proc/{process_tree.living_thread(pid)}/fd"
    with suppress(OSError):
        links = (f"{folder}/{number}" for number in os.listdir(folder))
        return any(map(_unread, filter(_is_piped_input, links)))
    return False


def _unread(link: str) -> int:
    with open(os.open(link, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as pipe:
        return int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), sys.byteorder)


def _is_piped_input(link: str) -> bool:
    """Its stdin, or a FIFO of the job's that it only reads. Other pipes are mostly a program's own."""
    with suppress(OSError):
        is_named = os.readlink(link).startswith((WORK, *SCRATCH))
        is_input = link.endswith("/0") or (is_named and not os.lstat(link).st_mode & stat.S_IWUSR)
        return is_input and stat.S_ISFIFO(os.stat(link).st_mode)
    return False
