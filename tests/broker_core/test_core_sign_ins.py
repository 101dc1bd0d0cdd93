"""An account belongs to one subject, a group to its providers, and rights to the token."""

from itertools import count

import pytest

from tests.broker_core.harness import Pool, refused
from tidepool.broker.core.accounts.claims import joined
from tidepool.model.access import hash_token
from tidepool.model.errors import Code
from tidepool.model.sign_in import Provider
from tidepool.model.views import UserRequest

ADA, EVE = "ada@north.edu", "eve@south.edu"
_signed = count()


def with_providers(**north):
    pool = Pool()
    pool.core.sign_ins.add(Provider("north.edu", **{"issuer": "https://north", "client_id": "pool"} | north))
    pool.core.sign_ins.add(Provider("south.edu", "https://south", "pool"))
    return pool


def sign_in(pool, email=ADA, signed=None, **claims):
    pool.flush()
    pool.restart()
    usual = {"sub": "1", "iat": pool.core._clock.wall, "email": email, "email_verified": True}
    claims = {name: said for name, said in (usual | claims).items() if said is not None}
    sign_ins = pool.core.sign_ins
    return sign_ins.admit(sign_ins.provider(email.partition("@")[2]), signed or str(next(_signed)), claims)


def test_an_account_belongs_to_one_subject_until_an_administrator_says_otherwise():
    pool = with_providers()
    sign_in(pool)
    assert "--forget-sign-in" in refused(Code.FORBIDDEN, sign_in, pool, sub="2")
    pool.core.accounts.revoke(ADA)
    refused(Code.FORBIDDEN, sign_in, pool, sub="2")
    pool.core.sign_ins.forget(ADA)
    sign_in(pool, sub="2")
    refused(Code.FORBIDDEN, sign_in, pool)
    pool.core.sign_ins.add(Provider("north.edu", "https://new", "pool"))
    assert sign_in(pool, sub="3").user == ADA


def test_an_address_counts_only_if_the_provider_vouches_for_it():
    pool = with_providers()
    assert "--trust-email" in refused(Code.FORBIDDEN, sign_in, pool, email_verified=None)
    refused(Code.FORBIDDEN, sign_in, pool, email_verified=None, xms_edov=False)
    sign_in(pool, email_verified=None, xms_edov=True)
    sign_in(pool, email_verified=None)
    trusting = with_providers(trusts_email=True)
    refused(Code.FORBIDDEN, sign_in, trusting, email_verified="false")
    sign_in(trusting, email_verified=None)
    google = with_providers(issuer="https://accounts.google.com")
    refused(Code.FORBIDDEN, sign_in, google)
    sign_in(google, hd="north.edu")
    assert "email_verified" not in joined({"iat": 0, "email": EVE, "email_verified": True}, {"email": ADA})


@pytest.mark.parametrize("by_0_6", [False, True])
def test_a_missing_claim_ends_a_providers_group_and_not_an_administrators(by_0_6):
    pool = with_providers()
    assert sign_in(pool, groups=["/Genomics"]).group == "Genomics"
    pool.core.accounts.set_user(UserRequest("bo@north.edu", group="Art"))
    pool.flush()
    if by_0_6:
        del pool.ledger[f"subject/{ADA}"]
    assert sign_in(pool).group == ""
    assert [sign_in(pool, "bo@north.edu").group for _ in range(2)] == ["Art", "Art"]


@pytest.mark.parametrize("how", ["named", "signed in to", "left again", "by an administrator"])
def test_one_campus_does_not_join_anothers_group_unless_it_is_named_for_both(how):
    pool = with_providers(groups=("Genomics",) if how == "named" else ())
    if how in ("signed in to", "left again"):
        sign_in(pool, groups=["Genomics"])
    if how == "left again":
        sign_in(pool, groups=[])
    if how == "by an administrator":
        pool.core.accounts.set_user(UserRequest(ADA, group="Genomics"))
    assert sign_in(pool, EVE, groups=["genomics", "chess"]).group == "chess"
    assert sign_in(pool, groups=["chess", "Genomics"]).group == "Genomics"
    pool.core.sign_ins.add(Provider("south.edu", "https://south", "pool", groups=("Genomics",)))
    assert sign_in(pool, EVE, groups=["genomics"]).group == "Genomics"


