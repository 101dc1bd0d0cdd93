"""What a broker should do about strangers, late requests and a full ledger, and does not yet."""

import http.client
import json
from contextlib import closing, suppress

import pytest

from tests.server.test_forwarded_authority import ask
from tests.server.test_ledger_contract import ledger_on, one_member
from tidepool.broker.ledger.interface import TermLost
from tidepool.model.spec import JobSpec
from tidepool.net import ping
from tidepool.net.addresses import split_address
from tidepool.net.tls import client_context, visitor_context
from tidepool.node.enrolment import SERVERS_PATH


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("bug 115: pings go without TLS")
def test_a_broker_answers_nothing_without_tls(brokers):
    address, body = split_address(brokers(1).folder("broker1").address), None
    with closing(http.client.HTTPConnection(*address, timeout=60)) as line, suppress(ConnectionError):
        line.request("GET", ping.PATH)
        body = line.getresponse().read()
    assert body is None


@known("bug 115: a follower does not know who is revoked")
def test_a_follower_tells_a_revoked_node_nothing(brokers):
    pool = brokers(2)
    with pool.client() as client:
        client.admin.revoke_member("campus1-site")
    revoked = client_context(pool.folder("campus1-site").credentials)
    assert ask(pool.folder("broker2").address, revoked, "GET", SERVERS_PATH, {})[0] == 403


@known("bug 102: a change with no name cannot be told from its late copy")
def test_a_late_copy_of_an_unnamed_change_is_not_carried_out(brokers):
    pool = brokers(1)
    with pool.client() as client:
        job, config = client.submit(JobSpec(("true",))), client.config

        def hold():
            token = {"Authorization": f"Bearer {config.token}"}
            return ask(config.brokers[0], visitor_context(config.ca), "POST", f"/v1/jobs/{job}/hold", token)

        hold()
        client.release(job)
        assert not json.loads(hold()[1]).get("jobs")


@known("bug 107: etcd takes no removal under its NOSPACE alarm")
async def test_records_can_be_deleted_from_a_ledger_that_has_reached_its_quota(tmp_path):
    async with one_member(tmp_path) as cluster:
        term, is_deleted = await ledger_on(cluster).take(), False
        await term.write({"job": b"1"})
        member = str((await cluster.status()).header.member_id)
        alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member}
        await cluster.gateway.ask_once("maintenance/alarm", alarm, object)
        with suppress(TermLost):
            await term.write({"job": None})
            is_deleted = True
    assert is_deleted
