"""Finds out which FIFO each thread waits to open, while the engine holds all the job's other threads.

Linux does not show that. But a knock, which is a reader that comes and goes, wakes just those who wait at
its FIFO. A reader then sleeps on. A writer's `open` succeeds, so it is stopped before its program can know,
and its descriptor is closed again. See journal/bugs/4209-saving-harms-the-job.md.
"""

import ctypes
import errno
import fcntl
import os
import re
import struct
import termios
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import chain
from typing import NamedTuple

from tidepool import linux, process_tree
from tidepool.drivers.sandbox.freezer import calls, mending, ptrace
from tidepool.drivers.sandbox.freezer.mending import RESULT
from tidepool.drivers.snapshot import fifo_search, fifo_waits
from tidepool.drivers.snapshot.fifo_search import Fifo
from tidepool.drivers.snapshot.layout import OPENS, REAPER_PID

_SIGNAL = 32  # which the C library lets no program block
_SET_OWNER, _ONE_THREAD, _GET_SIGNAL_INFO = 15, 0, 0x4202
_IN_OPEN, _IN_OPEN_OR_CLOSE = 0x20, 0x38
_CLOSE, _FIRST_ARGUMENT = 3, 14
_USUAL_ROOM = 65536  # of a pipe
HAS_CONTENT = "it holds unread data or has been enlarged"
_PATIENCE_SECONDS, _PAUSE_SECONDS = 10.0, 0.0001  # for a woken reader to sleep again


class Unknown(Exception):
    """No waiter has been harmed, but there must be no dump. The text says why."""


class Disturbed(OSError):
    """A wait has ended that cannot be put back, so the job must go back to its last save."""

    def __init__(self) -> None:
        super().__init__("a wait to open a FIFO was ended, and could not be put back")


class Found(NamedTuple):
    fifo: Fifo | None  # or else it is deleted
    path: bytes  # by which it was reached
    has_moved: bool  # so that the thread's own path leads elsewhere
    has_content: bool = False  # which may last only as long as the wait does


