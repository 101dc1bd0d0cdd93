"""Traces one thread for a moment. A tracer that stayed would make ignored signals cut calls short."""

import ctypes
import os

from tidepool.host.runtime.init.supervision import signal

R10, R9, R8, RAX, RCX, RDX, RSI, RDI, ORIG_RAX, RIP = range(7, 17)
_GETREGS, _SETREGS, _DETACH, _SYSCALL = 12, 13, 17, 24
_SEIZE, _INTERRUPT, _GETSIGMASK, _SETSIGMASK = 0x4206, 0x4207, 0x420A, 0x420B
_MARK_CALLS, _AT_CALL = 1, signal.SIGTRAP | 0x80
_ANY_THREAD = 0x40000000

_ptrace = ctypes.CDLL(None, use_errno=True).ptrace
_ptrace.argtypes = [ctypes.c_long] * 4
Registers = ctypes.c_long * 27


class Held:
    """Raises PermissionError if the thread has a tracer, and ProcessLookupError if it was killed."""

    def __init__(self, thread: int) -> None:
        self.thread = thread
        self._request(_SEIZE, 0, _MARK_CALLS)

    def ask_to_stop(self) -> None:
        self._request(_INTERRUPT)

    def registers_once_stopped(self) -> "ctypes.Array[ctypes.c_long]":
        self._next_stop()
        return self._registers()

    def set_registers(self, registers: "ctypes.Array[ctypes.c_long]") -> None:
        self._request(_SETREGS, 0, ctypes.addressof(registers))

    def call(self, instruction: int, number: int, *arguments: int) -> int:
        """Has the thread make a system call, which changes its registers."""
        registers, mask, everything = self._registers(), ctypes.c_long(), ctypes.c_long(-1)
        names = (RIP, ORIG_RAX, RAX, RDI, RSI, RDX, R10, R8, R9)
        for name, value in zip(names, (instruction, -1, number, *arguments), strict=True):
            registers[name] = value
        self._request(_GETSIGMASK, 8, ctypes.addressof(mask))
        self._request(_SETSIGMASK, 8, ctypes.addressof(everything))
        self.set_registers(registers)
        for _ in ("entry", "exit"):
            self._request(_SYSCALL)
            while (stop := self._next_stop()) != _AT_CALL:  # a SIGSTOP takes effect on release
                self._request(_SYSCALL, 0, stop if stop < signal.NSIG else 0)
        self._request(_SETSIGMASK, 8, ctypes.addressof(mask))
        result: int = self._registers()[RAX]
        return result

    def release(self) -> None:
        try:
            self._request(_DETACH)
        except ProcessLookupError:
            self._pass_on_its_end()

    def _pass_on_its_end(self) -> None:
        """A parent hears of a death only after the tracer. Our own children are left to the main thread."""
        try:
            facts = status_of(self.thread)
            if facts["PPid"] != str(os.getpid()) or facts["Tgid"] != facts["Pid"]:
                os.waitid(os.P_PID, self.thread, os.WEXITED | _ANY_THREAD)
        except OSError:
            pass

    def _registers(self) -> "ctypes.Array[ctypes.c_long]":
        registers = Registers()
        self._request(_GETREGS, 0, ctypes.addressof(registers))
        return registers

    def _next_stop(self) -> int:
        try:
            event = os.waitid(os.P_PID, self.thread, os.WSTOPPED | os.WEXITED | os.WNOWAIT | _ANY_THREAD)
        except ChildProcessError:
            event = None
        if event is None or event.si_code not in (os.CLD_TRAPPED, os.CLD_STOPPED):
            raise ProcessLookupError
        return event.si_status

    def _request(self, request: int, address: int = 0, data: int = 0) -> None:
        if _ptrace(request, self.thread, address, data):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def status_of(thread: int) -> dict[str, str]:
    with open(f"/proc/{thread}/status", "rb") as file:
        lines = file.read().decode("latin-1").split("\n")[1:]
    return {name: value for name, _, value in (line.partition(":\t") for line in lines)}
