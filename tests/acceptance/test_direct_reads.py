"""A job that reads its data past the page cache meets rot that a cached reading does not."""

import hashlib
import mmap
import os
import subprocess
import sys

import pytest

from tests.acceptance.unchanged import tell
from tidepool.host.runtime import usage
from tidepool.host.runtime.interface import Use

BODY = """
import mmap
open('/data/table', 'rb').read()
while not os.path.exists(f"/tmp/read-{os.environ['TIDEPOOL_JOB']}"):
    time.sleep(0.05)
with mmap.mmap(-1, 2**20) as table:
    os.readv(os.open('/data/table', os.O_DIRECT), [table])
    print(hashlib.sha256(table).hexdigest(), flush=True)
"""


@pytest.mark.parametrize("then", ["", "time.sleep(600)"], ids=["at its end", "at a save"])
def test_rot_that_only_the_disk_has_gives_no_wrong_answer(up, mount, tmp_path, then):
    world, image = up(labs=['labels = ["rotting"]', "", ""]), tmp_path / "image"
    subprocess.run(f"truncate -s 20G {image} && mkfs.ext4 -qJ size=4 {image}", shell=True, check=True)
    world.pool.kill("lab1-host1")
    work = mount(world.pool.path / "nodes/lab1-host1/data/work", "-o", "loop,noinit_itable", image)
    world.pool.start("lab1-host1")
    (tmp_path / "table").write_bytes(table := os.urandom(2**20))
    program = f"import hashlib, os, time\n{BODY}{then}"
    job = world.submit("--label=rotting", "--data", tmp_path / "table", "--", "python3", "-c", program)
    world.status(job, lambda view: view.host)

    [unpacked] = work.glob("inputs/*/files/data")
    layout = subprocess.run(["filefrag", "-sv", unpacked], capture_output=True, text=True, check=True).stdout
    block = next(line.split()[3] for line in layout.splitlines() if line.split()[0] == "0:")
    with image.open("r+b") as disk:
        disk.seek(int(block.rstrip(".")) * mmap.PAGESIZE)
        disk.write(b"rotten bytes")

    tell(world, job, "read", lambda view: view.output_bytes or view.epoch > 1 or world.client.tail(job).data)
    world.client.save(job)
    world.status(job, lambda view: view.output_bytes or view.epoch > 1)
    assert b"".join(world.client.logs(job)).decode().strip() in ("", hashlib.sha256(table).hexdigest())
    assert world.client.status(job).epoch > 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2902: the kernel drops its count")
def test_the_reads_of_a_child_that_nobody_collects_are_counted(tmp_path):
    (tmp_path / "table").write_bytes(os.urandom(size := 32 * 2**20))
    program = """
import os, signal, sys
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
os.system("exec dd if=table of=/dev/null iflag=direct bs=1M status=none")
print(flush=True)
sys.stdin.read()
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-Sc", program], cwd=tmp_path, **pipes) as job:
        job.stdout.readline()
        assert usage.read_from_disks(Use(pids=lambda: [job.pid])) >= size
