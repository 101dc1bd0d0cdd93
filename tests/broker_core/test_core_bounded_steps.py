"""No request holds the leader up, whatever its size (rule 21). Steps are counted in lines, and not timed."""

import random
import sys
from contextlib import contextmanager, suppress
from functools import partial

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool, build, refused
from tidepool.broker.core.jobs import long_changes
from tidepool.model import limits
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import FEATURES, GIB, Excerpt, JobSpec
from tidepool.model.views import EditRequest, ReleaseRequest, RerunRequest, SubmitRequest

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


def held_one_by_one(pool, count, **spec):
    array = pool.submit(array=count, **spec)
    for task in range(count):
        pool.core.control.hold("ada", f"{array}.{task}")
    pool.flush()
    return array


CHANGES = {
    "cancel": lambda core, array: core.control.cancel("ada", array),
    "release": lambda core, array: core.control.release("ada", array, ReleaseRequest(memory=3 * GIB)),
    "edit": lambda core, array: core.editor.edit("ada", array, EditRequest(memory=3 * GIB)),
}


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_a_change_to_many_records_goes_in_slices_and_ends_under_any_leader(pool, change, fails_over):
    array = held_one_by_one(pool, 4_500)
    assert CHANGES[change](pool.core, array).jobs == 4_500
    writes = [sum(len(batch.writes) for batch in pool.flush())]
    if fails_over:
        pool.restart()
    while pool.core.long_changes.is_under_way(array):
        refused(Code.UNAVAILABLE, pool.core.control.hold, "ada", f"{array}.4499")
        writes.append(sum(len(batch.writes) for batch in pool.flush()))
    assert len(writes) > 2 and max(writes) < 2_100
    left = {
        (each.state, each.needs.memory) for each in map(pool.record, (f"{array}.{n}" for n in range(4_500)))
    }
    assert left == {
        {"cancel": ("cancelled", 2 * GIB), "release": ("queued", 3 * GIB)}.get(change, ("held", 3 * GIB))
    }
    pool.checking = True
    pool.flush()


def test_no_job_starts_or_goes_on_while_its_array_is_being_cancelled(pool, monkeypatch):
    array = held_one_by_one(pool, 50)
    pool.core.control.release("ada", array)
    pool.core.editor.edit("ada", f"{array}.49", EditRequest(priority=1))
    assert pool.open("north", 1) == [f"{array}.49"]
    other = pool.submit("bob")
    monkeypatch.setattr(long_changes, "SLICE_RECORDS", 5)
    pool.core.control.cancel("ada", array)
    assert pool.record(f"{array}.49").state == "cancelled"
    assert pool.open("north", 6) == [other]
    later = pool.submit()
    while pool.core.long_changes.is_under_way(array):
        pool.flush()
    assert (pool.dispatched(), pool.status(array).counts) == ([later], {"cancelled": 50})


@pytest.mark.parametrize(
    "aside", [{}, {"max_running": 1}, {"after": ("1",)}], ids=["queued", "capped", "waiting"]
)
def test_edits_keep_to_the_limit_on_sizes(pool, monkeypatch, aside):
    monkeypatch.setattr(limits, "MAX_KINDS_PER_USER", 5)
    pool.submit()
    array, edit = pool.submit(array=9, **aside), pool.core.editor.edit
    for task in range(4):
        edit("ada", f"{array}.{task}", EditRequest(memory=GIB + task))
    assert "different sizes" in refused(
        Code.OVERLOADED, edit, "ada", f"{array}.4", EditRequest(memory=GIB + 4)
    )
    edit("ada", f"{array}.4", EditRequest(memory=GIB))
    edit("ada", f"{array}.3", EditRequest(memory=GIB + 4))
    edit("ada", array, EditRequest(memory=3 * GIB))
    edit("ada", f"{array}.4", EditRequest(memory=GIB + 5))


def test_held_jobs_cannot_bring_more_sizes_into_the_queue(pool, monkeypatch):
    monkeypatch.setattr(limits, "MAX_KINDS_PER_USER", 5)
    array, control = held_one_by_one(pool, 9), pool.core.control
    for task in range(9):
        pool.core.editor.edit("ada", f"{array}.{task}", EditRequest(memory=GIB + task))
    assert "different sizes" in refused(Code.OVERLOADED, control.release, "ada", array)
    assert control.release("ada", array, ReleaseRequest(memory=2 * GIB)).jobs == 9


@pytest.mark.parametrize("edit", [{"priority": 1}, {"max_running": 500}, {"max_running": 0}], ids=str)
def test_new_turns_go_through_many_records_in_slices(pool, monkeypatch, edit):
    array = held_one_by_one(pool, 900, max_running=3 if "max_running" in edit else None)
    pool.core.control.release("ada", array)
    monkeypatch.setattr(long_changes, "SLICE_RECORDS", 10)
    with at_most(30_000):
        pool.core.editor.edit("ada", array, EditRequest(**edit))
    while pool.core._jobs._queue.resting:
        with at_most(30_000):
            pool.flush()
    pool.checking = True
    assert pool.open("north", 2) == [f"{array}.0", f"{array}.1"]


def test_a_failed_parent_holds_its_childs_records_in_slices(pool, monkeypatch):
    parent = pool.submit()
    array = held_one_by_one(pool, 45, after=(parent,))
    pool.core.control.release("ada", array)
    pool.flush()
    monkeypatch.setattr(long_changes, "SLICE_RECORDS", 10)

    def counts_after_each_commit(state):
        return [(pool.flush(), pool.status(array).counts.get(state))[1] for _ in range(5)]

    pool.core.control.cancel("ada", parent)
    assert counts_after_each_commit("held") == [10, 20, 30, 40, 45]
    pool.core.admission.rerun("ada", parent, RerunRequest())
    assert counts_after_each_commit("queued") == [10, 20, 30, 40, 45]


@pytest.mark.parametrize("seed", range(20))
def test_places_are_right_whatever_changes_while_they_move(pool, monkeypatch, seed):
    chance, core, parent = random.Random(seed), pool.core, pool.running()
    array = held_one_by_one(pool, 60, after=(parent,), max_running=chance.choice([None, 2, 30]))
    for task in chance.sample(range(60), 40):
        core.control.release("ada", f"{array}.{task}")
    monkeypatch.setattr(long_changes, "SLICE_RECORDS", 3)
    ends_at = chance.randrange(100)
    for step in range(100):
        task = f"{array}.{chance.randrange(60)}"
        turns = EditRequest(priority=chance.randrange(3), max_running=chance.choice([0, 1, 20]))
        with suppress(TidepoolError):
            chance.choice(
                [
                    partial(core.editor.edit, "ada", array, turns),
                    partial(core.editor.edit, "ada", task, EditRequest(priority=5)),
                    *(
                        partial(getattr(core.control, verb), "ada", task)
                        for verb in ("hold", "release", "cancel")
                    ),
                ]
            )()
        if step == ends_at:
            assert not pool.end(parent)
        pool.open("north", 1)
    while core._jobs._queue.resting:
        pool.flush()
    pool.checking = True
    pool.flush()
    assert core._jobs.portfolios["ada"].waiting == build(pool.ledger)._jobs.portfolios["ada"].waiting
