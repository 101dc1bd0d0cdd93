"""`tidepool doctor`, and the systemd units."""

import os
import shutil
import subprocess
import sys
from datetime import UTC, datetime
from pathlib import Path

import pytest
from msgspec.structs import replace

from tidepool.local import doctor
from tidepool.net.identity import Role
from tidepool.node import service
from tidepool.node.create import write_settings
from tidepool.node.folder import Folder

UNITS = Path(__file__).parents[2] / "deploy"


def wrong(done):
    assert done.returncode == 1, done.stdout + done.stderr
    return {line.split()[1]: line for line in done.stdout.splitlines() if line.startswith("WRONG")}


def test_a_machine_without_bubblewrap_is_told_the_package(tidepool, tmp_path):
    found = wrong(tidepool("doctor", check=False, env=os.environ | {"PATH": str(tmp_path)}))
    assert list(found) == ["Sandbox"]
    assert "apt install bubblewrap" in found["Sandbox"]


@pytest.mark.parametrize(("version", "is_well"), [("3.3.25", False), ("3.10.0", True)])
def test_an_old_etcd_will_not_do(tmp_path, monkeypatch, version, is_well):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    assert doctor._etcd(needed=True).is_well is is_well


def test_each_fault_of_a_node_is_named_with_its_fix(start_pool, tidepool):
    pool = start_pool(labs=1)
    broker, site, host = (pool.folder(*pool.with_role(role)) for role in (Role.BROKER, Role.SITE, Role.HOST))
    settings = Folder.load(host).settings
    write_settings(host, replace(settings, host=replace(settings.host, disk=1 << 60)))
    assert "Broker" in tidepool("doctor", broker).stdout
    found = wrong(tidepool("doctor", host, check=False))
    assert list(found) == ["Disk"]
    assert "Lower `disk`" in found["Disk"]

    pool.kill("broker1", "campus1-site")
    found = wrong(tidepool("doctor", host, check=False))
    assert "tidepool broker run" in found["Broker"]
    assert "tidepool site run" in found["Controller"]

    assert (
        "valid only until" in doctor._certificate(Folder.load(site), datetime(9999, 12, 20, tzinfo=UTC)).text
    )
    shutil.copy(host / "credentials/node.key", site / "credentials/node.key")
    assert list(wrong(tidepool("doctor", site, check=False))) == ["Certificate"]


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd-analyze")
def test_systemd_accepts_the_units(tmp_path):
    units = [tmp_path / f"tidepool-{role}.service" for role in ("broker", "site", "host")]
    for unit in units:
        text = (UNITS / unit.name).read_text()
        assert "\nKillMode=mixed\n" in text
        unit.write_text(text.replace("/usr/local/bin/tidepool", sys.executable))  # it must exist
    for name in service.BACKUP_UNITS:
        units.append(unit := tmp_path / name)
        unit.write_text((UNITS / name).read_text().replace("/usr/local/bin/tidepool", sys.executable))
    done = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert (done.returncode, "tidepool-" in done.stderr) == (0, False), done.stderr
