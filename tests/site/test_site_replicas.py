"""A third copy on another campus."""

from dataclasses import replace as replace_desktop
from statistics import median

import pytest
from msgspec.structs import force_setattr, replace

from drills.chaos.layout import MIB, grid
from drills.chaos.machine import Machine
from tests.chaos.scripted import LONG, Pool
from tidepool.model.fleet import CampusPlan
from tidepool.model.host_messages import TransferFailed, TransferFault
from tidepool.model.views import ReleaseRequest
from tidepool.site.copies import replicas
from tidepool.site.links.inputs import Inputs
from tidepool.site.links.remote import RemoteBookings

NORTH = grid("north", 3, 2)
SOUTH = grid("south", 3, 2)
LIGHT = replace(LONG, size=MIB, delta_size=1000)
HEAVY = replace(LONG, size=200 * MIB, delta_size=64 * MIB)


def plans(uplink):
    return CampusPlan("north", uplink=uplink), CampusPlan("south", uplink=uplink)


def start_on_north(pool, *programs, **options):
    south = [machine for machine in pool.machines.values() if machine.desktop.campus == "south"]
    for machine in south:
        machine.lend(False)
    pool.run(1)
    jobs = [pool.saved_job(program, **options) for program in programs]
    for machine in south:
        machine.lend(True)
    pool.run(1)
    return jobs


def has_replica(pool, job):
    return any(key[0] == job for each in SOUTH for key in pool.machines[each.name].disk.written)


def switch_off(pool, prefix):
    for name, machine in pool.machines.items():
        if name.startswith(prefix):
            machine.power_off()


def test_jobs_that_are_cheap_to_save_outlive_their_campus_and_its_controller():
    pool = Pool((*NORTH, *SOUTH), plans(4 * MIB))
    light, heavy = (
        replace(LONG, size=4 * MIB, delta_size=1000),
        replace(LONG, size=64 * MIB, delta_size=64 * MIB),
    )
    *cheap, dear = start_on_north(pool, light, light, heavy, checkpoint_every=20.0)
    pool.until(lambda: all(has_replica(pool, job) for job in cheap))
    pool.until_saved(cheap[-1])
    pool.run(5)
    assert not has_replica(pool, dear)
    switch_off(pool, "north")
    pool.controllers["north-site"].process.kill(silently=True)
    pool.until(lambda: all(pool.starts(job)[-1].machine.desktop.campus == "south" for job in cheap), 30)
    pool.until(lambda: all(pool.status(job).campus == "south" for job in cheap), 330)


def test_no_save_waits_for_a_replica_and_none_costs_a_second_write():
    pool = Pool((*NORTH, *SOUTH))
    [job] = start_on_north(pool, LONG)
    pool.until(lambda: has_replica(pool, job))
    pool.until_saved(job)
    before = pool.leader.storage.record(job).version
    for _ in range(3):
        pool.until_saved(job, 7)
    assert pool.leader.storage.record(job).version == before + 3
    pool.cut([each.name for each in SOUTH])
    for _ in range(3):
        pool.until_saved(job, 7)
    pool.heal()
    pool.finish(job)
    pool.until_clean(400)


def test_displaced_jobs_get_another_campus_s_slots_before_new_jobs():
    pool = Pool((*NORTH, *SOUTH), plans(4 * MIB), replica_share=0.0)
    on_north = start_on_north(pool, *[replace(LONG, size=48 * MIB)] * 6, checkpoint_every=60.0)
    on_south = [pool.saved_job(checkpoint_every=60.0) for _ in SOUTH]
    backlog = pool.submit(array=6)
    displaced = [job for job in on_north if pool.status(job).lab == "north-a"]
    switch_off(pool, "north-a")
    pool.run(120)
    for job in on_south[:2]:
        pool.call(lambda core, job=job: core.control.cancel("ada", job))
    pool.until(lambda: all(pool.status(job).state == "running" for job in displaced), 15)
    assert pool.status(backlog).counts == {"queued": 6}


