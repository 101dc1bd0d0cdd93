"""An unexpected error in what a host's jobs share has its agent begin afresh, even outside the service."""

import os

import pytest

from tests.acceptance.unchanged import agent_of, saved_with_output, submit
from tidepool.model.errors import UNEXPECTED

BREAKING = """
import os, pathlib
from tidepool.host.core import HostCore
def handle(*arguments, real=HostCore.handle, seen=[]):
    if (switch := pathlib.Path(__file__).with_name(str(os.getpid()))).exists():
        seen.append(switch.read_text()), switch.unlink()
        1 / 0
    return 1 / 0 if "for good" in seen else real(*arguments)
HostCore.handle = handle
"""


@pytest.mark.parametrize("how", ["once", "for good"])
def test_it_leaves_no_job_running_and_serves_again(up, tmp_path, monkeypatch, how):
    (tmp_path / "sitecustomize.py").write_text(BREAKING)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    world = up(labs=3)
    job = submit(world, body="until('finish')")
    runner = (before := saved_with_output(world, job)).host
    agent, processes = agent_of(world, runner), world.job_processes(runner)
    (tmp_path / "switch").write_text(how)
    (tmp_path / "switch").rename(tmp_path / str(agent))
    world.restored(job, before)
    world.until(lambda: world.log(runner).count("Starting host") == 2)
    assert agent_of(world, runner) == agent
    assert not [pid for pid in processes if os.path.exists(f"/proc/{pid}/cwd")]
    world.until(lambda: world.host(runner).state == "ready")
    assert world.log(runner).count(UNEXPECTED) == 1
    (world.node(runner) / "node.log").write_text("")  # or the pool's end would fail on that
