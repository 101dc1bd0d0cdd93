"""A guest meets its `disk` before it meets the end of its drive. No guest is booted."""

import json
import os
from pathlib import Path

import pytest

from tidepool.drivers.interface import Launch
from tidepool.drivers.vm import guest_drive, monitor
from tidepool.drivers.vm.sandbox import monitors_launch
from tidepool.model.flavours import Flavour
from tidepool.model.spec import GIB, JobSpec, Resources


@pytest.fixture
def disk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (disk := tmp_path / "disk").write_bytes(os.urandom(1 << 20))
    return disk


def test_a_drive_has_room_for_eight_times_the_first_limit():
    spec = JobSpec(("work",), runtime="vm", disk=GIB, flavour=Flavour("pc", "tcg", "max"))
    launch = Launch("7", 0, 1, 0, spec, Resources(disk=GIB), *[Path("unused")] * 4)
    order = json.loads(monitors_launch(launch, command=["qemu"]).control_files["monitor.json"])
    assert order["drive_bytes"] * (1 - guest_drive.SPARE_SHARE - 0.03) >= 8 * GIB  # ext4 takes up to 3%


def test_a_guest_that_tells_nothing_is_judged_by_its_drives_blocks(disk):
    assert "cannot grow" in monitor.check_disk(GIB, {})[2]
    os.truncate(disk, GIB)
    assert monitor.check_disk(GIB, {}) is None
    assert "over its limit" in monitor.check_disk(1000, {})[2]
