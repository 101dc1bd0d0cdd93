"""`priority`, `max_running`, `edit`, and growth up to `max_memory` and `max_disk`."""

import random

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool, build, commit, refused
from tidepool.model import site_messages as site
from tidepool.model.errors import Code
from tidepool.model.job import Cause, Ending, JobState, Outcome, ResourceUse
from tidepool.model.levels import OWN_LEVEL, Level
from tidepool.model.reasons import Reason
from tidepool.model.spec import FEATURES, GIB, Resources
from tidepool.model.views import EditRequest, Member, ReleaseRequest, RerunRequest, Role

NORTH = [f"north-{lab}{number}" for lab in "abc" for number in "12"]


def roomy(**settings):
    pool = Pool(**settings)
    offer = replace(OFFER, slots=50, total=replace(OFFER.total, memory=100 * GIB, disk=900 * GIB, cores=50))
    pool.report("north", *NORTH, offer=replace(offer, features=FEATURES))
    return pool


def edit(pool, job, user="ada", **changes):
    count = pool.core.editor.edit(user, job, EditRequest(**changes)).jobs
    pool.flush()
    return count


def test_priority_orders_only_ones_own_jobs():
    pool = roomy()
    sweep, late = pool.submit(array=3), pool.submit(priority=-1, cores=2)
    bobs = pool.submit("bob", array=3)
    urgent = pool.submit(priority=10, memory=GIB)
    assert "your jobs of priority 10 go first" in pool.status(sweep).reason
    assert "go first" not in pool.status(urgent).reason + pool.status(bobs).reason
    edit(pool, f"{sweep}.2", priority=5)
    assert pool.open("north", 8) == [urgent, "3.0", "1.2", "3.1", "1.0", "3.2", "1.1", late]


def test_packed_jobs_keep_their_priorities():
    pool = roomy(volume_jobs=2)
    jobs = [pool.submit(priority=priority) for priority in (0, 1, 0, 1, 0, 1)]
    pool.wait(1)
    assert len(pool.core._jobs.families) == 2
    edit(pool, jobs[2], priority=2)
    assert pool.open("north", 6) == [jobs[index] for index in (2, 1, 3, 5, 0, 4)]


def test_max_running_holds_back_only_its_array_and_says_so():
    pool = roomy()
    array, other = pool.submit(array=100_000, max_running=2), pool.submit()
    assert pool.open("north", 10) == ["1.0", "1.1", other]
    for job in (array, "1.7"):
        assert pool.status(job).reason_code == Reason.MAX_RUNNING
    pool.claim("1.0", "north-a1")
    pool.mail.clear()
    pool.end("1.0")
    assert pool.dispatched() == ["1.2"]
    edit(pool, array, max_running=4)
    assert pool.dispatched() == ["1.3", "1.4"]
    edit(pool, array, max_running=1)
    pool.core.control.cancel("ada", "1.1")
    assert pool.open("north", 10) == []
    edit(pool, array, max_running=0)
    assert len(pool.dispatched()) == 10
    assert sum(key.startswith("job/") for key in pool.ledger) == 16


def test_controllers_never_see_the_brokers_own_keys():
    pool = roomy()
    pool.submit(array=2, max_running=1, priority=3)
    pool.say("north", site.Load(5, 0, 0, {}))
    [spec] = [news.spec for _, news in pool.take_mail(site.JobNews)]
    assert (spec.priority, spec.max_running) == (0, None)


@pytest.mark.parametrize("seed", range(4))
def test_an_array_fills_its_limit_and_never_passes_it(seed):
    """The harness also compares the queue with a new leader's after every step."""
    pool, chance, most = roomy(), random.Random(seed), 3
    array = pool.submit(array=25, max_running=most)

    def under_way():
        return [job for n in range(25) if pool.record(job := f"1.{n}").state in states]

    states = (JobState.RUNNING, JobState.RESTORING)
    for _ in range(60):
        before = len(under_way())
        for job in pool.open("north", 20) + [x for x in under_way() if not pool.record(x).runner]:
            if not pool.record(job).runner:
                pool.claim(job, "north-a1")
                chance.random() < 0.7 and pool.save(job)
        now, waiting = len(under_way()), pool.status(array).counts.get(JobState.QUEUED, 0)
        assert now <= max(most, before) and (now >= most or not waiting)
        pool.open("north", 0)
        task, step = f"1.{chance.randrange(25)}", chance.randrange(6)
        if pool.status(array).is_over:
            break
        if step == 0:
            edit(pool, array, max_running=(most := chance.randint(1, 6)), priority=chance.randint(-1, 1))
        elif step == 1:
            pool.core.control.hold("ada", chance.choice([task, array]))
        elif step == 2:
            pool.core.control.release("ada", array)
        elif step == 3 and not pool.status(task).is_over:
            edit(pool, task, priority=chance.randint(-2, 2), memory=chance.randint(1, 3) * GIB)
        elif under_way():
            pool.end(chance.choice(under_way()))
        pool.flush()