class Knocks:
    """One search. It needs a thread of its own, whose end lets go of a waiter without waking it."""

    def __init__(
        self, init: int, park: Callable[[int, list[int]], object], parked: Collection[int], held: ExitStack
    ) -> None:
        """`park` gets each waiter that has to be stopped, and the registers of its interrupted call.

        `held` keeps a pipe's content meanwhile, and must last until those are back in their calls.
        """
        self._parked, self._held, self._with_content = parked, held, set[Fifo]()
        self.found: dict[int, Found] = {}
        reapers = [pid for pid in process_tree.children(init) if _inner_pid(pid) == REAPER_PID]
        self._processes, self._park = [pid for each in reapers for pid in process_tree.tree(each)], park
        self._opens: dict[int, fifo_waits.Open] = {}  # of those that still wait
        self._claims: dict[int, Fifo | None] = {}  # by their paths, for those whose FIFO is not yet found
        self._counts: dict[int, int] = {}  # of their sleeps, which only our knocks may raise
        self._seized: set[int] = set()
        self._knocked: set[Fifo] = set()
        self._readers = ExitStack()  # closed last: that wakes waiters, and late if a new child has a copy
        self._listeners, self._deleted = set[int](), list[bytes]()

    def search(self) -> None:
        """Raises `Unknown` or `Disturbed`."""
        try:
            with self._readers:
                self._search()
            for thread in self._opens:
                _asleep(thread)
        except Disturbed:
            raise
        except OSError as error:
            raise Unknown(error.strerror or str(error)) from error

    def _search(self) -> None:
        for status in chain.from_iterable(map(process_tree.thread_statuses, self._processes)):
            if status["State"][0] not in "tZX" and (thread := int(status["Pid"])) not in self._parked:
                self._counts[thread] = _asleep(thread)
                self._opens[thread] = fifo_waits.Open.of(thread)
                self._claims[thread] = fifo_search.at(thread, self._opens[thread].path)
        own = dict(self._claims)
        self._note_descriptors()
        # Writers come first, since any knock may let one through.
        for thread in sorted(own, key=lambda each: not self._opens[each].writes):
            if thread in self._claims:
                self._try(thread, self._opens[thread].path, own)
        for thread in list(self._claims)[:1]:
            for path in chain(fifo_search.all_paths(thread), self._deleted):
                self._try(thread, path, own)
                if not self._claims:
                    break
        self.found |= dict.fromkeys(self._claims, Found(None, b"", True))
        for thread in [each for each in self._opens if self.found[each].has_moved]:
            self._interrupt(thread)

    def _note_descriptors(self) -> None:
        """The inodes at which the job would hear a knock, and its ways to FIFOs that have no name."""
        for pid in self._processes:
            for number in os.listdir(f"/proc/{pid}/fd") if _is_alive(pid) else ():
                target = os.readlink(link := f"/proc/{pid}/fd/{number}")
                info = process_tree.read(f"/proc/{pid}/fdinfo/{number}")
                for inode, mask in re.findall(r"^inotify .* ino:(\w+) .* mask:(\w+)", info, re.M):
                    self._listeners |= {int(inode, 16)} if int(mask, 16) & _IN_OPEN_OR_CLOSE else set()
                if int(info.partition("flags:")[2].split()[0], 8) & os.O_ASYNC:
                    self._listeners.add(os.stat(link).st_ino)
                if target.startswith("/") and target.endswith(" (deleted)"):
                    self._deleted.append(f"/proc/{_inner_pid(pid)}/fd/{number}".encode())

    def _try(self, guide: int, path: bytes, own: dict[int, Fifo | None]) -> None:
        """Knocks at what `guide` would find by that path."""
        with fifo_search.handle(guide, path) as handle:
            if handle is None or (fifo := Fifo.of(handle)) in self._knocked:
                return
            self._knocked.add(fifo)
            self._check(guide, handle, fifo)
            writers = [each for each in self._claims if self._opens[each].writes]
            if len(writers) > 1 and not all(self._claims[each] for each in writers):
                raise Unknown("one of several that are awaited by writers has been moved or deleted")
            expected = [each for each in writers if self._claims[each] in (fifo, None)]
            woken = self._knock(handle, fifo, expected)
            name = os.readlink(b"/proc/self/fd/%d" % handle)
        for thread in list(self._claims):
            if thread in woken:
                self.found[thread] = Found(fifo, name, own[thread] != fifo, fifo in self._with_content)
                del self._claims[thread]
            elif self._claims[thread] == fifo:
                self._claims[thread] = None
        if fifo in self._with_content:
            raise Unknown(HAS_CONTENT)
        if not fifo_waits.can_reopen(name) and any(own[each] != fifo for each in woken):
            raise Unknown("it has been deleted, or moved to a very long path")

    def _check(self, guide: int, handle: int, fifo: Fifo) -> None:
        if os.fstatvfs(handle).f_flag & os.ST_RDONLY:
            raise Unknown("it is not in the job's own folders")
        folder = os.path.dirname(os.readlink(f"/proc/self/fd/{handle}"))
        inodes = {fifo.inode}
        with suppress(FileNotFoundError):
            inodes.add(os.stat(f"/proc/{guide}/root{folder}").st_ino)
        if inodes & self._listeners:
            raise Unknown("the job watches for whoever opens it")

    def _knock(self, handle: int, fifo: Fifo, writers: list[int]) -> set[int]:
        """Returns the threads that wait there. Those `writers` are then parked, if they are among them."""
        with ExitStack() as stack:
            for thread in writers:
                self._seize(thread)
                # An event is merged with another writer's, whose signal may not yet be sent. Not so in both.
                for _ in writers[:2]:
                    stack.enter_context(_signalling(thread, handle))
            self._check_counts()
            _come_and_go(handle)
            woken = {thread for thread in self._opens if _sleeps(thread) != self._counts[thread]}
            if any(self._opens[each].writes for each in woken.difference(writers)):
                raise Disturbed
            stops = {each: _next_stop(each) for each in writers} if woken.intersection(writers) else {}
        try:
            for thread, stop in stops.items():
                self._take_back(thread, stop, fifo)
        except OSError as error:
            raise Disturbed from error
        if woken and not stops and self._has_content(handle):
            self._with_content.add(fifo)
        self._counts |= {thread: _asleep(thread) for thread in woken.difference(stops)}
        return woken.union(stops)

    def _has_content(self, handle: int) -> bool:
        """Of a FIFO that no writer waits to open. Linux frees its pipe once nobody has it open or waits."""
        self._readers.callback(os.close, reader := os.open(f"/proc/self/fd/{handle}", os.O_NONBLOCK))
        return _holds_content(reader)

    def _check_counts(self) -> None:
        if any(_sleeps(thread) != self._counts[thread] for thread in self._opens):
            raise Unknown("a signal has just ended its wait")

    def _take_back(self, thread: int, stop: int, fifo: Fifo) -> None:
        """Closes what a writer has just opened."""
        registers = ptrace.registers(thread)
        if not registers or mending.number_of(registers) not in OPENS or registers[RESULT] < 0:
            raise Disturbed
        with calls.borrowed(thread, registers[RESULT]) as opened:
            if Fifo.of(opened) != fifo:
                raise Disturbed
            if _holds_content(opened):
                self._held.callback(os.close, os.dup(opened))
                self._with_content.add(fifo)
        closing, mask = mending.calling(registers, _CLOSE), ptrace.signal_mask(thread)
        closing[_FIRST_ARGUMENT], registers[RESULT] = registers[RESULT], mending.RESTART_IF_ASKED
        ptrace.set_registers(thread, closing)
        ptrace.set_signal_mask(thread, ~(1 << _SIGNAL - 1))  # one of the job's own is then queued again
        passed_on = 0 if _is_ours(thread, stop) else stop
        for _ in ("entry", "exit"):
            while ptrace.ask(ptrace.SYSCALL, thread, passed_on) and (
                (stop := _next_stop(thread)) != ptrace.CALL_STOP
            ):
                if not _is_ours(thread, stop):
                    raise Disturbed
                passed_on = 0
            passed_on = 0
        if (ptrace.registers(thread) or registers)[RESULT]:
            raise Disturbed
        ptrace.set_signal_mask(thread, mask)
        self._park(thread, registers)
        del self._opens[thread]

    def _interrupt(self, thread: int) -> None:
        """Before a signal's handler can begin another `open`, which we would send to this one's FIFO."""
        self._seize(thread)
        self._check_counts()
        ptrace.ask(ptrace.INTERRUPT, thread)
        status, registers = os.waitpid(thread, ptrace.OWN_TRACEES)[1], ptrace.registers(thread)
        if not (registers and status >> 16 and registers[RESULT] == mending.RESTART_IF_ASKED):
            raise Disturbed
        self._park(thread, registers)
        del self._opens[thread]

    def _seize(self, thread: int) -> None:
        if thread not in self._seized and not ptrace.ask(ptrace.SEIZE, thread, ptrace.MARK_CALL_STOPS):
            raise Unknown("that process cannot be traced")
        self._seized.add(thread)


