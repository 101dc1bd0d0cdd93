"""Has the kernel count the reads and writes that each disk has failed, of which only the caller is told.

The trace events that name the disk are only for root. So root's agent counts for itself, and the service's
unit has root pin the counts where its agent can read them. See journal/asking-the-disk.md.
"""

import errno
import logging
import os
import re
import threading
from contextlib import ExitStack, suppress
from pathlib import Path

from tidepool.drivers.sandbox.guards import perf_events
from tidepool.drivers.sandbox.guards.bpf import EQUAL, FIND, PUT, Program, Table, pin_again

log = logging.getLogger(__name__)

PINS = Path("/run/tidepool-disks")  # the unit mounts it
NEEDED = "TIDEPOOL_NEEDS_DISK_COUNTS"  # the unit sets it, which cannot fail as the mount can
FIRST_LINUX = (5, 15)
MAX_DISKS = 1024
# By our programs' names, which must change with what they count. The second is of LVM, LUKS and RAID.
_EVENTS = {"tidepool_rq_1": "block_rq_complete", "tidepool_bio_1": "block_bio_complete"}
_HARMLESS = (0, errno.EAGAIN, errno.EOPNOTSUPP)
_TRANSFERS = b"RWF"  # and not a discard, or a question of SMART's
_DISK, _ONE = 1, 2  # slots
_lock, _loaded = threading.Lock(), list[Table]()


def counts() -> Table | None:
    """By `disk_of`. None if this agent cannot know."""
    try:
        return _open()
    except OSError as error:
        log.info("A read or a direct write that a disk fails will go unseen: %s", error)
        return None


def are_refused() -> bool:
    """Whether root has asked for this agent's counts, and a kernel that can count has given none."""
    try:
        _open()
    except OSError:
        linux = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
        return linux >= FIRST_LINUX and (not os.geteuid() or NEEDED in os.environ)
    return False


def _open() -> Table:
    with _lock:
        if not _loaded:
            _loaded.append(Table.pinned((PINS if os.geteuid() else _own_pins()) / "counts"))
        return _loaded[0]


def pin(folder: Path = PINS) -> None:
    """The counting goes on for as long as that folder is mounted.

    An event takes only 64 programs, so all the agents of a machine share ours.
    """
    if pin_again({name: folder / event for name, event in _EVENTS.items()}, folder / "counts"):
        return
    with ExitStack() as stack:
        stack.callback(os.close, (table := Table(MAX_DISKS)).descriptor)
        for name, event in _EVENTS.items():
            number, fields = perf_events.describe(f"block/{event}")
            stack.callback(os.close, opened := perf_events.open_event(number))
            _at_completion(table, fields).attach_to_event(opened, folder / event, name)
        table.pin(folder / "counts")


def disk_of(folder: Path) -> int | None:
    """The kernel's number for the whole disk that it is on."""
    with suppress(OSError):
        device = os.stat(folder).st_dev
        facts = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
        whole = facts.parent if (facts / "partition").exists() else facts
        major, minor = map(int, (whole / "dev").read_text().split(":"))
        return major << 20 | minor
    return None


def _own_pins() -> Path:
    """They go with the agent, whose exit would take half a second longer if it held the events itself."""
    with ExitStack() as undoing:
        undoing.callback(os.close, top := perf_events.mount_nowhere(b"bpf"))
        pin(folder := Path(f"/proc/self/fd/{top}"))
        undoing.pop_all()
    return folder


def _at_completion(table: Table, fields: dict[str, int]) -> Program:
    (code := Program()).load(1, 6, fields["error"], size=4)
    for error in _HARMLESS:
        code.set(2, -error % (1 << 32))
        code.jump_if_against(1, EQUAL, 2, "end")
    code.load(1, 6, fields["rwbs"], size=1)
    for letter in _TRANSFERS:
        code.jump_if(1, EQUAL, letter, "failed")
    code.jump("end")
    code.label("failed")
    code.load(1, 6, fields["dev"], size=4)
    code.store(_DISK, 1)
    code.set(7, 1)
    code.use(table, FIND, _DISK)
    code.jump_if(0, EQUAL, 0, "first")
    code.add_at(0, 7)
    code.jump("end")
    code.label("first")
    code.store(_ONE, 7)
    code.use(table, PUT, _DISK, _ONE)
    return code
