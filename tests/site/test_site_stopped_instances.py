"""A host keeps a stopped instance until its epoch is closed, and can make no candidate meanwhile."""

from drills.chaos.layout import MIB, Desktop
from tests.chaos.scripted import Pool
from tests.site.test_site_furthest_work import reclaim
from tests.site.test_site_reboots import HEAVY
from tidepool.model.fleet import CampusPlan, LabPlan


def test_a_job_whose_hosts_are_reclaimed_in_turn_goes_on_and_repeats_nothing():
    desktops = tuple(Desktop(f"h{n}", "north", f"lab{n}", slots) for n, slots in enumerate((1, 1, 1, 0)))
    labs = tuple(LabPlan(each.lab, link=8 * MIB) for each in desktops)
    pool = Pool(desktops, (CampusPlan("north", labs=labs),), imitates_snapshots=True)
    job = pool.saved_job(HEAVY, 600, checkpoint_every=None)
    pool.run(100)
    for count in range(1, 5):
        stopped = pool.starts(job)[-1]
        reclaim(stopped.machine)
        pool.until(lambda count=count: len(pool.starts(job)) > count, 60)
        assert pool.starts(job)[-1].began_with == stopped.lines
        stopped.machine.lend(True)
        pool.run(3)
    pool.finish(job)
