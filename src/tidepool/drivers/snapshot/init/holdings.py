"""Lists the kinds of descriptor and mapping that tests show to come back exactly. Any other declines."""

import os
import select
import stat

from tidepool.drivers.snapshot.init.borrowing import Borrowed
from tidepool.drivers.snapshot.init.job import Descriptor, Job, Process, write
from tidepool.drivers.snapshot.init.part import Part, lasting, passing
from tidepool.drivers.snapshot.init.terminals import is_terminal

_ANONYMOUS = {
    f"anon_inode:{name}"
    for name in ["[eventfd]", "[eventpoll]", "[signalfd]", "[timerfd]", "[pidfd]", "inotify"]
}
_KERNELS_MAPPINGS = {"", "[heap]", "[stack]", "[vdso]", "[vvar]", "[vvar_vclock]", "[vsyscall]"}
_MEMORY_DEVICES = {os.makedev(1, minor) for minor in (3, 5, 7, 8, 9)}  # null, zero, full, random and urandom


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
        for ends in fifos.values():
            modes = {int(each.info["flags"], 8) & os.O_ACCMODE for each in ends}
            if modes == {os.O_RDONLY} and len(set(map(_has_hung_up, ends))) > 1:
                raise passing(f"The FIFO {ends[0].target} has ended for only some of its readers")


class ClosedNumbers(Part):
    """Those whose `fdinfo` another process has open, for engine/edits/closed_descriptors.h."""

    def check(self, job: Job) -> None:
        closed = set()
        for each in (each for process in job.processes for each in process.descriptors):
            parts = (path := each.target.partition(" ")[0]).split("/")
            is_info = path.startswith("/proc/") and parts[-2] == "fdinfo"
            if is_info and parts[2] != str(each.pid) and not os.path.exists(path):
                closed.add((int(parts[2]), int(parts[-1])))
        if closed:
            write(f"{job.image}/closed-numbers", "".join(f"{pid} {at}\n" for pid, at in sorted(closed)))


def _check_descriptor(process: Process, each: Descriptor) -> None:
    mode, device = each.status.st_mode, each.status.st_rdev
    if not each.target.startswith("/"):
        is_known = each.target in _ANONYMOUS or each.target.startswith(("pipe:", "socket:"))
    elif is_terminal(each):
        is_known = True
        if _has_hung_up(each):
            raise passing(f"{process.name} has a terminal whose other end is closed")
    else:
        is_known = (
            device in _MEMORY_DEVICES if stat.S_ISCHR(mode) else not each.target.startswith("/secretmem")
        )
    if not is_known:
        raise lasting(f"{process.name} has {each.target} open")


def _has_hung_up(descriptor: Descriptor) -> bool:
    with Borrowed(descriptor) as number:
        poller = select.poll()
        poller.register(number, select.POLLHUP)
        return bool(poller.poll(0))
