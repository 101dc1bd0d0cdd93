"""Processes may end, or be paused, while a snapshot holds a job. None is left waiting for that."""

import asyncio
import os
import signal
import subprocess
import time
from contextlib import suppress

import pytest

from tidepool import process_tree
from tidepool.drivers.interface import Declined
from tidepool.drivers.sandbox.freezer.waking import wake
from tidepool.drivers.snapshot.calls import Calls
from tidepool.drivers.snapshot.run import SnapshotRun
from tidepool.model.job import Cause

ORPHANING = """
import mmap, os
with open("flag", "wb+", buffering=0) as file:
    file.write(b"00")
    flag = mmap.mmap(file.fileno(), 2)
awaited, held = os.pipe()
if os.fork():
    flag[0] = 1
    while flag[1] != 1: pass  # in no call, so it is not parked
    os._exit(0)
os.close(held)
print("waiting", flush=True)
os.read(awaited, 1)
print("orphaned")
"""
# In vfork the first thread cannot stop, so the engine is still waiting for it when the process is killed.
ENDING_ONCE_SEIZED = r"""
#include <pthread.h>
#include <unistd.h>
int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, (void *)pause, NULL);
    if (!vfork())
        write(1, "ready\n", 6), read(0, &thread, 1), _exit(0);
}
"""
# So many arguments keep its second thread in exec for most of the time.
EXECUTING = r"""
#include <pthread.h>
#include <unistd.h>
char *words[100000];
void *again(void *unused) {
    for (int i = 0; i < 99999; i++) words[i] = "";
    _exit(execv("./threaded", words));
}
int main(void) {
    pthread_t thread;
    if (access("enough", F_OK)) pthread_create(&thread, NULL, again, NULL), pause();
}
"""


def compiled(source, folder):
    command = ["gcc", "-w", "-pthread", "-xc", "-", "-o", folder / "threaded"]
    subprocess.run(command, input=source, text=True, check=True)
    return {"threaded": (folder / "threaded").read_bytes()}


def state(pid):
    return process_tree.read_fields(f"/proc/{pid}/status").get("State", "X")[0]


def await_end(pid):
    patience = time.monotonic() + 60
    while state(pid) not in "ZX":
        assert time.monotonic() < patience
        time.sleep(0.001)


async def test_a_process_that_is_orphaned_as_the_agent_looks_for_it_goes_on(start, monkeypatch):
    def children(pid, usual=process_tree.children):
        if pid == parent:
            with (job.work / "flag").open("r+b") as flag:
                flag.write(b"\1\1")
            await_end(parent)
        return usual(pid)

    def unpark(calls, usual=Calls._unpark):
        with monkeypatch.context() as patch:
            patch.setattr(process_tree, "children", children)
            usual(calls)

    job = await start("python3 job.py | cat", inputs={"job.py": ORPHANING})
    assert await job.until(lambda: job.launch.stdout.exists() and job.stdout)
    assert await job.until(lambda: (job.work / "flag").read_bytes()[0] == 1)
    parent = int(process_tree.read_fields(f"/proc/{job.launch.use.pids()[-1]}/status")["PPid"])
    monkeypatch.setattr(Calls, "_unpark", unpark)
    assert await job.save()
    assert (await asyncio.wait_for(job.finish(), 60)).stdout == "waiting\norphaned\n"


async def test_a_process_that_is_killed_while_the_agent_holds_it_is_collected(start, monkeypatch):
    def let_go_of(calls, thread, *rest, usual=Calls._let_go_of):
        if thread == sleeper:
            os.kill(thread, signal.SIGKILL)
        usual(calls, thread, *rest)

    def sleepers():
        pids = job.launch.use.pids()
        return [
            pid for pid in pids if (process_tree.read(f"/proc/{pid}/comm"), state(pid)) == ("sleep\n", "S")
        ]

    job = await start("sleep 600; exit 3")
    assert await job.until(sleepers)
    sleeper = job.launch.use.pids()[-1]
    monkeypatch.setattr(Calls, "_let_go_of", let_go_of)
    await job.save()
    async with asyncio.timeout(60):
        while state(sleeper) != "X":
            await asyncio.sleep(0.01)
        assert not (await job.finish()).outcome.is_success


