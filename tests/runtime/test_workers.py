"""A job is saved only while each of its workers is held at an offer, or is as its last offer left it."""

import asyncio
import contextlib
import threading
import time

import pytest

from tidepool.host.runtime.safe_points import Declined
from tidepool.host.runtime.safe_points.gate import Gate

OFFERS = {
    "guest": "guest.safe_point()",
    "path": "open(os.environ['TIDEPOOL_SAFE_POINT']).read()",
    "descriptor": "os.write(7, b'x'); os.read(7, 1)",
}
PRELUDE = """
import multiprocessing, os, socket, sys, threading, time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from tidepool import guest
def offer(): {}
def say(word): os.write(1, word.encode())
def step(seconds):
    say("("); time.sleep(seconds); say(")"); offer()
def work(seconds, steps=10**6):
    for _ in range(steps): step(seconds)
def beside(function, *arguments):
    if not os.fork(): function(*arguments); os._exit(0)
def in_threes(take):
    for count in range(1, 10**6):
        take()
        say("(" if count % 3 else "))")
        count % 3 or offer()
def feed(give):
    while True: give(); time.sleep(0.1)
"""


def python(body, way="guest"):
    return ["python3", "-c", PRELUDE.format(OFFERS[way]) + body]


def shell(name, body):
    work = 'work() { while :; do printf "("; sleep $1; printf ")"; cat $TIDEPOOL_SAFE_POINT; done; }; '
    return [name, "-c", work + body]


async def saved_outputs(job, count):
    """Of so many checkpoints."""
    outputs = []
    async with asyncio.timeout(100):
        while len(outputs) < count:
            await job.reach_safe_point()
            with contextlib.suppress(Declined):
                positions = await job.sandbox.freeze()
                outputs.append(job.stdout[: positions.stdout])
            await job.sandbox.resume()
    return outputs


def are_between_steps(outputs):
    return [output.count("(") - output.count(")") for output in outputs] == [0] * len(outputs)


THREADS = "threading.Thread(target=work, args=[0.3]).start(); work(0.01)"
BARRIER = """
import mmap
barrier = multiprocessing.Barrier(2)
def half(name, seconds):
    file = open(name, "w+b", 0); file.write(b"0"); view = mmap.mmap(file.fileno(), 1)
    while True:
        offer(); {begin}; barrier.wait(); time.sleep(seconds); {end}
{kind}(target=half, args=["fast", 0]).start(); half("slow", 0.2)"""
TOOL = """
import subprocess
def tools(seconds):
    tool = f"printf '(' >&2; sleep {seconds}; printf ')' >&2"
    while True: offer(); subprocess.check_output(tool, shell=True, stderr=sys.stdout)
threading.Thread(target=tools, args=[0.3]).start(); tools(0.01)"""
FED = "beside(work, 0.01); beside(in_threes, {}); feed({})"
TOGETHER = {
    **{f"threads by {way}": python(THREADS, way) for way in OFFERS},
    **{
        f"threads at a barrier, by {way}": python(
            BARRIER.format(kind="threading.Thread", begin="say('(')", end="say(')')"), way
        )
        for way in ("guest", "path")
    },
    "threads that wait for tools": python(TOOL),
    "a pool of threads": python("[*ThreadPoolExecutor(3).map(work, [0.01, 0.3])]"),
    **{f"the main {name}": shell(name, "work 0.01 & work 0.3") for name in ("sh", "bash")},
    "a main shell that offers through a program": [
        *("sh", "-c"),
        'w() { while :; do printf "("; sleep $1; printf ")"; python3 -c "$0"; done; }; w 0.01 & w 0.3',
        "from tidepool import guest; guest.safe_point()",
    ],
    "a parent that runs tools": python(
        "beside(work, 0.01)\nwhile True: offer(); say('('); os.system('sleep 0.3'); say(')')"
    ),
    "input from a pipe": python(
        "r, w = os.pipe(); beside(work, 0.01)\n"
        "beside(lambda: (os.close(w), in_threes(lambda: os.read(r, 1)))); feed(lambda: os.write(w, b'x'))"
    ),
    "input from a socket": python(
        "a, b = socket.socketpair(); " + FED.format("lambda: a.recv(1)", "lambda: b.send(b'x')")
    ),
    "input from a queue": python("q = multiprocessing.Queue(); " + FED.format("q.get", "lambda: q.put(1)")),
}


