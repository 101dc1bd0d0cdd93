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


def test_a_free_slot_does_not_bring_both_holders_onto_one_supply():
    building = tuple(LabPlan(f"north-{lab}", power="old-hall") for lab in "ab")
    pool = Pool(desktops := grid("north", 4, 4), (CampusPlan("north", labs=building),))

    def open_only(labs):
        for lab in "abcd":
            pool.call(lambda core, lab=lab: core.drainer.set(f"north-{lab}", lab not in labs))
        pool.run(5)

    open_only("ad")
    array = pool.submit(array=(busy := 8 * desktops[0].slots))
    pool.until(lambda: pool.status(array).counts == {"running": busy})
    open_only("acd")
    jobs = [pool.saved_job() for _ in range(4 * desktops[0].slots)]
    open_only("abcd")
    for job in jobs * 3:
        pool.until_saved(job)
        assert {each.desktop.lab for each in pool.holders(job)} != {"north-a", "north-b"}
