import asyncio
import itertools
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from tidepool import guest, process_tree
from tidepool.drivers.exit import runtime as process
from tidepool.drivers.interface import OutputPositions, SafePoint
from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.sandbox.channels import Channels
from tidepool.drivers.sandbox.freezer import calls
from tidepool.drivers.sandbox.freezer.calls import IS_X86_64
from tidepool.drivers.sandbox.freezer.waking import wake
from tidepool.drivers.sandbox.guards import host_memory, usage
from tidepool.local.processes import Process
from tidepool.model.errors import TidepoolError
from tidepool.model.job import Cause, Outcome

OFFER = "printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD"
SUCCESS = Outcome(Cause.EXITED, 0)
MIB = 1 << 20


def python(source):
    return ["python3", "-c", source]


def processes(job):
    """The sandbox's init, then the job's main process, then the rest."""
    return job.sandbox._run.pids()


def living(pids):
    """Each with its start time, as a stranger may have its pid within seconds of its end."""
    return list(filter(None, map(Process.find, pids)))


def have_ended(family):
    return not any(each.is_alive for each in family)


async def until(condition):
    async with asyncio.timeout(120):
        while not condition():
            await asyncio.sleep(0.01)


async def test_a_job_gets_its_identity_and_none_of_the_agents_environment(start, monkeypatch):
    monkeypatch.setenv("SECRET", "the agent's")
    script = "echo $TIDEPOOL_JOB $TIDEPOOL_TASK $TIDEPOOL_EPOCH $TIDEPOOL_CHECKPOINT $(pwd) $A $SECRET"
    job = await start(script, checkpoint=3, env={"A": "b", "TIDEPOOL_EPOCH": "0"})
    assert await job.finish() == SUCCESS
    assert job.stdout == "j1.4 4 7 3 /work b\n"


async def test_the_jobs_environment_reaches_nothing_outside_it(start):
    job = await start(OFFER, env={"PYTHONHOME": "/nowhere", "MARK": "mine"})
    await job.reach_safe_point()
    outside = process_tree.read_fields(f"/proc/{processes(job)[0]}/status")["PPid"]
    for file in ("environ", "cmdline"):
        assert b"MARK" not in Path(f"/proc/{outside}/{file}").read_bytes()
    assert await job.finish() == SUCCESS


@pytest.mark.parametrize("prefix", ["", "PYTHONPATH=elsewhere"])
async def test_the_guest_library_is_importable_whatever_the_python_path(start, prefix):
    source = "import sys, tidepool.guest as g; print(sys.executable, g.resumed_from(), g.due())"
    job = await start(f"{prefix} python3 -c '{source}'", checkpoint=5, env={"PYTHONPATH": "lib"})
    assert await job.finish() == SUCCESS
    assert job.stdout == "/usr/bin/python3 5 False\n"


def test_the_guest_library_does_nothing_outside_a_sandbox():
    guest.safe_point()
    assert (guest.due(), guest.resumed_from()) == (False, 0)


@pytest.mark.parametrize(
    ("command", "cause", "code"),
    [
        ("exit 137", Cause.EXITED, 137),
        ("exit 127", Cause.EXITED, 127),
        ("kill -SEGV $$", Cause.EXITED, 139),
        ("trap '' TERM; kill 0; kill -INT 1; exit 4", Cause.EXITED, 4),
        (["no-such-program"], Cause.CANNOT_START, 127),
        (["echo", "a\0b"], Cause.CANNOT_START, 127),
    ],
)
async def test_a_jobs_own_ends_are_told_apart(start, command, cause, code):
    outcome = await (await start(command)).finish()
    assert (outcome.cause, outcome.exit_code) == (cause, code)


@pytest.mark.parametrize(
    ("victim", "number"),
    [(1, signal.SIGKILL), (1, signal.SIGTERM), (1, signal.SIGHUP), (1, signal.SIGINT), (0, signal.SIGKILL)],
)
async def test_a_signal_from_outside_is_not_the_jobs_own_end(start, victim, number):
    job = await start(f"{OFFER}; exec sleep 600")
    await job.reach_safe_point()
    os.kill(processes(job)[victim], number)
    outcome = await job.finish()
    assert (outcome.cause, outcome.exit_code) == (Cause.KILLED, 128 + number)