def test_naming_a_group_for_one_provider_takes_it_from_another_that_does_not_name_it():
    pool = with_providers()
    assert sign_in(pool, EVE, groups=["genomics"]).group == "genomics"
    pool.core.sign_ins.add(Provider("north.edu", "https://north", "pool", groups=("Genomics",)))
    assert pool.core.accounts.get(EVE).group == sign_in(pool, EVE, groups=["genomics"]).group == ""


@pytest.mark.parametrize("head", ["prof", "guest@elsewhere.example"])
def test_a_member_whom_no_provider_covers_keeps_no_campus_out(head):
    pool = with_providers()
    pool.core.accounts.set_user(UserRequest(head, group="Genomics"))
    assert sign_in(pool, groups=["staff", "genomics"]).group == "Genomics"


def test_a_file_from_a_sign_in_never_becomes_an_administrators():
    pool = with_providers()
    token = sign_in(pool).token
    pool.core.accounts.add_token(ADA, "from an administrator")
    pool.core.accounts.set_user(UserRequest(ADA, admin=True))
    pool.flush()
    pool.restart()
    accounts = pool.core.accounts
    assert "from `login`" in refused(Code.FORBIDDEN, accounts.acting_user, token, None, True)
    assert not (accounts.rights_of(token, ADA).admin or accounts.belongs_to_an_administrator(token))
    assert accounts.acting_user("from an administrator", None, True) == ADA


def test_an_id_token_does_not_outlive_a_revocation():
    pool = with_providers()
    ahead = pool.core._clock.wall + 50
    first = sign_in(pool, signed="shown", iat=ahead, groups=["Art"])
    sign_in(pool, groups=[])
    assert (again := sign_in(pool, signed="shown", iat=ahead, groups=["Art"])).token == first.token
    assert again.group == ""
    pool.core.accounts.revoke_digest(hash_token(first.token))
    refused(Code.UNAUTHENTICATED, sign_in, pool, signed="shown", iat=ahead)
    pool.wait(5)
    pool.core.accounts.revoke(ADA)
    refused(Code.UNAUTHENTICATED, sign_in, pool, signed="not yet shown", iat=ahead - 50)
    sign_in(pool)


@pytest.mark.parametrize("how", ["used", "never used", "removed", "named for both", "an old claim"])
def test_a_provider_that_is_added_again_without_its_group_does_not_hand_that_over(how):
    pool = with_providers()
    sign_in(pool, EVE, groups=["genomics"])
    pool.flush()
    claim = {key: row for key, row in pool.ledger.items() if key.startswith("group-home/")}
    if how == "named for both":
        pool.core.sign_ins.add(Provider("south.edu", "https://south", "pool", groups=("Genomics",)))
    pool.core.sign_ins.add(Provider("north.edu", "https://north", "pool", groups=("Genomics",)))
    if how == "named for both":
        pool.core.sign_ins.remove("south.edu")
        pool.core.sign_ins.add(Provider("south.edu", "https://south", "pool"))
    if how == "an old claim":
        pool.flush()
        pool.ledger |= claim
    if how != "never used":
        sign_in(pool, groups=["genomics"])
    if how == "removed":
        pool.core.sign_ins.remove("north.edu")
    pool.core.sign_ins.add(Provider("north.edu", "https://north", "pool"))
    assert sign_in(pool, EVE, groups=["genomics"]).group == ""
    assert sign_in(pool, groups=["genomics"]).group.casefold() == "genomics"


def test_a_group_that_two_merged_ledgers_gave_to_two_campuses_is_neithers():
    pool = with_providers()
    sign_in(pool, EVE, groups=["genomics"])
    pool.flush()
    pool.ledger["group-home/north.edu/genomics"] = pool.ledger["group-home/south.edu/genomics"]
    assert [sign_in(pool, each, groups=["genomics"]).group for each in (ADA, EVE)] == ["", ""]
