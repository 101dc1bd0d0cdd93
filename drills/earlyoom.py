"""Sets the real earlyoom on jobs that would pass its kill off as their own end. As root.

python -m drills.earlyoom [PATH_OF_EARLYOOM]

It runs in a pid namespace of its own, where earlyoom can see nothing else. No memory is used up: earlyoom and
the agent read a copy of /proc/meminfo, in which the free memory falls.
"""

import asyncio
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox.guards import host_memory
from tidepool.model.ids import JobId
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import JobSpec

TOTAL_KILOBYTES = 16 << 20
FALL_KILOBYTES_A_SECOND = 2 << 20
WORKER = """import signal, sys, time
open("/proc/self/comm", "w").write("worker")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
data = b"x" * (200 << 20); open("up", "w"); time.sleep(600)"""
JOBS = {"exits 0 on SIGTERM": 'exec python3 -c "$0"', "is a pipeline": 'python3 -c "$0" | cat'}
# The flags, and whether the agent knew of earlyoom when the job started.
KILLERS = {
    "started later": ((), False),
    "started later, with SIGKILL at once": (("-m", "10,10", "-s", "100,100"), False),
    "told to prefer the worker": (("--prefer", "worker"), True),
    "told to prefer the worker, at 30%": (("-m", "30", "--prefer", "worker"), True),
}
WITH_MEMINFO = ("unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"')


def show_free(meminfo: Path, kilobytes: int) -> None:
    """In place and at one length, since earlyoom keeps the file open."""
    sizes = {"MemTotal": TOTAL_KILOBYTES, "MemAvailable": kilobytes, "SwapTotal": 0, "SwapFree": 0}
    text = re.sub(
        rf"(?m)^({'|'.join(sizes)}):.*",
        lambda line: f"{line[1]}: {sizes[line[1]]:12} kB",
        Path("/proc/meminfo").read_text(),
    )
    with open(os.open(meminfo, os.O_WRONLY | os.O_CREAT), "w") as file:
        file.write(text)


async def trial(earlyoom: str, script: str, flags: tuple[str, ...], is_known: bool, folder: Path) -> Outcome:
    meminfo, work, *others = (folder / name for name in ("meminfo", "work", "scratch", "out", "err"))
    host_memory.MEMINFO = str(meminfo)
    show_free(meminfo, free := TOTAL_KILOBYTES // 2)
    work.mkdir()
    command = [*WITH_MEMINFO, str(meminfo), earlyoom, "-r", "0", *flags]
    killer = subprocess.Popen(command, stderr=subprocess.DEVNULL) if is_known else None
    await asyncio.sleep(0.5)
    spec = JobSpec(("sh", "-c", script, WORKER), memory=256 << 20)
    launch = Launch(JobId("1"), 0, 1, 0, spec, spec.needs, work, others[0], others[1], others[2])
    sandbox = await ProcessRuntime().start(launch)
    ending = asyncio.create_task(sandbox.next_event())
    while not (work / "up").exists() and not ending.done():
        await asyncio.sleep(0.05)
    await asyncio.sleep(1)  # until the agent has looked for it
    killer = killer or subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        while not (await asyncio.wait([ending], timeout=0.01))[0]:
            show_free(meminfo, free := max(free - FALL_KILOBYTES_A_SECOND // 100, TOTAL_KILOBYTES * 8 // 100))
    finally:
        killer.kill()
        killer.wait()
        await sandbox.kill()
    outcome = ending.result()
    assert isinstance(outcome, Outcome)
    return outcome


async def drill(earlyoom: str) -> bool:
    causes = set()
    for killer, (flags, is_known) in KILLERS.items():
        for job, script in JOBS.items():
            with tempfile.TemporaryDirectory() as folder:
                outcome = await trial(earlyoom, script, flags, is_known, Path(folder))
            print(f"earlyoom {killer}; a job that {job}: {outcome.cause.value} ({outcome.detail})")
            causes.add(outcome.cause)
    return causes <= {Cause.LOST, Cause.KILLED}


if __name__ == "__main__":
    if os.getpid() != 1:
        confined = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*confined, sys.executable, "-m", "drills.earlyoom", *sys.argv[1:]])
    sys.exit(
        0 if asyncio.run(drill(sys.argv[1] if sys.argv[1:] else "earlyoom")) else "A kill went unnoticed."
    )
