"""Tokens that end, groups, and the audit log. What a new leader would know is read from the ledger."""

import pytest

from tests.broker_core.harness import Pool, build, commit, refused
from tests.broker_core.test_core_trust import Witnessed
from tidepool.broker.api.access import audited, revoke_token
from tidepool.broker.backup.restore import _recovered
from tidepool.broker.core import outbox
from tidepool.broker.core.accounts import audit
from tidepool.broker.core.accounts.users import MAX_TOKENS_PER_USER
from tidepool.broker.core.recovery.merging import merge
from tidepool.broker.replication.lineage import give_way
from tidepool.model import routes
from tidepool.model.access import AuditQuery, NewUser, hash_token, id_of
from tidepool.model.errors import Code
from tidepool.model.views import JoinGrant, Role, UserRequest

LAB = JoinGrant(Role.HOST, "north", "north-a")


@pytest.fixture
def pool():
    pool = Pool()
    pool.checking = False  # its second core has another clock
    pool.core.accounts.set_user(UserRequest("admin", admin=True))
    pool.core.accounts.add_token("admin", "root")
    pool.flush()
    return pool


def log_of(ledger, **query):
    core, query, found = build(ledger), AuditQuery(**query), []
    while True:
        page = core.audit.page(query)
        found += page.entries
        if page.next is None:
            return found[::-1]
        query = AuditQuery(query.user, query.action, query.since, page.next, query.limit)


def revoke(pool, token):
    return revoke_token(pool.core, "admin", id_of(hash_token(token)), routes.Nothing())


def test_tokens_end_by_themselves_under_any_leader(pool):
    pool.core.accounts.add_token("ada", "brief", 60)
    pool.core.members.add_join_token(LAB, "join", 60)
    pool.wait(59)
    pool.core.accounts.add_token("ada", "brief", 60)  # a late repeat does not prolong it
    pool.core.members.add_join_token(LAB, "join", 60)
    pool.flush()
    pool.restart()
    assert pool.core.accounts.authenticate("brief").name == "ada"
    pool.core.members.enrol("join", "desk1", "key")
    pool.wait(1)
    assert "expired on 1970-01-01 00:01" in refused(
        Code.UNAUTHENTICATED, pool.core.accounts.authenticate, "brief"
    )
    assert "expired" in refused(Code.UNAUTHENTICATED, pool.core.members.enrol, "join", "desk2", "key")
    assert pool.core.reports.user("ada").tokens == 0 and pool.core.members.require("desk1")


def test_a_token_of_0_4_has_an_id_and_never_expires(pool):
    pool.core.accounts.add_token("ada", "old")
    pool.flush()
    pool.ledger = {
        key: value for key, value in pool.ledger.items() if not key.startswith(("issued", "audit"))
    }
    pool.restart()
    pool.wait(1e9)
    assert pool.core.accounts.authenticate("old").name == "ada"
    assert (revoke(pool, "old").user, pool.core.reports.user("ada").tokens) == ("ada", 0)


def test_expired_tokens_make_room_and_all_can_be_revoked_in_one_write(pool):
    for number in range(MAX_TOKENS_PER_USER):
        pool.core.accounts.add_token("ada", str(number), None if number else 5)
    refused(Code.TOO_LARGE, pool.core.accounts.add_token, "ada", "more")
    pool.wait(5)
    pool.core.accounts.add_token("ada", "more")
    for number in range(390):
        pool.core.accounts.set_user(UserRequest(f"user{number}"))
    pool.core.accounts.revoke("ada")
    assert sum(key.startswith("token/") for key in pool.flush()[-1].writes) == MAX_TOKENS_PER_USER


def test_time_alone_cannot_leave_the_pool_without_an_administrator(pool):
    pool.core.accounts.set_user(UserRequest("ada", admin=True))
    for user in ("ada", "admin"):
        pool.core.accounts.add_token(user, f"{user} for now", 60)
    refused(Code.CONFLICT, revoke, pool, "root")
    refused(Code.CONFLICT, pool.core.accounts.revoke, "admin")
    refused(Code.CONFLICT, pool.core.accounts.set_user, UserRequest("admin", admin=False))
    pool.core.accounts.add_token("ada", "for ever")
    revoke(pool, "root")
    assert pool.core.accounts.authenticate("admin for now").admin


