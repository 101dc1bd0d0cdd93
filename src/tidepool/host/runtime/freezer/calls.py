"""The system call in which a thread sleeps, and what would become of it if the thread were woken."""

import ctypes
import os
from typing import NamedTuple

BRIEF_MILLISECONDS = 1000
_NUMBERS = {  # on x86_64, and on arm64
    "read": ((0,), (63,)),
    "readv": ((19,), (65,)),
    "write": ((1,), (64,)),
    "writev": ((20,), (66,)),
    "pwritev2": ((328,), (287,)),
    "sendto": ((44,), (206,)),
    "sendmsg": ((46,), (211,)),
    "sendmmsg": ((307,), (269,)),
    "recvfrom": ((45,), (207,)),
    "recvmsg": ((47,), (212,)),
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
    # semop, semtimedop, io_getevents, accept and accept4
    "other wait": ((65, 220, 208, 43, 288), (193, 192, 4, 202, 242)),
    # the waits for a child or a handler, and restart_syscall
    "restarted": ((61, 247, 34, 130, 219), (260, 95, 133, 128)),
    "vfork": ((56, 58, 435), (220, 435)),  # and the clones, which can do the same
}
IS_X86_64 = os.uname().machine == "x86_64"
NAMES = {number: name for name, numbers in _NUMBERS.items() for number in numbers[0 if IS_X86_64 else 1]}
READS = ("read", "readv", "recvfrom", "recvmsg", "splice", "tee")  # of the descriptor that comes first
POLLS = ("poll", "epoll_wait", "epoll_pwait2")
UNMENDABLE_SENDS = ("splice", "vmsplice", "sendmmsg")
_SENDS = ("write", "writev", "pwritev2", "sendto", "sendmsg", "sendfile", *UNMENDABLE_SENDS)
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
    def is_mendable_write(self) -> bool:
        return IS_X86_64 and self.name in ("write", "writev")

    @property
    def flags(self) -> int:
        place = {"sendto": 3, "recvfrom": 3, "sendmsg": 2, "recvmsg": 2}.get(self.name)
        return self.arguments[place] if place else 0

    @property
    def resumes_unseen(self) -> bool:
        """A wait that begins anew ends late, but a brief one would otherwise end during the capture."""
        if self.name == "epoll_wait":
            return IS_X86_64 and ctypes.c_int(self.arguments[3]).value <= BRIEF_MILLISECONDS
        return self.name in ("read", "futex", "poll", "sleep", "restarted")


def current(pid: int, thread: int) -> Call:
    """It has no name if the thread runs, or hides itself."""
    try:
        with open(f"/proc/{pid}/task/{thread}/syscall", "rb", buffering=0) as file:
            number, *arguments = file.read(256).split()
        return Call(NAMES.get(int(number), ""), tuple(int(word, 16) for word in arguments[:6]))
    except (OSError, ValueError):
        return Call()


def memory(thread: int, address: int, length: int) -> bytes:
    with open(f"/proc/{thread}/mem", "rb", buffering=0) as file:
        return os.pread(file.fileno(), length, address)
