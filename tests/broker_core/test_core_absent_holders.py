"""After a restore, a job's latest save may be only on holders that are away."""

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, SIGNER, Pool
from tests.broker_core.test_core_trust import Witnessed, give_back, lose_saves
from tidepool.broker.backup.restore import _recovered
from tidepool.broker.core.recovery.trust import review_of
from tidepool.model import site_messages as site
from tidepool.model.host_messages import Holding
from tidepool.model.job import CommittedSave
from tidepool.model.platforms import Cpu, Platform
from tidepool.model.reasons import Reason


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


HOSTS = {campus: [f"{campus}-{lab}{n}" for lab in "abc" for n in "12"] for campus in ("north", "south")}


def restore_with_north(fate):
    """A job has been saved since the backup. All but its holders are back, and south has every revocation."""
    pool = Witnessed()
    backup, array = list(pool.ledger.items()), pool.array
    job = pool.open("north", 3)[-1]
    assert not pool.claim(job, "north-a1") and not pool.save(job)
    save, stamp = CommittedSave(pool.record(job).saved, pool.record(job).output), pool.core.stamp()
    pool.ledger = dict(_recovered(backup, [], 0))
    pool.restart()
    hello = site.SiteHello("north:1", None if fate == "wiped" else stamp, revocations=(), was_away=True)
    if fate == "revoked":
        pool.core.members.revoke("north-site")
    elif fate == "served by another restore":
        pool.connect("north", stamp=SIGNER.stamp(pool.core._outbox.floors.sequence, "another"))
    elif fate != "not waited for":
        pool.core.sites.connect("north-site", hello)
    pool.connect("south", stamp=stamp)
    pool.core.trust.accept()
    pool.flush()
    pool.restart()
    pool.connect("south", stamp=stamp)
    for _ in range(3):
        pool.wait(60)
    for campus, hosts in HOSTS.items():
        pool.say(campus, *(site.Witness(stamp, ends_since=(each, 1)) for each in hosts))
        pool.report(campus, *(each for each in hosts if each not in ("north-b1", "north-c1")))
    assert job == f"{array}.0"
    return pool, job, save


@pytest.mark.parametrize(
    "fate", ["wiped", "restarted", "revoked", "not waited for", "served by another restore"]
)
def test_a_job_does_not_start_afresh_before_the_holders_of_a_lost_save_are_heard(fate):
    pool, job, save = restore_with_north(fate)
    assert pool.open("north", 9) == []
    assert (pool.status(job).state, pool.status(job).reason_code) == ("held", Reason.LATER_SAVE_POSSIBLE)
    give_back(pool, job, save)
    pool.report("north", "north-b1")
    assert pool.record(job).state == "held"
    pool.report("north", "north-c1")
    assert (pool.record(job).state, pool.record(job).saved) == ("restoring", save.saved)
    assert not pool.core._jobs.counts["held"]


def test_owners_can_release_such_a_job_or_keep_it_held():
    pool, *_ = restore_with_north("wiped")
    assert pool.core.control.release("ada", pool.wanted).jobs == 1
    assert pool.core.control.hold("ada", pool.array).jobs == 3
    assert pool.open("north", 9) == [pool.wanted]
    for host in ("north-b1", "north-c1"):
        pool.core.members.revoke(host)
    pool.wait(1)
    assert pool.record(pool.unwanted).state == "queued"
    assert pool.status(pool.array).counts == {"held": 3}


def test_a_copy_with_no_signed_record_is_not_resumed_from_as_its_output_is_unknown():
    pool = Pool()
    job = pool.running()
    [save] = lose_saves(pool, job, 1)
    pool.say("north", site.Heard("north-b1", Holding(job, "run", 1, copies=(save.saved.checkpoint,))))
    assert pool.record(job).saved is None
    assert give_back(pool, job, save).saved == save.saved


def test_a_holder_of_0_4_gives_back_a_snapshot_though_it_did_not_note_the_platform():
    pool, platform = Pool(), Platform("debian-12", Cpu(b"\xff\x01", "2@576+2688"))
    job = pool.running()
    backup = list(pool.ledger.items())
    assert not pool.save(job, platform=platform)
    record = pool.record(job)
    pool.ledger = {key: value for key, value in _recovered(backup, [], 0) if key != "doubt/pool"}
    pool.restart()
    pool.connect("north", "south")
    noted = CommittedSave(replace(record.saved, platform=None), record.output)
    assert give_back(pool, job, noted).saved == record.saved


@pytest.mark.parametrize("os", ["debian-12", ""], ids=["plain", "with its own root"])
def test_so_it_does_if_a_broker_of_0_5_signed_the_save(os):
    pool, platform = Pool(), Platform("debian-12", Cpu(b"\xff\x01", "2@576+2688"))
    job = pool.running()
    pool.report("north", "north-a1", offer=replace(OFFER, platform=platform))
    [save] = lose_saves(pool, job, 1)
    bound = replace(platform, os=os)
    mac = SIGNER.save(job, save.saved.checkpoint, None, save.output, bound).partition("/")[0]
    noted = replace(save, saved=replace(save.saved, mac=mac))
    assert give_back(pool, job, noted).saved == replace(noted.saved, platform=bound)


def test_jobs_wait_for_hosts_that_joined_since_the_backup_though_their_controller_is_lost():
    pool = Witnessed()
    backup = list(pool.ledger.items())
    pool.core.members.enrol("join", "north-a3", "key")
    pool.flush()
    stamp, pool.ledger = pool.core.stamp(), dict(_recovered(backup, [], 0))
    pool.restart()
    pool.core.members.revoke("north-site")
    pool.connect("south", stamp=stamp)
    for _ in range(3):
        pool.wait(60)
    for campus, hosts in HOSTS.items():
        pool.report(campus, *hosts)
    assert pool.status(pool.wanted).reason_code == Reason.LATER_SAVE_POSSIBLE
    pool.report("north", "north-a3")
    assert pool.record(pool.wanted).state == "queued"


def test_after_a_restore_of_0_3_no_job_goes_on_unless_its_owner_releases_it():
    pool = Witnessed()
    stamp, backup = pool.core.stamp(), list(pool.ledger.items())
    pool.ledger = dict(_recovered(backup, [], 0)) | review_of(backup, is_logged=False)
    pool.restart()
    pool.connect("north", "south", stamp=stamp)
    pool.core.trust.accept()
    pool.connect("north", "south", stamp=stamp)
    for campus, hosts in HOSTS.items():
        pool.report(campus, *hosts)
    assert pool.status(pool.wanted).state == "held" and "later save" in pool.status(pool.wanted).reason
