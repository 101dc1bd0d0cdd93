"""A job whose output passes through other programs prints every line once, whatever happens to its host."""

COUNTER = """
import os, pathlib, time
from tidepool import guest
state = pathlib.Path("n")
n = int(state.read_text()) if state.exists() else 0
last = n + 20 if os.environ["TIDEPOOL_EPOCH"] != "1" else 10**6
while n < last:
    n += 1
    print(n)
    state.write_text(str(n))
    guest.safe_point()
    time.sleep(0.005)
"""
SLOW = 'while read line; do sleep 0.02; echo "$line"; done'


def test_every_line_is_printed_once_and_a_declined_safe_point_is_explained(up, tmp_path):
    world = up(labs=4)
    (tmp_path / "count.py").write_text(COUNTER)
    passed_on, kept_back = (
        world.submit("-i", tmp_path / "count.py", "--checkpoint-every", "1s", "--", "bash", "-c", script)
        for script in (f"exec > >({SLOW} | tee log); python3 count.py", "python3 count.py | grep .")
    )
    declined = world.status(kept_back, lambda view: "through grep, which may keep some back" in view.reason)
    assert not declined.saved_checkpoint
    world.saved(passed_on)
    world.local("kill", world.next_save(passed_on).host, declined.host)
    for job in (passed_on, kept_back):
        world.run("wait", job)
        numbers = [int(line) for line in world.run("logs", job).stdout.split()]
        assert numbers == list(range(1, max(len(numbers), 20) + 1))
    assert world.instances(passed_on)[-1].resumed_from > 1
    world.run("fetch", passed_on, tmp_path / "results")
    assert sorted(path.name for path in (tmp_path / "results").iterdir()) == ["log", "n"]
    assert (tmp_path / "results/log").read_text() == world.run("logs", passed_on).stdout


def test_a_tee_that_feeds_the_job_begins_its_file_again_as_its_input_does(up, tmp_path):
    world = up(labs=4)
    (tmp_path / "count.py").write_text(COUNTER)
    script = "seq 100000 | tee cases | { python3 count.py; cat >/dev/null; }; wc -l <cases >&2"
    job = world.submit("-i", tmp_path / "count.py", "--checkpoint-every", "1s", "--", "sh", "-c", script)
    world.saved(job)
    world.local("kill", world.next_save(job).host)
    world.run("wait", job)
    assert world.run("logs", job, "--stderr").stdout == "100000\n"
