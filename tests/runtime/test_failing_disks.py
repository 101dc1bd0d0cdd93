"""Nothing that was read from a job's directory counts until its file system has been asked (rule 20).

The disks really fail: each lies in a file on a tmpfs, which can be left with no room for its unused blocks.
"""

import asyncio
import fcntl
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from tidepool.checkpoint import file_systems
from tidepool.drivers.choice import Runtimes
from tidepool.drivers.interface import Launch, SafePoint, Source
from tidepool.drivers.sandbox.guards import failed_requests, failed_writes
from tidepool.drivers.sandbox.guards.bpf import Table
from tidepool.drivers.sandbox.guards.host_disk import FAILED, HostDisk
from tidepool.drivers.sandbox.guards.watch import DISK_ERROR
from tidepool.model.flavours import Vms
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import JobSpec

MIB = 1 << 20
KINDS = ["ext4", "xfs", "btrfs"]
WAIT = "while [ ! -e go ]; do sleep 0.01; done"
_SHUT_DOWN = 0x8004587D


class Disk:
    def __init__(self, top, mount, kind):
        if not shutil.which(f"mkfs.{kind}"):
            pytest.skip(f"needs mkfs.{kind}")
        self._store = mount(top / "store", "-t", "tmpfs", "-o", "size=400M", "none")
        subprocess.run(["fallocate", "-l", "380M", image := self._store / "image"], check=True)
        keeping_blocks = ["-b4096", "-Enodiscard"] if kind == "ext4" else ["-K"]
        subprocess.run([f"mkfs.{kind}", "-q", *keeping_blocks, image], check=True)
        self.path = mount(top / "disk", "-o", "loop", image)
        subprocess.run(["fstrim", self.path], check=True)

    def refuse_writes(self):
        subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(self._store).used}", self._store])

    def write_back(self, path, fails=True):
        """As the kernel does in time, which takes nobody's report of an error."""
        if fails:
            self.refuse_writes()
        with path.open("rb") as file:
            while _is_cached(path):
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                time.sleep(0.01)
        subprocess.run(["mount", "-o", "remount,size=400M", self._store], check=True)

    def fail_to_read(self, path):
        """Once, as the disk's image is briefly empty."""
        image, spare = self._store / "image", self._store / "spare"
        subprocess.run(["fsfreeze", "--freeze", self.path], check=True)
        try:
            self.write_back(path, fails=False)
            subprocess.run(["cp", "--sparse=always", image, spare], check=True)
            os.truncate(image, 0)
            complaint = subprocess.run(["cat", path], capture_output=True).stderr
            subprocess.run(["cp", "--sparse=always", spare, image], check=True)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.path], check=True)
        if b"Input/output" not in complaint:
            pytest.skip("this kernel reads zeros there")


def _is_cached(path):
    return int(subprocess.check_output(["fincore", "-nbo", "PAGES", path])) > 0


@pytest.fixture(params=["overlay", "syncfs"])
def way(request, monkeypatch):
    if request.param == "syncfs":
        monkeypatch.setattr(failed_writes, "_MOUNT", "")


@pytest.fixture
async def begin(tmp_path):
    """Lays out a job with `unpack`, as a restore or as its inputs, and gives what starts it."""
    sandboxes = []

    async def begin(disk, command, unpack=None, restores=False, runtime=None):
        async def unpack_there(directory):
            unpack and unpack(directory)

        spec = JobSpec(("sh", "-c", command), checkpoint="exit", disk=20 * MIB)
        runtime = runtime or Runtimes(Vms.OFF, HostDisk(disk.path))
        (directory := disk.path / f"state{len(sandboxes)}").mkdir()
        if restores:
            await runtime.restore(spec, directory, Source(None, unpack_there, None))
        else:
            await runtime.lay_inputs(spec, directory, unpack_there)
        paths = (tmp_path / f"{name}{len(sandboxes)}" for name in ("scratch", "stdout", "stderr"))
        launch = Launch("j1", 0, 1, 0, spec, spec.needs, directory, *paths)
        sandboxes.append(await runtime.start(launch))
        return runtime, launch, sandboxes[-1]

    yield begin
    for sandbox in sandboxes:
        await sandbox.kill()


def write_table(directory):
    (directory / "table").write_bytes(os.urandom(8 * MIB))
    return directory / "table"


