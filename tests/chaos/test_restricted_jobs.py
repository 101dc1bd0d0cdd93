"""Jobs that are bound to campuses, under seeded faults. Without any one safeguard, something objects."""

import pytest

from drills.chaos.layout import grid
from drills.chaos.lineage import CAMPUSES
from drills.chaos.trial import run_seed
from drills.chaos.verdict import Broken
from tests.chaos.scripted import Pool
from tidepool.broker.core.accounts import storage
from tidepool.broker.core.jobs import admission, changes
from tidepool.broker.core.placement import dispatch
from tidepool.site import job as site_job
from tidepool.site.services import reach

TWO_CAMPUSES = (*grid("north", 3, 1), *grid("south", 3, 1))


def allow_all(monkeypatch, *modules):
    for module in modules:
        monkeypatch.setattr(module, "allows", lambda *_: True)


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_for_restricted_jobs(seed):
    result = run_seed(seed, restricted=True, networks=True, workflows=bool(seed % 2))
    assert not result.promise, result.how


def first_broken(first_seed=0, **options):
    return next(
        filter(None, (run_seed(seed, restricted=True, **options).promise for seed in range(first_seed, 60)))
    )


def test_a_leak_is_caught(monkeypatch):
    allow_all(monkeypatch, site_job, storage, changes, dispatch)
    assert first_broken() == CAMPUSES


def test_a_child_that_does_not_inherit_is_caught(monkeypatch):
    monkeypatch.setattr(admission, "confined", lambda submission, *_: submission)
    assert first_broken(4, workflows=True) == CAMPUSES


def test_the_broker_alone_keeps_a_job_in_while_its_controller_tries_other_campuses(monkeypatch):
    allow_all(monkeypatch, site_job)
    pool = Pool(TWO_CAMPUSES)
    job = pool.saved_job(campuses=("north",))
    for machine in (pool.runner(job), pool.holders(job)[0]):
        machine.power_off()
    pool.run(300)
    assert not any(pool.machines[each.name].disk.written for each in grid("south", 3, 1))


@pytest.mark.parametrize("is_heeded", [True, False])
def test_another_campuses_controller_relays_none_of_it(monkeypatch, is_heeded):
    allow_all(monkeypatch, *[reach] * (not is_heeded))
    pool = Pool(TWO_CAMPUSES)
    pool.barriers.closed = {each.lab for each in TWO_CAMPUSES}
    for machine in pool.machines.values():
        machine.kill()
        machine.start()
    job = pool.saved_job(campuses=("north",))
    pool.controllers["north-site"].process.kill()
    if not is_heeded:
        with pytest.raises(Broken, match="relay of south-site"):
            pool.run(90)
        return
    pool.run(90)
    assert "relay" in pool.status(job).reason
    pool.controllers["north-site"].start()
    pool.until_saved(job, 300)
    pool.finish(job)
