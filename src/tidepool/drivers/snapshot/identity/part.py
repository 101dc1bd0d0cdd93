"""A job runs untouched until its first restore. From then on the shim answers for the host."""

import ctypes
import os
import stat
import time
from contextlib import suppress
from functools import partial

from tidepool.drivers.sandbox.init import seccomp
from tidepool.drivers.sandbox.init.seccomp import checked
from tidepool.drivers.snapshot.identity import cursors, table, tasks, walking
from tidepool.drivers.snapshot.identity.layout import CODE, CODE_SIZE, LOW_CODE, PAGE
from tidepool.drivers.snapshot.identity.places import Places
from tidepool.drivers.snapshot.identity.records import Records
from tidepool.drivers.snapshot.identity.saving import InUse, Saver
from tidepool.drivers.snapshot.identity.shim import Shim
from tidepool.drivers.snapshot.identity.worker import Worker
from tidepool.drivers.snapshot.init.job import Job, write
from tidepool.drivers.snapshot.init.part import Decline, Part, lasting
from tidepool.drivers.snapshot.layout import IDENTITIES, IDENTITY_FOLDER, LOW_SHIM, SHIM

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_READ_ONLY, _REMOUNT, _BIND = 1, 32, 4096
_NOT_IN_FORKS = 10
_LARGEST_TABLE = 1 << 32
_COARSE_CLOCK = 5
_LEAST_SHIFT = (
    10**6
)  # nanoseconds. The clocks run for longer than that between their setting and the job's start.


