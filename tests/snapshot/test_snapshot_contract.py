"""What the manual promises a job under snapshots: safe points, exit 85, its end, and rule 12."""

# ruff: noqa: E501
import asyncio
import json
import os
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from tests.runtime.test_leftovers import KILLED, WORKERS
from tidepool import process_tree
from tidepool.drivers.interface import Declined
from tidepool.drivers.sandbox import leftovers
from tidepool.drivers.sandbox.guards import host_memory, signal_watch
from tidepool.drivers.snapshot import sandbox
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
MOVE = "touch waiting; while [ -e waiting ]; do sleep 0.01; done"


async def test_safe_points_are_answered_at_once_and_nothing_is_asked_of_the_job(start):
    script = f"""trap 'echo signalled' USR1
    offer() {{
        [ -e "$TIDEPOOL_DUE" ] && echo due
        printf x >&$TIDEPOOL_FD && read _ <&$TIDEPOOL_FD && cat "$TIDEPOOL_SAFE_POINT" "$TIDEPOOL_BACKGROUND" &&
        python3 -c 'from tidepool import guest; guest.safe_point(); print(guest.save_in_background(print))'
    }}
    offer; {MOVE}; offer; command -v tee; echo "$PYTHONUNBUFFERED$LD_PRELOAD"
    """
    job = await start(script, checkpoint_signal="SIGUSR1", restart_files=("*.cpt",))
    await job.at_move()
    await job.restore(await job.save())
    job.sandbox.set_due(True)
    job.go_on()
    while "tee" not in job.stdout:
        await asyncio.sleep(0.01)
    job.sandbox.set_due(False)
    assert (await job.finish()).stdout == "False\nFalse\n/usr/bin/tee\n\n"


async def test_names_and_clocks_carry_on(moved):
    await moved("""import socket, subprocess
names = lambda: (socket.gethostname(), os.getpid(), os.getppid(), subprocess.getoutput("echo $TIDEPOOL_EPOCH"))
before, then, child = names(), time.monotonic(), int(subprocess.getoutput("echo $$"))
move()
assert names() == before and socket.gethostbyname(before[0]) and 0 < time.monotonic() - then < 100
assert int(subprocess.getoutput("echo $$")) not in (child, *range(300))""")


async def test_a_wait_ends_in_time_on_a_host_with_another_uptime(start):
    """The sandbox's clock is set far from this host's by a first restore."""
    job = await start(
        python="import threading; move(); t = time.monotonic()\n"
        "wait = threading.Timer(0.5, int); wait.start(); move(); wait.join(); print(0.5 <= time.monotonic() - t < 60)"
    )
    await job.at_move()
    saved = await job.save()
    records = json.loads((file := saved.directory / "image/records.json").read_text())
    records["clocks"] = [each + 30 * 86400 * 10**9 for each in records["clocks"]]
    file.write_text(json.dumps(records))
    await job.restore(saved)
    job.go_on()
    await job.at_move()
    await job.restore(await job.save())
    job.go_on()
    assert (await job.finish()).stdout == "True\n"


async def test_exit_85_runs_the_command_again_in_the_same_sandbox(start):
    job = await start(f"echo x >>/tmp/n; wc -l </tmp/n; [ $(wc -l </tmp/n) = 3 ] || {{ {MOVE}; exit 85; }}")
    for is_moved in (True, False):
        await job.at_move()
        saved = await job.save()
        if is_moved:
            await job.restore(saved)
        job.go_on()
    result = await job.finish()
    assert (result.outcome, result.stdout) == (SUCCESS, "1\n2\n3\n")


@pytest.mark.parametrize("script", ["sh -c 'exit 85' | cat; sleep 0.5", "sleep 0.5; sh -c 'exit 85' | cat"])
async def test_a_hidden_exit_85_fails_the_job_whenever_it_is_restored(start, script):
    job = await start(f"sleep 0.2; {script}")
    outcome = (await job.finish(0.05, moves=4)).outcome
    assert (outcome.cause, outcome.exit_code) == (Cause.EXITED, 1)
    assert "exited with 85" in outcome.detail


@pytest.mark.parametrize(
    ("ending", "cause", "code"),
    [
        ("exit 137", Cause.EXITED, 137),
        ("kill -9 $$", Cause.KILLED, 137),
        ("kill -SEGV $$", Cause.EXITED, 139),
    ],
)
async def test_a_restored_job_ends_in_its_own_way(start, ending, cause, code):
    job = await start(f"{MOVE}; {ending}")
    await job.at_move()
    await job.restore(await job.save())
    job.go_on()
    outcome = (await job.finish()).outcome
    assert (outcome.cause, outcome.exit_code) == (cause, code)


