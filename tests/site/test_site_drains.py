"""What an administrator or an owner asks of a host."""

import dataclasses

import pytest
from msgspec.structs import replace

from drills.chaos import worker
from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool


def drain(pool, name, drained=True):
    pool.call(lambda core: core.drainer.set(name, drained))


def until_empty(pool):
    pool.until(lambda: not any(view.jobs or view.copies for view in pool.leader.drainer.views()))


def test_a_drained_lab_gives_up_its_jobs_and_copies_and_takes_no_more():
    pool = Pool(grid("north", 4, 3))
    jobs = [pool.saved_job() for _ in range(6)]
    held = jobs.pop()
    pool.call(lambda core: core.control.hold("ada", held))
    lab = pool.holders(held)[0].desktop.lab
    assert any(pool.runner(job).desktop.lab == lab for job in jobs)
    drain(pool, lab)
    until_empty(pool)
    assert all(len(pool.holders(job)) >= 2 for job in [*jobs, held])

    array = pool.submit(array=7)
    pool.run(20)
    assert sum(pool.status(f"{array}.{task}").state == "queued" for task in range(7)) == 3
    drain(pool, lab, False)
    pool.until(lambda: all(pool.status(f"{array}.{task}").state == "running" for task in range(7)))


def test_a_job_stays_on_a_drained_host_until_there_is_another_slot():
    pool = Pool(grid("north", 3, 1))
    job, *others = [pool.saved_job() for _ in range(3)]
    runner = pool.runner(job)
    drain(pool, runner.node)
    pool.run(30)
    pool.until_saved(job)
    assert pool.runner(job) is runner
    pool.call(lambda core: core.control.cancel("ada", others[0]))
    pool.until(lambda: pool.runner(job) is not runner)


def test_a_restore_that_has_only_drained_hosts_says_so():
    pool = Pool(grid("north", 3, 1))
    job = pool.saved_job()
    holders = pool.holders(job)
    for holder in holders:
        drain(pool, holder.node)
    pool.runner(job).power_off()
    pool.until(lambda: "Waiting for a suitable host that is not drained" in pool.status(job).reason)
    drain(pool, holders[0].node, False)
    pool.until(lambda: pool.status(job).state == "running")


def test_saves_are_spaced_to_respect_an_owners_limit_on_writes():
    daily = 86400 * MIB // 20
    pool = Pool(tuple(dataclasses.replace(desktop, daily_writes=daily) for desktop in grid("north", 3, 1)))
    job = pool.saved_job()
    pool.run(60)
    before = pool.status(job).saved_checkpoint
    pool.run(600)
    assert 0 < (pool.status(job).saved_checkpoint - before) * LONG.delta_size < daily * 600 / 86400
    assert "limits what is written" in pool.status(job).reason


def test_copies_avoid_a_host_whose_owner_allows_little_network():
    desktops = [
        dataclasses.replace(desktop, network_rate=100_000) if desktop.name.endswith("1") else desktop
        for desktop in grid("north", 4, 2)
    ]
    pool = Pool(tuple(desktops))
    job = pool.saved_job(replace(LONG, size=16 * MIB, delta_size=8 * MIB), seconds=600)
    assert not any(holder.desktop.network_rate for holder in pool.holders(job))


def test_a_move_is_completed_though_the_job_captures_again_while_its_new_host_is_prepared(monkeypatch):
    pool = Pool(grid("north", 4, 1))
    job = pool.saved_job(checkpoint_every=1.0)
    monkeypatch.setattr(worker, "PREPARE_SECONDS", (5.0,))
    drain(pool, pool.runner(job).node)
    until_empty(pool)
    pool.until_saved(job)


def test_a_drained_host_is_not_named_again_when_another_holder_takes_the_job_over():
    pool = Pool(grid("north", 4, 1))
    job = pool.saved_job(checkpoint_every=600.0)
    drained = pool.holders(job)[0]
    drain(pool, drained.node)
    until_empty(pool)
    lost = pool.runner(job)
    lost.kill()
    named = []
    pool.run_until(lambda: named.extend(pool.holders(job)), 5, step=0.002)
    assert pool.runner(job) is not lost
    assert drained not in named


@pytest.mark.parametrize(("prepare_seconds", "arrives"), [(1e6, False), (400.0, True)])
def test_a_move_that_takes_long_gives_way_to_saves(prepare_seconds, arrives, monkeypatch):
    pool = Pool(grid("north", 4, 1))
    job = pool.saved_job(checkpoint_every=30.0)
    runner = pool.runner(job)
    monkeypatch.setattr(worker, "PREPARE_SECONDS", (prepare_seconds,))
    drain(pool, runner.node)
    pool.run(20)
    pool.until_saved(job, 260)
    pool.run(600)
    assert (pool.runner(job) is not runner) == arrives
    pool.until_saved(job, 1000)
