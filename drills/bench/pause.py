"""Measures what a checkpoint costs a real sandboxed job, by the job's own clock, and the work around it.

    taskset -c 0-3 python -m drills.bench.pause [--mib 3072] [--changed 40 300 2000] [--files 50000]

The agent's own code runs the job and saves it, with this program in place of the controller. The styles are:
  steady     changes a long-lived mapping, and keeps at it until the safe point
  burst      the same, but makes all of its changes just before the safe point
  rewritten  writes a new file just before the safe point, and closes it
  unasked    is as burst, but offers a safe point that is not due
The last checkpoint is restored and compared with the job's file. It needs disk for three times the state.
"""

import argparse
import asyncio
import filecmp
import re
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar, cast

from drills.bench.datapath import JOB, MIB, push
from tidepool.checkpoint.store import CopyStore
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.host.core import effects, events
from tidepool.host.inputs.cache import Inputs
from tidepool.host.instance.worker import Worker
from tidepool.host.instance.workplace import Services, Workplace
from tidepool.host.lending import footprint
from tidepool.host.mishaps import Mishaps
from tidepool.host.store_adapter import StoreAdapter
from tidepool.model.host_messages import Prepare
from tidepool.model.job import Checkpoint, JobRecord, JobState, Output
from tidepool.model.spec import JobSpec

STYLES = ("steady", "burst", "rewritten", "unasked")
TICKET = "bench"
STEP_SECONDS = 600
Event = TypeVar("Event")


class Bench:
    def __init__(self, top: Path, spec: JobSpec, tasks: asyncio.TaskGroup, memory: int) -> None:
        self.seconds: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        self.store = CopyStore(top / "runner", 2**50)
        self.saved: Checkpoint | None = None
        self._holder = CopyStore(top / "holder", 2**50)
        self._heard: dict[type, asyncio.Queue[Any]] = defaultdict(asyncio.Queue)
        self._row = ""
        adapter = StoreAdapter(self.store, tasks.create_task, self._hear, lambda job: True, Mishaps())
        adapter.memory.divide(memory)
        http = vault = cast(Any, None)  # the job has no inputs and prints nothing
        inputs = Inputs(top / "inputs", http, vault, tasks.create_task)
        services = Services(
            top,
            ProcessRuntime(),
            adapter,
            inputs,
            vault,
            tasks.create_task,
            self._hear,
            print,
            adapter.mishaps,
        )
        order = Prepare(JOB, JobRecord(JOB, "bench", 1, JobState.QUEUED, spec.needs), spec)
        self.worker = Worker(Workplace(services, TICKET, order))

    async def start(self) -> None:
        self.worker.do(effects.MakeCandidate(JOB, TICKET, self.worker.place.order))
        await self._next(events.Prepared)
        self.worker.do(effects.Start(JOB, TICKET, 1))
        await self._next(events.SafePoint)

    async def save(self, row: str, asked: bool) -> None:
        """Begins at the safe point that opens a round of the job, and ends at the one that closes it."""
        self._row, base = row, self.saved
        self.worker.do(effects.Continue(JOB, TICKET))
        if asked:
            with self.timing("Notice"):
                await self._ask()
        await self._next(events.SafePoint)
        with self.timing("Sealed"):
            self.worker.do(effects.Capture(JOB, TICKET, 1, base.number + 1 if base else 1, base, Output(), 0))
            self.saved = saved = (await self._next(events.Captured)).proposal.checkpoint
        await self._next(events.SafePoint)
        pauses = (self.worker.place.folder / "scratch/tmp/pauses").read_text().split()
        self.seconds[row]["Pause"].append(float(pauses[-1]))
        with self.timing("Push"):
            await push(self.store, self._holder, saved)
        await asyncio.to_thread(self.store.drop, JOB, saved)
        if base:
            await asyncio.to_thread(self._holder.drop, JOB, base)
        latest = (f"{step} {laps[-1] * 1000:.0f}" for step, laps in sorted(self.seconds[row].items()))
        print(row, *latest, file=sys.stderr, flush=True)

    async def _ask(self) -> None:
        self.worker.do(effects.SetDue(JOB, TICKET))
        due = self.worker.place.folder / "scratch/control/due"
        while not due.is_symlink() and self._heard[events.SafePoint].empty():
            await asyncio.sleep(0.002)

    async def go_on(self) -> None:
        self.worker.do(effects.Continue(JOB, TICKET))
        await self._next(events.SafePoint)

    def check(self, scratch: Path) -> None:
        assert self.saved is not None
        self._row = "the last"
        with self.timing("Verify"):
            good = self._holder.verify(JOB, self.saved)
        with self.timing("Restore"):
            self._holder.materialise(JOB, self.saved, scratch)
        live = self.worker.place.directory
        names = [path.relative_to(live) for path in live.rglob("*") if path.is_file()]
        if not (good and all(filecmp.cmp(scratch / name, live / name, False) for name in names)):
            raise SystemExit("The last checkpoint is not the job's state.")

    @contextmanager
    def timing(self, step: str) -> Iterator[None]:
        began = time.perf_counter()
        yield
        self.seconds[self._row][step].append(time.perf_counter() - began)

    def _hear(self, event: events.Event) -> None:
        if isinstance(event, events.Stopped | events.CaptureFailed):
            raise RuntimeError(event)
        self._heard[type(event)].put_nowait(event)

    async def _next(self, kind: type[Event]) -> Event:
        event: Event = await asyncio.wait_for(self._heard[kind].get(), STEP_SECONDS)
        return event