def _holds_content(pipe: int) -> bool:
    unread = fcntl.ioctl(pipe, termios.FIONREAD, bytes(4))
    return any(unread) or fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ) > _USUAL_ROOM


@contextmanager
def _signalling(thread: int, handle: int) -> Iterator[None]:
    """An `open` of that FIFO signals the thread before it returns, and so stops it for its tracer."""
    if process_tree.has_signal(
        process_tree.read_fields(f"/proc/{thread}/status").get("SigBlk", "0"), _SIGNAL
    ):
        raise Unknown("that process has blocked all signals")
    events = linux.inotify_init()
    try:
        linux.inotify_add_watch(events, b"/proc/self/fd/%d" % handle, _IN_OPEN)
        fcntl.fcntl(events, fcntl.F_SETFL, os.O_ASYNC)  # first, as it sets an owner itself
        fcntl.fcntl(events, fcntl.F_SETSIG, _SIGNAL)
        fcntl.fcntl(events, _SET_OWNER, struct.pack("ii", _ONE_THREAD, thread))
        yield
    finally:
        os.close(events)


def _come_and_go(handle: int) -> None:
    """Linux refuses `O_DIRECT` only after it has opened the FIFO, and then tells inotify of no `open`."""
    try:
        os.close(os.open(f"/proc/self/fd/{handle}", os.O_RDONLY | os.O_NONBLOCK | os.O_DIRECT))
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise


def _sleeps(thread: int) -> int | None:
    """How often it has gone to sleep, if it sleeps now."""
    if process_tree.read(f"/proc/{thread}/syscall").startswith("running"):  # which waits for the count
        return None
    status = process_tree.read_fields(f"/proc/{thread}/status")
    return int(status["voluntary_ctxt_switches"]) if status.get("State", "X")[0] == "S" else None


def _asleep(thread: int) -> int:
    """Its count of sleeps, once it is in its wait."""
    patience = time.monotonic() + _PATIENCE_SECONDS
    while _is_alive(thread) and time.monotonic() < patience:
        if (count := _sleeps(thread)) is not None:
            if fifo_waits.is_waiting(thread):
                return count
            break
        time.sleep(_PAUSE_SECONDS)
    raise Unknown("the job would not keep still")


def _inner_pid(pid: int) -> int:
    return int(process_tree.read_fields(f"/proc/{pid}/status").get("NSpid", "0").split()[-1])


def _is_alive(thread: int) -> bool:
    return process_tree.read_fields(f"/proc/{thread}/status").get("State", "X")[0] not in "ZX"


def _next_stop(thread: int) -> int:
    """The signal that it stops for."""
    status = os.waitpid(thread, ptrace.OWN_TRACEES)[1]
    if not os.WIFSTOPPED(status) or status >> 16:
        raise Disturbed
    return os.WSTOPSIG(status)


def _is_ours(thread: int, stop: int) -> bool:
    """A signal that a process sends has no positive code."""
    details = (ctypes.c_int * 32)()
    return (
        stop == _SIGNAL and ptrace.ask(_GET_SIGNAL_INFO, thread, ctypes.addressof(details)) and details[2] > 0
    )
