import pytest

from drills.chaos.agent import Agent
from drills.chaos.layout import grid
from tests.chaos.scripted import Pool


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
