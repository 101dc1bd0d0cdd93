"""Private folders in shared memory, for jobs' directories. All of it blocks.

Each is locked while its agent lives. So any agent of the same user can free those of one that was killed.
"""

import fcntl
import os
import shutil
import stat
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.sandbox.bubblewrap import give_to_jobs
from tidepool.drivers.sandbox.folders import walk
from tidepool.model.job_paths import SNAPSHOT_IMAGE

ROOT = Path("/dev/shm")
NARROW = "On its disk a restored job could list a name twice. Use XFS, btrfs, or ext4 with dir_index."
_PREFIX = "tidepool-job-"
LONGEST_CLEANING_SECONDS = 600.0  # from finding a file to deleting it


class MemoryFolder:
    def __init__(self, has_image: bool = False) -> None:
        self.has_image = has_image
        unnamed = Path(tempfile.mkdtemp(dir=ROOT))  # out of a sweep's sight until it is locked
        self._lock = os.open(unnamed, os.O_RDONLY | os.O_DIRECTORY)
        fcntl.flock(self._lock, fcntl.LOCK_EX)
        self.path = unnamed.rename(ROOT / f"{_PREFIX}{unnamed.name}")
        # A cleaner meets one of these before the job's files, whether it goes by age or by name, up or down.
        first, self.directory, last = (self.path / name for name in ("first", "state", "ultimate"))
        for folder in (first, self.directory, last):
            folder.mkdir()
        self._canaries = first / "file", last / "file"  # it may take only files, or only folders
        for canary in self._canaries:
            canary.touch()
            give_to_jobs(canary.parent)
            for path in (
                canary,
                canary.parent,
            ):  # inputs and restored files keep their times, which may be any
                os.utime(path, (0, 0))

    def require_intact(self) -> None:
        """Others clean /dev/shm and heed no lock, as logind does when its user logs out."""
        if not all(canary.exists() for canary in self._canaries):
            raise OSError(f"Another program has cleaned the job's files out of {ROOT}")
        if self._may_be_cleaned():
            raise OSError(
                f"Another program has searched {ROOT}, and may have cleaned out a file of the job's"
            )

    def _may_be_cleaned(self) -> bool:
        """A search stamps the canaries' folders, and a deletion stamps the job's, whoever made it."""
        folders, now = [canary.parent for canary in self._canaries], time.time()
        if not (searched_at := min(filter(None, (each.stat().st_atime for each in folders)), default=0)):
            return False
        if now > searched_at + LONGEST_CLEANING_SECONDS:
            for folder in folders:
                os.utime(folder, (0, 0))
        ours = str(self.directory / SNAPSHOT_IMAGE) if self.has_image else None
        return any(
            stat.S_ISDIR(status.st_mode) and status.st_ctime >= searched_at and path != ours
            for path, status in walk(self.directory)
        )

    def remove(self) -> None:
        with suppress(OSError):  # then it is left to a sweep
            remove_tree(self.path)
        os.close(self._lock)


def size() -> int:
    """0 if it cannot hold a job's directory. Some machines mount it `noexec`, as /work would then be."""
    unfit = os.ST_NOEXEC | os.ST_NOATIME | os.ST_NODIRATIME  # with those two, a cleaner would leave no stamp
    if not os.access(ROOT, os.W_OK) or os.statvfs(ROOT).f_flag & unfit:
        return 0
    return shutil.disk_usage(ROOT).total


def is_like_a_disk() -> bool:
    """Whether a job could not tell that its directory had moved there."""
    return allows_direct_io() and keeps_wide_positions(ROOT)


def allows_direct_io() -> bool:
    """From Linux 6.6. A job may ask for it at any time, having had it on a disk."""
    try:
        with tempfile.TemporaryFile(dir=ROOT) as file:
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
    except OSError:
        return False
    return True


def keeps_wide_positions(folder: Path) -> bool:
    """A restored job's listings need them. The tmpfs of Linux 6.6 to 6.8 has only 32 bits, as some ext4."""
    listing = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        return os.lseek(listing, 1 << 62, os.SEEK_SET) == 1 << 62
    except OSError:
        return False
    finally:
        os.close(listing)


def sweep(user: int) -> None:
    """Removes the folders of that user's agents that have ended."""
    for path in ROOT.glob(f"{_PREFIX}*"):
        with suppress(OSError):
            lock = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
            try:
                if os.fstat(lock).st_uid == user:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    remove_tree(path)
            finally:
                os.close(lock)
