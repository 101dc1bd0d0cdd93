"""A host is not broken for lacking what nearly every host lacks."""

import pytest

from drills.chaos.layout import grid
from drills.chaos.program import Program
from drills.chaos.worker import Worker
from tests.chaos.scripted import Pool
from tests.site.test_site_health import endings as endings
from tests.site.test_site_hosts import SHORT, benched
from tidepool.model.job import FINAL_STATES, Cause, Outcome


@pytest.mark.parametrize("code", [1, 127])
@pytest.mark.parametrize(
    "shape", [(3, 2), (6, 1), (4, 1)], ids=["part of a lab", "a whole lab", "one of four"]
)
def test_an_array_that_works_on_one_host_does_not_keep_the_others_benched(endings, code, shape):
    pool = Pool(grid("north", *shape))
    endings.update({name: Outcome(Cause.EXITED, code) for name in pool.machines if name != "north-a1"})
    pool.submit(SHORT, array=200)
    samples = []
    for _ in range(120):
        pool.run(1)
        samples.append(len(benched(pool)))
    assert sum(samples[30:]) == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 2302: half of the labs look like broken ones"
)
def test_an_array_that_works_in_half_of_the_labs_benches_no_host(endings):
    pool = Pool(grid("north", 4, 1))
    endings.update(dict.fromkeys(("north-a1", "north-b1"), Outcome(Cause.EXITED, 127)))
    pool.submit(SHORT, array=200)
    pool.run(30)
    assert not pool.run_until(lambda: benched(pool), 90)


@pytest.mark.parametrize("shape", [(4, 1), (6, 1), (8, 3)])
def test_nor_one_that_has_lately_run_other_work(endings, shape):
    pool = Pool(grid("north", *shape))
    pool.submit(Program(steps=10), array=len(pool.machines))
    pool.run(30)
    endings.update(dict.fromkeys(list(pool.machines)[: len(pool.machines) // 2], Outcome(Cause.EXITED, 127)))
    array = pool.submit(SHORT, array=60)
    jobs = pool.oracle.records
    pool.until(
        lambda: (
            benched(pool) or sum(e.state in FINAL_STATES for e in jobs.values()) == 60 + len(pool.machines)
        ),
        900,
    )
    assert not benched(pool) and {jobs[f"{array}.{n}"].state for n in range(60)} == {"succeeded"}


@pytest.mark.parametrize("shape", [(4, 2), (6, 1), (4, 1)])
@pytest.mark.parametrize("program", [SHORT, Program(steps=300)], ids=["short", "long"])
def test_an_array_whose_program_one_host_has_waits_for_it(endings, shape, program):
    pool = Pool(grid("north", *shape))
    lacking = {name: Outcome(Cause.EXITED, 127) for name in pool.machines if name != "north-a1"}
    endings.update(lacking)
    pool.submit(program, array=20)
    jobs = pool.oracle.records
    pool.until(lambda: sum(each.state in FINAL_STATES for each in jobs.values()) == 20, 9000)
    assert {each.state for each in jobs.values()} == {"succeeded"}


def test_jobs_that_wait_for_the_host_with_their_program_keep_no_other_from_the_queue(endings):
    pool = Pool(grid("north", 4, 1))
    endings.update({name: Outcome(Cause.EXITED, 127) for name in pool.machines if name != "north-a1"})
    pool.submit(array=20)
    pool.run(900)
    assert not any(each.state in FINAL_STATES for each in pool.oracle.records.values())
    endings.clear()
    pool.until_state(pool.submit(), "running", 10)


def test_one_job_with_a_wrong_command_does_not_wait_for_the_hosts_of_its_siblings(monkeypatch):
    async def execute(worker, usual=Worker._execute):
        if worker.run.job.endswith(".2"):
            worker._agent.process.after(0.5, worker._exit, Outcome(Cause.EXITED, 127))
        else:
            await usual(worker)

    monkeypatch.setattr(Worker, "_execute", execute)
    pool = Pool(grid("north", 4, 2))
    pool.until_state(f"{pool.submit(array=3)}.2", "failed", 30)
