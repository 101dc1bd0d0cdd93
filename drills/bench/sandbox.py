"""What the sandbox costs a job: its start, its process 1, a freeze, and then whole programs against outside.

python -m drills.bench.sandbox
"""

import asyncio
import os
import statistics
import tempfile
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from drills.bench import slowdown
from tidepool import process_tree
from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.interface import Launch, Sandbox
from tidepool.model.ids import JobId
from tidepool.model.spec import JobSpec

STARTS, FREEZES, IDLE_SECONDS = 30, 30, 10
OPENING = "import os, threading, time\n"
OFFERING = """for _ in range({threads} - 1): threading.Thread(target=threading.Event().wait).start()
while True: os.write(7, b'x'); os.read(7, 1); time.sleep(0.01)"""


@asynccontextmanager
async def running(*command: str) -> AsyncIterator[tuple[Sandbox, Path]]:
    with tempfile.TemporaryDirectory() as folder:
        work, scratch, stdout, stderr = (Path(folder, name) for name in ("work", "scratch", "out", "err"))
        work.mkdir()
        spec = JobSpec(command, checkpoint="exit")
        launch = Launch(
            JobId("1"), 0, 1, 0, spec, spec.needs, work, scratch, stdout, stderr, makes_offers=True
        )
        sandbox = await ProcessRuntime().start(launch)
        try:
            yield sandbox, stdout
        finally:
            await sandbox.kill()


def cpu_seconds(pid: int) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


async def time_starts() -> None:
    walls, before = [], os.times()
    for _ in range(STARTS):
        began = time.perf_counter()
        async with running("true") as (sandbox, _):
            await sandbox.next_event()
            walls.append(time.perf_counter() - began)
    spent = [1e3 * (now - then) / STARTS for now, then in zip(os.times(), before, strict=True)]
    cpu = f"{sum(spent[:2]):.1f} ms of the agent's CPU and {sum(spent[2:4]):.1f} of the sandbox's"
    print(f"start to exit: {statistics.median(walls) * 1e3:.0f} ms, with {cpu}")


async def weigh_init() -> None:
    async with running("sh", "-c", "printf x >&$TIDEPOOL_FD; exec sleep 99") as (sandbox, _):
        await sandbox.next_event()
        init = process_tree.tree(os.getpid())[2]
        before = cpu_seconds(init)
        await asyncio.sleep(IDLE_SECONDS)
        share = (cpu_seconds(init) - before) / IDLE_SECONDS
        memory = process_tree.read_fields(f"/proc/{init}/status")["RssAnon"]
        print(f"process 1: {before * 1e3:.0f} ms of CPU, then {share:.3%} of a core; {memory} of its own")


async def time_freezes(threads: int) -> None:
    walls = []
    async with running("python3", "-c", OPENING + OFFERING.format(threads=threads)) as (sandbox, _):
        for _ in range(FREEZES):
            await sandbox.next_event()
            began = time.perf_counter()
            assert await sandbox.freeze() and await sandbox.stayed_frozen()
            await sandbox.resume()
            walls.append(time.perf_counter() - began)
    print(f"freeze, check and thaw of {threads} threads: {statistics.median(walls) * 1e3:.1f} ms")


async def main() -> None:
    await time_starts()
    await weigh_init()
    for threads in (1, 64):
        await time_freezes(threads)
    await slowdown.compare(slowdown.PAIRS)


if __name__ == "__main__":
    asyncio.run(main())
