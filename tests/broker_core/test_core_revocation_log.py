"""A review tells a lost revocation from a number that was skipped, and waits for every controller."""

from typing import Literal

import msgspec
import pytest
from msgspec.structs import replace

from tests.broker_core.harness import SIGNER, refused
from tests.broker_core.test_core_access import restore, revoke_unheard_and_restore
from tests.broker_core.test_core_trust import Witnessed
from tidepool.broker.backup.restore import _recovered
from tidepool.broker.core.outbox import REVOCATION_COUNTER, Outbox
from tidepool.broker.core.schema import LEAST_SKIP, LedgerRows, Table
from tidepool.broker.core.settings import Clock
from tidepool.model.errors import Code
from tidepool.model.revocations import KEPT_REVOCATIONS, Revocation, Revoked
from tidepool.model.site_messages import SiteHello
from tidepool.model.views import JoinGrant, Role


def test_a_later_cancellation_does_not_hide_the_revocation_that_the_administrators_client_knows_of():
    pool, given = revoke_unheard_and_restore(was_away=False)
    pool.core.control.cancel("ada", pool.unwanted)
    pool.core.trust.hear_administrator(*given)
    refused(Code.UNAVAILABLE, pool.core.accounts.authenticate, "bob-token")


@pytest.mark.parametrize("then_revokes", [False, True])
def test_numbers_that_were_skipped_since_the_backup_are_not_taken_for_lost_revocations(then_revokes):
    pool = Witnessed()
    backup = list(pool.ledger.items())
    pool.restart()
    pool.core.trust.begin(copied=False)
    pool.core.trust.accept()
    pool.connect("north", "south")
    if then_revokes:
        pool.core.accounts.revoke("bob")
    pool.flush()
    given = pool.core.stamp(), pool.core.trust.last_revocation
    restore(pool, backup)
    pool.core.trust.hear_administrator(*given)
    assert not pool.core.trust.explain()
    if then_revokes:
        refused(Code.UNAUTHENTICATED, pool.core.accounts.authenticate, "bob-token")
    else:
        assert pool.core.accounts.authenticate("bob-token").name == "bob"


def test_a_revocation_on_a_disk_that_turns_out_to_be_old_takes_no_lost_ones_number():
    pool = Witnessed()
    old = dict(pool.ledger)
    pool.core.accounts.revoke("bob")
    pool.flush()
    stamp, pool.ledger = pool.core.stamp(), old
    pool.restart()
    pool.core.trust.begin(copied=False)
    pool.core.accounts.revoke("ada")
    pool.flush()
    pool.ledger = dict(_recovered(list(pool.ledger.items()), [], stamp.sequence))
    pool.restart()
    pool.connect("north", "south", stamp=stamp)
    refused(Code.UNAUTHENTICATED, pool.core.accounts.authenticate, "bob-token")


def test_revocations_that_were_given_up_are_still_missed_by_a_second_restore_of_that_backup():
    pool = Witnessed()
    backup = list(pool.ledger.items())
    pool.revoke_and_restore()
    pool.kept = {"north": [], "south": []}
    pool.core.trust.accept()
    pool.connect("north", "south")
    pool.core.control.cancel("ada", pool.wanted)
    pool.flush()
    stamp = pool.core.stamp()
    pool.ledger = dict(_recovered(backup, [], stamp.sequence))
    pool.restart()
    pool.connect("north", "south", stamp=stamp)
    assert "No controller knows of them all" in pool.core.trust.explain()


def test_a_controller_that_has_dropped_its_oldest_revocations_never_covers_a_review():
    pool = Witnessed()
    backup = list(pool.ledger.items())
    for number in range(KEPT_REVOCATIONS + 1):
        pool.core.members.add_join_token(JoinGrant(Role.HOST, "north", "north-a"), str(number))
        pool.core.members.revoke_join_token(str(number))
    pool.flush()
    pool.kept = {campus: kept[1:] for campus, kept in pool.kept.items()}
    restore(pool, backup)
    assert "No controller knows of them all" in pool.core.trust.explain()


@pytest.mark.parametrize("way_out", ["it returns", "it is revoked", "it was revoked"])
def test_a_review_waits_for_a_controller_that_joined_since_the_backup(way_out):
    pool = Witnessed()
    backup = list(pool.ledger.items())
    pool.core.members.add_join_token(JoinGrant(Role.SITE, "east"), "token")
    pool.core.members.enrol("token", "east-site", "key", "east:1")
    if way_out == "it was revoked":
        pool.core.members.revoke("east-site")
    restore(pool, backup)
    if way_out != "it was revoked":
        pool.wait(3600)
        assert "waits for east-site" in pool.core.trust.explain() and not pool.routes
    if way_out == "it returns":
        pool.core.sites.connect("east-site", SiteHello("east:1", None))
    elif way_out == "it is revoked":
        pool.core.members.revoke("east-site")
    pool.wait(1)
    assert not pool.core.trust.explain()


