"""A local pool's nodes are known from any time namespace."""

import os
import subprocess
import sys

from tidepool.local.processes import Process


def test_a_node_is_found_by_a_reader_whose_clock_is_ahead():
    source = f"from tidepool.local.processes import Process; print({Process.find(os.getpid())}.is_alive)"
    command = ["unshare", "-Ur", "--time", "--boottime=1000", "--fork", sys.executable, "-c", source]
    assert subprocess.check_output(command, text=True) == "True\n"
