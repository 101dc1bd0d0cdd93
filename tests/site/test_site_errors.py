"""No job, and no fleet file, ends a controller."""

import pytest

from drills.chaos.layout import grid
from tests.chaos.scripted import Pool
from tidepool.model.fleet import CampusPlan
from tidepool.model.views import ReleaseRequest
from tidepool.site.services.pacing import Pacer


@pytest.mark.parametrize("seconds", [1e-200, 5e-324])
def test_a_job_that_asks_to_be_saved_absurdly_often_is_saved(seconds):
    pool = Pool()
    job = pool.saved_job(checkpoint_every=seconds)
    pool.until_saved(job)
    pool.finish(job)


def test_an_absurd_uplink_beside_a_thin_one_is_harmless():
    plans = (CampusPlan("north", uplink=100), CampusPlan("south", uplink=2**60, share=1.0))
    pool = Pool((*grid("north", 3, 1), *grid("south", 3, 1)), plans)
    pool.finish(pool.submit())


def test_a_job_that_keeps_tripping_its_controller_is_held_and_the_others_go_on(monkeypatch):
    def plan_or_fail(self, job, runner):
        if job.id == bad:
            raise ZeroDivisionError
        plan(self, job, runner)

    pool, plan = Pool(), Pacer.plan
    pool.may_err = True
    bad, good = pool.submit(), pool.submit()
    with monkeypatch.context() as patch:
        patch.setattr(Pacer, "plan", plan_or_fail)
        pool.until_state(bad, "held")
        assert pool.status(bad).reason_code == "pool_error"
        pool.until_saved(good)
    pool.call(lambda core: core.control.release("ada", bad, ReleaseRequest()))
    pool.finish(bad, good)


def test_the_fault_simulation_fails_on_such_an_error(monkeypatch):
    pool = Pool()
    monkeypatch.setattr(Pacer, "plan", lambda *_: 1 / 0)
    with pytest.raises(Exception, match="unexpected error"):
        pool.saved_job()
