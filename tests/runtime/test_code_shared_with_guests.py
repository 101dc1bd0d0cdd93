"""A guest runs some of the sandbox's modules, with nothing else but its own Python."""

import subprocess
import sys

from tidepool.drivers.vm import guest_files


def test_the_modules_of_a_guest_import_only_each_other(tmp_path):
    """If this fails, list the missing module in `guest_files`, or do without it."""
    for name, content in guest_files.contents().items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(content)
    script = "import sys; sys.path.append('own'); import tidepool.drivers.vm.guest_job"
    subprocess.run([sys.executable, "-I", "-S", "-c", script], cwd=tmp_path, check=True)
