"""A capture that no peer has only uses up its number, and the job's draft stays where it is (rule 17)."""

import pytest
from msgspec.structs import replace

from drills.chaos.layout import MIB, grid
from tests.chaos.scripted import LONG, Pool
from tests.site.test_site_drafts import HEAVY, THIN, having, record
from tests.site.test_site_trials import CRAWLING


def with_a_skipped_capture():
    """Its first save is queued, and after one draft no neighbour can be reached."""
    pool = Pool(grid("north", 3, 6), THIN, imitates_snapshots=True)
    pool.call(lambda core: core.members.apply_plans(CRAWLING))
    for _ in range(3):
        pool.submit(replace(LONG, size=8 * MIB))
    pool.run(30)
    job = pool.submit(HEAVY, checkpoint_every=None)
    pool.until(lambda: record(pool, job).drafted_at, 300)
    draft, runner = record(pool, job).draft, pool.runner(job)
    pool.cut([runner.node], [name for name in pool.machines if name.startswith(runner.desktop.lab)])
    pool.until(lambda: record(pool, job).next_number > draft.number + 2, 300)
    return pool, job, draft


@pytest.mark.parametrize("loses_controller", [False, True])
def test_a_lost_job_goes_on_from_the_last_draft_that_left_its_host(loses_controller):
    pool, job, draft = with_a_skipped_capture()
    assert having(pool, (job, draft)) and pool.status(job).draft_age_seconds
    if loses_controller:
        pool.controllers["north-site"].process.kill()
    pool.runner(job).kill()
    if loses_controller:
        pool.controllers["north-site"].start()
    pool.until(lambda: len(pool.starts(job)) == 2)
    assert pool.starts(job)[1].origin == draft
    pool.call(lambda core: core.members.apply_plans(THIN))
    pool.finish(job)


def test_a_runner_that_returns_after_its_earlier_draft_was_saved_goes_on_saving():
    pool, job, draft = with_a_skipped_capture()
    (runner := pool.runner(job)).pause()
    pool.call(lambda core: core.members.apply_plans(THIN))
    pool.until(lambda: record(pool, job).checkpoint == draft, 60)
    assert record(pool, job).skipped
    runner.resume()
    pool.heal()
    pool.until_saved(job, 600)
    assert record(pool, job).epoch == 1
    pool.finish(job)