def test_a_restore_does_not_bring_back_a_token_that_was_revoked_by_its_id():
    pool = Witnessed()
    pool.core.accounts.add_token("ada", "leaked")
    pool.flush()
    backup = list(pool.ledger.items())
    revoke(pool, "leaked")
    pool.flush()
    stamp, pool.ledger = pool.core.stamp(), {}
    commit(pool.ledger, dict(_recovered(backup, [], 0)))
    pool.restart()
    pool.connect("north", "south", stamp=stamp)
    refused(Code.UNAUTHENTICATED, pool.core.accounts.authenticate, "leaked")
    assert pool.core.accounts.authenticate("ada-token").name == "ada"
    actions = [each.action for each in log_of(pool.ledger)]
    assert "token.issue" in actions[: actions.index("pool.recover")] and actions[-1] == "token.revoke"


def test_many_users_are_added_once_or_not_at_all(pool):
    users = [NewUser(f"U{n}@North.edu", "Physics" if n else "physics", secret=f"s{n}") for n in range(300)]
    for bad in (NewUser("no name"), NewUser("u0@north.edu"), NewUser("eve", secret="root")):
        with pytest.raises(Exception, match=r"not a valid|named once|another user"):
            pool.core.accounts.add_users([*users, bad], None)
    assert pool.core.drain() == []
    pool.core.accounts.add_users(users, 60)
    first, *lost = pool.core.drain()
    assert lost
    commit(pool.ledger, first.writes)
    pool.restart()
    pool.core.accounts.add_users(users, 60)
    pool.flush()
    assert pool.core.accounts.authenticate("s299").name == "u299@north.edu"
    assert [(each.name, each.users) for each in pool.core.groups.views()] == [("physics", 300)]
    for action in ("user.add", "token.issue"):
        assert sum("@" in each.user for each in log_of(pool.ledger, action=action, limit=7)) == 300


def test_hours_stay_with_the_group_that_a_user_was_in(pool):
    pool.running(cores=2)
    for group in ("", "R&D/sea", "land"):
        pool.core.accounts.set_user(UserRequest("ada", group=group))
        for _ in range(10):
            pool.wait(1)
    pool.restart()

    def hours(asker):
        usage = pool.core.meter.report(pool.core.accounts.get(asker), None, None)
        return {each.group: (each.campus, each.slot_seconds, each.core_seconds) for each in usage.groups}

    assert hours("admin") == dict.fromkeys(("", "R&D/sea", "land"), ("north", 10, 20))
    assert (list(hours("ada")), hours("bob")) == (["land"], {})


def test_a_cancellation_that_the_next_leader_finishes_is_in_the_log(pool, monkeypatch):
    array = pool.submit(array=10)
    pool.open("north", 10)
    monkeypatch.setattr(outbox, "CUT_AT_WRITES", 5)
    audited(pool.core, "root", "ada", routes.CANCEL, array, lambda: pool.core.control.cancel("ada", array))
    first, *lost = pool.core.drain()
    assert lost
    commit(pool.ledger, first.writes)
    [entry] = log_of(pool.ledger, action="job")
    assert (entry.actor, entry.action, entry.subject, entry.user) == ("admin", "job.cancel", array, "ada")


def test_the_log_is_bounded_and_only_its_last_page_is_hot(pool, monkeypatch):
    monkeypatch.setattr(audit, "KEPT_BYTES", 10_000)
    for number in range(2000):
        pool.core.audit.record("job.logs", str(number), hash_token(str(number))[:12])
    pool.flush()
    pages = {key: page for key, page in pool.ledger.items() if key.startswith("audit/")}
    assert 8000 < sum(map(len, pages.values())) <= 10_100
    assert [pool.core.is_dormant(key) for key in pages] == [True] * (len(pages) - 1) + [False]
    kept = [int(each.subject) for each in log_of(pool.ledger)]
    assert kept == list(range(kept[0], 2000))


@pytest.mark.parametrize("is_merged", [True, False])
def test_entries_of_a_ledger_that_was_set_aside_are_kept(pool, is_merged):
    old = pool.ledger.copy()
    pool.core.accounts.set_user(UserRequest("ada", shares=2))
    pool.flush()
    theirs, pool.ledger = pool.ledger, old
    pool.restart()
    pool.core.accounts.set_user(UserRequest("ada", shares=3))
    pool.flush()
    for _ in range(2):
        if is_merged:
            for writes in merge(pool.ledger.items(), theirs.items(), "aside"):
                commit(pool.ledger, writes)
        else:
            pool.ledger = dict(give_way(list(theirs.items()), list(pool.ledger.items())))
    assert [each.detail for each in log_of(pool.ledger, user="ada")] == ["", "shares 3", "shares 2"]
