"""Packing dormant jobs into volumes changes the ledger's size, and nothing that anyone is told."""

import random

import pytest

from tests.broker_core.harness import Pool, build, commit
from tidepool.model.errors import TidepoolError
from tidepool.model.job import JobState
from tidepool.model.spec import Bundle
from tidepool.model.views import RerunRequest

BUNDLE = Bundle("a" * 64, 100)
NEVER = 10**9


def rows(pool, table):
    return [key for key in pool.ledger if key.startswith(f"{table}/")]


def all_told(core):
    told = {"users": core.reports.users()}
    for user in ("ada", "bob"):
        for view in core.reports.jobs(user, limit=1000).jobs:
            for task in core.reports.tasks(user, view.id).jobs:
                told[task.id] = (task, core.reports.history(user, task.id), core.reports.spec(user, task.id))
            told[view.id, "summary"] = view
    told["removed"] = [
        job for n in range(1, 99) for job in (str(n), f"{n}.1") if core.storage.was_removed(job)
    ]
    return told


def finish_next(pool, code=0):
    for job in pool.open("north", 1):
        assert not pool.claim(job, "north-a1")
        assert not pool.end(job, code=code)


def take_step(pool, chance):
    user, number, core = chance.choice(["ada", "bob"]), chance.randint(1, 30), pool.core
    job = chance.choice([str(number), str(number), f"{number}.{chance.randrange(7)}"])

    def submit():
        inputs = chance.choice([None, BUNDLE])
        if inputs:
            core.storage.finish_inputs(user, BUNDLE.digest, core.storage.open_inputs(user, BUNDLE))
        array = chance.choice([None, None, None, 7])
        return pool.submit(user, f"key{chance.randrange(25)}", array=array, inputs=inputs)

    steps = {
        submit: 4,
        lambda: finish_next(pool, chance.choice([0, 0, 1])): 5,
        lambda: pool.wait(1): 4,
        lambda: getattr(core.control, chance.choice(["hold", "release", "cancel"]))(user, job): 2,
        lambda: core.control.remove(user, job): 3,
        lambda: core.admission.rerun(user, job, RerunRequest()): 1,
    }
    try:
        return chance.choices(list(steps), list(steps.values()))[0]()
    except TidepoolError as error:
        return error.message
    finally:
        pool.flush()


@pytest.mark.parametrize("seed", range(4))
def test_a_pool_that_packs_answers_just_as_one_that_does_not(seed):
    packing, plain = Pool(volume_jobs=3), Pool(volume_jobs=NEVER)
    packing_chance, plain_chance, volumes = random.Random(seed), random.Random(seed), set()
    for step in range(1, 251):
        assert take_step(packing, packing_chance) == take_step(plain, plain_chance)
        assert all_told(packing.core) == all_told(plain.core)
        volumes.update(rows(packing, "volume"))
        for pool in (packing, plain) if step % 80 == 0 else ():
            pool.restart()
            pool.connect("north", "south")
            pool.report("north", "north-a1")
    assert len(volumes) >= 5
    assert not rows(plain, "volume")


def test_queued_and_finished_jobs_take_few_records_and_none_once_removed():
    pool = Pool()
    pool.checking = False
    array = pool.submit(array=140)
    for _ in range(140):
        finish_next(pool)
    singles = [pool.submit(key=f"key{number}") for number in range(128)]
    pool.checking = True
    pool.wait(1)
    assert [len(rows(pool, table)) for table in ("volume", "submission", "job", "history")] == [5, 1, 0, 0]
    assert pool.status(array).counts == {JobState.SUCCEEDED: 140}
    assert pool.submit(key="key77") == singles[77]

    pool.core.control.remove("ada", array)
    pool.flush()
    pool.restart()
    pool.wait(1)
    assert len(rows(pool, "volume")) == 2


@pytest.mark.parametrize("cancelled", [None, 0, 1, 3])
def test_a_new_leader_starts_packed_jobs_in_order(cancelled):
    pool = Pool(volume_jobs=3)
    jobs = [pool.submit(key=f"key{number}") for number in range(10)]
    pool.wait(1)
    assert len(rows(pool, "volume")) == 3
    pool.restart()
    pool.connect("north", "south")
    pool.report("north", "north-a1")
    if cancelled is not None:
        pool.core.control.cancel("ada", jobs.pop(cancelled))
    for job in jobs:
        assert pool.status(job).state is JobState.QUEUED
        finish_next(pool)
        assert pool.status(job).state is JobState.SUCCEEDED


def test_a_leader_that_dies_between_any_two_writes_loses_no_job_however_large():
    pool = Pool()
    pool.checking = False
    jobs = [pool.submit(env={"TEXT": random.Random(n).randbytes(50_000).hex()}) for n in range(66)]
    pool.core.tick()
    pool.core.control.hold("ada", jobs[1])
    for batch in pool.core.drain():
        commit(pool.ledger, batch.writes)
        assert [view.id for view in build(pool.ledger).reports.jobs("ada").jobs] == jobs[::-1]
    assert build(pool.ledger).reports.status("ada", jobs[1]).state is JobState.HELD


@pytest.mark.parametrize("kind", ["inputs", "software"])
def test_a_new_leader_keeps_the_uploads_of_packed_jobs_until_the_last_is_removed(kind):
    pool = Pool(volume_jobs=2)
    pool.checking = False
    storage = pool.core.storage
    storage.finish_inputs("ada", BUNDLE.digest, number := storage.open_inputs("ada", BUNDLE))
    jobs = [pool.submit(**{kind: BUNDLE}) for _ in range(2)]
    pool.wait(1)
    assert rows(pool, "volume")
    pool.restart()
    pool.wait(2 * pool.settings.inputs_pin_seconds)
    for job in jobs:
        assert not pool.core.storage.inputs_dropped("ada", BUNDLE.digest, number)
        pool.core.control.cancel("ada", job)
        pool.core.control.remove("ada", job)
    assert pool.core.storage.inputs_dropped("ada", BUNDLE.digest, number)
