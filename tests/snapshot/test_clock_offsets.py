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


def slewed(saved, seconds):
    records = json.loads((file := saved.directory / layout.IMAGE / layout.RECORDS).read_text())
    identity = records["parts"]["identity"]
    identity["raw_lead"] = identity.get("raw_lead", 0) + seconds * 10**9  # as that host would have noted
    file.write_text(json.dumps(records))
    return saved


async def test_the_raw_clock_carries_on_from_a_host_whose_clock_was_slewed(start, tmp_path):
    subprocess.run(["gcc", "-static", "-xc", "-", "-o", tmp_path / "p"], input=STATIC.encode(), check=True)
    job = await start(python=LEADS, inputs={"p": (tmp_path / "p").read_bytes()})
    for slew in (800, 0, -300):
        assert await job.at_move()
        await job.restore(slewed(await job.save(), slew))
        job.go_on()
    own = time.clock_gettime(time.CLOCK_MONOTONIC_RAW) - time.monotonic()
    leads = [round(int(each) - own, -1) for each in (await job.finish()).stdout.split()]
    assert leads == [800, 800, 800, 800, 500, 500]


BRIEF = """
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
int main(void) {
    struct rlimit limit;
    struct rusage usage;
    getrlimit(RLIMIT_AS, &limit), signal(SIGINT, SIG_IGN), getrusage(RUSAGE_SELF, &usage);
    printf("%ld ", usage.ru_nvcsw);
}
"""


async def test_a_program_that_is_started_often_waits_for_process_1_once_or_if_static_twice(start, tmp_path):
    """Even on a host with another raw clock, and after other programs have been started often."""
    compilers = {"shared": ["gcc"], "static": ["gcc", "-static"]}
    for name, compiler in compilers.items():
        subprocess.run(
            [*compiler, "-O2", "-xc", "-", "-o", tmp_path / name], input=BRIEF.encode(), check=True
        )
    script = "move(); os.system('for p in shared static; do for n in $(seq 80); do ./$p; done; echo; done')"
    job = await start(python=script, inputs={name: (tmp_path / name).read_bytes() for name in compilers})
    assert await job.at_move()
    await job.restore(slewed(await job.save(), 800))
    job.go_on()
    waits = [min(map(int, line.split())) for line in (await job.finish()).stdout.splitlines()]
    assert len(waits) == 2 and waits[0] <= 1 and waits[1] <= 2
