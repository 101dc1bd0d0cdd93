"""Sound hosts of a job's platform may refuse its snapshot, as for a lower limit on open files."""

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
    ever_benched = set()

    def has_ended():
        ever_benched.update(benched(pool))
        return pool.status(job).state == "succeeded"

    pool.until(has_ended, 3000)
    assert not ever_benched


def test_the_job_is_not_held_while_the_lab_that_rehearsed_it_is_untried():
    pool, job, able = job_that_only_one_lab_restores(8, 1)
    pool.run(120)
    for machine in able:
        machine.start()
    pool.finish(job)
