"""Makes a read-only ext4 image of a bundle. Every guest can mount one, and it holds times exactly.

mke2fs copies only whole seconds, and each file's owner and change time on this machine. So each is staged
with its number in the index as its time, and the inodes are then given their real values.
"""

import mmap
import os
import shutil
import stat
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

from tidepool.files.bundle import Entry
from tidepool.files.cursor import Cursor, Place

_OWNER = 1000
_BLOCK, _INODE, _DESCRIPTOR = 4096, 256, 64
_FEATURES = (
    "none,extent,filetype,sparse_super,large_file,huge_file,dir_nlink,extra_isize,64bit,flex_bg,dir_index"
)
_UUID = "74696465-706f-6f6c-6472-697665000000"
_SUPERBLOCK, _INODE_COUNTS = 1024, struct.Struct("<I36xI")  # in all, and in each group
_INODE_TABLE = struct.Struct("<8xI28xI")  # in a group's descriptor: its block's low and high halves
_EARLIEST_NS = -(10**9 << 31)


def find_tool(name: str) -> str | None:
    return shutil.which(name) or shutil.which(name, path="/usr/sbin:/sbin")


def make_image(stage: Path, entries: list[Entry], image: Path) -> None:
    """`entries` are all that is in `stage`. The same entries give the same bytes."""
    os.utime(stage, (0, 0))
    with Cursor() as cursor:
        for number, entry in enumerate(entries, start=2):  # mke2fs's own clock says 1
            parent, name = cursor.beside(Place(stage, entry.path))
            os.utime(name, (0, number), dir_fd=parent, follow_symlinks=False)
    used = sum(2 + sum(length // _BLOCK + 1 for _, length in entry.extents) for entry in entries)
    blocks = used + used // 16 + 4096  # what stays unused is a hole, and costs nothing
    options = f"hash_seed={_UUID},no_copy_xattrs,nodiscard"
    layout = ("-b", str(_BLOCK), "-I", str(_INODE), "-N", str(len(entries) + blocks // 1024 + 64), "-m", "0")
    _run(
        "mke2fs", "-q", *layout, "-O", _FEATURES, "-U", _UUID, "-E", options, "-d", stage, image, str(blocks)
    )
    _run("e2fsck", "-fyD", image, codes=(0, 1))  # indexes large folders, or each look-up would read one whole
    with image.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        _set_owners_and_times(content, [0, 0, *(entry.mtime_ns for entry in entries)])


def _run(tool: str, *arguments: str | Path, codes: tuple[int, ...] = (0,)) -> None:
    settings = {"MKE2FS_CONFIG": os.devnull, "E2FSCK_CONFIG": os.devnull}
    clocks = {"E2FSPROGS_FAKE_TIME": "1", "E2FSCK_TIME": "1"}
    command = [find_tool(tool) or tool, *arguments]
    done = subprocess.run(command, env=settings | clocks, input=b"", capture_output=True, check=False)
    if done.returncode not in codes:
        raise OSError((done.stdout + done.stderr).decode(errors="replace").strip()[-300:] or f"{tool} failed")


def _set_owners_and_times(image: mmap.mmap, times: list[int]) -> None:
    for at in _inodes(image):
        mode, number = struct.unpack_from("<H14xI", image, at)
        if stat.S_IFMT(mode):
            seconds, nanoseconds = divmod(max(times[number], _EARLIEST_NS), 10**9)
            low, extra = seconds & 0xFFFFFFFF, nanoseconds << 2 | (seconds + (1 << 31)) >> 32
            for owner in (2, 24):
                struct.pack_into("<H", image, at + owner, _OWNER)
            struct.pack_into("<3I", image, at + 8, low, low, low)
            struct.pack_into(
                "<5I", image, at + 132, extra, extra, extra, low, extra
            )  # the last two: its birth


def _inodes(image: mmap.mmap) -> Iterator[int]:
    total, in_a_group = _INODE_COUNTS.unpack_from(image, _SUPERBLOCK)
    for group in range(total // in_a_group):
        low, high = _INODE_TABLE.unpack_from(image, _BLOCK + group * _DESCRIPTOR)
        start = (high << 32 | low) * _BLOCK
        yield from range(start, start + in_a_group * _INODE, _INODE)
