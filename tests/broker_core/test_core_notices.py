"""Which messages `notify` owes, and that none is lost."""

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool, build, commit, refused
from tests.broker_core.test_core_lost_writes import give_up
from tests.broker_core.test_core_trust import Witnessed
from tidepool.broker.core.jobs import notices
from tidepool.broker.core.recovery import merging
from tidepool.model.errors import Code
from tidepool.model.job import Cause
from tidepool.model.notices import Channel, Destinations
from tidepool.model.spec import FEATURES
from tidepool.model.views import UserRequest

BOTH = ("end", "held")
MAIL = {"smtp": "smtp://mail", "sender": "pool@example.edu"}
HOOK = Destinations(webhook="https://hooks/KEY")


def telling(**settings):
    pool = Pool(**settings)
    pool.core.notices.set_destinations(HOOK)
    return pool


def sent(pool, trouble=""):
    pool.flush()
    due = pool.core.notices.due(Channel.WEBHOOK, 100)
    pool.core.notices.settle(Channel.WEBHOOK, [(each, trouble) for each in due])
    pool.flush()
    return [each.notice for each in due]


def test_an_array_gets_one_message_when_held_and_one_at_its_end():
    pool = telling()
    array = pool.submit(array=4, notify=BOTH, name="sweep")
    for job in pool.open("north", 3):
        pool.claim(job, "north-a1")
    pool.core.control.hold("ada", "1.3")
    assert sent(pool) == []
    pool.end("1.0", Cause.MEMORY_LIMIT)
    [held] = sent(pool)
    assert (held.event, held.name, held.example) == ("held", "sweep", "1.0") and "memory" in held.reason
    pool.end("1.1", Cause.DISK_LIMIT)
    pool.end("1.2", code=3)
    pool.restart()
    assert sent(pool) == []
    pool.core.control.release("ada", array)
    pool.flush()
    pool.core.control.hold("ada", array, by_admin=True)
    assert [each.event for each in sent(pool)] == ["held"]
    pool.core.control.cancel("ada", array)
    assert [each.text for each in sent(pool)] == ["Tidepool: array 1 is over: 1 failed, 3 cancelled"]


def test_a_failed_dependency_is_a_hold():
    pool = telling()
    parent = pool.running()
    pool.submit(after=(parent,), notify=("held",), array=2)
    pool.end(parent, code=1)
    [notice] = sent(pool)
    assert "it needs 1" in notice.reason


def test_a_message_outlasts_failovers_packing_and_its_job():
    pool = telling(volume_jobs=1)
    job = pool.running(notify=BOTH)
    pool.end(job)
    pool.wait(1)
    assert not pool.core._jobs.families
    pool.core.control.remove("ada", job)
    [first] = sent(pool, "refused")
    assert pool.core.notices.view().troubles == {Channel.WEBHOOK: "refused"} and sent(pool) == []
    pool.restart()
    assert sent(pool) == [first]
    pool.restart()
    assert sent(pool) == []


def test_a_leader_that_dies_between_the_end_and_its_message_loses_nothing():
    pool = telling()
    pool.core.control.cancel("ada", pool.submit(notify=BOTH))
    for batch in pool.core._outbox.drain():
        commit(pool.ledger, batch.writes)
    pool.restart()
    assert [each.text for each in sent(pool)] == ["Tidepool: job 1 cancelled"]


def test_an_unsent_message_comes_back_with_a_merge():
    pool = Witnessed()
    pool.core.notices.set_destinations(HOOK)
    pool.flush()
    old = pool.ledger.copy()
    pool.core.control.cancel("ada", job := pool.submit(notify=BOTH))
    lost = give_up(pool, old)
    for writes in merging.merge(pool.ledger.items(), lost, "it"):
        commit(pool.ledger, writes)
    core = build(pool.ledger)
    core.drain()
    assert [each.notice.job for each in core.notices.due(Channel.WEBHOOK, 9)] == [job]


def test_a_job_that_is_kept_on_a_campus_sends_none_of_its_words():
    pool = telling()
    pool.report("north", "north-a1", offer=replace(OFFER, features=FEATURES))
    pool.end(pool.running(notify=BOTH, name="patient 7", campuses=("north",)), code=1)
    assert [(each.state, each.name, each.reason) for each in sent(pool)] == [("failed", "", "")]


def test_what_cannot_be_sent_is_refused_at_submission_or_given_up_in_a_week(monkeypatch):
    pool = Pool()
    assert "notify set" in refused(Code.INVALID, pool.submit, notify=BOTH)
    pool.core.notices.set_destinations(Destinations(**MAIL))
    assert "user ada --mail" in refused(Code.INVALID, pool.submit, notify=BOTH)
    assert "administrator says" in refused(Code.INVALID, pool.submit, notify=("ada@example.edu",))
    refused(Code.INVALID, pool.core.accounts.set_user, UserRequest("ada", mail="a@b\nBcc: c@d"))
    pool.core.notices.set_destinations(HOOK)
    monkeypatch.setattr(notices, "MAX_WAITING_PER_USER", 1)
    pool.core.control.cancel("ada", pool.submit(notify=BOTH))
    assert sent(pool, "down")
    refused(Code.OVERLOADED, pool.submit, notify=BOTH)
    pool.submit("bob", notify=BOTH)
    pool.wait(notices.KEPT_SECONDS + 1)
    assert sent(pool, "down")
    pool.submit(notify=BOTH)


@pytest.mark.parametrize(
    "given",
    [
        {"webhook": "file:///etc/passwd"},
        {"webhook": "https://"},
        {"webhook": "http://[::1"},
        {"webhook": "http://a..b/"},
        {"sender": "a@b"},
        MAIL | {"smtp": "mail:25"},
        MAIL | {"smtp": "smtp://mail:99999"},
        MAIL | {"smtp": "smtps://ada:secret@mail"},
        MAIL | {"sender": ""},
        MAIL | {"domain": "@b"},
        MAIL | {"login": "ada", "password": "secret"},
        MAIL | {"smtp": "smtps://mail", "login": "ada"},
    ],
)
def test_a_bad_destination_is_refused(given):
    pool = telling()
    assert "secret" not in refused(Code.INVALID, pool.core.notices.set_destinations, Destinations(**given))
    assert pool.core.notices.destinations == HOOK
