import asyncio
from contextlib import suppress

from tidepool.broker.ledger.gateway import open_gateway
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.replication.cluster import Cluster
from tidepool.broker.replication.process import client_endpoint, make_credentials
from tidepool.net.tls import client_context


def test_the_leading_broker_does_not_stay_the_leader_of_etcd(brokers, tmp_path):
    pool = brokers(3)
    pool.wait_until_ready()
    folders = {name: pool.folder(name) for name in pool.names}
    secret = folders["broker1"].pool_keys().secret
    tls = client_context(make_credentials(tmp_path / "keys", secret, "127.0.0.1"))

    async def leads_both(after_handing_over):
        address = folders[pool.leader()].address
        for folder in folders.values():
            async with open_gateway(tls, None, lambda at=folder.address: [client_endpoint(at)]) as gateway:
                cluster = Cluster(gateway)
                own = (await cluster.view()).member_at(address)
                if (await cluster.status()).leader == own.id:
                    return True
                with suppress(Unanswered):  # only etcd's leader can
                    if after_handing_over:
                        await cluster.hand_lead_to(own)
                        return True
        return False

    pool.eventually(lambda: asyncio.run(leads_both(after_handing_over=True)))
    pool.submit(5)
    pool.eventually(lambda: not asyncio.run(leads_both(after_handing_over=False)))
    pool.submit(5)
    pool.check_nothing_is_lost()
