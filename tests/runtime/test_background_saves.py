"""A forked child writes a job's state while the job goes on."""

import asyncio
import shlex
from types import SimpleNamespace

import pytest

from tidepool import guest
from tidepool.host.runtime.safe_points import Declined
from tidepool.host.runtime.safe_points.background import Background
from tidepool.model.job import Cause, Outcome

MIB = 1 << 20
PROGRAM = """
import mmap, os, random, threading, time
from tidepool import guest
state = [0]
def write(folder):
    while not os.path.exists("/tmp/go") and os.getpid() != main: time.sleep(0.01)
    {write}
    (folder / "state").write_text(f"{{state[0]}} {{random.random()}}")
main = os.getpid()
{start}
while True:
    state[0] += 1
    random.seed(state[0])
    print(state[0])
    guest.save_in_background(write{options})
    {step}
    time.sleep(0.01)
"""


def program(start="", write="", step="", options=""):
    return ["python3", "-c", PROGRAM.format(**locals())]


async def capture(job):
    """The output at the next call, and the folder to come."""
    job.sandbox.set_due(True)
    point = await job.sandbox.next_event()
    output = job.stdout if await job.sandbox.freeze() else None
    folder = asyncio.wrap_future(point.follow_up())
    job.sandbox.set_due(False)
    await job.sandbox.resume()
    return output, folder


async def save(job):
    output, folder = await capture(job)
    (job.launch.scratch / "tmp/go").touch()
    return output, await asyncio.wait_for(folder, 50)


def test_it_does_nothing_outside_a_sandbox():
    assert not guest.save_in_background(lambda folder: 1 / 0)


async def test_the_job_goes_on_while_its_child_writes_what_it_had_at_the_call(start):
    import random

    job = await start(program(write="print('writing')", step="assert not [*os.scandir()]"))
    output, folder = await capture(job)
    while len(job.stdout) < len(output) + 20:
        await asyncio.sleep(0.01)
    assert not folder.done()
    (job.launch.scratch / "tmp/go").touch()
    step = int(output.split()[-1])
    assert ((await folder) / "state").read_text() == f"{step} {random.Random(step).random()}"
    assert "writing" not in job.stdout
    later, folder = await save(job)
    assert (folder / "state").read_text().split()[0] == later.split()[-1]


@pytest.mark.parametrize("state", ["missing", "old", "fresh"])
async def test_a_plain_safe_point_after_a_background_save_needs_the_state_in_the_directory(start, state):
    renew = "open('state', 'w').write('1')"
    step = f"if os.path.exists('/tmp/plain'): {renew if state == 'fresh' else 'pass'}; guest.safe_point()"
    job = await start(program(f"{renew}; time.sleep(0.05)" if state == "old" else "", step=step))
    await save(job)
    (job.launch.scratch / "tmp/plain").touch()
    await job.reach_safe_point()
    if state == "fresh":
        assert await job.sandbox.freeze()
    else:
        with pytest.raises(Declined, match="'state' in the background"):
            await job.sandbox.freeze()


SHELL_THAT_MIXES = (
    'head -c 5 "$TIDEPOOL_BACKGROUND"; echo 1; while sleep 0.01; do cat "$TIDEPOOL_SAFE_POINT"; done'
)


@pytest.mark.parametrize("way", ["not yet due", "failed", "shell"])
async def test_a_plain_safe_point_before_any_background_save_is_declined(start, way):
    step = "print('called', flush=True)\n    while not os.path.exists('/tmp/plain'): time.sleep(0.01)\n    "
    if way == "failed":
        job = await start(program(write="1 / 0", step="if os.path.exists('/tmp/go'): guest.safe_point()"))
        with pytest.raises(Declined, match="ZeroDivisionError"):
            await save(job)
    else:
        job = await start(SHELL_THAT_MIXES if way == "shell" else program(step=step + "guest.safe_point()"))
        while ("1" if way == "shell" else "called") not in (job.stdout if job.launch.stdout.exists() else ""):
            await asyncio.sleep(0.01)
    job.sandbox.set_wanted(True)
    (job.launch.scratch / "tmp/plain").touch()
    await job.reach_safe_point()
    with pytest.raises(Declined, match="has yet to do so"):
        await job.sandbox.freeze()


