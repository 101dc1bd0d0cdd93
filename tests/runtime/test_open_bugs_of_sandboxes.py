"""What the README's known issues say of a job's sandbox. Each test asserts the right behaviour."""

import asyncio
import os
import secrets
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from tests.runtime.test_restart_files import checkpoints, program
from tidepool import process_tree
from tidepool.host.runtime.host_disk import HostDisk
from tidepool.host.runtime.interface import Launch, SafePoint
from tidepool.host.runtime.process import ProcessRuntime
from tidepool.host.runtime.safe_points import Declined
from tidepool.model.spec import JobSpec

TIMED_READS = """
import ctypes, errno, socket, struct, threading, time
from tidepool import guest
libc, (ours, theirs) = ctypes.CDLL(None, use_errno=True), socket.socketpair()
ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 1000))
vector, errors = (ctypes.c_size_t * 2)(ctypes.addressof(room := ctypes.create_string_buffer(8)), 8), set()
def read():
    while libc.readv(ours.fileno(), vector, 1): errors.add(errno.errorcode[ctypes.get_errno()])
threading.Thread(target=read, daemon=True).start()
for _ in range(30): time.sleep(0.02); guest.safe_point()
print(*errors)
"""


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="elsewhere such a safe point is declined")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 203: a checkpoint interrupts some calls")
async def test_a_checkpoint_does_not_interrupt_a_read_with_a_timeout(start):
    job = await start(["python3", "-c", TIMED_READS])
    job.sandbox.set_wanted(True)
    while isinstance(await job.sandbox.next_event(), SafePoint):
        with suppress(Declined):
            await job.sandbox.freeze()
            await asyncio.sleep(0.02)
            await job.sandbox.stayed_frozen()
        await job.sandbox.resume()
    assert job.stdout == "EAGAIN\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 221: a restart file renamed while open")
async def test_a_restart_file_that_is_renamed_before_it_is_closed_is_saved(start):
    save = "file = open('new', 'w'); file.write('1'); file.flush(); os.rename('new', 'state'); file.close()"
    job = await start(program(save), restart_files=("state",))
    saving = asyncio.create_task(checkpoints(job, 1))
    await asyncio.wait([saving], timeout=5)
    assert not saving.cancel()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 116: arguments show in ps")
async def test_a_jobs_arguments_are_hidden_on_a_host_that_is_no_service(start):
    if "hidepid" in Path("/proc/mounts").read_text():
        pytest.skip("this machine hides users' processes from each other")
    job = await start(["sh", "-c", "cat $TIDEPOOL_SAFE_POINT; :", word := secrets.token_hex(8)])
    await job.reach_safe_point()
    stranger = {"user": 12345} if os.geteuid() == 0 else {}
    files = [f"/proc/{pid}/cmdline" for pid in process_tree.tree(job.sandbox._init())]
    seen = subprocess.run(["cat", *files], capture_output=True, cwd="/", **stranger)
    assert word.encode() not in seen.stdout


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 509: a new session leaves the job's priority"
)
async def test_a_new_session_of_a_job_gives_way_to_the_owner(start):
    if not Path("/proc/self/autogroup").exists():
        pytest.skip("this kernel has no autogroups")
    job = await start("setsid -w cat /proc/self/autogroup")
    await job.finish()
    assert job.stdout.endswith("nice 19\n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 225: a brief fill of the disk")
async def test_a_write_that_a_brief_fill_of_the_disk_refused_is_noticed(mount, tmp_path):
    disk = mount(tmp_path / "disk", "-t", "tmpfs", "-o", "size=8g", "none")
    (work := disk / "work").mkdir()
    script = "cat $TIDEPOOL_SAFE_POINT; until [ -e go ]; do :; done; echo 1 >result; touch tried; sleep 0.5"
    spec = JobSpec(("sh", "-c", script), disk=2**20)
    launch = Launch("7", 0, 1, 0, spec, spec.needs, work, *(tmp_path / name for name in ("s", "out", "err")))
    sandbox = HostDisk(disk).guard(await ProcessRuntime().start(launch), launch)
    sandbox.set_wanted(True)
    await sandbox.next_event()
    await sandbox.resume()
    await asyncio.sleep(0.3)
    (disk / "other").write_bytes(b"1")
    # The agent stands still meanwhile, as it does between two looks.
    brief = "mount -o remount,size=4k .; touch work/go; until [ -e work/tried ]; do :; done; "
    brief += "mount -o remount,size=8g ."
    subprocess.run(["timeout", "60", "sh", "-c", brief], cwd=disk, check=True)
    outcome = await sandbox.next_event()
    await sandbox.kill()
    assert not outcome.is_success or (work / "result").read_text() == "1\n"
