"""A job that has lost its host shares another's memory or cores, until a slot comes free."""

import pytest
from msgspec.structs import replace

from drills.chaos.disk import Disk
from drills.chaos.layout import MIB, Desktop
from drills.chaos.program import Program
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_futile_work import north
from tidepool.broker.core.schema import Account
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.views import ReleaseRequest
from tidepool.policy.bandwidth import Priority
from tidepool.site.links.transfers import Transfers
from tidepool.site.placement.holders import HolderPlacement

GIB = 1024 * MIB
SMALL = replace(LONG, uses=(64 * MIB, 64 * MIB))


def full_pool(program=SMALL, memory=GIB, slots=1, jobs_a_core=2, hosts=4, **options):
    """Each host lends 2 GiB and runs one job. The last job's host is then lost."""
    desktops = tuple(
        Desktop(
            f"h{n}",
            "north",
            f"lab{n}",
            slots,
            20 * GIB,
            slot_memory=2 * GIB // slots,
            jobs_a_core=jobs_a_core,
        )
        for n in range(hosts)
    )
    pool = Pool(desktops, imitates_snapshots=True)
    *others, job = (pool.saved_job(program, memory=memory, **options) for _ in desktops)
    (lost := pool.runner(job)).kill()
    return pool, job, others, lost


def neighbour_of(pool, job, others):
    pool.until(lambda: pool.status(job).epoch > 1 and pool.status(job).state == "running", 10)
    return next(each for each in others if pool.runner(each) is pool.runner(job))


def test_it_shares_cores_and_then_moves_to_a_free_slot_ahead_of_the_queue():
    pool, job, others, lost = full_pool()
    neighbour = neighbour_of(pool, job, others)
    queued = pool.submit(SMALL, memory=GIB)
    pool.run(100)
    for view in map(pool.status, (job, neighbour)):
        assert (view.reason_code, view.core_share) == ("shares_cores", 0.5)
        assert "50%" in view.reason
    lost.start()
    pool.until(lambda: pool.runner(job) is lost, 30)
    pool.run(30)
    assert [(pool.status(each).reason, pool.status(each).core_share) for each in (job, neighbour)] == [
        ("", None)
    ] * 2
    assert pool.status(queued).state == "queued"
    assert [len(pool.starts(each)) for each in others] == [1, 1, 1]
    pool.finish(job, *others, queued)


def test_it_leaves_shared_cores_for_idle_ones_beside_memory_that_is_promised():
    narrow = [
        Desktop(f"h{n}", "north", f"lab{n}", 1, 20 * GIB, slot_memory=2 * GIB, jobs_a_core=2)
        for n in range(4)
    ]
    wide = Desktop("wide", "north", "lab4", 2, 20 * GIB, ("wide",), slot_memory=GIB, jobs_a_core=1)
    pool = Pool((*narrow, wide), imitates_snapshots=True)
    pool.saved_job(SMALL, memory=1536 * MIB, labels=("wide",))
    brief = pool.saved_job(SMALL, memory=512 * MIB, labels=("wide",))
    *others, job = (pool.saved_job(SMALL, memory=GIB) for _ in narrow)
    pool.runner(job).kill()
    pool.until(lambda: pool.status(job).core_share and pool.status(job).epoch > 1)
    assert pool.status(job).host != "wide"
    pool.call(lambda core: core.control.cancel("ada", brief))
    pool.until(lambda: pool.status(job).host == "wide" and not pool.status(job).core_share, 60)
    pool.finish(job, *others)


def test_it_shares_no_cores_while_some_of_its_lab_is_left():
    desktops = [
        Desktop(f"h{n}", "north", f"lab{n // 2}", 1, 20 * GIB, slot_memory=2 * GIB, jobs_a_core=2)
        for n in range(6)
    ]
    pool = Pool(tuple(desktops), imitates_snapshots=True)
    *_, job = (pool.saved_job(SMALL, memory=GIB) for _ in desktops)
    (lost := pool.runner(job)).kill()
    pool.run(30)
    assert pool.status(job).reason_code == "restore_waits_for_slot"
    for each in pool.machines.values():
        if each.desktop.lab == lost.desktop.lab:
            each.kill()
    pool.until(lambda: pool.status(job).core_share, 30)


