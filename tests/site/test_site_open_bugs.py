"""What the controller should do, and does not yet."""

from math import inf

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, PLATFORM, Desktop, grid
from drills.chaos.peers import Peers
from drills.chaos.process import sleep
from drills.chaos.program import Program
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drains import drain
from tests.site.test_site_health import endings as endings
from tests.site.test_site_platforms import OTHER, labs, saved_in
from tests.site.test_site_reboots import HEAVY, reboot, repeated
from tests.site.test_site_slow_moves import crossing, thin_pool
from tidepool.host.core.events import Lending
from tidepool.model.fleet import CampusPlan
from tidepool.model.host_messages import TransferFault
from tidepool.model.job import Cause, Outcome
from tidepool.model.views import Member, ReleaseRequest, Role, SubmitRequest, UserRequest


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("bug 421: with no memory for drafts, a heavy job is saved too seldom")
def test_a_heavy_job_among_busy_hosts_is_saved_within_a_quarter_of_an_hour():
    pool = Pool(tuple(Desktop(f"h{n}", "north", f"lab{n}", 2, spare_disk=40_000 * MIB) for n in range(3)))
    heavy = replace(LONG, size=2000 * MIB, delta_size=2000 * MIB, step_seconds=10)
    pool.submit(replace(LONG, step_seconds=100, safe_every=0), array=5)
    job = pool.saved_job(heavy, 300, checkpoint_every=None)
    for _ in range(3):
        pool.until_saved(job, 900)


