"""Lets a job's threads go on after a dump or a restore, so that each system call ends as it would have.

CRIU leaves them parked in pause(), with their registers in the image (engine/edits/calls.h). A transfer is
finished under ptrace. A timed wait is restarted, and ended from here when its first deadline has come.
"""

import errno
import os
import re
import struct
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from queue import Empty, SimpleQueue

import msgspec

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer import alarms, calls, mending, ptrace
from tidepool.drivers.sandbox.freezer.mending import GONE, NUMBER, RESULT, Mender
from tidepool.drivers.sandbox.freezer.timeouts import Timeout, timeout_of
from tidepool.drivers.snapshot import fifo_knocks, fifo_search, fifo_waits, image_files, spared_waits
from tidepool.drivers.snapshot.layout import CALLS, OPENS

_LAYOUT = struct.Struct("qQqq27q")
_FIFOS = "moved-fifos"  # the new path for each thread that waits to open one. The engine looks for it.
_PAUSE, _NARROW_PAUSE, _ALL_SIGNALS = 34, 29, (1 << 64) - 1
_BLOCKED_IF_PARKED = 1 << 31  # signal 32, which the C library lets no program block
_RESTART_FROM_BLOCK = mending.RESTART_FROM_BLOCK  # what the kernel keeps for that does not outlast a dump
_INTERRUPTED = (-errno.EINTR, _RESTART_FROM_BLOCK, mending.RESTART_IF_ASKED, mending.RESTART_UNLESS_HANDLED)
# In the upper half of a call's number, which the kernel ignores. It tells a restarted call from a new one.
_SEEN = 1 << 32
_MASK_ARGUMENTS = {130: 0, 271: 3, 281: 4, 441: 4}  # of sigsuspend, ppoll and the two epoll_pwaits
_PSELECT = 270
_PENDING = re.compile(r"\nS(?:ig|hd)Pnd:\t(\w+)")
_IN_VIEW = (*OPENS, 65, 220, 243)  # and semop, semtimedop and mq_timedreceive
_RETURN_SECONDS, _RETURN_CPU_NANOSECONDS = 2.0, 5_000_000  # for a thread to be back in such a call
_MOST_LOOKS = 16
_HEAD_START = 0.05  # seconds, at most
_OPTIONS = ptrace.MARK_CALL_STOPS | 1 << 20  # and PTRACE_O_EXITKILL, as a transfer must not go on by itself
_LEAST_PAUSE, _MOST_PAUSE = 0.0001, 0.01  # between looks at a transfer, in seconds


@dataclass
class _Parked:
    mask: int
    control_room: int | None
    registers: list[int]
    fifo_path: bytes | None = None
    time_left: float | None = None  # when it was parked
    prolonged_until: float | None = None


@dataclass
class _Wait:
    deadline: float
    done: int  # by a transfer, whose timeout begins anew with any progress
    ends_itself: bool
    noted_at: float = field(default_factory=time.monotonic)


