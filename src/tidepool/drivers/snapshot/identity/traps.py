"""Catches a restored job's calls that would show the new host, and sends each caller into the shim.

The filter passes such a call only from the shim, so no program can get round it, however it was linked.
"""

import ctypes
import errno
import os
import struct
import time

from tidepool.drivers.sandbox.init import seccomp
from tidepool.drivers.sandbox.init.exits import Exits
from tidepool.drivers.sandbox.init.seccomp import ALLOW, ARGUMENTS, IF_ANY_BIT, IF_EQUAL, LOAD, NOTIFY, step
from tidepool.drivers.snapshot.identity.exposed import Exposed
from tidepool.drivers.snapshot.identity.layout import CODE_SIZE, ENGINE_COOKIE, NOT_PLAIN_READING, WAYS_IN
from tidepool.drivers.snapshot.identity.places import Places
from tidepool.drivers.snapshot.identity.shim import Shim
from tidepool.drivers.snapshot.identity.worker import Worker
from tidepool.drivers.snapshot.init import refusals
from tidepool.drivers.snapshot.init.job import Fields
from tidepool.drivers.snapshot.layout import DIVERTER

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Callable

_IS_WAITING = 0x40082102
_SIGCHLD, _NOT_FOR_STOPS = 17, 1
_ADDRESS = 8  # of the caller, for a filter to load
_SIGACTION = 13
_ABSOLUTE = 1
_SET_FS = 0x1002  # see engine/shim/raw_clock.c
_ALWAYS_RESTART = -513  # a result that the kernel acts on if the thread is about to stop
_ANY_THREAD = 0x40000000
_EXECUTABLE, _OF_THE_LOADER = 4, 0x800  # PROT_EXEC, and MAP_DENYWRITE
_FAR = 1 << 41  # as a rule, only a folder has such positions. Also in engine/shim/folders.c.
# These are also in engine/diverter.c.
_CALLER = struct.Struct("q24s")
_HELD, _SERVED, _AFTER_A_CALL_OFF = 1, 2, 4
# These two are also in engine/edits/identity.toml.
_ENGINE = 0x6F00_0000  # where it is linked
_RESTORED = 0x7D1E  # a signal's number, by which it tells that a process's memory is back


def _argument(index: int) -> bytes:
    return step(LOAD, ARGUMENTS + 8 * index)


def _passes_if(index: int, value: int, equals: bool = True) -> bytes:
    low = step(IF_EQUAL, value % 2**32, 0, 3 if equals else 2)
    high = step(IF_EQUAL, value >> 32, not equals, equals)
    return _argument(index) + low + step(LOAD, ARGUMENTS + 8 * index + 4) + high + ALLOW


def _passes_unless_it_has(index: int, bit: int) -> bytes:
    return _argument(index) + step(IF_ANY_BIT, bit, 1) + ALLOW


def _passes_from(start: int, size: int) -> bytes:
    high = step(LOAD, _ADDRESS + 4) + step(IF_EQUAL, start >> 32, 0, 4)
    low = step(LOAD, _ADDRESS) + step(seccomp.AND, -size % 2**32) + step(IF_EQUAL, start % 2**32, 0, 1)
    return high + low + ALLOW


def _rules(place: int, shifts_raw_clock: bool) -> dict[int, bytes]:
    """`is_ours` in engine/shim/entry.c says the same."""
    is_cpu_clock = step(IF_ANY_BIT, 1 << 31, 3) + step(IF_EQUAL, 2, 2) + step(IF_EQUAL, 3, 1)
    only_reads = step(IF_ANY_BIT, NOT_PLAIN_READING, 0, 1) + ALLOW
    is_far = step(LOAD, ARGUMENTS + 12) + step(IF_ANY_BIT, -(_FAR >> 32) % 2**32, 5)
    is_absolute = _argument(2) + step(IF_EQUAL, 0, 1) + ALLOW
    is_raw_clock = step(IF_EQUAL, time.CLOCK_MONOTONIC_RAW, 4) * shifts_raw_clock
    limits_addresses = step(IF_EQUAL, 9, 1) + ALLOW
    exceptions = {
        **(
            {158: _argument(0) + step(IF_EQUAL, _SET_FS, 1) + ALLOW} if shifts_raw_clock else {}
        ),  # arch_prctl
        **dict.fromkeys((78, 217), b""),  # getdents
        **dict.fromkeys((98, 100, _SIGACTION), b""),  # getrusage, times
        228: _argument(0) + is_raw_clock + is_cpu_clock + ALLOW,  # clock_gettime
        230: _passes_unless_it_has(1, _ABSOLUTE) + _argument(0) + is_cpu_clock + ALLOW,  # clock_nanosleep
        223: _passes_unless_it_has(1, _ABSOLUTE),  # timer_settime
        317: _argument(0) + step(IF_EQUAL, 1, 1) + ALLOW,  # seccomp, if it adds a filter
        157: _argument(0) + step(IF_EQUAL, 22, 1) + ALLOW,  # prctl, likewise
        **dict.fromkeys((97, 160), _argument(0) + limits_addresses),  # getrlimit, setrlimit
        302: _argument(1) + limits_addresses,  # prlimit
        9: _passes_unless_it_has(2, _EXECUTABLE) + _passes_unless_it_has(3, _OF_THE_LOADER),  # mmap
        61: _passes_if(3, 0),  # wait4, if it asks for the usage
        247: _passes_if(4, 0),  # waitid
        2: _argument(1) + only_reads,  # open, which may be of /proc/PID/stat
        257: _argument(2) + only_reads,  # openat
        8: is_far + _passes_if(1, 0, equals=False) + is_absolute,  # lseek, far or to the start
        17: _passes_if(3, 0, equals=False),  # pread from there
        **dict.fromkeys((4, 6, 5, 332, 262), b""),  # the stat calls. The filter looks for the last first.
    }
    callers = _passes_from(place, CODE_SIZE) + _passes_from(_ENGINE, 1 << 22) + _passes_if(5, ENGINE_COOKIE)
    rules: dict[int, bytes] = {}
    following = 0  # each jumps to the last one's end, or the filter would be too long for its other jumps
    for number, exception in exceptions.items():
        rules[number] = exception + (step(seccomp.JUMP, following) if rules else callers + NOTIFY)
        following += len(exception) // 8 + 1 + (len(rules) > 1)
    return dict(reversed(rules.items()))


