"""Process 1's own look at what a frozen job has open."""

import _socket
import fcntl
import os
import struct

from tidepool.drivers.sandbox.init.seccomp import checked, libc
from tidepool.drivers.snapshot.init.job import Descriptor, Job

_PIDFD_GETFD, _FIONREAD = 438, 0x541B


class Borrowed:
    """A block in which the job's open file is ours too."""

    def __init__(self, descriptor: Descriptor) -> None:
        process = os.pidfd_open(descriptor.pid)
        try:
            self.number = checked(libc.syscall(_PIDFD_GETFD, process, descriptor.number, 0))
        finally:
            os.close(process)

    def __enter__(self) -> int:
        return self.number

    def __exit__(self, *_: object) -> None:
        os.close(self.number)


class BorrowedSockets:
    """Each of the job's once, with the name of a process that has it."""

    def __init__(self, job: Job) -> None:
        self._job = job
        self._sockets: list[tuple[str, _socket.socket]] = []

    def __enter__(self) -> "list[tuple[str, _socket.socket]]":
        found = {each.target: (owner.name, each) for owner in self._job.living for each in owner.descriptors}
        try:
            for name, each in found.values():
                if each.target.startswith("socket:"):
                    self._sockets.append((name, _socket.socket(fileno=Borrowed(each).number)))
        except BaseException:
            self.__exit__()
            raise
        return self._sockets

    def __exit__(self, *_: object) -> None:
        """A traceback could keep them, and then a peer would not see the job close one."""
        for _name, each in self._sockets:
            each.close()


def unread(number: int) -> int:
    count: int = struct.unpack("i", fcntl.ioctl(number, _FIONREAD, bytes(4)))[0]
    return count
