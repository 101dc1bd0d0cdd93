"""Copies take disk that jobs could use, and are never deleted to make room."""

from dataclasses import replace as replace_desktop

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_replicas import plans
from tests.site.test_site_turns import STORES


def test_a_job_does_not_wait_for_a_surplus_copy_until_its_job_saves_again():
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
    pool.until_state(second, "running", 60)
    assert pool.status(first).saved_checkpoint == saved


def test_a_job_that_no_disk_has_room_for_says_so():
    small = (replace_desktop(each, slots=0, spare_disk=4 * MIB) for each in grid("north", 3, 1)[1:])
    pool = Pool((*grid("north", 1, 1), *small))
    job = pool.submit()
    pool.until(lambda: "too little of their lent disk" in pool.status(job).reason)


@pytest.mark.parametrize(("copies_a_disk", "labs", "winners"), [(1, 6, 3), (2, 3, 3), (1, 5, 2)])
def test_some_jobs_get_their_first_save_when_there_is_no_room_for_all(copies_a_disk, labs, winners):
    program = replace(LONG, size=16 * MIB)
    runners = (replace_desktop(each, dialable=False) for each in grid("north", 1, 6))
    disk = copies_a_disk * program.size + 4 * MIB
    stores = (replace_desktop(each, slots=0, spare_disk=disk) for each in grid("north", labs + 1, 1)[1:])
    pool = Pool((*runners, *stores))
    array = pool.submit(program, array=6, checkpoint_every=600.0)
    jobs = [f"{array}.{task}" for task in range(6)]
    pool.until(lambda: sum(pool.status(job).saved_checkpoint > 0 for job in jobs) >= winners, 300)
    pool.run(30)
    losers = {job for job in jobs if not pool.status(job).saved_checkpoint}
    assert all("too little of their lent disk" in pool.status(job).reason for job in losers)
    kept = {job for each in pool.machines.values() if not each.desktop.slots for job, _ in each.disk.synced}
    assert kept == set(jobs) - losers


def test_a_copy_that_crosses_an_uplink_is_not_given_up_for_a_holder_that_was_full(monkeypatch):
    far = Desktop("far", "south", "south-a", architecture="none")
    pool = Pool((*grid("north", 1, 1), *STORES, far), plans(2 * MIB))
    job = pool.saved_job(replace(LONG, size=64 * MIB, delta_size=32 * MIB))
    monkeypatch.setattr(pool.holders(job)[0].agent, "has_room_for", lambda *_: False)
    for _ in range(3):
        pool.until_saved(job, 200)
