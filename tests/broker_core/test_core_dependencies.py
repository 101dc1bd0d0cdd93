"""Jobs that wait for others. The harness checks after each step that a new leader would know the same."""

import sys
from functools import partial

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, SIGNER, Pool, refused
from tidepool.broker.vault.questions import ListResults, ReadInputs
from tidepool.model.errors import Code
from tidepool.model.spec import FEATURES, Bundle, Excerpt
from tidepool.model.views import RerunRequest

HOST = "north-a1"


@pytest.fixture
def pool():
    pool = Pool()
    pool.report("north", HOST, offer=replace(OFFER, features=FEATURES))
    return pool


def start(pool, job):
    assert pool.open("north", 1) == [job]
    assert not pool.claim(job, HOST)


def finish(pool, job, code=0):
    start(pool, job)
    assert not pool.end(job, code=code, results=SIGNER.results(job, Bundle(job.ljust(64, "f"), 1000)))


def rerun(pool, job):
    again = pool.core.admission.rerun("ada", job, RerunRequest()).id
    pool.flush()
    return again


def code_of(pool, job):
    pool.flush()
    return pool.status(job).reason_code


def fail_over(pool):
    pool.flush()
    pool.restart()
    pool.connect("north")
    pool.report("north", HOST, offer=replace(OFFER, features=FEATURES))


def test_a_child_gets_only_its_parents_successes_across_reruns_and_leaders(pool):
    array = pool.submit(array=2)
    child = pool.submit(job_data=(array,))
    finish(pool, f"{array}.0")
    assert code_of(pool, child) == "waiting_for_jobs"
    finish(pool, f"{array}.1", code=1)
    fail_over(pool)
    assert code_of(pool, child) == "dependency_failed"
    refused(Code.CONFLICT, pool.core.control.release, "ada", child)
    finish(pool, second := f"{rerun(pool, array)}.1", code=1)
    third = f"{rerun(pool, second)}.1"
    fail_over(pool)
    finish(pool, third)
    used = pool.core.storage.quota_left("ada")
    start(pool, child)
    fail_over(pool)
    listing = ListResults(HOST, child, array, 0, 10).put_to(pool.core).results
    assert [(each.folder, each.job) for each in listing] == [(f"{array}.0",) * 2, (f"{array}.1", third)]
    assert pool.core.storage.quota_left("ada") == used
    refused(Code.FORBIDDEN, ReadInputs(HOST, child, of=second).put_to, pool.core)
    refused(Code.CONFLICT, ReadInputs("north-b1", child, of=third).put_to, pool.core)
    for needed in (array, f"{array}.0", second, third):
        refused(Code.CONFLICT, pool.core.control.remove, "ada", needed)
    assert not pool.end(child, code=1)
    pool.core.control.remove("ada", f"{array}.0")
    assert "removed" in refused(Code.CONFLICT, rerun, pool, child)


@pytest.mark.parametrize("array", [None, 2])
def test_the_owners_hold_outlasts_a_parents_rerun(pool, array):
    child = pool.submit(after=(parent := pool.submit(),), array=array)
    finish(pool, parent, code=1)
    pool.core.control.hold("ada", child)
    finish(pool, rerun(pool, parent))
    assert not pool.open("north", 1) and pool.status(child).state == "held"
    pool.core.control.release("ada", child)
    pool.flush()
    assert pool.dispatched() == [f"{child}.0" if array else child]


def test_removing_an_arrays_failed_job_lets_the_child_go_on_without_it(pool):
    child = pool.submit(job_data=(array := pool.submit(array=2),))
    finish(pool, f"{array}.0", code=1)
    finish(pool, f"{array}.1")
    pool.core.control.remove("ada", f"{array}.0")
    start(pool, child)
    [only] = ListResults(HOST, child, array, 0, 10).put_to(pool.core).results
    assert only.job == f"{array}.1"
    assert not pool.end(child, code=1)
    start(pool, rerun(pool, child))