@pytest.mark.parametrize("fails", [False, True])
@pytest.mark.parametrize("kind", KINDS)
async def test_no_capture_counts_after_a_failed_write(begin, mount, tmp_path, way, kind, fails):
    runtime, launch, sandbox = await begin(disk := Disk(tmp_path, mount, kind), "exit 85")
    assert isinstance(await sandbox.next_event(), SafePoint)
    disk.write_back(write_table(launch.directory), fails)
    if fails:
        with pytest.raises(OSError, match=FAILED):
            await runtime.rehearse(launch, None, {})
    else:
        await runtime.rehearse(launch, None, {})


@pytest.mark.parametrize("kind", KINDS)
async def test_nor_does_an_end_even_if_another_has_taken_the_report(begin, mount, tmp_path, way, kind):
    _, launch, sandbox = await begin(disk := Disk(tmp_path, mount, kind), WAIT)
    disk.write_back(write_table(launch.directory))
    subprocess.run(["sync", "-f", disk.path], capture_output=True)
    (launch.directory / "go").touch()
    assert "the host's disk" in (await sandbox.next_event()).detail


@pytest.mark.parametrize("kind", KINDS)
async def test_nor_do_results_that_were_read_after_the_end(begin, mount, tmp_path, kind):
    runtime, launch, sandbox = await begin(
        disk := Disk(tmp_path, mount, kind), "head -c 8M /dev/urandom >out"
    )
    assert await sandbox.next_event() == Outcome(Cause.EXITED, 0)
    with pytest.raises(OSError, match=FAILED):
        async with runtime.job_files(launch) as files:
            disk.write_back(files / "out")


@pytest.mark.parametrize("restores", [False, True])
@pytest.mark.parametrize("kind", KINDS)
async def test_a_job_whose_own_files_were_not_written_is_sent_back_and_the_next_is_not(
    begin, mount, tmp_path, way, kind, restores
):
    disk = Disk(tmp_path, mount, kind)
    runtime, _, sandbox = await begin(disk, "true", lambda at: disk.write_back(write_table(at)), restores)
    assert await sandbox.next_event() == Outcome(Cause.LOST, detail=FAILED)
    _, _, sandbox = await begin(disk, "true", write_table, restores, runtime)
    assert await sandbox.next_event() == Outcome(Cause.EXITED, 0)


async def test_a_failure_from_before_the_agent_sends_no_job_back(begin, mount, tmp_path, way):
    disk = Disk(tmp_path, mount, "xfs")
    disk.write_back(write_table(disk.path))
    _, _, sandbox = await begin(disk, "true")
    assert await sandbox.next_event() == Outcome(Cause.EXITED, 0)


@pytest.fixture
def counting():
    while not failed_requests.counts():  # other programs may have taken all of an event's 64 places
        time.sleep(1)


UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="10201: only root can count them")


@pytest.mark.parametrize(
    ("kind", "has_rights"), [("ext4", True), ("xfs", True), pytest.param("xfs", False, marks=UNSEEN)]
)
async def test_nor_does_an_end_after_a_direct_write_that_failed(
    begin, mount, tmp_path, monkeypatch, counting, kind, has_rights
):
    if not has_rights:
        monkeypatch.setattr(failed_requests, "counts", lambda: None)
    command = f"echo started; {WAIT}; dd if=/dev/urandom of=out bs=1M count=8 oflag=direct; true"
    _, launch, sandbox = await begin(disk := Disk(tmp_path, mount, kind), command)
    await has_begun(launch)
    disk.refuse_writes()
    (launch.directory / "go").touch()
    assert (await sandbox.next_event()).cause is Cause.LOST


@pytest.mark.parametrize("whose", ["own", "another"])
@pytest.mark.parametrize("kind", ["ext4", "xfs"])
async def test_nor_one_after_a_read_that_its_disk_failed(begin, mount, tmp_path, counting, kind, whose):
    disk, other = (Disk(tmp_path / name, mount, kind) for name in "ab")
    _, launch, sandbox = await begin(disk, f"echo started; {WAIT}", write_table)
    await has_begun(launch)
    if whose == "own":
        disk.fail_to_read(launch.directory / "table")
    else:
        other.fail_to_read(write_table(other.path))
    (launch.directory / "go").touch()
    assert await sandbox.next_event() == (DISK_ERROR if whose == "own" else Outcome(Cause.EXITED, 0))


