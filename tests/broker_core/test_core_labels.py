"""What a recovered ledger makes of the label on a salvaged export."""

import msgspec

from tests.broker_core.harness import commit
from tests.broker_core.test_core_cancellations import start
from tests.broker_core.test_core_exports import FILES, may_delete, view
from tests.broker_core.test_core_trust import Witnessed
from tidepool.broker.backup.restore import _recovered
from tidepool.broker.core.recovery.labels import Label, label_for
from tidepool.model.site_messages import KnownSave, SiteHello


def label_of(pool, job):
    return msgspec.msgpack.decode(label_for(pool.record(job), "root", FILES), type=Label)


def salvage(pool, backup, *labels):
    pool.ledger = {}
    commit(pool.ledger, dict(_recovered(backup, [], 0)))
    pool.restart()
    for label in labels:
        pool.core.labels.take_back(label, 7)
    pool.flush()


def test_only_the_latest_checkpoint_is_labelled():
    pool = Witnessed()
    job, _ = start(pool)
    assert [label_for(pool.record(job), root, FILES) for root in ("", "older")] == [b"", b""]


def test_an_export_that_the_backup_still_wanted_is_taken():
    pool = Witnessed()
    job, _ = start(pool)
    pool.core.control.cancel("ada", job)
    pool.flush()
    salvage(pool, list(pool.ledger.items()), label_of(pool, job))
    assert view(pool, job).files == FILES and may_delete(pool, job)


def test_an_export_that_is_older_than_the_backup_is_not():
    pool = Witnessed()
    job, _ = start(pool)
    label = label_of(pool, job)
    assert not pool.save(job)
    salvage(pool, list(pool.ledger.items()), label)
    assert not pool.core.labels.is_wanted(label, "ada")
    assert (view(pool, job).number, view(pool, job).files) == (2, None)


def test_a_controller_still_names_the_holders_of_a_salvaged_save():
    pool = Witnessed()
    job, _ = start(pool)
    backup, holders = list(pool.ledger.items()), ("north-b2", "north-c2")
    assert not pool.save(job, holders)
    salvage(pool, backup, label := label_of(pool, job))
    hello = SiteHello("north:1", None, saves=(KnownSave(job, label.save, holders),))
    pool.core.sites.connect("north-site", hello)
    assert (pool.record(job).saved, pool.record(job).holders) == (label.save.saved, holders)


def test_a_label_counts_only_among_the_uploads_of_the_jobs_owner():
    pool = Witnessed()
    job, _ = start(pool)
    assert [pool.core.labels.is_wanted(label_of(pool, job), user) for user in ("ada", "bob")] == [True, False]
