"""Where the scheduler puts a restored pipeline's programs. See journal/full-speed.md. Needs root and perf.

python -m experiments.placing_programs times VARIANT...
python -m experiments.placing_programs trace VARIANT

A variant is words joined by +: those of EDITS, `joining`, `fresh` (not restored), `nice0`, or `same`.
ONLY in the environment names another program of drills.bench.slowdown, and TURNS how often it is timed.
"""

import asyncio
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import AsyncExitStack
from dataclasses import replace
from pathlib import Path

from drills.bench import slowdown
from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.snapshot.proof import VirtualFilesInMemory
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.engine import building
from tidepool.model.ids import JobId
from tidepool.model.spec import JobSpec

EDITS = {
    "apart": ("diverter.c", "WAKE_ON_ONE_CPU, 1)", "WAKE_ON_ONE_CPU, 0)"),
    "together": ("diverter.c", "WAKE_ON_ONE_CPU, 0)", "WAKE_ON_ONE_CPU, 1)"),
    "noyield": ("shim/entry.c", "SYS(sched_yield, 0);", ""),
}
JOINING = Path(__file__).with_name("joining_callers.patch")
SCRIPT = next(text for name, text in slowdown.PROGRAMS.items() if os.environ.get("ONLY", "pipeline") in name)
BUILT = building.build()
_EVENT = re.compile(r"\[(\d+)\] +([\d.]+): +sched:(\w+): (.*)")


def use(variant: str) -> None:
    """Builds it beside the engine, and has the next sandboxes use it."""
    folder = BUILT.with_name(variant)
    if not folder.exists():
        shutil.copytree(BUILT, folder)
        with tempfile.TemporaryDirectory() as sources:
            shutil.copytree(building.HERE, sources, dirs_exist_ok=True, ignore=lambda *_: ["built"])
            if "joining" in variant:
                subprocess.run(["patch", "-sp0", "-i", JOINING], cwd=sources, check=True)
            for file, old, new in (EDITS[name] for name in variant.split("+") if name in EDITS):
                (path := Path(sources, file)).write_text(path.read_text().replace(old, new))
            for name in ("diverter", "shim"):
                flags = Path(sources, f"{name}.c").read_text().partition("// cc:")[2].partition("\n")[0]
                command = ["gcc", "-O2", "-s", "-o", str(folder / name), f"{name}.c", *flags.split()]
                subprocess.run(command, cwd=sources, check=True)
    building._fingerprint = lambda: variant
    building.program.cache_clear()


async def run(launch: Launch, variant: str) -> float:
    launch = replace(launch, gives_way="nice0" not in variant)
    if variant == "outside":
        return slowdown.outside(launch)
    use(variant)
    return await slowdown.inside(launch, "fresh" not in variant)


async def serve(launch: Launch, variant: str, stack: AsyncExitStack) -> Callable[[], int]:
    """Starts a job that stays. The result has it run its script once, and gives the nanoseconds."""
    folder = launch.stdout.with_name(variant)
    (work := folder / "state/work").mkdir(parents=True)
    (work / "in_c").touch()
    paths = {
        "directory": folder / "state",
        "scratch": folder / "tmp",
        "stdout": folder / "1",
        "stderr": folder / "2",
    }
    launch = replace(launch, gives_way="nice0" not in variant, **paths)
    if variant == "outside":
        environment = bubblewrap.environment(launch)
        stack.callback(subprocess.Popen(launch.spec.command, cwd=work, env=environment).kill)
    else:
        use(variant)
        sandbox = await SnapshotRuntime().start(launch)
        if "fresh" not in variant:
            sandbox.set_due(True)
            await sandbox.next_event()
            files = VirtualFilesInMemory((await sandbox.freeze()).virtual_files)
            await sandbox.kill()
            sandbox = await SnapshotRuntime().start(replace(launch, virtual_files=files))
        sandbox.set_due(False)
        stack.push_async_callback(sandbox.kill)
    for name in ("ask", "answer"):
        os.mkfifo(work / name)
        (work / name).chmod(0o666)
    ask, answer = (os.open(work / name, os.O_RDWR) for name in ("ask", "answer"))
    (work / "gate").touch()
    await asyncio.sleep(0.5)

    def once() -> int:
        began = time.monotonic_ns()
        os.write(ask, b"\n")
        os.read(answer, 1)
        return time.monotonic_ns() - began

    return once


