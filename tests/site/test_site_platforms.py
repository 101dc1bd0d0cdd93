"""A snapshot resumes only on a host whose OS release and CPU match those of the host that took it."""

import dataclasses

import pytest
from msgspec.structs import replace

from drills.chaos.layout import PLATFORM, Engine, grid
from tests.chaos.scripted import Pool
from tidepool.host.core import HostCore
from tidepool.model.job import Cause
from tidepool.model.views import ReleaseRequest
from tidepool.site.job import Job

NEWER = replace(PLATFORM, cpu=replace(PLATFORM.cpu, features=b"\x03"))
OTHER = replace(PLATFORM, cpu=replace(PLATFORM.cpu, features=b"\x02"))
UPGRADED = replace(PLATFORM, os="debian-13")


def labs(*platforms, campus="north", hosts=1):
    desktops = grid(campus, len(platforms), hosts)
    return tuple(dataclasses.replace(d, platform=platforms[n // hosts]) for n, d in enumerate(desktops))


def drain(pool, name, drained=True):
    return pool.call(lambda core: core.drainer.set(name, drained))


def saved_in(pool, lab):
    others = {machine.desktop.lab for machine in pool.machines.values()} - {lab}
    for other in sorted(others):
        drain(pool, other)
    pool.run(2)
    job = pool.submit(checkpoint="snapshot")
    pool.until_state(job, "running")
    for other in sorted(others):
        drain(pool, other, False)
    pool.until_saved(job)
    return job


def lose_runner(pool, job):
    lost = pool.runner(job)
    lost.power_off()
    pool.until(lambda: pool.status(job).host not in (None, lost.node))
    return pool.runner(job)


@pytest.mark.parametrize("unlike", [OTHER, UPGRADED])
def test_a_job_waits_for_a_like_host_and_says_what_it_needs(unlike):
    pool = Pool(labs(PLATFORM, unlike, unlike))
    job = saved_in(pool, "north-a")
    (runner := pool.runner(job)).power_off()
    pool.run(100)
    view = pool.status(job)
    assert (view.state, view.reason_code, len(pool.starts(job))) == ("restoring", "restore_waits_for_host", 1)
    assert f"debian-12 on CPU class {PLATFORM.cpu.name}" in view.reason
    assert f"lack {unlike.lacks(PLATFORM)}" in view.reason
    runner.start()
    pool.finish(job)
    assert pool.starts(job)[-1].began_with


def test_a_restore_that_waits_for_a_label_names_that_and_not_its_platform():
    first, *others = labs(PLATFORM, PLATFORM, PLATFORM)
    pool = Pool((dataclasses.replace(first, labels=("gpu",)), *others))
    pool.runner(job := pool.saved_job(checkpoint="snapshot", labels=("gpu",))).power_off()
    pool.run(100)
    assert pool.status(job).reason == "Waiting for a suitable host: it needs the label gpu."


def test_while_it_waits_the_unlike_hosts_take_new_jobs():
    pool = Pool(labs(PLATFORM, OTHER, OTHER))
    pool.runner(job := saved_in(pool, "north-a")).power_off()
    pool.until_state(job, "restoring")
    array = pool.submit(checkpoint="snapshot", array=2)
    pool.until(lambda: pool.status(array).counts == {"running": 2})


def test_a_checkpoint_of_files_resumes_anywhere():
    pool = Pool(labs(PLATFORM, OTHER, UPGRADED))
    lose_runner(pool, job := pool.saved_job(checkpoint="exit"))
    pool.finish(job)


def test_a_job_crosses_to_the_campus_that_has_its_class():
    pool = Pool((*labs(PLATFORM, OTHER, OTHER), *labs(OTHER, OTHER, PLATFORM, campus="south")))
    assert lose_runner(pool, saved_in(pool, "north-a")).node == "south-c1"


def test_a_job_that_has_saved_on_a_newer_cpu_does_not_go_back():
    pool = Pool(labs(PLATFORM, NEWER, OTHER, OTHER))
    older = pool.runner(job := saved_in(pool, "north-a"))
    newer = lose_runner(pool, job)
    older.start()
    pool.until_saved(job)
    drain(pool, newer.node)
    pool.run(100)
    pool.until_saved(job)
    newer.power_off()
    pool.run(100)
    assert [run.machine for run in pool.oracle.runs.values()] == [older, newer]


def test_jobs_start_where_they_have_somewhere_to_go_and_their_holders_could_resume_them():
    pool = Pool(labs(OTHER, PLATFORM, UPGRADED, PLATFORM, PLATFORM, hosts=4))
    for job in [pool.saved_job(checkpoint="snapshot") for _ in range(12)]:
        assert {each.desktop.platform for each in (pool.runner(job), *pool.holders(job))} == {PLATFORM}
    assert pool.runner(pool.saved_job(checkpoint="snapshot")).desktop.platform != PLATFORM


def test_the_ledger_refuses_an_unlike_host_whatever_the_controller_thinks(monkeypatch):
    pool = Pool(labs(PLATFORM, OTHER, OTHER))
    job = saved_in(pool, "north-a")
    monkeypatch.setattr(Job, "platform", None)
    monkeypatch.setattr(HostCore, "_refuse_snapshot", lambda *_: None)  # as a host of 0.4.0
    monkeypatch.setattr(pool.oracle, "ordered", lambda *_: None)
    pool.runner(job).power_off()
    pool.run(60)
    assert len(pool.oracle.runs) > len(pool.starts(job)) == 1


def test_a_restore_that_fails_is_tried_elsewhere_from_the_same_checkpoint():
    pool = Pool(grid("north", 4, 1))
    job = pool.saved_job(checkpoint="snapshot")
    for holder in (holders := pool.holders(job)):
        holder.trouble = Cause.CANNOT_RESTORE
    pool.runner(job).kill()
    pool.until(lambda: len(pool.starts(job)) > 1 and pool.starts(job)[-1].machine not in holders)
    _, *restores = pool.starts(job)
    assert len(restores) > 1 and len({run.origin for run in restores} - {None}) == 1
    pool.finish(job)
    assert pool.status(job).retries_used == 0


def test_one_that_fails_everywhere_holds_the_job_with_its_checkpoint():
    pool = Pool(grid("north", 4, 1))
    job = pool.saved_job(checkpoint="snapshot")
    (runner := pool.runner(job)).kill()
    runner.start()
    for machine in pool.machines.values():
        machine.trouble = Cause.CANNOT_RESTORE
    pool.until_state(job, "held", 600)
    assert "cannot restore" in pool.status(job).reason
    for machine in pool.machines.values():
        machine.trouble = None
    pool.call(lambda core: core.control.release("ada", job, ReleaseRequest()))
    pool.finish(job)
    assert all(run.origin for run in pool.starts(job)[1:])


def test_a_drain_names_the_jobs_that_would_lose_their_last_suitable_hosts():
    pool = Pool(labs(PLATFORM, NEWER, OTHER, OTHER))
    job = saved_in(pool, "north-a")
    pool.call(lambda core: core.control.hold("ada", job))
    assert not drain(pool, "north-a").stranded
    assert [view.labs for view in pool.leader.drainer.platforms()] == [("north-b",)]
    drain(pool, "north-b1")
    pool.until(lambda: not any(view.jobs or view.copies for view in pool.leader.drainer.views()))
    for view in pool.leader.drainer.views():
        assert [each.jobs for each in view.stranded] == [(job,)] and not view.is_empty
    assert not drain(pool, "north-c").stranded
    pool.call(lambda core: core.control.cancel("ada", job))
    assert not any(view.stranded for view in pool.leader.drainer.views())


def change(machine, **changes):
    machine.become(dataclasses.replace(machine.desktop, **changes))


def test_a_job_is_still_saved_while_no_host_could_resume_it():
    pool = Pool(labs(PLATFORM, OTHER, OTHER))
    job = saved_in(pool, "north-a")
    change(pool.runner(job), engine=Engine.UNPROVEN)
    pool.run(10)
    pool.until_saved(job)


@pytest.mark.parametrize("changes", [{"platform": UPGRADED}, {"engine": Engine.UNPROVEN}])
def test_a_trial_takes_over_though_its_host_was_upgraded_under_it(changes):
    pool = Pool()
    job = pool.saved_job(checkpoint="snapshot", checkpoint_every=1000.0)
    pool.until(lambda: pool.status(job).at_risk_seconds > 30, 1000)
    pool.runner(job).power_off()
    pool.until(lambda: len(pool.starts(job)) > 1)
    assert pool.oracle.records[job].trial
    change(pool.starts(job)[-1].machine, **changes)
    pool.finish(job)
    assert len(pool.starts(job)) == 2


def test_a_host_that_has_changed_refuses_a_snapshot_before_the_servers_know():
    pool = Pool(labs(PLATFORM, PLATFORM, OTHER))
    job = saved_in(pool, "north-a")
    pool.machines["north-b1"].agent.core.offer = labs(UPGRADED)[0].offer
    pool.runner(job).kill()
    pool.until(lambda: "the host lacks debian-12" in pool.status(job).reason)
    assert len(pool.starts(job)) == 1


def test_nor_does_it_start_one_that_it_had_prepared():
    pool = Pool(labs(PLATFORM, PLATFORM, OTHER))
    job, agent = saved_in(pool, "north-a"), pool.machines["north-b1"].agent
    pool.runner(job).kill()
    assert pool.run_until(lambda: agent.workers, 60, step=0.002)
    agent.core.offer = labs(UPGRADED)[0].offer
    pool.run(30)
    assert len(pool.starts(job)) == 1


def test_one_that_fails_on_every_campus_is_held_and_not_passed_to_and_fro():
    pool = Pool((*grid("north", 3, 1), *grid("south", 3, 1)))
    job = pool.saved_job(checkpoint="snapshot")
    (runner := pool.runner(job)).kill()
    runner.start()
    for machine in pool.machines.values():
        machine.fails_restores = True
    pool.until_state(job, "held", 600)
    assert len(pool.starts(job)) < 20
    for machine in pool.machines.values():
        machine.fails_restores = machine in pool.holders(job)[:2]
    pool.call(lambda core: core.control.release("ada", job, ReleaseRequest()))
    pool.finish(job)


def test_a_job_whose_host_was_upgraded_under_it_moves_by_the_platform_of_its_snapshots():
    pool = Pool(labs(PLATFORM, PLATFORM, UPGRADED, UPGRADED))
    job = saved_in(pool, "north-a")
    change(pool.runner(job), platform=UPGRADED)
    pool.run(10)
    drain(pool, "north-a")
    pool.until(lambda: pool.status(job).host == "north-b1")
