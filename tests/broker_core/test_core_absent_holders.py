"""After a restore, a job's latest save may be only on holders that are away."""

import pytest

from tests.broker_core.harness import Pool
from tests.broker_core.test_core_trust import give_back, lose_saves
from tidepool.model import site_messages as site
from tidepool.model.host_messages import Holding


def test_a_job_waits_for_the_holders_of_a_lost_save_that_a_controller_knows_of():
    pool = Pool()
    job = f"{pool.submit(array=1)}.0"
    *_, save = lose_saves(pool, job, 3)
    known = site.KnownSave(job, save, ("north-b1", "joined-since"))
    pool.core.sites.connect("north-site", site.SiteHello("north:1", None, saves=(known,)))
    pool.flush()
    pool.report("north", "north-a1")
    assert pool.open("north", 1) == []
    assert (pool.record(job).saved, pool.record(job).holders) == (save.saved, ("north-b1",))


def test_holders_that_joined_since_the_backup_are_waited_for_unless_they_were_revoked():
    pool = Pool()
    job = f"{pool.submit(array=1)}.0"
    *_, save = lose_saves(pool, job, 3)
    pool.core.members.revoke("thief")
    places = {"new1": ("north", "new-a"), "new2": ("east", "new-b"), "thief": ("north", "new-a")}
    known = site.KnownSave(job, save, tuple(places), places)
    pool.core.sites.connect("north-site", site.SiteHello("north:1", None, saves=(known,)))
    assert pool.record(job).holders == ("new1", "new2")
    assert pool.core.members.get("new2").campus == "east"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 314: no controller knows of the save")
def test_a_job_does_not_start_afresh_before_the_holders_of_a_lost_save_are_heard():
    pool = Pool()
    job = f"{pool.submit(array=1)}.0"
    *_, save = lose_saves(pool, job, 3)
    pool.report("north", "north-a1")
    if pool.open("north", 1) == [job] and not pool.claim(job, "north-a1"):
        pool.save(job)
    assert give_back(pool, job, save, "south-b1").saved == save.saved


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 854: 0.3.0 kept no record with a copy")
def test_a_save_is_taken_back_from_a_holder_that_has_only_its_copy():
    pool = Pool()
    job = pool.running()
    [save] = lose_saves(pool, job, 1)
    pool.say("north", site.Heard("north-b1", Holding(job, "run", 1, copies=(save.saved.checkpoint,))))
    assert pool.record(job).saved == save.saved
