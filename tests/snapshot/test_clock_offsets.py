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


FROM_A_SLEWED_HOST = """
import time
from tidepool.host.runtime.snapshot.init import privileges
real, RAW = time.clock_gettime_ns, time.CLOCK_MONOTONIC_RAW
time.clock_gettime_ns = lambda clock: real(clock) + 8 * 10**9 * (clock == RAW)
before, saved = time.clock_gettime_ns(RAW), privileges.read_clocks()
time.clock_gettime_ns = real
privileges.set_clocks(saved)
print(real(RAW) - before)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="4208: it shares the monotonic clock's offset")
def test_the_raw_clock_carries_on_from_a_host_whose_clock_was_slewed():
    if subprocess.run([*SHIFTED, "true"], capture_output=True).returncode:
        pytest.skip("needs a time namespace")
    assert int(subprocess.check_output([*SHIFTED, sys.executable, "-c", FROM_A_SLEWED_HOST])) >= 0
