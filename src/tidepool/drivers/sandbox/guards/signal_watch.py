"""Has the kernel note each signal that a stranger sends to any process of a job.

The note is made before the signal can be taken, and nothing stands between the job and the kernel. It needs
root and Linux 5.7, or the service's start and Linux 5.19. Without it only process 1's own are seen.
"""

import logging
import os
import signal
import threading
from functools import cache

from tidepool import linux
from tidepool.drivers.sandbox.guards import bpf, brief_fills, failed_requests
from tidepool.drivers.sandbox.guards.bpf import (
    ABOVE,
    BELOW,
    EQUAL,
    FIND,
    PUT,
    REMOVE,
    UNEQUAL,
    Program,
    Table,
)

log = logging.getLogger(__name__)

LENT_CAPABILITIES = 1 << 38 | 1 << 39  # CAP_PERFMON and CAP_BPF, as in the service's unit
MAX_THREADS = 1 << 15  # of all jobs
MAX_NOTES = 1 << 10
UNWATCHED = 1 << 16  # in place of a signal's number, once a new thread could not be listed
_HARMLESS = (signal.SIGCHLD, signal.SIGURG, signal.SIGWINCH)
_STOPS = (signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU)
_ENROL = signal.SIGURG  # from the agent, which so shows the kernel which thread is a new process 1
_ENROLLING, _STOPPED = 0, 1 << 29  # a key, and what is added to a sandbox's
_NO_INFO, _FROM_KERNEL = 0, 1  # in place of a signal's details
_STACK_BYTES = 1 << 15
_TASK, _SANDBOX, _NUMBER, _PIDS = 1, 2, 3, 4  # slots


class _Kernel:
    """A sandbox goes by the inode of its pid namespace, and a thread by its address in the kernel."""

    def __init__(self) -> None:
        self.notes, self._threads = Table(MAX_NOTES), Table(MAX_THREADS, is_secret=True)
        self._firsts = Table(MAX_NOTES, is_secret=True)  # each sandbox's process 1
        self._namespace = os.stat("/proc/self/ns/pid")
        self._lock = threading.Lock()
        self._at_death().attach("sched_process_free")
        self._at_birth().attach("sched_process_fork")
        self._at_signal().attach("signal_generate")

    def enrol(self, init: int, sandbox: int) -> None:
        with self._lock:
            self.notes.put(_ENROLLING, sandbox)
            try:
                os.kill(init, _ENROL)
            finally:
                self.notes.remove(_ENROLLING)

    def _unlist(self, code: Program) -> None:
        for table in (self._threads, self._firsts):
            code.use(table, REMOVE, _TASK)

    def _at_death(self) -> Program:
        code = Program()
        _take_task(code, 0)
        self._unlist(code)
        return code

    def _at_birth(self) -> Program:
        """The kernel does not report every death, so the child's address may still be listed as another's."""
        code = Program()
        _take_task(code, 1)
        self._unlist(code)
        _take_task(code, 0)
        _find_sandbox(code, self._threads, _TASK)
        _take_task(code, 1)
        code.use(self._threads, PUT, _TASK, _SANDBOX)
        code.jump_if(0, EQUAL, 0, "end")
        code.set(1, UNWATCHED)
        code.store(_NUMBER, 1)
        code.use(self.notes, PUT, _SANDBOX, _NUMBER)
        return code

    def _at_signal(self) -> Program:
        """Its arguments are the number, the details and the target. Register 7 has the number."""
        code = Program()
        code.load(7, 6, 0)
        code.store(_NUMBER, 7)
        _take_task(code, 2)
        code.set(2, self._namespace.st_ino)
        self._ask_if_sender_is_in_namespace(code)
        code.jump_if(0, UNEQUAL, 0, "not ours")
        code.load(1, bpf.FRAME, -8 * _PIDS + 4, size=4)
        code.jump_if(1, UNEQUAL, os.getpid(), "not ours")
        code.jump_if(7, UNEQUAL, _ENROL, "end")
        code.set(1, _ENROLLING)
        code.store(_SANDBOX, 1)
        _find_sandbox(code, self.notes, _SANDBOX)
        for table in (self._threads, self._firsts):
            code.use(table, PUT, _TASK, _SANDBOX)
        code.jump("end")

        code.label("not ours")
        _find_sandbox(code, self._threads, _TASK)
        code.copy(2, 8)
        self._ask_if_sender_is_in_namespace(code)
        code.jump_if(0, EQUAL, 0, "end")  # its own
        for number in _HARMLESS:
            code.jump_if(7, EQUAL, number, "end")
        code.jump_if(7, EQUAL, signal.SIGCONT, "continued")
        for number in _STOPS:
            code.jump_if(7, EQUAL, number, "a stop")
        code.jump("who sent it")
        code.label("a stop")
        code.add(8, _STOPPED)
        code.store(_SANDBOX, 8)
        code.label("who sent it")
        code.load(1, 6, 8)
        code.jump_if(1, EQUAL, _NO_INFO, "note")
        code.jump_if(1, EQUAL, _FROM_KERNEL, "the kernel's")
        # The job's own timer fires on any thread that runs, but its details are not on that one's stack.
        code.jump_if_against(6, ABOVE, 1, "end")
        code.add(1, -_STACK_BYTES)
        code.jump_if_against(6, BELOW, 1, "end")
        code.jump("note")

        code.label("the kernel's")  # for want of memory, or else as a terminal or a timer of the job's asks
        code.jump_if(7, EQUAL, signal.SIGKILL, "note")
        code.jump("end")

        code.label("continued")  # if that is process 1, it judges the pause itself
        _find_sandbox(code, self._firsts, _TASK)
        code.add(8, _STOPPED)
        code.store(_SANDBOX, 8)
        code.use(self.notes, REMOVE, _SANDBOX)
        code.jump("end")

        code.label("note")
        code.use(self.notes, PUT, _SANDBOX, _NUMBER)
        return code

    def _ask_if_sender_is_in_namespace(self, code: Program) -> None:
        """That of register 2. The answer is 0 if it is."""
        code.set(1, self._namespace.st_dev)
        code.point(3, _PIDS)
        code.set(4, 8)
        code.call(bpf.CURRENT_IN_NAMESPACE)


