"""How much longer programs take in the sandbox than outside it, between saves. Needs gcc and Go.

python -m drills.bench.slowdown [--pairs 15] [--only WORD]
"""

import asyncio
import statistics
import subprocess
import tempfile
from dataclasses import replace
from pathlib import Path

import click

from tidepool.drivers.interface import Frozen, Launch
from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.snapshot.proof import VirtualFilesInMemory
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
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
STAT = """python3 -c 'import os; all(os.stat("{}") for _ in range(600_000))'"""
PROGRAMS = {
    "Python that computes": "python3 -c 'sum(n * n % 7 for n in range(12_000_000))'",
    "Python that calls stat": STAT.format("in_c"),
    "Python that calls stat on a new file": ": >new; " + STAT.format("new") + "; rm new",
    "find over 10,000 files": "find " + "tree " * 40 + "-size +1",
    "a pipeline that forks": "for n in $(seq 300); do echo $n | sed s/1/2/ | sort | wc -c; done",
    "brief programs, one at a time": "for n in $(seq 600); do sort /dev/null; done",
    "brief Pythons": "for n in $(seq 60); do python3 -c pass; done",
    "a compiler": "for n in $(seq 20); do echo 'int main() {}' | gcc -xc - -o /dev/null; done",
    "a Go program": "./in_go",
    "C with a 10 kHz timer": "./in_c",
}
TIMED = """set -e; until [ -e gate ]; do sleep 0.01; done
began=$(date +%s%N); {{ {}; }} >/dev/null; echo $(($(date +%s%N) - began))"""


def build(work: Path, needs_go: bool) -> None:
    for number in range(10_000):
        (file := work / f"tree/{number % 100}/{number}").parent.mkdir(parents=True, exist_ok=True)
        file.touch()
    if needs_go:
        (work / "in_go.go").write_text(IN_GO)
        subprocess.run(["go", "build", "in_go.go"], cwd=work, check=True)
    subprocess.run(["gcc", "-O2", "-x", "c", "-", "-o", work / "in_c"], input=IN_C.encode(), check=True)


async def inside(launch: Launch, is_restored: bool) -> float:
    """The job waits at a gate, so that the time holds no start, save or restore."""
    launch.stdout.unlink(missing_ok=True)
    sandbox = await SnapshotRuntime().start(launch)
    try:
        if is_restored:
            sandbox.set_due(True)
            await sandbox.next_event()
            frozen = await sandbox.freeze()
            assert isinstance(frozen, Frozen)
            virtual_files = VirtualFilesInMemory(frozen.virtual_files)
            await sandbox.kill()
            sandbox = await SnapshotRuntime().start(replace(launch, virtual_files=virtual_files))
        (gate := launch.directory / "work/gate").touch()
        sandbox.set_due(False)
        if (outcome := await sandbox.next_event()) != Outcome(Cause.EXITED, 0):
            raise click.ClickException(f"{outcome}: {launch.stderr.read_text()}")
        gate.unlink()
    finally:
        await sandbox.kill()
    return int(launch.stdout.read_text()) / 1e9


def outside(launch: Launch) -> float:
    """It has the same variables, so that Go uses as many threads."""
    work = launch.directory / "work"
    (work / "gate").touch()
    environment = bubblewrap.environment(launch) | {"PWD": str(work)}
    nanoseconds = int(subprocess.check_output(launch.spec.command, cwd=work, env=environment))
    (work / "gate").unlink()
    return nanoseconds / 1e9


async def compare(pairs: int, gives_way: bool = True, only: tuple[str, ...] = ("",)) -> None:
    with tempfile.TemporaryDirectory() as folder:
        state, scratch, stdout, stderr = (Path(folder, name) for name in ("state", "scratch", "out", "err"))
        (state / "work").mkdir(parents=True)
        programs = {name: script for name, script in PROGRAMS.items() if any(word in name for word in only)}
        build(state / "work", needs_go="./in_go" in programs.values())
        for name, script in programs.items():
            spec = JobSpec(("sh", "-c", TIMED.format(script)), cores=CORES, checkpoint="snapshot")
            launch = Launch(
                JobId("1"), 0, 1, 0, spec, spec.needs, state, scratch, stdout, stderr, gives_way=gives_way
            )
            times = [
                (outside(launch), await inside(launch, False), await inside(launch, True))
                for _ in range(pairs)
            ]
            print(f"{name}: {statistics.median(each[0] for each in times):.3f} s outside")
            for at, when in enumerate(("before", "after"), 1):
                low, middle, high = statistics.quantiles(each[at] / each[0] - 1 for each in times)
                print(f"  {when} a restore: {middle:+.1%} (quartiles {low:+.1%} to {high:+.1%})", flush=True)


@click.command(help=__doc__)
@click.option("--pairs", type=click.IntRange(2), default=PAIRS, show_default=True)
@click.option("--same-priority", is_flag=True, help="For a busy machine, where a job would give way.")
@click.option("--only", multiple=True, default=[""], help="The programs with this word in their names.")
def main(pairs: int, same_priority: bool, only: tuple[str, ...]) -> None:
    asyncio.run(compare(pairs, not same_priority, only))


if __name__ == "__main__":
    main()
