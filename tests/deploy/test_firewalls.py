"""Hosts behind firewalls and forwarded ports, in a network namespace of the test's own."""

import shutil
import subprocess
import time
from contextlib import closing

import pytest
from msgspec.structs import replace

from drills.real.network import Namespace, may_make_namespaces
from tidepool.broker.metrics import _of_campuses
from tidepool.client import Client
from tidepool.model.spec import JobSpec
from tidepool.net.addresses import split_address
from tidepool.node.create import write_settings
from tidepool.node.folder import Folder

pytestmark = pytest.mark.skipif(
    not (shutil.which("nft") and may_make_namespaces()), reason="needs root and nft"
)
HOSTS = ("lab1-host1", "lab2-host1", "lab3-host1")


@pytest.fixture
def pool(start_pool):
    with closing(Namespace()) as namespace:
        namespace.run("ip -batch -", namespace.ip)
        with namespace.entered():
            yield start_pool()


def place(pool, name):
    [node] = pool.select([name])
    return pool.folder(node), *split_address(node.settings.listen)


def firewall(hook, *rules):
    text = "\n".join([f"table ip test {{ chain rules {{ type {hook} priority 0;", *rules, "}", "}", ""])
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


@pytest.mark.parametrize("action", ["drop", "reject"])
def test_doctor_names_a_firewall_between_labs_and_its_port(pool, tidepool, action):
    folder, _, port = place(pool, HOSTS[0])
    assert "Hosts answer in lab2, lab3." in tidepool("doctor", folder, check=False).stdout
    ips = "{ " + ", ".join(place(pool, host)[1] for host in HOSTS) + " }"
    firewall("filter hook input", f"ip saddr {ips} ip daddr {ips} tcp dport {port} {action}")
    done = tidepool("doctor", folder, check=False)
    assert "WRONG  Other labs" not in done.stdout
    for words in (
        "relay",
        "lab2-host1 in lab2",
        "lab3-host1 in lab3",
        "firewall",
        f"TCP port {port}",
    ):
        assert words in done.stdout


def test_a_host_behind_a_forwarded_port_keeps_copies_once_it_advertises_that(pool, tidepool):
    folder, ip, port = place(pool, HOSTS[0])
    outside = "127.1.1.1:9000"
    firewall(
        "nat hook output",
        f"ip daddr 127.1.1.1 tcp dport 9000 dnat to {ip}:{port}",
        f"ip saddr != 127.0.0.1 ip daddr {ip} tcp dport {port} dnat to {ip}:9",
    )
    with Client(pool.client_file) as client:

        def restart_until_listed_at(address):
            pool.kill(HOSTS[0])
            tidepool("local", "start", pool.path, HOSTS[0])
            deadline = time.monotonic() + 60
            while not any(
                (host.name, host.state, host.address) == (HOSTS[0], "ready", address)
                for host in client.hosts()
            ):
                assert time.monotonic() < deadline, list(client.hosts())
                time.sleep(0.1)

        restart_until_listed_at(None)
        assert f"cannot dial this host at TCP port {port}" in tidepool("doctor", folder, check=False).stdout
        write_settings(folder, replace(Folder.load(folder).settings, advertise=outside))
        restart_until_listed_at(outside)
        assert (
            "Hosts answer in lab1, lab3." in tidepool("doctor", place(pool, HOSTS[1])[0], check=False).stdout
        )
        script = "printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD; sleep 1000"
        job = tidepool("submit", "--", "sh", "-c", script, config=pool.client_file).stdout.strip()
        while not client.status(job).saved_checkpoint:
            time.sleep(0.1)


def test_hosts_that_only_dial_out_save_through_a_relay_and_the_pool_says_so(pool, tidepool):
    ips, port = ", ".join(place(pool, host)[1] for host in HOSTS), place(pool, HOSTS[0])[2]
    firewall("filter hook input", f"ip daddr {{ {ips} }} tcp dport {port} drop")
    with Client(pool.client_file) as client:
        job = client.submit(JobSpec(("sleep", "600"), checkpoint_every=1.0))
        deadline = time.monotonic() + 120
        while not (
            client.status(job).saved_checkpoint and len(client.pool().campuses[0].network.relayed) == 3
        ):
            assert time.monotonic() < deadline, client.status(job)
            time.sleep(0.2)
        assert [each.command for each in client.ps(job).processes] == [("sleep", "600")]
        [metric] = [
            each for each in _of_campuses(client.pool().campuses) if each.name.endswith("lab_relayed")
        ]
    assert [sample.value for sample in metric.samples] == [1, 1, 1]
    assert "3 labs of campus1" in tidepool("pool", config=pool.client_file).stdout
    assert tidepool("hosts", config=pool.client_file).stdout.count("relayed to campus1") == 3
