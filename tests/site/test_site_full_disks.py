"""Copies take disk that jobs could use, and are never deleted to make room."""

from dataclasses import replace as replace_desktop

from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import LONG, Pool


def test_a_job_waits_for_a_surplus_copy_only_until_its_job_saves_again():
    special = Desktop("north-c1", "north", "north-c", spare_disk=4 * MIB, labels=("gpu",))
    pool = Pool((*grid("north", 2, 1), special, Desktop("north-d1", "north", "north-d")))
    spare, only = pool.machines["north-d1"], pool.machines[special.name]
    for machine in (spare, only):
        machine.kill()
    pool.run(10)
    first = pool.submit(replace(LONG, safe_every=300), checkpoint_every=600.0)
    pool.until_state(first, "running")
    only.start()
    pool.until_saved(first, 400)
    only.kill()
    spare.start()
    pool.until(lambda: only not in pool.holders(first))
    only.start()

    second, saved = pool.submit(labels=("gpu",)), pool.status(first).saved_checkpoint
    pool.run(30)
    assert pool.status(second).state == "queued"
    pool.until_state(second, "running", 700)
    assert pool.status(first).saved_checkpoint == saved + 1


def test_a_job_that_no_disk_has_room_for_says_so():
    small = (replace_desktop(each, slots=0, spare_disk=4 * MIB) for each in grid("north", 3, 1)[1:])
    pool = Pool((*grid("north", 1, 1), *small))
    job = pool.submit()
    pool.until(lambda: "too little of their lent disk" in pool.status(job).reason)
