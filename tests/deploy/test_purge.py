"""The package's script of removal, in a root of its own."""

import subprocess
from pathlib import Path

DATA = "/var/lib/tidepool/host/data"


def test_a_purge_deletes_copies_on_a_disk_of_their_own():
    system = [word for each in ("/usr", "/bin", "/lib", "/lib64") for word in ("--ro-bind-try", each, each)]
    script = ["--ro-bind", Path(__file__).parents[2] / "deploy/debian/postrm", "/postrm"]
    purge = f"touch {DATA}/copy; sh /postrm purge; ls {DATA}"
    root = ["bwrap", "--unshare-all", *system, *script, "--dev", "/dev", "--tmpfs", DATA]
    assert subprocess.check_output([*root, "sh", "-ec", purge]) == b""
