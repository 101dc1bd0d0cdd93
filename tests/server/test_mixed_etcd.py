"""A cluster admits no etcd older than its own version, so the broker with the oldest must found it."""

import os
import shutil
from contextlib import contextmanager

import pytest

from tidepool.broker.replication.cold_start import Found, Rest, founder


@pytest.fixture
def older_etcd(tmp_path, monkeypatch):
    """For the brokers that start within it, which accept it. Only the version that it prints is older."""
    (program := tmp_path / "bin/etcd").parent.mkdir()
    program.write_text(
        f'#!/bin/sh\n[ "$1" = --version ] && exec echo "etcd Version: 3.3.0"\nexec {shutil.which("etcd")}\n'
    )
    program.chmod(0o755)
    (program.parent / "sitecustomize.py").write_text(
        "from tidepool.broker.replication import process\nprocess.OLDEST_ETCD = (3, 3)\n"
    )

    @contextmanager
    def on_the_path():
        with monkeypatch.context() as patch:
            patch.setenv("PATH", f"{program.parent}:{os.environ['PATH']}")
            patch.setenv("PYTHONPATH", str(program.parent))
            patch.setattr("tidepool.broker.replication.process.OLDEST_ETCD", (3, 3))
            yield

    return on_the_path


@pytest.mark.parametrize(
    ("source", "seat", "unseated", "chosen"),
    [
        ((3, 5), (3, 4), (3, 5), "seat"),
        ((3, 4), (3, 4), (3, 4), "source"),
        ((3, 5), (3, 5), (3, 4), "source"),
        ((), (3, 4), (3, 4), "source"),  # an earlier release, which founds from its own disk
        ((3, 5), (), (3, 5), "source"),
    ],
)
def test_every_broker_names_the_same_founder(source, seat, unseated, chosen):
    versions = {"source": source, "seat": seat, "unseated": unseated}
    rests = {name: Rest(name, None, etcd=version) for name, version in versions.items()}
    assert founder(Found("source", 2, {"source": "a", "seat": "b"}), rests) == chosen


def test_the_oldest_etcd_founds_the_cluster_from_another_brokers_ledger(brokers, older_etcd):
    pool = brokers(2)
    pool.submit(3)
    with older_etcd():
        pool.grow(3)
    pool.wait_until_ready()
    assert "Founding generation 1" in pool.log("broker3")
    assert "Founding" not in pool.log("broker1")
    pool.check_nothing_is_lost()


def test_a_broker_that_returns_with_an_older_etcd_has_the_cluster_founded_again(brokers, older_etcd):
    pool = brokers(3)
    pool.wait_until_ready()
    pool.pool.kill("broker3")
    pool.submit(3, "broker1", "broker2")
    with older_etcd():
        pool.pool.start("broker3")
    pool.wait_until_ready()
    assert "Founding generation 2" in pool.log("broker3")
    pool.submit(1)
    pool.check_nothing_is_lost()
