"""After a restore or a merge, a reader gets the results that it had, or is stopped."""

from functools import partialmethod

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool, refused
from tests.broker_core.test_core_lost_writes import give_up, restore_to_before_a_childs_start, start
from tests.broker_core.test_core_trust import give_back
from tests.server.test_merged_ledgers import merge
from tidepool.model.errors import Code
from tidepool.model.parents import summed
from tidepool.model.spec import JobSpec
from tidepool.model.views import RerunRequest


@pytest.fixture(autouse=True)
def hosts_that_read_results(monkeypatch):
    offer = replace(OFFER, features=JobSpec(("work",), job_data=("1",)).features)
    monkeypatch.setattr(Pool, "report", partialmethod(Pool.report, offer=offer))


def ended_array(*codes):
    pool = Pool()
    array = pool.submit(array=len(codes))
    for task, code in enumerate(codes):
        assert not pool.end(start(pool, f"{array}.{task}"), code=code)
    return pool, array, pool.ledger.copy()


def reader_without_task_1(pool, array):
    reader = pool.submit(job_data=(array,))
    pool.core.control.remove("ada", f"{array}.1")
    pool.flush()
    return reader


def read_by(pool, reader, array):
    """As its host checks it."""
    family = pool.core.dependencies._jobs.numbered(int(reader))
    listing = pool.core.dependencies.results(family, array, 0, 10)
    assert summed(listing) == family.submission.gathered[array]
    return [each.job for each in listing]


def test_a_merged_reader_is_held_if_part_of_its_array_has_been_removed():
    pool, array, old = ended_array(0, 0, 0)
    reader = pool.submit(job_data=(array,))
    lost = give_up(pool, old)
    pool.core.control.remove("ada", f"{array}.1")
    pool.flush()
    merge(pool, lost)
    assert pool.status(reader).state == "held" and "has been removed" in pool.status(reader).reason
    pool.core.control.release("ada", reader)
    pool.flush()
    assert read_by(pool, reader, array) == ["1.0", "1.2"]


def test_a_merged_reader_goes_on_without_the_job_that_was_removed_for_it():
    pool, array, old = ended_array(0, 1, 0)
    reader = reader_without_task_1(pool, array)
    merge(pool, give_up(pool, old))
    assert pool.status(reader).state == "queued" and read_by(pool, reader, array) == ["1.0", "1.2"]


@pytest.mark.parametrize("code", [0, 1])
def test_a_merged_rerun_does_not_stand_for_a_job_that_a_reader_has_gone_on_without(code):
    pool, array, old = ended_array(0, 1, 0)
    rerun = pool.core.admission.rerun("ada", array, RerunRequest()).id
    assert not pool.end(start(pool, f"{rerun}.1"), code=code)
    lost = give_up(pool, old)
    reader = reader_without_task_1(pool, array)
    merge(pool, lost)
    assert read_by(pool, reader, array) == ["1.0", "1.2"]


@pytest.mark.parametrize("parent_ends_first", [False, True])
def test_a_checkpoint_is_not_resumed_with_data_that_was_made_again(parent_ends_first):
    pool = Pool()
    reader, save = restore_to_before_a_childs_start(pool, job_data=(parent := pool.running(),))
    give_back(pool, reader, save)
    if parent_ends_first:
        assert not pool.claim(parent, "north-a1") and not pool.end(parent)
    pool.core.control.cancel("ada", reader)
    why = refused(Code.CONFLICT, pool.core.admission.rerun, "ada", reader, RerunRequest(resume=True))
    assert "without --resume" in why
