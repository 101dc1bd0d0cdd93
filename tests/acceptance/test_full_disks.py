"""A host's disk is smaller than it says, or fills up. No job ends wrongly for it, or harms a neighbour."""

import os
import subprocess
import time
from contextlib import suppress

import pytest

from tests.live_folders import found_in

MIB = 1 << 20
SMALL, ROOMY = "lab1-host1", "lab2-host1"
LABS = ['labels = ["runner", "small"]\nslots = 2', 'labels = ["runner"]', "", ""]
COUNT = "echo $(head -c 60000000 /dev/zero >{0}/big 2>/dev/null; wc -c <{0}/big; rm {0}/big)"
WAIT = "touch /tmp/waiting; until [ -e /tmp/go ] || [ $TIDEPOOL_EPOCH -gt 1 ]; do sleep 0.01; done; "
BOTH_KINDS = pytest.mark.parametrize("kind", ["snapshot", "exit"])


@pytest.fixture
def small_disk(up, mount):
    """A pool in which only the first host runs, on a disk of its own. `ROOMY` is there to be started."""

    def start(options):
        world = up(labs=LABS)
        world.local("kill", SMALL, ROOMY)
        data = mount(world.node(SMALL) / "data", "-t", "tmpfs", "-o", options, "small")
        before = world.host(SMALL).run
        world.local("start", SMALL)
        world.until(lambda: world.host(SMALL).run != before and world.host(ROOMY).state != "ready")
        return world, data

    return start


def leave_free(disk, size):
    space = os.statvfs(disk)
    subprocess.run(
        ["fallocate", "-l", str(space.f_bavail * space.f_frsize - size), disk / "owners"], check=True
    )


def waiting_job(world, disk, script, *flags, kind):
    job = world.submit(f"--checkpoint={kind}", "--label", "runner", *flags, "--", "sh", "-c", WAIT + script)
    [waiting] = world.until(lambda: found_in(disk, "work/*/*/tmp/waiting"))
    return job, waiting.with_name("go")


def output_elsewhere(world, job):
    world.local("start", ROOMY)
    world.run("wait", job)
    return world.run("logs", job).stdout


@pytest.mark.parametrize("flags", [(), ("--disk", "200MB")])
def test_a_job_is_not_placed_where_its_disk_is_not_free(small_disk, flags):
    world, _ = small_disk("size=40m")
    job = world.submit("--label", "runner", *flags, "--", "sh", "-c", COUNT.format("."))
    assert world.status(job, lambda view: view.reason or view.is_over).reason
    assert world.host(SMALL).room.free.disk == 0
    assert output_elsewhere(world, job) == "60000000\n"
    assert [instance.host for instance in world.instances(job)] == [ROOMY]


@pytest.mark.parametrize("folder", [".", "/tmp", "/dev/shm"])
@BOTH_KINDS
def test_a_job_that_may_have_met_a_full_disk_runs_again_elsewhere(small_disk, folder, kind):
    world, disk = small_disk("size=400m")
    job, go = waiting_job(world, disk, COUNT.format(folder), kind=kind)
    leave_free(disk, 40 * MIB)
    with suppress(FileNotFoundError):
        go.touch()
    assert output_elsewhere(world, job) == "60000000\n"


@BOTH_KINDS
def test_a_disk_that_the_owner_fills_for_a_moment_is_noticed(small_disk, kind):
    world, disk = small_disk("size=400m")
    job, go = waiting_job(
        world, disk, f"n=$({COUNT.format('.')}); rm /tmp/go; sleep 1; echo $n", "--disk", "100MB", kind=kind
    )
    leave_free(disk, 0)
    with suppress(FileNotFoundError):
        go.touch()
    world.until(lambda: not go.exists())
    (disk / "owners").unlink()
    assert output_elsewhere(world, job) == "60000000\n"


@BOTH_KINDS
def test_a_refused_fallocate_leaves_no_trace_and_still_does_not_count(small_disk, kind):
    world, disk = small_disk("size=400m")
    job, go = waiting_job(world, disk, "fallocate -l 150MiB big; wc -c <big", "--disk", "200MB", kind=kind)
    leave_free(disk, 100 * MIB)
    with suppress(FileNotFoundError):
        go.touch()
    assert output_elsewhere(world, job) == f"{150 * MIB}\n"


@BOTH_KINDS
def test_nor_does_that_of_a_job_whose_disk_is_overcommitted(small_disk, kind):
    world, disk = small_disk("size=200m")
    job, go = waiting_job(world, disk, "fallocate -l 250MiB big; wc -c <big; rm big", kind=kind)
    go.touch()
    assert output_elsewhere(world, job) == f"{250 * MIB}\n"


@BOTH_KINDS
def test_a_job_that_ran_out_of_inodes_runs_again_elsewhere(small_disk, kind):
    world, disk = small_disk("size=400m,nr_inodes=10000")
    script = "mkdir d; (cd d; seq 12000 | xargs touch 2>/dev/null); ls d | wc -l; rm -r d"
    job, go = waiting_job(world, disk, script, kind=kind)
    go.touch()
    assert output_elsewhere(world, job) == "12000\n"


def test_a_job_that_cannot_fit_waits_and_leaves_its_neighbour_alone(small_disk):
    world, _ = small_disk("size=400m")
    neighbour = world.record("--label", "small", "--disk", "16MB")
    world.saved(neighbour)
    script = "head -c 600MB /dev/zero >big"
    job = world.submit("--label", "runner", "--disk", "1GB", "--", "sh", "-c", script)
    time.sleep(2)
    assert world.status(job).state == "queued"
    assert world.instances(job) == ()
    output_elsewhere(world, job)
    world.finish(neighbour)
    assert len(world.instances(neighbour)) == 1
