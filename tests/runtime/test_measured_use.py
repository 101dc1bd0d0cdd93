"""A job is charged for what it uses, however it uses it, and once."""

import asyncio
import os
import subprocess
import sys
import tempfile

import pytest

from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox import autogroups
from tidepool.drivers.sandbox.guards import usage
from tidepool.drivers.sandbox.memory_folders import MemoryFolder
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import JobSpec

MIB = 2**20
LIBC = """
import ctypes, os, tempfile, threading, time
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.shmat.restype = ctypes.c_void_p
"""
MAPPED = """
for _ in range(4):
    file = os.open("/dev/shm/segment", os.O_RDWR | os.O_CREAT)
    os.unlink("/dev/shm/segment")
    os.write(file, b"x" * (6 << 20))
    libc.mmap(None, ctypes.c_size_t(6 << 20), 1, 1, file, ctypes.c_long(0))
    os.close(file)
time.sleep(60)
"""
OPEN = "file = tempfile.TemporaryFile(); file.write(b'x' * (24 << 20)); file.flush(); time.sleep(60)"
AFTER_MAIN = """
def work():
    time.sleep(0.2); {}; os._exit(0)
threading.Thread(target=work).start()
libc.pthread_exit(None)
"""


async def ending(start, source, **limits):
    return await (await start(["python3", "-c", LIBC + source], **limits)).finish()


def refusing(monkeypatch, name, ending_with):
    """As procfs refuses an ordinary user."""
    function = getattr(os, name)

    def refuse(path, *arguments, **options):
        if isinstance(path, str) and path.startswith("/proc/") and ending_with(path):
            raise PermissionError
        return function(path, *arguments, **options)

    monkeypatch.setattr(os, name, refuse)


@pytest.mark.parametrize(
    ("work", "cause"),
    [("x = b'x' * (200 << 20); time.sleep(60)", Cause.MEMORY_LIMIT), (OPEN, Cause.DISK_LIMIT)],
)
async def test_a_job_whose_first_thread_has_ended_is_held_to_its_limits(start, work, cause):
    assert (await ending(start, AFTER_MAIN.format(work), memory=64 * MIB, disk=16 * MIB)).cause is cause


@pytest.mark.parametrize("is_refused", [False, True])
async def test_deleted_files_that_are_only_mapped_count_as_disk(start, monkeypatch, is_refused):
    refusing(monkeypatch, "stat", lambda path: is_refused and "/map_files/" in path)
    assert (await ending(start, MAPPED, disk=16 * MIB)).cause is Cause.DISK_LIMIT


async def test_deleted_files_of_a_process_that_hides_its_descriptors_count(start, monkeypatch):
    refusing(monkeypatch, "listdir", lambda path: path.endswith("/fd"))
    assert (
        await ending(start, f"libc.prctl(4, 0, 0, 0, 0); {OPEN}", disk=16 * MIB)
    ).cause is Cause.DISK_LIMIT


async def test_a_child_in_its_parents_address_space_is_not_counted_again(start, tmp_path):
    (work := tmp_path / "work").mkdir()
    source = """#include <stdlib.h>
    #include <string.h>
    #include <unistd.h>
    int main() { memset(malloc(80 << 20), 1, 80 << 20); if (!vfork()) { sleep(2); _exit(0); } }"""
    subprocess.run(["gcc", "-O0", "-x", "c", "-o", work / "program", "-"], input=source.encode(), check=True)
    job = await start(["./program"], work=work, memory=128 * MIB)
    assert await job.finish() == Outcome(Cause.EXITED, 0)


async def test_shared_memory_that_nothing_maps_counts_without_cgroups(start):
    source = """
for _ in range(12):
    address = libc.shmat(libc.shmget(0, 8 << 20, 0o600), None, 0)
    ctypes.memset(address, 1, 8 << 20)
    libc.shmdt(ctypes.c_void_p(address))
time.sleep(60)
"""
    assert (await ending(start, source, memory=64 * MIB)).cause is Cause.MEMORY_LIMIT


async def test_a_job_cannot_leave_the_idle_class_of_the_disk(start):
    job = await start("ionice -c 2 ionice; true")
    await job.finish()
    assert job.stdout == "idle\n"


async def test_a_new_session_of_a_job_gives_way_to_the_owner(start):
    if not autogroups.are_used():
        pytest.skip("this kernel has no autogroups")
    wait = "for n in $(seq 300); do grep 'nice 19' /proc/self/autogroup && exit; sleep 0.1; done"
    job = await start(["setsid", "-w", "sh", "-c", wait])
    await job.finish()
    assert job.stdout.endswith("nice 19\n")


