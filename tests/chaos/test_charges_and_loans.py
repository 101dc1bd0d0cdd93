"""The checks of what is charged, of loans of epochs and of skipped origins object to what is wrong."""

import pytest
from msgspec.structs import replace

from drills.chaos.layout import grid
from drills.chaos.usage import Usage
from drills.chaos.verdict import Broken
from tests.chaos.scripted import Pool
from tests.site.test_site_alone import cut_off
from tests.site.test_site_reboots import new_pool, reboot, reboot_all, with_an_old_save
from tidepool.broker.core.accounts import arrears
from tidepool.model import line


def a_job_runs_through_a_cut(pool):
    job = pool.saved_job()
    cut_off(pool)
    pool.run(200)
    pool.heal()
    pool.finish(job)


def a_long_trial_comes_to_nothing(pool):
    job = pool.saved_job(checkpoint_every=3600.0)
    pool.holders(job)[0].power_off()
    pool.run(300)
    reboot(pool, pool.runner(job), 20.0)
    pool.until(lambda: len(pool.starts(job)) == 2)
    pool.run(100)
    assert pool.oracle.records[job].trial and pool.starts(job)[1].is_executing
    pool.call(lambda core: core.control.cancel("ada", job))


def nothing_is_made_up(patch):
    patch(arrears.Arrears, "settle", lambda *_: 0.0)


def trials_are_charged(patch):
    patch(arrears, "saved_seconds", line.drafted_seconds)


@pytest.mark.parametrize(
    ("story", "mutant"),
    [(a_job_runs_through_a_cut, nothing_is_made_up), (a_long_trial_comes_to_nothing, trials_are_charged)],
)
def test_a_wrong_charge_is_caught(monkeypatch, story, mutant):
    def check():
        count = Usage(pool := Pool(grid("north", 3, 1), imitates_snapshots=True))
        pool.run(3)
        story(pool)
        pool.run(10)
        count.check()

    check()
    mutant(monkeypatch.setattr)
    with pytest.raises(Broken, match="was charged"):
        check()


def test_a_host_may_be_shown_only_a_loan_that_was_written_with_that_version():
    pool = Pool()
    job = pool.saved_job()
    earlier = pool.oracle.records[job].lent
    pool.controllers["north-site"].process.kill()
    pool.controllers["north-site"].start()
    pool.until(lambda: pool.oracle.records[job].lent != earlier)
    pool.until_saved(job)
    pool.oracle.shown(record := pool.oracle.records[job])
    for lent in (None, earlier, replace(record.lent, author=earlier.author)):
        with pytest.raises(Broken, match="not in the ledger"):
            pool.oracle.shown(replace(record, lent=lent))


def test_a_trial_from_a_skipped_capture_must_carry_its_proposal(monkeypatch):
    def without_proposal(*call):
        new = with_trial(*call)
        return replace(new, trials=tuple(replace(each, origin_proposal=None) for each in new.trials))

    with_trial = line.with_trial
    monkeypatch.setattr(line, "with_trial", without_proposal)
    job = with_an_old_save(pool := new_pool())
    reboot_all(pool, job)
    with pytest.raises(Broken, match="which is not saved"):
        pool.run(300)