def test_an_edit_goes_up_and_down_and_reaches_every_kind_of_job():
    pool = roomy()
    array = pool.submit(array=4, key="k", time_limit=100)
    for job in pool.open("north", 2):
        pool.claim(job, "north-a1")
    pool.end("1.0")
    pool.core.control.hold("ada", array)
    pool.core.control.release("ada", array, ReleaseRequest(memory=5 * GIB))
    assert edit(pool, array, memory=GIB, disk=9 * GIB, time_limit=0) == 3
    shown = [pool.status(job) for job in ("1.1", "1.3", array)]
    assert {(x.needs.memory, x.needs.disk, x.time_limit) for x in shown} == {(GIB, 9 * GIB, None)}
    assert pool.status("1.0").needs.memory == 2 * GIB
    assert pool.submit(array=4, key="k", time_limit=100) == array


def test_a_rerun_keeps_the_edits():
    pool = roomy()
    array = pool.submit(array=3, max_running=3)
    edit(pool, array, memory=GIB, priority=4, max_running=1)
    pool.core.control.cancel("ada", array)
    view = pool.status(pool.core.admission.rerun("ada", array, RerunRequest()).id)
    assert (view.needs.memory, view.priority, view.max_running) == (GIB, 4, 1)


def test_another_leader_finishes_an_edit():
    pool = roomy()
    pool.checking = False
    array = pool.submit(array=1500)
    for task in range(1200):
        pool.core.control.hold("ada", f"1.{task}")
    pool.flush()
    pool.core.editor.edit("ada", array, EditRequest(memory=GIB))
    first, *others = pool.core.drain()
    assert others
    commit(pool.ledger, first.writes)
    core = build(pool.ledger)
    core.drain()
    assert {core.storage.record(f"1.{task}").needs.memory for task in range(1500)} == {GIB}