@pytest.mark.parametrize("way", TOGETHER)
async def test_no_worker_is_saved_in_mid_step(start, way):
    assert are_between_steps(await saved_outputs(await start(TOGETHER[way]), 6))


TASK = "def task(steps):\n    work(0.02, steps); steps < 9 and say('.')\n"
IDLE = {
    "a pool": "multiprocessing.Pool(3).map(task, [2, 2, 10**6], 1)",
    "an executor": "[*ProcessPoolExecutor(3).map(task, [2, 2, 10**6])]",
    "a pool whose parent polls": (
        "result = multiprocessing.Pool(2).starmap_async(work, [(0.02, 2), (0.02, 10**6)], 1)\n"
        "while not result.ready(): time.sleep(0.01)"
    ),
    "a pool of threads": "[*ThreadPoolExecutor(3).map(task, [2, 2, 10**6])]",
    "a reader without input": (
        "r, w = os.pipe(); beside(lambda: (os.close(w), step(0), os.read(r, 1))); work(0.02)"
    ),
    "a driver that waits with a timeout": (
        "import subprocess; offer(); time.sleep(0.1)\n"
        "child = multiprocessing.Process(target=work, args=[0.02]); child.start()\n"
        "while child.is_alive(): time.sleep(0.05)"
    ),
    "a parent that has done its share": "beside(work, 0.02); task(2); os.wait()",
}


@pytest.mark.parametrize("way", IDLE)
async def test_a_worker_that_has_no_more_to_do_does_not_keep_the_job_from_being_saved(start, way):
    assert are_between_steps(await saved_outputs(await start(python(TASK + IDLE[way])), 8))


@pytest.mark.parametrize("kind", ["threading.Thread", "multiprocessing.Process"])
async def test_a_worker_that_waits_for_a_lock_in_mid_step_is_not_idle(start, kind):
    body = f"""
lock = multiprocessing.Lock()
def other():
    offer(); say("("); open("waits", "w"); lock.acquire()
lock.acquire(); {kind}(target=other).start()
while not os.path.exists("waits"): time.sleep(0.01)
time.sleep(0.1); offer()"""
    job = await start(python(body))
    await job.reach_safe_point()
    await job.sandbox.resume()
    await job.reach_safe_point()
    with pytest.raises(Declined, match="do not offer safe points together"):
        await job.sandbox.freeze()


async def test_an_idle_worker_that_wakes_just_before_the_freeze_is_waited_for(start, monkeypatch):
    body = """
os.mkfifo("tasks"); tasks = os.open("tasks", os.O_RDWR)
def other():
    while True: offer(); os.read(tasks, 1); say("("); open("woke", "w"); time.sleep(0.3); say(")")
beside(other); beside(lambda: (time.sleep(0.3), work(0.01))); os.wait()"""
    job = await start(python(body))
    await job.reach_safe_point()
    await job.sandbox.resume()
    settle, once = Gate.settle, threading.Lock()

    def settle_and_wake(*arguments):
        settle(*arguments)
        if once.acquire(blocking=False):
            (job.work / "tasks").write_text("x")
            while not (job.work / "woke").exists():
                time.sleep(0.001)

    monkeypatch.setattr(Gate, "settle", settle_and_wake)
    assert are_between_steps(await saved_outputs(job, 1))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 217: a long first step is not awaited")
async def test_a_worker_is_waited_for_however_long_its_first_step_takes(start, monkeypatch):
    monkeypatch.setattr("tidepool.host.runtime.safe_points.workers.LONE_SECONDS", 0.0)
    monkeypatch.setattr("tidepool.host.runtime.safe_points.settling.FIRST_PATIENCE_SECONDS", 0.1)
    body = "beside(lambda: (say('('), open('began', 'w'), time.sleep(600)))\n"
    job = await start(python(body + "while not os.path.exists('began'): time.sleep(0.01)\nwork(0, 5)"))
    for _ in range(5):
        await job.reach_safe_point()
        with contextlib.suppress(Declined):
            positions = await job.sandbox.freeze()
            assert are_between_steps([job.stdout[: positions.stdout]])
        await job.sandbox.resume()


