"""A rerun, by any of a job's ids, goes on from its latest run."""

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool
from tests.broker_core.test_core_dependencies import code_of, fail_over, finish, rerun, start
from tests.broker_core.test_core_exports import FILES, RESUME, export, resumed_from
from tidepool.model.spec import FEATURES, Bundle, Origin
from tidepool.model.views import ReleaseRequest

LATER = Bundle("d" * 64, 1000)


@pytest.fixture
def pool():
    pool = Pool()
    pool.report("north", "north-a1", offer=replace(OFFER, features=FEATURES))
    return pool


def save_and_stop(pool, job, files, seconds=5.0):
    start(pool, job)
    assert not pool.save(job, written=0, ran_seconds=seconds)
    pool.core.control.cancel("ada", job)
    export(pool, job, files)


def test_a_child_of_one_jobs_rerun_goes_on_when_the_whole_array_is_mended(pool):
    array = pool.submit(array=2)
    for task in range(2):
        finish(pool, f"{array}.{task}", code=1)
    alone = rerun(pool, f"{array}.1")
    child = pool.submit(job_data=(alone,))
    finish(pool, f"{alone}.1", code=1)
    assert code_of(pool, child) == "dependency_failed"
    both = rerun(pool, array)
    finish(pool, f"{both}.0", code=1)
    assert code_of(pool, child) == "waiting_for_jobs", "the other job is nothing to it"
    fail_over(pool)
    finish(pool, f"{both}.1")
    start(pool, child)
    read = pool.core.dependencies.results(pool.core._jobs.numbered(int(child)), alone, 0, 10)
    assert [each.job for each in read] == [f"{both}.1"]


def test_a_rerun_keeps_the_cores_that_a_release_gave(pool):
    job = pool.submit()
    start(pool, job)
    pool.core.control.hold("ada", job)
    pool.core.control.release("ada", job, ReleaseRequest(cores=2))
    pool.core.control.cancel("ada", job)
    assert pool.record(rerun(pool, job)).needs.cores == 2


def test_a_second_resume_by_the_first_id_takes_the_later_checkpoint(pool):
    job = pool.submit()
    save_and_stop(pool, job, FILES)
    save_and_stop(pool, pool.core.admission.rerun("ada", job, RESUME).id, LATER)
    assert resumed_from(pool, job) == {0: Origin(LATER, 1)}


def test_each_job_of_an_array_resumes_from_its_own_furthest_run(pool):
    array = pool.submit(array=2)
    for task in range(2):
        save_and_stop(pool, f"{array}.{task}", FILES)
    save_and_stop(pool, pool.core.admission.rerun("ada", f"{array}.1", RESUME).id + ".1", LATER)
    assert resumed_from(pool, array) == {0: Origin(FILES, 1), 1: Origin(LATER, 1)}


def test_a_run_that_started_over_does_not_stand_for_the_checkpoint_that_was_named(pool):
    job = pool.submit()
    save_and_stop(pool, job, FILES)
    save_and_stop(pool, rerun(pool, job), LATER)
    assert resumed_from(pool, job) == {0: Origin(FILES, 1)}


def test_nor_does_one_that_resumed_that_run_which_has_since_been_removed(pool):
    job = pool.submit()
    save_and_stop(pool, job, FILES)
    save_and_stop(pool, afresh := rerun(pool, job), LATER)
    save_and_stop(pool, pool.core.admission.rerun("ada", afresh, RESUME).id, Bundle("e" * 64, 1000))
    pool.core.control.remove("ada", afresh)
    assert resumed_from(pool, job) == {0: Origin(FILES, 1)}


def test_of_two_runs_from_one_checkpoint_the_one_that_got_further_is_resumed(pool):
    job = pool.submit()
    save_and_stop(pool, job, FILES)
    first, second = (pool.core.admission.rerun("ada", job, RESUME).id for _ in range(2))
    save_and_stop(pool, first, LATER, seconds=500.0)
    save_and_stop(pool, second, Bundle("e" * 64, 1000))
    assert resumed_from(pool, job) == {0: Origin(LATER, 1)}


def test_a_child_of_a_rerun_goes_on_when_the_first_run_is_resumed_instead(pool):
    job = pool.submit()
    save_and_stop(pool, job, FILES)
    child = pool.submit(after=(again := rerun(pool, job),))
    pool.core.control.cancel("ada", again)
    assert code_of(pool, child) == "dependency_failed"
    finish(pool, pool.core.admission.rerun("ada", job, RESUME).id)
    start(pool, child)