async def test_a_missing_command_cannot_start(start):
    assert (await (await start(["no-such-program"])).finish()).outcome.cause is Cause.CANNOT_START


async def test_what_outlives_the_command_may_finish(start):
    result = await (await start("exec > >(sleep 0.3; cat >log); echo line")).finish(0.05)
    assert (result.outcome, result.files) == (SUCCESS, {"log": b"line\n"})


@pytest.mark.parametrize("work", ["computes", "starts programs"])
async def test_it_is_saved_and_restored_while_it_works_and_the_commands_code_is_kept(
    start, monkeypatch, work
):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 1.5)
    monkeypatch.setattr(leftovers, "IDLE_SECONDS", 1.5)
    script = "(sleep 0.1 &); (sleep 0.2; : >up; exec python3 w.py) & exit 20"
    job = await start(script, inputs={"w.py": WORKERS[work].encode()}, success_codes=(20,))
    await job.until((job.work / "up").exists)
    result = await job.finish(0.2, 2)
    assert (result.outcome, result.stdout) == (Outcome(Cause.EXITED, 20), "42\n")
    assert job.saves, job.declines


async def test_it_is_not_saved_once_the_command_has_failed(start, monkeypatch):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 3.0)
    job = await start("(until grep -q zombie /proc/$$/status; do :; done; : >up; exec sleep 500) & exit 3")
    await job.until((job.work / "up").exists)
    assert ((await job.finish(0.3)).outcome.exit_code, job.saves) == (3, 0)


async def test_snapshots_do_not_make_an_idle_one_look_busy(start, monkeypatch):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 2.0)
    monkeypatch.setattr(leftovers, "IDLE_SECONDS", 2.0)
    job = await start("sleep 500 &")
    outcome = (await asyncio.wait_for(job.finish(0.4, 1), 100)).outcome
    assert outcome.is_of_leftovers and outcome.detail.startswith("killed sleep") and job.saves


@KILLED
async def test_one_that_has_to_be_killed_fails_the_job(start, monkeypatch, script):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 0.5)
    monkeypatch.setattr(leftovers, "IDLE_SECONDS", 1.0)
    outcome = (await (await start(script)).finish()).outcome
    assert outcome.is_of_leftovers and outcome.detail.startswith("killed sleep")


@pytest.mark.parametrize(
    ("script", "rule", "is_success"),
    [
        ("sleep 500 &", None, False),
        ("setsid sleep 500 >&- 2>&- &", None, True),
        ("sleep 500 &", "kill", True),
    ],
)
@pytest.mark.parametrize("end", ["", "; touch again; exit 85"])
async def test_neither_a_restore_nor_exit_85_changes_the_verdict(
    start, monkeypatch, script, rule, is_success, end
):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 0.5)
    monkeypatch.setattr(leftovers, "IDLE_SECONDS", 1.0)
    job = await start(f"[ -e again ] && exit; {script} {MOVE}{end}", leftovers=rule)
    await job.at_move()
    await job.restore(await job.save())
    job.go_on()
    outcome = (await job.finish()).outcome
    assert (outcome.is_success, outcome.detail[:12]) == (is_success, "killed sleep")


@pytest.mark.parametrize(
    ("whom", "cause"), [(0, Cause.LOST), (-1, Cause.KILLED)], ids=["process 1", "the job"]
)
async def test_nothing_is_saved_or_believed_after_a_signal_from_outside(start, whom, cause):
    if whom and not signal_watch.is_available():
        pytest.skip("needs BPF")
    job = await start(python="import signal; signal.signal(15, lambda *_: None); move()")
    await job.at_move()
    await job.restore(await job.save())
    subprocess.run(["sh", "-c", f"kill {job.launch.use.pids()[whom]}"], check=True)
    assert await job.save() is None
    job.go_on()
    assert (await job.finish()).outcome.cause is cause


async def test_a_pause_from_outside_loses_the_instance(start):
    job = await start(python="move()")
    await job.at_move()
    pids = " ".join(map(str, job.launch.use.pids()))
    subprocess.run(["sh", "-c", f"kill -STOP {pids}; kill -CONT {pids}"], check=False)
    job.go_on()
    assert (await job.finish()).outcome.cause is Cause.LOST


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["dies", "hangs"])
async def test_the_instance_is_lost_if_the_engine_does_not_finish(start, monkeypatch, number):
    job = await start(python="move()")
    await job.at_move()
    job.sandbox.set_due(True)
    await job.sandbox.next_event()
    assert await job.sandbox.freeze()
    job.go_on()
    names = {
        process_tree.read_fields(f"/proc/{pid}/status")["NSpid"].split()[-1]: pid
        for pid in job.launch.use.pids()
    }
    os.kill(int(process_tree.read_fields(f"/proc/{names['299']}/status")["TracerPid"]), number)
    monkeypatch.setattr(sandbox, "ANSWER_SECONDS", 0.5)
    job.sandbox.set_due(False)
    await job.sandbox.resume()
    assert (await job.finish()).outcome.cause is Cause.LOST


