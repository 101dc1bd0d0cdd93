"""Real pools, whose hosts fail rehearsals or stall restores for as long as a file exists."""

import os

import pytest

from tests.acceptance.unchanged import finish, saved_with_output, submit

TROUBLES = """
import os
from tidepool.drivers.snapshot.memory.filler import Filler

def troubled(self, request, line, serve=Filler._serve):
    trouble = "fail" if self._virtual_files.is_hollow else "stall"
    if not os.path.exists(f"{os.path.dirname(__file__)}/{trouble}"):
        serve(self, request, line)
    elif trouble == "stall":
        line.recv(1)

Filler._serve = troubled
"""


@pytest.fixture
def troubles(tmp_path):
    (folder := tmp_path / "troubles").mkdir()
    (folder / "sitecustomize.py").write_text(TROUBLES)
    return folder


@pytest.fixture
def world(up, troubles, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(troubles), prepend=os.pathsep)
    return up(labs=4)


def test_a_snapshot_that_would_not_restore_replaces_no_checkpoint(world, troubles):
    saved_with_output(world, job := submit(world))
    for loses_its_host in (False, True):
        (troubles / "fail").touch()
        declined = world.status(job, lambda view: view.reason_code == "snapshot_declined")
        assert "A trial restore of it failed" in declined.reason
        if loses_its_host:
            world.local("kill", declined.host)
            world.restored(job, declined)
        (troubles / "fail").unlink()
        world.next_save(job)
    finish(world, job)


def test_a_long_restore_is_shown_as_one_and_yields_to_the_owner(world, troubles):
    first = saved_with_output(world, job := submit(world)).host
    (troubles / "stall").touch()
    world.local("kill", first)
    view = world.status(job, lambda view: view.reason_code == "resuming")
    assert view.state == "restoring" and view.host in view.reason
    assert world.instances(job)[-1].lost_at is None
    (troubles / "stall").unlink()
    world.run("host", "reclaim", world.node(view.host))
    world.until(lambda: not world.job_processes(view.host))
    assert finish(world, job)[-1].host != view.host
