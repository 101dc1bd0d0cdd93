"""A job that reads its data past the page cache meets rot that a cached reading does not."""

import hashlib
import mmap
import os
import subprocess

import pytest

from tests.acceptance.unchanged import tell

BODY = """
import mmap, signal
open('/data/table', 'rb').read()
while not os.path.exists(f"/tmp/read-{os.environ['TIDEPOOL_JOB']}"):
    time.sleep(0.05)
def read():
    with mmap.mmap(-1, 2**20) as table:
        os.readv(os.open('/data/table', os.O_DIRECT), [table])
        return hashlib.sha256(table).hexdigest()
def read_uncounted():
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    os.system("dd if=/data/table iflag=direct bs=1M status=none | sha256sum >sum")
    return open("sum").read(64)
"""


@pytest.mark.parametrize("read", ["read", "read_uncounted"])
@pytest.mark.parametrize("then", ["", "time.sleep(600)"], ids=["at its end", "at a save"])
def test_rot_that_only_the_disk_has_gives_no_wrong_answer(up, mount, tmp_path, read, then):
    world, image = up(labs=['labels = ["rotting"]', "", ""]), tmp_path / "image"
    subprocess.run(f"truncate -s 20G {image} && mkfs.ext4 -qJ size=4 {image}", shell=True, check=True)
    world.pool.kill("lab1-host1")
    work = mount(world.pool.path / "nodes/lab1-host1/data/work", "-o", "loop,noinit_itable", image)
    world.pool.start("lab1-host1")
    (tmp_path / "table").write_bytes(table := os.urandom(2**20))
    program = f"import hashlib, os, time\n{BODY}print({read}(), flush=True)\n{then}"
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
