"""Once the only broker has been moved, no node's `node.toml` names one that is there."""

import shutil
import socket

import pytest
from msgspec.structs import replace

from tidepool.client import deployment
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import JobSpec
from tidepool.net.addresses import split_address
from tidepool.node.tokens import JoinToken


def move(pool):
    pool.grow(2)
    pool.wait_until_ready()


def retire_the_first(pool):
    with pool.client("broker2") as client:
        client.admin.revoke_member("broker1")
    pool.pool.kill("broker1")


def runs_a_job(pool):
    with pool.client("broker2") as client:
        job = client.submit(JobSpec(("true",)))
        return pool.eventually(lambda: client.status(job).is_over)


def test_nodes_that_lose_their_data_after_a_move_find_the_pool(brokers):
    pool = brokers(1, 1)
    move(pool)
    retire_the_first(pool)
    assert runs_a_job(pool)
    others = [node.name for node in pool.pool.nodes if node.role != "broker"]
    pool.pool.kill(*others)
    for name in others:
        shutil.rmtree(pool.folder(name).data)
    pool.pool.start(*others)
    assert runs_a_job(pool)


def test_a_controller_that_missed_the_move_hears_of_it_from_a_host(brokers):
    pool = brokers(1, 1)
    [site] = (node.name for node in pool.pool.nodes if node.role == "site")
    pool.eventually(lambda: list(pool.folder(site).path.rglob("brokers.txt")))
    before = pool.photograph(site)
    move(pool)
    retire_the_first(pool)
    assert runs_a_job(pool)
    pool.pool.kill(site)
    pool.restore(site, before)
    pool.pool.start(site)
    assert runs_a_job(pool)


def test_a_token_whose_brokers_are_gone_says_what_to_do(brokers, tmp_path, monkeypatch):
    pool = brokers(1, 1)
    host = pool.pool.nodes[-1]
    with pool.client() as client:
        token = JoinToken.decode(client.admin.add_join_token(host.grant))
    pool.pool.kill("broker1")
    monkeypatch.setattr(deployment, "JOIN_PATIENCE_SECONDS", 0.0)
    with pytest.raises(TidepoolError, match="get a new one from `tidepool token host`"):
        deployment.join_pool(tmp_path / "desk", token, "desk", host.settings)


def test_a_labs_token_outlives_a_move_if_the_broker_has_a_dns_name(brokers, tmp_path, monkeypatch):
    pool = brokers(1, 1)
    host = pool.pool.nodes[-1]
    with pool.client() as client:
        token = JoinToken.decode(client.admin.add_join_token(host.grant))
    token, look_up = replace(token, brokers=("pool.test:7700",)), socket.getaddrinfo
    move(pool)
    retire_the_first(pool)
    names = {("pool.test", 7700): split_address(pool.folder("broker2").address)}
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda *asked: look_up(*names.get(asked[:2], asked[:2]), *asked[2:])
    )
    assert deployment.join_pool(tmp_path / "desk", token, "desk", host.settings).name == "desk"


@pytest.mark.xfail(strict=True, raises=TidepoolError, reason="955: nothing answers at the token's addresses")
def test_a_labs_token_outlives_a_move_if_the_broker_has_only_an_address(brokers, tmp_path, monkeypatch):
    pool = brokers(1, 1)
    host = pool.pool.nodes[-1]
    with pool.client() as client:
        token = JoinToken.decode(client.admin.add_join_token(host.grant))
    move(pool)
    retire_the_first(pool)
    monkeypatch.setattr(deployment, "JOIN_PATIENCE_SECONDS", 0.0)
    deployment.join_pool(tmp_path / "desk", token, "desk", host.settings)
