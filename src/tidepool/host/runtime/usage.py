"""Measures a sandbox against its limits, and notices when the host itself runs out. All of it blocks."""

import os
import shutil
import stat
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path

from tidepool import process_tree
from tidepool.host.runtime.folders import walk
from tidepool.host.runtime.interface import Launch
from tidepool.model.job import Cause, Outcome
from tidepool.model.job_paths import SOFTWARE
from tidepool.model.limits import MAX_FILES

HOST_RESERVE_BYTES = 16 << 20  # with less free than this, a job's writes may have failed
MIB = 1 << 20

_AS_READER_OF_ALL = (
    *("--unshare-user", "--uid", "0", "--cap-add", "CAP_DAC_READ_SEARCH"),
    *("--new-session", "--die-with-parent", "--chdir", "/"),
)
_UNMEASURED = "it has a folder that this host may not read, and so cannot measure. Keep folders readable."

Entry = tuple[int, int]  # an inode and its 512-byte blocks


def check_memory(pids: list[int], limit: int) -> Outcome | None:
    """Counts resident pages, apart from those of files, which the kernel can take back at any time."""
    used = _kilobytes(pids, "status", ("RssAnon", "RssShmem")) << 10
    if used > limit:  # this slower count shares out the pages that forked processes have in common
        used = _kilobytes(pids, "smaps_rollup", ("Pss_Anon", "Pss_Shmem")) << 10
    if used <= limit:
        return None
    detail = f"used {used // MIB} MB of memory, over its limit of {limit // MIB} MB"
    return Outcome(Cause.MEMORY_LIMIT, detail=detail)


def check_disk(bwrap: str, launch: Launch, pids: list[int]) -> Outcome | None:
    """Counts the directory, /tmp, the output and deleted files that are still open. Holes are free."""
    roots = _roots(launch)
    entries, is_whole = _list(bwrap, roots)
    if pids and not is_whole:
        return Outcome(Cause.DISK_LIMIT, detail=_UNMEASURED)
    if len(entries) - len(roots) > MAX_FILES:
        return Outcome(Cause.TOO_LARGE, detail=f"it made more than {MAX_FILES:,} files")
    used = launch.disk_used.bytes = _bytes_of([*entries, *_deleted_but_open(pids)])
    return over_disk_limit(used, launch.limits.disk) if used > launch.limits.disk else None


def disk_used(launch: Launch) -> int:
    """As `check_disk` counts it, but for deleted files."""
    return _bytes_of(_list(shutil.which("bwrap") or "bwrap", _roots(launch))[0])


def over_disk_limit(used: int, limit: int) -> Outcome:
    return Outcome(
        Cause.DISK_LIMIT, detail=f"used {used // MIB} MB of disk, over its limit of {limit // MIB} MB"
    )


def check_host_disk(directory: Path) -> Outcome | None:
    space = os.statvfs(directory)
    if space.f_bavail * space.f_frsize < HOST_RESERVE_BYTES or (space.f_files and not space.f_favail):
        return Outcome(Cause.LOST, detail="the host's disk is full")
    return None


def out_of_memory_kills() -> int:
    """How many processes the kernel has killed for want of memory since the host started."""
    return int(dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())["oom_kill"])


class HostMemoryWatch:
    """The kernel does not tell an ordinary user whom it killed, so any loss at the same time counts."""

    def __init__(self) -> None:
        self._kills = out_of_memory_kills()
        self._pids: set[int] = set()
        self._suspects: set[int] = set()  # kept for one more look, as a victim takes time to die

    def check(self, pids: list[int]) -> Outcome | None:
        kills = out_of_memory_kills()
        fresh = self._pids | set(pids) if kills > self._kills else set()
        lost = (fresh | self._suspects) - set(pids) or (kills > self._kills and not pids)
        self._kills, self._pids, self._suspects = kills, set(pids), fresh
        return Outcome(Cause.LOST, detail="the host ran out of memory") if lost else None


def _kilobytes(pids: Iterable[int], file: str, names: tuple[str, ...]) -> int:
    total = 0
    for pid in pids:
        with suppress(PermissionError):  # the sandbox's init hides its memory map
            fields = process_tree.read_fields(f"/proc/{pid}/{file}")
            total += sum(int(fields[name].split()[0]) for name in names if name in fields)
    return total


def _roots(launch: Launch) -> list[Path]:
    return [launch.directory, launch.scratch / "tmp", launch.scratch / "shm", launch.stdout, launch.stderr]


def _list(bwrap: str, roots: list[Path]) -> tuple[list[Entry], bool]:
    try:
        found = ((status.st_ino, status.st_blocks) for root in roots for _, status in walk(root))
        return list(islice(found, len(roots) + MAX_FILES + 1)), True
    except OSError:
        return _list_locked(bwrap, roots)


def _bytes_of(entries: list[Entry]) -> int:
    return 512 * sum(dict(entries).values())


def _deleted_but_open(pids: list[int]) -> Iterator[Entry]:
    for pid in pids:
        with suppress(OSError):
            for descriptor in os.listdir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    status = os.stat(f"/proc/{pid}/fd/{descriptor}")
                    if stat.S_ISREG(status.st_mode) and status.st_nlink == 0:
                        yield status.st_ino, status.st_blocks


def _list_locked(bwrap: str, roots: list[Path]) -> tuple[list[Entry], bool]:
    """Lists folders that are too deep for a path, or that the job made unreadable to an ordinary user.

    Also says whether it could: Ubuntu's AppArmor profile denies bubblewrap's children every capability.
    """
    paths = [str(root.absolute()) for root in roots]
    command = ["/usr/bin/find", *paths, "-printf", r"%i %b\n"]
    if os.geteuid() != 0:  # in a user namespace, a user may read all of their own files
        mounts = (word for path in (*SOFTWARE, *paths) for word in ("--ro-bind-try", path, path))
        command = [bwrap, *_AS_READER_OF_ALL, *mounts, *command]
    done = subprocess.run(command, capture_output=True, check=False, env={"LC_ALL": "C"})
    entries = [(int(inode), int(blocks)) for inode, blocks in map(bytes.split, done.stdout.splitlines())]
    return entries, not (done.stderr.startswith(b"bwrap:") or b": Permission denied\n" in done.stderr)
