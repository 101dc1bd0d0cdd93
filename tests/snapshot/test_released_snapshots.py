"""A snapshot that any release took still restores.

A stored one would fit only one class of CPU, so each release is taken from git and makes one on this machine.
"""

import os
import re
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import pytest

from drills.platforms.jobs import JOBS, travel
from drills.platforms.worker import Host

ROOT = Path(__file__).parents[2]
FIRST_WITH_SNAPSHOTS = (0, 5)
RELEASES = {}  # the commit of each


@contextmanager
def host_of(checkout):
    options = {"cwd": checkout, "env": os.environ | {"PYTHONPATH": str(checkout / "src")}}
    built = subprocess.check_output([sys.executable, "-m", "tidepool.engine"], text=True, **options)
    assert built.startswith(str(checkout))
    command = [sys.executable, "-m", "drills.platforms.worker"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options) as worker:
        yield Host(worker)


def test_every_release_before_the_one_in_the_making_is_listed():
    _, *earlier = re.findall(r"^## (\d+\.\d+\.\d+)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert {each for each in earlier if tuple(map(int, each.split("."))) >= FIRST_WITH_SNAPSHOTS} <= {
        *RELEASES
    }


@pytest.mark.parametrize("release", ["today's", *RELEASES])
def test_a_releases_snapshot_is_restored_and_saved_again(release, tmp_path):
    if commit := RELEASES.get(release):
        files = subprocess.check_output(["git", "archive", commit, "src", "drills"], cwd=ROOT)
        subprocess.run(["tar", "-x"], input=files, cwd=tmp_path, check=True)
    with host_of(tmp_path if commit else ROOT) as old, host_of(ROOT) as new:
        assert not new.platform.lacks(old.platform)
        assert travel(JOBS["mixed"], [old, old, new, new])[0] == ""
