"""What a ledger does when it finds that its broker has a new key, and what the old one still vouches for."""

import pytest

from tests.broker_core import harness
from tests.broker_core.harness import SIGNER, Pool, commit, refused
from tidepool.broker.core.schema import ONLY, Table
from tidepool.broker.signer import Signer
from tidepool.model.errors import Code
from tidepool.model.job import Head, Stream
from tidepool.model.revocations import Revoked
from tidepool.model.views import JoinGrant, Member, Role

NEW = Signer(b"n" * 32, b"s" * 32)
ROW = Table.KEY_CHANGE.key(ONLY)


@pytest.fixture
def rekey(monkeypatch):
    def restart(pool, signer=NEW):
        monkeypatch.setattr(harness, "SIGNER", signer)
        pool.restart()
        monkeypatch.setattr(harness, "SIGNER", SIGNER)  # so that hosts go on showing old receipts
        pool.checking = False

    return restart


def with_tokens(count):
    pool = Pool()
    for number in range(count):
        pool.core.accounts.set_user(harness.UserRequest(f"user{number}"))
        pool.core.accounts.add_token(f"user{number}", f"token{number}")
    pool.core.members.add_join_token(JoinGrant(Role.HOST, "north", "north-a"), "join")
    pool.core.members.add(Member("first", Role.BROKER, "north", key="stolen"))
    pool.flush()
    return pool


def test_every_token_ends_wherever_the_writes_are_cut_short(rekey):
    pool = with_tokens(400)
    before = dict(pool.ledger)
    assert ROW not in before
    rekey(pool)
    batches = pool.core.drain()
    assert len(batches) > 2
    for kept in range(len(batches) + 1):
        pool.ledger = dict(before)
        for batch in batches[:kept]:
            commit(pool.ledger, batch.writes)
        rekey(pool)
        assert len(pool.core.accounts.token_views()) == 1
        assert pool.core.accounts.authenticate(NEW.admin_token).admin
        refused(Code.UNAUTHENTICATED, pool.core.members.grant_of, "join")
        assert pool.core.members.get("first").key == ""


def test_tokens_end_once_for_each_key_and_again_if_the_key_goes_back(rekey):
    pool = with_tokens(1)
    rekey(pool)
    pool.core.accounts.add_token("ada", "later")
    pool.flush()
    rekey(pool)
    assert pool.core.accounts.authenticate("later").name == "ada"
    rekey(pool, SIGNER)
    refused(Code.UNAUTHENTICATED, pool.core.accounts.authenticate, "later")


@pytest.mark.parametrize("is_believed", [False, True])
def test_an_old_stamp_shows_an_old_disk_only_until_the_ledger_is_believed(rekey, is_believed):
    pool, stamp = Pool(), SIGNER.stamp(10**6, "lost")
    rekey(pool)
    pool.core.trust.begin(copied=False)
    pool.wait(1)
    assert pool.core.signer.without_count(stamp, 0) is None  # a client's
    if is_believed:
        pool.core.trust.accept()
        pool.wait(1)
        rekey(pool)
    pool.core.sites.witness(stamp)
    assert bool(pool.core.halted) != is_believed


def test_the_old_key_vouches_only_for_jobs_and_revocations_of_its_time(rekey):
    pool = Pool()
    early = pool.running()
    pool.core.members.revoke("south-c2")
    pool.flush()
    rekey(pool)
    pool.connect("north", "south")
    pool.report("north", "north-a1", "north-a2", "north-b1", "north-c1")
    pool.wait(1)
    assert not pool.save(early)
    late = pool.running("north-a2")
    assert "not vouched" in pool.save(late)
    assert pool.core.signer.made_segment(late, NEW.segment(late, Stream.STDOUT, Head(), Head(1, "h")))
    made = [pool.core.signer.made_revocation(SIGNER.revocation(n, Revoked.JOB, late, n - 1)) for n in (1, 2)]
    assert made == [True, False]