class Calls:
    """Of one sandbox. A tracer is one thread, so this has its own. All but `close` block."""

    def __init__(self, init: int, image: Path, on_cut: Callable[[], object]) -> None:
        """`on_cut` must end the job, and so must a caller who gets an exception."""
        self._init, self._file, self._on_cut = init, image / CALLS, on_cut
        self._mender = Mender(on_cut)
        self._parked: dict[int, _Parked] = {}  # by us, for the dump that is under way
        self._waits: dict[int, _Wait] = {}
        self._at_fifos: dict[int, fifo_knocks.Found] = {}  # by thread, in that dump
        self._pipes = ExitStack()  # held for those waiters
        self._is_all_parked = False  # by that dump, if any thread waits at a FIFO
        self._is_dumping = False
        self._held_at = 0.0
        self._may_trace = False  # one that is killed while it is held stays ours until we have waited for it
        self._work: SimpleQueue[tuple[Callable[[], None], Future[None]] | None] = SimpleQueue()
        self._queueing, self._is_closed = threading.Lock(), False
        threading.Thread(target=self._serve, name="job-calls", daemon=True).start()

    def find_fifos(self) -> str:
        """While the engine holds all threads but those that wait at FIFOs. If it cannot, it says why."""
        park = partial(self._park, control_room=None)
        knocks = fifo_knocks.Knocks(self._init, park, self._parked, self._pipes)
        try:
            if any(each.has_content for each in self._reopenings().values()):
                return fifo_knocks.HAS_CONTENT
            self._run(lambda: self._park_transfers(self._reopenings()))
            with ThreadPoolExecutor(1, "job-fifos") as tracer:
                tracer.submit(knocks.search).result()
        except fifo_knocks.Unknown as reason:
            return str(reason)
        finally:
            self._at_fifos |= knocks.found
        return ""

    def before_dump(self) -> None:
        self._run(self._begin_dump)

    def complete_image(self) -> None:
        """While CRIU holds the job."""
        records: list[bytes] = []
        self._run(lambda: records.extend(self._records()))
        image_files.write(self._file, b"".join(records))

    def unpark(self) -> None:
        """Once CRIU has ended, however it fared."""
        self._run(self._unpark)

    def has_no_alarm(self, thread: int) -> bool:
        """Whether that is known, of one whose call we are finishing. Only its tracer can ask it."""
        answers: list[bool] = []
        self._run(lambda: answers.append(self._ask_for_alarm(thread)))
        return any(answers)

    def close(self) -> None:
        with self._queueing:
            self._is_closed = True
            self._work.put(None)

    def _run(self, work: Callable[[], None]) -> None:
        with self._queueing:
            if self._is_closed:
                return
            self._work.put((work, answer := Future[None]()))
        answer.result()

    def _serve(self) -> None:
        pause = _LEAST_PAUSE
        while True:
            seconds = [deadline - time.monotonic() for deadline in self._deadlines().values()]
            answer = unasked = Future[None]()
            try:
                try:
                    timeout = min([pause if self._may_trace else 3600, *seconds])
                    if not (item := self._work.get(timeout=max(timeout, 0))):
                        return self._pipes.close()
                    (work, answer), pause = item, _LEAST_PAUSE
                    work()
                except Empty:
                    pause = _LEAST_PAUSE if self._follow_transfers() else min(2 * pause, _MOST_PAUSE)
                    self._end_waits()
                answer.set_result(None)
            except Exception as error:
                if answer is unasked:
                    self._on_cut()
                self.close()
                answer.set_exception(error)

    def _deadlines(self) -> dict[int, float]:
        waits = {} if self._is_dumping else self._waits
        return {thread: wait.deadline for thread, wait in waits.items() if not wait.ends_itself}

    def _follow_transfers(self) -> bool:
        has_news = False
        with suppress(ChildProcessError):
            while (news := os.waitpid(-1, ptrace.OWN_TRACEES | os.WNOHANG))[0]:
                has_news = True
                self._follow(*news)
            return has_news
        self._mender.transfers.clear()  # another thread's exec ends one without a word
        self._may_trace = False
        return has_news

    def _follow(self, thread: int, status: int) -> None:
        if os.WIFSTOPPED(status):
            self._mender.let_go_of(thread, status)
        else:
            self._mender.transfers.pop(thread, None)

    def _stop(self, threads: Iterable[int]) -> dict[int, int]:
        """The wait status of each that still lives."""
        traced, self._may_trace = self._mender.transfers, True
        awaited = {each for each in threads if each in traced or ptrace.ask(ptrace.SEIZE, each, _OPTIONS)}
        awaited, stopped = {each for each in awaited if ptrace.ask(ptrace.INTERRUPT, each)}, {}
        with suppress(ChildProcessError):
            while awaited:
                thread, status = os.waitpid(-1, ptrace.OWN_TRACEES)
                if thread in awaited and os.WIFSTOPPED(status):
                    stopped[thread] = status
                else:
                    stopped.pop(thread, None)
                    self._follow(thread, status)
                awaited.discard(thread)
        return stopped

    def _end_waits(self) -> None:
        due = [thread for thread, deadline in self._deadlines().items() if deadline <= time.monotonic()]
        if not due:
            return  # or `_stop` would keep this thread polling
        living = {thread for process in self._threads() for thread in process.values()}
        for thread, status in self._stop(living.intersection(due) - self._mender.transfers.keys()).items():
            registers = ptrace.registers(thread)
            if registers and _was_seen(registers) and (timeout := _timeout(thread, registers)):
                _time_out(registers, timeout)
                ptrace.set_registers(thread, registers)
            self._mender.let_go_of(thread, status)
        for thread in due:
            del self._waits[thread]

    def _ask_for_alarm(self, thread: int) -> bool:
        if self._is_dumping or thread in self._waits or thread not in self._mender.transfers:
            return False
        status = self._stop([thread]).get(thread)
        if status is None or not (transfer := self._mender.at_stop(thread, status)):
            return False
        registers = ptrace.registers(thread)
        is_unset = bool(
            registers
            and os.WSTOPSIG(status) == ptrace.CALL_STOP
            and mending.number_of(registers) < 0  # its call has ended, and is set up again
            and not mending.is_narrow(registers)
            and alarms.answers_none(thread, registers, registers)
        )
        self._mender.transfers[thread] = transfer
        ptrace.ask(ptrace.SYSCALL, thread)
        return is_unset

    def _reopenings(self) -> dict[int, fifo_waits.Reopening]:
        """At FIFOs that still have names."""
        transfers = self._mender.transfers.copy().items()
        return {at: each for at, each in transfers if isinstance(each, fifo_waits.Reopening) and each.fifo}

    def _begin_dump(self) -> None:
        """The job runs on for a while, and would miss a thread that had left its FIFO."""
        self._is_dumping, self._held_at = True, time.monotonic()
        self._park_transfers(self._mender.transfers.keys() - self._reopenings().keys())

    def _park_transfers(self, threads: Iterable[int]) -> None:
        for thread, status in self._stop(threads).items():
            if transfer := self._mender.at_stop(thread, status):
                if isinstance(transfer, fifo_waits.Reopening) and transfer.registers[RESULT] in _INTERRUPTED:
                    self._at_fifos[thread] = fifo_knocks.Found(transfer.fifo, b"", True)
                self._park(thread, transfer.registers, transfer.cut.control_room)
                if isinstance(transfer, spared_waits.Prolonged):
                    self._parked[thread].time_left = max(transfer.until - time.monotonic(), 0.0)
                    self._parked[thread].prolonged_until = transfer.until
        if self._at_fifos:
            image_files.write(self._file.with_name(_FIFOS), msgspec.msgpack.encode({}))

    def _park(self, thread: int, registers: list[int], control_room: int | None) -> None:
        self._parked[thread] = _Parked(ptrace.signal_mask(thread), control_room, registers)
        pause = _NARROW_PAUSE if mending.is_narrow(registers) else _PAUSE
        ptrace.set_registers(thread, mending.calling(registers, pause))
        ptrace.set_signal_mask(thread, _ALL_SIGNALS)
        ptrace.ask(ptrace.DETACH, thread)

    def _records(self) -> list[bytes]:
        records, paths, self._is_all_parked = [], {}, True
        threads = {inner: thread for process in self._threads() for inner, thread in process.items()}
        # The engine does not list one of ours that has had no CPU to reach its pause.
        ours = {inner: (self._parked[each], -1) for inner, each in threads.items() if each in self._parked}
        for inner, (parked, left) in (ours | self._read()).items():
            if inner in threads and threads[inner] not in self._parked:
                self._note_wait(threads[inner], parked.registers, left)
            parked, wait = (
                self._parked.get(threads.get(inner, 0), parked),
                self._waits.get(threads.get(inner, 0)),
            )
            is_same = wait and _was_seen(parked.registers) and wait.done == max(parked.registers[RESULT], 0)
            seconds = self._time_left(wait, parked.registers) if wait and is_same else parked.time_left
            left = -1 if seconds is None else min(max(0, int(seconds * 1e9)), 1 << 62)
            room = -1 if parked.control_room is None else parked.control_room
            records.append(_LAYOUT.pack(inner, parked.mask, room, left, *parked.registers))
            if (path := self._new_path(threads.get(inner, 0))) is not None:
                paths[inner] = path
        if paths:
            image_files.write(self._file.with_name(_FIFOS), msgspec.msgpack.encode(paths))
        return records

    def _time_left(self, wait: _Wait, registers: list[int]) -> float:
        if not self._is_dumping:  # none of a restore's time counts
            return wait.deadline - wait.noted_at
        since = max(self._held_at, wait.noted_at)
        return spared_waits.spared(wait.deadline - since, time.monotonic() - since)

    def _new_path(self, thread: int) -> bytes | None:
        """None if the thread's own will do. After a failed dump the job runs, and may change any name."""
        if not (found := self._at_fifos.get(thread)):
            return None
        if found.has_moved:
            return found.path or fifo_search.path_of(thread, found.fifo)
        return None if self._is_all_parked or not fifo_waits.can_reopen(found.path) else found.path

    def _saved_paths(self) -> dict[int, bytes]:
        try:
            return msgspec.msgpack.decode(
                image_files.read(self._file.with_name(_FIFOS)), type=dict[int, bytes]
            )
        except FileNotFoundError:
            return {}
        except msgspec.DecodeError as error:
            raise ValueError(f"its list of FIFOs is damaged: {error}") from error

    def _unpark(self) -> None:
        listed, processes, paths = self._read(), [], {} if self._is_dumping else self._saved_paths()
        for process in self._threads(listed.keys()) if listed or self._parked else []:
            parked = {}
            for inner, thread in process.items():
                record, left = listed.get(inner, (None, -1))
                if record := self._parked.get(thread, record):
                    parked[thread] = record
                    self._note_wait(thread, record.registers, left)
                    record.fifo_path = paths.get(inner, self._new_path(thread))
            processes.append(parked)
        # Any thread may look for such a waiter, so none runs until those are back in their calls.
        processes.sort(key=lambda parked: not any(map(_waits_in_view, parked.values())))
        for parked in processes:
            if seen := [thread for thread, record in parked.items() if _waits_in_view(record)]:
                self._release(
                    {each: parked.pop(each) for each in (list(parked) if _pending(seen[0]) else seen)}
                )
                for thread in seen:
                    _await_call(thread, self._follow_transfers)
        self._pipes.close()
        for parked in sorted(processes, key=self._may_time_out):  # after those that it may be waiting for
            self._release(parked)
        now = time.monotonic()
        self._waits = {
            thread: wait
            for thread, wait in self._waits.items()
            if wait.deadline > now or not wait.ends_itself or thread in self._mender.transfers
        }
        self._parked, self._at_fifos, self._is_dumping, self._is_all_parked = {}, {}, False, False

    def _may_time_out(self, parked: dict[int, _Parked]) -> bool:
        return any(
            (record.time_left is not None or thread in self._waits) and not _is_sleep(record.registers)
            for thread, record in parked.items()
        )

    def _release(self, parked: dict[int, _Parked]) -> None:
        """Threads of one process."""
        stopped = self._stop(parked)
        for place, (thread, record) in enumerate(parked.items()):
            if thread in stopped:
                has_head_start = not place and len(parked) > 1 and record.registers[RESULT] in _INTERRUPTED
                self._let_go_of(thread, stopped[thread], record, self._waits.pop(thread, None))
                if has_head_start:
                    _await_sleep(thread)
            elif process_tree.read_fields(f"/proc/{thread}/status").get("State", "X")[0] == "S":
                raise PermissionError(f"thread {thread} cannot be traced")

    def _note_wait(self, thread: int, registers: list[int], left: int) -> None:
        """From its record. Below -1, `left` is the time that the engine found it to have slept."""
        now, done = time.monotonic(), max(registers[RESULT], 0)
        if left >= 0 and not self._is_dumping:
            self._waits[thread] = _Wait(now + left / 1e9, done, False)
        elif left < -1 and not _was_seen(registers):
            timeout = _timeout(thread, registers)
            if timeout and timeout.left is None:
                self._waits[thread] = _Wait(now + timeout.seconds + left / 1e9, done, False)
                registers[NUMBER] |= _SEEN

    def _let_go_of(self, thread: int, status: int, parked: _Parked, earlier: _Wait | None) -> None:
        if self._is_dumping and not ptrace.signal_mask(thread) & _BLOCKED_IF_PARKED:
            self._mender.let_go_of(thread, status)  # another thread's exec has taken its id
            return
        registers = parked.registers
        is_opening = mending.number_of(registers) in OPENS and registers[RESULT] in _INTERRUPTED
        if parked.fifo_path is not None and is_opening:
            found = self._at_fifos.get(thread)
            again = fifo_waits.Reopening(
                thread, registers, parked.fifo_path, bool(found and found.has_content)
            )
            self._mender.transfers[thread] = again
            if again.fifo and found and again.fifo != found.fifo:
                raise fifo_knocks.Disturbed
            again.go_on()
            ptrace.set_signal_mask(thread, parked.mask)
            self._mender.let_go_of(thread, status)
            return
        if timeout := _timeout(thread, registers):
            self._keep_time(thread, registers, timeout, earlier)
        if registers[RESULT] == _RESTART_FROM_BLOCK and mending.ended_call(thread, registers).name:
            registers[RESULT] = mending.RESTART_UNLESS_HANDLED
        arriving = _pending(thread) & ~parked.mask
        if (
            arriving
            and registers[RESULT] in _INTERRUPTED
            and not arriving & ~_mask_of_call(thread, registers)
        ):
            registers = mending.calling(registers, registers[NUMBER])  # as if they had come just before it
        ptrace.set_registers(thread, registers)
        if (left := parked.time_left) and spared_waits.has_deadline(thread, registers):
            until, is_restored = parked.prolonged_until, not self._is_dumping
            if longer := spared_waits.prolong(thread, registers, left, until, is_restored):
                self._mender.transfers[thread] = longer
                longer.go_on()
        ptrace.set_signal_mask(thread, parked.mask)
        self._mender.let_go_of(thread, status, parked.control_room)

    def _keep_time(self, thread: int, registers: list[int], timeout: Timeout, earlier: _Wait | None) -> None:
        left, done = timeout.seconds if timeout.left is None else timeout.left, max(registers[RESULT], 0)
        if earlier and earlier.done == done and _was_seen(registers):
            left = min(left, self._time_left(earlier, registers))
        deadline = (now := time.monotonic()) + left
        if deadline <= now:
            _time_out(registers, timeout)
        else:
            registers[NUMBER] |= _SEEN
            self._waits[thread] = _Wait(
                deadline, done, bool(done) or now + timeout.seconds < deadline + 0.001
            )

    def _read(self) -> dict[int, tuple[_Parked, int]]:
        """By thread id in the sandbox, each with the nanoseconds left to its wait."""
        try:
            listed = image_files.read(self._file)
        except FileNotFoundError:
            if self._is_dumping:
                return {}
            raise
        records = _LAYOUT.iter_unpack(
            listed[: len(listed) - len(listed) % _LAYOUT.size]
        )  # the disk may be full
        return {
            inner: (
                _Parked(mask, None if room < 0 else room, registers, None, None if left < 0 else left / 1e9),
                left,
            )
            for inner, mask, room, left, *registers in records
            if inner
        }

    def _threads(self, sought: Iterable[int] = ()) -> list[dict[int, int]]:
        """For each process, its threads' ids in the sandbox and here.

        One look can miss an orphan on its way to a new parent. One that every look misses has been killed.
        """
        found, missing = {}, set(sought)
        for _ in range(_MOST_LOOKS):
            for pid in process_tree.tree(self._init)[1:]:
                all_ids = map(process_tree.ids_of, process_tree.threads(pid))
                found[pid] = {ids[-1]: ids[0] for ids in all_ids if ids}
                missing.difference_update(found[pid])
            if not missing:
                break
        return list(found.values())


