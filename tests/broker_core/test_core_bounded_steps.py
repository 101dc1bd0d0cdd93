"""No request holds the leader up, whatever its size (rule 21). Steps are counted in lines, and not timed."""

import sys
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool, refused
from tidepool.model import limits
from tidepool.model.errors import Code
from tidepool.model.spec import FEATURES, Excerpt, JobSpec
from tidepool.model.views import RerunRequest, SubmitRequest

FOLDERS = tuple(f"/home/ada/survey/part{number}" for number in range(64))


@pytest.fixture
def pool():
    pool = Pool()
    pool.report("north", "north-a1", offer=replace(OFFER, features=FEATURES))
    pool.checking = False
    return pool


@contextmanager
def at_most(lines):
    """Of Python, of which ten million take a second or more."""
    left, before = [lines], sys.gettrace()

    def count(frame, event, argument):
        left[0] -= event == "line"
        assert left[0] >= 0, f"the step ran over {lines:,} lines"
        return count

    sys.settrace(count)
    try:
        yield
    finally:
        sys.settrace(before)


@pytest.mark.parametrize("resume", [False, True])
def test_a_million_jobs_are_cancelled_and_rerun_without_a_look_at_each(pool, resume):
    latest = array = pool.submit(array=limits.MAX_ARRAY)
    child = pool.submit(after=(array,))
    pool.core.control.cancel("ada", f"{array}.7")
    pool.core.control.remove("ada", f"{array}.7")
    for _ in range(3):
        with at_most(20_000):
            pool.core.control.cancel("ada", latest)
            pool.flush()
            assert pool.status(child).reason_code == "dependency_failed"
            again = pool.core.admission.rerun("ada", array, RerunRequest(resume=resume))
            pool.flush()
        assert (again.jobs, pool.status(child).reason_code) == (limits.MAX_ARRAY - 1, "waiting_for_jobs")
        latest = again.id


def test_lists_are_counted_before_they_are_compared(pool):
    spec = JobSpec(("work",), job_data=tuple(map(str, range(1, 10_001))), folders=FOLDERS)
    with at_most(150_000):
        assert "in data" in refused(Code.INVALID, pool.core.admission.submit, "ada", SubmitRequest(spec))


def test_a_job_with_the_most_folders_and_data_is_checked_quickly():
    spec = JobSpec(("work",), job_data=tuple(map(str, range(1, 65))), folders=FOLDERS)
    with at_most(60_000):
        limits.check_spec(spec)


def test_a_job_with_the_most_parents_and_inputs_is_not_checked_for_each_pair(pool):
    array = pool.submit(array=5_000)
    parents = tuple(f"{array}.{task}" for task in range(5_000))
    excerpts = tuple(Excerpt("out", f"in{n}", job=parent) for n, parent in enumerate(parents[:1_000]))
    with at_most(2_500_000):
        pool.submit(after=parents, excerpts=excerpts)