READ_AS_THE_SERVICE = """
import sys, pathlib
from tidepool.drivers.sandbox.guards import disk_errors, failed_requests, signal_watch
failed_requests.PINS = pathlib.Path(sys.argv[1])
signal_watch.load_and_give_up_rights()
errors = disk_errors.DiskErrors([pathlib.Path(sys.argv[2])])
for _ in sys.stdin:
    print(errors.are_new(), flush=True)
"""


def test_the_service_reads_the_counts_that_root_has_pinned(memory_path, mount):
    memory_path.chmod(0o755)
    disk, pins = Disk(memory_path, mount, "xfs"), mount(memory_path / "pins", "-tbpf", "-omode=755", "bpf")
    pinning = f"from {failed_requests.__name__} import *; pin(Path('{pins}'))"
    while b"too long" in (done := subprocess.run([sys.executable, "-c", pinning], stderr=-1)).stderr:
        subprocess.run(["find", pins, "-name", "block_*", "-delete"])  # as in `counting`
    assert not done.returncode, done.stderr
    user = ["setpriv", "--reuid=65533", "--inh-caps=+bpf,+perfmon", "--ambient-caps=+bpf,+perfmon"]
    words = [*user, sys.executable, "-c", READ_AS_THE_SERVICE, pins, disk.path]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as agent:
        agent.stdin.write(b"\n")
        assert agent.stdout.readline() == b"False\n"
        disk.fail_to_read(write_table(disk.path))
        assert agent.communicate(b"\n")[0] == b"True\n"


def test_any_number_of_agents_count(memory_path, mount, counting):
    disk, pins = Disk(memory_path, mount, "xfs"), mount(memory_path / "pins", "-tbpf", "bpf")
    for agent in range(70):
        (folder := pins / str(agent)).mkdir()
        failed_requests.pin(folder)
    table, number = Table.pinned(folder / "counts"), failed_requests.disk_of(disk.path)
    before = table.get(number)
    disk.fail_to_read(write_table(disk.path))
    assert table.get(number) > before
    os.close(table.descriptor)


async def has_begun(launch):
    while not (launch.stdout.exists() and launch.stdout.read_text()):
        await asyncio.sleep(0.01)


def turn_read_only(disk):
    subprocess.run(["mount", "-o", "remount,errors=remount-ro", disk.path], check=True)
    complain(disk)


def complain(disk):
    Path("/sys/fs/ext4", file_systems.device_name(disk.path), "trigger_fs_error").write_text("a test")
    subprocess.run(["sync", "-f", disk.path], capture_output=True)


def shut_down(disk):
    fcntl.ioctl(folder := os.open(disk.path, os.O_RDONLY), _SHUT_DOWN, (2).to_bytes(4, "little"))
    os.close(folder)


@pytest.mark.parametrize(
    "kind, fault", [*(("ext4", fault) for fault in (turn_read_only, complain, shut_down)), ("xfs", shut_down)]
)
async def test_a_job_does_not_succeed_on_a_disk_that_takes_no_more(begin, mount, tmp_path, kind, fault):
    command = "echo started; while [ ! -e /tmp/go ]; do sleep 0.01; done; echo row >>table; true"
    _, launch, sandbox = await begin(disk := Disk(tmp_path, mount, kind), command)
    await has_begun(launch)
    fault(disk)
    (launch.scratch / "tmp/go").touch()
    assert (await sandbox.next_event()).cause in (Cause.LOST, Cause.HOST_FAULT)


ASK_AS_A_USER = """
import os, sys, pathlib
from tidepool.drivers.sandbox.guards.failed_writes import FailedWrites
os.setresgid(*[65533] * 3), os.setresuid(*[65533] * 3)
writes = FailedWrites(pathlib.Path(sys.argv[1]))
for _ in sys.stdin:
    print(writes.count(), flush=True)
"""


@pytest.mark.parametrize("kind", KINDS)
def test_an_ordinary_user_is_told_too_and_writes_nothing_out_to_ask(memory_path, mount, kind):
    memory_path.chmod(0o755)
    disk = Disk(memory_path, mount, kind)
    disk.path.chmod(0o777)
    words = [sys.executable, "-c", ASK_AS_A_USER, disk.path]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as user:

        def ask():
            user.stdin.write(b"\n")
            return int(user.stdout.readline())

        assert ask() == 0
        table = write_table(disk.path)
        assert ask() == 0
        assert b"delalloc" in subprocess.check_output(["filefrag", "-v", table])
        disk.write_back(table)
        assert ask() == ask() == 1
