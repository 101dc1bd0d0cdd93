"""An agent may itself run in a time namespace, as in some containers."""

import json
import subprocess
import sys
import time

import pytest

from tidepool.drivers.snapshot import layout

SHIFTED = ["unshare", "--user", "--map-root-user", "--time", "--fork", "--monotonic=3000", "--boottime=5000"]
RESTORER = """
from tidepool.drivers.snapshot.init import privileges
privileges.set_clocks([10**13, 2 * 10**13])
print(*(each // 10**12 for each in privileges.read_clocks()))
"""


def test_a_restored_jobs_clocks_carry_on_whatever_the_agents_offsets():
    if subprocess.run([*SHIFTED, "true"], capture_output=True).returncode:
        pytest.skip("needs a time namespace")
    assert subprocess.check_output([*SHIFTED, sys.executable, "-c", RESTORER], text=True) == "10 20\n"


LEADS = """
def show():
    lead = max(time.clock_gettime(time.CLOCK_MONOTONIC_RAW) - time.monotonic() for _ in range(9))
    print(round(lead), os.popen("./p").read())
for _ in range(3): move(); show()
"""
STATIC = """
#include <stdio.h>
#include <time.h>
double now(int clock) { struct timespec t; clock_gettime(clock, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(void) { double first = now(4); printf("%.0f", first - now(1)); }
"""


async def test_the_raw_clock_carries_on_from_a_host_whose_clock_was_slewed(start, tmp_path):
    subprocess.run(["gcc", "-static", "-xc", "-", "-o", tmp_path / "p"], input=STATIC.encode(), check=True)
    job = await start(python=LEADS, inputs={"p": (tmp_path / "p").read_bytes()})
    for slew in (800, 0, -300):
        assert await job.at_move()
        saved = await job.save()
        records = json.loads((file := saved.directory / layout.IMAGE / layout.RECORDS).read_text())
        identity = records["parts"]["identity"]
        identity["raw_lead"] = identity.get("raw_lead", 0) + slew * 10**9  # as that host would have noted
        file.write_text(json.dumps(records))
        await job.restore(saved)
        job.go_on()
    own = time.clock_gettime(time.CLOCK_MONOTONIC_RAW) - time.monotonic()
    leads = [round(int(each) - own, -1) for each in (await job.finish()).stdout.split()]
    assert leads == [800, 800, 800, 800, 500, 500]