def _was_seen(registers: list[int]) -> bool:
    return registers[NUMBER] >> 32 == _SEEN >> 32


def _is_sleep(registers: list[int]) -> bool:
    return calls.NAMES.get(mending.number_of(registers)) == "sleep"


def _timeout(thread: int, registers: list[int]) -> Timeout | None:
    call, result = mending.ended_call(thread, registers), registers[RESULT]
    is_unfinished = result in _INTERRUPTED or (result > 0 and (call.is_transfer or call.name in calls.READS))
    if call.name and is_unfinished and not mending.is_narrow(registers):
        with suppress(*GONE):
            return timeout_of(thread, mending.number_of(registers), call.arguments, result > 0)
    return None


def _time_out(registers: list[int], timeout: Timeout) -> None:
    registers[RESULT], registers[NUMBER] = registers[RESULT] if registers[RESULT] > 0 else timeout.result, -1


def _await_sleep(thread: int) -> None:
    """Linux gives a process's signals to its first thread, but not on its way back into a call."""
    patience = time.monotonic() + _HEAD_START
    while (
        process_tree.read_fields(f"/proc/{thread}/status").get("State", "X")[0] in "RD"
        and time.monotonic() < patience
    ):
        time.sleep(_LEAST_PAUSE)


def _waits_in_view(parked: _Parked) -> bool:
    return parked.registers[RESULT] in _INTERRUPTED and mending.number_of(parked.registers) in _IN_VIEW


