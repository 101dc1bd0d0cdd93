"""Whatever content the runner knows is compared at the next capture. The rot is real, under an ext4."""

import fcntl
import mmap
import os
import subprocess
import time
from contextlib import nullcontext

import pytest

from tests.checkpoint.copy_helpers import JOB, PAGE, noise, save
from tidepool.checkpoint.capture.rot_scans import look_for_rot
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.restore import directory
from tidepool.checkpoint.virtual_files import Extract

BLOCK = 16 * PAGE
DAMAGED = "damaged one of the job's files"


@pytest.fixture
def disk(mount, tmp_path):
    subprocess.run(["mkfs.ext4", "-q", "-b4096", image := tmp_path / "image", "32M"], check=True)
    (work := mount(tmp_path / "disk", "-o", "loop", image) / "work").mkdir()
    return work


@pytest.fixture
def rot(tmp_path):
    def rot(file, change):
        """Beneath the file system."""
        subprocess.run(["sync", f"/proc/{os.getpid()}/fd/{file.fileno()}"], check=True)
        content = os.pread(file.fileno(), 2 * BLOCK, 0)
        with (tmp_path / "image").open("r+b", buffering=0) as raw:
            for page in range(-(-len(content) // PAGE)):
                place = int.from_bytes(fcntl.ioctl(file, 1, page.to_bytes(4, "little")), "little")  # FIBMAP
                os.pwrite(raw.fileno(), change(content)[page * PAGE :][:PAGE], place * PAGE)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert os.pread(file.fileno(), 2 * BLOCK, 0) == change(content)

    return rot


def flipped(content):
    return bytes([content[0] ^ 1]) + content[1:]


def zeroed(content):
    return bytes(len(content))


def swapped(content):
    return content[BLOCK:] + content[:BLOCK]


def capture(tracker, number, **virtual):
    tracker.rot.begin(())
    taken = tracker.capture(None)
    taken.add_virtual_files(
        {f"memory/{name}": Extract(at, os.fstat(at).st_size) for name, at in virtual.items()}
    )
    taken.seal(1, number)


@pytest.mark.parametrize(
    "content, change",
    [(noise(3000), flipped), (noise(3000), zeroed), (bytes(3000), flipped), (noise(2 * BLOCK), swapped)],
    ids=["a bit", "zeros", "a bit among zeros", "misplaced blocks"],
)
@pytest.mark.parametrize("is_named", [True, False])
def test_rot_in_a_file_that_was_written_just_before_the_last_capture(disk, rot, content, change, is_named):
    with (disk / "table").open("w+b", buffering=0) as file:
        file.write(content)
        os.link(disk / "table", disk / "also") if is_named else os.unlink(disk / "table")
        tracker, virtual = Tracker(JOB, disk, disk.parent), {} if is_named else {"deleted": file.fileno()}
        time.sleep(0.021)  # a tick of the clock that stamps files
        capture(tracker, 1, **virtual)
        rot(file, change)
        with pytest.raises(OSError, match=DAMAGED):
            capture(tracker, 2, **virtual)


@pytest.fixture
def restored(runner, work, disk):
    for folder in "ab":
        (work / folder).mkdir()
        (work / folder / "table").write_bytes(noise(3000, ord(folder)))
    os.link(work / "b/table", work / "c")
    tracker = Tracker(JOB, disk, disk.parent)
    with runner.pages(JOB, save(runner, work, 1)) as pages:
        directory.restore(pages, disk)
        tracker.rot.adopt(pages.manifest, disk, {})
    return tracker


@pytest.mark.parametrize("name", ["a/table", "c"])
def test_rot_between_a_restore_and_the_first_capture(restored, disk, rot, name):
    with (disk / name).open("rb") as file:
        rot(file, flipped)
    with pytest.raises(OSError, match=DAMAGED):
        capture(restored, 2)


def test_what_the_job_does_at_once_after_a_restore_is_no_rot(restored, disk):
    before = (disk / "a/table").stat()
    with (disk / "a/table").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[0] ^= 1
    os.utime(disk / "a/table", ns=(before.st_atime_ns, before.st_mtime_ns))
    for old, new in ("ax", "ba", "xb"):
        (disk / old).rename(disk / new)
    for number in range(2, 200):
        capture(restored, number)
        (disk / "b/table").write_bytes(noise(3000, number))


@pytest.mark.parametrize("rots", [False, True])
@pytest.mark.parametrize("size", [3000, 8 << 20])
def test_rot_between_the_last_capture_and_the_end(disk, rot, size, rots):
    (disk / "table").write_bytes(noise(size))
    time.sleep(0.021)
    capture(tracker := Tracker(JOB, disk, disk.parent), 1)
    (disk / "result").write_bytes(noise(size, 1))
    with (disk / "table").open("rb") as file:
        rot(file, flipped if rots else bytes)
    with pytest.raises(OSError, match=DAMAGED) if rots else nullcontext():
        look_for_rot(tracker.rot, disk)