THREAD = "threading.Thread(target={}, name='helper', daemon=True).start()"
AT_WORK = THREAD.format("lambda: [time.sleep(0.01) for _ in iter(int, 1)]")
MAPPED = (
    "file = open('/tmp/live', 'w+b', 0); file.write(b'x'); "
    "view = mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_READ)"
)
WAITS_FOR_TOOL = "import subprocess; {}; time.sleep(0.2)".format(
    THREAD.format("lambda: subprocess.run(['sleep', '600'], capture_output=True)")
)
WAITS_FOR_ANSWER = "import multiprocessing; ends = multiprocessing.Pipe(); {}; time.sleep(0.2)".format(
    THREAD.format("lambda: ends[0].recv()")
)
WAITS_IN_TASK = (
    "from concurrent.futures import ThreadPoolExecutor; ThreadPoolExecutor().submit(threading.Event().wait); "
    "time.sleep(0.2)"
)
FAILURES = {
    "raises": (program(write="1 / 0"), "failed: ZeroDivisionError: division by zero"),
    "is killed": (program(write="os.kill(os.getpid(), 9)"), "its process died"),
    "exits": (program(write="raise SystemExit"), "its process died"),
    "reads shared memory": (program("shared = mmap.mmap(-1, 9)", "shared[0]"), "reads shared memory"),
    "leaves a file open": (
        program(write="global f; f = open(folder / 'f', 'w'); f.write('x')"),
        "left 'f' open",
    ),
    "reads a file that it has mapped only to read": (program(MAPPED, "view[0]"), "reads shared memory"),
    "writes nothing": (program(write="return"), "wrote no file"),
    "has a thread that waits for a tool": (program(WAITS_FOR_TOOL), "was at work"),
    "has a thread that waits for a process's answer": (program(WAITS_FOR_ANSWER), "was at work"),
    "has a thread that polls for it": (
        program(WAITS_FOR_ANSWER.replace("recv()", "poll(600)")),
        "was at work",
    ),
    "has a task that waits for an event": (program(WAITS_IN_TASK), "was at work"),
    "has a thread at work": (program(AT_WORK), "the thread 'helper' was at work"),
}


@pytest.mark.parametrize("way", FAILURES)
async def test_a_save_that_cannot_be_trusted_fails_with_a_reason_and_the_job_goes_on(start, way):
    command, reason = FAILURES[way]
    job = await start(command)
    for _ in range(2):
        with pytest.raises(Declined, match=reason):
            await save(job)


@pytest.mark.parametrize(
    "command",
    [program(THREAD.format("threading.Event().wait")), program(AT_WORK, options=", despite_threads=True")],
)
async def test_threads_that_rest_or_are_vouched_for_do_not_stop_a_save(start, command):
    output, folder = await save(await start(command))
    assert (folder / "state").read_text().split()[0] == output.split()[-1]


async def test_a_child_that_never_gets_its_lock_is_ended(start, monkeypatch):
    monkeypatch.setattr("tidepool.host.runtime.safe_points.background.STUCK_SECONDS", 0.3)
    job = await start(program("lock = threading.Lock(); lock.acquire()", "lock.acquire()"))
    with pytest.raises(Declined, match="stood still"):
        await save(job)


@pytest.mark.parametrize(
    "delay",
    ["", "os.register_at_fork(after_in_child=lambda: time.sleep(1))"],
    ids=["prompt", "slow to start"],
)
async def test_a_child_that_takes_too_much_memory_goes_and_the_job_then_waits_for_its_saves(start, delay):
    rewrite = "data[::4096] = bytes([state[0] % 256]) * (len(data) // 4096)"
    command = program(f"data = bytearray(b'x') * (100 << 20); {delay}", step=rewrite)
    job = await start(command, memory=160 * MIB)
    with pytest.raises(Declined, match="needed over 160 MB"):
        await asyncio.wait_for((await capture(job))[1], 50)
    output, folder = await capture(job)
    assert ((await folder) / "state").read_text().split()[0] == output.split()[-1]


