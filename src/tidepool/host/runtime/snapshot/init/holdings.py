"""Lists the kinds of descriptor and mapping that tests show to come back exactly. Any other declines."""

import os
import stat

from tidepool.host.runtime.snapshot.init.borrowing import Borrowed, unread
from tidepool.host.runtime.snapshot.init.job import Descriptor, Job, Process, read
from tidepool.host.runtime.snapshot.init.part import Part, lasting, passing

_ANONYMOUS = {
    f"anon_inode:{name}"
    for name in ["[eventfd]", "[eventpoll]", "[signalfd]", "[timerfd]", "[pidfd]", "inotify"]
}
_KERNELS_MAPPINGS = {"", "[heap]", "[stack]", "[vdso]", "[vvar]", "[vvar_vclock]", "[vsyscall]"}
_MEMORY_DEVICES = {os.makedev(1, minor) for minor in (3, 5, 7, 8, 9)}  # null, zero, full, random and urandom
_TERMINAL_MAJORS = {5, *range(136, 144)}
_READING_EVENTS = 0x1 | 0x10 | 0x20  # inotify's for access, open and close, which a capture causes


class Holdings(Part):
    def check(self, job: Job) -> None:
        fifos: dict[tuple[int, int], list[Descriptor]] = {}
        for process in job.processes:
            for each in process.descriptors:
                _check_descriptor(process, each)
                if stat.S_ISFIFO(each.status.st_mode) and each.target.startswith("/"):
                    fifos.setdefault((each.status.st_dev, each.status.st_ino), []).append(each)
            for mapping in process.mappings:
                is_file = mapping.path.startswith("/") and not mapping.path.startswith(
                    ("/[", "/anon_hugepage")
                )
                if not (is_file or mapping.path in _KERNELS_MAPPINGS or mapping.path.startswith("[anon:")):
                    raise lasting(f"{process.name} has mapped {mapping.path}")
        for ends in fifos.values():  # CRIU takes a FIFO's content through a reader
            if all(int(each.info["flags"], 8) & os.O_WRONLY for each in ends) and _unread(ends[0]):
                raise passing(f"The FIFO {ends[0].target} has data and no reader")


def _check_descriptor(process: Process, each: Descriptor) -> None:
    mode, device = each.status.st_mode, each.status.st_rdev
    if not each.target.startswith("/"):
        is_known = each.target in _ANONYMOUS or each.target.startswith(("pipe:", "socket:"))
    elif stat.S_ISCHR(mode) and os.major(device) in _TERMINAL_MAJORS:
        is_known = True
        if _unread(each):  # CRIU would read it and write it back, through the terminal's translations
            raise passing(f"{process.name} has a terminal with unread text")
    else:
        is_known = (
            device in _MEMORY_DEVICES if stat.S_ISCHR(mode) else not each.target.startswith("/secretmem")
        )
    if not is_known:
        raise lasting(f"{process.name} has {each.target} open")
    if each.target == "anon_inode:inotify":
        masks = read(f"/proc/{each.pid}/fdinfo/{each.number}").split(" mask:")[1:]
        if any(int(mask.split()[0], 16) & _READING_EVENTS for mask in masks):
            raise lasting(f"{process.name} watches for files being opened or read")
        if _unread(each):
            raise passing(f"{process.name} has inotify events to read")


def _unread(descriptor: Descriptor) -> int:
    with Borrowed(descriptor) as number:
        try:
            return unread(number)
        except OSError:  # a terminal that has been hung up
            return 0