@pytest.mark.parametrize("code", [0, 1])
def test_an_array_that_has_lost_a_job_cannot_be_read_as_a_whole(pool, code):
    array = pool.submit(array=2)
    finish(pool, gone := f"{array}.0", code)
    finish(pool, left := f"{array}.1")
    pool.core.control.remove("ada", gone)
    fail_over(pool)
    message = refused(Code.CONFLICT, pool.submit, job_data=(array,))
    assert gone in message and f"job:{left}" in message
    for path in ("", ".", "./", "{column}"):
        refused(Code.CONFLICT, pool.submit, excerpts=(Excerpt(path, job=array),))
    start(pool, pool.submit(job_data=(left,)))
    start(pool, pool.submit(excerpts=(Excerpt(f"{left}/out", job=array),)))
    start(pool, pool.submit(after=(array,)))


def test_a_rerun_stands_for_a_removed_job_until_it_is_removed_too(pool):
    array = pool.submit(array=2)
    finish(pool, f"{array}.0", code=1)
    finish(pool, f"{array}.1")
    finish(pool, again := f"{rerun(pool, array)}.0")
    pool.core.control.remove("ada", f"{array}.0")
    start(pool, child := pool.submit(job_data=(array,)))
    listing = ListResults(HOST, child, array, 0, 10).put_to(pool.core).results
    assert [each.job for each in listing] == [again, f"{array}.1"]
    assert not pool.end(child)
    pool.core.control.remove("ada", again)
    refused(Code.CONFLICT, pool.submit, job_data=(array,))


def test_a_reader_that_was_cancelled_while_it_waited_is_not_rerun_on_what_is_left(pool):
    child = pool.submit(job_data=(array := pool.submit(array=2),))
    finish(pool, f"{array}.0")
    refused(Code.CONFLICT, pool.core.control.remove, "ada", f"{array}.0")
    pool.core.control.cancel("ada", child)
    pool.core.control.remove("ada", f"{array}.0")
    assert f"{array}.0" in refused(Code.CONFLICT, rerun, pool, child)


def test_a_rerun_cannot_widen_its_inputs_to_an_array_that_has_lost_a_job(pool):
    array = pool.submit(array=2)
    finish(pool, f"{array}.0")
    finish(pool, f"{array}.1")
    pool.core.control.remove("ada", f"{array}.0")
    finish(pool, child := pool.submit(excerpts=(Excerpt(f"{array}.1/out", job=array),)), code=1)
    wider = RerunRequest(excerpts=(Excerpt("", job=array),))
    refused(Code.CONFLICT, pool.core.admission.rerun, "ada", child, wider)
    start(pool, rerun(pool, child))


def test_only_ones_own_earlier_jobs_can_be_parents(pool):
    theirs = pool.submit("bob")
    for parent in (theirs, str(int(theirs) + 1)):
        refused(Code.NOT_FOUND, pool.submit, after=(parent,))
        refused(Code.NOT_FOUND, pool.submit, job_data=(parent,))


def test_a_job_can_wait_for_many_single_jobs(pool):
    pool.checking = False
    parents = tuple(pool.submit() for _ in range(300))
    child = pool.submit(after=parents)
    for parent in parents:
        finish(pool, parent)
    start(pool, child)


@pytest.mark.parametrize("is_direct", [True, False])
def test_a_rerun_cannot_wait_for_itself(pool, is_direct):
    first = pool.submit()
    child = pool.submit(after=(first,))
    finish(pool, first, code=1)
    request = RerunRequest(excerpts=(Excerpt(path="part", job=first if is_direct else child),))
    refused(Code.CONFLICT, pool.core.admission.rerun, "ada", first, request)


def test_requests_on_an_array_cost_no_more_for_each_of_its_jobs_that_is_waited_for(pool):
    def count(frame, event, _):
        lines[0] += 1
        return count

    size, lines = 2000, [0]
    array = pool.submit(array=size)
    child = pool.submit(after=tuple(f"{array}.{task}" for task in range(size - 500, size)))
    for request in (pool.core.control.cancel, partial(pool.core.admission.rerun, request=RerunRequest())):
        lines[0], before = 0, sys.gettrace()
        sys.settrace(count)
        try:
            request("ada", array)
        finally:
            sys.settrace(before)
        assert lines[0] < 100 * size
        pool.flush()
    assert code_of(pool, child) == "waiting_for_jobs"
