"""Saves, repairs and restores on full links."""

from collections import Counter
from dataclasses import replace as replace_desktop

import pytest
from msgspec.structs import force_setattr, replace

from drills.chaos.layout import MIB, grid
from drills.chaos.program import Program
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_futile_work import north
from tests.site.test_site_replicas import cancel
from tidepool.broker.core.placement.uplinks import Way
from tidepool.host.core import events
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.reasons import Reason
from tidepool.model.views import Member, Role
from tidepool.policy.links import left_for_vaults
from tidepool.site.reconcile.reconciler import Reconciler

LARGE = replace(LONG, size=36 * MIB, delta_size=MIB // 8)
COPY_SECONDS = 10.0  # over a lab's link


def thin_pool(labs, hosts, **tuning):
    plan = CampusPlan("north", labs=tuple(LabPlan(f"north-{lab}", 8 * MIB) for lab in "abcdef"[:labs]))
    pool = Pool(grid("north", labs, hosts), (plan,), **tuning)
    for machine in pool.machines.values():
        machine.kill()
        machine.start()
    pool.run(20)
    return pool


def crowd(pool, count, **spec):
    array = pool.submit(LARGE, array=count, **spec)
    return [f"{array}.{task}" for task in range(count)]


def test_both_hops_of_a_save_go_at_once():
    pool = thin_pool(3, 1)
    job = pool.submit(LARGE)
    pool.until(lambda: any(each.agent.peers.sessions for each in pool.machines.values()))
    pool.until_saved(job, 1.05 * COPY_SECONDS)
    pool.finish(job)


def test_a_relay_whose_feed_breaks_blames_nobody():
    pool = thin_pool(3, 1)
    job = pool.submit(LARGE)
    pool.run(COPY_SECONDS / 2)
    others = [name for name in pool.machines if name != pool.runner(job).node]
    pool.cut([pool.runner(job).node], others)
    pool.run(12)
    pool.heal()
    pool.until_saved(job, 4 * COPY_SECONDS)
    assert pool.status(job).epoch == 1
    pool.finish(job)
    pool.until_clean()


def test_a_first_save_that_waits_says_so_and_has_a_draft():
    pool = thin_pool(3, 6)
    jobs = crowd(pool, 12)
    pool.run(25)
    waiting = [job for job in jobs if pool.status(job).reason_code == Reason.SAVE_WAITS_FOR_LINK]
    assert len(waiting) >= 6 and "the link of north-" in pool.status(waiting[0]).reason
    assert sum(pool.status(job).draft_age_seconds is not None for job in waiting) >= 4
    pool.until(lambda: all(pool.status(job).saved_checkpoint for job in jobs), 200)
    pool.until(lambda: all(pool.status(job).reason_code != Reason.SAVE_WAITS_FOR_LINK for job in jobs))
    pool.finish(*jobs)
    pool.until_clean()


def test_a_newer_capture_takes_the_place_of_one_that_waits():
    def ages_at_commit(**tuning):
        pool, ages = thin_pool(3, 6, **tuning), {}
        jobs = crowd(pool, 12)
        while len(ages) < len(jobs):
            assert pool.clock.now < 300
            pool.run(0.5)
            views = (pool.status(job) for job in jobs if job not in ages)
            ages |= {view.id: view.at_risk_seconds for view in views if view.saved_checkpoint}
        return sorted(ages.values())

    ages = ages_at_commit()
    assert sum(ages) < 0.7 * sum(ages_at_commit(recapture_share=1e-9))
    assert ages[-2] < 50 and ages[-1] < 60  # one whose second hop waits is not captured again


def test_a_young_job_that_loses_its_host_resumes_from_its_draft():
    pool = thin_pool(3, 6)
    jobs = crowd(pool, 12)
    pool.run(40)
    job = next(
        job for job in jobs if not (view := pool.status(job)).saved_checkpoint and view.draft_age_seconds
    )
    pool.runner(job).kill()
    pool.until(lambda: pool.status(job).epoch == 2 and len(pool.starts(job)) == 2)
    assert pool.starts(job)[-1].origin is not None
    pool.finish(*jobs)


def test_a_repair_goes_before_saves_that_have_waited_longer():
    pool = thin_pool(4, 5)
    job = pool.saved_job(LARGE)
    lost = pool.holders(job)[0]
    jobs = crowd(pool, 12)
    pool.run(5)
    lost.kill()
    pool.until(lambda: lost not in pool.holders(job) and len(pool.holders(job)) == 2, 2 * COPY_SECONDS)
    pool.finish(job, *jobs)


def test_a_restore_fetches_from_two_holders_at_once():
    slow = tuple(replace_desktop(each, slots=0, network_rate=4 * MIB) for each in grid("north", 2, 1))
    pool = Pool((*slow, *grid("north", 3, 2)[4:]))
    for machine in pool.machines.values():
        machine.kill()
        machine.start()
    pool.run(20)
    job = pool.saved_job(LARGE, checkpoint_every=600.0)
    (lost := pool.runner(job)).kill()
    pool.run(1)
    senders = {name for name, each in pool.machines.items() if each.port and each.port.sessions}
    assert {each.name for each in slow} < senders
    lost.start()
    pool.finish(job)
    pool.until_clean()


def test_a_host_that_loses_what_it_is_sending_is_not_served_by_its_own_target():
    """The first holder has the checkpoint and is passing it on, when its copy turns out damaged."""
    pool = thin_pool(3, 1, relays=False)
    job = pool.submit(LARGE)
    others = lambda: [each for each in pool.machines.values() if each is not pool.runner(job)]  # noqa: E731
    pool.until(lambda: any(each.disk.synced for each in pool.machines.values()), 2 * COPY_SECONDS)
    pool.run(1)
    (first,) = (each for each in others() if each.disk.synced)
    (second,) = (each for each in others() if each is not first)
    for controller in pool.controllers.values():
        for campus in controller.core._campuses.values():
            (shipment,) = campus._transfers.of(campus.state.jobs[job]).values()
            shipment.may_chain = True
    (key,) = first.disk.written
    first.disk.corrupt(key)
    first.agent.read(key)
    pool.run(1)
    sources = {each.order.source.name for each in first.port.sessions.values() if not each.is_sending}
    assert sources == {pool.runner(job).node} != {second.node}
    pool.until_saved(job, 4 * COPY_SECONDS)


def test_of_a_crowds_first_saves_the_smaller_go_first():
    pool = thin_pool(3, 6)
    pool.submit(replace(LARGE, size=60 * MIB), array=9)
    pool.run(2)
    array = pool.submit(replace(LARGE, size=18 * MIB), array=3)
    pool.until(lambda: all(pool.status(f"{array}.{task}").saved_checkpoint for task in range(3)), 30)


def test_a_lone_host_behind_a_fast_link_does_not_get_every_copy():
    labs = tuple(LabPlan(f"north-{lab}", 16 * MIB) for lab in "abc")
    lone = replace_desktop(grid("north", 4, 1)[-1], slots=0)
    pool = Pool((*grid("north", 3, 6), lone), (CampusPlan("north", host_link=2 * MIB, labs=labs),))
    array = pool.submit(replace(LONG, size=8 * MIB), array=12)
    jobs = [f"{array}.{task}" for task in range(12)]
    pool.until(lambda: all(pool.status(job).saved_checkpoint for job in jobs))
    assert sum(pool.machines[lone.name] in pool.holders(job) for job in jobs) <= 4


def test_a_whole_copy_for_a_new_holder_does_not_wait_behind_every_smaller_save():
    pool = thin_pool(3, 5)
    job = pool.saved_job(LARGE)
    pool.submit(replace(LONG, size=8 * MIB, delta_size=8 * MIB), array=10, checkpoint_every=1.0)
    pool.run(100)
    pool.until_saved(job)
    for machine in pool.machines.values():
        if any(each == job for each, _ in machine.disk.written) and machine is not pool.runner(job):
            machine.agent.has_room_for = lambda each, *_: each != job
    pool.run(1)
    pool.until_saved(job, 3.5 * COPY_SECONDS)


def test_the_output_of_running_jobs_is_booked_on_their_labs_link():
    pool = thin_pool(3, 1)
    job = pool.saved_job(checkpoint_every=1000.0)
    agent, ticket = pool.runner(job).agent, pool.starts(job)[0].ticket
    link = pool.controllers["north-site"].core._campuses["north"].host(pool.runner(job).node).lab.link.outward
    pool.run(10)
    agent.tell(events.Uploading(job, ticket, 200 * MIB))
    pool.run(0.1)
    assert 0.9 * link.budget < link.granted <= link.budget
    agent.tell(events.Uploading(job, ticket, 0))
    pool.run(0.1)
    assert link.granted == 0


def test_a_save_that_waits_for_its_output_names_the_link():
    pool = thin_pool(3, 1)
    job = pool.saved_job(checkpoint_every=5.0)
    agent, ticket = pool.runner(job).agent, pool.starts(job)[0].ticket
    force_setattr(pool.starts(job)[0].program, "safe_every", 0)  # so no capture is proposed meanwhile
    pool.run(2)
    agent.tell(events.Uploading(job, ticket, 200 * MIB))
    pool.run(5)
    assert pool.status(job).reason == ""
    pool.run(15)
    assert f"the link of {pool.runner(job).desktop.lab} is at its budget" in pool.status(job).reason
    agent.tell(events.Uploading(job, ticket, 0))
    pool.run(1)
    assert pool.status(job).reason == ""


def test_saves_that_fill_an_uplink_make_way_for_results():
    plans = (CampusPlan("north", uplink=2 * MIB), CampusPlan("south"))
    pool = Pool((*grid("north", 1, 2), *grid("south", 2, 1)), plans, brokers=3)
    for name in ("south-a1", "south-b1"):
        pool.machines[name].lend(False)
    pool.run(5)
    pool.leader.members.add(Member("broker4", Role.BROKER, "south", address="broker3"))
    pool.run(1)
    jobs = [
        pool.submit(program)
        for program in (replace(LONG, size=100 * MIB), Program(30, safe_every=0, results_seconds=200))
    ]
    pool.until_state(jobs[0], "running")
    pool.until_state(jobs[1], "running")
    for name in ("south-a1", "south-b1"):
        pool.machines[name].lend(True)
    pool.until_state(jobs[1], "finishing")
    pool.run(10)
    way = Way("north", inward=False)
    rate = dict(pool.leader.uplinks.share("broker1", (way,)).rates)[way]
    assert rate > left_for_vaults(plans[0], 0) / 4


def test_a_vault_that_saves_hold_back_gets_three_tenths_of_the_far_uplink():
    plans = (CampusPlan("north", uplink=8 * MIB),)
    pool = Pool((*grid("north", 1, 2), *grid("south", 2, 2)), plans)
    pool.leader.members.add(Member("broker4", Role.BROKER, "south", address="broker3"))
    job = pool.submit(replace(LONG, size=400 * MIB), campuses=("north", "south"))
    pool.until_state(job, "running")
    link = pool.controllers["north-site"].core._campuses["north"].state.fleet.uplink
    pool.until(lambda: max(link.outward.granted, link.inward.granted) > 0.9 * link.outward.budget)
    way = Way("north", inward=link.inward.granted > link.outward.granted)
    links, full = (
        pool.controllers["north-site"].core._campuses["north"].state.links,
        link.inward if way.inward else link.outward,
    )
    for _ in range(8):
        pool.run(0.25)
        rate = dict(pool.call(lambda core: core.uplinks.share("broker4", (way,), (way,))).rates)[way]
    saves = sum(flow.rate for flow in links.moving(full) if flow.size)
    budget = plans[0].uplink * plans[0].share
    assert rate > 0.23 * budget and saves > 0.4 * budget and rate + saves <= 0.95 * budget


def test_a_thin_lab_keeps_room_for_its_hosts_messages():
    """Four hosts whose jobs save every second were seen to send 21 kB/s, beside 2% in headers."""
    plan = CampusPlan("north", labs=(LabPlan("north-a", 500_000),))
    pool = Pool(grid("north", 3, 4), (plan,))
    pool.run(5)
    [controller] = pool.controllers.values()
    link = controller.core._campuses["north"].state.fleet.labs["north-a"].link.outward
    assert 0.75 * 250_000 < 1.02 * link.budget + 21_000 < 0.95 * 250_000


def test_a_first_save_at_a_gate_has_a_draft_and_otherwise_costs_nothing(monkeypatch):
    def count(reconciler, job):
        looks[job.id] += 1
        return reconcile(reconciler, job)

    pool, looks, reconcile = thin_pool(3, 8, least_first_saves=1), Counter(), Reconciler.reconcile
    jobs = crowd(pool, 24, checkpoint_every=None)
    pool.run(45)
    state = north(pool).state
    waiting = {job: state.jobs[job].record.version for job in jobs if state.jobs[job].save.is_at_gate}
    monkeypatch.setattr(Reconciler, "reconcile", count)
    pool.run(30)
    waiting = {job: version for job, version in waiting.items() if state.jobs[job].save.is_at_gate}
    assert len(waiting) >= 6
    for job, version in waiting.items():
        assert looks[job] <= 1  # which every job gets once a minute
        assert (state.jobs[job].record.version, state.jobs[job].save.holders) == (version, [])
        assert pool.status(job).draft_age_seconds and "the link of north-" in pool.status(job).reason
    pool.until(lambda: all(pool.status(job).saved_checkpoint for job in jobs), 300)
    pool.finish(*jobs)
    assert not any(lab.link.outward.owed_bytes for lab in state.fleet.home_labs)


@pytest.mark.parametrize("fault", ["cancel", "kill"])
def test_first_saves_that_come_to_nothing_let_the_next_through(fault):
    pool = thin_pool(3, 8, least_first_saves=1)
    jobs = crowd(pool, 9)
    pool.run(5)
    state = north(pool).state
    waiting = [job for job in jobs if state.jobs[job].save.is_at_gate]
    assert len(waiting) >= 3
    for job in (job for job in jobs if job not in waiting):
        cancel(pool, job) if fault == "cancel" else pool.runner(job).kill()
    pool.until(lambda: not all(state.jobs[job].save.is_at_gate for job in waiting), 5)
    pool.until(lambda: all(pool.status(job).saved_checkpoint for job in waiting), 200)


def test_a_large_first_save_is_not_kept_waiting_for_minutes_by_later_small_ones():
    """With the links to itself it takes a minute."""
    thin = tuple(LabPlan(f"north-{lab}", link=4 * MIB) for lab in "abc")
    pool = Pool(grid("north", 3, 6), (CampusPlan("north", labs=thin),))
    pool.submit(replace(LONG, size=2 * MIB, delta_size=2 * MIB), array=15, checkpoint_every=0.5)
    pool.run(20)
    pool.saved_job(replace(LONG, size=96 * MIB), 120, checkpoint_every=5.0)


def test_a_lab_of_one_host_does_not_get_every_copy_that_waits_elsewhere():
    plan = CampusPlan("north", labs=tuple(LabPlan(f"north-{lab}", 8 * MIB) for lab in "abc"))
    annex = replace_desktop(grid("north", 4, 1)[3], slots=0, spare_disk=1 << 40)
    pool = Pool((*grid("north", 3, 12), annex), (plan,))
    jobs = crowd(pool, 36, checkpoint_every=600.0)
    pool.until(lambda: all(pool.status(job).saved_checkpoint for job in jobs), 600)
    assert sum(pool.machines[annex.name] in pool.holders(job) for job in jobs) < 12
