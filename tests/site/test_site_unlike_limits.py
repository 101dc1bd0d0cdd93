"""Sound hosts of a job's platform may refuse its snapshot, as for a lower limit on open files."""

import pytest

from drills.chaos.layout import grid
from tests.chaos.scripted import Pool
from tests.site.test_site_hosts import benched


def job_that_only_one_lab_restores(labs, hosts):
    pool = Pool(grid("north", labs, hosts))
    job = pool.saved_job(checkpoint="snapshot")
    runner = pool.runner(job)
    able = [each for each in pool.machines.values() if each.desktop.lab == runner.desktop.lab]
    for machine in pool.machines.values():
        machine.fails_restores = machine not in able
    for machine in able:
        machine.kill()
    return pool, job, able


def test_they_are_not_benched_for_it():
    pool, job, able = job_that_only_one_lab_restores(3, 4)
    pool.until(lambda: len({run.machine for run in pool.starts(job)}) > 6, 600)
    for machine in able:
        machine.start()
    pool.until_saved(job, 600)
    for _ in range(20):
        pool.run(5)
        assert not benched(pool)
    pool.finish(job)


def test_the_job_is_not_held_while_the_lab_that_rehearsed_it_is_untried():
    pool, job, able = job_that_only_one_lab_restores(8, 1)
    pool.run(120)
    for machine in able:
        machine.start()
    pool.finish(job)


def test_it_is_held_once_that_lab_has_refused_it_too():
    pool, job, able = job_that_only_one_lab_restores(8, 1)
    pool.run(120)
    for machine in able:
        machine.fails_restores = True
        machine.start()
    pool.until_state(job, "held", 600)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="4101: a snapshot's needs are not recorded")
def test_nor_is_it_held_in_a_large_pool():
    pool, job, _ = job_that_only_one_lab_restores(8, 3)
    pool.run(300)
    assert pool.status(job).state != "held"
