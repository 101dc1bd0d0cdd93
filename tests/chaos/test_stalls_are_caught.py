"""The fault simulation objects to a slot that is stolen across campuses, and to work that is left undone."""

import dataclasses

import pytest
from msgspec.structs import replace

from drills.chaos.duties import Duties
from drills.chaos.layout import MIB, grid
from drills.chaos.users import Users
from drills.chaos.verdict import Broken
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_replicas import NORTH, SOUTH, cancel, start_on_north, switch_off
from tidepool.broker.core.placement.dispatch import Dispatcher
from tidepool.model.fleet import CampusPlan
from tidepool.site.links.transfers import Transfers


def free_far_slots_while_restores_wait():
    pool = Pool((*NORTH, *SOUTH))
    start_on_north(pool, *[LONG] * 6)
    on_south = [pool.saved_job() for _ in SOUTH]
    pool.submit(array=6)
    switch_off(pool, "north-a")
    pool.oracle.faults_stopped_at = pool.clock.now
    pool.run(80)
    cancel(pool, *on_south[:2])
    pool.run(10)


def test_the_oracle_objects_when_a_new_job_takes_a_far_slot_from_a_restore(monkeypatch):
    free_far_slots_while_restores_wait()
    monkeypatch.setattr(Dispatcher, "_begin_period", lambda self, keep_ripened: None)
    with pytest.raises(Broken, match="waited to be restored"):
        free_far_slots_while_restores_wait()


def drain_the_host_of_a_job():
    pool = Pool()
    users, job = Users(pool, pool.random), pool.saved_job()
    users.owners[job], host = "ada", pool.runner(job).node
    pool.call(lambda core: core.drainer.set(host, True))
    pool.run_until(Duties(pool, users).check, 200, step=2.0)


def test_a_job_that_is_left_on_a_drained_host_is_caught(monkeypatch):
    drain_the_host_of_a_job()
    monkeypatch.setattr("tidepool.site.reconcile.running.wanted_move", lambda *_: None)
    with pytest.raises(Broken, match="could have been moved"):
        drain_the_host_of_a_job()


def crowd_a_pool():
    pool = Pool()
    users = Users(pool, pool.random)
    users.owners |= {pool.submit(): "ada" for _ in range(6)}
    pool.run_until(Duties(pool, users).check, 200, step=2.0)


@pytest.mark.parametrize(
    ("target", "duty"),
    [
        ("tidepool.site.copies.saving.Saving.order_next", "saved"),
        ("tidepool.site.reconcile.candidates.Candidates.begin", "started"),
    ],
)
def test_a_crowded_pool_that_leaves_a_duty_undone_is_caught(monkeypatch, target, duty):
    crowd_a_pool()
    monkeypatch.setattr(target, lambda *_, **__: None)
    with pytest.raises(Broken, match=f"could have been {duty}"):
        crowd_a_pool()


def save_through_an_idle_relay():
    desktops = tuple(dataclasses.replace(each, dialable=False) for each in grid("north", 3, 1))
    pool = Pool(desktops, (CampusPlan("north", relay_link=4 * MIB),))
    users = Users(pool, pool.random)
    users.owners[pool.submit(replace(LONG, size=64 * MIB))] = "ada"
    pool.run_until(Duties(pool, users).check, 200, step=2.0)


def test_a_save_that_gets_only_its_floor_of_an_idle_relay_is_caught(monkeypatch):
    save_through_an_idle_relay()
    monkeypatch.setattr(Transfers, "_ceiling", lambda *_: 0.4 * MIB)
    with pytest.raises(Broken, match="could have been saved"):
        save_through_an_idle_relay()
