"""A host that is stopping and its controller never wait for each other."""

from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import Pool
from tests.site.test_site_alone import cut_off
from tests.site.test_site_drafts import record
from tests.site.test_site_reboots import AS_GOOD, reboot
from tidepool.host.core.events import Going
from tidepool.model.fleet import CampusPlan, LabPlan


def test_a_trial_at_its_time_limit_is_saved_from_a_host_that_reboots():
    pool = Pool(grid("north", 5, 1), imitates_snapshots=True)
    job = pool.saved_job(time_limit=100.0)
    cut_off(pool)
    pool.run(20)
    pool.runner(job).power_off()
    pool.until(lambda: len(pool.starts(job)) == 2)
    trial = pool.starts(job)[1]
    pool.until(lambda: len(trial.lines) > 85)
    others = [each for each in pool.machines.values() if each.agent and each is not trial.machine]
    for machine in others:
        machine.kill()
    pool.until(lambda: not trial.is_executing)
    pool.heal()
    pool.until(lambda: record(pool, job).trials and record(pool, job).trials[-1].skipped, 60)
    thin = tuple(LabPlan(f"north-{lab}", link=MIB // 2) for lab in "abcde")  # so a save is not quick
    pool.call(lambda core: core.members.apply_plans((CampusPlan("north", labs=thin),)))
    reboot(pool, trial.machine, 20.0)
    for machine in others:
        machine.start()
    pool.until_state(job, "failed", 300)
    assert len(pool.oracle.output(record(pool, job))) >= len(trial.lines) - 5


def test_an_erased_host_does_not_stay_for_the_parked_trial_of_a_job_that_was_held():
    only = Desktop("north-e1", "north", "north-e", labels=("gpu",), sees_signals=True)
    plans = (CampusPlan("north", labs=(LabPlan("north-e", erased=True),)),)
    pool = Pool((*grid("north", 3, 1), only), plans, imitates_snapshots=True, **AS_GOOD)
    job, host = pool.saved_job(labels=("gpu",)), pool.machines[only.name]
    cut_off(pool)
    pool.run(20)
    host.kill()
    host.start()
    pool.until(lambda: len(pool.starts(job)) == 2)
    pool.run(10)
    host.stop_agent(Going.RESTART)
    pool.until(lambda: host.agent is None)
    pool.call(lambda core: core.control.hold("ada", job))
    pool.heal()
    host.start()
    pool.run(30)
    assert host.agent.core._shares[job].parked
    reboot(pool, host, 20.0)
    pool.until(lambda: host.agent is None, 30)