ORDINARY_AGENT = """
import asyncio, os, pathlib
from tidepool.host.lending import writes
from tidepool.drivers.interface import Launch
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.model.spec import JobSpec

async def main():
    orphan = "dd if=/dev/zero of=out bs=1M count=8 status=none & echo $! >pid"
    script = f"({orphan}); while [ -e /proc/$(cat pid) ]; do sleep 0.1; done"
    script += "; printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD"
    spec = JobSpec(("sh", "-c", script), checkpoint="exit")
    paths = [pathlib.Path(name).absolute() for name in "wsoe"]
    paths[0].mkdir()
    before = writes._written_by_tree()
    sandbox = await ProcessRuntime().start(Launch("7", 0, 1, 0, spec, spec.needs, *paths, makes_offers=True))
    await sandbox.next_event()
    print(writes._written_by_tree() - before)
    await sandbox.kill()
asyncio.run(main())
"""


def test_an_ordinary_users_agent_counts_the_writes_of_orphans():
    user = {} if os.geteuid() else {"user": 12345, "group": 12345, "extra_groups": []}
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        os.chmod(folder, 0o777)
        trial = subprocess.run(["env", sys.executable, "-c", "import tidepool.linux"], cwd=folder, **user)
        if trial.returncode:
            pytest.skip("another user cannot run this installation")
        written = subprocess.check_output([sys.executable, "-c", ORDINARY_AGENT], cwd=folder, **user)
    assert int(written) >= 8 * MIB


@pytest.fixture
def in_memory(tmp_path):
    """The launch of a snapshot job whose directory is there."""
    folder, spec = MemoryFolder(), JobSpec(("true",), memory=64 * MIB, disk=128 * MIB, checkpoint="snapshot")
    (output := tmp_path / "output").touch()
    yield Launch(
        "1", 0, 1, 0, spec, spec.needs, folder.directory, tmp_path, output, output, memory_room=192 * MIB
    )
    folder.remove()


@pytest.mark.parametrize("is_a_file", [True, False])
def test_a_mapped_file_that_has_just_grown_is_not_memory(in_memory, is_a_file):
    source = "import mmap; file = open('array', 'w+b'); file.truncate(100 << 20)\n"
    source += f"array = mmap.mmap(file.fileno() if {is_a_file} else -1, 100 << 20)\n"
    source += "array[::4096] = bytes(25600); print(flush=True); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", source], cwd=in_memory.directory, **pipes) as job:
        job.stdout.readline()
        verdict = usage.check_memory([job.pid], in_memory)
        job.kill()
    assert (verdict is None) == is_a_file


def test_a_mapped_temporary_file_in_memory_counts_once(in_memory, monkeypatch):
    refusing(monkeypatch, "stat", lambda path: "/map_files/" in path)
    with tempfile.TemporaryFile(dir=in_memory.directory, buffering=0) as file:
        file.write(bytes(4 * MIB))
        line = b"0-400000 rw-s 0 00:01 %d /tmp/x (deleted)" % os.fstat(file.fileno()).st_ino
        monkeypatch.setattr(usage, "_maps", lambda _: line)
        with subprocess.Popen(["sleep", "60"], stdin=file, stdout=file, stderr=file) as job:
            usage.check_disk("bwrap", in_memory, [job.pid])
            job.kill()
    assert in_memory.disk_used.bytes == 4 * MIB


def test_the_files_of_a_snapshots_image_are_not_the_jobs(in_memory):
    (in_memory.directory / "image").mkdir()
    (in_memory.directory / "image/pipes-data.img").write_bytes(bytes(MIB))
    assert usage.disk_used(in_memory) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="4312: they stay until the agent deletes them")
async def test_killing_a_job_frees_its_files_in_memory(start, in_memory):
    job = await start("head -c 8M /dev/zero > f; sleep 60", work=in_memory.directory)
    while usage.disk_used(in_memory) < 8 * MIB:
        await asyncio.sleep(0.02)
    await job.sandbox.kill()
    assert usage.disk_used(in_memory) == 0


async def test_a_file_that_it_once_had_mapped_puts_no_peak_above_its_limit(start):
    source = "import mmap, time; f = open('f', 'w+'); f.truncate(200 << 20)\n"
    source += "with mmap.mmap(f.fileno(), 0) as mapped: mapped[::4096]\n"
    job = await start(["python3", "-c", f"{source}open('done', 'w'); time.sleep(99)"], memory=100 * MIB)
    while not (job.work / "done").exists():
        await asyncio.sleep(0.02)
    usage.note_peaks(job.launch.use.pids(), job.launch)
    assert job.launch.use.peak_memory <= 100 * MIB


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="508: only root may ask such a file's size")
async def test_the_holes_of_a_deleted_file_that_is_only_mapped_are_free(start, monkeypatch):
    refusing(monkeypatch, "stat", lambda path: "/map_files/" in path)
    source = MAPPED.replace('os.write(file, b"x" * (6 << 20))', "os.ftruncate(file, 6 << 20)")
    job = await start(["python3", "-c", LIBC + source.replace("time.sleep", "open('up', 'w'); time.sleep")])
    while not (job.work / "up").exists():
        await asyncio.sleep(0.02)
    usage.check_disk("bwrap", job.launch, job.launch.use.pids())
    assert job.launch.disk_used.bytes < MIB
