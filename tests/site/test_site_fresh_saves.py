"""A request is met only by a capture that was taken after it, and the pool's own holds save first."""

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_alone import cut_off
from tests.site.test_site_drafts import record
from tests.site.test_site_furthest_work import reclaim
from tests.site.test_site_reboots import new_pool, reboot, with_an_old_save
from tidepool.host.core import events
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.views import ReleaseRequest
from tidepool.site.links.exports import Exports


def held_with(pool, job):
    pool.until_state(job, "held", 600)
    pool.run(1)
    return len(pool.oracle.output(record(pool, job)))


def hold(pool, job):
    pool.call(lambda core: core.control.save("ada", job, then_hold=True))
    return len(pool.starts(job)[-1].lines)


def with_a_slow_save():
    pool = Pool(grid("north", 4, 1), imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=60.0)
    runner = pool.runner(job)
    pool.barriers.rates[runner.node] = 1e4
    pool.until(lambda: runner.agent.peers.sessions)
    return pool, job, runner


def test_a_hold_does_not_take_an_older_save_whose_answer_was_lost():
    pool, job, runner = with_a_slow_save()
    pool.run(5)
    done, saved = hold(pool, job), record(pool, job).checkpoint
    pool.run(1)
    del pool.barriers.rates[runner.node]
    assert pool.run_until(lambda: record(pool, job).checkpoint != saved, 300, step=0.0005)
    cut_off(pool)
    pool.run(15)
    pool.heal()
    assert held_with(pool, job) >= done


def test_a_hold_does_not_take_an_older_save_of_a_job_that_has_since_stood_still():
    pool = Pool(grid("north", 4, 1), imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=60.0)
    agent, names = pool.runner(job).agent, (job, pool.starts(job)[0].ticket)
    instance = agent.core._shares[job].instance
    pool.cut([pool.runner(job).node], list(pool.brokers))  # so its next capture waits for the vault
    pool.until(lambda: instance.save.is_capturing)
    pool.run(4)
    agent.tell(events.Uploading(*names, 1))
    agent.tell(events.Stood(*names))
    done = len(pool.starts(job)[0].lines)
    pool.run(2)
    hold(pool, job)
    pool.run(8)
    for size in (2, 0):
        agent.tell(events.WentOn(*names))
        agent.tell(events.Uploading(*names, size))
        pool.run(1.5)
    pool.heal()
    assert held_with(pool, job) >= done


@pytest.mark.parametrize("loses_host", [False, True])
def test_a_job_that_trips_its_controller_is_saved_before_it_is_held(monkeypatch, loses_host):
    job = with_an_old_save(pool := new_pool())
    pool.may_err, saved, draft = True, record(pool, job).checkpoint, record(pool, job).draft
    monkeypatch.setattr(Exports, "step", lambda *_: 1 / 0)
    if loses_host:
        pool.runner(job).kill()
    held_with(pool, job)
    assert record(pool, job).reason_code == "pool_error"
    assert record(pool, job).checkpoint.number >= draft.number > saved.number


def test_a_hold_saves_a_trial_that_has_no_runner_below_it():
    pool = Pool(grid("north", 4, 1), imitates_snapshots=True)
    job = pool.saved_job(replace(LONG, size=16 * MIB))
    pool.call(lambda core: core.control.hold("ada", job))
    pool.extra_prepare_seconds = 5.0
    pool.call(lambda core: core.control.release("ada", job, ReleaseRequest()))
    pool.until_state(job, "restoring")
    pool.run(1)
    cut_off(pool)
    pool.until(lambda: len(pool.starts(job)) == 2)
    pool.run(30)
    pool.starts(job)[1].machine.kill()
    pool.until(lambda: len(pool.starts(job)) == 3)
    pool.barriers.rates[pool.starts(job)[2].machine.node] = 1e6
    pool.heal()
    pool.until(lambda: record(pool, job).trial)
    assert record(pool, job).runner is None and pool.status(job).at_risk_seconds > 20
    done = hold(pool, job)
    assert held_with(pool, job) >= done


@pytest.mark.parametrize("who", ["a holder", "all"])
def test_a_hold_that_waits_for_a_link_outlasts_a_reboot(who):
    labs = tuple(LabPlan(f"north-{letter}", MIB) for letter in "abc")
    pool = Pool(grid("north", 3, 1), (CampusPlan("north", labs=labs),), imitates_snapshots=True)
    job = pool.submit(replace(LONG, size=32 * MIB))
    pool.run(40)
    done, runner = hold(pool, job), pool.runner(job)
    pool.run(15)
    others = [each for each in pool.machines.values() if each is not runner]
    for machine in others[:1] if who == "a holder" else pool.machines.values():
        reboot(pool, machine, 20.0)
    assert held_with(pool, job) >= done


def test_a_hold_of_a_reclaimed_job_is_met_by_its_last_capture():
    pool = Pool(grid("north", 4, 1), imitates_snapshots=True)
    job = pool.saved_job(replace(LONG, size=16 * MIB, delta_size=16 * MIB), checkpoint_every=600.0)
    pool.run(30)
    pool.barriers.rates[pool.runner(job).node] = 8e6
    reclaim(pool.runner(job))
    pool.run(0.5)
    done = hold(pool, job)
    assert held_with(pool, job) >= done
    assert record(pool, job).save_request is None


@pytest.mark.parametrize("is_back", [True, False])
def test_a_hold_waits_for_a_silent_host_as_long_as_a_takeover_would(is_back):
    job = with_an_old_save(pool := new_pool())
    pool.until(lambda: pool.status(job).draft_age_seconds > 20)
    (runner := pool.runner(job)).pause()
    done = hold(pool, job)
    pool.run(10)
    if is_back:
        runner.resume()
    pool.until_state(job, "held", 90)
    assert (held_with(pool, job) >= done, record(pool, job).save_request is None) == (is_back, is_back)
