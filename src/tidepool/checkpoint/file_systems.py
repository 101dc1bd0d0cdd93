"""Where file systems differ in ways that matter."""

import ctypes
import fcntl
import os
import struct
from pathlib import Path

_XFS, _TMPFS = 0x58465342, 0x01021994
_BTRFS, _ZFS, _BCACHEFS = 0x9123683E, 0x2FC12FC1, 0xCA451A4E
_FS_IOC_FIEMAP = 0xC020660B
_REQUEST, _EXTENT = struct.Struct("QQIII4x"), struct.Struct("QQQ32x")
_MOST_EXTENTS = 64
_AT_EMPTY_PATH, _STATX_DIOALIGN, _DIO_OFFSET_ALIGN = 0x1000, 0x2000, 39
_STATX_BTIME, _BIRTH = 0x800, struct.Struct("80xqI")
_libc = ctypes.CDLL(None)


def copies_on_write(path: Path) -> bool:
    """Then even a write to an allocated block needs free space."""
    return _kind_of(path) in (_BTRFS, _ZFS, _BCACHEFS)


def is_in_memory(path: Path) -> bool:
    return _kind_of(path) == _TMPFS


def is_local(path: Path) -> bool:
    """Whether it is known to lie on this machine's block devices."""
    return bool(os.major(path.stat().st_dev)) or copies_on_write(path)


def stamps_at_once(path: Path) -> bool:
    """A file's first write through a new mapping. ZFS waits until it writes the page out."""
    return is_local(path) and _kind_of(path) != _ZFS


def status_on_disk(descriptor: int) -> os.stat_result | None:
    """Of an open file, if it `is_local`."""
    return os.fstat(descriptor) if is_local(Path(f"/proc/self/fd/{descriptor}")) else None


def device_name(path: Path) -> str:
    """By which sysfs lists its file system."""
    device = os.stat(path).st_dev
    return Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name


def preallocates(path: Path) -> bool:
    """Then a file that grows is given blocks past its end, unasked, which count as its own."""
    return _kind_of(path) == _XFS


def promises_direct_reads(descriptor: int) -> bool:
    """Otherwise `O_DIRECT` may quietly read the cache, as btrfs does for whatever it has compressed."""
    answer = _statx(descriptor, _STATX_DIOALIGN)
    return bool(answer[0] & _STATX_DIOALIGN and answer[_DIO_OFFSET_ALIGN])


def birth_ns(descriptor: int) -> int:
    """0 where the file system does not record it."""
    seconds, nanoseconds = _BIRTH.unpack_from(_statx(descriptor, _STATX_BTIME))
    return int(seconds * 10**9 + nanoseconds)


def _statx(descriptor: int, wanted: int) -> "ctypes.Array[ctypes.c_uint32]":
    answer = (ctypes.c_uint32 * 64)()  # a `struct statx`, which stays zero where the kernel does not say
    if statx := getattr(_libc, "statx", None):
        statx(descriptor, b"", _AT_EMPTY_PATH, wanted, answer)
    return answer


def bytes_past_end(descriptor: int) -> int:
    end = os.fstat(descriptor).st_size
    buffer = bytearray(_REQUEST.pack(end, 2**63, 0, 0, _MOST_EXTENTS) + bytes(_MOST_EXTENTS * _EXTENT.size))
    fcntl.ioctl(descriptor, _FS_IOC_FIEMAP, buffer)
    extents = _EXTENT.iter_unpack(buffer[_REQUEST.size :])
    return sum(max(start + length - max(start, end), 0) for start, _, length in extents)


def bytes_in_extents(descriptor: int, within: range | None = None) -> int:
    """By default, within the file's size."""
    within = within or range(os.fstat(descriptor).st_size)
    end, reached, total = within.stop, within.start, 0
    while reached < end:
        request = _REQUEST.pack(reached, end - reached, 0, 0, _MOST_EXTENTS)
        fcntl.ioctl(
            descriptor, _FS_IOC_FIEMAP, buffer := bytearray(request + bytes(_MOST_EXTENTS * _EXTENT.size))
        )
        for start, _, length in _EXTENT.iter_unpack(buffer[_REQUEST.size :]):
            if not length:
                return total
            total, reached = total + min(start + length, end) - max(start, reached), start + length
    return total


def _kind_of(path: Path) -> int:
    answer = (ctypes.c_uint32 * 64)()  # a `struct statfs`, which begins with it
    _libc.statfs(os.fsencode(path), answer)
    return int(answer[0])
