"""A job is stopped for a move into memory only once that very state is saved."""

from msgspec.structs import replace

from drills.chaos.disk import Disk
from drills.chaos.layout import MIB
from tests.chaos.scripted import LONG, Pool


def ask_to_move(pool, job):
    pool.runner(job).agent.core._capacity.instances[job].move.into_memory(MIB)


def test_it_runs_on_while_no_holder_is_there_and_moves_once_it_is_saved():
    pool = Pool()
    job = pool.saved_job()
    pool.run(30)
    others = [each for each in pool.machines.values() if each is not pool.runner(job)]
    for machine in others:
        machine.kill()
    pool.run(30)
    ask_to_move(pool, job)
    pool.run(100)
    assert [run.is_executing for run in pool.starts(job)] == [True]
    assert pool.oracle.records[job].next_number < 50  # it is not captured without a pause
    pool.starts(job)[0].mishap = "it may now be moved"
    for machine in others:
        machine.start()
    pool.until(lambda: len(pool.starts(job)) == 2)
    first, second = pool.starts(job)
    assert len(first.lines) - len(second.began_with) < 15


def test_an_end_that_lost_its_base_is_saved_whole():
    pool = Pool()
    job = pool.saved_job(replace(LONG, results_seconds=500.0), checkpoint_every=1000.0)
    pool.jobs_linger = False
    pool.until_state(job, "finishing")
    for machine in pool.holders(job):
        machine.replace_disk(Disk())
        machine.start()
    pool.until(lambda: pool.oracle.records[job].saved.end)
