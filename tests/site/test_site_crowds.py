import pytest

from drills.chaos.agent import Agent
from drills.chaos.layout import grid
from drills.chaos.program import Program
from tests.chaos.scripted import Pool
from tidepool.site.campus import CampusCore, Mail
from tidepool.site.controller import ControllerCore
from tidepool.site.reconcile.reconciler import Reconciler


@pytest.mark.parametrize(("callers", "is_restored"), [(5, True), (100, False)])
def test_silence_counts_for_nothing_while_a_crowd_connects(callers, is_restored, monkeypatch):
    monkeypatch.setattr("drills.chaos.worker.PREPARE_SECONDS", (0.3,))  # the imitated disk is not on trial
    pool = Pool(grid("north", 4, 26))
    job = pool.saved_job()
    idle = [each for each in pool.machines.values() if each is not pool.runner(job)]
    crowd = [each for each in idle if each not in pool.holders(job)][:callers]
    for machine in crowd:
        machine.kill()
    pool.run(10)
    pool.runner(job).pause()
    for machine in crowd:
        machine.start()
    states = set()  # how long a trial lasts depends on when the job last saved
    for _ in range(100):
        pool.run(0.05)
        states.add(pool.status(job).state)
    assert (len(pool.starts(job)) == 2) is is_restored
    assert states == ({"running", "restoring"} if is_restored else {"running"})
    pool.until(lambda: len(pool.starts(job)) == 2)


def test_a_job_starts_though_every_answer_is_late(monkeypatch):
    def obey_late(agent, order):
        agent.process.after(4.0, obey, agent, order)

    obey, pool = Agent.obey, Pool(grid("north", 4, 26))
    monkeypatch.setattr(Agent, "obey", obey_late)
    pool.until_state(pool.submit(), "running", 20)


def test_a_controller_whose_every_turn_is_cut_short_still_does_everything(monkeypatch):
    reconcile, drain, counts = Reconciler.reconcile, ControllerCore.drain, []

    def count(reconciler, job):
        counts[-1] += 1
        return reconcile(reconciler, job)

    def hurry(core, now, wall):
        counts.append(0)
        return drain(core, now, wall, turn=lambda: lambda: True)

    monkeypatch.setattr(Reconciler, "reconcile", count)
    monkeypatch.setattr(ControllerCore, "drain", hurry)
    pool = Pool(grid("north", 4, 4))
    array = pool.submit(array=12)
    jobs = [f"{array}.{task}" for task in range(12)]
    pool.until(lambda: all(pool.status(job).saved_checkpoint for job in jobs))
    for controller in pool.controllers.values():
        controller.process.kill()
        controller.start()
    for job in jobs:
        pool.until_saved(job)
    assert max(counts) == 1
    lost = pool.runner(jobs[0])
    lost.kill()
    pool.until(lambda: pool.runner(jobs[0]) is not lost)
    pool.finish(*jobs)


def slow_down(monkeypatch, first_after):
    """Controllers look at ten jobs a second. Returns the list of those that they have looked at."""
    reconcile, drain, next_wake = Reconciler.reconcile, CampusCore.drain, CampusCore.next_wake.fget
    looked_at, busy_until = [], {}

    def count(reconciler, job):
        looked_at.append(job)
        return reconcile(reconciler, job)

    def plod(campus, now, wall, _):
        if now < busy_until.setdefault(campus, now + first_after):
            return Mail([], [])
        before = len(looked_at)
        mail = drain(campus, now, wall, lambda: len(looked_at) >= before + 20)
        busy_until[campus] = now + 0.1 * (len(looked_at) - before)
        return mail

    monkeypatch.setattr(Reconciler, "reconcile", count)
    monkeypatch.setattr(CampusCore, "drain", plod)
    wake = property(lambda campus: max(next_wake(campus), busy_until.get(campus, 0)))
    monkeypatch.setattr(CampusCore, "next_wake", wake)
    return looked_at


@pytest.fixture
def crowd(monkeypatch):
    """Sixty jobs have made their first captures together, and their controller looks at ten jobs a second."""
    pool = Pool(grid("north", 4, 20))
    array = pool.submit(Program(steps=2, step_seconds=40, lingers=True), array=60, checkpoint_every=600)
    jobs = [f"{array}.{task}" for task in range(60)]
    pool.until(lambda: all(pool.starts(job) for job in jobs))
    pool.run(2)
    slow_down(monkeypatch, first_after=60)
    pool.run(60)
    assert unsaved(pool, jobs) == jobs
    return pool, jobs


def unsaved(pool, jobs):
    return [job for job in jobs if not pool.status(job).saved_checkpoint]


def test_a_controller_that_is_behind_finishes_some_saves_before_it_begins_all(crowd):
    pool, jobs = crowd
    pool.run(12)  # too short to look at every job three times
    assert len(unsaved(pool, jobs)) <= 50
    pool.until(lambda: not unsaved(pool, jobs))
    pool.finish(*jobs)


def test_jobs_whose_saves_are_put_off_are_still_replaced_when_their_hosts_die(crowd):
    pool, jobs = crowd
    pool.run(6)
    lost = unsaved(pool, jobs)[::10]
    for job in lost:
        pool.runner(job).kill()
    pool.until(lambda: all(len(pool.starts(job)) > 1 for job in lost))
    assert set(unsaved(pool, jobs)) - set(lost)
    pool.finish(*jobs)


def test_after_a_failover_a_job_that_saves_often_does_not_wait_for_the_rest(monkeypatch):
    pool = Pool(grid("north", 4, 20))
    program = Program(steps=3000, step_seconds=1)
    array = pool.submit(program, array=60, checkpoint_every=600)
    pool.until(lambda: all(pool.status(f"{array}.{task}").saved_checkpoint > 1 for task in range(60)))
    eager = pool.submit(program, checkpoint_every=2)
    pool.until_saved(eager)
    (broker,) = pool.brokers.values()
    broker.process.kill()
    pool.run(3)
    looks = slow_down(monkeypatch, first_after=0)
    broker.start()
    pool.until(lambda: len(set(looks)) == 61)
    assert [job.id for job in dict.fromkeys(looks)].index(eager) < 40  # the ledger lists it last
    pool.until_saved(eager)


def test_a_new_controller_keeps_slots_for_lost_jobs_that_it_has_yet_to_look_at(monkeypatch):
    pool, program = Pool(grid("north", 4, 20)), Program(steps=3000, step_seconds=1)
    array = pool.submit(program, array=70)
    jobs = [f"{array}.{task}" for task in range(70)]
    pool.until(lambda: not unsaved(pool, jobs))
    for controller in pool.controllers.values():
        controller.process.kill()
    for job in (lost := jobs[-2:]):
        pool.runner(job).pause()
    queued = pool.submit(program, array=20)
    slow_down(monkeypatch, first_after=0.5)
    for controller in pool.controllers.values():
        controller.start()
    pool.run(40)
    assert sum(bool(pool.starts(f"{queued}.{task}")) for task in range(20)) == 8
    assert all(len(pool.starts(job)) == 2 for job in lost)
