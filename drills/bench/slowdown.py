"""How much longer programs take in the sandbox than outside it. Needs gcc and Go.

python -m drills.bench.slowdown [--pairs 15]
"""

import asyncio
import statistics
import subprocess
import tempfile
from pathlib import Path

import click

from tidepool.host.runtime import bubblewrap
from tidepool.host.runtime.interface import Launch
from tidepool.host.runtime.process import ProcessRuntime
from tidepool.model.ids import JobId
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import JobSpec

CORES, PAIRS = 2, 15
# Its goroutines outnumber the cores and it makes garbage, so Go's runtime preempts them with signals.
IN_GO = """package main
import ("fmt"; "sync")
type tree struct{ left, right *tree }
func grow(depth int) *tree {
    if depth == 0 { return &tree{} }
    return &tree{grow(depth - 1), grow(depth - 1)}
}
func main() {
    var all sync.WaitGroup
    for worker := 0; worker < 8; worker++ {
        all.Add(1)
        go func() { defer all.Done(); for turn := 0; turn < 200; turn++ { grow(14) } }()
    }
    all.Wait()
    fmt.Println("done")
}
"""
IN_C = """#include <signal.h>
#include <sys/time.h>
volatile long ticks;
void tick(int number) { ticks++; }
int main(void) {
    struct itimerval every = {{0, 100}, {0, 100}};
    signal(SIGALRM, tick);
    setitimer(ITIMER_REAL, &every, 0);
    unsigned long state = 1;
    for (long step = 0; step < 1000000000; step++) state = state * 6364136223846793005 + (state >> 33);
    return !state || !ticks;
}
"""
PROGRAMS = {
    "a pipeline that forks": "for n in $(seq 600); do echo $n | sed s/1/2/ | sort | wc -c; done",
    "a Go program": "./in_go",
    "C with a 10 kHz timer": "./in_c",
}
TIMED = "set -e; began=$(date +%s%N); {{ {}; }} >/dev/null; echo $(($(date +%s%N) - began))"


def build(work: Path) -> None:
    (work / "in_go.go").write_text(IN_GO)
    subprocess.run(["go", "build", "in_go.go"], cwd=work, check=True)
    subprocess.run(["gcc", "-O2", "-x", "c", "-", "-o", work / "in_c"], input=IN_C.encode(), check=True)


async def inside(launch: Launch) -> float:
    launch.stdout.unlink(missing_ok=True)
    sandbox = await ProcessRuntime().start(launch)
    try:
        if (outcome := await sandbox.next_event()) != Outcome(Cause.EXITED, 0):
            raise click.ClickException(f"{outcome}: {launch.stderr.read_text()}")
    finally:
        await sandbox.kill()
    return int(launch.stdout.read_text()) / 1e9


def outside(launch: Launch) -> float:
    """At normal priority. It has the same variables, so that Go uses as many threads."""
    environment = bubblewrap.environment(launch) | {"PWD": str(launch.directory)}
    return int(subprocess.check_output(launch.spec.command, cwd=launch.directory, env=environment)) / 1e9


async def compare(pairs: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        work, scratch, stdout, stderr = (Path(folder, name) for name in ("work", "scratch", "out", "err"))
        work.mkdir()
        build(work)
        for name, script in PROGRAMS.items():
            spec = JobSpec(("sh", "-c", TIMED.format(script)), cores=CORES)
            launch = Launch(JobId("1"), 0, 1, 0, spec, spec.needs, work, scratch, stdout, stderr)
            times = [(outside(launch), await inside(launch)) for _ in range(pairs)]
            low, middle, high = statistics.quantiles(within / without for without, within in times)
            without, within = map(statistics.median, zip(*times, strict=True))
            print(
                f"{name}: {without:.3f} s outside, {within:.3f} s inside; "
                f"the median pair {middle - 1:+.1%} (quartiles {low - 1:+.1%} to {high - 1:+.1%})"
            )


@click.command(help=__doc__)
@click.option("--pairs", type=click.IntRange(2), default=PAIRS, show_default=True)
def main(pairs: int) -> None:
    asyncio.run(compare(pairs))


if __name__ == "__main__":
    main()
