"""A tripwire is an empty mount that is marked to expire. Any look at it clears the mark, even `lstat`.

So our own searches of a sandbox must leave out `mounted()`. See journal/unsent-files.md.
"""

import ctypes
import errno
import marshal
import os
import stat

from tidepool.drivers.sandbox.init.seccomp import checked, libc
from tidepool.model.job_paths import WIRE

SOURCE = f"/run/{WIRE}"  # which each of the others is bound from
IN_DOUBT = "the machine's mounts changed during the check"
READ_ONLY_AND_INERT, _BIND, _EXPIRE_WITHOUT_FOLLOWING = 0xF, 0x1000, 0xC
_GET_OWNER = 0xB701


def mount_points(process: str = "/proc/self", proc: "int | None" = None, having: str = "") -> "set[bytes]":
    with open(os.open(f"{process}/mountinfo", os.O_RDONLY, dir_fd=proc), "rb") as file:
        points = [line.split(b" ")[4] for line in file if having.encode() in line]
    return {each.decode("unicode_escape").encode("latin-1") for each in points}


def mounted(process: str = "/proc/self") -> "set[bytes]":
    """The wires, and the covers, which cannot be listed."""
    return mount_points(process, having=f" {WIRE} ")


def enter_owner_of(namespace: int) -> None:
    checked(libc.setns(checked(libc.ioctl(namespace, _GET_OWNER)), 0))


def main(namespace: int, new: "list[bytes]", count: int, goes_on: bool) -> None:
    """The agent runs it while the job is still. It prints a tripped wire's path, or b"", in `marshal`."""
    proc = os.open("/proc", os.O_PATH)
    b"-".decode("unicode_escape").encode("latin-1")  # no code may be loaded from the sandbox
    enter_owner_of(namespace)
    checked(libc.setns(namespace, 0))
    if new:
        _make_source()
    else:
        new = sorted(mount_points("self", proc, f" - devpts {WIRE} ") - {SOURCE.encode()})
        if len(new) != count:
            raise OSError("a tripwire has gone")
        for path in new:
            if _was_used(path):
                os.write(1, marshal.dumps(path))
                return
    for path in new if goes_on else ():
        _arm(path)
    os.write(1, marshal.dumps(b""))


def _make_source() -> None:
    """Of devpts, since `df` passes over that, and it caches no absent name that a walk could stop at."""
    at, flags = SOURCE.encode(), ctypes.c_ulong(READ_ONLY_AND_INERT)
    checked(libc.mount(WIRE.encode(), at, b"devpts", flags, b"newinstance"))
    _arm(at)
    os.path.lexists(at + b"/absent")
    if _expires(at) or not any(_expires(at) for _ in range(100)):
        raise OSError("the kernel does not tell whether a mount was used")


def _was_used(path: bytes) -> bool:
    """Our own walk can clear the mark, if the machine's mounts change just as it arrives.

    The kernel then walks again in its slower way, which clears the mark of a mount that it only passes.
    """
    os.lstat(source := SOURCE.encode())
    _expires(source)
    if _expires(source + b"/../.." + path):
        return False
    if ctypes.get_errno() == errno.EAGAIN and not _expires(source):
        raise OSError(IN_DOUBT)
    return True


def _arm(path: bytes) -> None:
    source = SOURCE if stat.S_ISDIR(os.lstat(path).st_mode) else f"{SOURCE}/ptmx"
    checked(libc.mount(source.encode(), path, None, ctypes.c_ulong(_BIND), None))
    if _expires(path) or ctypes.get_errno() != errno.EAGAIN:
        raise OSError("a mount cannot be marked")


def _expires(path: bytes) -> bool:
    """It unmounts one that still has its mark, and marks any other."""
    result = libc.umount2(path, _EXPIRE_WITHOUT_FOLLOWING)
    return not (result and ctypes.get_errno() in (errno.EAGAIN, errno.EBUSY)) and not checked(result)