async def test_a_process_with_threads_that_ends_as_it_is_seized_holds_up_no_dump(start, tmp_path):
    def is_seized():
        return process_tree.read_fields(f"/proc/{threaded}/status")["TracerPid"] != "0"

    job = await start(
        python="from subprocess import *; print(call('./threaded', stdin=PIPE)); move()",
        inputs=compiled(ENDING_ONCE_SEIZED, tmp_path),
    )
    assert await job.until(lambda: job.launch.stdout.exists() and job.stdout)
    threaded = process_tree.tree(job.sandbox._init())[-2]
    saving = asyncio.create_task(job.save())
    async with asyncio.timeout(60):
        while not is_seized():
            await asyncio.sleep(0.001)
        os.kill(threaded, signal.SIGKILL)
        with suppress(Declined):
            await saving
    assert await job.at_move()
    job.go_on()
    assert (await job.finish()).stdout == "ready\n-9\n"


async def test_a_program_that_a_second_thread_executes_as_it_is_seized_is_unharmed(start, tmp_path):
    job = await start(["./threaded"], inputs=compiled(EXECUTING, tmp_path))
    for _ in range(8):
        with suppress(Declined):
            await job.save()
        await asyncio.sleep(0.02)  # to meet another exec
    (job.work / "enough").touch()
    assert (await job.finish()).outcome.is_success and job.saves


@pytest.mark.parametrize("is_restored", [False, True], ids=["where it ran", "restored"])
async def test_a_job_ends_though_the_engine_woke_from_a_pause_before_its_reaper(
    start, monkeypatch, is_restored
):
    def signal_init(run, number, usual=SnapshotRun._signal_init):
        patch.setattr(SnapshotRun, "_signal_init", usual)
        process_tree.stop_tree(init)
        usual(run, number)
        wake([command])
        wake([init])

    def complete_image(calls, usual=Calls.complete_image):
        wake([reaper])
        usual(calls)

    job = await start(python="move(); print('done')")
    assert await job.at_move()
    init, reaper, command = process_tree.tree(job.sandbox._init())
    with monkeypatch.context() as patch:
        patch.setattr(SnapshotRun, "_signal_init", signal_init)
        patch.setattr(Calls, "complete_image", complete_image)
        saved = await job.save()
    assert saved
    if is_restored:
        await job.restore(saved)
    job.go_on()
    result = await asyncio.wait_for(job.finish(), 60)
    assert result.outcome.is_success and result.stdout == "done\n"


async def test_a_restore_that_fails_after_a_pause_is_not_blamed_on_the_snapshot(start, monkeypatch):
    async def pause(run, init):
        process_tree.stop_tree(init)
        wake([init])

    job = await start(python="move()")
    assert await job.at_move()
    saved = await job.save()
    (saved.directory / "image" / "inventory.img").unlink()
    await job.restore(saved)
    assert (await job.sandbox.next_event()).cause is Cause.CANNOT_RESTORE
    monkeypatch.setattr(SnapshotRun, "_before_start", pause)
    await job.restore(saved)
    assert (await job.sandbox.next_event()).cause is Cause.LOST


async def test_a_restore_that_hangs_after_a_pause_is_given_up(start, monkeypatch):
    async def pause_and_hang(run, init):
        process_tree.stop_tree(init)
        wake([init])
        await asyncio.to_thread(run._killed.wait)

    job = await start(python="move()")
    assert await job.at_move()
    saved = await job.save()
    monkeypatch.setattr(SnapshotRun, "_before_start", pause_and_hang)
    await asyncio.wait_for(job.restore(saved), 60)
    assert (await job.sandbox.next_event()).cause is Cause.LOST


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/2931-pause-uses-up-a-timeout.md")
async def test_a_long_pause_uses_up_none_of_a_programs_own_timeouts(start):
    job = await start(python="began = time.monotonic(); move(); print(time.monotonic() - began)")
    await job.at_move()
    job.sandbox.set_due(True)
    await job.sandbox.next_event()
    await job.sandbox.freeze()
    await asyncio.sleep(2)
    job.sandbox.set_due(False)
    await job.sandbox.resume()
    job.go_on()
    assert float((await job.finish()).stdout) < 2
