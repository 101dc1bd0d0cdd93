"""A folder that the agent cannot read never counts as empty."""

import os
from types import SimpleNamespace

import pytest

from tidepool.drivers.interface import Gauge, Use
from tidepool.drivers.sandbox.guards import usage
from tidepool.model.job import Cause
from tidepool.model.spec import JobSpec, Resources

COMPLAINTS = ["/usr/bin/find: '/work/locked': Permission denied", "bwrap: setting up uid map: No space"]


@pytest.mark.parametrize("complaint", COMPLAINTS, ids=["as under AppArmor", "bubblewrap fails"])
def test_a_running_job_whose_disk_cannot_be_measured_is_held(tmp_path, monkeypatch, complaint):
    def locked(root):
        raise PermissionError

    (bwrap := tmp_path / "bwrap").write_text(f'#!/bin/sh\necho "{complaint}" >&2\nexit 1\n')
    bwrap.chmod(0o755)
    monkeypatch.setattr(usage, "walk", locked)
    monkeypatch.setattr(os, "geteuid", lambda: 1000)
    paths = dict.fromkeys(("directory", "scratch", "stdout", "stderr"), tmp_path)
    launch = SimpleNamespace(
        use=Use(), memory_room=0, mounted_excess=0, disk_used=Gauge(), limits=Resources(), **paths
    )
    launch.spec = JobSpec(("true",))
    verdict = usage.check_disk(str(bwrap), launch, [os.getpid()])
    assert verdict and verdict.cause is Cause.DISK_LIMIT and "readable" in verdict.detail
    assert usage.check_disk(str(bwrap), launch, []) is None  # one that has ended keeps its results
