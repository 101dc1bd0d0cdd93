"""A host that is stopping and its controller never wait for each other."""

from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import Pool
from tests.site.test_site_alone import cut_off
from tests.site.test_site_drafts import THIN, record
from tests.site.test_site_reboots import AS_GOOD, reboot
from tests.site.test_site_trials import drafted_job
from tidepool.host.core.events import Going, Welcomed
from tidepool.host.core.instance import Instance
from tidepool.host.core.run import Role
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


def reboots_with_an_earlier_parked_job(others):
    only = Desktop("north-e1", "north", "north-e", labels=("gpu",), sees_signals=True)
    plans = (CampusPlan("north", labs=(LabPlan("north-e", erased=True),)),)
    pool = Pool((*others, only), plans, imitates_snapshots=True, **AS_GOOD)
    job, host = pool.submit(labels=("gpu",), checkpoint_every=100.0), pool.machines[only.name]
    pool.until_state(job, "running")
    pool.run(50)
    host.stop_agent(Going.RESTART)
    pool.until(lambda: host.agent is None)
    pool.cut([host.node])
    host.start()
    pool.run(1)
    host.agent.tell(Welcomed(True, is_erased=True))
    reboot(pool, host, 20.0)
    pool.heal()
    pool.until(lambda: len(pool.starts(job)) == 2, 120)
    return pool.starts(job)


def test_an_erased_host_hands_over_what_an_earlier_run_of_its_agent_parked():
    first, second = reboots_with_an_earlier_parked_job(grid("north", 3, 1))
    assert second.began_with == first.lines


def test_it_does_not_stay_for_that_if_no_two_labs_could_ever_hold_it():
    assert reboots_with_an_earlier_parked_job(grid("north", 1, 2))[1].origin is None


def test_no_trial_is_started_only_to_be_dropped_for_a_revoked_host():
    pool = Pool(grid("north", 6, 1), imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=100.0)
    pool.run(60)
    (first := pool.runner(job)).power_off()
    pool.until(lambda: len(pool.starts(job)) == 2)
    pool.run(10)
    trial = pool.starts(job)[1]
    assert trial.origin == record(pool, job).checkpoint
    trial.machine.stop_agent(Going.RESTART)
    pool.until(lambda: trial.machine.agent is None)
    pool.call(lambda core: core.members.revoke(first.node))
    first.is_revoked = True
    trial.machine.start()
    pool.until(lambda: record(pool, job).epoch > trial.epoch, 60)
    pool.run(5)
    assert len(pool.starts(job)) == 3


def test_a_host_that_drops_each_trial_unstarted_is_not_given_them_without_end(monkeypatch):
    """As one does that follows a line of a cut-off, which its controller has found to be behind."""
    pool = Pool(grid("north", 3, 3), THIN, link_fill=0.02)
    job = drafted_job(pool)
    draft, is_stale = record(pool, job).draft, Instance.is_stale

    def drops_trials(instance, line):
        return instance.run.role is Role.TRIAL or is_stale(instance, line)

    monkeypatch.setattr(Instance, "is_stale", drops_trials)
    pool.runner(job).kill()
    pool.until(lambda: len(pool.starts(job)) == 2, 300)
    assert pool.starts(job)[1].origin == draft
