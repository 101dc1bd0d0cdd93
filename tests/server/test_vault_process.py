"""A broker's two processes."""

import http.client
import signal
import socket
import subprocess
import sys
from contextlib import closing, contextmanager

import pytest

from tests.addresses import free_address
from tidepool import process_tree
from tidepool.client import Client
from tidepool.client.deployment import ADMIN_FILE, init_pool
from tidepool.config.node_file import NodeFile
from tidepool.local.processes import Process, wait_until_gone
from tidepool.net.addresses import split_address
from tidepool.net.identity import Role, tls_name
from tidepool.net.tls import client_context, vault_context
from tidepool.node.folder import Folder

IMPATIENT = "from tidepool.broker.vault import process; process.DEAD_AFTER_BEATS = 10"
COMMAND = "import runpy; runpy.run_module('tidepool.cli', run_name='__main__')"


@contextmanager
def running(path, before="pass"):
    init_pool(path, "broker", "north", NodeFile(free_address()))
    command = [sys.executable, "-c", f"{before}; {COMMAND}", "broker", "run", path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as broker:
        try:
            with Client(path / ADMIN_FILE) as client:
                client.me()
            vault = process_tree.children(broker.pid)[0]  # the eldest, as a `stat` may be running too
            yield broker, Process.find(vault)
        finally:
            broker.kill()


def get(folder, make_context, path):
    with (
        socket.create_connection(split_address(folder.address)) as plain,
        make_context(folder.credentials).wrap_socket(plain, server_hostname=tls_name(Role.BROKER)) as line,
    ):
        line.sendall(f"GET {path} HTTP/1.1\r\nHost: b\r\n\r\n".encode())
        return int(line.recv(1000).split()[1])


def test_marked_connections_reach_the_vault_alone_and_others_reach_both(tmp_path):
    with running(tmp_path / "b"):
        folder = Folder.load(tmp_path / "b")
        paths = ("/vault/ping", "/v1/broker")
        assert [get(folder, vault_context, path) for path in paths] == [200, 404]
        assert [get(folder, client_context, path) for path in paths] == [200, 200]


def test_the_vault_answers_a_ping_without_tls_and_nothing_else(tmp_path):
    with running(tmp_path / "b"):
        address = Folder.load(tmp_path / "b").address
        with closing(http.client.HTTPConnection(address, timeout=30)) as plain:
            for path in ("/vault/ping", "/vault/jobs/1/results"):
                plain.request("GET", path)
                assert 0 < float(plain.getresponse().read()) < 600
        with closing(http.client.HTTPConnection(address, timeout=30)) as plain:
            plain.request("GET", "/v1/broker")
            with pytest.raises((OSError, http.client.HTTPException)):
                plain.getresponse()


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_even_a_paused_vault_ends_with_its_broker(tmp_path, number):
    with running(tmp_path / "b") as (broker, vault):
        vault.send(signal.SIGSTOP)
        broker.send_signal(number)
        assert broker.wait(60) == (0 if number == signal.SIGTERM else -number)
        assert not wait_until_gone([vault], 60)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_broker_whose_vault_is_dead_or_stuck_stops_and_says_so(tmp_path, number):
    with running(tmp_path / "b", IMPATIENT) as (broker, vault):
        vault.send(number)
        assert "The vault's process has stopped" in broker.communicate(timeout=60)[1]
        assert broker.returncode and not vault.is_alive
