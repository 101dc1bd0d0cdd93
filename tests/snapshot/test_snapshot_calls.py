"""No system call ends otherwise than it would have, whether the job is frozen, dumped or restored."""

import asyncio
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from tidepool.drivers.sandbox.freezer import Freezer
from tidepool.drivers.snapshot.calls import Calls
from tidepool.model.job import Cause, Outcome

CASES = {
    "sends": "write writev pipe sendmsg sendfile splice sendmmsg",
    "receives": "recv recvmsg recvmsg_with_descriptor recvmmsg low_water",
    "devices": "urandom zero getrandom",
    "copies": "copy_file_range vmsplice sendfile_to_a_full_pipe",
    "waits": "sleep sleep_without_remainder poll select epoll_wait epoll_pwait2 sigtimedwait futex"
    " socket_timeout send_timeout",
    "signals": "handler_ends_a_sleep handler_ends_a_write signal_that_the_wait_blocks"
    " signal_that_only_the_wait_lets_in cancellation",
    "children": "vfork stopped_child",
}
WELL = (Outcome(Cause.EXITED, 0), "", "")


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    built = tmp_path_factory.mktemp("built") / "calls"
    source = Path(__file__).with_name("calls.c")
    subprocess.run(["gcc", "-w", "-pthread", "-fexceptions", "-o", built, source], check=True)
    return built


@pytest.mark.parametrize("moves", [0, 1000], ids=["dumps", "restores"])
@pytest.mark.parametrize("kind", CASES)
async def test_calls_end_as_they_would_under_constant_snapshots(start, program, kind, moves):
    job = await start(["./calls", *CASES[kind].split()], inputs={"calls": program.read_bytes()})
    result = await asyncio.wait_for(job.finish(0.08, moves), 100)
    assert (result.outcome, result.stdout, result.stderr) == WELL
    assert job.saves, job.declines


async def test_so_they_do_when_a_dump_finds_the_rest_of_one_about_to_begin(start, program, monkeypatch):
    job = await start(["./calls", "recvmsg"], inputs={"calls": program.read_bytes()})
    follow = Calls._follow_transfers
    monkeypatch.setattr(Calls, "_follow_transfers", lambda self: job.saves > 3 and follow(self))
    monkeypatch.setattr("tidepool.drivers.sandbox.leftovers.GRACE_SECONDS", 3.0)
    result = await asyncio.wait_for(job.finish(0.08, 0), 100)
    assert (result.outcome, result.stdout, result.stderr) == WELL
    assert job.saves > 3


async def test_so_they_do_when_every_snapshot_is_declined(start, program):
    own_filter = (
        "import ctypes, sys; step = ctypes.c_uint64(0x7FFF0000 << 32 | 6)\n"
        "assert not ctypes.CDLL(None).prctl(22, 2, (ctypes.c_long * 2)(1, ctypes.addressof(step)))\n"
        f"move(); os.execv('calls', 'calls semtimedop {CASES['sends']} {CASES['waits']}'.split())"
    )
    job = await start(python=own_filter, inputs={"calls": program.read_bytes()})
    await job.at_move()
    job.go_on()
    result = await asyncio.wait_for(job.finish(0.05), 100)
    assert (result.outcome, result.stdout, result.stderr) == WELL
    assert job.declines and not job.saves


def run_under_constant_freezes(program, cases, folder):
    """Gives its complaints, its exit status, and whether the freezer ended it."""
    with subprocess.Popen([program, *cases], stdout=subprocess.PIPE, cwd=folder, process_group=0) as job:
        frozen, cuts = 0, []

        def end():  # as the death of a sandbox's process 1 does
            cuts.append(True)
            os.killpg(job.pid, signal.SIGKILL)

        while job.poll() is None:
            frozen += (freezer := Freezer(job.pid, end)).freeze(0.2)
            freezer.thaw()
            time.sleep(0.005)
        assert frozen or cuts
        return job.stdout.read(), job.returncode, bool(cuts)


@pytest.mark.parametrize("kind", ["sends", "receives", "devices", "copies"])
def test_so_they_do_under_the_freezes_of_checkpoints_of_files(program, kind, tmp_path):
    cases = [each for each in CASES[kind].split() if each != "recvmsg_with_descriptor"]
    assert run_under_constant_freezes(program, cases, tmp_path) == (b"", 0, False)


def test_a_freeze_leaves_a_descriptor_to_arrive_or_ends_the_job_before_it_can_miss_it(program, tmp_path):
    """If the thread is held while it runs, the kernel has written over the size of its buffer for those."""
    ending = run_under_constant_freezes(program, ["recvmsg_with_descriptor"], tmp_path)
    assert ending in ((b"", 0, False), (b"", -signal.SIGKILL, True))