async def test_a_job_that_itself_takes_too_much_memory_during_a_save_is_ended(start):
    job = await start(
        program(step="if os.path.exists('/tmp/grow'): data = b'x' * (200 << 20)"), memory=160 * MIB
    )
    _, folder = await capture(job)
    (job.launch.scratch / "tmp/grow").touch()
    assert (await job.finish()).cause is Cause.MEMORY_LIMIT
    with pytest.raises(Declined):
        await folder


async def test_a_shell_can_follow_the_protocol_in_several_workers_at_once(start):
    worker = """
    while sleep 0.01; do
        [ -e "$TIDEPOOL_DUE" ] && head -c 5 "$TIDEPOOL_BACKGROUND" >/tmp/how$1 &&
            read how </tmp/how$1 || continue
        (exec 8>"$TIDEPOOL_BACKGROUND_REPORT"; sleep 0.$1
         echo $how >"$TIDEPOOL_BACKGROUND_FOLDER/$1"; echo ok >&8) &
    done"""
    _, folder = await save(await start(f"work() {{ {worker}; }}; work 1 & work 3 & wait"))
    assert {path.name: path.read_text() for path in folder.iterdir()} == {"1": "fork\n", "3": "fork\n"}


async def test_the_jobs_end_does_not_wait_for_a_save(start):
    job = await start(program(step="if os.path.exists('/tmp/end') and not guest.due(): break"))
    _, folder = await capture(job)
    (job.launch.scratch / "tmp/end").touch()
    assert await job.finish() == Outcome(Cause.EXITED, 0)
    with pytest.raises(Declined, match=r"^$"):
        await folder


async def test_a_finished_saves_folder_is_its_readers_whatever_the_job_does_next(start):
    job = await start(program())
    output, first = await save(job)
    await save(job)
    await job.sandbox.kill()
    assert (first / "state").read_text().split()[0] == output.split()[-1]


async def test_a_save_is_not_finished_while_a_helper_still_writes_its_file(start):
    script = """
    until [ -e "$TIDEPOOL_DUE" ]; do sleep 0.01; done; head -c 5 "$TIDEPOOL_BACKGROUND" >/dev/null
    { sleep 0.5; echo whole; } >"$TIDEPOOL_BACKGROUND_FOLDER/state" &
    until [ -e "$TIDEPOOL_BACKGROUND_FOLDER/state" ]; do :; done
    echo ok >"$TIDEPOOL_BACKGROUND_REPORT"; sleep 600"""
    _, folder = await save(await start(script))
    assert (folder / "state").read_text() == "whole\n"


async def test_the_child_does_not_keep_a_lock_that_the_job_has_closed(start):
    take = "import fcntl; lock = open('/tmp/lock', 'w'); fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    job = await start(program(take, step=f"lock.close(); {take}"))
    output, folder = await capture(job)
    while len(job.stdout) < len(output) + 20:
        assert not job.launch.stderr.read_text()
        await asyncio.sleep(0.01)
    (job.launch.scratch / "tmp/go").touch()
    await folder


async def test_a_link_into_the_folder_leads_to_the_restored_file(start):
    _, folder = await save(await start(program(write="(folder / 'latest').symlink_to(folder / 'state')")))
    assert str((folder / "latest").readlink()) == "/work/state"


NESTED = "os.mkdir(folder / 'run'); open(folder / 'run/model-1', 'w').close()"
STATE = "open('state', 'w').write('1')"
BESIDE = {
    "only a log beside it": (f"{STATE}; open('run/log', 'a').write('1')", False),
    "one file of two": ("open('run/model-1', 'w').write('1')", False),
    "only a new mode": ("open('run/model-1', 'w').write('1'); os.chmod('state', 0o600)", False),
    "a later step's": (f"{STATE}; open('run/model-20', 'w').write('1')", True),
}