async def test_a_restore_that_is_killed_half_way_spoils_nothing(start):
    job = await start(python="move(); print('done')")
    await job.at_move()
    saved = await job.save()
    for seconds in (0.03, 0.08, 0.15):
        await job.restore_for(saved, seconds)
    await job.restore(saved)
    job.go_on()
    assert (await job.finish()).stdout == "done\n"


@pytest.mark.parametrize("signals", ["KILL", "STOP CONT"])
@pytest.mark.parametrize("is_held", [False, True], ids=["running", "held"])
async def test_nothing_is_believed_after_one_worker_is_killed_or_stopped(start, signals, is_held):
    if not signal_watch.is_available():
        pytest.skip("needs BPF")
    job = await start(
        python="import subprocess; worker = subprocess.Popen(['sleep', '500']); move(); worker.kill()"
    )
    await job.at_move()
    await job.restore(await job.save())
    worker = job.launch.use.pids()[-1]
    if is_held:
        job.sandbox.set_due(True)
        await job.sandbox.next_event()
        assert await job.sandbox.freeze()
    subprocess.run(["sh", "-c", f"for name in {signals}; do kill -$name {worker}; done"], check=True)
    assert not await (job.sandbox.stayed_frozen() if is_held else job.save())
    job.sandbox.set_due(False)
    await job.sandbox.resume()
    job.go_on()
    assert (await job.finish()).outcome.cause in (Cause.KILLED, Cause.LOST)


async def test_a_job_with_every_thread_that_it_may_have(moved):
    count = await moved("""import threading
threading.stack_size(1 << 16); done = threading.Event()
try:
    while True: threading.Thread(target=done.wait).start()
except RuntimeError:
    move(); print(threading.active_count()); done.set()""")
    assert 1000 < int(count) <= 1024


async def test_a_kill_for_the_hosts_memory_is_a_loss(start, monkeypatch):
    job = await start(MOVE)
    await job.at_move()
    await job.restore(await job.save())
    scores = {}
    for pid in job.launch.use.pids():
        with suppress(FileNotFoundError, ProcessLookupError):  # a `sleep` that has ended since
            scores[pid] = int(Path(f"/proc/{pid}/oom_score_adj").read_text())
    monkeypatch.setattr(host_memory, "kernel_kills", lambda: 1 << 60)
    os.kill(max(scores, key=scores.get), signal.SIGKILL)
    assert (await job.finish()).outcome == Outcome(Cause.LOST, detail="the host ran out of memory")


@pytest.mark.parametrize("room", [0, 1, 4, 12])
async def test_a_disk_that_fills_at_any_stage_of_a_dump_leaves_the_job_unharmed(start, mount, tmp_path, room):
    disk = mount(tmp_path / "disk", "-t", "tmpfs", "-o", "size=300m", "none")
    job = await start(f"{MOVE}; echo done", folders=(disk / name for name in "abc"), disk=1 << 20)
    await job.at_move()
    with open(disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - 4096 * room)
    with pytest.raises(Declined, match="No space"):
        await job.save()
    (disk / "filler").unlink()
    await job.restore(await job.save())
    job.go_on()
    assert (await job.finish()).stdout == "done\n"


async def test_a_decline_is_reported_while_process_1_holds_the_command(start):
    """Code in writable memory is never rewritten, so each of its calls of `times` waits for process 1."""
    job = await start(
        python="""import ctypes, mmap
move(); (code := mmap.mmap(-1, 8, prot=7)).write(bytes.fromhex("b8640000000f05c3"))
times = ctypes.CFUNCTYPE(None, ctypes.c_long)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
ctypes.CDLL(None).semget(0, 1, 0o1600); open("waiting", "w")
while True: times(0)"""
    )
    await job.at_move()
    await job.restore(await job.save())
    job.go_on()
    await job.at_move()
    for _ in range(40):
        with pytest.raises(Declined):
            await job.save()


@pytest.mark.parametrize("folder", ["/tmp", "/var/tmp"])
async def test_a_stage_may_not_build_on_a_half_done_scratch_file(start, folder):
    stage = f"sh -c 'echo >>{folder}/data; [ -e $0 ] || {{ touch $0; exit 85; }}'"
    job = await start(f"code=0; for each in a b; do {stage} $each || code=$?; done; exit $code")
    assert (await job.finish()).outcome.exit_code == 1
