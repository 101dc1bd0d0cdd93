"""Jobs that are saved by their own restart files, or by a forked child, lose their hosts."""

import pytest

COUNTER = """
import os, pathlib, sys, time
from tidepool import guest
state = pathlib.Path("state.cpt")
n = int(state.read_text()) if state.exists() else 0
last = n + 5 if os.environ["TIDEPOOL_EPOCH"] != "1" else 10**6

def write(folder):
    time.sleep(0.3)
    (folder / "state.cpt").write_text(str(n))

while n < last:
    time.sleep(0.1)
    n += 1
    print(n)
    with open("log", "a") as log:
        print(n, file=log)
    if sys.argv[1] == "restart":
        state.write_text(str(n))
    else:
        guest.save_in_background(write if sys.argv[1] == "background" else lambda folder: 1 / 0)
"""


@pytest.fixture
def submit(tmp_path):
    (tmp_path / "count.py").write_text(COUNTER)
    options = ("-i", tmp_path / "count.py", "--checkpoint-every", "1s")
    return lambda world, way, *flags: world.submit(*options, *flags, "--", "python3", "count.py", way)


@pytest.mark.parametrize("way", [("restart", "--restart-files", "*.cpt"), ("background",)])
def test_the_output_and_the_other_files_go_with_the_state(up, submit, tmp_path, way):
    world = up(labs=4)
    job = submit(world, *way)
    world.saved(job)
    world.local("kill", world.next_save(job).host)
    world.run("wait", job)
    output = world.run("logs", job).stdout
    assert output.split() == [str(n) for n in range(1, max(len(output.split()), 7) + 1)]
    assert world.instances(job)[-1].resumed_from > 1
    world.run("fetch", job, tmp_path / "results")
    assert (tmp_path / "results/log").read_text() == output


def test_status_says_why_nothing_is_saved_and_what_would_suit(up, submit):
    world = up()
    jobs = {
        "ZeroDivisionError": submit(world, "failing"),
        "call tidepool.guest.safe_point()": submit(world, "restart"),
        "Check the globs": submit(world, "restart", "--restart-files", "*.ckpt"),
    }
    for words, job in jobs.items():
        assert not world.status(job, lambda view, words=words: words in view.reason).saved_checkpoint
    refused = world.run("submit", "--restart-files", "../a", "--", "true", check=False)
    assert refused.returncode and "inside the job's directory" in refused.stderr
