"""Who stays out after a restore, which names are free, and which process is a controller."""

import pytest

from tests.broker_core.harness import SIGNER, Pool, commit, refused
from tests.broker_core.test_core_trust import Witnessed, hello_of
from tidepool.broker.backup.restore import _recovered, _with_new_token
from tidepool.broker.core import recover
from tidepool.broker.core.recovery.trust import review_of
from tidepool.broker.core.sites import VACANT_SECONDS
from tidepool.broker.enrolment import _servers, hand_over_rescue_token
from tidepool.client import ClientConfig
from tidepool.config.node_file import NodeFile
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import CampusPlan, HostInfo, HostState, LabPlan
from tidepool.model.site_messages import Directory, SiteHello
from tidepool.model.views import JoinGrant, Role, UserRequest
from tidepool.node.create import found_pool


def restore(pool, backup):
    pool.flush()
    stamp, pool.ledger = pool.core.stamp(), {}
    commit(pool.ledger, dict(_recovered(backup, [], 0)))
    pool.restart()
    pool.connect("north", "south", stamp=stamp)


def is_admin(pool, token):
    try:
        return pool.core.accounts.authenticate(token).admin
    except TidepoolError as error:
        if error.code is not Code.UNAUTHENTICATED:
            raise
        return False


@pytest.mark.parametrize("role", [Role.BROKER, Role.SITE])
def test_a_restore_does_not_make_a_used_server_token_good_again(role):
    pool = Witnessed()
    for token in ("used", "unused"):
        pool.core.members.add_join_token(JoinGrant(role, "north"), token)
    pool.flush()
    backup = list(pool.ledger.items())
    for _ in range(2):
        pool.core.members.enrol("used", "second", "key", "second:1", owns_key=True)
    restore(pool, backup)
    if role is Role.SITE:
        pool.core.sites.connect("second", SiteHello("second:1", None))
    refused(Code.UNAUTHENTICATED, pool.core.members.enrol, "used", "stranger", "other", "stranger:1")
    assert pool.core.members.enrol("unused", "third", "key3", "third:1").role is role


def test_with_no_witness_no_server_token_outlives_a_restore():
    pool = Witnessed()
    pool.core.members.add_join_token(JoinGrant(Role.BROKER, "north"), "perhaps used")
    pool.flush()
    commit(ledger := {}, dict(_recovered(list(pool.ledger.items()), [], 0)))
    pool.ledger = ledger
    pool.restart()
    pool.core.trust.accept()
    refused(Code.UNAUTHENTICATED, pool.core.members.enrol, "perhaps used", "stranger", "key", "stranger:1")
    assert pool.core.members.grant_of("join")


@pytest.mark.parametrize("how", ["revoked", "demoted"])
@pytest.mark.parametrize(("leaver", "other"), [("admin", "bob"), ("bob", "admin")])
def test_a_restore_does_not_bring_back_the_administrator_who_handed_over(leaver, other, how, tmp_path):
    pool = Witnessed()
    pool.core.accounts.set_user(UserRequest(other, admin=False))
    pool.flush()
    backup = list(pool.ledger.items())
    pool.core.accounts.set_user(UserRequest("ada", admin=True))
    if how == "revoked":
        pool.core.accounts.revoke(leaver)
    else:
        pool.core.accounts.set_user(UserRequest(leaver, admin=False))
    assert pool.core.accounts.rescue_token is None
    restore(pool, backup)
    pool.restart()
    assert not any(is_admin(pool, f"{user}-token") for user in ("admin", "bob", "ada"))
    broker = found_pool(tmp_path / "broker", "first", "north", NodeFile("127.0.0.1:7700"))
    hand_over_rescue_token(broker, pool.core.accounts.rescue_token)
    assert is_admin(pool, ClientConfig.load(broker.path / "admin.toml").token)


def revoke_unheard_and_restore(*, was_away):
    """Returns the pool, and what the administrator's client was given."""
    pool = Witnessed()
    backup, stamp = list(pool.ledger.items()), pool.core.stamp()
    for campus in ("north", "south"):
        pool.disconnect(campus)
    pool.core.accounts.revoke("bob")
    pool.flush()
    given, pool.ledger = (pool.core.stamp(), pool.core.trust.last_revocation), dict(_recovered(backup, [], 0))
    pool.restart()
    for campus in ("north", "south"):
        hello = hello_of(campus, stamp, (), was_away=was_away)
        pool.links[campus] = pool.core.sites.connect(f"{campus}-site", hello)
    pool.wait(5)
    return pool, given


