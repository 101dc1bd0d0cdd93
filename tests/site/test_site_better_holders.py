"""A host that will not do for a copy is not asked again and again, and hides no other."""

from msgspec.structs import replace

from drills.chaos.layout import MIB, SLOT, Desktop, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_alone import cut_off
from tests.site.test_site_drafts import THIN, record
from tests.site.test_site_trials import drafted_job
from tidepool.host.core.events import Going
from tidepool.model.fleet import CampusPlan
from tidepool.site.placement.disk import disk_for
from tidepool.site.services.speeds import FLAPS

WHOLE = replace(LONG, size=32 * MIB, delta_size=32 * MIB)
FAR = Desktop("south-a1", "south", "south-a", architecture="none")


def state_of(pool):
    return pool.controllers["north-site"].core._campuses["north"].state


def test_a_near_host_that_was_full_hides_no_other_from_a_copy_that_crosses_an_uplink():
    plans = (CampusPlan("north", uplink=MIB // 8),)
    pool = Pool((*grid("north", 4, 1), *grid("south", 1, 1)), plans)
    (late := pool.machines["north-d1"]).power_off()
    pool.machines["south-a1"].lend(False)
    pool.run(30)
    job = pool.saved_job(WHOLE)
    pool.machines["south-a1"].lend(True)
    pool.holders(job)[0].agent.has_room_for = lambda *_: False
    pool.until(lambda: any(not host.local for host in state_of(pool).jobs[job].save.holders))
    pool.run(20)
    late.start()
    pool.until_saved(job, 60)


def test_a_near_host_that_keeps_breaking_off_is_better_than_a_thin_uplink():
    pool = Pool((*grid("north", 3, 1), FAR), (CampusPlan("south", uplink=MIB // 8),))
    state = state_of(pool)
    for lab in "abc" * FLAPS:
        state.speeds.came_back(state.fleet.hosts[f"north-{lab}1"])
    job = pool.saved_job(WHOLE, 60)
    pool.until_saved(job, 60)


def test_a_trial_is_saved_by_its_own_capture_if_an_old_host_cannot_hold_its_origin():
    new = [Desktop(f"north-a{n}", "north", "north-a", labels=("new",), sees_signals=True) for n in (1, 2)]
    pool = Pool((*new, Desktop("north-b1", "north", "north-b", is_old=True)), imitates_snapshots=True)
    job = pool.saved_job(labels=("new",))
    cut_off(pool)
    for starts in (2, 3):
        pool.run(20)
        host = pool.starts(job)[-1].machine
        host.stop_agent(Going.RESTART)
        pool.until(lambda host=host: host.agent is None)
        for machine in pool.machines.values():  # so that the last has no draft of its own yet
            machine.declines = starts == 3
        host.start()
        pool.until(lambda starts=starts: len(pool.starts(job)) == starts)
    pool.run(20)
    pool.heal()
    pool.run(10)
    for machine in pool.machines.values():
        machine.declines = False
    pool.until(lambda: record(pool, job).epoch == pool.starts(job)[2].epoch, 30)


def test_a_lost_jobs_draft_is_not_offered_without_end_to_a_peer_that_refuses_it():
    pool = Pool(grid("north", 3, 3), THIN, link_fill=0.02)
    job = drafted_job(pool)
    save, instance = state_of(pool).jobs[job].save, pool.runner(job).agent.core._shares[job].instance
    instance._pace.must_be_whole = lambda _: True
    pool.until(lambda: save.draft_peer and save.capture.proposal.base is None, 600)
    for machine in pool.machines.values():
        pool.barriers.rates[machine.node] = MIB
    peer = pool.machines[save.draft_peer.name]
    pool.runner(job).shut_down()
    pool.run(0.2)
    peer.lend(False)
    before = pool.traffic.messages
    pool.run(5)
    assert pool.traffic.messages - before < 300


def test_a_holder_is_not_given_the_disk_that_is_booked_for_the_copy_of_a_restore():
    pool = Pool()
    name, state = pool.saved_job(), state_of(pool)
    job = state.jobs[name]
    host = next(each for each in state.fleet.hosts.values() if name not in each.holdings)
    before = disk_for(job, host, state)
    host.booked_copies["9"] = 60 * MIB
    state.book(host, "9", SLOT)
    assert disk_for(job, host, state) == before - SLOT.disk - 60 * MIB
