"""What a broker does about strangers and a full ledger."""

import asyncio
import json
from contextlib import suppress
from math import inf

import aiohttp
import pytest

from tests.server.test_forwarded_authority import ask
from tests.server.test_ledger_contract import ledger_on, one_member
from tidepool.broker.ledger.interface import TermLost, read_all
from tidepool.broker.replication import upkeep
from tidepool.broker.tasks import first_of
from tidepool.net import ping
from tidepool.net.tls import client_context, visitor_context
from tidepool.node.enrolment import SERVERS_PATH


async def test_only_a_host_gets_a_key_for_pings_and_any_broker_signs_with_it(brokers):
    pool = await asyncio.to_thread(brokers, 2, hosts=1)
    first, second = (pool.folder(name) for name in pool.names)
    (host,) = (node.name for node in pool.pool.nodes if node.role == "host")
    stranger = visitor_context(first.credentials.authority.read_text())
    assert ask(first.address, stranger, "GET", ping.KEY_PATH, {})[0] == 403
    answer = ask(first.address, client_context(pool.folder(host).credentials), "GET", ping.KEY_PATH, {})
    key = ping.Key(*json.loads(answer[1]))
    async with aiohttp.ClientSession() as session:
        assert await ping.uptime_of(session, second.address, key)
        assert not await ping.uptime_of(session, second.address, key._replace(host="another"))


def test_a_follower_tells_a_revoked_node_nothing(brokers):
    pool = brokers(2)
    pool.wait_until_ready()
    revoked = client_context(pool.folder("campus1-site").credentials)
    pool.eventually(lambda: ask(pool.folder("broker2").address, revoked, "GET", SERVERS_PATH, {})[0] == 200)
    with pool.client() as client:
        client.admin.revoke_member("campus1-site")
    assert ask(pool.folder("broker2").address, revoked, "GET", SERVERS_PATH, {})[0] == 403


async def test_a_member_has_no_quota_and_anothers_alarm_is_seen_to_at_once(tmp_path, monkeypatch):
    monkeypatch.setattr(upkeep, "SPACE_SECONDS", inf)
    monkeypatch.setattr(upkeep.Upkeep, "tend_members", lambda _: asyncio.sleep(0))
    async with one_member(tmp_path) as cluster:
        await (await ledger_on(cluster).take()).write({"job": b"1"})
        gateway = cluster.gateway
        async with gateway._session.get(f"https://{gateway.endpoints()[0]}/metrics") as metrics:
            assert "etcd_server_quota_backend_bytes -1" in await metrics.text()
        member = str((await cluster.status()).header.member_id)
        alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member}
        await gateway.ask_once("maintenance/alarm", alarm, object)

        async def remove():
            while True:
                with suppress(TermLost):
                    return await (await ledger_on(cluster).take()).write({"job": None})

        async with asyncio.timeout(60):
            await first_of(upkeep.Upkeep(cluster, peers=None).run(), remove())
        assert await read_all(await ledger_on(cluster).take()) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="115: its folder has the authority's key")
def test_a_revoked_broker_has_no_key_that_the_pool_still_trusts(brokers):
    pool = brokers(2)
    pool.wait_until_ready()
    with pool.client() as client:
        client.admin.revoke_member("broker2")
    current, revoked = (pool.folder(name).pool_keys() for name in ("broker1", "broker2"))
    assert revoked.authority_key != current.authority_key