POLITE = f"trap 'exit 0' TERM; {OFFER}; while :; do sleep 0.01; done"


@pytest.mark.parametrize("witness", ["init", "bubblewrap"])
async def test_an_exit_in_answer_to_a_shutdown_is_a_loss_whatever_its_code(start, witness):
    job = await start(POLITE)
    await job.reach_safe_point()
    init, main = processes(job)[:2]
    os.kill(init if witness == "init" else job.sandbox._run._process.pid, signal.SIGTERM)
    process_tree.send_signal(main, signal.SIGTERM)
    assert (await job.finish()).cause is Cause.LOST


async def test_so_it_is_if_the_shutdown_comes_during_a_look_at_its_limits(start, monkeypatch):
    def shut_down(run, limits):
        patch.undo()
        os.kill(run._process.pid, signal.SIGTERM)
        while run.init:
            time.sleep(0.001)

    job = await start(POLITE)
    await job.reach_safe_point()
    with monkeypatch.context() as patch:
        patch.setattr(job.sandbox, "_look_over", shut_down)
        assert (await job.finish()).cause is Cause.LOST


async def test_and_if_it_comes_during_a_capture(start, monkeypatch):
    async def freeze_and_shut_down(*arguments):
        positions, run = await freeze(*arguments), job.sandbox._run
        monkeypatch.setattr(run._signals, "strangers_signal", lambda: signal.SIGTERM)
        os.kill(run._process.pid, signal.SIGTERM)
        return positions

    job = await start(POLITE)
    await job.reach_safe_point()
    freeze = job.sandbox._freeze_and_drain
    monkeypatch.setattr(job.sandbox, "_freeze_and_drain", freeze_and_shut_down)
    monkeypatch.setattr("tidepool.drivers.exit.sandbox.OWN_END_SECONDS", 30.0)
    assert not await job.sandbox.freeze()
    assert (await job.finish()).cause is Cause.LOST


async def test_a_job_gets_its_own_signals_and_can_be_frozen(start):
    source = (
        "import os, signal, threading, time; fd = int(os.environ['TIDEPOOL_FD'])\n"
        "signal.signal(signal.SIGTERM, lambda *_: (os.write(1, b't'), os.write(fd, b'x'), os.read(fd, 1)))\n"
        # `kill` handles its own signal before it returns only if no other thread may take it.
        "signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})\n"
        "threading.Thread(target=lambda: [time.sleep(0.001) for _ in iter(int, 1)], daemon=True).start()\n"
        "signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGTERM})\n"
        "for _ in range(20): os.kill(os.getpid(), signal.SIGTERM)\n"
        "while True: time.sleep(0.01)"
    )
    job = await start(python(source))
    for count in range(1, 21):
        await job.reach_safe_point()
        assert await job.sandbox.freeze() == OutputPositions(count, 0)
        assert await job.sandbox.stayed_frozen()
        await job.sandbox.resume()


async def test_a_job_loses_none_of_its_own_signals_whichever_thread_takes_them(start):
    source = (
        "import os, signal, threading, time\n"
        "signal.signal(15, lambda *_: None); taken, noted = os.pipe2(0)\n"
        "os.set_blocking(noted, False); signal.set_wakeup_fd(noted)\n"
        "side = threading.Thread(target=lambda: [time.sleep(0.001) for _ in iter(int, 1)], daemon=True)\n"
        "side.start()\n"
        "for turn in range(400):\n"
        "    signal.pthread_kill(side.ident, 15) if turn % 2 else os.kill(os.getpid(), 15)\n"
        "    assert os.read(taken, 9) == bytes([15])\n"
        "    turn % 20 or (os.write(7, b'x'), os.read(7, 1))"
    )
    job = await start(python(source))
    for _ in range(20):
        await job.reach_safe_point()
        assert await job.sandbox.freeze() and await job.sandbox.stayed_frozen()
        await job.sandbox.resume()
    assert await job.finish() == SUCCESS


async def test_a_broken_sandbox_is_the_hosts_fault(start, monkeypatch):
    monkeypatch.setattr(bubblewrap, "PYTHON", "/usr/bin/no-such-python")
    outcome = await (await start("true")).finish()
    assert outcome.cause is Cause.HOST_FAULT
    assert "no-such-python" in outcome.detail


