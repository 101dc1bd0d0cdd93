"""What the README's known issues say of a job's sandbox. Each test asserts the right behaviour."""

import asyncio
import os
import secrets
import subprocess
from pathlib import Path

import pytest

from tidepool import process_tree
from tidepool.host.runtime.host_disk import HostDisk
from tidepool.host.runtime.interface import Launch
from tidepool.host.runtime.process import ProcessRuntime
from tidepool.model.spec import JobSpec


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 509: the first second of a new session")
async def test_a_new_session_of_a_job_gives_way_to_the_owner_at_once(start):
    if not Path("/proc/self/autogroup").exists():
        pytest.skip("this kernel has no autogroups")
    job = await start("setsid -w cat /proc/self/autogroup")
    await job.finish()
    assert job.stdout.endswith("nice 19\n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 225: a brief fill of the disk")
async def test_a_write_that_a_brief_fill_of_the_disk_refused_is_noticed(mount, tmp_path, monkeypatch):
    # That thread would now and then look just during the fill.
    monkeypatch.setattr(HostDisk, "_keep_sampling", lambda _: None)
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
