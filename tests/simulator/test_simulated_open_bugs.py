"""What a simulated pool should do, and does not yet."""

from msgspec.structs import replace

from drills.scenario import MB
from tests.simulator.test_simulated_costs import with_jobs
from tests.simulator.test_simulated_pacing import NORTH, run
from tests.site.test_site_open_bugs import open_bug
from tidepool.policy.bandwidth import Flow, LinkScheduler, Priority
from tidepool.policy.links import Link
from tidepool.policy.tuning import Tuning


@open_bug("bug 3090: a directory stays on the disk")
def test_a_job_whose_files_find_no_memory_does_not_wear_out_the_disk():
    [campus] = NORTH.campuses
    labs = tuple(replace(lab, hosts=1, memory=3000 * MB) for lab in campus.labs)
    scenario = replace(NORTH, campuses=(replace(campus, labs=labs),), load=replace(NORTH.load, running=1))
    pool, _ = run(with_jobs(scenario, state=(3000 * MB,), working_set=600 * MB, change_time=300.0), 3600)
    assert pool.accounts.writes["directories"] < 150e9


@open_bug("bug 3092: the floors of other bands leave restores little of a busy link")
def test_a_restore_gets_half_of_a_link_that_transfers_of_every_size_are_using():
    scheduler, link = LinkScheduler(Tuning()), Link("lab", 280e6)
    for priority in (Priority.SAVE, Priority.FIRST_SAVE, Priority.REPAIR):
        for size in (100, 500, 3000, 8000):
            scheduler.request(Flow([link], size * MB, priority, 0.0))
    restore = scheduler.request(Flow([link], 100 * MB, Priority.RESTORE, 1.0))
    scheduler.grant()
    assert restore.rate >= link.budget / 2
