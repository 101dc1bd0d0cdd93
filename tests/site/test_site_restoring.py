from msgspec.structs import replace

from drills.chaos.disk import Disk
from drills.chaos.layout import Desktop, grid
from drills.chaos.program import Program
from tests.chaos.scripted import LONG, Pool
from tidepool.model.job import Cause

RARELY_SAFE = replace(LONG, safe_every=60)


def on_trial():
    """A job with 30 s of unsaved work, whose runner has just gone silent."""
    pool = Pool()
    job = pool.saved_job(RARELY_SAFE)
    pool.run(30)
    runner = pool.runner(job)
    runner.pause()
    pool.until(lambda: len(pool.starts(job)) == 2, 10)
    return pool, job, runner, pool.starts(job)[1]


def test_a_lost_job_resumes_on_a_holder_from_its_saved_checkpoint():
    pool = Pool(grid("north", 4, 2))
    job = pool.saved_job()
    before, holders = pool.status(job), pool.holders(job)
    assert len({before.lab, *(holder.lab for holder in before.holders)}) == 3
    pool.runner(job).kill()
    pool.until(lambda: len(pool.starts(job)) == 2, 5)
    restored = pool.starts(job)[1]
    assert restored.machine in holders and restored.origin.number == before.saved_checkpoint
    pool.finish(job)
    assert pool.status(job).retries_used == 0


def test_a_runner_that_returns_ahead_of_its_trial_keeps_the_job():
    pool, job, runner, trial = on_trial()
    pool.run(10)
    assert "on trial" in pool.status(job).reason
    runner.resume()
    pool.until(lambda: not trial.is_executing, 10)
    pool.finish(job)
    assert (pool.runner(job), pool.status(job).epoch) == (runner, 1)
    pool.until_clean()


def test_a_trial_that_catches_up_takes_the_job_and_the_woken_runner_is_stopped():
    pool, job, runner, trial = on_trial()
    pool.until(lambda: pool.runner(job) is trial.machine, 35)
    assert len(trial.lines) - len(trial.began_with) >= 25
    runner.resume()
    pool.until(lambda: not pool.starts(job)[0].is_executing, 10)
    pool.finish(job)
    assert len(pool.starts(job)) == 2
    pool.until_clean()


def test_a_trial_whose_command_cannot_start_takes_nothing_from_the_runner():
    pool = Pool()
    job = pool.saved_job(RARELY_SAFE)
    pool.run(30)
    runner = pool.runner(job)
    for holder in pool.holders(job):
        holder.trouble, holder.has_been_broken = Cause.CANNOT_START, True
    runner.pause()
    pool.run(15)
    runner.resume()
    pool.finish(job)
    assert (pool.runner(job), pool.status(job).epoch) == (runner, 1)


def test_a_stranded_job_names_the_hosts_it_awaits_and_resumes_when_one_returns():
    pool = Pool(grid("north", 4, 2))
    job = pool.saved_job()
    saved, keepers = pool.status(job).saved_checkpoint, [pool.runner(job), *pool.holders(job)]
    for machine in keepers:
        machine.power_off()
    pool.until_state(job, "stranded")
    pool.run(600)
    assert all(machine.node in pool.status(job).reason for machine in keepers)
    assert len(pool.starts(job)) == 1
    keepers[-1].start()
    pool.finish(job)
    assert pool.starts(job)[1].origin.number == saved


def test_a_job_whose_copies_are_all_wiped_is_held_and_says_so():
    pool = Pool()
    job = pool.saved_job()
    for machine in (pool.runner(job), *pool.holders(job)):
        machine.replace_disk(Disk())
        machine.start()
    pool.until_state(job, "held")
    assert "Every copy of checkpoint" in pool.status(job).reason
    assert len(pool.starts(job)) == 1


def test_a_job_waits_for_a_replaced_holder_that_has_the_last_copy():
    pool = Pool()
    job = pool.saved_job(replace(LONG, safe_every=200), seconds=300)
    away = pool.holders(job)[0]
    away.power_off()
    pool.until(lambda: away not in pool.holders(job))
    controller = pool.controllers["north-site"]
    controller.process.kill()
    for machine in pool.machines.values():
        if machine is not away:
            machine.replace_disk(Disk())
            machine.start()
    controller.start()
    pool.until_state(job, "stranded")
    assert away.node in pool.status(job).reason
    away.start()
    pool.finish(job)


def test_a_restore_gets_the_next_free_slot_before_any_queued_job():
    pool = Pool()
    lost, cancelled, *others = (pool.saved_job() for _ in range(4))
    queued = pool.submit()
    pool.runner(lost).power_off()
    pool.until(lambda: "free slot" in pool.status(lost).reason)
    freed = pool.runner(cancelled)
    pool.call(lambda core: core.control.cancel("ada", cancelled))
    pool.until_state(lost, "running")
    assert pool.runner(lost) is freed
    assert pool.status(queued).state == "queued"
    assert [len(pool.starts(job)) for job in others] == [1, 1]


def test_no_restore_waits_on_idle_hosts_that_went_silent_with_the_runner():
    pool = Pool(grid("north", 4, 4))
    job = pool.saved_job()
    runner, holders = pool.runner(job), pool.holders(job)
    for holder in holders:
        holder.lend(False)  # so that it must start somewhere else
    survivor = next(each for each in pool.machines.values() if each not in (runner, *holders))
    for machine in pool.machines.values():
        if machine not in (survivor, *holders):
            machine.power_off()
    pool.until(lambda: len(pool.starts(job)) == 2, 12)
    assert pool.starts(job)[1].machine is survivor


def test_a_host_without_the_label_or_architecture_is_never_chosen():
    suitable = (
        Desktop("gpu1", "north", "north-a", labels=("gpu",)),
        Desktop("gpu2", "north", "north-a", labels=("gpu",)),
    )
    other_kind = Desktop("arm", "north", "north-b", labels=("gpu",), architecture="aarch64")
    pool = Pool((*grid("north", 3, 1), other_kind, *suitable))
    job = pool.saved_job(labels=("gpu",))
    pool.runner(job).power_off()
    pool.until(lambda: pool.status(job).epoch == 2)
    pool.runner(job).power_off()
    pool.run(120)
    assert pool.status(job).state == "restoring" and "suitable host" in pool.status(job).reason
    assert sorted(run.machine.node for run in pool.starts(job)) == ["gpu1", "gpu2"]


def test_a_candidate_gives_its_slot_up_when_its_job_goes_back_to_the_queue():
    pool = Pool(grid("north", 1, 1))
    host, controller = pool.machines["north-a1"], pool.controllers["north-site"]
    controller.process.pause()
    job = pool.submit(Program(steps=3))
    controller.process.resume()
    assert pool.run_until(lambda: host.agent.workers, 5, step=0.001)
    pool.cut([host.node])
    pool.until(lambda: pool.status(job).campus is None)
    pool.heal()
    pool.until_state(job, "succeeded", 30)
