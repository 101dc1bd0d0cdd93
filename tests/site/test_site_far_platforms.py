"""A restore waits for a slot on its own campus only if one could ever do."""

from msgspec.structs import replace

from drills.chaos.layout import MIB, PLATFORM
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_platforms import OTHER, change, labs
from tests.site.test_site_replicas import plans, start_on_north
from tests.site.test_site_turns import STORES


def test_a_snapshot_that_no_host_of_its_campus_can_resume_sets_out_at_once():
    pool = Pool((*labs(PLATFORM), *STORES, *labs(PLATFORM, campus="south")), plans(2 * MIB))
    [job] = start_on_north(pool, replace(LONG, size=96 * MIB, delta_size=96 * MIB))
    (runner := pool.runner(job)).power_off()
    change(runner, platform=OTHER)
    runner.start()
    pool.until(lambda: "on south-a1" in pool.status(job).reason, 30)
