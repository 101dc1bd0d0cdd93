"""The system call in which a thread sleeps, and what would become of it if the thread were woken."""

import ctypes
import os
import socket
import struct
import termios
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import NamedTuple

from tidepool import linux, process_tree

BRIEF_MILLISECONDS = 1000
_TERMINALS = 136  # the major number of /dev/pts
_libc = ctypes.CDLL(None, use_errno=True)
_NUMBERS = {  # on x86_64, and on arm64
    "read": ((0,), (63,)),
    "readv": ((19,), (65,)),
    "pread": ((17,), (67,)),
    "preadv": ((295, 327), (69, 286)),
    "write": ((1,), (64,)),
    "writev": ((20,), (66,)),
    "pwritev2": ((328,), (287,)),
    "sendto": ((44,), (206,)),
    "sendmsg": ((46,), (211,)),
    "sendmmsg": ((307,), (269,)),
    "recvfrom": ((45,), (207,)),
    "recvmsg": ((47,), (212,)),
    "recvmmsg": ((299,), (243,)),
    "io_getevents": ((208, 333), (4, 292)),
    "copy_file_range": ((326,), (285,)),
    "sendfile": ((40,), (71,)),
    "splice": ((275,), (76,)),
    "vmsplice": ((278,), (75,)),
    "tee": ((276,), (77,)),
    "getrandom": ((318,), (278,)),
    "sigtimedwait": ((128,), (137,)),
    "futex": ((202,), (98,)),
    "epoll_pwait2": ((441,), (441,)),
    "epoll_wait": ((232, 281), (22,)),
    "poll": ((7, 271, 23, 270), (73, 72)),  # and select
    "sleep": ((35, 230), (101, 115)),
    # semop, semtimedop, accept, accept4 and connect
    "other wait": ((65, 220, 43, 288, 42), (193, 192, 202, 242, 203)),
    "io_uring_enter": ((426,), (426,)),
    "restarted": ((61, 247, 34, 130), (260, 95, 133)),  # the waits for a child or a handler
    "resumed": ((219,), (128,)),  # restart_syscall, which finishes a sleep or a poll that was interrupted
    "vfork": ((56, 58, 435), (220, 435)),  # and the clones, which can do the same
}
_NARROW_NUMBERS = {  # in a 32-bit program on each
    "read": ((3,), (3,)),
    "readv": ((145,), (145,)),
    "pread": ((180,), (180,)),
    "preadv": ((333, 378), (361, 392)),
    "write": ((4,), (4,)),
    "writev": ((146,), (146,)),
    "pwritev2": ((379,), (393,)),
    "sendto": ((369,), (289, 290)),
    "sendmsg": ((370,), (296,)),
    "sendmmsg": ((345,), (374,)),
    "recvfrom": ((371,), (291, 292)),
    "recvmsg": ((372,), (297,)),
    "recvmmsg": ((337,), (365,)),
    "io_getevents": ((247,), (245,)),
    "copy_file_range": ((377,), (391,)),
    "sendfile": ((187, 239), (187, 239)),
    "splice": ((313,), (340,)),
    "vmsplice": ((316,), (343,)),
    "tee": ((315,), (342,)),
    "getrandom": ((355,), (384,)),
    "sigtimedwait": ((177, 421), (177, 421)),
    "futex": ((240, 422), (240, 422)),
    "epoll_pwait2": ((441,), (441,)),
    "epoll_wait": ((256, 319), (252, 346)),
    "poll": ((168, 309, 82, 142, 308, 413, 414), (168, 336, 142, 335, 413, 414)),
    "sleep": ((162, 267, 407), (162, 265, 407)),
    "other wait": ((117, 420, 364, 362, 417), (298, 312, 420, 285, 366, 283, 417)),
    "io_uring_enter": ((426,), (426,)),
    "restarted": ((7, 114, 284, 29, 179), (114, 280, 29, 179)),
    "resumed": ((0,), (0,)),
    "vfork": ((120, 190, 435), (120, 190, 435)),
}
_SOCKETCALL = 102  # through which a program for i386 may make these, each with its count of arguments
_SOCKET_CALLS = {
    3: ("other wait", 3),
    5: ("other wait", 3),
    19: ("other wait", 5),
    18: ("other wait", 4),
    9: ("sendto", 4),
    11: ("sendto", 6),
    10: ("recvfrom", 4),
    12: ("recvfrom", 6),
    16: ("sendmsg", 3),
    17: ("recvmsg", 3),
    20: ("sendmmsg", 4),
}
IS_X86_64 = os.uname().machine == "x86_64"
NAMES, NARROW_NAMES = (
    {number: name for name, numbers in table.items() for number in numbers[0 if IS_X86_64 else 1]}
    for table in (_NUMBERS, _NARROW_NUMBERS)
)
WAITS = (
    *("sigtimedwait", "epoll_wait", "epoll_pwait2", "io_getevents", "io_uring_enter", "other wait"),
    *("read", "readv", "pread", "preadv", "recvfrom", "recvmsg", "recvmmsg"),
)
UNLISTED = "unlisted"  # the name of any other call that a held thread has just made
ENDLESS_DEVICES = ("/dev/zero", "/dev/full", "/dev/random", "/dev/urandom")
READS = ("read", "readv", "recvfrom", "recvmsg", "splice", "tee")  # of the descriptor that comes first
OFTEN_SHORT = ("splice", "vmsplice", "sendmmsg", "copy_file_range")  # so a short count proves no cut
_SENDS = ("write", "writev", "pwritev2", "sendto", "sendmsg", "sendfile", *OFTEN_SHORT)
MSG_PEEK, MSG_WAITALL = 0x2, 0x100


