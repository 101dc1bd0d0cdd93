"""What a job could still write on a file system: what is free there, within any quota of its user's."""

import ctypes
import errno
import fcntl
import os
import struct
import uuid
from pathlib import Path
from typing import NamedTuple

from tidepool.checkpoint.file_systems import device_name
from tidepool.drivers.sandbox.bubblewrap import JOB_USER

# With less than this free, the disk may have been full between two samples. Twice as much is never offered.
RESERVE_BYTES = 64 << 20
RESERVE_INODES = 4096
_QUOTACTL_FD = 443  # on every architecture
_GET_QUOTA, _USER, _GROUP = 0x800007 << 8, 0, 1
_QUOTA = struct.Struct("6Q24x")  # hard and soft limits in KiB, and bytes used; likewise for inodes
_BTRFS_INFO, _BTRFS_LOOK_UP, _BTRFS_TOP_INODE = 0x8400941F, 0xD0009412, 256
_libc = ctypes.CDLL(None, use_errno=True)


class Space(NamedTuple):
    free: int  # bytes
    inodes: int | None  # None if the file system makes them as it goes
    has_quota: bool = False

    @classmethod
    def seen_in(cls, space: os.statvfs_result) -> "Space":
        return cls(space.f_bavail * space.f_frsize, space.f_favail if space.f_files else None)

    @classmethod
    def of(cls, path: Path) -> "Space":
        """A project's quota is in `statvfs` already. A soft limit counts, since its grace runs out."""
        whole, quotas = cls.seen_in(os.statvfs(path)), _quotas(path)
        free, inodes = [whole.free], [] if whole.inodes is None else [whole.inodes]
        for hard, soft, used, most_files, soft_files, files in quotas:
            free += [max((limit << 10) - used, 0) for limit in (hard, soft) if limit]
            inodes += [max(limit - files, 0) for limit in (most_files, soft_files) if limit]
        return cls(min(free), min(inodes, default=None), bool(quotas))

    def beyond(self, reserves: int) -> int:
        """The bytes that are free above that many reserves. Negative if either kind is short."""
        if self.inodes is not None and self.inodes < reserves * RESERVE_INODES:
            return -1
        return self.free - reserves * RESERVE_BYTES


class Allocated:
    """Counts what XFS has handed out, freed since or not. There `fallocate` takes a disk in no time."""

    def __init__(self, folder: Path) -> None:
        self._block = os.statvfs(folder).f_frsize
        counters = Path(f"/sys/fs/xfs/{device_name(folder)}/stats/stats")
        self._counters = counters if counters.exists() else None
        self.is_counted = self._counters is not None

    def mark(self) -> int:
        return int(self._counters.read_bytes().split(maxsplit=3)[2]) if self._counters else 0

    def since(self, mark: int) -> int:
        """In bytes. On any other file system, 0."""
        return (self.mark() - mark) % (1 << 32) * self._block


def _quotas(path: Path) -> list[tuple[int, ...]]:
    user, group = (os.geteuid(), os.getegid()) if os.geteuid() else (JOB_USER, JOB_USER)
    folder = os.open(path, os.O_RDONLY)
    try:
        quotas = [quota for kind in ((_USER, user), (_GROUP, group)) if (quota := _quota(folder, *kind))]
        return quotas + _btrfs_quotas(folder)
    finally:
        os.close(folder)


def _quota(folder: int, kind: int, owner: int) -> tuple[int, ...] | None:
    answer = ctypes.create_string_buffer(_QUOTA.size)
    question = (ctypes.c_uint(_GET_QUOTA | kind), ctypes.c_uint(owner), answer)
    failed = _libc.syscall(_QUOTACTL_FD, folder, *question)
    if failed and ctypes.get_errno() == errno.ENOSYS:  # before Linux 5.14
        device = os.fstat(folder).st_dev
        failed = _libc.quotactl(
            question[0], b"/dev/block/%d:%d" % (os.major(device), os.minor(device)), *question[1:]
        )
    return None if failed else _QUOTA.unpack(answer)


def _btrfs_quotas(folder: int) -> list[tuple[int, ...]]:
    """Of its subvolume, and of every group of subvolumes, since only root may ask which it is in."""
    info, lookup = bytearray(1024), bytearray(struct.pack("QQ4080x", 0, _BTRFS_TOP_INODE))
    try:
        fcntl.ioctl(folder, _BTRFS_INFO, info)
        fcntl.ioctl(folder, _BTRFS_LOOK_UP, lookup)
        own = f"0_{struct.unpack_from('Q', lookup)[0]}"
        groups = Path(f"/sys/fs/btrfs/{uuid.UUID(bytes=bytes(info[16:32]))}/qgroups").glob("[0-9]*_*")
        return [
            (limit >> 10, 0, sum(int((group / name).read_text()) for name in (kind, "rsv_data")), 0, 0, 0)
            for group in groups
            if group.name == own or not group.name.startswith("0_")
            for kind in ("referenced", "exclusive")
            if (limit := int((group / f"max_{kind}").read_text()))
        ]
    except OSError:  # it is another file system
        return []