def full_pool_with_a_large_job_waiting(**tuning):
    pool = Pool((*grid("north", 4, 1), *SOUTH), plans(MIB), **tuning)
    *movers, large = start_on_north(pool, LIGHT, LIGHT, LIGHT, HEAVY, checkpoint_every=20.0)
    on_south = [pool.saved_job(checkpoint_every=60.0) for _ in SOUTH]
    pool.until(lambda: all(has_replica(pool, job) for job in movers))
    backlog = pool.submit(array=3)
    pool.runner(large).power_off()
    pool.run(120)
    assert pool.status(large).state == "restoring"
    return pool, movers, large, on_south, backlog


def cancel(pool, *jobs):
    for job in jobs:
        pool.call(lambda core, job=job: core.control.cancel("ada", job))


@pytest.mark.parametrize(("most", "is_exchanged"), [(240.0, True), (0.0, False)])
def test_a_job_with_a_replica_moves_so_that_one_too_large_to_cross_gets_its_slot(most, is_exchanged):
    pool, movers, large, on_south, backlog = full_pool_with_a_large_job_waiting(exchange_loss_seconds=most)
    cancel(pool, on_south[0])
    pool.run(60)
    assert (pool.status(large).state == "running") == is_exchanged
    assert [pool.status(job).campus for job in movers].count("south") == is_exchanged
    if is_exchanged:
        assert pool.status(large).campus == "north"
        assert pool.status(backlog).counts == {"queued": 3}


def test_one_waiting_job_moves_one_job_however_many_slots_come_free():
    pool, movers, large, on_south, _ = full_pool_with_a_large_job_waiting()
    for job in on_south[:4]:
        cancel(pool, job)
        pool.run(1.5)
    pool.run(60)
    assert pool.status(large).state == "running"
    assert [pool.status(job).campus for job in movers].count("south") == 1


def moved(pool, jobs):
    return sum(pool.status(job).campus == "south" for job in jobs)


def pool_with_replicas(north, *others, **light):
    """It is full, and three light jobs in the north have replicas. `others` are programs with options."""
    pool = Pool((*north, *SOUTH), plans(MIB))
    jobs = [start_on_north(pool, program, checkpoint_every=20.0, **options)[0] for program, options in others]
    movers = start_on_north(pool, LIGHT, LIGHT, LIGHT, checkpoint_every=20.0, **light)
    on_south = [pool.saved_job(checkpoint_every=60.0) for _ in SOUTH]
    pool.until(lambda: all(has_replica(pool, job) for job in movers))
    pool.submit(array=6)
    return pool, movers, jobs, on_south


def test_no_job_moves_for_a_restore_that_could_not_use_its_slot():
    special = [replace_desktop(each, labels=("gpu",)) for each in grid("north", 6, 1)[4:]]
    needs_gpu = (HEAVY, {"labels": ("gpu",)})
    pool, movers, (picky, _, plain), on_south = pool_with_replicas(
        (*grid("north", 4, 1), *special), needs_gpu, needs_gpu, (HEAVY, {})
    )
    for job in (picky, plain):
        pool.runner(job).power_off()
    pool.run(120)
    cancel(pool, *on_south)
    pool.run(60)
    assert [pool.status(job).state for job in (picky, plain)] == ["restoring", "running"]
    assert moved(pool, movers) == 1


def test_no_job_moves_off_a_host_that_has_no_disk_for_the_restore():
    roomy = [replace_desktop(each, labels=("roomy",)) for each in grid("north", 6, 1)[3:]]
    small = [replace_desktop(each, spare_disk=60 * MIB) for each in grid("north", 3, 1)]
    stays = (replace(LONG, safe_every=3, size=MIB), {"labels": ("roomy",)})
    pool, movers, (large, *_), on_south = pool_with_replicas(
        (*small, *roomy), (HEAVY, {}), stays, stays, checkpoint="exit"
    )
    assert pool.runner(large).desktop in roomy
    pool.runner(large).power_off()
    pool.run(120)
    for job in on_south[:3]:
        cancel(pool, job)
        pool.run(20)
    assert moved(pool, movers) == 0


