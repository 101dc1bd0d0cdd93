"""A repeated join leaves a broker's folder as fit to start as it was."""

import os

import pytest
from msgspec.structs import replace

from tidepool.client import deployment
from tidepool.config.node_file import NodeFile
from tidepool.model.views import Role
from tidepool.node.create import found_pool, write_settings
from tidepool.node.enrolment import Enrolled
from tidepool.node.tokens import JoinToken

OWN, OTHER = "127.0.0.1:7700", "127.0.0.2:7700"


def join_again(broker, brokers, monkeypatch):
    keys = broker.pool_keys()
    enrolled = Enrolled(broker.identity, broker.credentials.certificate.read_text(), brokers, keys)
    monkeypatch.setattr(deployment, "_enrol", lambda *_: enrolled)
    token = JoinToken.make(Role.BROKER, brokers, keys.authority, "secret")
    return deployment.join_pool(broker.path, token, broker.name, broker.settings)


@pytest.mark.parametrize(("had", "pool"), [((), (OWN, OTHER)), ((OTHER,), (OWN,))])
def test_it_does_not_change_which_broker_is_the_first(tmp_path, monkeypatch, had, pool):
    broker = found_pool(tmp_path / "broker", "b2", "north", NodeFile(OWN))
    write_settings(broker.path, replace(broker.settings, brokers=had))
    assert join_again(broker, pool, monkeypatch).brokers == had


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
def test_root_leaves_no_file_of_its_own(tmp_path, monkeypatch):
    broker = found_pool(tmp_path / "broker", "b2", "north", NodeFile(OWN))
    for path in tmp_path.rglob("*"):
        os.chown(path, 4321, 4321)
    join_again(broker, (OWN,), monkeypatch)
    assert [path for path in tmp_path.rglob("*") if path.stat().st_uid != 4321] == []
