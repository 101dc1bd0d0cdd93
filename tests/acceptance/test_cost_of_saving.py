"""`status` counts all the time for which a save holds a job, also after the capture."""

import os

from tests.acceptance.unchanged import finish, submit

SLOW_TO_LET_GO = """
import time
from tidepool.drivers.snapshot.calls import Calls
Calls.unpark = lambda calls, real=Calls.unpark: time.sleep(4 * calls._is_dumping) or real(calls)
"""


def test_letting_a_job_go_after_its_last_snapshot_counts(up, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SLOW_TO_LET_GO)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    world = up(labs=3)
    job = submit(world, every="1h")
    world.status(job, lambda view: view.state == "running")
    world.run("save", job)
    finish(world, job)
    view = world.status(job)
    assert view.losses.saving >= view.save_cost.earlier + view.save_cost.seconds + 3.9
