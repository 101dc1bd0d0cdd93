"""Where a job's directory lives."""

import subprocess
import time

import pytest

from tidepool import process_tree
from tidepool.drivers.sandbox import memory_folders

# It prints each step once, with the file system that it ran on.
PROGRAM = """
import mmap, os, subprocess, sys, time
from pathlib import Path
from tidepool import guest

where = subprocess.check_output(["stat", "-f", "-c", "%T", "."], text=True).strip()
steps = Path("steps")
def save_if_due():
    if guest.due():
        sys.exit(85)
def step(name):
    done = steps.read_text().split() if steps.exists() else []
    if name not in done:
        steps.write_text(" ".join([*done, name]))
        print(name, "in memory" if where == "tmpfs" else "on disk", flush=True)
    save_if_due()
    return done
"""
REWRITES = """
done = step("started")
while where != "tmpfs" and "mapped" not in done:
    with open("scratch", "wb") as file:
        file.write(b"x" * (32 << 20))
        os.fsync(file.fileno())
    step("started")
    time.sleep(0.05)
if "mapped" not in done:
    with open("state", "w+b") as file:  # more than its memory, which a mapped file may be
        file.truncate(72 << 20)
        state = mmap.mmap(file.fileno(), 0)
    state[::4096] = b"x" * (len(state) // 4096)
    for _ in range(60):
        step("mapped")
        time.sleep(0.1)
os.posix_fallocate(os.open("large", os.O_CREAT | os.O_WRONLY), 0, 600 << 20)
while where == "tmpfs":
    time.sleep(1)
step("large")
"""


@pytest.fixture
def on_disk(tmp_path):
    if subprocess.check_output(["stat", "-fc%T", tmp_path], text=True).strip() == "tmpfs":
        pytest.skip("its hosts need a disk: set TMPDIR")


def test_a_job_that_fits_lives_in_memory_and_gives_it_back(up):
    world = up()
    program = PROGRAM + "while os.environ['TIDEPOOL_EPOCH'] == '1': step('one'); time.sleep(0.1)\nstep('two')"
    job = world.submit("--checkpoint=exit", "--memory=200MB", "--disk=300MB", "--", "python3", "-c", program)
    host = world.saved(job).host
    [work] = world.until(lambda: set(_directories(world, host)))
    assert work.is_dir()
    world.local("kill", host)
    assert not work.exists()
    world.status(job, lambda view: view.is_over)
    assert world.run("logs", job).stdout.splitlines() == ["one in memory", "two in memory"]


@pytest.mark.usefixtures("on_disk")
def test_a_job_that_rewrites_much_moves_into_memory_and_out_when_it_outgrows_it(up):
    world = up(labs=['memory = "512MB"'] * 3)
    flags = ("--memory=64MB", "--checkpoint-every=1s", "--results=steps")
    job = world.submit("--checkpoint=exit", *flags, "--", "python3", "-c", PROGRAM + REWRITES)
    world.status(job, lambda view: view.is_over)
    lines = world.run("logs", job).stdout.splitlines()
    assert lines[:2] == ["started on disk", "mapped in memory"]
    assert lines[2:] == ["large on disk"]
    endings = [each.ended for each in world.instances(job)]
    assert "moved into memory" in endings[0]
    assert all("outgrew" in each for each in endings[1:-1])
    assert len(endings) >= 3


def _directories(world, host):
    for pid in world.job_processes(host):
        for line in process_tree.read(f"/proc/{pid}/mountinfo").splitlines():  # it may be between two starts
            if (fields := line.split())[4] == "/work":
                yield memory_folders.ROOT / fields[3].lstrip("/")


@pytest.mark.usefixtures("on_disk")
def test_a_young_job_that_maps_a_large_file_starts_again_in_memory_at_once(up):
    world = up()
    maps = """
with open("state", "w+b") as file:
    os.posix_fallocate(file.fileno(), 0, 300 << 20)
    state = mmap.mmap(file.fileno(), 0)
while where != "tmpfs":
    guest.due()
    time.sleep(0.05)
step("mapped")
"""
    job = world.submit(
        "--checkpoint=exit", "--memory=64MB", "--results=steps", "--", "python3", "-c", PROGRAM + maps
    )
    world.status(job, lambda view: view.is_over)
    assert world.run("logs", job).stdout == "mapped in memory\n"
    assert [each.resumed_from for each in world.instances(job)] == [0, 0]


@pytest.mark.parametrize("then", ["ends", "fails", "saves"])
def test_a_job_whose_files_are_cleaned_out_of_memory_goes_back_to_its_checkpoint(up, then):
    """As at a logout, where logind removes what the user has in /dev/shm."""
    world = up()
    program = f"""
step("one")
while os.environ["TIDEPOOL_EPOCH"] == "1" and (steps.exists() or {then == "saves"}):
    save_if_due()
    time.sleep(0.05)
print(steps.exists())
sys.exit({then == "fails"} and not steps.exists())
"""
    flags = ("--memory=200MB", "--disk=300MB", "--checkpoint-every=1s")
    job = world.submit("--checkpoint=exit", *flags, "--", "python3", "-c", PROGRAM + program)
    host = world.saved(job).host
    [work] = world.until(lambda: set(_directories(world, host)))
    subprocess.run(["find", work.parent, "-type", "f", "-delete"], check=True)
    world.status(job, lambda view: view.is_over)
    assert world.run("logs", job).stdout.splitlines() == ["one in memory", "True"]
    assert "cleaned" in world.instances(job)[0].ended


@pytest.mark.usefixtures("on_disk")
@pytest.mark.parametrize("brokers", [1, 3])
def test_a_young_job_is_not_stopped_for_a_move_while_no_broker_could_start_it_again(up, brokers):
    world = up("--brokers", str(brokers))
    world.run("brokers", "--wait")
    maps = """
while not os.path.exists("/tmp/finish-" + os.environ["TIDEPOOL_JOB"]): time.sleep(0.05)
with open("state", "w+b") as file:
    os.posix_fallocate(file.fileno(), 0, 300 << 20)
    state = mmap.mmap(file.fileno(), 0)
time.sleep(500)
"""
    job = world.submit("--", "python3", "-c", PROGRAM + maps)
    host = world.status(job, lambda view: view.state == "running").host
    world.until(lambda: world.tmp_folders(host))
    world.local("kill", *["broker1", "broker2"][:brokers])
    world.tell_to_finish(job, host)
    time.sleep(12)
    assert list(_directories(world, host))
