"""An agent may itself run in a time namespace, as in some containers."""

import subprocess
import sys

import pytest

SHIFTED = ["unshare", "--user", "--map-root-user", "--time", "--fork", "--monotonic=3000", "--boottime=5000"]
RESTORER = """
from tidepool.host.runtime.snapshot.init import privileges
privileges.set_clocks([10**13, 2 * 10**13])
print(*(each // 10**12 for each in privileges.read_clocks()))
"""


def test_a_restored_jobs_clocks_carry_on_whatever_the_agents_offsets():
    if subprocess.run([*SHIFTED, "true"], capture_output=True).returncode:
        pytest.skip("needs a time namespace")
    assert subprocess.check_output([*SHIFTED, sys.executable, "-c", RESTORER], text=True) == "10 20\n"
