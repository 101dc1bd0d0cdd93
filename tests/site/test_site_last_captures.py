"""A job that its host has stopped keeps its last capture through a pause of its holders, or an outage."""

import pytest

from drills.chaos.layout import grid
from tests.chaos.scripted import Pool
from tests.site.test_site_drains import drain
from tests.site.test_site_furthest_work import reclaim
from tests.site.test_site_reboots import HEAVY, reboot
from tidepool.host.core import events
from tidepool.model.job import Cause, Outcome


def started(**options):
    pool = Pool(grid("north", 3, 1), imitates_snapshots=True)
    job = pool.saved_job(HEAVY, checkpoint_every=600.0, **options)
    [first] = pool.starts(job)
    pool.until(lambda: len(first.lines) >= 120, 200)
    return pool, job, first


def pause_holders(pool, job, seconds):
    for holder in pool.holders(job):
        holder.pause()
        pool.clock.after(seconds, holder.resume)


def unsaved_steps(pool, job, first):
    _, state = pool.oracle._captures[job, pool.oracle.records[job].checkpoint]
    return len(first.lines) - len(state.lines)


@pytest.mark.parametrize("seconds_before", [1, 15])
def test_past_its_limit_with_its_holders_paused(seconds_before):
    pool, job, first = started()
    pause_holders(pool, job, 200)
    pool.run(seconds_before)
    first.mishap = "it passed its limit"
    first.machine.agent.tell(events.PassedLimit(job, first.ticket, Outcome(Cause.DISK_LIMIT, used=10**12)))
    pool.until_state(job, "held", 300)
    assert unsaved_steps(pool, job, first) == 0


def test_reclaimed_with_its_holders_paused():
    pool, job, first = started()
    pause_holders(pool, job, 100)
    reclaim(first.machine)
    pool.run(30)
    assert pool.status(job).state != "running"
    pool.until(lambda: len(pool.starts(job)) == 2, 300)
    assert pool.starts(job)[1].began_with == first.lines


def test_at_its_time_limit_with_its_holders_paused():
    pool, job, first = started(time_limit=150.0)
    pool.run(5)
    pause_holders(pool, job, 100)
    pool.until_state(job, "failed", 300)
    assert unsaved_steps(pool, job, first) <= 16


def test_holders_that_stay_away_put_off_its_end_for_only_minutes():
    pool, job, _ = started(time_limit=150.0)
    pause_holders(pool, job, 3000)
    pool.until_state(job, "failed", 400)


def test_at_its_time_limit_on_a_drained_host_whose_new_controller_loses_the_brokers():
    pool, job, first = started(time_limit=150.0)
    [controller] = pool.controllers.values()
    controller.process.kill()
    controller.start()
    pool.run(2)
    pool.cut([*pool.controllers], [*pool.brokers])
    drain(pool, first.machine.node)
    pool.run(255)
    pool.heal()
    pool.until_state(job, "failed", 300)
    assert unsaved_steps(pool, job, first) <= 16


def test_a_failure_waits_for_the_rebooting_host_that_has_parked_its_last_capture():
    pool, job, first = started(time_limit=150.0)
    pause_holders(pool, job, 120)
    pool.run(40)
    reboot(pool, first.machine, 200.0)
    pool.until_state(job, "failed", 400)
    assert unsaved_steps(pool, job, first) <= 16
