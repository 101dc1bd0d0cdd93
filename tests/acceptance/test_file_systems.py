"""Jobs and agents on XFS and btrfs."""

import fcntl
import mmap
import os
import random
import shutil
import subprocess
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import pytest

from tests.checkpoint.test_attributes import apply as apply_attributes
from tidepool.checkpoint.disk.pages import PageFile
from tidepool.checkpoint.errors import BadCopy
from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox.guards import usage
from tidepool.drivers.sandbox.guards.space import Space
from tidepool.files.pack import pack_inputs
from tidepool.files.results import pack_results
from tidepool.host.inputs.unpacked import Unpacked
from tidepool.model.errors import TidepoolError
from tidepool.model.job import Cause
from tidepool.model.spec import JobSpec

MIB = 1 << 20
REWRITE_A_TABLE_ON_A_FULL_DISK = """
import os, sys
from pathlib import Path
from tidepool.checkpoint.tables import spill

spill.use_directory(disk := Path(sys.argv[1]))
table = spill.zeros(8 << 20, "u1")
table[:] = 1
for _ in range(3):
    os.system(f"sync -f {disk}; cat /dev/zero >>{disk}/filler")
table[:] = 2
"""


@pytest.fixture
def make_disk(tmp_path, mount):
    def make(kind, folder, size):
        if not shutil.which(f"mkfs.{kind}"):
            pytest.skip(f"needs mkfs.{kind}")
        with (image := tmp_path / "image").open("wb") as file:
            file.truncate(size)
        subprocess.run([f"mkfs.{kind}", "-q", image], check=True)
        mount(folder, "-o", "loop", image)
        image.unlink()
        return folder

    return make


@pytest.mark.parametrize("hole", [0, 1 << 30])
def test_blocks_that_xfs_adds_unasked_do_not_count(make_disk, tmp_path, hole):
    disk, spec = make_disk("xfs", tmp_path / "xfs", 4 << 30), JobSpec(("true",), disk=50 * MIB)
    launch = Launch("j1", 0, 1, 0, spec, spec.needs, disk, *(tmp_path / name for name in "abc"))
    with (disk / "log").open("wb", buffering=0) as log:
        log.seek(hole)
        for _ in range(35):
            log.write(bytes(MIB))
        assert (disk / "log").stat().st_blocks * 512 > spec.disk
        assert usage.check_disk("bwrap", launch, []) is None
        subprocess.run(["fallocate", "--keep-size", "-o", str(hole), "-l", "300M", disk / "log"], check=True)
        assert usage.check_disk("bwrap", launch, []).cause is Cause.DISK_LIMIT


def test_nor_do_those_that_it_sets_aside_for_writing_over_a_file_that_was_copied(make_disk, tmp_path):
    disk, spec = make_disk("xfs", tmp_path / "xfs", 4 << 30), JobSpec(("true",), disk=50 * MIB)
    launch = Launch("j1", 0, 1, 0, spec, spec.needs, disk, *(tmp_path / name for name in "abc"))
    (state := disk / "state").write_bytes(bytes(20 * MIB))
    subprocess.run(["cp", "--reflink=always", state, disk / "backup"], check=True)
    with state.open("r+b", buffering=0) as file:
        file.write(b"x" * 20 * MIB)
        assert state.stat().st_blocks * 512 > 30 * MIB
        assert usage.check_disk("bwrap", launch, []) is None
    (disk / "third").write_bytes(bytes(20 * MIB))
    assert usage.check_disk("bwrap", launch, []).cause is Cause.DISK_LIMIT


def test_nor_if_that_file_is_mostly_holes(make_disk, tmp_path):
    disk, spec = make_disk("xfs", tmp_path / "xfs", 4 << 30), JobSpec(("true",), disk=50 * MIB)
    launch = Launch("j1", 0, 1, 0, spec, spec.needs, disk, *(tmp_path / name for name in "abc"))
    (state := disk / "state").write_bytes(b"o" * 20 * MIB)
    os.truncate(state, 1 << 30)
    subprocess.run(["cp", "--reflink=always", state, disk / "backup"], check=True)
    with state.open("r+b", buffering=0) as file:
        file.write(b"x" * 20 * MIB)
        assert usage.check_disk("bwrap", launch, []) is None


def test_a_read_back_sees_rot_in_pages_that_btrfs_has_compressed(tmp_path, mount):
    if not shutil.which("mkfs.btrfs"):
        pytest.skip("needs mkfs.btrfs")
    with (image := tmp_path / "image").open("wb") as file:
        file.truncate(128 * MIB)
    subprocess.run(["mkfs.btrfs", "-q", image], check=True)
    path = mount(tmp_path / "btrfs", "-o", "loop,compress=zstd:1", image) / "pages"
    noise = [random.Random(page).randbytes(2048) for page in range(32)]
    path.write_bytes(b"".join(each + bytes(2048) for each in noise))
    subprocess.run(["sync", "-f", path], check=True)
    with image.open("r+b") as file, mmap.mmap(file.fileno(), 0) as whole:
        at = whole.find(noise[5][1000:1016])
        assert at > 0
        whole[at] ^= 1
    with (
        closing(PageFile(os.open(path, os.O_RDONLY), os.open(path, os.O_RDONLY))) as pages,
        closing(pages.uncached()) as disk,
        pytest.raises(BadCopy),
    ):
        disk.read(np.arange(1, 32, dtype=np.uint32))