async def _watch_loop(lags: list[float]) -> None:
    """How late a heartbeat would have been."""
    while True:
        began = time.perf_counter()
        await asyncio.sleep(0.05)
        lags.append(time.perf_counter() - began - 0.05)


async def measure(top: Path, mib: int, files: int, rounds: list[str], memory: int) -> None:
    source = Path(__file__).with_name("pause_job.py").read_text()
    command = ("python3", "-c", source, str(mib), str(files), *rounds)
    spec = JobSpec(command, checkpoint="files", disk=(3 * mib + files // 64 + 64) * MIB)
    lags: list[float] = []
    async with asyncio.TaskGroup() as tasks:
        bench = Bench(top, spec, tasks, memory)
        watching = tasks.create_task(_watch_loop(lags))
        try:
            await bench.start()
            for plan in rounds:
                await bench.go_on()
                await bench.save(plan if bench.saved else "the first", asked="unasked" not in plan)
            await asyncio.to_thread(bench.check, top / "restored")
        finally:
            watching.cancel()
            bench.worker.do(effects.Remove(JOB, TICKET))
    for row, steps in bench.seconds.items():
        print(f"{row:15}", *(f"{step} {_milliseconds(laps)};" for step, laps in sorted(steps.items())))
    peak_kib = int(re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[0])
    print(
        f"In ms. The event loop was at most {max(lags) * 1000:.0f} late. Peak memory: {peak_kib >> 10} MiB."
    )


def _milliseconds(laps: list[float]) -> str:
    spread = f" ({min(laps) * 1000:.0f}-{max(laps) * 1000:.0f})" if len(laps) > 1 else ""
    return f"{statistics.median(laps) * 1000:.0f}{spread}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--mib", type=int, default=3072, help="the size of the state")
    parser.add_argument("--changed", type=int, nargs="+", default=[40, 300, 2000], help="in MiB")
    parser.add_argument("--styles", nargs="+", choices=STYLES, default=STYLES[:3])
    parser.add_argument("--first", choices=STYLES, default="steady", help="the style of the first save")
    parser.add_argument("--files", type=int, default=0, help="small files beside the state")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--memory", type=int, default=8192, help="MiB that the host has to spare")
    parser.add_argument("--scratch", help="a directory on the disk to be measured")
    options = parser.parse_args()
    if options.repeats < 1 or not all(0 < mib <= options.mib for mib in options.changed):
        parser.error("--repeats must be at least 1, and --changed from 1 to --mib")
    footprint.use_one_heap()  # as the agent does
    rounds = [f"{style}:{mib}" for mib in options.changed for style in options.styles] * options.repeats
    with tempfile.TemporaryDirectory(dir=options.scratch) as top:
        asyncio.run(
            measure(
                Path(top), options.mib, options.files, [f"{options.first}:1", *rounds], options.memory * MIB
            )
        )


if __name__ == "__main__":
    main()