def test_no_job_moves_for_a_restore_that_takes_a_slot_elsewhere_itself():
    pool, movers, (lost,), on_south = pool_with_replicas(grid("north", 4, 1), (LIGHT, {}))
    pool.until(lambda: has_replica(pool, lost))
    pool.runner(lost).power_off()
    pool.run(120)
    cancel(pool, *on_south)
    pool.run(30)
    assert (moved(pool, [lost]), moved(pool, movers)) == (1, 0)


@pytest.mark.parametrize("is_reclaimed", [True, False])
def test_a_job_moves_for_one_whose_host_was_reclaimed_but_not_for_one_that_was_released(is_reclaimed):
    pool, movers, (large,), on_south = pool_with_replicas(grid("north", 4, 1), (HEAVY, {}))
    if is_reclaimed:
        pool.runner(large).lend(False)
    else:
        pool.call(lambda core: core.control.hold("ada", large))
        pool.run(20)  # a new job takes its slot
        pool.call(lambda core: core.control.release("ada", large, ReleaseRequest()))
    pool.run(120)
    cancel(pool, on_south[0])
    pool.run(60)
    assert moved(pool, movers) == is_reclaimed


def test_a_new_controller_does_not_take_an_old_save_for_a_fresh_one():
    pool, movers, (large,), on_south = pool_with_replicas(grid("north", 4, 1), (HEAVY, {}))
    for job in movers:
        force_setattr(pool.starts(job)[0].program, "safe_every", 0)
    pool.runner(large).power_off()
    pool.run(1000)
    pool.controllers["north-site"].process.kill()
    pool.controllers["north-site"].start()
    pool.run(20)
    cancel(pool, on_south[0])
    pool.run(60)
    assert moved(pool, movers) == 0


def test_a_move_that_stalls_is_given_up_and_the_job_is_saved_again(monkeypatch):
    pool, movers, _, on_south, _ = full_pool_with_a_large_job_waiting(exchange_loss_seconds=60.0)
    monkeypatch.setattr(Inputs, "prepare", lambda *_: None)  # as when its software queues for an uplink
    cancel(pool, on_south[0])
    for _ in range(60):
        pool.run(5)
        assert max(pool.status(job).at_risk_seconds for job in movers) < 70


@pytest.mark.parametrize("delay", [0.0, 0.4])
@pytest.mark.parametrize(
    "victim", ["runner", "target", "north-site", "south-site", "broker", "the waiting job"]
)
def test_an_exchange_survives_the_loss_of_any_party(victim, delay):
    pool, movers, large, on_south, backlog = full_pool_with_a_large_job_waiting()
    target, [north] = pool.runner(on_south[0]), pool.controllers["north-site"].core._campuses.values()
    cancel(pool, on_south[0])
    pool.until(lambda: any(job.run.leaves_for for job in north.state.jobs.values()))
    [mover] = [job.id for job in north.state.jobs.values() if job.run.leaves_for]
    parties = {"runner": pool.runner(mover), "target": target, "broker": next(iter(pool.brokers.values()))}
    pool.run(delay)
    if victim == "the waiting job":
        cancel(pool, large)
    else:
        party = (parties | pool.controllers)[victim]
        party.power_off() if victim in ("runner", "target") else party.process.kill()
        pool.run(10)
        party.start()
    pool.run(60)
    for job in movers:
        pool.until_saved(job)
    for machine in pool.machines.values():
        if not machine.agent:
            machine.start()
    pool.finish(*movers, *on_south[1:], backlog, *[large] * (victim != "the waiting job"))
    pool.until_clean(700)


def test_a_restore_that_is_crossing_an_uplink_takes_a_slot_at_home_before_a_new_job_does():
    pool = Pool((*grid("north", 4, 1), *SOUTH), plans(MIB), replica_share=0.0)
    lost, ended, *_ = start_on_north(pool, *[replace(LONG, size=48 * MIB)] * 4, checkpoint_every=60.0)
    pool.runner(lost).power_off()
    pool.until(lambda: "south" in pool.status(lost).reason, 400)
    backlog = pool.submit(array=12)
    pool.run(10)
    queued = pool.status(backlog).counts["queued"]
    cancel(pool, ended)
    pool.until_state(lost, "running", 10)
    assert pool.status(lost).campus == "north"
    pool.until(lambda: pool.status(backlog).counts["queued"] == queued - 1, 30)  # the slot that it gave up


