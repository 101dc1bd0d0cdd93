"""Tells whether a stop has cut short a thread's call, on arm64 too."""

import errno
import os
import struct
from contextlib import suppress

from tidepool.drivers.sandbox.freezer import calls, ptrace
from tidepool.drivers.sandbox.freezer.calls import Call

_ARM, _ARM64 = struct.Struct("18I"), struct.Struct("34Q")
_ARM_CALL, _THUMB_CALL, _ARM64_CALL = b"\0\0\0\xef", b"\0\xdf", b"\x01\0\0\xd4"  # `svc 0`
_PAGE = 4096


def is_cut(thread: int) -> bool:
    """The thread must be held. A count that was short for another reason looks the same."""
    try:
        return has_ended_early(thread, *_ended_call(thread, ptrace.register_bytes(thread)))
    except (OSError, struct.error):
        return os.path.exists(f"/proc/{thread}/fd/1")  # unless it has gone


def _ended_call(thread: int, registers: bytes) -> tuple[Call, int]:
    """The call and its result. ARM keeps no record of the call, and puts the result over an argument."""
    if len(registers) == _ARM.size:
        words = _ARM.unpack(registers)
        if calls.memory(thread, words[15] - 4, 4).endswith((_ARM_CALL, _THUMB_CALL)):
            return calls.narrow(thread, words[7], words[:6], calls.UNLISTED), _signed(words[0], 32)
    if len(registers) == _ARM64.size:
        words = _ARM64.unpack(registers)
        if calls.memory(thread, words[32] - 4, 4) == _ARM64_CALL:
            return Call(calls.NAMES.get(words[8], calls.UNLISTED), words[:6]), _signed(words[0], 64)
    return Call(), 0


def has_ended_early(thread: int, call: Call, result: int) -> bool:
    if result <= 0:
        return result == -errno.EINTR and call.fails_if_woken
    if call.name == "getrandom":
        return result < call.arguments[1]
    if call.name == "read":  # a device gives up only between pages
        return result < call.arguments[2] and not result % _PAGE and _has_endless_device(thread)
    return call.is_transfer and call.name not in calls.OFTEN_SHORT and result < _length(thread, call)


def _length(thread: int, call: Call) -> int:
    _, second, third, fourth = call.arguments[:4]
    if call.name in ("sendmsg", "recvmsg"):
        second, third = calls.words(thread, second, 4)[2:]
    if call.name in ("sendmsg", "recvmsg", "writev", "pwritev2"):
        return sum(calls.words(thread, second, 2 * third)[1::2])
    return fourth if call.name == "sendfile" else third


def _has_endless_device(thread: int) -> bool:
    for number in os.listdir(f"/proc/{thread}/fd"):
        with suppress(FileNotFoundError):
            if os.readlink(f"/proc/{thread}/fd/{number}") in calls.ENDLESS_DEVICES:
                return True
    return False


def _signed(word: int, bits: int) -> int:
    return word - (1 << bits) if word >> (bits - 1) else word
