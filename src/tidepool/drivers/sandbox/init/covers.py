"""A cover stands for a folder that the submitter can enter but not list. See journal/unsent-files.md.

It is a FUSE mount that has only the folder's mounts and links, and notes each other name that is sought.
"""

import ctypes
import errno
import os
import stat
import struct

from tidepool.drivers.sandbox.init import wires
from tidepool.drivers.sandbox.init.seccomp import checked, libc, start_vital
from tidepool.model.job_paths import WIRE

DEVICE = "/dev/fuse"
READY = b"ready\n"
MOST_BYTES = 1 << 20  # of noted paths
_MOVE = 0x2000
_LOOKUP, _GETATTR, _READLINK, _STATFS, _INIT, _OPENDIR, _ACCESS = 1, 3, 5, 17, 26, 27, 34
_UNANSWERED = (2, 36, 42)  # FORGET, INTERRUPT and BATCH_FORGET
_REQUEST = struct.Struct("IIQQ16x")
_FOR_EVER = 1 << 30  # seconds for which the kernel may keep an answer


def main(namespace: int, folders: "list[bytes]", notes: int) -> None:
    """It appends each path to `notes`, with a zero byte, and serves until the agent closes its stdin."""
    proc, is_root = os.open("/proc", os.O_PATH), os.geteuid() == 0
    wires.mount_points("self", proc)  # no code may be loaded from the sandbox
    if not is_root:  # root mounts them as itself, or the agent could not pass through them
        wires.enter_owner_of(namespace)
    devices = [os.open(DEVICE, os.O_RDWR) for _ in folders]
    checked(libc.setns(namespace, 0))
    for folder, device in zip(sorted(folders, reverse=True), devices, strict=False):  # the inner ones first
        cover = _Cover(folder, wires.mount_points("self", proc), notes)
        options = b"fd=%d,rootmode=40000,user_id=%d,group_id=%d" % (device, os.getuid(), os.getgid())
        flags = ctypes.c_ulong(wires.READ_ONLY_AND_INERT)
        checked(libc.mount(WIRE.encode(), folder, b"fuse", flags, options + b",allow_other" * is_root))
        start_vital(cover.serve, device)
        for path, mount in cover.mounts.items():
            os.fchdir(mount)
            checked(libc.mount(b".", path, None, ctypes.c_ulong(_MOVE), None))
            os.close(mount)
    os.chdir("/")
    os.write(1, READY)
    os.read(0, 1)
    os._exit(0)


class _Cover:
    def __init__(self, folder: bytes, points: "set[bytes]", notes: int) -> None:
        self._folder, self._notes = folder, notes
        self._nodes: dict[bytes, int] = {}  # the folder itself is 1
        self._links: dict[int, bytes] = {}
        self.mounts: dict[bytes, int] = {}
        for node, entry in enumerate(list(os.scandir(folder)), 2):
            if entry.is_symlink():
                self._nodes[entry.name], self._links[node] = node, os.readlink(entry.path)
            elif entry.path in points and entry.is_dir():
                self._nodes[entry.name], self.mounts[entry.path] = node, os.open(entry.path, os.O_PATH)

    def serve(self, device: int) -> None:
        while request := os.read(device, 1 << 16):
            _, kind, unique, node = _REQUEST.unpack_from(request)
            if kind not in _UNANSWERED:
                answer = self._answer(kind, node, request[_REQUEST.size :])
                error, body = (answer, b"") if isinstance(answer, int) else (0, answer)
                whole = struct.pack("IiQ", 16 + len(body), -error, unique) + body
                libc.write(device, whole, len(whole))  # it fails if the caller has been killed

    def _answer(self, kind: int, node: int, argument: bytes) -> "bytes | int":
        """A body, or an error's number."""
        if kind == _INIT:
            return struct.pack("4I2HI", 7, 22, 0, 0, 0, 0, 4096)
        if kind == _LOOKUP:
            found = self._nodes.get(argument[:-1], 0)
            if not found and os.fstat(self._notes).st_size <= MOST_BYTES:
                os.write(self._notes, self._folder + b"/" + argument)
            return struct.pack("4Q8x", found, 0, _FOR_EVER, _FOR_EVER) + self._attributes(found)
        if kind == _GETATTR:
            return struct.pack("Q8x", _FOR_EVER) + self._attributes(node)
        if kind == _READLINK:
            return self._links[node]
        if kind == _STATFS:
            return bytes(80)
        if kind == _ACCESS and not struct.unpack_from("I", argument)[0] & (os.R_OK | os.W_OK):
            return b""
        return errno.EACCES if kind in (_ACCESS, _OPENDIR) else errno.ENOSYS

    def _attributes(self, node: int) -> bytes:
        mode = stat.S_IFLNK | 0o777 if node in self._links else stat.S_IFDIR | 0o111
        return struct.pack(
            "2Q44x4I12x", node, len(self._links.get(node, b"")), mode, 1, os.getuid(), os.getgid()
        )
