"""What `status` gives as the cost of a save, against what a large job measures for itself."""

import pytest

JOB = """
import mmap, os, time
from tidepool import guest

state = mmap.mmap(-1, 512 << 20, mmap.MAP_PRIVATE)
marks = b"x" * (len(state) // 4096)
swept, tell = os.pipe()

def sweep():
    began = time.thread_time()  # which other work on the machine does not add to
    state[::4096] = marks
    return time.thread_time() - began

def write(folder):
    os.read(swept, 1)  # a real one takes longer than a step
    (folder / "state").write_text("")

sweep()
while True:
    usual = sweep()
    if guest.save_in_background(write):
        print(sweep() - usual, flush=True)
        os.write(tell, b"x")
    time.sleep(0.1)
"""


class Understated(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Understated, reason="bug 511: the job's page faults are not counted")
def test_status_counts_what_a_save_takes_from_a_large_job(up):
    world = up()
    job = world.submit("--memory", "2GB", "--checkpoint-every", "1s", "--", "python3", "-c", JOB)
    costs = [world.next_save(job).save_cost for _ in range(6)]
    world.next_save(job)  # which commits the output about those
    lost = min(map(float, world.run("logs", job).stdout.split()))
    given = min(each.seconds + each.cpu for each in costs)  # the least, as a busy machine adds to some
    if given < 0.75 * lost:
        raise Understated(f"each save took at least {lost:.3f} s, and status gives {given:.3f} s")
