"""What a job of files has in buffers, pipes and half-done steps when one of its processes offers."""

import asyncio
import shutil

import pytest

from tests.runtime.test_unsound_safe_points import OFFER, still_open
from tidepool.drivers.exit import sandbox
from tidepool.drivers.interface import Declined

PRELUDE = "import ctypes, multiprocessing, os, socket, sys, threading, time\nfrom tidepool import guest\n"


@pytest.fixture(autouse=True)
def impatient(monkeypatch):
    monkeypatch.setattr(sandbox, "REST_SECONDS", 0.1)


@pytest.fixture
def offering(start):
    async def offering(source, *arguments):
        script = 'printf %s "$0" >/tmp/job.py; exec python3 /tmp/job.py "$@"'
        job = await start(["sh", "-c", script, PRELUDE + source, *arguments])
        await job.reach_safe_point()
        return job

    return offering


@pytest.fixture
def restored(start, tmp_path):
    """The output and the end of a job that is lost after its offer. None if that was declined."""

    async def restored(job):
        try:
            saved = (await job.sandbox.freeze()).stdout
        except Declined:
            return None
        again = await start(job.launch.spec.command, shutil.copytree(job.work, tmp_path / "copy"), 1)
        is_success = (await again.finish()).is_success
        return job.stdout[:saved] + again.stdout, is_success

    return restored


@still_open("840: an offer flushes only its own process")
async def test_a_save_has_what_a_pools_workers_have_printed(offering):
    job = await offering("pool = multiprocessing.Pool(2); pool.map(print, ['line'] * 2); guest.safe_point()")
    assert (await job.sandbox.freeze()).stdout == 2 * len("line\n")


@still_open("220: it may be a heading, which a new start prints again")
async def test_a_line_that_was_not_flushed_is_not_lost(offering, restored):
    source = "os.path.exists('done') and sys.exit(); ctypes.CDLL(None).puts(b'row'); open('done', 'w')\n"
    source += "open(os.environ['TIDEPOOL_SAFE_POINT']).read()"
    assert await restored(await offering(source)) in (None, ("row\n", True))


RELAY = """(taken, given), real = os.pipe(), os.dup(1); os.dup2(given, 1)
def relay(): {}
threading.Thread(target=relay).start(); print("line"); guest.safe_point()"""


@pytest.mark.parametrize(
    "relay",
    [
        "time.sleep(0.5); os.write(real, os.read(taken, 99))",
        "line = os.read(taken, 99); [0 for _ in range(5_000_000)]; os.write(real, line)",
        pytest.param(
            "line = os.read(taken, 99); time.sleep(99); os.write(real, line)",
            marks=still_open("1050: a thread that sleeps with a line looks like one that has none"),
        ),
    ],
)
async def test_output_that_a_thread_of_its_own_passes_on_is_awaited(offering, monkeypatch, relay):
    monkeypatch.setattr(sandbox, "REST_SECONDS", 60.0)
    job = await offering(RELAY.format(relay))
    assert (await job.sandbox.freeze()).stdout == len("line\n")


async def test_a_job_is_saved_whose_relay_runs_beside_a_busy_thread(offering):
    job = await offering(RELAY.format("os.write(real, os.read(taken, 99)); any(0 for _ in iter(int, 1))"))
    while not job.stdout:
        await asyncio.sleep(0.01)
    assert await job.sandbox.freeze()


async def both_offering(job):
    box = job.sandbox
    while len(box._offers.offerers(box._run.pids())[0]) < 2:
        await asyncio.sleep(0.01)
    return box


PAIR = """taken, given = {}
if os.fork(): os.close(taken); os.write(given, b"ab")
else: os.close(given); os.read(taken, {})
guest.safe_point()"""


@pytest.mark.parametrize("ends", ["os.pipe()", "[each.detach() for each in socket.socketpair()]"])
async def test_two_processes_that_each_offer_are_saved_only_with_no_message_between_them(offering, ends):
    assert await (await both_offering(await offering(PAIR.format(ends, 2)))).freeze()
    with pytest.raises(Declined, match="message"):
        await (await both_offering(await offering(PAIR.format(ends, 1)))).freeze()


async def test_workers_that_each_offer_are_saved_though_tasks_wait_for_them(offering):
    source = """from concurrent.futures import ProcessPoolExecutor
def task(_): time.sleep(0.2); guest.safe_point()
list(ProcessPoolExecutor(2).map(task, range(9)))"""
    assert await (await both_offering(await offering(source))).freeze()


@still_open("210: an offer says that the files are the state")
async def test_a_plain_offer_between_saves_in_the_background_doubles_no_line(offering, restored):
    source = "os.path.exists('state') or print(1); guest.safe_point()\n"
    source += "guest.save_in_background(lambda folder: (folder / 'state').touch())"
    assert await restored(await offering(source)) in (None, ("1\n", True))


@still_open("214: it looks like a state file that is kept open and rewritten")
async def test_a_job_does_not_succeed_with_a_log_that_it_has_opened_afresh(offering, restored):
    source = """with open('log', 'w', 1) as log:
    if not guest.resumed_from(): print(1, file=log); guest.safe_point()
    print(2, file=log)
print(*open('log').read().split())"""
    assert await restored(await offering(source)) != ("2\n", True)


@still_open("832: it looks like a thread that waits for its next task")
async def test_a_thread_that_is_blocked_in_mid_step_does_not_repeat_its_first_half(offering, restored):
    source = """began, go_on = threading.Event(), threading.Event()
def step(): print('('); began.set(); go_on.wait(); print(')'); open('state', 'w')
if not os.path.exists('state'): threading.Thread(target=step).start(); began.wait()
guest.safe_point(); go_on.set()"""
    assert await restored(await offering(source)) in (None, ("(\n)\n", True))


@still_open("1051: nothing says which grep of a new start is the same one")
async def test_grep_remembers_that_it_has_matched(start, restored, monkeypatch):
    monkeypatch.setattr(sandbox, "REST_SECONDS", 60.0)
    program = f"[ -e state ] || {{ echo WARNING; : >state; {OFFER}; }}"
    job = await start(f"({program}) | grep --line-buffered WARN || echo clean")
    await job.reach_safe_point()
    assert await restored(job) in (None, ("WARNING\n", True))


async def test_a_log_is_noted_while_the_shell_has_its_stdout_on_the_offers_descriptor(start, restored):
    offer = "{ printf x; read _; } >&$TIDEPOOL_FD <&$TIDEPOOL_FD"
    job = await start(f"([ -e state ] || {{ echo 1; : >state; {offer}; }}; echo 2) >log; cat log")
    await job.reach_safe_point()
    assert await restored(job) != ("2\n", True)