def test_no_host_of_an_earlier_release_is_asked_to_share():
    pool, job, *_ = full_pool(jobs_a_core=0)
    pool.run(60)
    assert pool.status(job).reason_code == "restore_waits_for_slot"


def test_a_released_job_waits_for_a_slot():
    pool, job, others, _ = full_pool()
    neighbour_of(pool, job, others)
    pool.call(lambda core: core.control.hold("ada", job))
    pool.until_state(job, "held")
    pool.call(lambda core: core.control.release("ada", job, ReleaseRequest()))
    pool.run(60)
    assert pool.status(job).state != "running"


def test_time_limits_and_usage_count_only_the_cores_that_a_job_gets():
    pool, job, others, _ = full_pool(replace(SMALL, steps=1000, lingers=False), time_limit=300.0)
    neighbour = neighbour_of(pool, job, others)
    for each in (job, *others):
        pool.until_state(each, "failed", 700)
    for each in (job, neighbour):
        assert len(pool.oracle.output(pool.oracle.records[each])) == pytest.approx(300, abs=8)
    pool.run(5)
    [row] = pool.leader.meter.report(Account("ada", False, 1, 0), None, None).users
    assert row.core_seconds == pytest.approx(4 * 300, abs=25)


def test_the_allowance_for_shared_cores_moves_with_the_job():
    pool, job, others, lost = full_pool(replace(SMALL, steps=1000, lingers=False), time_limit=300.0)
    neighbour_of(pool, job, others)
    pool.run(200)
    lost.start()
    pool.until_state(job, "failed", 700)
    assert pool.runner(job) is lost
    assert len(pool.oracle.output(pool.oracle.records[job])) == pytest.approx(300, abs=8)


def test_it_is_saved_and_leaves_when_jobs_grow_into_the_memory_that_it_shares():
    growing = Program(steps=300, uses=(64 * MIB, 1900 * MIB))
    pool, job, others, lost = full_pool(growing, 2 * GIB, slots=2, jobs_a_core=1, checkpoint_every=None)
    neighbour = neighbour_of(pool, job, others)
    assert not pool.status(job).reason
    pool.until(lambda: pool.status(job).reason_code == "restore_waits_for_slot", 200)
    lost.start()
    pool.finish(job, *others)
    _, guest, last = pool.starts(job)
    assert len(guest.lines) - len(last.began_with) <= 1 < len(guest.lines) - len(guest.began_with)
    assert (len(pool.starts(neighbour)), pool.status(job).retries_used) == (1, 0)


def test_a_job_that_saves_itself_counts_on_no_memory_that_is_promised():
    pool, job, *_ = full_pool(memory=2 * GIB, slots=2, checkpoint="exit")
    pool.run(60)
    assert pool.status(job).reason_code == "restore_waits_for_slot"


def test_the_copy_of_a_job_that_only_leaves_shared_cores_yields_to_restores(monkeypatch):
    pool, job, others, _ = full_pool(hosts=5)
    neighbour_of(pool, job, others)
    ship, priorities = Transfers.ship, set()

    def note(transfers, shipped, shipping, sources, target):
        if shipped.is_prepared_on(target):
            priorities.add(shipping.priority)
        return ship(transfers, shipped, shipping, sources, target)

    monkeypatch.setattr(Transfers, "ship", note)
    monkeypatch.setattr(HolderPlacement, "holder_with_slot", lambda *_: None)
    pool.run(20)
    free = next(each for each in others if pool.runner(each) not in (pool.runner(job), *pool.holders(job)))
    target = pool.runner(free)
    pool.call(lambda core: core.control.cancel("ada", free))
    pool.until(lambda: pool.runner(job) is target, 60)
    assert priorities == {Priority.REPAIR}


def two_to_a_lab(plans=()):
    desktops = [
        Desktop(f"h{n}", "north", f"lab{n // 2}", 1, 20 * GIB, slot_memory=2 * GIB, jobs_a_core=2)
        for n in range(10)
    ]
    pool = Pool(tuple(desktops), plans, imitates_snapshots=True)
    jobs = [pool.saved_job(SMALL, memory=GIB) for _ in desktops]
    return pool, {pool.runner(job).node: job for job in jobs}


