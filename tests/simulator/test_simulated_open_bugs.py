"""What a simulated pool should do, and does not yet."""

from msgspec.structs import replace

from drills.scenario import MB
from tests.simulator.test_simulated_costs import with_jobs
from tests.simulator.test_simulated_pacing import NORTH, run
from tests.site.test_site_open_bugs import open_bug


@open_bug("bug 3090: a directory stays on the disk")
def test_a_job_whose_files_find_no_memory_does_not_wear_out_the_disk():
    [campus] = NORTH.campuses
    labs = tuple(replace(lab, hosts=1, memory=3000 * MB) for lab in campus.labs)
    scenario = replace(NORTH, campuses=(replace(campus, labs=labs),), load=replace(NORTH.load, running=1))
    pool, _ = run(with_jobs(scenario, state=(3000 * MB,), working_set=600 * MB, change_time=300.0), 3600)
    assert pool.accounts.writes["directories"] < 150e9