def test_an_edit_that_would_harm_a_job_changes_nothing():
    pool = roomy()
    job, array = pool.running(), pool.submit(array=2)
    pool.save(job, use=ResourceUse(GIB, 3 * GIB))
    pool.wait(60)
    before = dict(pool.ledger)
    for code, words, subject, changes in (
        (Code.INVALID, "Name what", job, {}),
        (Code.INVALID, "whole array", job, {"max_running": 2}),
        (Code.INVALID, "Edit 2", "2.1", {"max_running": 2}),
        (Code.INVALID, "max_running must", array, {"max_running": -1}),
        (Code.INVALID, "priority must", job, {"priority": 1 << 70}),
        (Code.INVALID, "memory, in bytes", job, {"memory": 0}),
        (Code.INVALID, "time_limit must", job, {"time_limit": -1}),
        (Code.INVALID, "no suitable host", array, {"memory": 900 * GIB}),
        (Code.CONFLICT, "already used 1 GB of memory", job, {"memory": GIB // 2}),
        (Code.CONFLICT, "already used 3 GB of disk", job, {"disk": GIB}),
        (Code.CONFLICT, "already run for 1m", job, {"time_limit": 30}),
    ):
        assert words in refused(code, edit, pool, subject, **changes)
    refused(Code.NOT_FOUND, edit, pool, job, "bob", priority=1)
    assert pool.ledger == before
    pool.end(job, Cause.EXITED)
    assert "is over" in refused(Code.CONFLICT, edit, pool, job, priority=1)


def test_a_host_that_would_ignore_a_new_size_is_named():
    pool = Pool()
    job = pool.running()
    for change in ({"memory": 3 * GIB}, {"time_limit": 500}):
        assert "north-a1, whose release" in refused(Code.CONFLICT, edit, pool, job, **change)
    assert edit(pool, job, priority=1) == 1


@pytest.mark.parametrize(
    ("limit", "shared", "state"),
    [
        (None, 0, "failed"),
        (41, 0, "restoring"),
        (0, 0, "restoring"),
        (30, 0, "failed"),
        (30, 20, "restoring"),
    ],
)
def test_only_the_ledgers_time_limit_fails_a_job(limit, shared, state):
    pool = roomy()
    pool.save(job := pool.running(time_limit=40))
    edit(pool, job, time_limit=limit, priority=1)
    ending = Ending(Outcome(Cause.TIME_LIMIT), use=ResourceUse(shared_seconds=shared))
    assert not pool.change(job, site.End(1, ending, 40.0))
    record = pool.record(job)
    assert (record.state, record.failures) == (state, 0)
    assert ("reached its time limit" if state == "failed" else "had been raised") in record.reason


@pytest.mark.parametrize("edit_comes_first", [True, False])
def test_no_edit_is_acknowledged_and_lost_to_a_saved_end(edit_comes_first):
    pool = roomy()
    job = pool.running(time_limit=40)
    if edit_comes_first:
        edit(pool, job, time_limit=3600)
    assert not pool.save(job, end=Outcome(Cause.TIME_LIMIT), ran_seconds=40.0)
    if edit_comes_first:
        assert (pool.record(job).state, pool.record(job).saved) == ("queued", None)
    else:
        assert "has ended" in refused(Code.CONFLICT, edit, pool, job, time_limit=3600)


def outgrown(pool, job, used, cause=Cause.MEMORY_LIMIT):
    pool.change(job, site.End(pool.record(job).epoch, Ending(Outcome(cause, used=used)), 7.0))
    return pool.record(job)


@pytest.mark.parametrize(
    ("most", "used", "memory", "words"),
    [
        (20, 4, 6, ""),
        (5, 4, 5, ""),
        (20, 0, 3, ""),
        (500, 90, 100, ""),
        (None, 1, 2, ""),
        (None, 3, 2, "release 1 --memory"),
        (5, 6, 2, "past its max_memory of 5 GB"),
        (500, 101, 2, "No host"),
    ],
)
def test_a_job_that_outgrew_its_host_goes_on_with_more_or_is_held(most, used, memory, words):
    pool = roomy()
    pool.save(job := pool.running(max_memory=most and most * GIB))
    record = outgrown(pool, job, used * GIB)
    assert (record.state, round(record.needs.memory / GIB)) == ("held" if words else "restoring", memory)
    assert words in record.reason and record.failures == 0


def test_a_job_grows_only_as_far_as_its_spec_and_its_campuses_allow():
    pool = roomy()
    pool.report(
        "south", "south-a1", offer=replace(OFFER, total=Resources(900 * GIB, 900 * GIB, 4), features=FEATURES)
    )
    job = pool.running(max_memory=500 * GIB, campuses=("north",))
    assert pool.change(job, site.Grow(9, Resources(3 * GIB)))
    assert not pool.change(job, site.Grow(1, Resources(3 * GIB, 99 * GIB, 9)))
    assert pool.record(job).needs == Resources(3 * GIB)
    assert outgrown(pool, job, 200 * GIB).state is JobState.HELD


def test_a_job_is_shown_no_larger_a_machine_than_some_host_is():
    pool = roomy()
    job = pool.submit(key="once", max_memory=500 * GIB)
    assert pool.status(job).max_memory == 100 * GIB
    assert pool.submit(key="once", max_memory=500 * GIB) == job
    assert pool.status(pool.submit(key="less", max_memory=50 * GIB)).max_memory == 50 * GIB
    refused(Code.CONFLICT, pool.submit, key="less", max_memory=60 * GIB)


def test_growth_is_refused_where_it_cannot_happen():
    assert "release that knows `max_disk`" in refused(Code.INVALID, Pool().submit, max_disk=9 * GIB)
    assert "less than memory" in refused(Code.INVALID, roomy().submit, max_memory=GIB)
    assert "A VM keeps" in refused(Code.INVALID, roomy().submit, runtime="vm", max_memory=9 * GIB)


def test_nothing_new_enters_the_ledger_while_an_old_broker_may_lead():
    pool = roomy()
    job = pool.submit()
    for name in ("one", "two"):
        pool.core.members.add(Member(name, Role.BROKER, "north"))
    for heard in ({"one": OWN_LEVEL, "two": Level.V0_5}, {"one": OWN_LEVEL}):
        pool.core.old_brokers.hear(heard)
        assert "`priority` needs" in refused(Code.CONFLICT, pool.submit, priority=1)
        assert "upgrade two" in refused(Code.CONFLICT, edit, pool, job, priority=1)
        pool.submit(array=2)
        pool.restart()
    pool.core.old_brokers.hear({"one": OWN_LEVEL, "two": Level.V0_6})
    pool.flush()
    pool.restart()
    pool.core.old_brokers.hear({"one": OWN_LEVEL})
    assert edit(pool, job, priority=1) == 1
    assert not pool.core.old_brokers.all_know(Level.AFTER_0_6)


def test_a_broker_that_is_off_counts_as_old_until_the_ledger_knows_better():
    pool = roomy()
    for name in ("one", "two"):
        pool.core.members.add(Member(name, Role.BROKER, "north", address=f"{name}:7700"))
    pool.flush()
    del pool.ledger["level/pool"]
    pool.restart()
    pool.core.old_brokers.hear({"one": OWN_LEVEL})
    refused(Code.CONFLICT, pool.core.old_brokers.require_none, "A dataset")
    pool.core.members.revoke("two")
    pool.core.old_brokers.hear({"one": OWN_LEVEL})
    assert pool.core.old_brokers.all_know(OWN_LEVEL)


def test_no_broker_joins_that_is_older_than_the_others():
    old_brokers = (pool := roomy()).core.old_brokers
    old_brokers.require_may_join(OWN_LEVEL)
    assert "Upgrade it" in refused(Code.CONFLICT, old_brokers.require_may_join, None)
    pool.core.members.add(Member("old", Role.BROKER, "north"))
    old_brokers.hear({"old": Level.V0_6})
    old_brokers.require_may_join(None)
