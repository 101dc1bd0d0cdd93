"""Any process of a job can offer a safe point, in any language, and several at once."""

import asyncio

import pytest

from tidepool.drivers.interface import Declined, SafePoint
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
BY_PATH = 'cat "$TIDEPOOL_SAFE_POINT"'


def python(source, *arguments):
    return ["python3", "-c", source, *arguments]


async def count_safe_points(job):
    job.sandbox.set_wanted(True)
    count = 0
    while isinstance(event := await job.sandbox.next_event(), SafePoint):
        assert await job.sandbox.freeze()
        count += 1
        await job.sandbox.resume()
    assert event == SUCCESS, job.launch.stderr.read_text()
    return count


async def test_a_child_that_inherited_nothing_offers_without_harm_to_its_files(start):
    child = (
        "from tidepool import guest\n"
        "files = [open('data', 'r+b') for _ in range(10)]\n"
        "guest.safe_point(); guest.safe_point()"
    )
    parent = (
        "import os, subprocess, sys; open('data', 'w').write('AAAAAAAA')\n"
        "keep = {'PYTHONPATH': os.environ['PYTHONPATH']}\n"
        "for env in (None, keep): subprocess.run([sys.executable, '-c', sys.argv[1]], env=env, check=True)"
    )
    job = await start(python(parent, child))
    assert await count_safe_points(job) == 4
    assert (job.work / "data").read_text() == "AAAAAAAA"


async def test_a_script_may_use_the_usual_descriptors_for_itself(start):
    offer = "printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD"
    job = await start(f"seq 6 >cases; while read n <&3; do echo $n; {offer}; done 3<cases 4>a 5>b 8>c 9>lock")
    assert await count_safe_points(job) == 6
    assert job.stdout.split() == list("123456")


@pytest.mark.parametrize(
    "command",
    [
        f"set -e; for _ in $(seq 50); do {BY_PATH}; done",
        'for _ in $(seq 50); do read _ <"$TIDEPOOL_SAFE_POINT"; done; true',
        python(
            "import os\n"
            "never_closed = []\n"
            "for _ in range(50):\n"
            "    never_closed.append(open(os.environ['TIDEPOOL_SAFE_POINT'])); never_closed[-1].read()"
        ),
    ],
)
async def test_each_read_of_the_path_is_one_offer(start, command):
    job = await start(command)
    assert await count_safe_points(job) == 50
    assert job.stdout == ""


async def test_a_read_of_the_path_lasts_until_it_is_answered(start):
    job = await start(f"{BY_PATH}; echo after")
    await job.reach_safe_point()
    await asyncio.sleep(0.2)
    assert (await job.sandbox.freeze()).stdout == 0
    assert await job.finish() == SUCCESS


async def test_many_processes_offer_at_once_and_none_is_left_waiting(start):
    by_guest = "python3 -c 'from tidepool import guest\nfor _ in range(300): guest.safe_point()'"
    by_path = 'for _ in $(seq 300); do read _ <"$TIDEPOOL_SAFE_POINT"; done'
    job = await start(f"for _ in 1 2 3 4; do {by_guest} & {by_path} & done; wait")
    job.sandbox.set_wanted(True)
    assert await asyncio.wait_for(job.finish(), 120) == SUCCESS


async def test_an_offer_that_was_not_waited_for_is_declined(start):
    job = await start(
        f"{BY_PATH} & until [ -e go ]; do sleep 0.01; done; kill $!; wait; touch gone; sleep 600"
    )
    await job.reach_safe_point()
    (job.work / "go").touch()
    while not (job.work / "gone").exists():
        await asyncio.sleep(0.01)
    with pytest.raises(Declined, match="did not wait"):
        await job.sandbox.freeze()


WAYS = {
    "guest": "guest.safe_point()",
    "descriptor": "os.write(7, b'x'); assert os.read(7, 1) == b'\\n'",
    "buffered descriptor": "os.write(7, b'x'); assert os.read(7, 100) == b'\\n'",
    "path": "open(os.environ['TIDEPOOL_SAFE_POINT']).read()",
}
STEPS = """
import os, resource, time
from tidepool import guest
def offer(): {}
def work(name, seconds=0):
    for step in range(10**9):
        os.pwrite(file := os.open(name, os.O_CREAT | os.O_WRONLY), b"torn ", 0)
        seconds and time.sleep(seconds)
        os.pwrite(file, b"whole %9d" % step, 0); os.close(file)
        offer()
"""


async def let_pass(job):
    for turn in range(3):
        await job.reach_safe_point()
        await asyncio.sleep(0.05)
        job.sandbox.set_wanted(turn < 2)
        await job.sandbox.resume()


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("way", ["guest", "descriptor", "path"])
async def test_offers_that_are_not_wanted_seldom_wait_for_the_agent(start, way):
    source = STEPS.format(WAYS[way]) + (
        "for _ in range(2003): offer()\nprint(resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw)"
    )
    job = await start(python(source))
    await let_pass(job)
    assert await job.finish() == SUCCESS
    assert int(job.stdout) < 500


@pytest.mark.parametrize("way", WAYS)
async def test_a_job_whose_offers_have_been_passing_is_held_at_the_next_that_is_wanted(start, way):
    job = await start(python(STEPS.format(WAYS[way]) + "work('state')"))
    await let_pass(job)
    for turn in range(40):
        await asyncio.sleep(turn % 4 * 0.002)
        await job.reach_safe_point()
        state = (job.work / "state").read_text()
        assert await job.sandbox.freeze()
        assert state.startswith("whole") and (job.work / "state").read_text() == state
        job.sandbox.set_wanted(False)
        await job.sandbox.resume()


async def test_a_job_that_has_taken_answers_that_it_had_not_asked_for_is_not_saved(start):
    source = STEPS.format(WAYS["descriptor"]) + (
        "for _ in range(3): offer()\nos.read(7, 30); open('taken', 'w'); work('state', 0.01)"
    )
    job = await start(python(source))
    await let_pass(job)
    await until((job.work / "taken").exists)
    await job.reach_safe_point()
    with pytest.raises(Declined, match="had not asked for"):
        await job.sandbox.freeze()


async def test_such_a_job_is_answered_if_a_save_is_wanted_in_the_middle_of_its_offer(start):
    source = STEPS.format(WAYS["descriptor"]) + (
        "for _ in range(3): offer()\n"
        "os.read(7, 30); os.write(7, b'x'); open('taken', 'w')\n"
        "while not os.path.exists('wanted'): time.sleep(0.01)\n"
        "os.read(7, 1); work('state', 0.01)"
    )
    job = await start(python(source))
    await let_pass(job)
    await until((job.work / "taken").exists)
    job.sandbox.set_wanted(True)
    (job.work / "wanted").touch()
    await asyncio.wait_for(job.reach_safe_point(), 60)
    with pytest.raises(Declined, match="had not asked for"):
        await job.sandbox.freeze()
