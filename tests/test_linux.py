"""The system calls that some builds of Python lack."""

import os
import re
import select
import signal
import subprocess
from pathlib import Path

import pytest

from tidepool import linux


def test_a_pidfd_signals_its_process_and_no_other_afterwards():
    with subprocess.Popen(["sleep", "60"]) as process:
        handle = linux.pidfd_open(process.pid)
        linux.pidfd_send_signal(handle, signal.SIGKILL)
        assert select.select([handle], [], [], 30)[0]
    assert process.returncode == -signal.SIGKILL and not os.get_inheritable(handle)
    with pytest.raises(ProcessLookupError):
        linux.pidfd_send_signal(handle, signal.SIGKILL)
    os.close(handle)


def test_a_memfd_keeps_bytes_and_is_not_inherited():
    with open(linux.memfd_create("test"), "r+b", buffering=0) as file:
        file.write(b"kept")
        assert os.pread(file.fileno(), 9, 0) == b"kept" and not os.get_inheritable(file.fileno())


def test_the_agent_gets_them_from_nowhere_else():
    """A sandbox's process 1 may, since it runs under the system's Python."""
    lacking = re.compile(r"\b(os|signal)\.(memfd_create|pidfd_)")
    root = Path(linux.__file__).parent
    files = [
        path for path in root.rglob("*.py") if not {"init", "identity"} & set(path.relative_to(root).parts)
    ]
    assert files and not [path for path in files if lacking.search(path.read_text())]