class ReleasedRevocation(msgspec.Struct, array_like=True):
    """All that a controller of f0639de can read and keep."""

    number: int
    kind: Literal["job", "member", "join", "tokens", "admin"]
    name: str
    seal: str


def revoke_as_released(pool, number, user):
    """Logs it as a broker of f0639de did, and leaves the token alone."""
    seal = SIGNER._mac("withdrawal", number, "tokens", user)
    stored = msgspec.msgpack.encode(ReleasedRevocation(number, "tokens", user, seal))
    pool.ledger[Table.REVOCATION.key(str(number))] = stored
    set_counter(pool, number)
    for kept in pool.kept.values():
        kept.append(msgspec.msgpack.decode(stored, type=Revocation))


def set_counter(pool, number):
    pool.ledger[Table.COUNTER.key(REVOCATION_COUNTER)] = msgspec.msgpack.encode(number)


@pytest.mark.parametrize("skip", ["none", "before the last", "after the last"])
@pytest.mark.parametrize("has_gap", [False, True])
def test_revocations_from_before_an_upgrade_are_repeated_and_their_gaps_show(skip, has_gap):
    pool = Witnessed()
    pool.flush()
    last = pool.core.trust.last_revocation + 1 + LEAST_SKIP * (skip == "before the last")
    revoke_as_released(pool, last, "nobody")
    set_counter(pool, last := last + LEAST_SKIP * (skip == "after the last"))
    backup = list(pool.ledger.items())
    revoke_as_released(pool, last + 1 + has_gap, "bob")
    pool.restart()
    pool.connect("north", "south")
    pool.core.accounts.revoke("ada")
    restore(pool, backup)
    if has_gap:
        assert "No controller knows of them all" in pool.core.trust.explain()
    else:
        for user in ("ada", "bob"):
            refused(Code.UNAUTHENTICATED, pool.core.accounts.authenticate, f"{user}-token")


@pytest.mark.parametrize("joins", [False, True])
def test_a_controller_that_is_not_yet_upgraded_keeps_all_that_a_review_needs(joins):
    pool = Witnessed()
    backup = list(pool.ledger.items())
    for user in ("ada", "bob"):
        pool.core.accounts.revoke(user)
    if joins:
        pool.core.members.add_join_token(JoinGrant(Role.SITE, "east"), "token")
        pool.core.members.enrol("token", "east-site", "key", "east:1")
    pool.flush()
    released = msgspec.convert(msgspec.to_builtins(pool.kept), dict[str, list[ReleasedRevocation]])
    pool.kept = msgspec.convert(msgspec.to_builtins(released), dict[str, list[Revocation]])
    restore(pool, backup)
    if joins:
        assert "waits for east-site" in pool.core.trust.explain()
        pool.core.members.revoke("east-site")
        pool.wait(1)
    refused(Code.UNAUTHENTICATED, pool.core.accounts.authenticate, "bob-token")


@pytest.mark.parametrize("change", [{"kind": Revoked.ADMIN_ROLE}, {"mac": "x/y"}])
def test_a_controller_that_shows_a_revocation_that_does_not_verify_covers_no_review(change):
    pool = Witnessed()
    backup = list(pool.ledger.items())
    pool.core.accounts.revoke("bob")
    pool.flush()
    for kept in pool.kept.values():
        kept[-1] = replace(kept[-1], **change)
    restore(pool, backup)
    assert "No controller knows of them all" in pool.core.trust.explain()


def revoke_tokens(pool, names):
    for name in names:
        pool.core.members.add_join_token(JoinGrant(Role.HOST, "north", "north-a"), name)
        pool.core.members.revoke_join_token(name)
    pool.flush()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_lost_revocation_is_noticed_however_many_have_followed(restarts):
    pool, given = revoke_unheard_and_restore(was_away=False)
    revoke_tokens(pool, ["first"])
    logged = [*pool.core._outbox.revocations]
    revoke_tokens(pool, map(str, range(KEPT_REVOCATIONS + 1)))
    if restarts:
        pool.restart()
    assert not any(map(pool.core._outbox.lacks_revocation, logged))
    pool.core.trust.hear_administrator(*given)
    refused(Code.UNAVAILABLE, pool.core.accounts.authenticate, "bob-token")


def test_so_is_one_from_before_the_first_that_the_ledger_has(monkeypatch):
    monkeypatch.setattr("tidepool.broker.core.outbox.KEPT_REVOCATIONS", 2)
    outbox = Outbox(LedgerRows(()), "term", SIGNER, Clock(0.0, 0.0))
    outbox.skip(REVOCATION_COUNTER, 2)
    for name in "abcd":
        outbox.log_revocation(Revoked.TOKEN, name)
    assert [each for each in range(1, 8) if outbox.lacks_revocation(each)] == [1, 2, 7]
