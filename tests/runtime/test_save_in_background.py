"""When a save is due, `guest.save_in_background` writes into /work."""

import os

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


async def test_what_is_written_joins_the_jobs_files(start):
    job = await start(["sh", "-c", 'mkdir run; echo >run/log; python3 -c "$0"', PROGRAM.format("")])
    job.sandbox.set_due(True)
    assert await job.sandbox.next_event() == Outcome(Cause.EXITED, 0)
    assert (job.stdout.split(), (job.work / "run/model").read_text()) == (["0", "True", "1", "True"], "1")
    assert sorted(path.name for path in job.work.rglob("*")) == ["latest", "log", "model", "run"]
    assert os.readlink(job.work / "latest") == "/work/run/model"


async def test_a_write_that_fails_leaves_nothing_and_the_job_goes_on_unsaved(start):
    job = await start(["python3", "-c", PROGRAM.format("1 / 0")])
    job.sandbox.set_due(True)
    assert await job.sandbox.next_event() == Outcome(Cause.EXITED, 0)
    assert (job.stdout.split(), os.listdir(job.work)) == (["0", "False", "1", "False"], [])
    assert "ZeroDivisionError" in job.launch.stderr.read_text()


async def test_nothing_is_written_unless_a_checkpoint_is_due(start):
    job = await start(["python3", "-c", "from tidepool import guest; print(guest.save_in_background(print))"])
    assert (await job.finish(), job.stdout) == (Outcome(Cause.EXITED, 0), "False\n")