def _await_call(thread: int, follow: Callable[[], object]) -> None:
    """Or until it has run too long to be on its way there. A trap into the shim is a stop on that way."""
    patience, began = time.monotonic() + _RETURN_SECONDS, _cpu_time(thread)
    while time.monotonic() < patience and _cpu_time(thread) < began + _RETURN_CPU_NANOSECONDS:
        follow()
        place = process_tree.read(f"/proc/{thread}/wchan")
        state = process_tree.read_fields(f"/proc/{thread}/status").get("State", "X")[0]
        if state in "TZX" or (
            state == "S" and place != "0" and not any(map(place.count, ("seccomp", "ptrace")))
        ):
            return
        time.sleep(_LEAST_PAUSE)


def _cpu_time(thread: int) -> int:
    return int(process_tree.read(f"/proc/{thread}/schedstat").partition(" ")[0] or 0)


def _pending(thread: int) -> int:
    own, shared = _PENDING.findall(process_tree.read(f"/proc/{thread}/status")) or "00"
    return int(own, 16) | int(shared, 16)


def _mask_of_call(thread: int, registers: list[int]) -> int:
    """The signals that it blocks for as long as it waits."""
    call, number = mending.ended_call(thread, registers), mending.number_of(registers)
    with suppress(*GONE):  # as for a null pointer
        if call.name and number == _PSELECT:
            return calls.words(thread, calls.words(thread, call.arguments[5], 1)[0], 1)[0]
        if call.name and number in _MASK_ARGUMENTS:
            return calls.words(thread, call.arguments[_MASK_ARGUMENTS[number]], 1)[0]
    return 0