def _take_task(code: Program, argument: int) -> None:
    code.load(1, 6, 8 * argument)
    code.store(_TASK, 1)


def _find_sandbox(code: Program, table: Table, key: int) -> None:
    """Into its slot and register 8, or the program ends."""
    code.use(table, FIND, key)
    code.jump_if(0, EQUAL, 0, "end")
    code.load(8, 0, 0)
    code.store(_SANDBOX, 8)


def load_and_give_up_rights() -> None:
    """For an agent that is not root, before it has a thread or a child, or has read anything."""
    if os.geteuid():
        _load(os.getpid())
        brief_fills.load(os.getpid())
        failed_requests.counts()
        linux.drop_capabilities(LENT_CAPABILITIES)


@cache
def _load(agent: int) -> _Kernel | OSError:
    try:
        return _Kernel()
    except OSError as error:
        return error


@cache
def _kernel(agent: int) -> _Kernel | None:
    try:
        if isinstance(kernel := _load(agent), OSError):
            raise kernel
        kernel.notes.get(_ENROLLING)  # before Linux 5.19, that too may need the rights
        return kernel
    except OSError as error:
        log.info("A signal for a single one of a job's processes will go unseen, without BPF: %s", error)
        return None


def is_available() -> bool:
    return _kernel(os.getpid()) is not None


class SignalWatch:
    """Of one run of a command. What it has seen can still be asked after `close`."""

    def __init__(self) -> None:
        self._kernel: _Kernel | None = None
        self._sandbox = self._signal = self._stop = 0

    def begin(self, init: int) -> bool:
        """Before process 1 has any thread or child. False if this host cannot watch."""
        if kernel := _kernel(os.getpid()):
            self._sandbox = os.stat(f"/proc/{init}/ns/pid").st_ino
            self._forget(kernel)
            kernel.enrol(init, self._sandbox)
            self._kernel = kernel
        return bool(kernel)

    def strangers_signal(self) -> int:
        """Its number, or 0."""
        if self._kernel:
            self._signal = self._signal or self._kernel.notes.get(self._sandbox)
        return self._signal

    def has_seen_a_stop(self) -> bool:
        """From outside, and not one of a pause that process 1 has been woken from."""
        if self._kernel:
            self._stop = self._stop or self._kernel.notes.get(self._sandbox + _STOPPED)
        return bool(self._stop)

    def close(self) -> None:
        self.has_seen_a_stop()
        self.strangers_signal()
        if kernel := self._kernel:
            self._kernel = None
            self._forget(kernel)

    def _forget(self, kernel: _Kernel) -> None:
        for key in (self._sandbox, self._sandbox + _STOPPED):
            kernel.notes.remove(key)
