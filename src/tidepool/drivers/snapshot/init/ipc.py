"""The objects of the sandbox's IPC namespace, which CRIU is in itself and so would pass over."""

import ctypes
import os
import struct

from tidepool.drivers.sandbox.init.seccomp import checked, libc
from tidepool.drivers.snapshot.init.job import Job, read, write
from tidepool.drivers.snapshot.init.part import Part, lasting
from tidepool.drivers.snapshot.init.privileges import hide
from tidepool.drivers.snapshot.layout import HIDDEN_SCRATCH

_CREATE_NEW = 0o13000  # with no memory reserved, as it may be larger than this host's
_REMOVED, _REMOVE, _SET, _GET = 0o1000, 0, 1, 2
_MODE = 20  # its place in a segment's status
# The kernel shows nobody what it must undo to a semaphore when a process ends.
_DECLINED = {"sem": "System V semaphores", "msg": "System V message queues"}


class Ipc(Part):
    """Its record has each shared segment's key, id, mode and size. Their content goes with the memory."""

    name = "segments"

    def begin(self, environment: "dict[str, str]") -> None:
        is_mounted = not libc.mount(b"mqueue", HIDDEN_SCRATCH.encode(), b"mqueue", ctypes.c_ulong(0), None)
        if not is_mounted and "\tmqueue\n" in read("/proc/filesystems"):
            checked(-1)
        self._queues = hide(HIDDEN_SCRATCH) if is_mounted else None

    def check(self, job: Job) -> None:
        for kind, name in _DECLINED.items():
            if _listed(kind):
                raise lasting(f"The job uses {name}")
        if self._queues and os.listdir(self._queues):
            raise lasting("The job uses POSIX message queues")

    def save(self, job: Job) -> "list[list[int]]":
        return [
            [int(key), int(number), int(mode, 8), int(size)] for key, number, mode, size, *_ in _listed("shm")
        ]

    def prepare(self, image: str, record: "list[list[int]]") -> None:
        for key, number, _, size in record:
            write("/proc/sys/kernel/shm_next_id", int(number))
            if checked(libc.shmget(int(key), ctypes.c_size_t(size), _CREATE_NEW | 0o700)) != number:
                raise OSError(f"shared segment {number} got another id")

    def restore(self, job: Job, record: "list[list[int]]") -> None:
        for _, number, mode, _ in record:
            checked(libc.shmctl(int(number), _GET, status := ctypes.create_string_buffer(112)))
            struct.pack_into("H", status, _MODE, mode & 0o777)
            checked(libc.shmctl(int(number), _SET, status))
            if mode & _REMOVED:
                checked(libc.shmctl(int(number), _REMOVE, None))


def _listed(kind: str) -> "list[list[str]]":
    path = f"/proc/sysvipc/{kind}"
    return [line.split() for line in read(path).splitlines()[1:]] if os.path.exists(path) else []