async def times(launch: Launch, variants: list[str]) -> None:
    """Turns are brief and shuffled, as a VM's speed changes from second to second."""
    script = re.sub(r"\d00(?=\))|600_000", lambda size: str(int(size[0]) // 20), SCRIPT)
    loop = f"exec 3<ask 4>answer; while read go <&3; do {{ {script}; }} >/dev/null; echo >&4; done"
    command = "sh", "-c", f"until [ -e gate ]; do sleep 0.01; done; {loop}"
    launch = replace(launch, spec=JobSpec(command, cores=2, checkpoint="snapshot"))
    async with AsyncExitStack() as stack:
        jobs = {each: await serve(launch, each, stack) for each in ("outside", *variants)}
        turns = int(os.environ.get("TURNS", 100))
        rows = [{each: jobs[each]() for each in random.sample(list(jobs), len(jobs))} for _ in range(turns)]
    cores, outside = len(os.sched_getaffinity(0)), statistics.median(row["outside"] for row in rows)
    print(f"{cores} cores, outside {outside / 1e6:.1f} ms")
    for each in variants:
        low, middle, high = statistics.quantiles(100 * (row[each] / row["outside"] - 1) for row in rows)
        print(f"{each} {middle:+.1f}% ({low:+.0f} to {high:+.0f})")


async def trace(launch: Launch, variants: list[str]) -> None:
    """Each program's time on a core and waiting for one, and then one turn of the loop, core by core."""
    data = launch.stdout.with_name("perf.data")
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    events = "sched:sched_switch,sched:sched_waking,sched:sched_wakeup_new,sched:sched_process_exec"
    await run(launch, variants[0])
    perf = subprocess.Popen(["perf", "record", "-q", "-m", "8M", "-C", cores, "-e", events, "-o", data])
    await asyncio.sleep(1)
    took = await run(launch, variants[0])
    perf.send_signal(signal.SIGINT)
    perf.wait()
    text = subprocess.check_output(["perf", "script", "-i", data, "-F", "cpu,time,event,trace"], text=True)
    names, ready, on, spans, starts = {}, {}, {}, [], []
    for core, at, kind, rest in _EVENT.findall(text):
        now, fields = float(at) * 1e6, dict(re.findall(r"(\w+)=(\S+)", rest))
        if kind == "sched_process_exec":
            names[fields["pid"]] = Path(fields["filename"]).name
            starts += [now] * (names[fields["pid"]] == "sed")
        elif kind != "sched_switch":
            ready[fields["pid"]] = now
        else:
            old, new = fields["prev_pid"], fields["next_pid"]
            if old != "0" and core in on:
                names.setdefault(old, fields["prev_comm"][:3])
                spans.append((*on[core], now, int(core), old, fields["prev_state"][0]))
            if fields["prev_state"][0] == "R":
                ready[old] = now
            on[core] = now, now - ready.pop(new, now)
    ran, waited, used = defaultdict(float), defaultdict(float), defaultdict(float)
    for began, wait, ended, core, task, _ in spans:
        if starts[0] < began < starts[-1]:
            ran[names[task]] += (ended - began) / len(starts)
            waited[names[task]] += wait / len(starts)
            used[core] += (ended - began) / len(starts)
    print(f"{variants[0]} {took:.3f} s; µs a turn, ran/waited:", end=" ")
    print(*(f"{name} {ran[name]:.0f}/{waited[name]:.0f}" for name in ran if ran[name] > 20))
    print("cores:", *(f"{core}:{spent:.0f}" for core, spent in sorted(used.items()) if spent > 20))
    first = len(starts) // 2
    since, until = starts[first] - 700, starts[first + 1] - 300
    for core in sorted(used):
        line = [
            f"{names[task]}{began - since:.0f}+{ended - began:.0f}{state}"
            for began, _, ended, there, task, state in spans
            if there == core and since < ended and began < until
        ]
        if line:
            print(f"{core}:", *line)


def main() -> None:
    spec = JobSpec(("sh", "-c", slowdown.TIMED.format(SCRIPT)), cores=2, checkpoint="snapshot")
    with tempfile.TemporaryDirectory() as folder:
        paths = [Path(folder, name) for name in ("state", "scratch", "out", "err")]
        (paths[0] / "work").mkdir(parents=True)
        (paths[0] / "work/in_c").touch()
        launch = Launch(JobId("1"), 0, 1, 0, spec, spec.needs, *paths)
        asyncio.run({"times": times, "trace": trace}[sys.argv[1]](launch, sys.argv[2:]))


if __name__ == "__main__":
    main()