async def test_a_freeze_accounts_for_all_output_and_stills_daemons(start):
    daemon = "setsid sh -c 'while :; do echo >> ticks; done' & until [ -s ticks ]; do :; done"
    job = await start(
        f"{daemon}; head -c 300000 /dev/zero; echo e > /dev/stderr; {OFFER}; echo after; kill $!"
    )
    await job.reach_safe_point()
    assert await job.sandbox.freeze() == OutputPositions(300000, 2)
    ticks = (job.work / "ticks").read_bytes()
    await asyncio.sleep(0.1)
    assert (job.work / "ticks").read_bytes() == ticks
    assert await job.sandbox.stayed_frozen()
    assert await job.finish() == SUCCESS
    assert job.stdout.endswith("\0after\n")


async def test_a_sleeper_that_stirs_during_a_freeze_is_noticed_and_held_at_the_next(start):
    source = "import signal as s\ns.pthread_sigmask(0, {10})\nwhile True: s.sigwait({10})"
    job = await start(f'python3 -c "{source}" & {OFFER}; echo after; kill $!')
    await job.reach_safe_point()
    await until(lambda: len(processes(job)) == 3)
    sleeper = processes(job)[2]
    await until(lambda: calls.current(sleeper, sleeper).name == "sigtimedwait")
    for stays in (False, True):
        assert await job.sandbox.freeze() == OutputPositions(0, 0)
        os.kill(sleeper, signal.SIGUSR1)
        assert await job.sandbox.stayed_frozen() == stays
    assert await job.finish() == SUCCESS
    assert job.stdout == "after\n"


async def test_a_job_that_keeps_spawning_can_be_frozen(start):
    spawner = "import subprocess\nwhile True: subprocess.run('true')"
    job = await start(f'python3 -c "{spawner}" & while :; do sleep 0.01; {OFFER}; done')
    for _ in range(20):
        await job.reach_safe_point()
        assert await job.sandbox.freeze()
        assert await job.sandbox.stayed_frozen()
        await job.sandbox.resume()


async def test_exit_85_empties_the_sandbox_and_starts_again_in_place(start):
    job = await start(
        "echo run; [ -e again ] && exit; touch again; sleep 600 & " + OFFER + "; exit 85", leftovers="kill"
    )
    await job.reach_safe_point()
    before = living(processes(job))
    await job.sandbox.resume()
    assert await job.sandbox.next_event() == SafePoint(exited=True)
    assert before and have_ended(before)
    assert await job.sandbox.freeze() == OutputPositions(4, 0)
    assert await job.sandbox.stayed_frozen()
    assert (await job.finish()).is_success
    assert job.stdout == "run\nrun\n"


async def test_a_job_sees_a_checkpoint_fall_due_and_pass(start):
    script = f"until [ -e $TIDEPOOL_DUE ]; do sleep 0.01; done; {OFFER}; [ -e $TIDEPOOL_DUE ] || echo passed"
    job = await start(script)
    job.sandbox.set_due(True)
    assert await job.sandbox.next_event() == SafePoint()
    job.sandbox.set_due(False)
    assert (await job.finish(), job.stdout) == (SUCCESS, "passed\n")


@pytest.mark.skipif(not IS_X86_64, reason="calls are mended only there")
async def test_a_writer_that_refills_its_pipe_after_every_drain_is_frozen(start, monkeypatch):
    drain = Channels.drain
    monkeypatch.setattr(Channels, "_carry", lambda _: None)  # so it is asleep whenever it is looked at
    monkeypatch.setattr(Channels, "drain", lambda channels: (drain(channels), time.sleep(0.05))[0])
    writer = "import os\nwhile os.write(1, bytes(1 << 20)) == 1 << 20: pass"
    job = await start(f"yes >&$TIDEPOOL_FD & exec python3 -c '{writer}'")
    await job.reach_safe_point()
    while not job.sandbox._channels.drain().stdout:
        pass
    assert (await job.sandbox.freeze()).stdout == job.launch.stdout.stat().st_size
    assert await job.sandbox.stayed_frozen()
    await job.sandbox.resume()
    while job.sandbox._channels.drain().stdout <= 1 << 20:  # its first write was not cut short
        await asyncio.sleep(0)


