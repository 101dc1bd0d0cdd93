"""For a job of files, `guest.save_in_background` writes into /work and offers a safe point."""

import os

from tidepool.drivers.interface import SafePoint
from tidepool.model.job import Cause, Outcome

PROGRAM = """
import time
from tidepool import guest
def write(folder):
    (folder / "run").mkdir()
    (folder / "run/model").write_text(str(saves))
    (folder / "latest").symlink_to(folder / "run/model")
    {}
for saves in range(2):
    print(saves)
    while not guest.due(): time.sleep(0.01)
    print(guest.save_in_background(write, despite_threads=True))
"""


async def test_each_checkpoint_has_the_state_and_the_output_of_its_call(start):
    job = await start(["sh", "-c", 'mkdir run; echo >run/log; python3 -c "$0"', PROGRAM.format("")])
    job.sandbox.set_due(True)
    for saves, output in enumerate(("0\n", "0\nTrue\n1\n")):
        assert await job.sandbox.next_event() == SafePoint()
        assert (await job.sandbox.freeze()).stdout == len(output)
        assert (job.stdout, (job.work / "run/model").read_text()) == (output, str(saves))
        assert sorted(path.name for path in job.work.rglob("*")) == ["latest", "log", "model", "run"]
        assert os.readlink(job.work / "latest") == "/work/run/model"
        await job.sandbox.resume()
    assert await job.finish() == Outcome(Cause.EXITED, 0)


async def test_a_write_that_fails_leaves_nothing_and_the_job_goes_on_unsaved(start):
    job = await start(["python3", "-c", PROGRAM.format("1 / 0")])
    job.sandbox.set_due(True)
    assert await job.sandbox.next_event() == Outcome(Cause.EXITED, 0)
    assert (job.stdout.split(), os.listdir(job.work)) == (["0", "False", "1", "False"], [])
    assert "ZeroDivisionError" in job.launch.stderr.read_text()


async def test_nothing_is_written_unless_a_checkpoint_is_due(start):
    job = await start(["python3", "-c", "from tidepool import guest; print(guest.save_in_background(print))"])
    assert (await job.finish(), job.stdout) == (Outcome(Cause.EXITED, 0), "False\n")