def closing_at(seconds):
    return (
        CampusPlan("north", labs=(LabPlan("lab0", closes_at=seconds), LabPlan("lab1", closes_at=seconds))),
    )


@pytest.mark.parametrize("plans", [(), closing_at(18 * 3600)], ids=["open all night", "closes much later"])
def test_it_shares_cores_as_soon_as_the_last_host_of_its_lab_is_missed(plans):
    pool, jobs = two_to_a_lab(plans)
    hosts = ("h0", "h2", "h1", "h3")
    for host in hosts:
        pool.machines[host].power_off()
        pool.run(0.5)
    pool.until(lambda: all(len(pool.starts(jobs[host])) > 1 for host in hosts), 6)


@pytest.mark.parametrize("late", [-60, 60])
def test_it_shares_no_cores_when_its_lab_goes_off_at_closing_time(late):
    pool, jobs = two_to_a_lab(closing_at(600))
    pool.run(600 + late - pool.clock.now)
    for host in ("h0", "h1"):
        pool.machines[host].power_off()
    pool.run(30)
    assert pool.status(jobs["h0"]).reason_code == "restore_waits_for_slot"


def test_when_a_lab_returns_its_jobs_set_out_a_few_at_a_time_and_repeat_little():
    def desktop(name, lab):
        return Desktop(name, "north", lab, 1, 20 * GIB, slot_memory=2 * GIB, jobs_a_core=2)

    desktops = [desktop(f"h{n}", f"lab{n % 4}") for n in range(12)] + [
        desktop(f"x{n}", "x") for n in range(8)
    ]
    plan = CampusPlan("north", labs=(LabPlan("x", 4 * MIB),))
    pool = Pool(tuple(desktops), (plan,), imitates_snapshots=True, least_moves=2)
    program = replace(SMALL, size=16 * MIB, delta_size=MIB // 16)
    jobs = [pool.submit(program, memory=GIB, checkpoint_every=30.0) for _ in desktops]
    pool.until(lambda: all(pool.status(job).saved_checkpoint for job in jobs), 300)
    lab = [machine for name, machine in pool.machines.items() if name.startswith("x")]
    lost = [job for job in jobs if pool.runner(job) in lab]
    for machine in lab:
        machine.power_off()
    pool.until(lambda: all(pool.status(job).core_share for job in lost))
    for machine in lab:
        machine.replace_disk(Disk())
        machine.start()
    runs, most, booked = [north(pool).state.jobs[job].run for job in lost], 0, 0
    while not all(pool.runner(job) in lab for job in lost):
        assert pool.clock.now < 900
        pool.run(0.1)
        most = max(most, sum(bool(run.candidate and run.candidate.asked_at is None) for run in runs))
        booked = max(booked, sum(run.next_host is not None for run in runs))
    assert most <= 3 and booked == 8
    pool.until(lambda: all(len(pool.starts(job)) == 3 for job in lost))
    for _, shared, last in map(pool.starts, lost):
        assert len(shared.lines) - len(last.began_with) < 10


def test_a_restore_that_queues_for_an_uplink_shares_cores_once_its_whole_lab_is_missed():
    near = [
        Desktop(f"h{n}", "north", f"lab{n // 2}", 1, 20 * GIB, slot_memory=2 * GIB, jobs_a_core=2)
        for n in range(10)
    ]
    far = Desktop("far", "south", "south-a", 1, 20 * GIB, slot_memory=2 * GIB)
    pool = Pool((*near, far), (CampusPlan("south", uplink=MIB),), imitates_snapshots=True, replica_share=0.0)
    pool.machines["far"].lend(False)
    pool.run(1)
    jobs = [pool.saved_job(replace(SMALL, size=32 * MIB), memory=GIB) for _ in near]
    job = next(each for each in jobs if pool.runner(each).node == "h0")
    pool.machines["far"].lend(True)
    pool.machines["h0"].power_off()
    run = north(pool).state.jobs[job].run
    pool.until(lambda: run.candidate and not run.candidate.host.local, 200)
    pool.machines["h1"].power_off()
    pool.until(lambda: len(pool.starts(job)) > 1, 20)
    assert pool.starts(job)[-1].machine.desktop.campus == "north"
