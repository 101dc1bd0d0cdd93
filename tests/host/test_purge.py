"""The package's script of removal, in a root of its own."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a file system")
def test_a_purge_deletes_copies_on_a_disk_of_their_own(tmp_path):
    (data := tmp_path / "var/lib/tidepool/host/data").mkdir(parents=True)
    for folder in ("bin", "dev"):
        (tmp_path / folder).mkdir()
    shutil.copy(Path(__file__).parents[2] / "deploy/debian/postrm", tmp_path)
    for name in ("sh", "find"):
        shutil.copy(shutil.which("busybox"), tmp_path / "bin" / name)
    purge = "rm() { :; }; . /postrm"  # busybox's lacks an option
    script = f"mount -t tmpfs none $1; touch $1/copy; chroot $0 /bin/sh -c '{purge}' - purge; ls $1"
    assert subprocess.check_output(["unshare", "-m", "sh", "-ec", script, tmp_path, data]) == b""
