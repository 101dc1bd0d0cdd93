"""What thousands of waiting jobs cost, and that what placement remembers is what it would work out."""

from math import inf

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, Desktop, grid
from tests.chaos.scripted import Pool
from tests.site.test_site_futile_work import north
from tests.site.test_site_turns import STORES
from tidepool.model.fleet import HostState, disk_to_start
from tidepool.model.process_limits import ProcessLimits
from tidepool.site.fleet import Host, left_of
from tidepool.site.job import Job, RunPhase
from tidepool.site.placement.holders import HolderPlacement
from tidepool.site.placement.runners import RunnerPlacement
from tidepool.site.reconcile import queue as slot_queue

WAITERS = 2000


def crowd(pool, count=WAITERS, **needs):
    """Restores that only the queue knows of."""
    campus = north(pool)
    first, queue = next(iter(campus.state.jobs.values())), campus._reconciler.queue
    record = replace(first.record, runner=None, needs=replace(first.record.needs, **needs))
    jobs = [Job(replace(record, id=f"9.{queue.length + n}"), first.spec, 0.0) for n in range(count)]
    for job in jobs:
        queue.join(job)
    return queue, jobs


def count_calls(monkeypatch, owner, name):
    calls, plain = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: calls.append(1) or plain(*arguments))
    return calls


@pytest.fixture
def pool():
    pool = Pool(tuple(Desktop(f"h{n}", "north", f"lab{n % 3}", 4) for n in range(60)))
    pool.saved_job()
    return pool


def offer(pool, queue, reconcile, is_new=True):
    state = north(pool).state
    state.freed = dict.fromkeys(state.fleet.hosts.values() if is_new else ())
    queue._offered_all_at = state.clock.now
    queue.offer_slots(reconcile, [])


def test_free_hosts_cost_nothing_to_the_jobs_that_they_do_not_fit(pool, monkeypatch):
    queue, _ = crowd(pool, cores=64)
    _, fitting = crowd(pool, 1)
    looks, offered = count_calls(monkeypatch, Job, "has_slot_on"), []
    offer(pool, queue, lambda job: offered.append(job) or True)
    assert offered == fitting and len(looks) == 1


def test_an_offer_that_runs_out_of_time_wakes_a_job_for_each_slot_and_later_goes_on(pool):
    queue, jobs = crowd(pool)
    woken, offered = [], []
    offer(pool, queue, lambda job: bool(woken.append(job)))
    assert woken == jobs[: 60 * 4 - 1]
    offer(pool, queue, lambda job: offered.append(job) or True, is_new=False)
    assert offered == jobs


def test_an_offer_to_jobs_of_many_shapes_is_made_in_slices(pool, monkeypatch):
    for n in range(WAITERS):
        queue, _ = crowd(pool, 1, memory=(1 << 40) + n)
    _, fitting = crowd(pool, 1)
    looks, offered = count_calls(monkeypatch, slot_queue, "_has_room"), []
    for turn in range(10):
        looks.clear()
        offer(pool, queue, lambda job: offered.append(job) or True, is_new=turn == 0)
        assert len(looks) <= slot_queue.MOST_LOOKS
    assert offered == fitting


def test_keeping_hosts_for_a_crowd_does_not_go_through_them_for_each_job(pool, monkeypatch):
    queue, jobs = crowd(pool, cores=4)
    looks = count_calls(monkeypatch, Host, "room_for")
    queue._offered_all_at = -inf
    queue.offer_slots(lambda job: True, [])
    kept = [job for host in north(pool).state.fleet.hosts.values() for job in host.reservations]
    assert sorted(kept) == sorted(job.id for job in jobs[:60])
    assert len(looks) < 10 * 60


def test_a_long_queue_sleeps_until_one_of_its_jobs_finds_a_host(pool):
    queue, jobs = crowd(pool)
    state = north(pool).state
    for job in jobs:
        job.deadline = state.clock.now + queue.recheck_seconds(job)
    assert sum(job.deadline < state.clock.now + 20 for job in jobs) < WAITERS / 4
    jobs[-1].run.candidate = object()
    queue.leave(jobs[-1])
    assert [job for job in jobs if job.deadline == state.clock.now] == jobs[:2]


def test_a_job_forgets_where_it_could_run_when_its_record_changes():
    pool = Pool((*grid("north", 3, 1), Desktop("low", "north", "north-z", limits=ProcessLimits(100, MIB))))
    job = north(pool).state.jobs[pool.saved_job()]
    host, first = north(pool).host("low"), job.record
    for record, could in (
        (first, True),
        (replace(first, needs=replace(first.needs, cores=9, disk=MIB)), False),
        (replace(first, saved=replace(first.saved, limits=ProcessLimits(100, MIB))), True),
        (replace(first, saved=replace(first.saved, limits=ProcessLimits(101, MIB))), False),
    ):
        job.record = record
        assert job.could_run_on(host) is could
        assert job.room_on(host).disk == disk_to_start(record, job.spec, 0, host.offer.total.disk)


