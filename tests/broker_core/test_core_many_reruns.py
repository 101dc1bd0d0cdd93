"""No step works through parents times reruns or children, or through a packed array (rule 21)."""

import pytest

from tests.broker_core.harness import Pool, refused
from tidepool.broker.core.jobs.archive import Archive
from tidepool.broker.core.jobs.family import Family, Volume
from tidepool.broker.core.jobs.parents import Parent
from tidepool.model.errors import Code
from tidepool.model.views import EditRequest, RerunRequest

JOBS = 100


def test_many_parents_of_one_array_do_not_each_look_at_all_its_reruns(monkeypatch):
    pool, looks, has = Pool(), [], Family.has
    pool.checking = False
    pool.core.control.cancel("ada", array := pool.submit(array=JOBS))
    names = tuple(f"{array}.{task}" for task in range(JOBS))
    reruns = [pool.core.admission.rerun("ada", name, RerunRequest()).id for name in names[1:]]
    monkeypatch.setattr(Family, "has", lambda *arguments: looks.append(1) or has(*arguments))
    child = pool.submit(after=names)
    assert len(looks) < 10 * JOBS and pool.status(child).state == "held"
    reruns.insert(0, pool.core.admission.rerun("ada", names[0], RerunRequest()).id)
    pool.flush()
    assert pool.status(child).state == "queued"
    pool.core.control.cancel("ada", reruns[5])
    pool.core.control.remove("ada", reruns[5].partition(".")[0])
    reruns[5] = pool.core.admission.rerun("ada", names[5], RerunRequest()).id
    for name, rerun in zip(names, reruns, strict=True):
        assert Parent(pool.core._jobs, name).numbers == [int(array), int(rerun.partition(".")[0])]


def test_a_step_reviews_fewer_children_if_each_has_many_parents(monkeypatch):
    monkeypatch.setattr("tidepool.broker.core.jobs.dependencies.REVIEWS_AT_ONCE", 6)
    pool = Pool()
    pool.checking = False
    array = pool.submit(array=200)
    children = [pool.submit(after=tuple(f"{array}.{task}" for task in range(200))) for _ in range(6)]
    pool.core.control.cancel("ada", f"{array}.0")
    pool.core.dependencies.review()
    assert [pool.status(each).state for each in children].count("held") == 2
    pool.flush()
    pool.flush()
    assert {pool.status(each).state for each in children} == {"held"}


@pytest.mark.parametrize("resume", [False, True])
def test_a_rerun_opens_only_the_volumes_whose_jobs_differ(monkeypatch, resume):
    pool, opened, record = Pool(), [], Archive.record
    pool.checking = False
    array = pool.submit(array=5_000, time_limit=100)
    for task in range(5_000):
        pool.core.control.hold("ada", f"{array}.{task}")
    pool.core.editor.edit("ada", f"{array}.77", EditRequest(time_limit=900))
    pool.core.control.cancel("ada", array)
    for _ in range(10):
        pool.wait(1)
    pool.restart()
    assert all(isinstance(each, Volume) for each in pool.core._jobs.numbered(int(array)).records.values())
    monkeypatch.setattr(Archive, "record", lambda *arguments: opened.append(1) or record(*arguments))
    pool.core.exports.ask("ada", array, to_resume=resume)
    rerun = pool.core.admission.rerun("ada", array, RerunRequest(resume=resume))
    assert len(opened) < 1_000 and pool.record(f"{rerun.id}.0").time_limit == 900


def test_to_wait_for_packed_jobs_opens_no_volume(monkeypatch):
    pool = Pool()
    pool.checking = False
    singles, array = [pool.submit() for _ in range(64)], pool.submit(array=64)
    for task in range(64):
        pool.core.control.cancel("ada", f"{array}.{task}")
    pool.wait(1)
    refused(Code.NOT_FOUND, pool.submit, "bob", after=(singles[0],))
    refused(Code.NOT_FOUND, pool.submit, "bob", after=(f"{array}.0",))
    with monkeypatch.context() as patch:
        patch.setattr(pool.core._jobs.archive, "_open", lambda _: pytest.fail("a volume was opened"))
        child, held = pool.submit(after=tuple(singles)), pool.submit(after=(f"{array}.0",))
    assert [pool.status(each).state for each in (child, held)] == ["queued", "held"]
    pool.core.control.cancel("ada", singles[5])
    pool.flush()
    assert pool.status(child).state == "held"
    pool.core.admission.rerun("ada", singles[5], RerunRequest())
    pool.flush()
    assert pool.status(child).state == "queued"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="11503: only alike jobs are summed up")
def test_nor_does_a_rerun_read_each_packed_job_if_their_limits_differ(monkeypatch):
    pool, opened, record = Pool(), [], Archive.record
    pool.checking = False
    array = pool.submit(array=640, time_limit=100)
    for task in range(640):
        pool.core.editor.edit("ada", f"{array}.{task}", EditRequest(time_limit=200 + task % 2))
    pool.core.control.cancel("ada", array)
    pool.wait(1)
    monkeypatch.setattr(Archive, "record", lambda *arguments: opened.append(1) or record(*arguments))
    pool.core.admission.rerun("ada", array, RerunRequest())
    assert len(opened) < 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="11735: each parent lists all of its runs")
def test_one_step_does_not_list_each_whole_rerun_for_each_parent(monkeypatch):
    pool, looks, shares = Pool(), [], Parent.shares_tasks_with
    pool.checking = False
    array = last = pool.submit(array=1_000)
    for _ in range(20):
        pool.core.control.cancel("ada", last)
        last = pool.core.admission.rerun("ada", array, RerunRequest()).id
    monkeypatch.setattr(Parent, "shares_tasks_with", lambda *each: looks.append(1) or shares(*each))
    pool.submit(after=tuple(f"{array}.{task}" for task in range(1_000)))
    assert len(looks) < 10_000