async def test_a_job_that_floods_its_descriptors_can_still_be_frozen_and_killed(start):
    job = await start("yes >&$TIDEPOOL_FD & cat /dev/zero")
    await job.reach_safe_point()
    assert (await job.sandbox.freeze()).stdout == job.launch.stdout.stat().st_size
    before = living(processes(job))
    await job.sandbox.kill()
    assert (await job.sandbox.next_event()).cause is Cause.LOST
    assert await job.sandbox.freeze() is None
    assert before and have_ended(before)
    assert not job.launch.scratch.exists()


async def test_a_job_killed_before_it_starts_never_runs(start):
    job = await start("touch ran")
    await job.sandbox.kill()
    assert (await job.finish()).cause is Cause.LOST
    assert not (job.work / "ran").exists()


async def test_the_memory_limit_counts_resident_memory_over_all_processes(start):
    source = "import os, time; os.fork(); data = b'x' * (40 << 20); time.sleep(600)"
    outcome = await (await start(python(source), memory=64 * MIB)).finish()
    assert outcome.cause is Cause.MEMORY_LIMIT
    assert "64 MB" in outcome.detail


async def test_address_space_shared_pages_and_holes_are_free(start):
    source = (
        "import mmap, os, time; space = mmap.mmap(-1, 1 << 30); data = b'x' * (40 << 20)\n"
        "open('sparse', 'w').truncate(1 << 30); os.fork(); time.sleep(0.7)"
    )
    assert await (await start(python(source), memory=64 * MIB, disk=MIB)).finish() == SUCCESS


@pytest.mark.parametrize(
    "script",
    [
        "head -c 3M /dev/zero > big",
        "head -c 3M /dev/zero > /tmp/big; sleep 600",
        "head -c 3M /dev/zero > /dev/shm/big; sleep 600",
        "head -c 3M /dev/zero",
        "exec > big; rm big; head -c 3M /dev/zero; sleep 600",
        "mkdir /tmp/d; exec > /tmp/d/big; chmod 0 /tmp/d; head -c 3M /dev/zero",
    ],
)
async def test_the_disk_limit_counts_everything_that_a_job_writes(start, script):
    assert (await (await start(script, disk=2 * MIB)).finish()).cause is Cause.DISK_LIMIT


async def test_the_number_of_files_is_limited(start, monkeypatch):
    monkeypatch.setattr(usage, "MAX_FILES", 50)
    outcome = await (await start("touch $(seq 60)")).finish()
    assert outcome.cause is Cause.TOO_LARGE
    assert "50 files" in outcome.detail


async def test_the_number_of_processes_is_limited(start, monkeypatch):
    monkeypatch.setattr(bubblewrap, "MAX_PROCESSES", 10)
    job = await start("for i in $(seq 30); do sleep 600 & echo $i; done")
    assert (await job.finish()).exit_code != 0
    assert len(job.stdout.split()) == 8


async def test_a_kill_for_the_hosts_memory_is_a_loss(start, monkeypatch):
    job = await start(OFFER)
    await job.reach_safe_point()
    monkeypatch.setattr(host_memory, "kernel_kills", lambda: 1 << 60)
    os.kill(processes(job)[1], signal.SIGKILL)
    assert await job.finish() == Outcome(Cause.LOST, detail="the host ran out of memory")


async def test_a_job_runs_at_idle_priority(start):
    job = await start("nice; ionice; chrt -p $$")
    assert await job.finish() == SUCCESS
    assert job.stdout.startswith("19\nidle\n")
    assert "SCHED_OTHER" in job.stdout


AGENT = """
import asyncio, pathlib, sys
from tidepool.drivers.interface import Launch
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.model.spec import JobSpec

async def main():
    spec = JobSpec(("sh", "-c", "setsid sleep 600 & printf x >&$TIDEPOOL_FD; sleep 600"), checkpoint="exit")
    paths = [pathlib.Path(sys.argv[1], name) for name in ("work", "scratch", "out", "err")]
    paths[0].mkdir()
    sandbox = await ProcessRuntime().start(Launch("j", 0, 1, 0, spec, spec.needs, *paths, makes_offers=True))
    print(await sandbox.next_event(), flush=True)
    await asyncio.sleep(600)

asyncio.run(main())
"""