class Identity(Part):
    name, saves_early = "identity", True

    def __init__(self, has_container: bool) -> None:
        if has_container:
            walking.note_container()
        self._restores, self._table, self._size = 0, -1, PAGE
        self.places = Places(lambda content, at: os.pwrite(self._table, content, self._size + at))
        self.raw_shift: int | None = 0  # None if a process may have a shim that cannot add it
        self._hides_allowance = True  # unless a process may have an earlier release's shim
        self._known = InUse()
        self._shim: Shim | None = None
        self._records: Records | None = None
        self._saver: Saver | None = None
        self._new: table.Table | None = None  # during a restore
        self._walker = Worker()
        self._walked: Callable[[], None] | None = None
        self._record: dict[str, Any] = {}

    @property
    def shim(self) -> Shim:
        self._shim = self._shim or Shim(SHIM)
        return self._shim

    def mount_table(self) -> None:
        """Before a restore, while process 1 may still mount. Only it can write there."""
        folder = IDENTITY_FOLDER.encode()
        checked(seccomp.libc.mount(b"tmpfs", folder, b"tmpfs", ctypes.c_ulong(0), None))
        self._table = os.open(folder + b"/table", os.O_RDWR | os.O_CREAT, 0o444)
        with open(os.open(folder + b"/shim", os.O_WRONLY | os.O_CREAT, 0o444), "wb") as file:
            file.write(self.shim.code())  # for each new program's lead: see engine/diverter.c
        for flags in (_BIND, _BIND | _REMOUNT | _READ_ONLY):
            checked(seccomp.libc.mount(folder, folder, None, ctypes.c_ulong(flags), None))

    def note_clocks(self, record: "Any") -> None:
        """Before a restore's filter is made."""
        if (lead := record.get("raw_lead")) is None:
            self.raw_shift = None if record["restores"] else 0
        elif abs(shift := int(lead) - _raw_lead()) > _LEAST_SHIFT:
            self.raw_shift = shift

    def anticipate(self, image: str) -> None:
        if self._table < 0:
            self._table = os.memfd_create("table")
            self._map_empty_table()
        if not self._saver:
            records, self._records = self._records or self._open_records(image, os.O_TRUNC), None
            self._saver = Saver(self.shim, records)

    def check(self, job: Job) -> None:
        """The folders are walked while CRIU dumps."""
        saver = self._saver
        assert saver
        self._choose_place(job)
        for process in job.processes:
            for descriptor in process.descriptors:
                if stat.S_ISDIR(descriptor.status.st_mode):
                    cursors.settle(descriptor)
        used = self._known.with_those_of(job, self.shim)
        used.files.update(os.fsencode(name) for name in saver.devices if name.startswith("/"))
        self._record = {
            "restores": self._restores,
            "table_size": self._size,
            "allowance": self._allowance() if self._hides_allowance else None,
            "ticks": self.shim.ticks(),
            "raw_lead": None if self.raw_shift is None else _raw_lead() + self.raw_shift,
            "devices": saver.devices,
            "files": sorted(map(os.fsdecode, used.files)),
            "folders": sorted(map(os.fsdecode, used.folders)),
            "reserved": sorted(used.reserved),
        }
        self._walked = self._walker.begin(lambda: saver.save(saver.describe(used.files), used.folders))

    def save(self, job: Job) -> "Any":
        self._finish_walk()
        return self._record | {"tasks": tasks.measure(self.shim, [each.pid for each in job.everyone])}

    def release(self) -> None:
        with suppress(OSError):  # the snapshot was given up, and the job has gone on changing its files
            self._finish_walk()

    def prepare(self, image: str, record: "Any") -> None:
        self._records = self._open_records(image, 0)
        count, names = self._records.load()
        needed = table.size_for(
            count + sum(len(record[rows]) for rows in ("reserved", "tasks", "devices")), names
        )
        self._restores, self._size = int(record["restores"]) + 1, max(needed, int(record["table_size"]))
        if self._size > _LARGEST_TABLE or self._size & (self._size - 1) or self._restores < 1:
            raise Decline("its table of identities is malformed")
        self._hides_allowance = record.get("allowance") is not None or not record["restores"]
        self._map_empty_table()
        with open(f"{image}/more-addresses", "wb") as file:
            file.write((self._allowance() - int(record.get("allowance") or 0)).to_bytes(8, "little"))
        self._new = table.Table(
            self.shim, self._records, self._size, table.mounts(self.shim, record["devices"])
        )
        self._known.folders = set(map(os.fsencode, record["folders"]))
        fixed = walking.fixed_trees(mounts := walking.mount_points())
        tops = {path for path in (*mounts, *self._known.folders) if walking.is_under(path, fixed)}
        self._walked = self._walker.begin(partial(self._new.add_trees, tops))  # while the memory is filled

    def restore(self, job: Job, record: "Any") -> None:
        """It comes last, since the other parts change files."""
        known, files = self._known, set(map(os.fsencode, record["files"]))
        new, self._new = self._new, None
        assert new
        self._finish_walk()
        new.add_trees({*walking.mount_points(), *known.folders})
        new.add_files(files)
        new.reserved.update((device, inode) for device, inode in record["reserved"])
        known.files, known.reserved = {path for path in files if not walking.is_live(path)}, new.reserved
        corrections = tasks.corrections(self.shim, [each.pid for each in job.everyone], record["tasks"])
        ticks = int(record["ticks"]) - self.shim.ticks()
        now = time.time_ns()
        new.write(self._table, self._restores, ticks, corrections)
        while (
            0 <= now - time.clock_gettime_ns(_COARSE_CLOCK) < 10**8
        ):  # or a change might keep a file's ctime
            time.sleep(0.0005)

    def _choose_place(self, job: Job) -> None:
        wide = [
            (it.name, each)
            for it in job.processes
            for each in it.mappings
            if each.end - each.start > CODE_SIZE
        ]
        places = [self.shim.place()] if self._restores else [CODE, LOW_CODE]
        takers = {place: name for name, each in wide for place in places if each.start <= place < each.end}
        if not (free := [place for place in places if place not in takers]):
            raise lasting(f"{takers[places[0]]} has reserved the addresses around {places[0]:#x}")
        if free[0] == LOW_CODE:
            write(f"{job.image}/{LOW_SHIM}", "")

    def _allowance(self) -> int:
        """By which each limit on addresses is raised. See engine/shim/limits.c."""
        return CODE_SIZE + self._size + PAGE if self._restores and self._hides_allowance else 0

    def _finish_walk(self) -> None:
        walked, self._walked = self._walked, None
        saver, self._saver = self._saver, None  # after a failure, the file is written afresh
        if walked:
            walked()
        self._saver = saver

    def _map_empty_table(self) -> None:
        table.make_empty(self._table, self._size, self.raw_shift or 0, self._allowance())
        self.shim.map_table(b"/proc/self/fd/%d" % self._table)
        # A fork that becomes the command, after exit 85, needs these addresses for a shim of its own.
        state, size = (
            ctypes.c_ulong(self.shim.place() + CODE_SIZE - PAGE),
            ctypes.c_ulong(self._size + 2 * PAGE),
        )
        checked(seccomp.libc.madvise(state, size, _NOT_IN_FORKS))

    def _open_records(self, image: str, flags: int) -> Records:
        return Records(
            os.open(f"{image}/{IDENTITIES}", os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW | flags, 0o644)
        )


def _raw_lead() -> int:
    """Of CLOCK_MONOTONIC_RAW over the monotonic clock. A delay between the readings can only lessen it."""
    return max(time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) - time.monotonic_ns() for _ in range(5))