@pytest.mark.parametrize("kind", ["threading.Thread", "multiprocessing.Process"])
async def test_workers_whose_state_is_mapped_are_saved_together_whichever_offers_first(start, kind):
    job = await start(python(BARRIER.format(kind=kind, begin="view[0] = 49", end="view[0] = 48")))
    await asyncio.sleep(1)
    for _ in range(2):
        job.sandbox.set_wanted(False)
        while not (job.work / "fast").exists() or (job.work / "fast").read_text() != "1":
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.05)  # so the slow one is the next to offer
        await job.reach_safe_point()
        assert await job.sandbox.freeze()
        assert [file.read_text() for file in job.work.iterdir()] == ["0", "0"]
        await job.sandbox.resume()


HOLDER = "offer(); lock.acquire(); os.mkfifo('go'); open('go').read(); offer(); time.sleep(600)"
WAITER = "offer(); [time.sleep(0.01) for _ in iter(Path('go').exists, True)]; print('('); lock.acquire()"
TASKS = f"from pathlib import Path\ndef holder(): {HOLDER}\ndef waiter(): {WAITER}; sys.stdout.flush()\n"
MID_STEP = {
    "a thread whose line is in a shared buffer": (
        f"lock = threading.Lock()\n{TASKS}threading.Thread(target=waiter).start(); holder()"
    ),
    "a thread whose tool has written, and has ended": (
        f"lock = threading.Lock()\n{TASKS}def print(*_, **__): os.system('echo half')\n"
        "threading.Thread(target=waiter).start(); holder()"
    ),
    "a pool's worker beside an idle one": (
        f"lock = multiprocessing.Lock(); sys.stdout.reconfigure(line_buffering=True)\n{TASKS}"
        "pool = multiprocessing.Pool(3); pool.apply_async(holder); pool.apply(waiter)"
    ),
}


@pytest.mark.parametrize("way", MID_STEP)
async def test_nor_is_a_worker_idle_that_waits_for_the_offerers_lock(start, monkeypatch, way):
    monkeypatch.setattr("tidepool.host.runtime.safe_points.settling.FIRST_PATIENCE_SECONDS", 0.2)
    job = await start(python(MID_STEP[way]))
    while not (job.work / "go").exists():
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.3)
    job.sandbox.set_wanted(True)
    await asyncio.to_thread((job.work / "go").write_text, "")
    await job.reach_safe_point()
    with pytest.raises(Declined, match="do not offer safe points together"):
        await job.sandbox.freeze()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 832: the others go on without it")
async def test_a_worker_that_has_changed_its_mapping_is_not_idle_however_long_it_waits(start):
    body = """
import mmap
def stuck():
    file = open("state", "w+b", 0); file.write(b"0"); view = mmap.mmap(file.fileno(), 1)
    offer(); view[0] = 49; threading.Event().wait()
beside(stuck); work(0.01)"""
    job = await start(python(body))
    while not (job.launch.stdout.exists() and job.stdout.count(")") > 100):
        await asyncio.sleep(0.05)
    await job.reach_safe_point()
    with contextlib.suppress(Declined):
        await job.sandbox.freeze()
        assert (job.work / "state").read_text() == "0"


async def test_a_worker_that_waits_for_its_neighbours_message_is_not_idle(start):
    body = """
ends = multiprocessing.Pipe()
def half(end, seconds):
    while True: offer(); say("("); end.send(1); end.recv(); time.sleep(seconds); say(")")
beside(half, ends[0], 0); beside(half, ends[1], 0.3); os.wait()"""
    job = await start(python(body))
    while not (job.launch.stdout.exists() and job.stdout.endswith(")(") and len(job.stdout) > 9):
        await asyncio.sleep(0.01)
    assert are_between_steps(await saved_outputs(job, 1))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1048: it passes for a worker in mid-step")
async def test_a_stage_is_saved_whose_driver_has_logged_and_waits_with_a_timeout(start):
    stage = "subprocess.run('sleep 0.1; cat $TIDEPOOL_SAFE_POINT', shell=True, timeout=600)"
    job = await start(python(f"import subprocess; offer(); say('stage'); {stage}"))
    await job.reach_safe_point()
    await job.sandbox.resume()
    await job.reach_safe_point()
    positions = None
    with contextlib.suppress(Declined):
        positions = await job.sandbox.freeze()
    assert positions
