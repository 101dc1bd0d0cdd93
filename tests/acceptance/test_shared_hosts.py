"""A displaced job runs in memory that another was promised, and leaves when that one needs it."""

from contextlib import suppress

import pytest

HOST = 'slots = 2\ncores = 2\nmemory = "1GB"\nlabels = ["runner"]'
GROWS = """
import os, time
while not os.path.exists("/tmp/grow"): time.sleep(0.1)
ballast = b"x" * (600 << 20)
time.sleep(1000)
"""


@pytest.mark.parametrize("checkpoint", ["snapshot"])
def test_it_gives_the_memory_back_and_repeats_no_work(up):
    world = up(labs=[HOST, HOST, "", ""])
    size = ("--label", "runner", "--memory", "1GB")
    resident = world.submit(*size, "--checkpoint-every", "1h", "--", "python3", "-c", GROWS)
    home = world.status(resident, lambda view: view.state == "running").host
    job = world.record(*size, ONE_SAVE=1)
    before = world.saved(job)
    world.local("kill", before.host)
    shared = world.restored(job, before)
    assert shared.host == home

    for scratch in world.tmp_folders(home):
        with suppress(FileNotFoundError):
            (scratch / "grow").touch()
    waiting = world.status(job, lambda view: view.reason_code == "restore_waits_for_slot")
    assert waiting.saved_checkpoint > before.saved_checkpoint
    assert "grown into the memory" in world.run("history", job).stdout
    world.local("start", before.host)
    world.finish(job)
    assert (len(world.instances(resident)), world.status(resident).state) == (1, "running")
    assert world.status(job).retries_used == 0


@pytest.mark.parametrize("checkpoint", ["snapshot"])
def test_a_save_in_its_first_instant_knows_its_memory(up):
    world = up()
    job = world.submit("--checkpoint-every", "1h", "--", "sleep", "1000")
    world.status(job, lambda view: view.state == "running")
    world.client.save(job)
    [listed] = world.client.jobs()
    assert listed.saved_checkpoint and listed.peak_memory
