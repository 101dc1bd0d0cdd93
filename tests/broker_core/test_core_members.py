"""Users, machines, controllers' postings, and a ledger that has gone back in time."""

from functools import partial

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import SIGNER, Pool, build, commit, refused
from tidepool.broker.core import recover
from tidepool.broker.core.accounts.users import hash_token
from tidepool.broker.core.schema import Table
from tidepool.model import site_messages as site
from tidepool.model.errors import Code
from tidepool.model.fleet import CampusPlan, HostInfo, HostState, LabPlan
from tidepool.model.job import JobState, Stamp
from tidepool.model.views import JoinGrant, Member, Role, UserRequest


@pytest.fixture
def pool():
    return Pool()


def controllers(pool):
    return {campus.name: campus.controller for campus in pool.core.reports.pool().campuses}


def test_a_token_is_stored_only_as_a_hash_and_can_be_revoked(pool):
    pool.core.accounts.add_token("ada", "open sesame")
    pool.flush()
    assert "sesame" not in repr(pool.ledger)
    pool.restart()
    account = pool.core.accounts.authenticate("open sesame")
    refused(Code.FORBIDDEN, account.require_admin)
    pool.core.accounts.revoke("ada")
    pool.flush()
    refused(Code.UNAUTHENTICATED, pool.core.accounts.authenticate, "open sesame")


def test_the_last_administrator_cannot_be_locked_out(pool):
    pool.core.accounts.set_user(UserRequest("ada", admin=True))
    refused(Code.CONFLICT, pool.core.accounts.revoke, "ada")
    refused(Code.CONFLICT, pool.core.accounts.set_user, UserRequest("ada", admin=False))


def test_enrolment_is_bound_to_the_token_and_repeatable_only_with_the_same_key(pool):
    members = pool.core.members
    members.add_join_token(JoinGrant(Role.HOST, "west", "west-a"), "secret")
    member = members.enrol("secret", "new", "key")
    assert (
        member == members.enrol("secret", "new", "key") == Member("new", Role.HOST, "west", "west-a", "key")
    )
    for name, key in (("new", "another key"), ("north-a", "key"), ("south", "key"), ("north-site", "key")):
        refused(Code.CONFLICT, members.enrol, "secret", name, key)
    refused(Code.INVALID, members.enrol, "secret", "../x", "key")
    members.revoke("new")
    refused(Code.CONFLICT, members.enrol, "secret", "new", "key")
    members.revoke_join_token("secret")
    refused(Code.UNAUTHENTICATED, members.enrol, "secret", "other", "key")
    pool.flush()
    assert controllers(pool)["west"]


@pytest.mark.parametrize("role", [Role.BROKER, Role.SITE])
def test_a_servers_token_admits_one_machine_even_if_it_is_added_again(pool, role):
    pool.core.members.add_join_token(JoinGrant(role, "north"), "secret")
    pool.flush()
    pool.restart()
    member = pool.core.members.enrol("secret", "new", "key", "a:1")
    pool.core.members.add_join_token(JoinGrant(role, "north"), "secret")
    pool.flush()
    pool.restart()
    enrol = pool.core.members.enrol
    proven = partial(enrol, owns_key=True)
    assert proven("secret", "new", "key", "a:1") == member
    refused(Code.FORBIDDEN, enrol, "secret", "new", "key", "a:1")
    refused(Code.FORBIDDEN, proven, "secret", "other", "its key", "b:1")
    refused(Code.CONFLICT, proven, "secret", "new", "its key", "a:1")


def test_a_servers_token_from_an_older_ledger_admits_one_only_if_it_cannot_have_been_used(pool):
    for campus in ("north", "west"):
        pool.core.members.add_join_token(JoinGrant(Role.SITE, campus), campus)
    pool.flush()
    for campus in ("north", "west"):
        del pool.ledger[Table.UNUSED.key(hash_token(campus))]
    pool.restart()
    refused(Code.FORBIDDEN, pool.core.members.enrol, "north", "second", "key", "a:1")
    pool.core.members.enrol("west", "first", "key", "a:1")
    refused(Code.FORBIDDEN, pool.core.members.enrol, "west", "second", "key", "b:1")


def test_a_lab_is_on_one_campus(pool):
    members = pool.core.members
    refused(Code.CONFLICT, members.add_join_token, JoinGrant(Role.HOST, "south", "north-a"), "secret")
    refused(
        Code.CONFLICT,
        members.apply_plans,
        [CampusPlan("west"), CampusPlan("east", labs=(LabPlan("north-a"),))],
    )
    assert pool.flush() == []
    members.apply_plans([CampusPlan("north", uplink=5)])
    pool.flush()
    assert [item.plans[0].uplink for _, item in pool.take_mail(site.Plans)] == [5, 5]


