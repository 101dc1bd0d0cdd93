"""Sound hosts of a job's platform may refuse its snapshot, as for a lower limit on open files."""

from dataclasses import replace

from drills.chaos.layout import MIB, Desktop, grid
from drills.chaos.program import Program
from tests.chaos.scripted import Pool
from tests.site.test_site_hosts import benched
from tidepool.model.process_limits import ProcessLimits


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


def test_nor_is_it_held_in_a_large_pool():
    pool, job, _ = job_that_only_one_lab_restores(8, 3)
    pool.run(300)
    assert pool.status(job).state != "held"


def started_only_on(first, others, program, **options):
    pool = Pool((first, *others), imitates_snapshots=True)
    for each in others:
        pool.machines[each.name].lend(False)
    pool.run(5)
    job = pool.submit(program, **options)
    pool.until_state(job, "running")
    for each in others:
        pool.machines[each.name].lend(True)
    pool.until_saved(job)
    return pool, job


def test_no_host_is_tried_whose_limits_are_known_to_be_too_low():
    first, second, *rest = grid("north", 8, 3)
    first, second = (replace(each, limits=ProcessLimits(65536)) for each in (first, second))
    rest = [replace(each, limits=ProcessLimits(1024)) for each in rest]
    pool, job = started_only_on(first, (second, *rest), Program(10, lingers=True, open_files=5000))
    for each in (second, first):
        pool.machines[each.name].kill()
    pool.run(60)
    assert "lack a limit of 5,000 open files" in pool.status(job).reason
    pool.machines[second.name].start()
    pool.finish(job)
    assert [run.machine.node for run in pool.starts(job)] == [first.name, second.name]


def test_a_restore_passes_over_a_host_on_which_its_next_snapshot_would_not_fit():
    small = [Desktop(f"small{n}", "north", f"north-{n}", spare_disk=40 * MIB) for n in range(6)]
    first, large = grid("north", 1, 2)
    program = Program(10, lingers=True, uses=(240 * MIB, 240 * MIB))
    pool, job = started_only_on(first, (large, *small), program)
    pool.machines[first.name].kill()
    pool.finish(job)
    assert pool.starts(job)[-1].machine.node == large.name


def test_it_soon_goes_back_to_the_one_host_that_restores_it_and_has_only_lost_it():
    pool = Pool(grid("north", 3, 2))
    job = pool.saved_job(checkpoint="snapshot")
    able = pool.runner(job)
    others = [each for each in pool.machines.values() if each is not able]
    for machine in others:
        machine.fails_restores = True
        machine.lend(False)
    for _ in range(3):
        pool.until(lambda: able.agent.executing)
        pool.run(1)
        able.lend(False, may_save=False)
        pool.run(1)
        able.lend(True)
    able.lend(False, may_save=False)
    before = len(pool.starts(job))
    for machine in others:
        machine.lend(True)
    pool.until(lambda: len(pool.starts(job)) > before)
    able.lend(True)
    pool.until(lambda: able.agent.executing, 600)
    assert len(pool.starts(job)) - before <= 2 * len(others)
