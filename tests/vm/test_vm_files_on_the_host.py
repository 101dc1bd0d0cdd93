"""What a host gives a guest, and takes from it. No guest is booted."""

import errno
import os
import subprocess
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.files.test_bundles import write
from tidepool.drivers.vm import guest_files
from tidepool.drivers.vm.runtime import VmRuntime


async def test_results_that_cannot_be_read_are_not_taken_for_none(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch, pytest.raises(OSError, match="Input/output"):
        patch.setattr(os, "lstat", fail)
        patch.setattr(Path, "lstat", fail)
        async with VmRuntime.job_files(None, SimpleNamespace(directory=tmp_path, scratch=tmp_path / "s")):
            patch.undo()


def test_a_guests_own_package_hides_no_tidepool_among_its_software(tmp_path):
    write(tmp_path, guest_files.contents() | {"software/tidepool/plugin.py": b""})
    path = {"PYTHONPATH": f"{tmp_path}/python:{tmp_path}/software"}
    assert not subprocess.run(["/usr/bin/python3", "-c", "import tidepool.plugin"], env=path).returncode