class Call(NamedTuple):
    name: str = ""
    arguments: tuple[int, ...] = ()

    @property
    def is_transfer(self) -> bool:
        """Whether it may have moved a part of its data, and be waiting to move the rest."""
        if self.name in ("recvfrom", "recvmsg"):
            return self.flags & (MSG_WAITALL | MSG_PEEK) == MSG_WAITALL
        return self.name in _SENDS

    @property
    def fails_if_woken(self) -> bool:
        """With EINTR, though no handler has run. The kernel itself restarts the other listed calls."""
        return self.name in (*WAITS, "tee", UNLISTED) or self.is_transfer

    @property
    def is_mendable_write(self) -> bool:
        return self.name in ("write", "writev")

    @property
    def flags(self) -> int:
        place = {"sendto": 3, "recvfrom": 3, "sendmsg": 2, "recvmsg": 2, "sendmmsg": 3, "recvmmsg": 3}.get(
            self.name
        )
        return self.arguments[place] if place else 0

    @property
    def resumes_unseen(self) -> bool:
        """A wait that begins anew ends late, but a brief one would otherwise end during the capture."""
        if self.name == "epoll_wait":
            return ctypes.c_int(self.arguments[3]).value <= BRIEF_MILLISECONDS
        return self.name in ("read", "futex", "poll", "sleep", "restarted", "resumed")


def current(pid: int, thread: int) -> Call:
    """It has no name if the thread runs, or hides itself."""
    try:
        with open(f"/proc/{pid}/task/{thread}/syscall", "rb", buffering=0) as file:
            number, *arguments = file.read(256).split()
        values = tuple(int(word, 16) for word in arguments)  # the last two are its stack and its place
        if values and max(values[-2:]) < 1 << 32 and is_32_bit(thread):
            return narrow(thread, int(number), values[:6])
        return Call(NAMES.get(int(number), ""), values[:6])
    except (OSError, ValueError, struct.error):
        return Call()


