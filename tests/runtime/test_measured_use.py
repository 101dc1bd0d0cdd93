"""A job is charged for what it uses, however it uses it, and once."""

import os
import subprocess
import sys
import tempfile

import pytest

from tidepool.host.runtime import autogroups
from tidepool.model.job import Cause, Outcome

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
from tidepool.host.runtime.interface import Launch
from tidepool.host.runtime.process import ProcessRuntime
from tidepool.model.spec import JobSpec

async def main():
    orphan = "dd if=/dev/zero of=out bs=1M count=8 status=none & echo $! >pid"
    script = f"({orphan}); while [ -e /proc/$(cat pid) ]; do sleep 0.1; done; cat $TIDEPOOL_SAFE_POINT"
    spec = JobSpec(("sh", "-c", script), checkpoint="files")
    paths = [pathlib.Path(name).absolute() for name in "wsoe"]
    paths[0].mkdir()
    before = writes._written_by_tree()
    sandbox = await ProcessRuntime().start(Launch("7", 0, 1, 0, spec, spec.needs, *paths))
    sandbox.set_wanted(True)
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
