"""An array's status has its jobs' peaks, and when it should end."""

import msgspec
import pytest

from tests.broker_core.harness import Pool
from tidepool.model.job import ResourceUse
from tidepool.model.views import RerunRequest


def run_two(pool):
    jobs = pool.open("north", 2)
    for job, host in zip(jobs, ("north-a1", "north-b1"), strict=True):
        assert not pool.claim(job, host)
    return jobs


@pytest.mark.parametrize("is_of_0_5", [False, True])
def test_peaks_and_time_left_outlast_packing_and_a_new_leader(is_of_0_5):
    pool = Pool(volume_jobs=2)
    array = pool.submit(array=9)
    first = run_two(pool)
    assert (pool.status(array).peak_memory, pool.status(array).seconds_left) == (None, None)
    for job, use in zip(first, (ResourceUse(300, 10), ResourceUse(100, 50)), strict=True):
        assert not pool.end(job, use=use)  # after 7 s
    run_two(pool)
    pool.wait(1)
    before = pool.status(array)
    assert (before.peak_memory, before.peak_disk, before.seconds_left) == (300, 50, 6 + 3 * 7)

    [key] = [key for key, value in pool.ledger.items() if b"tally" in value]
    if is_of_0_5:
        volume = msgspec.msgpack.decode(pool.ledger[key])
        del volume["tally"]
        pool.ledger[key] = msgspec.msgpack.encode(volume)
    pool.restart()
    after = pool.status(array)
    assert (after.peak_memory, after.peak_disk, after.seconds_left) == (300, 50, before.seconds_left)


def test_no_time_is_promised_once_the_last_job_is_late_and_a_rerun_is_named():
    pool = Pool()
    array = pool.submit(array=2)
    quick, slow = run_two(pool)
    assert not pool.end(quick)
    assert pool.status(array).seconds_left == 7
    pool.wait(1)
    pool.core.set_time(pool.now + 7, pool.now + 7)
    assert pool.status(array).seconds_left is None
    assert not pool.end(slow, code=1)
    rerun = pool.core.admission.rerun("ada", array, RerunRequest()).id
    assert [pool.status(each).reruns for each in (array, quick, slow)] == [(rerun,), (), (f"{rerun}.1",)]