@pytest.mark.parametrize("leave", [Machine.power_off, lambda machine: machine.lend(False)])
def test_so_does_a_small_one_whose_copy_the_other_campus_keeps_refusing(monkeypatch, leave):
    pool = Pool((*grid("north", 4, 1), *SOUTH), replica_share=0.0)
    lost, ended, *_ = start_on_north(pool, *[LONG] * 4, checkpoint_every=60.0)

    def refuse(self, order, host, sender):
        self._state.forward(host, TransferFailed(order.job, order.id, TransferFault.BUSY))

    monkeypatch.setattr(RemoteBookings, "admit", refuse)
    leave(pool.runner(lost))
    pool.until(lambda: "south" in pool.status(lost).reason, 400)
    pool.run(15)
    cancel(pool, ended)
    pool.until_state(lost, "running", 10)
    assert pool.status(lost).campus == "north"


def test_a_first_copy_that_takes_longer_than_the_interval_still_arrives():
    pool = Pool((*NORTH, *SOUTH), plans(MIB), longest_interval_seconds=20.0)
    [job] = start_on_north(pool, replace(LONG, size=16 * MIB, delta_size=1000), checkpoint_every=None)
    pool.until(lambda: has_replica(pool, job), 200)  # it takes 71 s
    for _ in range(3):
        pool.until_saved(job, 25)


def test_restores_do_not_all_book_a_campus_whose_uplink_refuses_their_copies(monkeypatch):
    pool = Pool((*grid("north", 3, 4), *SOUTH), plans(MIB), replica_share=0.0)
    jobs = start_on_north(pool, *[replace(LONG, size=64 * MIB)] * 12, checkpoint_every=60.0)

    def refuse(self, order, host, sender):
        self._state.forward(host, TransferFailed(order.job, order.id, TransferFault.BUSY))

    monkeypatch.setattr(RemoteBookings, "admit", refuse)
    switch_off(pool, "north-a")
    pool.run(400)
    assert sum("south" in pool.status(job).reason for job in jobs) == 1


def test_a_campus_that_takes_no_replica_is_searched_only_a_few_times_at_once(monkeypatch):
    searches = []
    monkeypatch.setattr(replicas, "MOST_SEARCHES", 2)
    monkeypatch.setattr(replicas, "_host_for_replica", lambda state, *_: searches.append(state.clock.now))
    pool = Pool((*NORTH, *SOUTH))
    start_on_north(pool, *[LIGHT] * 4, checkpoint_every=60.0)
    pool.run(30)
    assert max(map(searches.count, searches)) == 2


def test_small_first_copies_that_set_out_together_leave_the_vault_its_share():
    pool = Pool((*grid("north", 4, 6), *SOUTH), plans(16 * MIB))
    jobs = start_on_north(pool, *[LIGHT] * 20, checkpoint_every=60.0)
    uplink, shares = pool.controllers["north-site"].core._campuses["north"].state.fleet.uplink.outward, []
    while not all(has_replica(pool, job) for job in jobs):
        assert pool.clock.now < 600
        pool.run(0.02)
        shares.append(uplink.granted / uplink.budget)
    assert 0 < median(filter(None, shares)) < 0.6


def test_no_first_copy_sets_out_during_a_rush_of_first_saves(monkeypatch):
    monkeypatch.setattr(replicas, "RUSH", 1)
    pool = Pool((*grid("north", 3, 3), *SOUTH), (CampusPlan("north", host_link=4 * MIB), CampusPlan("south")))
    plan = replicas.Replicas.plan
    monkeypatch.setattr(replicas.Replicas, "plan", lambda _: None)
    [job] = start_on_north(pool, LIGHT, checkpoint_every=10.0)
    array = pool.submit(HEAVY, array=2, campuses=("north",))
    pool.run(5)
    monkeypatch.setattr(replicas.Replicas, "plan", plan)
    pool.run(40)
    assert not (has_replica(pool, job) or pool.status(f"{array}.0").saved_checkpoint)
    pool.until(lambda: has_replica(pool, job), 600)
