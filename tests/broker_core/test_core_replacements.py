"""A host's name passes to a new key only if that cannot push out another machine."""

import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, Pool, refused
from tidepool.broker.core.accounts.replacements import ARRIVAL_SECONDS
from tidepool.broker.vault.questions import ListResults, ReadInputs, WriteCheckpoint, WriteForJob
from tidepool.model import site_messages as site
from tidepool.model.errors import Code
from tidepool.model.fleet import HostInfo, HostState
from tidepool.model.hardware import Hardware
from tidepool.model.views import JoinGrant, Member, Role

NAME = "north-a1"
OWN = Hardware("board", ("card",))


@pytest.fixture
def pool():
    pool = Pool()
    for lab in ("north-a", "north-b"):
        pool.core.members.add_join_token(JoinGrant(Role.HOST, "north", lab), lab)
    return pool


def report(pool, state):
    pool.say("north", site.Directory((HostInfo(NAME, "north", "north-a", state, run="run", offer=OFFER),)))


def join(pool, key, hardware=None, token="north-a", name=NAME):
    pool.core.replacements.make_way(token, name, key, hardware)
    member = pool.core.members.enrol(token, name, key, hardware=hardware)
    pool.flush()
    return member


def test_only_a_host_of_the_tokens_lab_that_is_out_of_touch_is_replaced(pool):
    for state in (HostState.READY, HostState.RECLAIMED, HostState.BENCHED):
        report(pool, state)
        refused(Code.CONFLICT, join, pool, "new")
        refused(Code.CONFLICT, join, pool, "new", OWN)
    report(pool, HostState.SILENT)
    refused(Code.CONFLICT, join, pool, "new", token="north-b")
    refused(Code.CONFLICT, join, pool, "new", name="north-site")
    member = join(pool, "new")
    assert (member.key, member.enrolment) == ("new", 1)
    report(pool, HostState.READY)
    assert join(pool, "new") == member  # its answer was lost
    assert pool.core.sites._directory.lines[NAME].enrolment == 1


def test_a_machine_that_is_only_switched_off_keeps_its_name_from_another(pool):
    pool.core.members.replace_host(pool.core.members.get(NAME), "first", 1, OWN, "north-a")
    report(pool, HostState.AWAY)
    for other in (replace(OWN, board="other"), replace(OWN, cards=("other",))):
        refused(Code.CONFLICT, join, pool, "second", other)
    assert join(pool, "second", replace(OWN, cards=("added", "card"))).enrolment == 2


def test_a_new_leader_waits_for_a_controllers_word(pool):
    pool.flush()
    pool.restart()
    refused(Code.UNAVAILABLE, join, pool, "new")
    pool.connect("north", "south")
    refused(Code.UNAVAILABLE, join, pool, "new")
    pool.wait(ARRIVAL_SECONDS)
    assert join(pool, "new").enrolment


def test_the_vault_refuses_the_key_that_was_replaced(pool):
    report(pool, HostState.AWAY)
    join(pool, "new")
    for question in (
        WriteForJob(NAME, "1", 1),
        ReadInputs(NAME, "1"),
        ListResults(NAME, "1", "2", 0, 1),
        WriteCheckpoint(NAME, "1"),
    ):
        assert "in place of this one" in refused(Code.FORBIDDEN, question.put_to, pool.core)


def test_a_ledger_that_lost_a_replacement_learns_it_from_the_certificate(pool):
    def renew(enrolment):
        return pool.core.sites.renewer(Member(NAME, Role.HOST, "north", "north-a", enrolment=enrolment))

    assert (renew(7).enrolment, renew(0).enrolment) == (7, 7)
    pool.core.members.revoke(NAME)
    refused(Code.FORBIDDEN, renew, 8)


def test_an_unattended_join_takes_no_name_whose_machine_is_unknown(pool):
    report(pool, HostState.AWAY)
    assert "may be another machine" in refused(Code.CONFLICT, join, pool, "clone", OWN)


def test_status_lists_no_copy_on_a_host_that_was_erased_and_could_not_get_another(pool):
    def holders():
        return [each.host for each in pool.status(job).holders]

    job = pool.running()
    assert not pool.save(job)
    pool.wait(ARRIVAL_SECONDS)
    pool.report("north", "north-b1", "north-c1", state=HostState.AWAY)
    assert holders() == ["north-b1", "north-c1"]
    join(pool, "new", token="north-b", name="north-b1")
    pool.report("north", "north-b1")
    assert holders() == ["north-c1"]