@pytest.mark.parametrize("leaving", ["guest.safe_point()", "raise SystemExit(85)"])
@pytest.mark.parametrize("written", BESIDE)
async def test_another_kind_of_safe_point_needs_each_file_of_the_background_save(start, written, leaving):
    writing, is_enough = BESIDE[written]
    before = f"os.makedirs('run', exist_ok=True); {STATE}; os.utime('state', (0, 2**33))"  # by a wrong clock
    job = await start(program(before, NESTED, f"if os.path.exists('/tmp/plain'): {writing}; {leaving}"))
    await save(job)
    (job.launch.scratch / "tmp/plain").touch()
    job.sandbox.set_wanted(True)
    event = await job.sandbox.next_event()
    if is_enough:
        assert await job.sandbox.freeze()
    elif "85" in leaving:
        assert isinstance(event, Outcome) and "in the background" in event.detail
    else:
        with pytest.raises(Declined, match="in the background"):
            await job.sandbox.freeze()


async def is_saved(job):
    await job.reach_safe_point()
    try:
        return bool(await job.sandbox.freeze())
    except Declined:
        return False


@pytest.mark.parametrize(("written", "is_taken"), [("pass", False), (STATE, True)])
async def test_a_plain_safe_point_before_the_first_call_needs_some_state(start, written, is_taken):
    assert await is_saved(await start(program(f"print(0); {written}; guest.safe_point()"))) == is_taken


@pytest.mark.parametrize("redirection", [">>log", "| tee log"])
@pytest.mark.parametrize(("written", "is_taken"), [("pass", False), (STATE, True)])
async def test_the_file_that_takes_its_output_is_not_that_state(start, redirection, written, is_taken):
    command = shlex.join(program(f"print(0); {written}; guest.safe_point()"))
    assert await is_saved(await start(f"{command} {redirection}")) == is_taken


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 210: any file passes for the state")
async def test_a_log_is_not_that_state(start):
    assert not await is_saved(await start(program("print(0, file=open('log', 'a')); guest.safe_point()")))


async def test_workers_that_share_one_answer_and_read_it_through_a_buffer_are_given_none(start):
    source = "import os; file = open(os.environ['TIDEPOOL_BACKGROUND']); os.fork(); print(repr(file.read()))"
    job = await start(["python3", "-c", f"import time; time.sleep(0.3); {source}"])
    await job.reach_safe_point()
    while len(job.sandbox._run.pids()) < 3:
        await asyncio.sleep(0.01)
    with pytest.raises(Declined, match="just 5 bytes"):
        await job.sandbox.freeze()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 209: the saver has gone by the exit")
async def test_a_wrappers_exit_85_needs_the_state_of_a_program_that_saved_in_the_background(start):
    source = "from tidepool import guest; guest.save_in_background(lambda folder: (folder / 'a').touch())"
    job = await start(f'python3 -c "{source}"; exit 85')
    assert isinstance(await job.sandbox.next_event(), Outcome)


@pytest.mark.parametrize("mode", ["wb", "w+b"])
async def test_the_child_writes_over_none_of_the_jobs_lines(start, mode):
    step = "log.write(b'%d\\n' % state[0])"
    job = await start(program(f"log = open('log', '{mode}', 0)", "log.write(b'saved\\n')", step))
    output, folder = await capture(job)
    while len(job.stdout) < len(output) + 20:
        await asyncio.sleep(0.01)
    (job.launch.scratch / "tmp/go").touch()
    await folder
    steps = [line for line in (job.work / "log").read_text().split() if line.isdecimal()]
    assert steps[:6] == list("123456")


def test_a_file_that_was_laid_out_just_before_the_start_is_not_that_state(tmp_path):
    for _ in range(5):
        background = Background(SimpleNamespace(directory=tmp_path))
        (tmp_path / "input").touch()
        background.started()
        assert background.objection(set(), True, list)
