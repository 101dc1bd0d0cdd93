"""A choice of a host is made again once it proves poor."""

from random import Random

import pytest
from msgspec.structs import replace

from drills.chaos.duties import Duties
from drills.chaos.layout import MIB, Desktop, grid
from drills.chaos.machine import Machine
from drills.chaos.peers import Peers, sleep
from drills.chaos.users import Users
from drills.chaos.verdict import Broken
from tests.chaos.scripted import LONG, Pool
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.host_messages import TransferFault
from tidepool.model.spec import Bundle, Origin
from tidepool.site.copies.holders import Holders
from tidepool.site.job import Job
from tidepool.site.links.transfers import Transfers


def test_a_clone_that_reaches_a_new_controller_first_costs_its_twin_no_job():
    pool = Pool()
    twin = pool.runner(job := pool.saved_job())
    pool.machines["clone"] = clone = Machine(pool, twin.desktop, "clone")
    clone.disk = twin.disk.image()
    clone.start()
    [controller] = pool.controllers.values()
    pool.cut([twin.node], pool.controllers)
    controller.process.kill()
    controller.start()
    pool.run(5)
    pool.heal()
    pool.run(60)
    assert [run.machine for run in pool.starts(job)] == [twin]


def test_saves_go_on_while_a_copy_comes_home_across_a_thin_uplink():
    north = [Desktop(f"north-{lab}1", "north", f"north-{lab}") for lab in "ab"]
    south = [Desktop(f"south-{lab}1", "south", f"south-{lab}", 0) for lab in "ab"]
    pool = Pool((*north, *south), (CampusPlan("north", uplink=2 * MIB),))
    *others, near = (pool.machines[each.name] for each in (*south, *north))
    for machine in (*others, near):
        machine.kill()
    for machine in others:
        machine.start()
    pool.run(10)
    job = pool.saved_job(replace(LONG, size=200 * MIB, delta_size=MIB), 900, checkpoint_every=10.0)
    pool.until_saved(job)
    near.start()
    for _ in range(5):
        pool.until_saved(job, 130)
    assert near in pool.holders(job)


def test_so_they_do_if_the_whole_capture_goes_stale_in_a_queue(monkeypatch):
    ceiling, queued = Transfers._ceiling, []

    def queue_the_first(self, job, leg):
        if not queued and leg.way.target.name == "north-b1":
            queued.append(leg)
        return 1.0 if leg in queued else ceiling(self, job, leg)

    monkeypatch.setattr(Transfers, "_ceiling", queue_the_first)
    test_saves_go_on_while_a_copy_comes_home_across_a_thin_uplink()


def test_a_job_whose_snapshot_outgrows_its_host_is_saved_all_the_same():
    small = Desktop("small", "north", "north-d", spare_disk=40 * MIB)
    pool = Pool((*grid("north", 3, 1), small), imitates_snapshots=True)
    *roomy, _ = pool.machines.values()
    for machine in roomy:
        machine.lend(False)
    pool.run(5)
    pool.until_state(job := pool.submit(replace(LONG, size=240 * MIB), memory=256 * MIB), "running")
    for machine in roomy:
        machine.lend(True)
    pool.until_saved(job, 600)


def test_it_is_not_started_over_on_a_host_that_has_no_room_either():
    hosts = [Desktop(lab, "north", f"north-{lab}", spare_disk=(40 + n) * MIB) for n, lab in enumerate("abcd")]
    pool = Pool(hosts, imitates_snapshots=True)
    _, *larger = pool.machines.values()
    for machine in larger:
        machine.lend(False)
    pool.run(5)
    pool.until_state(job := pool.submit(replace(LONG, size=240 * MIB), memory=256 * MIB), "running")
    for machine in larger:
        machine.lend(True)
    pool.run(300)
    assert pool.status(job).epoch == 1


