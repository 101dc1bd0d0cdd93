"""A host that goes for good first passes on the only copy of a waiting job's furthest work (rule 19)."""

from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import Pool
from tests.site.test_site_alone import cut_off
from tests.site.test_site_drafts import record
from tests.site.test_site_reboots import AS_GOOD, HEAVY, reboot
from tidepool.host.core.events import Going
from tidepool.model.fleet import CampusPlan, LabPlan

RUNNER, SPARE = (Desktop(f"north-{lab}1", "north", f"north-{lab}", labels=("gpu",)) for lab in "de")


def with_one_keeper():
    """Its runner is lost, no other host can run it, and one has its draft."""
    plans = (CampusPlan("north", daily_writes=100 * MIB),)
    pool = Pool((*grid("north", 3, 1), RUNNER, SPARE), plans, imitates_snapshots=True, **AS_GOOD)
    pool.machines[SPARE.name].power_off()
    pool.run(30)
    job = pool.saved_job(HEAVY, checkpoint_every=None, labels=("gpu",))
    pool.until(lambda: pool.status(job).at_risk_seconds > 600 and pool.status(job).draft_age_seconds, 3000)
    return pool, job


def keepers(pool, job):
    draft = max(key[1].number for each in pool.machines.values() for key in each.in_memory)
    return [
        each
        for each in pool.machines.values()
        if each.agent and any(key[1].number == draft for key in (*each.in_memory, *each.disk.written))
    ]


def repeated(pool, job):
    pool.machines[SPARE.name].start()
    pool.until(lambda: len(pool.starts(job)) == 2, 600)
    return len(pool.starts(job)[0].lines) - len(pool.starts(job)[1].began_with)


def test_in_a_cut_off():
    pool, job = with_one_keeper()
    cut_off(pool)
    pool.run(20)
    pool.runner(job).power_off()
    pool.run(20)
    (keeper,) = keepers(pool, job)
    keeper.stop_agent()
    pool.until(lambda: keeper.agent is None)
    assert repeated(pool, job) < 300


def test_an_erased_one_waits_for_the_others_to_restart():
    pool, job = with_one_keeper()
    runner, draft = pool.runner(job), record(pool, job).draft
    (keeper,) = (each for each in keepers(pool, job) if each is not runner)
    others = [each for each in pool.machines.values() if each.agent and each not in (keeper, runner)]
    erased = (CampusPlan("north", labs=(LabPlan(keeper.desktop.lab, erased=True),)),)
    pool.call(lambda core: core.members.apply_plans(erased))
    for machine in others:
        reboot(pool, machine, 100.0)
    runner.power_off()
    pool.run(6)
    keeper.stop_agent(Going.REBOOT)
    pool.until(lambda: keeper.agent is None, 300)
    assert any((job, draft) in (*each.in_memory, *each.disk.written) for each in others)


def test_a_runner_that_shuts_down_in_a_slow_save_sends_its_last_capture_too():
    pool = Pool(grid("north", 4, 1), imitates_snapshots=True)
    pool.machines["north-d1"].lend(False)
    pool.run(1)
    job = pool.saved_job(HEAVY, checkpoint_every=100.0)
    first, holders = pool.starts(job)[0], pool.holders(job)
    state = pool.controllers["north-site"].core._campuses["north"].state
    pool.barriers.rates[state.jobs[job].save.holders[1].name] = MIB / 64
    pool.until(lambda: any(len(each.disk.written) > 1 for each in holders), 600)
    pool.run(60)
    assert record(pool, job).checkpoint.number == 1
    first.machine.stop_agent()
    pool.until(lambda: len(pool.starts(job)) == 2, 600)
    assert pool.starts(job)[1].began_with == first.lines


def test_an_erased_runner_goes_once_one_host_has_its_last_capture():
    plans = (CampusPlan("north", labs=(LabPlan(RUNNER.lab, erased=True),)),)
    pool = Pool((*grid("north", 2, 1), RUNNER), plans, imitates_snapshots=True, **AS_GOOD)
    pool.machines["north-b1"].lend(False)
    job = pool.submit(labels=("gpu",))
    pool.run(500)
    pool.barriers.rates[RUNNER.name] = MIB / 4  # so that its instance has ended by then
    reboot(pool, pool.machines[RUNNER.name], 20.0)
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert pool.starts(job)[1].began_with == pool.starts(job)[0].lines
