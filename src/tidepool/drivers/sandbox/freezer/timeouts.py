"""The waits that begin their timeout anew when they are restarted, on x86_64."""

import ctypes
import errno
import socket
import struct
import time
from typing import NamedTuple

from tidepool.drivers.sandbox.freezer import calls

_NANOSLEEP, _CLOCK_NANOSLEEP, _FUTEX, _CONNECT = 35, 230, 202, 42
# By number: which argument is the timeout.
_IN_MILLISECONDS = {7: 2, 232: 3, 281: 3}  # poll, epoll_wait and epoll_pwait
_IN_A_TIMESPEC = {
    _NANOSLEEP: (0, 0),
    _CLOCK_NANOSLEEP: (2, 0),
    _FUTEX: (3, errno.ETIMEDOUT),
    128: (2, errno.EAGAIN),  # sigtimedwait
    220: (3, errno.EAGAIN),  # semtimedop
    441: (3, 0),  # epoll_pwait2
    208: (4, 0),  # io_getevents
    333: (4, 0),  # io_pgetevents
}
_READS = (0, 19, 327)
_OF_A_SOCKET = {
    # read, readv, preadv2, recvfrom, recvmsg, recvmmsg, accept and accept4
    **dict.fromkeys((*_READS, 45, 47, 299, 43, 288), socket.SO_RCVTIMEO),
    # write, writev, pwritev2, sendto, sendmsg, sendmmsg and sendfile
    **dict.fromkeys((1, 20, 328, 44, 46, 307, 40, _CONNECT), socket.SO_SNDTIMEO),
}
_STEADY_CLOCKS = (time.CLOCK_REALTIME, time.CLOCK_MONOTONIC, 7, 11)  # and CLOCK_BOOTTIME and CLOCK_TAI
_TIMER_ABSTIME, _FUTEX_COMMAND = 1, 0x7F


class Timeout(NamedTuple):
    seconds: float  # of the restarted call
    result: int  # once that has passed
    left: float | None = None  # if the kernel has said


def timeout_of(thread: int, number: int, arguments: tuple[int, ...], has_begun: bool) -> Timeout | None:
    """Of a call that has just been interrupted. select, ppoll and the absolute waits keep their own time."""
    if number in _IN_MILLISECONDS:
        milliseconds = ctypes.c_int(arguments[_IN_MILLISECONDS[number]]).value
        return Timeout(milliseconds / 1000, 0) if milliseconds > 0 else None
    if number in _READS and (terminal := calls.raw_terminal(thread, arguments[0]))[1]:
        return Timeout(terminal[1], 0) if has_begun or not terminal[0] else None
    if number in _OF_A_SOCKET:
        whole, micro = struct.unpack(
            "2q", calls.socket_option(thread, arguments[0], _OF_A_SOCKET[number], 16)
        )
        is_pending = number == _CONNECT and calls.memory(thread, arguments[1], 1)[0] != socket.AF_UNIX
        error = errno.EINPROGRESS if is_pending else errno.EAGAIN
        return Timeout(whole + micro / 1e6, -error) if whole or micro else None
    if number not in _IN_A_TIMESPEC or (number == _FUTEX and arguments[1] & _FUTEX_COMMAND):
        return None
    if number == _CLOCK_NANOSLEEP and (arguments[1] & _TIMER_ABSTIME or arguments[0] not in _STEADY_CLOCKS):
        return None
    place, error = _IN_A_TIMESPEC[number]
    if not (arguments[place] and (seconds := _seconds(thread, arguments[place]))):
        return None
    has_left = number in (_NANOSLEEP, _CLOCK_NANOSLEEP) and arguments[place + 1]
    return Timeout(seconds, -error, _seconds(thread, arguments[place + 1]) if has_left else None)


def _seconds(thread: int, address: int) -> float:
    whole, nano = calls.words(thread, address, 2)
    return whole + nano / 1e9
