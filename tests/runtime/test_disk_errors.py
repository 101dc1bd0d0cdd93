"""A read error that a script misses is no success."""

import asyncio
import os
import shutil
import subprocess

import pytest

from tidepool.drivers.sandbox.guards.watch import DISK_ERROR


def btrfs_with_a_file(mount, tmp_path, name, rots):
    with (image := tmp_path / "image").open("wb") as file:
        file.truncate(32 << 20)
    subprocess.run(["mkfs.btrfs", "-q", "--mixed", "-d", "single", "-m", "single", image], check=True)
    mount(disk := tmp_path / "btrfs", "-o", "loop", image)
    (disk / "work").mkdir()
    with (disk / name).open("wb", buffering=0) as file, image.open("r+b", buffering=0) as raw:
        file.write(b"sound" * 9999)
        os.fsync(file)
        os.pwrite(raw.fileno(), b"wrong" if rots else b"sound", raw.read().index(b"sound" * 99))
        os.fsync(raw)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return disk


@pytest.mark.skipif(not shutil.which("mkfs.btrfs"), reason="needs btrfs-progs")
@pytest.mark.parametrize("rots", [False, True])
async def test_rot_on_btrfs_sends_the_job_back(start, mount, tmp_path, rots):
    work = btrfs_with_a_file(mount, tmp_path, "work/f", rots) / "work"
    job = await start("cat f | wc -c", work=work)
    outcome = await asyncio.wait_for(job.finish(), 60)
    assert outcome == DISK_ERROR if rots else (outcome.is_success and job.stdout == "49995\n")


@pytest.mark.skipif(not shutil.which("mkfs.btrfs"), reason="needs btrfs-progs")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="9102: the counts of errors name no file")
async def test_rot_in_the_owners_file_leaves_the_job_alone(start, mount, tmp_path):
    disk = btrfs_with_a_file(mount, tmp_path, "owners", rots=True)
    job = await start("touch begun; until [ -e go ]; do sleep 0.01; done", work=disk / "work")
    while not (disk / "work/begun").exists():
        await asyncio.sleep(0.01)
    with pytest.raises(OSError, match="Input/output"):
        (disk / "owners").read_bytes()
    (disk / "work/go").touch()
    assert (await asyncio.wait_for(job.finish(), 60)).is_success
