import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 997: checkpoints of 0.3.0 name no logs")
async def test_a_log_is_continued_from_a_checkpoint_that_does_not_list_it(start):
    earlier = await start("echo saved >log")
    await earlier.finish()
    job = await start("echo restored | tee log", work=earlier.work, checkpoint=1)
    await job.finish()
    assert (job.work / "log").read_text() == "saved\nrestored\n"
