import asyncio
import shutil
import subprocess
from contextlib import closing
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web

from drills.real.network import Namespace, may_make_namespaces
from tests.deploy.test_firewalls import firewall
from tests.net.test_net_channel import SITE, Pool
from tidepool.net import dialling
from tidepool.net.http import serve
from tidepool.net.identity import Role, tls_name
from tidepool.net.tls import server_context
from tidepool.node.folder import Layout
from tidepool.node.known_brokers import KnownBrokers, write_inside_addresses


def serving(pool):
    return serve(web.Application(), "127.0.0.1:0", server_context(pool.credentials(SITE)))


async def status_from(session, address):
    async with session.post(f"https://{address}/", server_hostname=tls_name(Role.SITE)) as response:
        await response.read()
        return response.status


async def test_a_restarted_node_finds_a_server_inside_its_nat(tmp_path):
    pool, public, layout = Pool(tmp_path / "members"), "127.0.0.2:9", Layout(tmp_path)
    layout.keys.mkdir()
    async with serving(pool) as port, pool.session() as session:
        write_inside_addresses(layout, {public: f"127.0.0.1:{port}"})
        known = KnownBrokers(SimpleNamespace(path=tmp_path, data=tmp_path, brokers=()))
        assert await status_from(session, public) == 404
        known.learn_inside({})
        with pytest.raises(ConnectionRefusedError):
            await dialling.dial(public, None)


@pytest.mark.skipif(not (shutil.which("nft") and may_make_namespaces()), reason="needs root and nft")
def test_a_kept_connection_whose_packets_vanish_is_given_up(tmp_path, monkeypatch):
    async def ask_twice(pool):
        async with serving(pool) as port, pool.session() as session:
            assert await status_from(session, f"127.0.0.1:{port}") == 404
            firewall("filter hook input", f"tcp dport {port} drop")
            with pytest.raises(aiohttp.ClientOSError, match="timed out"):
                await asyncio.wait_for(status_from(session, f"127.0.0.1:{port}"), 25)
            await asyncio.to_thread(subprocess.run, ["nft", "delete table ip test"], check=True)

    monkeypatch.setattr(dialling, "UNACKNOWLEDGED_SECONDS", 1)
    with closing(Namespace()) as namespace:
        namespace.run("ip -batch -", namespace.ip)
        with namespace.entered():
            asyncio.run(ask_twice(Pool(tmp_path / "members")))
