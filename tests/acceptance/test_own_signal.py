"""On a running pool, a job's checkpoint signal brings neither a short success nor a failure."""

import pytest

STEPS = 150
TRAINER = f"""
import os, pathlib, signal, sys, time, tidepool.guest as guest
number, told, state = signal.Signals[sys.argv[1]], [], pathlib.Path("state")
time.sleep(float(sys.argv[3]))  # loading
signal.signal(number, lambda *_: told.append(1))
for step in range(int(state.read_text()) if state.exists() else 0, {STEPS}):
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
    job = world.submit(*flags, "--", "python3", "-c", TRAINER, *CASES[case])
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
