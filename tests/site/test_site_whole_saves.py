"""A large save is not left to its band's floor."""

from msgspec.structs import replace

from drills.chaos.layout import MIB
from tests.chaos.scripted import LONG
from tests.site.test_site_links import COPY_SECONDS, LARGE, thin_pool


def test_a_whole_capture_for_the_old_holders_does_not_wait_behind_every_smaller_save():
    pool = thin_pool(3, 5, imitates_snapshots=True)
    job = pool.saved_job(LARGE)
    pool.submit(replace(LONG, size=8 * MIB, delta_size=8 * MIB), array=10, checkpoint_every=1.0)
    pool.run(100)
    pool.until_saved(job)
    instance = pool.runner(job).agent.core._shares[job].instance
    instance._pace.must_be_whole = lambda _: True
    pool.until(lambda: instance.save.proposal and instance.save.proposal.base is None, 300)
    start = pool.clock.now
    pool.until_saved(job, 1000)
    assert pool.clock.now - start < 3.5 * COPY_SECONDS
