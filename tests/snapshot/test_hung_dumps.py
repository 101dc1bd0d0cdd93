"""A dump that hangs costs the instance only if the job may still hold the engine's code."""

import os

import pytest

from tidepool.drivers.interface import Declined
from tidepool.drivers.snapshot import plan, sandbox


@pytest.mark.parametrize("file", ["files.img", "core-299.img", "fs-299.img", "pstree.img"])
async def test_one_that_hangs_on_a_file_is_given_up_and_the_job_goes_on(start, monkeypatch, file):
    job = await start(python="move(); print('done')")
    await job.at_move()
    path, clear = job.launch.directory / "image" / file, plan.clear_image

    def leave_a_fifo(*given, **named):
        clear(*given, **named)
        os.mkfifo(path)
        path.chmod(0o666)

    with monkeypatch.context() as patch:
        patch.setattr(sandbox, "HUNG_SECONDS", 0.3)
        patch.setattr(plan, "clear_image", leave_a_fifo)
        with pytest.raises(Declined, match="could not save"):
            await job.save()
    await job.restore(await job.save())
    job.go_on()
    assert (await job.finish()).stdout == "done\n"
