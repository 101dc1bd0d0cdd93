"""An agent is stopped while an earlier capture's data is still being checked."""

import os
import signal
import time

from tests.acceptance.unchanged import agent_of, saved_with_output, submit
from tidepool.host.core.departure import LEAVING_SECONDS
from tidepool.policy.freshness import RECENT_SECONDS

SLOW_CHECK = """
import pathlib, sys, time
from tidepool.host.inputs.unpacked import Unpacked
def check(*arguments, real=Unpacked.check, gate=pathlib.Path(__file__).with_name("gate")):
    while gate.exists():
        gate.with_name("checking").touch()
        time.sleep(0.05)
    real(*arguments)
Unpacked.check = check
"""


def test_a_stopping_agent_saves_the_latest_work_though_a_check_outlasts_its_wait(up, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SLOW_CHECK)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    (software := tmp_path / "software").mkdir()
    (software / "table").write_text("1 2 3")
    world = up(labs=3)
    job = submit(world, f"--software={software}", body="until('finish')")
    runner = saved_with_output(world, job).host
    (tmp_path / "gate").touch()
    world.until((tmp_path / "checking").exists)
    time.sleep(RECENT_SECONDS)  # of work, which is worth a save
    before = world.status(job)
    os.kill(agent_of(world, runner), signal.SIGTERM)
    time.sleep(LEAVING_SECONDS + 2)
    (tmp_path / "gate").unlink()
    world.restored(job, before)
    assert world.instances(job)[1].resumed_from >= before.saved_checkpoint + 2  # not just the checked one
