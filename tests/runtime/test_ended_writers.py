"""Output that is on its way is in no checkpoint, whoever has it and whether or not its writer lives."""

import asyncio

import pytest

from tidepool.host.runtime.safe_points import Declined

OFFER = "cat $TIDEPOOL_SAFE_POINT"
WORKER = f"(seq 3; {OFFER})"
GO = "until [ -e go ]; do sleep 0.01; done"
ENDED = "cat >/dev/null; touch ready"
LOST = {
    "in the pipe of a worker that has ended": f"{WORKER} | (read n; sleep 1; touch ready; {GO}; {OFFER})",
    "in the filter of one that has ended": (
        f'{WORKER} | python3 -c \'import sys, time; sys.stdin.read(); open("ready", "w"); time.sleep(99)\' & '
        f"{GO}; {OFFER}"
    ),
    "in mapfile": f"echo first; mapfile lines < <(seq 3; {OFFER}; touch ready; {GO}; {OFFER})",
}


async def second_offer(start, script):
    job = await start(["bash", "-c", script])
    while not (job.work / "ready").exists():
        await asyncio.sleep(0.01)
    job.sandbox.set_wanted(True)
    (job.work / "go").touch()
    await job.reach_safe_point()
    return await job.sandbox.freeze()


@pytest.mark.parametrize("way", LOST)
async def test_a_safe_point_is_declined_while_output_is(start, way):
    with pytest.raises(Declined):
        await second_offer(start, LOST[way])


async def test_a_pipe_that_has_been_read_to_its_end_keeps_nothing_back(start):
    assert await second_offer(start, f"{WORKER} | ({ENDED}; {GO}; {OFFER})")
