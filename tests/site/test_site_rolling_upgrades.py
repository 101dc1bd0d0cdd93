"""An upgrade breaks the programs that are running at that moment, and goes from lab to lab."""

import pytest

from drills.chaos.layout import grid
from drills.chaos.worker import Worker
from tests.chaos.scripted import Pool
from tidepool.model.job import Cause, Outcome


@pytest.fixture
def crash(monkeypatch):
    """Ends the program that was started last."""
    workers, execute = [], Worker._execute

    async def noted(self):
        workers.append(self)
        await execute(self)

    def crash():
        workers[-1]._agent.machine.has_been_broken = True
        workers[-1]._exit(Outcome(Cause.EXITED, 1))

    monkeypatch.setattr(Worker, "_execute", noted)
    return crash


def crash_and_await_a_save(pool, job, crash):
    epoch = pool.status(job).epoch
    crash()
    pool.until(lambda: pool.status(job).is_over or pool.oracle.records[job].checkpoint.epoch > epoch)


@pytest.mark.parametrize("labs", [3, 8])
def test_a_job_is_not_chased_from_lab_to_lab_until_it_fails(crash, labs):
    pool, upgraded = Pool(grid("north", labs, 2)), set()
    job = pool.saved_job()
    while (lab := pool.runner(job).desktop.lab) not in upgraded:
        upgraded.add(lab)
        crash_and_await_a_save(pool, job, crash)
    assert (pool.status(job).state, len(upgraded)) == ("running", 2)
    pool.finish(job)


def test_a_job_that_fails_a_while_after_every_start_fails_at_the_third(crash):
    pool = Pool(grid("north", 8, 2))
    job = pool.saved_job()
    for _ in range(3):
        crash_and_await_a_save(pool, job, crash)
    assert (pool.status(job).state, len(pool.starts(job))) == ("failed", 3)