def narrow(thread: int, number: int, arguments: tuple[int, ...], otherwise: str = "") -> Call:
    """A 32-bit program's."""
    if IS_X86_64 and number == _SOCKETCALL and arguments[0] in _SOCKET_CALLS:
        name, count = _SOCKET_CALLS[arguments[0]]
        return Call(name, struct.unpack("6I", memory(thread, arguments[1], 4 * count).ljust(24, b"\0")))
    return Call(NARROW_NAMES.get(number, otherwise), arguments)


def words(thread: int, address: int, count: int) -> tuple[int, ...]:
    """Of the size of its program's pointers."""
    layout = _layout(thread, count)
    return layout.unpack(memory(thread, address, layout.size))


def put_words(thread: int, address: int, *values: int) -> None:
    put_memory(thread, address, _layout(thread, len(values)).pack(*values))


def put_memory(thread: int, address: int, content: bytes) -> None:
    _move("process_vm_writev", thread, address, ctypes.create_string_buffer(content, len(content)))


def word_size(thread: int) -> int:
    return _layout(thread, 1).size


def _layout(thread: int, count: int) -> struct.Struct:
    return struct.Struct(f"{count}{'I' if is_32_bit(thread) else 'Q'}")


@contextmanager
def borrowed(thread: int, descriptor: int) -> Iterator[int]:
    with ExitStack() as stack:
        leader = int(process_tree.read_fields(f"/proc/{thread}/status").get("Tgid", thread))
        stack.callback(os.close, process := linux.pidfd_open(leader))
        stack.callback(os.close, copy := linux.pidfd_getfd(process, ctypes.c_int(descriptor).value))
        yield copy


@contextmanager
def path_of(thread: int, descriptor: int) -> Iterator[str]:
    """/proc hides the descriptors of an undumpable process even from its tracer."""
    if os.access(f"/proc/{thread}/fd", os.X_OK):
        yield f"/proc/{thread}/fd/{descriptor & 0xFFFFFFFF}"
    else:
        with borrowed(thread, descriptor) as copy:
            yield f"/proc/self/fd/{copy}"


def raw_terminal(thread: int, descriptor: int) -> tuple[int, float]:
    """The bytes and the seconds that a read of it waits for: VMIN and VTIME. Zeros for anything else."""
    with path_of(thread, descriptor) as path:
        if os.major(os.stat(path).st_rdev) != _TERMINALS:
            return 0, 0
    with borrowed(thread, descriptor) as copy:
        try:
            _, _, _, modes, _, _, special = termios.tcgetattr(copy)
        except termios.error:  # it has been hung up
            return 0, 0
        if modes & termios.ICANON or not os.get_blocking(copy):
            return 0, 0
        return special[termios.VMIN], special[termios.VTIME] / 10


def socket_option(thread: int, descriptor: int, option: int, size: int) -> bytes:
    """Zeros if that is no socket."""
    with borrowed(thread, descriptor) as copy:
        value = ctypes.create_string_buffer(size)  # a Python socket could change the job's blocking mode
        ctypes.CDLL(None).getsockopt(copy, socket.SOL_SOCKET, option, value, ctypes.byref(ctypes.c_int(size)))
        return value.raw


def is_32_bit(thread: int) -> bool:
    try:
        with open(f"/proc/{thread}/exe", "rb", buffering=0) as program:
            return program.read(5) == b"\x7fELF\x01"
    except OSError:
        return False


def memory(thread: int, address: int, length: int) -> bytes:
    content = ctypes.create_string_buffer(length)
    count = _move("process_vm_readv", thread, address, content)
    return content.raw[:count]


def _move(how: str, thread: int, address: int, content: "ctypes.Array[ctypes.c_char]") -> int:
    """Unlike /proc's file, these also reach an undumpable process."""
    ours, theirs = (struct.pack("2Q", at, len(content)) for at in (ctypes.addressof(content), address))
    one = ctypes.c_ulong(1)
    if (count := int(_libc[how](thread, ours, one, theirs, one, ctypes.c_ulong(0)))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return count
