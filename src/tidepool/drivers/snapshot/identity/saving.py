"""Records for a snapshot what the job would see of its files."""

import os
import stat

from tidepool.drivers.snapshot.identity import walking
from tidepool.drivers.snapshot.identity.layout import IDENTITY, ITS_IDENTITY, LOOSE, MOUNT_ID, RECORD
from tidepool.drivers.snapshot.identity.records import Records
from tidepool.drivers.snapshot.identity.shim import Shim
from tidepool.drivers.snapshot.init.job import Job
from tidepool.drivers.snapshot.layout import REAPER_PID


class InUse:
    """What the job holds, beside the trees that are walked. The host's files stay known once restored."""

    def __init__(self) -> None:
        self.files: set[bytes] = set()
        self.folders: set[bytes] = set()  # whose listings are kept
        self.reserved: set[tuple[int, int]] = set()  # a device and inode that no new file may be shown with

    def with_those_of(self, job: Job, shim: Shim) -> "InUse":
        new = InUse()
        new.files, new.folders, new.reserved = set(self.files), set(self.folders), set(self.reserved)
        new.files |= {b"/proc/%d/ns/%s" % (REAPER_PID, name) for name in b"user pid net mnt ipc uts".split()}
        mapped = set()
        for process in job.processes:
            new._add(os.readlink(b"/proc/%d/cwd" % process.pid))
            mapped |= {(each.path, each.inode) for each in process.mappings if each.path.startswith("/")}
            for descriptor in process.descriptors:
                new.files.add(os.fsencode(descriptor.path))
                new._add(os.fsencode(descriptor.target), stat.S_ISDIR(descriptor.status.st_mode))
        for path, inode in mapped:
            if not path.endswith(" (deleted)"):
                new._add(os.fsencode(path))
            elif path.count("/") > 1:
                new.reserved.add(_once_shown(shim, os.fsencode(path), inode))
        return new

    def _add(self, path: bytes, is_folder: bool = False) -> None:
        if (
            path.startswith(b"/")
            and not walking.is_live(path)
            and not walking.is_under(path, walking.WRITABLE)
        ):
            self.files.add(path)
            if is_folder:  # a walk of a tree comes back through each folder above
                self.folders.add(path)
            if path != b"/":
                self._add(os.path.dirname(path), is_folder)


def _once_shown(shim: Shim, path: bytes, inode: int) -> tuple[int, int]:
    """The loader would take a new library with a deleted one's number for that one."""
    while not os.path.isdir(path := os.path.dirname(path)):
        pass
    return device_and_mount(shim.describe(path))[0], shim.inode_shown_for(path, inode)


def device_and_mount(record: bytes) -> tuple[int, int]:
    identity, mount = RECORD.unpack(record)[ITS_IDENTITY : MOUNT_ID + 1]
    return IDENTITY.unpack(identity)[0], mount


class Saver:
    def __init__(self, shim: Shim, records: Records) -> None:
        """It walks what cannot change, so make it while the job runs."""
        self._shim, self._records, self._mounts = shim, records, walking.mount_points()
        self._fixed: set[int] = set()
        walking.find_wires()
        for top in walking.read_only_trees(self._mounts):
            room = walking.MOST_READ_ONLY * RECORD.size
            for path, content in walking.walk(shim, top, self._mounts):
                if (room := room - len(content)) < 0:
                    break
                self._fixed.add(self._put(path, content))
        self.devices = {name: device_and_mount(record) for name, record in walking.devices(shim).items()}

    def describe(self, paths: set[bytes]) -> bytes:
        found = []
        for path in sorted(paths):
            try:
                found.append(self._shim.describe(path, self._shim.key(LOOSE, path)))
            except OSError:
                continue  # an update has removed it
        return b"".join(found)

    def save(self, loose: bytes, folders: set[bytes]) -> None:
        self._records.put(LOOSE, loose)
        keys = {LOOSE, *self._fixed}
        walking.find_wires()
        for top in walking.WRITABLE:
            keys.update(self._put(*found) for found in walking.walk(self._shim, top, self._mounts))
        for path in folders:
            if (
                self._shim.key(0, path) not in keys
                and os.path.isdir(path)
                and not os.path.islink(path)  # as an update may have made it
                and os.access(path, os.R_OK | os.X_OK)
            ):
                keys.add(self._put(path, walking.listing(self._shim, path, names_all=False)[0]))
        self._records.keep_only(keys)

    def _put(self, path: bytes, content: bytes) -> int:
        self._records.put(key := self._shim.key(0, path), content)
        return key