def test_the_lists_of_hosts_follow_the_hosts():
    pool = Pool(tuple(Desktop(f"h{n}", "north", f"lab{n % 3}", 1 + n % 4) for n in range(9)))
    pool.submit(array=12)
    faults = {
        20: lambda: pool.machines["h3"].kill(),
        40: lambda: pool.machines["h2"].lend(False),
        60: lambda: pool.call(lambda core: core.drainer.set(pool.machines["h7"].node, True)),
        80: lambda: pool.machines["h3"].start(),
    }
    for step in range(120):
        faults.get(step, list)()
        pool.run(0.25)
        fleet = north(pool).state.fleet
        hosts = list(fleet.hosts.values())
        for host in hosts:
            assert host.takes_more == (host.state is HostState.READY and not host.drained)
            assert host.unbooked == left_of(host.room, host.bookings.values())
        listed = [
            (host.name, cores.free)
            for lab in fleet.home_labs
            for cores, group in lab.free_by_cores.items()
            for host in group
        ]
        free = [host for host in hosts if host.takes_more and host.unbooked.slots]
        assert sorted(listed) == sorted((host.name, host.unbooked.free.cores) for host in free)
        offers = [host.offer for host in hosts if host.in_touch]
        assert fleet.offers["north"] == {offer: offers.count(offer) for offer in offers}


def test_the_load_of_a_long_queue_is_counted_seldom_and_soon(pool, monkeypatch):
    campus, (queue, _) = north(pool), crowd(pool, cores=64)
    now = campus.state.clock.now
    queue._offered_all_at, campus._chores_at = now, inf
    counts = count_calls(monkeypatch, slot_queue.SlotQueue, "expected")
    for turn in range(10):
        campus.state.unpublished[campus.host("h0")] = None
        campus.drain(now + turn / 1000, 0.0)
    assert len(counts) == 1 and campus.next_wake < now + 0.25
    campus.drain(now + 0.25, 0.0)
    assert len(counts) == 2


def test_a_vain_search_for_a_holder_with_a_slot_is_made_once_a_turn(pool, monkeypatch):
    state = north(pool).state
    (job,), placement = state.jobs.values(), HolderPlacement(state)
    for host in state.fleet.hosts.values():
        host.holder_of = dict.fromkeys(map(str, range(100, 116)))
    looks = count_calls(monkeypatch, HolderPlacement, "_stands_by")
    assert not any(placement.holder_with_slot(job, None, []) for _ in range(100))
    assert len(looks) < 2 * 60
    (free := north(pool).host("h59")).holder_of = {}
    state.clock.now += 0.001
    assert placement.holder_with_slot(job, None, []) is free


def test_a_host_where_a_job_has_failed_does_not_win_its_lab_by_having_more_cores_free(monkeypatch):
    pool = Pool((Desktop("wide", "north", "lab0", 8), Desktop("narrow", "north", "lab0", 8), *STORES))
    state = north(pool).state
    job = state.jobs[pool.saved_job()]
    wide, narrow = map(north(pool).host, ("wide", "narrow"))
    for host, cores in (wide, 7), (narrow, 1):
        host.room = replace(host.room, free=replace(host.room.free, cores=cores))
        state.host_changed(host)
    placement = RunnerPlacement(state, lambda *_: True)
    assert placement.runner(job, [], 0.0, lambda host: False) is wide
    monkeypatch.setattr(state.health, "failed_on", lambda job: [wide])
    assert placement.runner(job, [], 0.0, lambda host: False) is narrow


def test_jobs_that_cross_to_another_campus_are_not_looked_at_for_each_word_of_a_free_host(monkeypatch):
    pool = Pool((*grid("north", 3, 1), *grid("south", 1, 1)))
    jobs = [pool.saved_job() for _ in range(2)]
    campus = north(pool)
    state, offers = campus.state, []
    job = next(state.jobs[each] for each in jobs if each in state.jobs)
    free = next(host for lab in state.fleet.home_labs for host in lab.free)
    state.fleet.other_campuses["south"].expects[job.id] = MIB
    monkeypatch.setattr(campus._reconciler.queue, "offer_slots", lambda _, crossing: offers.append(crossing))

    def offered(phase, freed=()):
        job.run.phase, state.freed, state.has_free_slot = phase, dict.fromkeys(freed), True
        campus._offer_slots(bool)
        return job in offers[-1]

    state.clock.now += 1
    assert [offered(RunPhase.PREPARING) for _ in range(3)] == [True, False, False]
    assert offered(RunPhase.PREPARING, [free]) and not offered(RunPhase.MOVING, [free])
