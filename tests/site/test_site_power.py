"""Labs that the fleet file says share their power."""

from drills.chaos.layout import grid
from tests.chaos.scripted import Pool
from tidepool.model.fleet import CampusPlan, LabPlan


def test_no_job_is_stranded_when_a_building_loses_power():
    building = tuple(LabPlan(f"north-{lab}", power="old-hall") for lab in "abc")
    pool = Pool(grid("north", 5, 8), (CampusPlan("north", labs=building),))
    array = pool.submit(array=16)
    jobs = [f"{array}.{task}" for task in range(16)]
    pool.until(lambda: all(pool.status(job).saved_checkpoint > 1 for job in jobs))
    for machine in pool.machines.values():
        if machine.desktop.lab in [lab.name for lab in building]:
            machine.power_off()
    pool.run(10)
    pool.until(lambda: pool.status(array).counts == {"running": 16})
