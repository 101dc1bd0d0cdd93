"""Which mounts of shared memory can hold jobs' directories."""

import re
import subprocess
import sys

import pytest

from tidepool.model.views import Role
from tidepool.node.service import unit_text

SIZE = "from tidepool.drivers.sandbox import memory_folders; print(memory_folders.size())"


def size_when_mounted(options):
    script = 'mount -t tmpfs -o "$0" tmpfs /dev/shm && exec "$@"'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, options]
    return int(subprocess.check_output([*command, sys.executable, "-c", SIZE]))


@pytest.mark.parametrize(
    ("options", "size"),
    [("size=8m", 8 << 20), ("size=8m,noexec", 0), ("size=8m,ro", 0), ("size=8m,noatime", 0)],
)
def test_shared_memory_is_used_only_if_a_job_could_write_and_run_programs_there(options, size):
    assert size_when_mounted(options) == size


def test_the_kernel_takes_the_services_own_options():
    """systemd passes them on as they are: `%%` is no escape there."""
    [options] = re.findall(r"^TemporaryFileSystem=/dev/shm:(.*)", unit_text(Role.HOST), re.MULTILINE)
    assert size_when_mounted(options) > 0


def test_the_services_memory_has_no_limit_on_files_as_systemd_would_give_it():
    assert re.search(r"^TemporaryFileSystem=/dev/shm:.*\bnr_inodes=0\b", unit_text(Role.HOST), re.MULTILINE)
