"""A read error that a script misses is no success."""

import asyncio
import os
import shutil
import subprocess

import pytest

from tidepool.drivers.sandbox.guards.watch import DISK_ERROR


@pytest.mark.skipif(not shutil.which("mkfs.btrfs"), reason="needs btrfs-progs")
@pytest.mark.parametrize("rots", [False, True])
async def test_rot_on_btrfs_sends_the_job_back(start, mount, tmp_path, rots):
    with (image := tmp_path / "image").open("wb") as file:
        file.truncate(32 << 20)
    subprocess.run(["mkfs.btrfs", "-q", "--mixed", "-d", "single", "-m", "single", image], check=True)
    mount(disk := tmp_path / "btrfs", "-o", "loop", image)
    (work := disk / "work").mkdir()
    with (work / "f").open("wb", buffering=0) as file, image.open("r+b", buffering=0) as raw:
        file.write(b"sound" * 9999)
        os.fsync(file)
        os.pwrite(raw.fileno(), b"wrong" if rots else b"sound", raw.read().index(b"sound" * 99))
        os.fsync(raw)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    job = await start("cat f | wc -c", work=work)
    outcome = await asyncio.wait_for(job.finish(), 60)
    assert outcome == DISK_ERROR if rots else (outcome.is_success and job.stdout == "49995\n")
