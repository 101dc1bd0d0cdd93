"""`status` and `history` say what has become of a job as soon as the pool knows."""

from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_alone import cut_off
from tests.site.test_site_furthest_work import history, reclaim
from tests.site.test_site_reboots import HEAVY, reboot
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.job import Cause, Outcome


def test_a_trial_from_a_cut_is_shown_though_its_host_has_yet_to_call():
    pool = Pool([*grid("north", 5, 2), *grid("south", 3, 1)], imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=30.0, campuses=("north",))
    cut_off(pool)
    pool.run(60)
    pool.runner(job).power_off()
    pool.run(100)
    pool.heal()
    pool.cut([pool.starts(job)[1].machine.node])
    pool.until(lambda: pool.oracle.records[job].trial)
    pool.run(1)
    assert (pool.status(job).state, pool.status(job).reason_code) == ("restoring", "on_trial")


def test_a_halted_job_is_not_shown_as_running_when_its_host_is_lent_again():
    thin = tuple(LabPlan(f"north-{lab}", link=MIB) for lab in "abcd")
    pool = Pool(grid("north", 4, 1), (CampusPlan("north", labs=thin),), imitates_snapshots=True)
    job = pool.submit(HEAVY)
    pool.run(30)
    [first] = pool.starts(job)
    reclaim(first.machine)
    pool.run(5)
    first.machine.lend(True)
    for _ in range(15):
        pool.run(2)
        view = pool.status(job)
        assert len(pool.starts(job)) == 1 and not first.is_executing
        assert view.state == "restoring" and view.at_risk_seconds < len(first.lines) + 5


def test_history_says_that_a_trial_failed_and_not_that_it_was_lost():
    pool = Pool(grid("north", 4, 1))
    job = pool.saved_job()
    pool.run(3)
    pool.runner(job).pause()
    pool.until(lambda: len(pool.starts(job)) == 2)
    trial = pool.starts(job)[1]
    trial.machine.agent.workers[trial.ticket].signal(Outcome(Cause.EXITED, 3))
    pool.until(lambda: history(pool, job)[1].ended)
    assert "did not succeed" in history(pool, job)[1].ended


def test_a_parked_job_is_not_shown_as_running_while_its_host_waits_for_another():
    pool = Pool((Desktop("h", "north", "lab", 2),), imitates_snapshots=True)
    job, _ = pool.submit(checkpoint_every=3600.0), pool.submit(replace(LONG, safe_every=0), checkpoint="exit")
    pool.run(100)
    [first] = pool.starts(job)
    reboot(pool, first.machine)
    pool.run(15)
    view = pool.status(job)
    assert first.machine.agent and not first.is_executing
    assert view.state == "restoring" and abs(view.at_risk_seconds - len(first.lines)) < 5
