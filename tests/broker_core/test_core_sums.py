"""No step reads all the results of a large array (rule 21), and a sum is never out of date."""

import pytest

from tests.broker_core.harness import refused
from tests.broker_core.test_core_lost_reads import ended_array, hosts_that_read_results, read_by  # noqa: F401
from tests.broker_core.test_core_lost_writes import start
from tidepool.broker.core.jobs import parents
from tidepool.model.errors import Code
from tidepool.model.views import RerunRequest


@pytest.fixture
def reads(monkeypatch):
    reads, make = [], parents.JobResults
    monkeypatch.setattr("tidepool.broker.core.jobs.sums.SLICE_JOBS", 3)
    monkeypatch.setattr(parents, "JobResults", lambda *each: reads.append(each) or make(*each))
    return reads


def reader_of(pool, array):
    reader = pool.submit(job_data=(array,))
    for _ in range(4):
        pool.flush()
    return reader


def test_a_reader_and_its_rerun_take_a_slice_of_the_array_in_each_step(reads):
    pool, array, _ = ended_array(*[0] * 9)
    pool.checking = False

    def go_on_until(is_done):
        for _ in range(6):
            if is_done():
                return
            assert len(reads) <= 3
            reads.clear()
            pool.flush()
        pytest.fail("it never ends")

    reader = pool.submit(job_data=(array,))
    go_on_until(lambda: pool.status(reader).reason_code != "waiting_for_jobs")
    assert len(reads) <= 3 and read_by(pool, reader, array) == [f"{array}.{task}" for task in range(9)]
    pool.core.control.cancel("ada", reader)
    pool.flush()
    pool.restart()
    reads.clear()
    go_on_until(lambda: pool.core.dependencies.is_ready_to_rerun("ada", reader))
    reads.clear()
    rerun = pool.core.admission.rerun("ada", reader, RerunRequest()).id
    pool.flush()
    assert not reads and len(read_by(pool, rerun, array)) == 9


def test_a_rerun_is_refused_if_a_result_was_removed_after_the_array_was_summed(reads):
    pool, array, _ = ended_array(*[0] * 7)
    pool.checking = False
    reader = reader_of(pool, array)
    pool.core.control.cancel("ada", reader)
    assert pool.core.dependencies.is_ready_to_rerun("ada", reader)
    pool.core.control.remove("ada", f"{array}.4")
    assert "have been removed" in refused(
        Code.CONFLICT, pool.core.admission.rerun, "ada", reader, RerunRequest()
    )


def test_an_array_that_changes_while_it_is_summed_is_summed_afresh(reads):
    pool, array, _ = ended_array(0, 0, 0, 1, 0, 0, 0, 0)
    pool.checking = False
    mended = pool.core.admission.rerun("ada", array, RerunRequest()).id + ".3"
    assert not pool.end(start(pool, mended))
    first, second = pool.submit(job_data=(array,)), pool.submit(job_data=(array,))
    pool.core.control.remove("ada", f"{array}.3")  # which failed
    for _ in range(4):
        pool.flush()
    expected = [mended if task == 3 else f"{array}.{task}" for task in range(8)]
    assert read_by(pool, first, array) == read_by(pool, second, array) == expected