@open_bug("bug 419: on slow machines a failover and the next save together pass 5 s")
def test_saves_resume_within_five_seconds_of_the_leaders_death_on_busy_machines():
    """Busy cores are imitated by messages that are up to 0.6 s late."""
    pool = Pool((*grid("north", 3, 2), *grid("south", 3, 2)), brokers=3)
    program = replace(LONG, step_seconds=0.2, size=MIB, delta_size=MIB // 64)
    jobs = [pool.saved_job(program, checkpoint_every=0.5) for _ in range(4)]
    pool.network.slow = dict.fromkeys([*pool.machines, *pool.brokers, *pool.controllers], 0.6)
    for _ in range(5):
        pool.run(40)
        leader = next(broker for broker in pool.brokers.values() if broker.commit_loop)
        leader.process.kill(silently=True)
        before = {(job, pool.oracle.records[job].checkpoint) for job in jobs}
        pool.until(lambda old=before: all(pool.oracle.records[job].checkpoint != was for job, was in old), 5)
        leader.start()


@open_bug("bug 2758: over an hour of work is not given up for a move")
def test_a_job_that_outgrew_its_host_long_ago_is_saved_too():
    small = Desktop("small", "north", "north-d", spare_disk=40 * MIB)
    pool = Pool((*grid("north", 3, 1), small), imitates_snapshots=True)
    *roomy, _ = pool.machines.values()
    for machine in roomy:
        machine.lend(False)
    pool.run(5)
    job = pool.submit(replace(LONG, size=240 * MIB, step_seconds=10), memory=256 * MIB)
    pool.run(3700)
    for machine in roomy:
        machine.lend(True)
    pool.until_saved(job, 600)


@open_bug("bug 6404: a snapshot is of no use once no host of its platform is left")
def test_a_job_whose_cpu_class_has_vanished_still_ends():
    pool = Pool(labs(PLATFORM, OTHER, OTHER))
    job = saved_in(pool, "north-a")
    (runner := pool.runner(job)).power_off()
    pool.call(lambda core: core.members.revoke(runner.node))
    pool.finish(job)


@open_bug("bug 862: a second lab's word is awaited for ten minutes")
def test_a_broken_lab_fails_no_job_while_the_others_are_long_in_use(endings):
    pool = Pool(grid("north", 2, 1))
    endings["north-a1"] = Outcome(Cause.EXITED, 1)
    pool.machines["north-b1"].lend(False)
    pool.run(5)
    job = pool.submit(Program(), retries=0)
    pool.run(1200)
    pool.machines["north-b1"].lend(True)
    pool.finish(job)


@open_bug("bug 423: results are booked only on their own campus's uplink")
def test_results_are_booked_on_the_far_brokers_way_in():
    pool = Pool((*grid("north", 3, 1), *grid("south", 3, 1)), brokers=3)
    pool.leader.members.add(Member("broker4", Role.BROKER, "south", address="broker3"))
    pool.call(lambda core: core.members.apply_plans((CampusPlan("north", uplink=20 * MIB),)))
    job = pool.submit(Program(2, safe_every=0, results_seconds=200), campuses=("north",))
    pool.until_state(job, "finishing")
    pool.run(10)
    north, south = (
        pool.controllers[f"{each}-site"].core._campuses[each].state.fleet.uplink
        for each in ("north", "south")
    )
    assert south.inward.granted >= north.outward.granted / 2


@open_bug("bug 7409: few hosts are reserved at a time")
def test_jobs_of_eight_cores_have_their_share_once_all_that_ran_before_them_have_ended():
    pool = Pool(tuple(Desktop(f"h{n}", "north", f"lab{n % 4}", 8) for n in range(16)))
    pool.call(lambda core: core.accounts.set_user(UserRequest("bob")))
    for seconds in [*range(30, 62, 2)] * 12:
        pool.submit(Program(1, seconds, safe_every=0), array=2, checkpoint="exit", checkpoint_every=None)
    earlier = [each.id for each in pool.oracle.records.values() if each.runner]
    request = SubmitRequest(Program(1, 600, safe_every=0).spec(cores=8, array=16, checkpoint="exit"))
    pool.call(lambda core: core.admission.submit("bob", request))
    pool.until(lambda: not any(pool.oracle.records[job].runner for job in earlier))
    pool.run(5)
    assert sum(each.user == "bob" for each in pool.oracle.records.values() if each.runner) >= 7


@open_bug("bug 9722: nothing has left its host before its first save")
def test_a_job_that_loses_its_host_in_its_first_seconds_does_not_start_over():
    pool = Pool(imitates_snapshots=True)
    job = pool.submit(checkpoint_every=None)
    pool.run(15)
    pool.runner(job).power_off()
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert pool.starts(job)[1].began_with


@open_bug("bug 9723: only the brokers take results")
def test_a_job_that_ends_on_a_cut_off_campus_loses_at_most_a_twentieth_of_the_hour():
    pool = Pool(grid("north", 4, 1))
    job = pool.saved_job()
    pool.cut([*pool.machines, *pool.controllers])
    pool.jobs_linger = False
    pool.until(lambda: pool.starts(job)[0].fate)
    pool.until_state(job, "succeeded", 180)


@pytest.mark.parametrize("silent_seconds", [0, 20])
def test_a_reclaimed_job_repeats_nothing_though_its_last_capture_is_held_up(monkeypatch, silent_seconds):
    pool = Pool(grid("north", 4, 2), imitates_snapshots=True)
    job = pool.saved_job(checkpoint_every=600.0)
    pool.run(100)
    first, receive, until = pool.starts(job)[0], Peers._receive, pool.clock.now + 25

    async def queue(peers, session):
        while pool.clock.now < until and session.is_current:
            await sleep(1.0)
        return await receive(peers, session) if session.is_current else TransferFault.BROKEN

    monkeypatch.setattr(Peers, "_receive", queue)
    agent, first.machine.is_lent, first.mishap = first.machine.agent, False, "its host was reclaimed"
    agent.process.run(agent.tell, Lending(False, saves=True))
    pool.run(3)
    agent.process.pause()
    pool.run(silent_seconds)
    agent.process.resume()
    pool.run(60)
    assert pool.starts(job)[-1].began_with == first.lines


@open_bug("bug 11857: a parked capture is used only if two other labs could save it")
def test_a_reboot_repeats_nothing_while_the_third_lab_is_drained():
    pool = Pool(grid("north", 3, 1), imitates_snapshots=True)
    pool.run(5)
    drain(pool, "north-c1")
    job = pool.submit(checkpoint_every=3600.0)
    pool.run(200)
    reboot(pool, pool.runner(job), 100.0)
    pool.until(lambda: len(pool.starts(job)) == 2, 300)
    assert pool.starts(job)[1].began_with == pool.starts(job)[0].lines


@open_bug("bug 11911: a host makes no candidate beside a stopped instance")
def test_a_released_job_goes_on_where_it_was_stopped_if_no_other_host_is_up():
    job = (pool := thin_pool()).saved_job(HEAVY, 600, checkpoint_every=None)
    [first] = pool.starts(job)
    pool.call(lambda core: core.control.save("ada", job, then_hold=True))
    pool.run_until(lambda: not first.is_executing, 600, step=0.05)
    pool.call(lambda core: core.control.release("ada", job, ReleaseRequest()))
    for machine in pool.machines.values():
        if machine is not first.machine:
            machine.power_off()
    pool.until(lambda: pool.starts(job)[-1].is_executing, 900)


@open_bug("bug 11858: a host that gave no time of return is awaited only as a silent one is")
def test_a_host_that_shut_down_with_the_only_copy_of_much_work_is_awaited_for_three_minutes():
    pool = Pool(grid("north", 4, 1), imitates_snapshots=True, least_draft_gain=inf)
    job = pool.saved_job(checkpoint_every=3600.0)
    runner = pool.runner(job)
    others = [each for each in pool.machines.values() if each is not runner]
    for machine in others:
        machine.power_off()
    pool.run(400)
    runner.stop_agent()
    pool.until(lambda: runner.agent is None, 900)
    for machine in pool.machines.values():
        pool.clock.after(170.0 if machine is runner else 10.0, machine.start)
    pool.run(200)
    assert repeated(pool, job) == 0


@open_bug("bug 11859: a save would outlive the checkpoint that is on its way")
def test_a_job_is_saved_while_its_copy_takes_minutes_to_cross_an_uplink():
    pool, job, _ = crossing(size=300 * MIB)
    pool.until_saved(job, 70)


@open_bug("bug 11921: a hold awaits a second capture only from a job that runs")
def test_a_reboot_during_a_holds_first_save_repeats_nothing():
    pool = thin_pool()
    job = pool.submit(replace(HEAVY, size=4 * MIB, delta_size=4 * MIB), checkpoint_every=3600.0)
    pool.run(10)
    pool.call(lambda core: core.control.save("ada", job, then_hold=True))
    pool.run(2)
    reboot(pool, pool.runner(job), 5.0)
    pool.run(120)
    pool.call(lambda core: core.control.release("ada", job, ReleaseRequest()))
    pool.run(120)
    first, second = pool.starts(job)
    assert second.began_with == first.lines