def test_a_controller_cannot_move_revive_or_speak_for_hosts(pool):
    pool.core.members.revoke("north-a2")
    pool.flush()
    pool.mail.clear()
    lines = [
        HostInfo(name, "north", "north-c", HostState.READY) for name in ("north-a1", "north-a2", "south-a1")
    ]
    pool.say("north", site.Directory(tuple(lines)))
    [(campus, directory)] = pool.take_mail(site.Directory)
    assert (campus, [(line.name, line.lab) for line in directory.hosts]) == (
        "south",
        [("north-a1", "north-a")],
    )


def test_a_campus_fails_over_at_once_and_goes_home_later(pool):
    job = pool.running()
    old_link, old_generation = pool.routes["north"]
    pool.disconnect("north")
    [(_, assign)] = pool.take_mail(site.Assign)
    assert [news.record for news in assign.jobs] == [pool.record(job)]
    assert pool.routes["north"] == (pool.links["south"], old_generation + 1)
    pool.connect("north")
    hold = (site.Change(job, pool.record(job).version, site.Hold("stale")),)
    for link in (old_link, *pool.links.values()):
        pool.core.sites.receive(link, site.FromCampus("north", old_generation, hold))
    pool.wait(29)
    assert (pool.record(job).state, controllers(pool)["north"]) == (JobState.RUNNING, "south-site")
    pool.wait(1.2)  # with the time for its hosts to connect to it as their deputy
    assert pool.routes["north"] == (pool.links["north"], old_generation + 2)


def test_after_a_restart_controllers_have_a_moment_to_come_back(pool):
    generation = pool.routes["south"][1]
    pool.restart()
    pool.wait(10)
    pool.connect("north")
    pool.wait(1.9)
    assert controllers(pool)["south"] is None
    pool.connect("south")
    assert pool.routes["south"][1] == generation
    pool.restart()
    pool.connect("north")
    pool.wait(2.1)
    assert controllers(pool)["south"] == "north-site"


def test_a_new_connection_replaces_the_old_one_and_a_revoked_controller_is_cut_off(pool):
    old, (_, generation) = pool.links["north"], pool.routes["north"]
    pool.connect("north")
    pool.core.sites.disconnect(old)
    assert (pool.closed, pool.routes["north"]) == ([old], (pool.links["north"], generation))
    pool.core.members.revoke("north-site")
    pool.flush()
    assert (pool.closed[-1], controllers(pool)["north"]) == (pool.links["north"], "south-site")
    refused(Code.FORBIDDEN, pool.connect, "north")


def test_known_and_forged_stamps_halt_nothing(pool):
    stamp = pool.stamp
    pool.restart()
    pool.connect("north", stamp=stamp)
    forged = [Stamp(10**6, stamp.term, stamp.mac), replace(stamp, term="other")]
    pool.say("north", *map(site.Witness, [pool.stamp, *forged]))
    assert pool.core.halted is None


def lose_writes(pool):
    """Returns a job whose takeover the ledger forgets, the last id issued, and a stamp of the lost writes."""
    job = pool.running()
    backup = dict(pool.ledger)
    pool.claim(job, "north-b1")
    lost, stamp = pool.running(), pool.stamp
    pool.ledger = backup
    pool.restart()
    return job, lost, stamp


def test_a_stamp_that_the_ledger_lacks_halts_it_for_good_even_once_the_sequence_has_caught_up(pool):
    job, _, stamp = lose_writes(pool)
    for _ in range(20):
        pool.submit()
    pool.connect("north")
    pool.say("north", site.Witness(stamp), site.Change(job, pool.record(job).version, site.Hold("late")))
    assert (pool.record(job).state, pool.closed) == (JobState.RUNNING, [pool.links["north"]])
    pool.restart()
    assert "lost writes" in refused(Code.UNAVAILABLE, pool.core.require_running)
    pool.connect("south")
    assert (pool.routes, pool.closed) == ({}, [pool.links["south"]])


def test_recovery_reuses_nothing_even_if_a_recovery_was_lost_too(pool):
    refused(Code.CONFLICT, recover, pool.ledger.items())
    job, lost, stamp = lose_writes(pool)
    backup, used = dict(pool.ledger), (int(lost), 2, 9, 9)
    for _ in range(2):
        pool.ledger = dict(backup)
        pool.restart()
        pool.connect("north", stamp=stamp)
        for writes in recover(pool.ledger.items()):
            commit(pool.ledger, writes)
        pool.restart()
        pool.connect("north", stamp=stamp)
        assert not pool.claim(job, "north-c1")
        record, stamp = pool.record(job), pool.stamp
        fresh = (int(pool.submit()), record.epoch, record.version, pool.routes["north"][1])
        assert all(new > old for new, old in zip(fresh, used, strict=True))
        used = fresh
        *ended, running = pool.core.reports.history("ada", job).instances
        assert [(each.ended_at, "recovered" in each.ended) for each in ended] == [(running.started_at, True)]
    assert SIGNER.made_stamp(stamp)


@pytest.mark.parametrize("ledger", [{"format": b"2"}, {"job/1": b""}])
def test_an_unknown_format_is_refused(ledger):
    refused(Code.UNKNOWN_FORMAT, build, ledger)