def test_a_full_btrfs_does_not_kill_the_agent_at_a_write_to_a_table(make_disk, tmp_path):
    disk = make_disk("btrfs", tmp_path / "btrfs", 128 * MIB)
    assert subprocess.run([sys.executable, "-c", REWRITE_A_TABLE_ON_A_FULL_DISK, disk]).returncode == 0


def test_a_quota_of_btrfs_is_the_end_of_its_disk(make_disk, tmp_path):
    disk = make_disk("btrfs", tmp_path / "btrfs", 1 << 30)
    for words in (["quota", "enable"], ["qgroup", "limit", "100M"]):
        subprocess.run(["btrfs", *words, disk], check=True)
    assert 90 * MIB < Space.of(disk).free <= 100 * MIB
    (disk / "file").write_bytes(bytes(60 * MIB))
    assert 30 * MIB < Space.of(disk).free <= 40 * MIB


def test_a_link_that_xfs_cannot_hold_sends_the_job_elsewhere_and_is_nobodys_fault(up, make_disk, tmp_path):
    world = up(labs=["slots = 2", ""])
    world.local("kill", *world.hosts)
    make_disk("xfs", world.node("lab1-host1") / "data", 1 << 30)
    world.local("start", "lab1-host1")
    (tmp_path / "inputs").mkdir()
    (tmp_path / "inputs/link").symlink_to("x/" * 1000)
    job = world.submit("-i", tmp_path / "inputs", "--", "sh", "-c", "readlink -n inputs/link | wc -c")
    world.until(lambda: "too long for this host's file system" in world.log("lab1-host1"))
    world.run("wait", world.submit("--", "true"))
    assert world.host("lab1-host1").state == "ready"
    world.local("start", "lab2-host1")
    world.run("wait", job)
    assert world.run("logs", job).stdout == "2000\n"


def test_a_snapshots_socket_is_restored_on_btrfs(make_disk, tmp_path):
    (state := make_disk("btrfs", tmp_path / "disk", 300 * MIB) / "state").mkdir()
    apply_attributes(state, [bytes(16), {}, [[0, b"listener", 0o600, 0]]])
    assert (state / "listener").is_socket()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="224: ext4 keeps no checksums of data")
def test_rot_in_a_jobs_own_file_is_not_packed_as_a_result(mount, tmp_path):
    subprocess.run(["mkfs.ext4", "-q", image := tmp_path / "image", "16M"], check=True)
    mount(disk := tmp_path / "ext4", "-o", "loop", image)
    with (disk / "result").open("wb", buffering=0) as file, image.open("r+b", buffering=0) as raw:
        file.write(b"sound" * 999)
        os.fsync(file)
        os.pwrite(raw.fileno(), b"wrong", raw.read().index(b"sound" * 99))
        os.fsync(raw)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    assert b"wrong" in (disk / "result").read_bytes()
    with pytest.raises((OSError, TidepoolError)):
        pack_results(disk)


KEEPER = """
import mmap, os, time
open("kept", "wb").write(b"sound" * 999)
with open("mapped", "w+b") as file:
    file.truncate(8)
    grid = mmap.mmap(file.fileno(), 8)
os.fsync(os.open("kept", 0))
while not os.path.exists("/tmp/finish-" + os.environ["TIDEPOOL_JOB"]):
    grid[:] = os.urandom(8)
    with open("backdated", "wb") as file: file.write(grid)
    os.utime("backdated", (1, 1))
    time.sleep(0.05)
print(open("kept").read() == "sound" * 999)
"""


def test_rot_in_a_file_that_was_saved_before_sends_the_job_back(up, mount, tmp_path):
    world = up(labs=["", "", ""])
    world.local("kill", *world.hosts)
    subprocess.run(["mkfs.ext4", "-q", "-Jsize=4", image := tmp_path / "image", "40G"], check=True)
    mount(data := world.node("lab1-host1") / "data", "-o", "loop", image)
    world.local("start", "lab1-host1")
    job = world.submit("--checkpoint-every=1s", "--", "python3", "-c", KEEPER)
    world.status(job, lambda view: view.host)
    world.local("start", "lab2-host1", "lab3-host1")
    world.status(job, lambda view: (view.saved_checkpoint or 0) >= 5)
    assert len(world.instances(job)) == 1
    [kept] = data.glob("work/*/state/work/kept")
    with image.open("r+b") as raw, mmap.mmap(raw.fileno(), 0) as whole, kept.open() as file:
        block = int.from_bytes(fcntl.ioctl(file, 1, bytes(4)), "little")  # FIBMAP
        whole[block * os.statvfs(data).f_bsize] ^= 1
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    world.until(lambda: "damaged one of the job's files" in world.log("lab1-host1"))
    world.status(job, lambda view: view.is_over or (view.host and world.tell_to_finish(job, view.host)))
    assert world.run("logs", job).stdout == "True\n"


