"""A review tells a lost withdrawal from a number that was skipped, and waits for every controller."""

import pytest

from tests.broker_core.harness import refused
from tests.broker_core.test_core_access import is_admin, restore, revoke_unheard_and_restore
from tests.broker_core.test_core_trust import Witnessed
from tidepool.broker.backup.restore import _recovered
from tidepool.model.errors import Code
from tidepool.model.site_messages import SiteHello
from tidepool.model.views import JoinGrant, Role
from tidepool.model.withdrawals import KEPT_WITHDRAWALS


def test_a_later_cancellation_does_not_hide_the_revocation_that_the_administrators_client_knows_of():
    pool, given = revoke_unheard_and_restore(was_away=False)
    pool.core.control.cancel("ada", pool.unwanted)
    pool.core.trust.hear_administrator(*given)
    refused(Code.UNAVAILABLE, pool.core.accounts.authenticate, "bob-token")


@pytest.mark.parametrize("then_revokes", [False, True])
def test_numbers_that_were_skipped_since_the_backup_are_not_taken_for_lost_withdrawals(then_revokes):
    pool = Witnessed()
    backup = list(pool.ledger.items())
    pool.restart()
    pool.core.trust.begin(copied=False)
    pool.core.trust.accept()
    pool.connect("north", "south")
    if then_revokes:
        pool.core.accounts.revoke("bob")
    pool.flush()
    given = pool.core.stamp(), pool.core.trust.last_withdrawal
    restore(pool, backup)
    pool.core.trust.hear_administrator(*given)
    assert not pool.core.trust.explain()
    assert is_admin(pool, "bob-token") != then_revokes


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


def test_withdrawals_that_were_given_up_are_still_missed_by_a_second_restore_of_that_backup():
    pool = Witnessed()
    backup = list(pool.ledger.items())
    pool.withdraw_and_restore()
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


def test_a_controller_that_has_dropped_its_oldest_withdrawals_never_covers_a_review():
    pool = Witnessed()
    backup = list(pool.ledger.items())
    for number in range(KEPT_WITHDRAWALS + 1):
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
