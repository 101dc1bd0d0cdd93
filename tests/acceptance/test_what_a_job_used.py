"""`status` says how much memory, disk and CPU a job has used."""

import json

from tests.acceptance.unchanged import finish, saved_with_output, submit

SPENDS = "import time\ndef spend(until):\n    while time.process_time() < until: pass\n"
PEAKS_EARLY = """
open("/tmp/big", "wb").write(b"x" * (40 << 20))
b"x" * (200 << 20)
spend(2)
time.sleep(2)
os.unlink("/tmp/big")
until("finish")
spend(4)
"""


def test_the_figures_outlast_the_host_that_measured_them(up):
    world = up()
    job = submit(world, body=SPENDS + PEAKS_EARLY, every="2s")
    before = saved_with_output(world, job)
    assert before.cpu_seconds >= 1.9
    world.local("kill", before.host)
    world.restored(job, before)
    finish(world, job)
    view = json.loads(world.run("status", job, "--json").stdout)
    assert 195 < view["peak_memory"] >> 20 < 250 and 40 <= view["peak_disk"] >> 20 < 50
    assert 3.9 < view["cpu_seconds"] < 4 + before.cpu_seconds
    assert "MB of memory at most" in world.run("status", job).stdout


def test_cpu_adds_up_over_exits_with_85_and_a_held_job_shows_what_it_took(up):
    world = up()
    program = SPENDS + "import os; spend(0.5); os.path.exists('once') or os.mkdir('once') or exit(85)"
    twice = world.submit("--checkpoint=exit", "--", "python3", "-c", program)
    large = "import time; x = b'x' * (90 << 20); time.sleep(100)"
    held = world.submit("--checkpoint=exit", "--memory=50MB", "--", "python3", "-c", large)
    assert 1 <= world.client.wait(twice).cpu_seconds < 2
    assert world.status(held, lambda view: view.state == "held").peak_memory > 50 << 20
