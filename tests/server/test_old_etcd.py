"""An etcd that is too old keeps its broker out of the pool, or the ledger out of etcd."""

import os

import pytest
from click.testing import CliRunner

from tidepool.broker.peers import read_roster
from tidepool.cli.deploy import broker_join
from tidepool.model.errors import TidepoolError


@pytest.fixture
def install_etcd(tmp_path, monkeypatch):
    def install(version):
        (stub := tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
        stub.chmod(0o755)
        monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")

    return install


@pytest.mark.parametrize(("version", "is_refused"), [("3.3.25", True), ("3.4.22", True), ("3.4.23", False)])
def test_a_join_is_refused_before_it_enrols(install_etcd, tmp_path, version, is_refused):
    install_etcd(version)
    done = CliRunner().invoke(broker_join, [str(tmp_path / "new"), "no token", "--listen", "127.0.0.1:7700"])
    assert isinstance(done.exception, TidepoolError)
    assert ("needs etcd 3.4.23" in done.exception.message) == is_refused


def test_the_ledger_stays_on_a_first_broker_until_its_etcd_is_new_enough(
    brokers, install_etcd, monkeypatch, tmp_path
):
    install_etcd("3.3.25")
    pool = brokers(1)
    monkeypatch.undo()
    pool.enrol(3)
    pool.pool.start("broker2", "broker3")
    pool.eventually(lambda: "needs etcd 3.4.23" in str(pool.status("broker1").get("warnings")))
    pool.submit(1)
    assert not read_roster(pool.folder("broker1")).replicated
    (tmp_path / "etcd").unlink()
    pool.wait_until_ready()
    pool.check_nothing_is_lost()