@pytest.mark.parametrize("paused", [False, True])
async def test_sandboxes_die_with_the_agent(tmp_path, paused):
    with subprocess.Popen([sys.executable, "-c", AGENT, tmp_path], stdout=subprocess.PIPE) as agent:
        try:
            assert b"SafePoint" in agent.stdout.readline()
            family = living(process_tree.tree(agent.pid))
            if paused:
                assert set(process_tree.stop_tree(agent.pid)) >= {each.pid for each in family}
        finally:
            agent.kill()
    assert len(family) >= 5
    await until(lambda: have_ended(family))


async def test_a_probe_passes_and_leaves_nothing(tmp_path):
    await process.ProcessRuntime().probe(tmp_path)
    assert not list(tmp_path.iterdir())


async def test_a_probe_names_the_missing_package(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(TidepoolError, match="apt install bubblewrap"):
        await process.ProcessRuntime().probe(tmp_path)


async def test_a_failed_probe_names_the_apparmor_step_where_it_applies(tmp_path, monkeypatch):
    monkeypatch.setattr(process.shutil, "which", lambda _: "/bin/false")
    monkeypatch.setattr(process, "APPARMOR_SWITCH", tmp_path / "switch")
    process.APPARMOR_SWITCH.write_text("1\n")
    with pytest.raises(TidepoolError, match="profile tidepool /usr/lib/tidepool/bin/bwrap flags"):
        await process.ProcessRuntime().probe(tmp_path)


async def test_a_probe_takes_arm64_and_refuses_a_machine_whose_calls_it_does_not_know(tmp_path, monkeypatch):
    monkeypatch.setattr(process.platform, "machine", lambda: "riscv64")
    with pytest.raises(TidepoolError, match="it is riscv64"):
        await process.ProcessRuntime().probe(tmp_path)
    monkeypatch.setattr(process.platform, "machine", lambda: "aarch64")
    await process.ProcessRuntime().probe(tmp_path)


async def test_a_probe_refuses_a_kernel_that_is_too_old(tmp_path, monkeypatch):
    monkeypatch.setattr(process.platform, "release", lambda: "4.19.0-27-amd64")
    with pytest.raises(TidepoolError, match=r"Linux 4\.19\.0-27-amd64\. Upgrade it to 5\.5"):
        await process.ProcessRuntime().probe(tmp_path)
    monkeypatch.setattr(process.platform, "release", lambda: "5.10.0")
    await process.ProcessRuntime().probe(tmp_path)


async def test_a_probe_refuses_a_folder_that_jobs_could_read():
    with pytest.raises(TidepoolError, match="jobs can read"):
        await process.ProcessRuntime().probe(Path("/usr/local/tidepool"))


async def test_a_job_starts_again_in_a_directory_deeper_than_a_path_can_name(start):
    script = "import os\nfor _ in range(30): os.makedirs('d' * 200, exist_ok=True); os.chdir('d' * 200)"
    first = await start(["python3", "-c", script])
    assert (await first.finish()).exit_code == 0
    second = await start(["python3", "-c", f"{script}\nopen('file', 'w')"], work=first.work)
    assert await second.finish() == Outcome(Cause.EXITED, 0)


async def test_a_process_1_that_is_only_stopped_and_continued_spoils_no_capture(start):
    job = await start(OFFER)
    await job.reach_safe_point()
    assert await job.sandbox.freeze()
    init, freezer = job.sandbox._init(), job.sandbox._freezer
    for _ in range(200):
        os.kill(init, signal.SIGSTOP)
        wake([init])
        assert freezer.is_still()


async def test_nor_does_one_that_wakes_again_after_it_was_seen_asleep(start, monkeypatch):
    job = await start(OFFER)
    await job.reach_safe_point()
    assert await job.sandbox.freeze()
    read, states = process_tree.read_fields, itertools.cycle("SR")
    witness = f"/proc/{job.sandbox._init()}/status"
    with monkeypatch.context() as patch:
        patch.setattr(
            process_tree,
            "read_fields",
            lambda path: read(path) | ({"State": next(states)} if path == witness else {}),
        )
        assert job.sandbox._freezer.is_still()


async def test_scratch_that_cannot_be_cleared_does_not_spoil_an_end(start, monkeypatch):
    job = await start(": >/tmp/left")
    assert (await job.finish()).is_success
    monkeypatch.setattr("tidepool.drivers.sandbox.life.remove_tree", os.rmdir)
    await job.sandbox.kill()