@pytest.mark.parametrize("was_away", [True, False], ids=["stopped", "cut off"])
def test_the_administrators_client_witnesses_a_revocation_that_no_controller_heard_of(was_away):
    pool, given = revoke_unheard_and_restore(was_away=was_away)
    assert bool(pool.core.trust.explain()) == was_away
    pool.core.trust.hear_administrator(*given)
    assert "repeat any lost `revoke`" in refused(
        Code.UNAVAILABLE, pool.core.accounts.authenticate, "bob-token"
    )
    pool.core.trust.accept()
    pool.core.trust.hear_administrator(*given)
    assert not pool.core.trust.explain()


@pytest.mark.parametrize("is_retired", [False, True])
def test_an_administrator_who_calls_before_the_controllers_is_heard_after_them_unless_revoked(is_retired):
    pool = Witnessed()
    backup = list(pool.ledger.items())
    if is_retired:
        pool.core.accounts.revoke("bob")
    pool.flush()
    stamp = pool.core.stamp()
    for campus in ("north", "south"):
        pool.disconnect(campus)
    pool.core.accounts.revoke("ada")
    pool.flush()
    given, pool.ledger = (pool.core.stamp(), pool.core.trust.last_revocation), dict(_recovered(backup, [], 0))
    pool.restart()
    pool.wait(1)
    pool.core.trust.hear_client("bob-token", *given)
    pool.flush()
    pool.restart()
    for campus in ("north", "south"):
        hello = hello_of(campus, stamp, pool.kept[campus])
        pool.links[campus] = pool.core.sites.connect(f"{campus}-site", hello)
    assert ("No controller knows of them all" in pool.core.trust.explain()) != is_retired


def test_a_client_that_knows_no_more_than_the_controllers_ends_the_review():
    pool, (stamp, last) = revoke_unheard_and_restore(was_away=True)
    pool.core.trust.hear_administrator(stamp, last - 1)
    assert not pool.core.trust.explain()


@pytest.mark.parametrize("is_retired", [False, True])
def test_a_review_hears_old_administrators_after_the_controllers_and_serves_only_a_new_token(is_retired):
    pool = Witnessed()
    if is_retired:
        pool.core.accounts.revoke("admin")
    pool.flush()
    stamp, pool.ledger = pool.core.stamp(), dict(_recovered(list(pool.ledger.items()), [], 0))
    pool.restart()
    accounts = pool.core.accounts
    for campus in ("north", "south"):
        pool.wait(1)
        assert is_admin(pool, accounts.rescue_token) and not accounts.may_report_revocations("bob-token")
        hello = hello_of(campus, stamp, pool.kept[campus], was_away=True)
        pool.links[campus] = pool.core.sites.connect(f"{campus}-site", hello)
    assert accounts.may_report_revocations("bob-token") and not accounts.may_report_revocations("ada-token")
    for token in ("admin-token", "bob-token"):
        pool.core.trust.hear_administrator(None, 0, may_end=accounts.may_end_review(token))
        refused(Code.UNAVAILABLE, accounts.authenticate, token)


@pytest.mark.parametrize("revokes_tokens", [False, True])
def test_a_revocation_that_nobody_knows_of_costs_no_administrators_rights_or_with_new_tokens_any(
    revokes_tokens,
):
    pool = Witnessed()
    backup, stamp = list(pool.ledger.items()), pool.core.stamp()  # the controllers are cut off from here on
    records, new_token = _with_new_token(_recovered(backup, [], 0), SIGNER, revokes_tokens)
    pool.ledger = dict(records)
    pool.restart()
    pool.connect("north", "south", stamp=stamp)
    pool.wait(5)
    assert is_admin(pool, new_token) and not pool.core.trust.explain()
    for user in ("admin", "bob", "ada"):
        code = Code.UNAUTHENTICATED if revokes_tokens else Code.FORBIDDEN
        refused(code, pool.core.accounts.acting_user, f"{user}-token", None, needs_admin=not revokes_tokens)
    if revokes_tokens:
        refused(Code.UNAUTHENTICATED, pool.core.members.grant_of, "join")


