"""Real pools, whose hosts fail rehearsals, or stall or rot restores, for as long as a file exists."""

import os
import time

import pytest

from tests.acceptance.unchanged import PLAIN, finish, saved_with_output, submit

TROUBLES = """
import os
from tidepool.drivers.snapshot.memory.filler import Filler

def rot():
    paths = [os.path.realpath(f"/proc/self/fd/{each}") for each in os.listdir("/proc/self/fd")]
    largest = max((each for each in paths if "/jobs/" in each and os.path.isfile(each)), key=os.path.getsize)
    with open(largest, "r+b") as file:
        for at in range(30 << 20, 60 << 20, 1 << 20):
            os.pwrite(file.fileno(), b"rotten", at)

def troubled(self, request, line, serve=Filler._serve):
    if not self._virtual_files.is_hollow and os.path.exists(once := f"{os.path.dirname(__file__)}/rot"):
        os.unlink(once)
        rot()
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
    others = [host.name for host in world.client.hosts() if host.name != first]
    world.until(lambda: any(map(world.job_processes, others)))
    for _ in range(10):
        time.sleep(0.3)
        view = world.status(job, lambda view: view.state != "running")
        assert view.state == "restoring"
        assert [each.host for each in world.instances(job)] == [first]
    [stalled] = filter(world.job_processes, others)
    assert stalled in view.reason
    (troubles / "stall").unlink()
    world.run("host", "reclaim", world.node(stalled))
    world.until(lambda: not world.job_processes(stalled))
    assert finish(world, job)[-1].host != stalled
    assert world.status(job, lambda view: view.is_over).losses.waiting >= 3


def test_memory_that_rots_while_it_is_restored_costs_neither_an_epoch_nor_a_retry(world, troubles):
    job = submit(world, "--retries=0", body=f"ballast = os.urandom(80 << 20)\n{PLAIN}", every="1h")
    world.until(lambda: world.run("logs", "--live", job, check=False).stdout)
    world.run("save", job)
    before = saved_with_output(world, job)
    (troubles / "rot").touch()
    world.local("kill", before.host)
    world.restored(job, before)
    assert not (troubles / "rot").exists()
    assert [each.epoch for each in finish(world, job)] == [1, 2]
