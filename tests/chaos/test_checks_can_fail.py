"""With any one safeguard removed, the oracle objects to a story that it otherwise accepts."""

import pytest

from drills.chaos.layout import grid
from drills.chaos.verdict import Broken
from tests.chaos.mutants import CAUGHT_BY
from tests.chaos.scripted import Pool


def a_stale_runner_wakes_and_then_every_copy_rots():
    pool = Pool(grid("north", 3, 3))
    job = pool.saved_job(checkpoint_every=10.0)
    pool.run(3)
    stale = pool.runner(job)
    stale.pause()
    pool.until(lambda: pool.runner(job) is not stale)
    stale.resume()
    pool.until_saved(job)
    pool.until_saved(job)

    runner = pool.runner(job)
    runner.pause()
    for machine in pool.machines.values():
        for key in list(machine.disk.written) if machine is not runner else []:
            machine.corrupt(key)
    pool.until_state(job, "stranded")
    runner.resume()
    pool.finish(job)


def test_the_story_passes_with_every_safeguard_in_place():
    a_stale_runner_wakes_and_then_every_copy_rots()


@pytest.mark.parametrize("mutant", CAUGHT_BY)
def test_a_missing_safeguard_is_caught(mutant, monkeypatch):
    mutant(monkeypatch.setattr)
    with pytest.raises(Broken) as caught:
        a_stale_runner_wakes_and_then_every_copy_rots()
    assert caught.value.promise in CAUGHT_BY[mutant], caught.value
