"""A host that has only just joined is a witness of the ledger too."""

import shutil

from tidepool.broker.origin import Origin
from tidepool.broker.recovery import recover
from tidepool.client.deployment import join_pool
from tidepool.model.views import Role
from tidepool.node.tokens import JoinToken


def test_a_ledger_that_has_lost_only_an_enrolment_halts_and_then_lets_that_host_in(brokers):
    pool = brokers(1, hosts=1)
    [site], [first] = pool.pool.with_role(Role.SITE), pool.pool.with_role(Role.HOST)
    pool.pool.kill(site.name, first.name)
    shutil.rmtree(folder := pool.pool.folder(first))  # the late host takes its place, under another name
    old = pool.photograph("broker1")
    with pool.client() as client:
        token = JoinToken.decode(client.admin.add_join_token(first.grant))
    join_pool(folder, token, "late", first.settings)
    pool.pool.kill("broker1")
    pool.restore("broker1", old)
    Origin(pool.folder("broker1").data).adopt()  # as a snapshot of its machine would be
    pool.pool.start("broker1", site.name, first.name)
    pool.eventually(lambda: "lost writes" in pool.status("broker1")["state"])
    recover(pool.folder("broker1"))
    pool.wait_until_ready()

    def is_in_touch():
        with pool.client() as client:
            return any(host.name == "late" and host.state.in_touch for host in client.hosts())

    pool.eventually(is_in_touch)