@pytest.mark.parametrize("kind", ["xfs", "btrfs"])
def test_copies_of_large_data_share_their_blocks_but_neither_locks_nor_damage(make_disk, tmp_path, kind):
    disk = make_disk(kind, tmp_path / kind, 1 << 30)
    (tmp_path / "data").write_bytes(content := random.Random(1).randbytes(40 * MIB + 1))
    packed = pack_inputs([("data", tmp_path / "data")])

    def unpack(name, twin=None):
        files = Unpacked(packed.bundle, packed.blob, disk / name, twin)
        subprocess.run(["sync", "-f", disk], check=True)
        return files, shutil.disk_usage(disk).used

    first, used_by_one = unpack("first")
    second, used_by_two = unpack("second", first.folder)
    assert used_by_two - used_by_one < 4 * MIB
    first.check(time.monotonic())
    assert not first.is_damaged
    with (first.folder / "data").open("r+b") as one, (second.folder / "data").open("rb") as other:
        for file in one, other:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        one.write(b"rot")
    for files in second, unpack("third", first.folder)[0]:
        files.check(time.monotonic())
        assert not files.is_damaged and (files.folder / "data").read_bytes() == content


READER = """
import os, sys, tempfile, time
file = tempfile.TemporaryFile(dir=".") if sys.argv[1] == "deleted" else open("kept", "a+b")
if not os.fstat(file.fileno()).st_size:
    os.write(file.fileno(), b"sound" * 99)
while sys.argv[1] != "exit" or not os.path.exists(os.environ["TIDEPOOL_DUE"]):
    print(os.pread(file.fileno(), 5, 0), flush=True)
    time.sleep(0.1)
sys.exit(85)
"""


@pytest.fixture
def image(mount, tmp_path, tmp_path_factory):
    """Of the ext4 that the whole pool is on."""
    image = tmp_path_factory.mktemp("disk") / "image"
    subprocess.run(["mkfs.ext4", "-q", "-b4096", "-N50000", "-Jsize=4", image, "80G"], check=True)
    mount(tmp_path, "-o", "loop", image)
    return image


def rot(image, path):
    with path.open("rb") as file, image.open("r+b", buffering=0) as raw:
        os.fsync(file)
        os.pwrite(raw.fileno(), b"wrong", int.from_bytes(fcntl.ioctl(file, 1, bytes(4)), "little") * 4096)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@pytest.mark.parametrize("checkpoint", ["snapshot", "exit"])
def test_so_does_rot_in_an_input_of_a_job_that_is_never_saved(image, up, tmp_path, checkpoint):
    world = up(labs=2)
    (tmp_path / "table").write_text("sound")
    script = "echo ready; until [ -e /tmp/finish-$TIDEPOOL_JOB ]; do sleep 0.05; done; cat table"
    options = "-i", tmp_path / "table", "--checkpoint-every=1h", f"--checkpoint={checkpoint}"
    job = world.submit(*options, "--", "sh", "-c", script)
    world.until(lambda: "ready" in world.run("logs", "--live", job).stdout)
    [table] = world.node(world.status(job).host).glob("data/work/*/state/**/table")
    rot(image, table)
    world.status(job, lambda view: view.is_over or (view.host and world.tell_to_finish(job, view.host)))
    assert world.run("logs", job).stdout == "ready\nsound"


@pytest.mark.parametrize("kind", ["named", "deleted", "exit"])
@pytest.mark.parametrize("is_rerun", [False, True])
def test_so_does_rot_between_a_restore_and_the_next_save(image, up, kind, is_rerun):
    world = up(labs=4)
    options = "--checkpoint-every=1h", f"--checkpoint={'exit' if kind == 'exit' else 'snapshot'}"
    job = world.submit(*options, "--", "python3", "-c", READER, kind)
    world.until(lambda: "sound" in world.run("logs", "--live", job).stdout)
    world.run("save", job)
    if is_rerun:
        world.run("cancel", job)
        job = world.run("rerun", "--resume", job).stdout.strip()
        host = world.status(job, lambda view: view.state == "running").host
    else:
        world.local("kill", (first := world.status(job)).host)
        host = world.restored(job, first).host
    world.until(lambda: "sound" in world.run("logs", "--live", job).stdout)

    def opened():
        for pid in world.job_processes(host):
            with suppress(OSError):
                for path in Path(f"/proc/{pid}/fd").iterdir():
                    if os.readlink(path).startswith("/work/") and path.is_file():
                        return path
        return None

    rot(image, world.until(opened))
    world.until(lambda: "wrong" in world.run("logs", "--live", job).stdout)
    world.run("save", job, check=False)
    assert "wrong" not in world.run("logs", job).stdout
    assert "damaged one of the job's files" in world.log(host)
