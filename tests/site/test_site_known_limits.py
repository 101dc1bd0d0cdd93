"""Jobs that wait, go unsaved or repeat work, though the pool has hosts to spare."""

from drills.chaos.layout import grid
from tests.chaos.scripted import Pool
from tests.site.test_site_furthest_work import reclaim
from tests.site.test_site_open_bugs import open_bug
from tests.site.test_site_reboots import new_pool


@open_bug("11206: all of its copies are on its own campus")
def test_a_job_goes_on_elsewhere_when_its_whole_campus_loses_power():
    pool = Pool((*grid("north", 3, 1), *grid("south", 3, 1)))
    job = pool.saved_job()
    campus = pool.runner(job).desktop.campus
    for machine in pool.machines.values():
        if machine.desktop.campus == campus:
            machine.power_off()
    pool.until(lambda: len(pool.starts(job)) == 2, 900)


@open_bug("11207: one of the two holders must keep its disk")
def test_a_job_is_saved_while_only_erased_labs_are_on():
    pool = new_pool("abc")
    for name in ("north-d1", "north-d2"):
        pool.machines[name].power_off()
    pool.run(30)
    job = pool.submit()
    pool.until_state(job, "running")
    pool.until_saved(job, 900)


@open_bug("11208: it could save only by running on")
def test_a_reclaimed_job_that_saves_itself_repeats_nothing():
    pool = Pool(imitates_snapshots=True)
    job = pool.saved_job(checkpoint="exit", checkpoint_every=100.0)
    pool.run(50)
    first = pool.starts(job)[-1]
    reclaim(first.machine)
    pool.until(lambda: pool.starts(job)[-1] is not first)
    assert pool.starts(job)[-1].began_with == first.lines
