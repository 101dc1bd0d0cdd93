"""A job that grows, is edited, moves and is held does each step of its work once."""

STEPS = """
import os, time
kept = []
for step in range(12):
    kept.append(os.urandom(20 << 20))
    print(step, flush=True)
    time.sleep(0.5)
while True:
    print(step := step + 1, flush=True)
    time.sleep(0.25)
"""


def test_a_job_grows_moves_is_saved_at_its_limits_and_repeats_nothing(up):
    world = up(labs=['memory = "150MB"', 'memory = "150MB"', 'memory = "1GB"'])
    world.run("drain", "lab3")
    sizes = ("--memory=48MB", "--max-memory=200MB", "--disk=1GB", "--checkpoint-every=1h")
    job = world.submit(*sizes, "--", "python3", "-c", STEPS)
    world.status(job, lambda view: view.state == "running")
    world.run("undrain", "lab3")
    assert "past its max_memory" in world.run("wait", "--fail-if-held", job, check=False).stderr
    first, second = world.client.history(job).instances
    assert (first.lab != "lab3", second.lab, second.resumed_from) == (True, "lab3", 1)
    assert first.unsaved_seconds == second.unsaved_seconds == 0
    world.run("edit", job, "--memory=400MB")
    world.run("release", job)
    world.status(job, lambda view: view.state == "running")
    ran = sum(each.ran_seconds for each in (first, second))
    world.run("edit", job, f"--time-limit={ran + 6:.0f}s")
    assert "time limit" in world.status(job, lambda view: view.is_over).reason
    steps = world.run("logs", job).stdout.split()
    assert steps == list(map(str, range(len(steps)))) and len(steps) > 12
