"""Controllers behind NAT and firewalls, and beside hosts that are slow or keep falling silent."""

import pytest
from msgspec.structs import replace

from drills.chaos import worker
from drills.chaos.layout import MIB, grid
from drills.chaos.trial import run_seed
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_waits import upload
from tidepool.config.fleet_file import CampusEntry
from tidepool.model.fleet import CampusPlan

TWO_CAMPUSES = (*grid("north", 3, 1), *grid("south", 3, 1))
RELAYED, DIRECT = "two hosts met at a relay", "two hosts met directly"


def pool_of(desktops, plans=(), *, nat=False, closed=(), **tuning):
    pool = Pool(desktops, plans, **tuning)
    pool.barriers.behind_nat = set(pool.layout.campuses) if nat else set()
    pool.barriers.closed = set(closed)
    for controller in pool.controllers.values() if nat else ():  # to say where it listens
        controller.process.kill()
        controller.start()
    for machine in pool.machines.values():
        machine.kill()
        machine.start()
    pool.run(60)
    return pool


def holders(pool, job):
    return [each.host for each in pool.status(job).holders]


def network(pool, campus="north"):
    pool.run(15)
    return next(each.network for each in pool.leader.reports.pool().campuses if each.name == campus)


@pytest.mark.parametrize("seed", range(10))
def test_the_promises_hold_on_seeded_networks(seed):
    result = run_seed(seed, networks=True)
    assert not result.promise, result.how


def test_hosts_that_accept_no_connections_save_and_restore_and_are_shown_as_relayed():
    desktops = grid("north", 3, 2)
    pool = pool_of(desktops, closed={each.lab for each in desktops})
    job = pool.saved_job()
    assert network(pool).relayed == dict.fromkeys(("north-a", "north-b", "north-c"), ("north",))
    pool.runner(job).power_off()
    pool.finish(job)
    assert pool.status(job).epoch == 2 and not pool.reached[DIRECT]


def test_closed_hosts_take_their_inputs_from_the_vault_together_and_not_from_each_other(monkeypatch):
    monkeypatch.setattr(worker, "PREPARE_SECONDS", (1.0,))
    desktops = grid("north", 3, 2)
    pool = pool_of(desktops, closed={each.lab for each in desktops})
    pool.submit(array=6, inputs=upload(pool, MIB))
    pool.until(lambda: all(each.agent.workers for each in pool.machines.values()), 0.9)


def test_a_restore_behind_nat_does_not_first_try_the_direct_way():
    pool = pool_of(TWO_CAMPUSES, nat=True, replica_share=0.0)
    job = pool.saved_job()
    home = pool.status(job).campus
    for holder in pool.holders(job):
        holder.lend(False)
    pool.runner(job).kill()
    pool.until(lambda: pool.status(job).epoch == 2)
    assert pool.runner(job).desktop.campus != home
    assert pool.reached[RELAYED] and not pool.reached["transfer failed: unreachable"]


def test_transfers_that_queue_for_a_needless_relay_go_directly_after_all():
    """As when only the servers are behind NAT."""
    desktops = (*grid("north", 1, 4), *grid("south", 1, 4), *grid("west", 1, 4))
    plans = tuple(CampusEntry(name, relay_link=200_000).plan for name in ("north", "south", "west"))
    pool = pool_of(desktops, plans, nat=True)
    pool.barriers.behind_nat = set()
    array = pool.submit(replace(LONG, size=20 * MIB), array=9)
    pool.until(lambda: all(pool.status(f"{array}.{task}").saved_checkpoint for task in range(9)), 40)


def test_a_relay_carries_no_more_than_its_plan_allows():
    desktops, rate = grid("north", 3, 2), 1_000_000
    pool = pool_of(
        desktops, (CampusEntry("north", relay_link=rate).plan,), closed={each.lab for each in desktops}
    )
    for _ in range(4):
        pool.submit()
    totals = []
    for _ in range(60):
        pool.run(1)
        sessions = (each for machine in pool.machines.values() for each in machine.port.sessions.values())
        totals.append(sum(each.rate for each in sessions if each.is_sending and each.relay))
    assert rate / 2 < sum(totals) / len(totals) <= rate


def test_no_relay_is_used_while_either_end_can_be_dialled():
    pool = pool_of(grid("north", 3, 1), closed={"north-a"})
    pool.finish(*[pool.saved_job() for _ in range(3)])
    assert pool.reached[DIRECT] and not pool.reached[RELAYED] and not network(pool).relayed


def test_behind_nat_a_job_that_saves_on_time_raises_no_alarm():
    pool = pool_of(TWO_CAMPUSES, nat=True)
    jobs = [pool.saved_job() for _ in range(4)]
    assert not pool.run_until(
        lambda: any(pool.status(job).reason_code == "peers_unreachable" for job in jobs), 90
    )
    assert pool.reached[RELAYED]


def test_behind_nat_saves_go_on_under_another_campuss_controller():
    pool = pool_of(TWO_CAMPUSES, nat=True)
    job = pool.saved_job()
    pool.controllers[f"{pool.status(job).campus}-site"].process.kill(silently=True)
    pool.run(40)
    number = pool.status(job).saved_checkpoint
    assert pool.run_until(lambda: pool.status(job).saved_checkpoint > number, 15)