def test_a_restore_that_waits_for_a_labs_link_takes_a_slot_that_comes_free_elsewhere():
    far = [Desktop(f"far{n}", "north", "north-z") for n in range(2)]
    pool = Pool(
        (*grid("north", 4, 1), *far), (CampusPlan("north", labs=(LabPlan("north-z", link=2 * MIB),)),)
    )
    for each in far:
        pool.machines[each.name].lend(False)
    pool.run(5)
    *lost, other, last = (pool.saved_job(replace(LONG, size=200 * MIB)) for _ in range(4))
    for each in far:
        pool.machines[each.name].lend(True)
    for job in lost:
        pool.runner(job).lend(False)
    pool.until(lambda: all("on far" in pool.status(job).reason for job in lost))
    for job in (other, last):
        pool.call(lambda core, job=job: core.control.cancel("ada", job))
    pool.until(lambda: any(pool.status(job).state == "running" for job in lost))


def test_so_does_one_that_goes_on_from_its_last_capture(monkeypatch):
    far = [Desktop(f"far{n}", "north", "north-z") for n in range(2)]
    plan = CampusPlan("north", labs=(LabPlan("north-z", link=2 * MIB),), daily_writes=MIB)
    pool = Pool((*grid("north", 4, 1), *far), (plan,), imitates_snapshots=True)
    for each in far:
        pool.machines[each.name].lend(False)
    pool.run(5)
    heavy = replace(LONG, size=200 * MIB, delta_size=200 * MIB, step_seconds=10)
    *lost, other, last = (pool.saved_job(heavy, checkpoint_every=None) for _ in range(4))
    pool.run(1000)
    monkeypatch.setattr("drills.chaos.machine.Random", lambda _: Random(10))  # owners spare the memory
    for each in far:
        pool.machines[each.name].lend(True)
    for job in lost:
        pool.runner(job).lend(False)
    pool.until(lambda: all("on far" in pool.status(job).reason for job in lost))
    for job in (other, last):
        pool.call(lambda core, job=job: core.control.cancel("ada", job))
    pool.until(lambda: any(len(pool.starts(job)) == 2 for job in lost), 60)
    assert all(pool.oracle.records[job].trial for job in lost if len(pool.starts(job)) == 2)


def test_the_simulation_objects_if_such_a_job_stays_on_its_small_host(monkeypatch):
    def watch(pool, job, seconds):
        (users := Users(pool, pool.random)).owners[job] = "ada"
        pool.run_until(Duties(pool, users).check, 200, step=2.0)

    monkeypatch.setattr(Pool, "until_saved", watch)
    test_a_job_whose_snapshot_outgrows_its_host_is_saved_all_the_same()
    monkeypatch.setattr("tidepool.site.reconcile.running.move_from_small_host", lambda *_: None)
    with pytest.raises(Broken, match="could have been saved"):
        test_a_job_whose_snapshot_outgrows_its_host_is_saved_all_the_same()


def test_a_slot_that_is_kept_for_a_resumed_job_is_shown_to_other_campuses():
    pool = Pool((*grid("north", 3, 1), *grid("south", 3, 1)))
    job = pool.saved_job()
    record = pool.oracle.records[job]
    campus = pool.controllers[f"{record.campus}-site"].core._campuses[record.campus]
    origin = Origin(Bundle("0" * 64, 1), 1, platform=record.saved.platform)
    spec = replace(campus.state.jobs[job].spec, resume=origin)
    resumed = Job(replace(record, id="9", epoch=0, saved=None, runner=None), spec, 0.0)
    campus._reconciler.queue.reservations.keep(resumed, 0.0, 0.0)
    [kept] = [host for host in campus.state.fleet.hosts.values() if host.reservations]
    assert resumed.is_restore and kept.info.room.slots == 1


def test_a_save_goes_back_to_a_sound_holder_when_a_better_one_gets_no_copy(monkeypatch):
    pool = Pool(grid("north", 4, 2))
    job = pool.saved_job(checkpoint_every=5)
    holders, receive, offered = pool.holders(job), Peers._receive, []

    async def stall(peers, session):
        while session.agent.machine not in holders and session.is_current:
            offered.append(session)
            await sleep(1.0)
        return await receive(peers, session) if session.is_current else TransferFault.BROKEN

    monkeypatch.setattr(Peers, "_receive", stall)
    monkeypatch.setattr(Holders, "_lacks_free_slot", lambda _, job, kept: True)
    pool.until(lambda: offered)
    for _ in range(5):
        pool.until_saved(job, 20)
    assert set(pool.holders(job)) == set(holders)
