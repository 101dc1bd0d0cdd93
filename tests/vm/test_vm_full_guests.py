"""Guests that fill or churn their disk and memory. Each case boots one, as in test_vm_endings.py."""

import asyncio
import dataclasses
import os

import pytest

from tests.vm.test_vm_endings import MIB, RUNTIME, finish, prepare, pytestmark  # noqa: F401
from tidepool.drivers.sandbox import own_files
from tidepool.drivers.vm import sandbox
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import Resources

# ruff: noqa: F811


async def test_a_guest_is_not_charged_for_files_that_it_has_replaced(prepare):
    script = "for n in $(seq 20); do dd if=/dev/zero of=new bs=1M count=20; mv new state; done"
    assert await finish(await prepare(script, disk=50 * MIB)) == Outcome(Cause.EXITED, 0)


@pytest.mark.parametrize(
    "script",
    [
        "yes | head -c 100M >cut",
        "fallocate -l 100M reserved; rm reserved",
        "python3 -c 'import os; [os.mknod(str(n)) for n in range(100_000)]'",
    ],
)
async def test_a_full_drive_holds_the_job_whatever_its_limit(prepare, monkeypatch, script):
    monkeypatch.setattr(sandbox, "DRIVE_TIMES_LIMIT", 0)  # as after a release with far more disk
    monkeypatch.setattr(sandbox, "SMALLEST_DRIVE_BYTES", 64 * MIB)
    launch = await prepare(f"{script}; exit 0")
    outcome = await finish(dataclasses.replace(launch, limits=Resources(disk=1000 * MIB)))
    assert (outcome.cause, "cannot grow" in outcome.detail) == (Cause.DISK_LIMIT, True)


SYSTEM_V = """python3 -c 'import ctypes
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_void_p
ctypes.memset(libc.shmat(libc.shmget(0, 1 << 28, 0o600), None, 0), 1, 1 << 28)'"""


@pytest.mark.parametrize("script", ["head -c 2G /dev/zero >/dev/shm/x", SYSTEM_V], ids=["files", "System V"])
async def test_a_guest_that_fills_its_shared_memory_fails_and_keeps_its_files(prepare, script):
    launch = await prepare(f"touch made; sync; {script}; exit 0", memory=300 * MIB)
    outcome = await asyncio.wait_for(finish(launch), 240)
    assert outcome == Outcome(Cause.EXITED, 137, "the guest ran out of its 300 MB of memory")
    async with RUNTIME.job_files(launch) as files:
        assert os.listdir(files) == ["made"]


async def test_so_does_one_whose_processes_free_nothing_when_they_are_killed(prepare):
    launch = await prepare("echo done >summary; exec yes >/dev/shm/x", memory=256 * MIB)
    assert (await asyncio.wait_for(finish(launch), 240)).cause is Cause.EXITED
    async with RUNTIME.job_files(launch) as files:
        assert (files / "summary").read_text() == "done\n"


async def test_the_pools_copies_of_its_logs_leave_room_for_a_guests_results(prepare):
    write = (
        "for n in $(seq 6); do sh -c 'yes | head -c 30M; exit 85' >log$n & done; wait; touch made; exit 85"
    )
    launch = await prepare(f"[ -e made ] || {{ {write}; }}", memory=256 * MIB, disk=200 * MIB)
    assert await finish(launch) == Outcome(Cause.EXITED, 0)


async def test_a_drive_that_was_full_only_between_two_looks_holds_the_job(prepare, monkeypatch):
    monkeypatch.setattr(sandbox, "DRIVE_TIMES_LIMIT", 0)
    monkeypatch.setattr(sandbox, "SMALLEST_DRIVE_BYTES", 64 * MIB)
    read, seldom = own_files.read, (b"QUIET_SECONDS = 0.1, 0.5", b"QUIET_SECONDS = 999, 999")
    monkeypatch.setattr(own_files, "read", lambda *where: read(*where).replace(*seldom))
    launch = await prepare("head -c 100M /dev/zero >cut; rm cut")
    outcome = await finish(dataclasses.replace(launch, limits=Resources(disk=1000 * MIB)))
    assert outcome.cause is Cause.DISK_LIMIT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="814: it might have filled its drive meanwhile")
async def test_a_guest_that_outruns_the_looks_is_not_held_for_deleted_files(prepare, monkeypatch):
    monkeypatch.setattr(sandbox, "DRIVE_TIMES_LIMIT", 0)
    monkeypatch.setattr(sandbox, "SMALLEST_DRIVE_BYTES", 64 * MIB)
    read, seldom = own_files.read, (b"QUIET_SECONDS = 0.1, 0.5", b"QUIET_SECONDS = 999, 999")
    monkeypatch.setattr(own_files, "read", lambda *where: read(*where).replace(*seldom))
    launch = await prepare("for n in $(seq 10); do head -c 10M /dev/zero >part; rm part; done")
    assert (await finish(dataclasses.replace(launch, limits=Resources(disk=1000 * MIB)))).is_success


async def test_a_guest_waits_while_its_output_cannot_leave(prepare):
    launch = await prepare("echo; sleep 1; dd if=/dev/zero bs=1M count=400 status=none", disk=10 * MIB)
    spool, is_free = launch.scratch / "tmp/stdout", asyncio.Event()
    ending = asyncio.create_task(finish(dataclasses.replace(launch, may_print=is_free.is_set)))
    sizes = [0]
    while not ending.done() and (sizes[-1] < MIB or sizes[-6:].count(sizes[-1]) < 6):
        await asyncio.sleep(0.5)
        sizes.append(spool.stat().st_size if spool.exists() else 0)
    ending.cancel()
    await asyncio.wait([ending])
    assert MIB < max(sizes) < 150 * MIB
