"""Brokers that cannot dial their own public addresses, or each other's etcd."""

import asyncio
import shutil
import socket
import subprocess
import sys
import time
from contextlib import closing

import pytest
from msgspec.structs import replace

from drills.real.network import Namespace, may_make_namespaces
from tests.deploy.test_firewalls import firewall
from tidepool.broker.backup.folder import BackupFolder
from tidepool.broker.backup.take import take_backup
from tidepool.broker.peers import read_roster
from tidepool.client import Client
from tidepool.local.plan import Plan
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import JobSpec
from tidepool.net.addresses import split_address
from tidepool.net.http import client_session
from tidepool.net.tls import client_context
from tidepool.node.create import write_settings
from tidepool.node.enrolment import SERVERS_PATH, Servers
from tidepool.node.folder import ADMIN_FILE
from tidepool.node.servers import _ask


@pytest.fixture
def nat(monkeypatch):
    """Gives each broker a public IP, which leads to it from everywhere but its own."""
    if not (shutil.which("nft") and may_make_namespaces()):
        pytest.skip("needs root and nft")
    plain, forwarded = Plan._broker, set()

    def behind_nat(plan, index, place):
        node, public = plain(plan, index, place), f"127.1.1.{index + 1}"
        private, port = split_address(node.settings.listen)
        if public not in forwarded:
            forwarded.add(public)
            inside = f"{{ {private}, 127.2.2.{index + 1} }}"
            firewall(
                "nat hook output",
                f"ip saddr != {inside} ip daddr {public} dnat to {private}",
            )
        return replace(node, settings=replace(node.settings, advertise=f"{public}:{port}"))

    monkeypatch.setattr(Plan, "_broker", behind_nat)
    with closing(Namespace()) as namespace:
        namespace.run("ip -batch -", namespace.ip)
        with namespace.entered():
            yield


def test_a_pool_grows_restarts_and_is_backed_up_with_no_loopback(nat, brokers, tmp_path, tidepool):
    pool = brokers(1)
    with pool.client() as client:
        pool.acknowledged["first"] = client.submit(JobSpec(("true",), name="first"), inputs=[__file__])
    first, backup = pool.folder("broker1"), BackupFolder(tmp_path / "backup")
    backup.prepare()
    assert asyncio.run(take_backup(first, backup)).vault_bytes
    pool.grow(3)
    pool.submit(1)
    pool.pool.kill(*pool.names)
    pool.pool.start(*pool.names)
    pool.wait_until_ready()
    pool.check_nothing_is_lost()
    assert asyncio.run(take_backup(first, backup)).jobs == 2
    assert "WRONG  Broker" not in tidepool("doctor", first.path, check=False).stdout

    copy = pool.photograph("broker1")  # on another machine behind the same NAT
    write_settings(copy, replace(first.settings, listen=f"127.2.2.1:{pool.plan.port}"))
    command = [sys.executable, "-m", "tidepool.cli", "broker", "run", copy]
    with (log := tmp_path / "log").open("w") as file, subprocess.Popen(command, stderr=file) as process:
        try:
            pool.eventually(lambda: "this folder is a copy" in log.read_text())
        finally:
            process.terminate()

    subprocess.run(
        ["nft", "insert rule ip test rules ip saddr 127.0.0.1 ip daddr 127.1.1.1 return"], check=True
    )
    with Client(first.path / ADMIN_FILE) as on_its_machine:
        assert all(on_its_machine.admin.broker_health().values())


def test_every_broker_tells_a_node_how_to_reach_the_one_behind_its_own_nat(nat, brokers):
    pool = brokers(3)
    asker = pool.folder("broker2")

    async def ask(name):
        async with client_session(client_context(asker.credentials)) as session:
            return await _ask(session, pool.folder(name).listen, SERVERS_PATH, Servers)

    for name in pool.names:
        pool.eventually(lambda name=name: asyncio.run(ask(name)))
        assert asyncio.run(ask(name)).inside[asker.address] == asker.listen


@pytest.mark.parametrize("offset", [1, 2])
def test_the_ledger_stays_in_sqlite_until_etcds_ports_can_be_reached(brokers, offset):
    pool = brokers(1)
    pool.enrol(3)
    ip, port = split_address(pool.folder("broker3").address)
    with socket.create_server((ip, port + offset)):
        pool.pool.start("broker2", "broker3")
        pool.eventually(lambda: f"{ip}:{port + offset}" in str(pool.status("broker1").get("warnings")))
        time.sleep(1)
        pool.submit(1)
        assert not read_roster(pool.folder("broker1")).replicated
    pool.wait_until_ready()
    pool.check_nothing_is_lost()


def test_the_first_of_two_brokers_is_not_revoked_until_they_can(brokers):
    pool = brokers(2)
    ip, port = split_address(pool.folder("broker2").address)
    with socket.create_server((ip, port + 2)), pool.client(patience=0) as client:

        def is_refused_for_the_port():
            with pytest.raises(TidepoolError) as refusal:
                client.admin.revoke_member("broker1")
            assert not read_roster(pool.folder("broker1")).replicated
            return f"{ip}:{port + 2}" in refusal.value.message

        pool.eventually(is_refused_for_the_port)
        pool.submit(1)


def test_a_campus_is_told_a_brokers_new_private_address(nat, brokers):
    pool = brokers(2)
    pool.wait_until_ready()
    second, moved = pool.folder("broker2"), f"127.2.2.2:{pool.plan.port}"
    pool.pool.kill("broker2")
    write_settings(second.path, replace(second.settings, listen=moved))
    subprocess.run(["nft", "delete table ip test"], check=True)
    for public, private in (("127.1.1.1", pool.folder("broker1").listen), ("127.1.1.2", moved)):
        firewall("nat hook output", f"ip daddr {public} dnat to {split_address(private)[0]}")
    pool.pool.launch(pool.pool.select(["broker2"]))
    with pool.client("broker1") as client:
        pool.eventually(lambda: moved in [each.inside for each in client.admin.members()])
