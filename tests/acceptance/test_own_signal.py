"""On a running pool, a request for a checkpoint brings neither a short success nor a failure."""

import pytest

STEPS = 150
TRAINER = f"""
import os, pathlib, signal, sys, time, tidepool.guest as guest
number, told, state = signal.Signals[sys.argv[1]], [], pathlib.Path("state")
time.sleep(float(sys.argv[3]))  # loading
signal.signal(number, lambda *_: told.append(1))
for step in range(int(state.read_text()) if state.exists() else 0, {STEPS}):
    while step == {STEPS // 2} and "HELD" in os.environ and not told:
        if os.path.exists("/tmp/finish-" + os.environ["TIDEPOOL_JOB"]): break
        time.sleep(0.02)
    if told:
        state.write_text(str(step)); exec(sys.argv[2])
    print(step, flush=True); time.sleep(0.02)
state.write_text("{STEPS}")
"""
CASES = {
    "saves and exits with 0": ("SIGTERM", "sys.exit(0)", "0"),
    "saves and dies of it": ("SIGTERM", "signal.signal(number, 0); os.kill(os.getpid(), number)", "0"),
    "saves, offers and exits with 0": ("SIGUSR1", "guest.safe_point(); sys.exit(0)", "0"),
    "is still loading": ("SIGINT", "sys.exit(85)", "2"),
}


@pytest.mark.parametrize("case", CASES)
def test_a_trainer_takes_every_step_once(up, case):
    world = up()
    flags = ("--checkpoint-every", "1s", "--checkpoint-signal", CASES[case][0], "--retries", "0")
    # The signal is put off by a multiple of the time that the job took to die, which could outlast its steps.
    held = ["--env=HELD=1"] if case == "is still loading" else []
    job = world.submit(*flags, *held, "--", "python3", "-c", TRAINER, *CASES[case])
    if held:
        world.saved(job)
        world.status(job, lambda view: view.is_over or (view.host and world.tell_to_finish(job, view.host)))
    world.run("wait", job)
    assert world.run("logs", job).stdout.split() == [str(step) for step in range(STEPS)]
    assert world.status(job).saved_checkpoint or case != "is still loading"
    assert not any("lost its host" in each.ended for each in world.instances(job))


WRAPPER = """
trap 'kill $!' TERM
python3 -c "$0" SIGTERM 'sys.exit(0)' 0 &
wait $! || wait $! || exit
[ $(cat state) = $1 ] || exit 85
"""


def test_the_manuals_wrapper_has_a_trainer_saved_that_leaves_on_the_signal(up):
    world = up(labs=4)
    flags = ("--checkpoint-every", "1s", "--checkpoint-signal", "SIGTERM")
    job = world.submit(*flags, "--", "sh", "-c", WRAPPER, TRAINER, str(STEPS))
    world.local("kill", world.saved(job).host)
    world.run("wait", job)
    assert world.run("logs", job).stdout.split() == [str(step) for step in range(STEPS)]
    assert world.instances(job)[-1].resumed_from


LOOKER = f"""
import pathlib, sys, time, tidepool.guest as guest
state = pathlib.Path("state")
for step in range(int(state.read_text()) if state.exists() else 0, {STEPS}):
    print(step, flush=True); time.sleep(0.02)
    if guest.due():
        state.write_text(str(step + 1)); sys.exit(int(sys.argv[1]))
"""


@pytest.mark.parametrize(
    "script",
    [
        'python3 -c "$0" 85 | tee -a log',
        'python3 -c "$0" 0 | tee log',
        'set -o pipefail; python3 -c "$0" 85 | tee log',
    ],
)
def test_a_trainer_that_leaves_when_a_checkpoint_is_due_takes_every_step_once(up, script):
    world = up(labs=4)
    job = world.submit("--checkpoint-every", "1s", "--retries", "0", "--", "bash", "-c", script, LOOKER)
    if "pipefail" in script:
        world.local("kill", world.saved(job).host)
    world.run("wait", job)
    world.run("fetch", job, world.folder / job)
    lines = "".join(f"{step}\n" for step in range(STEPS))
    assert world.run("logs", job).stdout == (world.folder / job / "log").read_text() == lines
    assert "pipefail" in script or "TIDEPOOL_DUE" in world.run("history", job).stdout