def test_a_slow_holder_is_replaced_and_named():
    pool = pool_of(grid("north", 4, 2))
    job = pool.saved_job()
    slow = holders(pool, job)[1]
    pool.barriers.rates[slow] = 2e4
    number = pool.status(job).saved_checkpoint
    assert pool.run_until(lambda: pool.status(job).saved_checkpoint > number + 2, 30)
    assert slow not in holders(pool, job)
    assert list(network(pool).slow) == [slow]


def test_a_restore_does_not_wait_for_a_save_that_crawls():
    pool = pool_of(grid("north", 3, 1))
    job = pool.saved_job()
    pool.barriers.rates[holders(pool, job)[1]] = 2e3
    pool.run(60)
    pool.runner(job).kill()
    assert pool.run_until(lambda: pool.status(job).epoch == 2, 5)


def test_a_holder_that_keeps_falling_silent_is_replaced_and_named():
    pool = pool_of(grid("north", 4, 2))
    job = pool.saved_job(checkpoint_every=60.0)
    flapping = holders(pool, job)[0]
    for _ in range(3):
        pool.machines[flapping].pause()
        pool.until(lambda: not all(each.state.in_touch for each in pool.leader.reports.host_lines()))
        pool.machines[flapping].resume()
        pool.run(5)
    assert network(pool).flapping == (flapping,)
    pool.until_saved(job)
    assert flapping not in holders(pool, job)


@pytest.mark.parametrize("north", [grid("north", 1, 3), grid("north", 2, 1)], ids=["one lab", "two hosts"])
def test_a_small_campus_keeps_its_jobs_while_its_uplink_flaps(north):
    pool = pool_of((*grid("south", 3, 1), *north))
    for name in ("south-a1", "south-b1", "south-c1"):
        pool.machines[name].lend(False)
    jobs = [pool.submit() for _ in north]
    pool.run(10)
    for machine in pool.machines.values():
        machine.lend(True)
    pool.run(60)
    assert any(each.campus == "south" for job in jobs for each in pool.status(job).holders)
    runners = [pool.status(job).host for job in jobs]
    for _ in range(4):
        pool.cut(["north-site", *(each.name for each in north)])
        pool.run(15)
        pool.heal()
        pool.run(15)
    assert [pool.status(job).host for job in jobs] == runners


def test_a_job_is_not_shown_running_on_a_dead_host_while_a_new_controller_awaits_its_holders():
    pool = pool_of(grid("north", 3, 1))
    job = pool.saved_job()
    runner, controller = pool.runner(job), pool.controllers["north-site"]
    pool.cut(holders(pool, job))
    controller.process.kill()
    controller.start()
    pool.run(3)
    runner.kill()
    pool.run(1)
    assert (pool.status(job).state, pool.status(job).host) == ("restoring", None)


@pytest.mark.parametrize("seed", [36004126, 41000000])
def test_a_crowded_pool_behind_firewalls_goes_on_saving(seed):
    result = run_seed(seed, crowd=True, networks=True)
    assert not result.promise, result.how


def test_drafts_stop_going_by_relay_to_the_runners_own_lab_once_it_is_known_to_be_closed():
    desktops = grid("north", 3, 3)
    plan = CampusEntry("north", relay_link=2_000_000).plan
    pool, within = pool_of(desktops, (plan,), closed={each.lab for each in desktops}), {}
    pool.submit(replace(LONG, size=20 * MIB, delta_size=20 * MIB), array=3)
    for _ in range(600):
        pool.run(1)
        sessions = (each for machine in pool.machines.values() for each in machine.port.sessions.values())
        for order in (each.order for each in sessions if each.relay):
            within[order.id] = order.source.name[:-1] == order.target.name[:-1]
    assert len(within) > 20 and sum(within.values()) <= 3


def test_a_job_that_has_moved_to_another_campus_has_its_old_checkpoint_cross_once():
    result = run_seed(42001211, crowd=True, snapshots=True, networks=True)
    assert not result.promise, result.how


def test_a_controller_that_stands_in_keeps_to_the_budgets_of_its_relay_and_uplink():
    plans = tuple(CampusPlan(name, uplink=4 * MIB, relay_link=2 * MIB) for name in ("north", "south"))
    pool = pool_of(TWO_CAMPUSES, plans, nat=True, closed={each.lab for each in TWO_CAMPUSES})
    jobs = [pool.saved_job(replace(LONG, size=8 * MIB, delta_size=8 * MIB), 300) for _ in range(4)]
    pool.controllers["south-site"].process.kill()
    pool.run(30)
    states = [each.state for each in pool.controllers["north-site"].core._campuses.values()]
    for _ in range(60):
        pool.run(1)
        assert sum(each.reach._relays["north"].link.granted for each in states) <= 2 * MIB
        assert sum(each.fleet.uplink_of("north").inward.granted for each in states) <= 2 * MIB
    for job in jobs:
        pool.until_saved(job, 200)


@pytest.mark.parametrize("seed", [96001065, 96001157])
def test_crowded_seeds_that_went_round_in_circles_or_left_a_host_idle(seed):
    assert not run_seed(seed, networks=True, snapshots=True, crowd=True).how