def listen(
    shim: Shim, places: Places, watchers: "list[seccomp.Watcher]", exits: Exits, shifts_raw_clock: bool
) -> "Callable[[Callable[[], int]], int]":
    """Returns what starts a process under the filter, refusals included. Process 1 stays free of it."""
    rules, filtered, exposed = (
        {seccomp.NATIVE: _rules(shim.place(), shifts_raw_clock)},
        Worker(),
        Exposed(exits),
    )
    watchers = [*watchers, exposed]
    all_rules = [rules, *(each.rules for each in watchers)]
    listener = filtered.begin(lambda: seccomp.install(all_rules, refusals.code()))()
    seccomp.libc.syscall(_SIGACTION, _SIGCHLD, struct.pack("4Q", 0, _NOT_FOR_STOPS, 0, 0), None, 8)
    seccomp.start_vital(Traps(listener, shim, places, exposed).serve, rules, watchers)
    return lambda start: filtered.begin(start)()


class Traps:
    def __init__(self, listener: int, shim: Shim, places: Places, exposed: Exposed) -> None:
        self._listener, self._places, self._exposed = listener, places, exposed
        self._caller = ctypes.create_string_buffer(_CALLER.size)
        self._call = ctypes.create_string_buffer(seccomp.NOTIFICATION.size)
        self._diverter = ctypes.CDLL(DIVERTER)
        self._code = shim.code()
        self._diverter.set_up(listener, self._code, len(self._code), self._call, self._caller)

    def serve(self, rules: "seccomp.Rules", watchers: "list[seccomp.Watcher]") -> None:
        """The diverter starts most new programs by itself, and hands on a sample for their places."""
        while True:
            news = self._diverter.receive(self._exposed.are_any())
            if news & _AFTER_A_CALL_OFF:
                self._exposed.called_off()
            self._exposed.look()
            call, thread, architecture, number, _ = notification = seccomp.parse(self._call.raw)
            if news & _SERVED:
                self._note_place(thread, number)
                self._diverter.let_go()
            elif news & _HELD and number in rules.get(architecture, ()):
                self._answer(notification)
            elif news & _HELD:
                seccomp.show(watchers, notification)
                seccomp.respond(self._listener, call)

    def _answer(self, notification: "seccomp.Notification") -> None:
        _, thread, _, number, arguments = notification
        is_restored = number == _SIGACTION and arguments[0] == _RESTORED
        if not is_restored:
            self._note_place(thread, number)  # once it is let go, a brief program may end before we look
        while (result := self._diverter.divert(WAYS_IN["from_restore" if is_restored else "from_trap"])) < 0:
            if result == -errno.ESRCH or self._answer_under_tracer(notification):
                return
        if result:
            _pass_on_its_end(thread)

    def _note_place(self, thread: int, number: int) -> None:
        self._places.note(thread, number, *_CALLER.unpack(self._caller))

    def _answer_under_tracer(self, notification: "seccomp.Notification") -> bool:
        """False if it is worth trying again to hold the thread."""
        call, thread, _, number, arguments = notification
        try:
            if not (tracer := int((own := _status_of(thread))["TracerPid"])):
                # A tracer outside the sandbox is not shown. The wait is in this state only once a stop or
                # a signal is pending, so the kernel will act on the result.
                if own["State"].startswith("D"):
                    seccomp.respond(self._listener, call, _ALWAYS_RESTART)
                return _has_gone(self._listener, call)
            facts = _status_of(tracer)
        except OSError:
            return _has_gone(self._listener, call)
        if not int(facts["CapPrm"], 16):  # the job's own debugger
            if int(own["SigCgt"], 16) or not self._diverter.lead_in():
                if number == _SIGACTION:
                    self._exposed.note_wide(thread, arguments[1])
                seccomp.respond(self._listener, call)
        elif facts["State"].startswith("S"):  # the engine, which sleeps only once it has asked for a stop
            seccomp.respond(self._listener, call, _ALWAYS_RESTART)
        else:
            time.sleep(0.0001)
            return False
        return True


def _pass_on_its_end(thread: int) -> None:
    """A parent hears of a death only after the tracer. Our own children are left to the main thread."""
    try:
        facts = _status_of(thread)
        if facts["PPid"] != str(os.getpid()) or facts["Tgid"] != facts["Pid"]:
            os.waitid(os.P_PID, thread, os.WEXITED | _ANY_THREAD)
    except OSError:
        pass


def _status_of(thread: int) -> Fields:
    return Fields(f"/proc/{thread}/status")


def _has_gone(listener: int, call: int) -> bool:
    return bool(seccomp.libc.ioctl(listener, ctypes.c_ulong(_IS_WAITING), struct.pack("Q", call)))
