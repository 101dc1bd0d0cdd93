"""A real broker with no hosts, so that every job stays in the queue."""

import itertools
import subprocess
import sys

import pytest

from tests.addresses import free_address
from tidepool.client import Client
from tidepool.client.deployment import ADMIN_FILE, init_pool
from tidepool.config.node_file import BrokerSettings, NodeFile

MAX_QUEUED = 10_000
_numbers = itertools.count()


@pytest.fixture(scope="session")
def admin(tmp_path_factory):
    path = tmp_path_factory.mktemp("api") / "broker"
    init_pool(path, "broker", "north", NodeFile(free_address(), broker=BrokerSettings(max_queued=MAX_QUEUED)))
    with subprocess.Popen([sys.executable, "-m", "tidepool.cli", "broker", "run", path]) as broker:
        try:
            with Client(path / ADMIN_FILE) as client:
                client.me()
                yield client
        finally:
            broker.kill()


@pytest.fixture
def new_user(admin):
    clients = []

    def make():
        name = admin.admin.set_user(f"user-{next(_numbers)}").name
        clients.append(Client(admin.admin.add_token(name), patience=10))
        return clients[-1]

    yield make
    for client in clients:
        client.close()


@pytest.fixture
def ada(new_user):
    return new_user()