@pytest.mark.parametrize("was_away", [False, True])
def test_after_a_halt_old_administrators_go_on_only_if_a_running_controller_vouches(was_away):
    pool = Witnessed()
    pool.core.sites.witness(stamp := SIGNER.stamp(10**6, "lost"))
    pool.flush()
    records = list(pool.ledger.items())
    for writes in (*recover(records), review_of(records, is_logged=True, is_after_halt=True)):
        commit(pool.ledger, writes)
    pool.restart()
    for campus in ("north", "south"):
        hello = hello_of(campus, stamp, (), was_away=was_away)
        pool.links[campus] = pool.core.sites.connect(f"{campus}-site", hello)
    pool.core.trust.accept()
    assert is_admin(pool, "bob-token") != was_away
    assert is_admin(pool, pool.core.accounts.rescue_token)


def test_revoking_an_unknown_join_token_is_refused_and_a_repeat_is_not():
    members = Witnessed().core.members
    assert "Nothing was revoked" in refused(Code.NOT_FOUND, members.revoke_join_token, "joim")
    for _ in range(2):
        members.revoke_join_token("join")


def test_a_name_is_free_once_nothing_has_it():
    members = Pool().core.members
    library = (LabPlan("library"),)
    members.apply_plans([CampusPlan("north", labs=library)])
    refused(Code.CONFLICT, members.apply_plans, [CampusPlan("south", labs=library)])
    members.apply_plans([CampusPlan("south", labs=library), CampusPlan("north")])
    members.apply_plans([CampusPlan("south")])
    members.add_join_token(JoinGrant(Role.HOST, "north", "library"), "token")
    refused(Code.CONFLICT, members.apply_plans, [CampusPlan("south", labs=library)])
    members.revoke_join_token("token")
    members.add_join_token(JoinGrant(Role.HOST, "south", "library"), "other")
    refused(
        Code.CONFLICT,
        members.apply_plans,
        [CampusPlan("north"), CampusPlan("south", labs=(LabPlan("north-a"),))],
    )


@pytest.mark.parametrize("address", ["north:1", "elsewhere:1"])
def test_a_copy_of_a_running_controller_is_turned_away(address):
    pool = Pool()
    pool.disconnect("north")
    for _ in range(2):  # its own new connection replaces one that only seems to be there
        link = pool.core.sites.connect("north-site", SiteHello("north:1", None, run="original"))
    pool.wait(60)
    copy = SiteHello(address, None, run="copy")
    assert "copy" in refused(Code.CONFLICT, pool.core.sites.connect, "north-site", copy)
    pool.flush()
    assert link not in pool.closed
    assert pool.core.members.get("north-site").address == "north:1"


@pytest.mark.parametrize("gap", ["its link breaks", "a new leader"])
def test_a_controller_moves_only_once_its_old_address_has_had_time_to_return(gap):
    pool, moved = Pool(), SiteHello("elsewhere:1", None, run="other")
    pool.wait(60)
    pool.restart() if gap == "a new leader" else pool.disconnect("north")
    refused(Code.CONFLICT, pool.core.sites.connect, "north-site", moved)
    pool.wait(VACANT_SECONDS)
    pool.core.sites.connect("north-site", moved)
    assert pool.core.members.get("north-site").address == "elsewhere:1"


def test_a_revoked_node_is_not_told_where_the_servers_are():
    core = Pool().core
    core.members.revoke("north-a1")
    refused(Code.FORBIDDEN, _servers, core, "north-a1", "north")
    assert _servers(core, "forgotten", "north").controllers


def test_a_demoted_token_cannot_stop_the_pool_again_with_a_higher_count():
    pool, (stamp, _) = revoke_unheard_and_restore(was_away=False)
    for count, reopens in ((10**12, True), (2**64 - 1, False)):
        pool.core.trust.hear_client("bob-token", stamp, count)
        assert bool(pool.core.trust.explain()) == reopens
        pool.core.trust.accept()
    assert pool.core.trust.last_revocation < 10**12


def test_only_an_administrator_sees_whose_job_a_host_has_damaged():
    pool, damage = Pool(), "the stdout of job 4711"
    line = HostInfo("north-a1", "north", "north-a", HostState.READY, damaged=1, damage=damage)
    pool.say("north", Directory((line,)))
    assert "4711" not in str(pool.core.reports.hosts())
    assert pool.core.reports.hosts(for_admin=True).hosts[0].damage == damage
