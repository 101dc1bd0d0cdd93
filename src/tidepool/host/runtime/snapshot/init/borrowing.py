"""Process 1's own look at what a frozen job has open."""

import _socket
import fcntl
import os
import struct

from tidepool.host.runtime.init.seccomp import libc
from tidepool.host.runtime.snapshot.init.job import Descriptor
from tidepool.host.runtime.snapshot.init.privileges import checked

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


def borrow_socket(descriptor: Descriptor) -> _socket.socket:
    return _socket.socket(fileno=Borrowed(descriptor).number)


def unread(number: int) -> int:
    count: int = struct.unpack("i", fcntl.ioctl(number, _FIONREAD, bytes(4)))[0]
    return count
