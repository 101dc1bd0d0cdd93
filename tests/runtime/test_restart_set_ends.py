"""A set of restart files is saved only once its last step has been taken, whatever call that is."""

import asyncio

import pytest

from tests.runtime.test_restart_files import checkpoints, confirmed, files_in, program
from tidepool.host.runtime.safe_points import Declined
from tidepool.host.runtime.safe_points.restart_sets import RestartSets

UNLINKED = "put(f's{step}.cpt'); os.path.lexists('last.cpt') and os.remove('last.cpt'); "
WAYS = {
    "a symbolic link": UNLINKED + "os.symlink(f's{step}.cpt', 'last.cpt')",
    "a hard link": UNLINKED + "os.link(f's{step}.cpt', 'last.cpt')",
    "a removal": "put('unfinished.cpt'); put('last.cpt'); os.remove('unfinished.cpt')",
    "a removal at times": "put(f's{step}.cpt'); put('last.cpt'); step % 2 or os.remove(f's{step - 1}.cpt')",
}


@pytest.mark.parametrize("way", WAYS)
async def test_the_last_step_is_in_the_checkpoint(start, way):
    for output, files in await checkpoints(await start(program(WAYS[way]), restart_files=("*.cpt",)), 2):
        step = int(output.split()[-1])
        assert files["last.cpt"] == f"half {step}" and "unfinished.cpt" not in files
        assert way != "a removal at times" or step % 2 or f"s{step - 1}.cpt" not in files


LATE = "put(f's{step}.cpt'); time.sleep(0.04); print('next step'); step > 1 and os.remove(f's{step - 1}.cpt')"
FAILING = "os.makedirs(f'd/{step}'); put(f'd/{step}/a'); os.system('rmdir d 2>/dev/null')"


async def test_a_removal_after_the_next_step_is_no_part_of_the_set(start):
    for output, _ in await checkpoints(await start(program(LATE), restart_files=("*.cpt",)), 2):
        assert output.splitlines()[-1].startswith("before")


async def test_a_removal_that_fails_calls_off_no_checkpoint(start):
    assert await checkpoints(await start(program(FAILING), restart_files=("d",)), 1)


def test_a_pause_within_the_first_set_does_not_split_it():
    assert confirmed([(0, "a"), (8, "b"), (300, "a"), (8, "b"), (300, "a")]) == [1, 3]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 219: a pause of over 30 s in the first set"
)
def test_a_long_pause_within_the_first_set_does_not_split_it():
    assert confirmed([(0, "a"), (40, "b"), (900, "a")]) == [1]


def test_a_program_is_not_held_before_its_helper_has_made_the_last_file():
    sets, held = RestartSets(1), []
    for helper in range(100, 105):
        for gap, pid, name in ((2, 1, b"state"), (0.01, helper, b"copy")):
            sets.passed(gap)
            held.append(sets.finished(pid, name, {0}, True))
    assert held[-4:] == [False, True, False, True]


AFTERWARDS = {
    "moves the one before away": "step > 1 and os.rename(f's{step - 1}.cpt', 'previous')",
    "fails to move one": "os.system('mv none.cpt previous 2>/dev/null')",
    "opens it again, and only reads": "open(f's{step}.cpt', 'r+').read()",
}


@pytest.mark.parametrize("way", AFTERWARDS)
async def test_a_program_is_saved_that_afterwards(start, way):
    source = program("put(f's{step}.cpt'); " + AFTERWARDS[way])
    assert await asyncio.wait_for(checkpoints(await start(source, restart_files=("*.cpt",)), 1), 60)


LASTING = """
import concurrent.futures, os, time
def put(name, step):
    with open(name, "w") as file: file.write(str(step))
helper = concurrent.futures.ProcessPoolExecutor(1)
for step in range(1, 10**6):
    time.sleep(0.8); open(f"/tmp/at{{step}}", "w")
    while step > 3 and not os.path.exists(f"/tmp/go{{step}}"): time.sleep(0.01)
    print(step); put("a.cpt", step); {}; helper.submit(put, "b.cpt", step).result()
"""


async def attempts(start, between):
    """Each one's output and files, or its refusal. The host rests after each, until the next set begins."""
    source = LASTING.format(between)
    job = await start(["python3", "-c", source], restart_files=("a.cpt", "b.cpt"))
    seen = []
    async with asyncio.timeout(120):
        for step in range(4, 10):
            while not (job.launch.scratch / f"tmp/at{step}").exists():
                await asyncio.sleep(0.01)
            job.sandbox.set_wanted(True)
            (job.launch.scratch / f"tmp/go{step}").touch()
            await job.reach_safe_point()
            try:
                positions = await job.sandbox.freeze()
                seen.append((job.stdout[: positions.stdout], files_in(job.work)))
            except Declined as refusal:
                seen.append(str(refusal))
            job.sandbox.set_wanted(False)
            await job.sandbox.resume()
    return seen


async def test_a_set_is_saved_whose_last_file_a_lasting_helper_makes(start):
    seen = await attempts(start, "pass")
    saved = [each for each in seen if not isinstance(each, str)]
    assert saved, seen
    assert all(files == dict.fromkeys(["a.cpt", "b.cpt"], output.split()[-1]) for output, files in saved)


@pytest.mark.parametrize("between", ["print('next')", "open('log', 'a').write('next')"])
async def test_but_not_if_the_program_goes_on_meanwhile(start, between):
    seen = await attempts(start, between)
    assert all(isinstance(each, str) for each in seen) and any("goes on printing" in each for each in seen), (
        seen
    )


async def test_a_restart_file_that_is_read_again_after_the_next_step_ends_no_set(start):
    late = "put(f's{step}.cpt'); time.sleep(0.04); print('next step'); open(f's{step}.cpt', 'r+').read()"
    job = await start(program(late), restart_files=("*.cpt",))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(checkpoints(job, 1), 12)
