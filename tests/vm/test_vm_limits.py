"""A guest meets its `disk` before it meets the end of its drive."""

import json
from pathlib import Path

import pytest

from tidepool.host.runtime.interface import Launch
from tidepool.host.runtime.vm.sandbox import monitors_launch
from tidepool.model.flavours import Flavour
from tidepool.model.spec import GIB, JobSpec, Resources


def order_for(disk):
    spec = JobSpec(("work",), runtime="vm", disk=GIB, flavour=Flavour("pc", "tcg", "max"))
    launch = Launch("7", 0, 1, 0, spec, Resources(disk=disk), *[Path("unused")] * 4)
    return json.loads(monitors_launch(launch, command=["qemu"]).control_files["monitor.json"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 812: a release past the drive's size")
def test_a_raised_limit_stays_within_the_drive_that_the_guest_booted_with():
    assert order_for(9 * GIB)["disk_limit"] < order_for(GIB)["drive_bytes"]
