"""etcd stops applying while it closes a stream to a member that it removes."""

import asyncio
import time
from unittest.mock import AsyncMock, Mock

import pytest

from tidepool.broker.ledger.gateway import open_gateway
from tidepool.broker.replication.cluster import Cluster, Member, View
from tidepool.broker.replication.cold_start import Disk
from tidepool.broker.replication.keeper import Keeper
from tidepool.broker.replication.process import client_endpoint, make_credentials, peer_url
from tidepool.net.tls import client_context


def test_etcd_shows_whether_it_still_has_a_stream_to_a_silent_member(brokers, tmp_path):
    pool = brokers(3)
    pool.wait_until_ready()
    *voters, gone = (pool.folder(name) for name in pool.names)
    tls = client_context(make_credentials(tmp_path / "keys", gone.pool_keys().secret, "127.0.0.1"))

    async def ask():
        async with open_gateway(tls, None, lambda: [client_endpoint(x.address) for x in voters]) as gateway:
            cluster = Cluster(gateway)
            member = (await cluster.view()).member_at(gone.address)
            await asyncio.to_thread(pool.pool.pause, gone.name)
            assert not await cluster.has_no_stream_to(member)
            await asyncio.to_thread(pool.pool.kill, gone.name)
            while not await cluster.has_no_stream_to(member):
                assert member in await cluster.members()

    asyncio.run(ask())


@pytest.mark.parametrize(("has_stream", "seconds_left"), [(True, 60), (False, 60), (True, -1)])
async def test_a_broker_waits_a_while_for_those_streams_before_it_removes_its_last_member(
    has_stream, seconds_left
):
    keeper, me = object.__new__(Keeper), "127.0.0.1:7700"
    keeper._me, keeper._join, keeper._streams_end_by = me, AsyncMock(), time.monotonic() + seconds_left
    keeper._peers = Mock(yet_to_fill=list)
    cluster = AsyncMock()
    cluster.gateway.cluster_version.return_value = (3, 4)
    cluster.has_no_stream_to.return_value = not has_stream
    await keeper._join_if_welcome(cluster, View(Disk(1, 1, {}, True), {}, [Member(1, [peer_url(me)])]))
    assert keeper._join.called == (not has_stream or seconds_left < 0)
