"""Does restoring a job in place after each snapshot hide the pause from its clocks? See journal/bugs/2931.

python experiments/restore_in_place.py [PROCESSES]

A time namespace is fixed before its first process, so the restore's own time counts too. With a lead, the
clocks begin that much earlier, and the job is held until they have come back to the moment of its freeze.
"""

import asyncio
import json
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from unittest import mock

from tidepool.drivers.interface import Frozen, Launch
from tidepool.drivers.snapshot import layout
from tidepool.drivers.snapshot.calls import Calls
from tidepool.drivers.snapshot.proof import VirtualFilesInMemory
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.model.ids import JobId
from tidepool.model.spec import JobSpec

JOB = """
import mmap, os, signal, subprocess, sys, time
others = [subprocess.Popen(["sleep", "1000"]) for _ in range(int(sys.argv[1]))]
memory, steps, rang = b"x" * (100 << 20), [0, 0], []
open("clock", "wb").write(bytes(8))
clock = mmap.mmap(os.open("clock", os.O_RDWR), 8)
signal.signal(signal.SIGALRM, lambda *_: rang.append(time.monotonic() - began))
signal.alarm(8)
began, _ = before = time.monotonic(), time.time()
print(flush=True)
while not rang or before[0] < began + rang[0]:
    time.sleep(0.01)  # only a thread in a call can be held
    now = time.monotonic(), time.time()
    clock[:] = time.monotonic_ns().to_bytes(8, "little")
    steps, before = [max(most, new - old) for most, new, old in zip(steps, now, before)], now
print("steps of %.2f s (monotonic) and %.2f s (wall); an alarm of 8 s rang after %.1f s" % (*steps, *rang))
for each in others: each.kill()
"""


async def run(folder: Path, lead: float | None) -> str:
    spec = JobSpec(("python3", "-c", JOB, *(sys.argv[1:] or ["400"])), checkpoint="snapshot")
    state, scratch, stdout, stderr = (folder / name for name in ("state", "scratch", "stdout", "stderr"))
    (state / "work").mkdir(parents=True)
    launch = Launch(JobId("1"), 0, 1, 0, spec, spec.needs, state, scratch, stdout, stderr, gives_way=False)
    sandbox = await SnapshotRuntime().start(launch)
    while not stdout.stat().st_size:
        await asyncio.sleep(0.1)
    sandbox.set_due(True)
    await sandbox.next_event()
    frozen = await sandbox.freeze()
    assert isinstance(frozen, Frozen)
    virtual_files = VirtualFilesInMemory(frozen.virtual_files)
    sandbox.set_due(False)
    if lead is None:
        await sandbox.resume()
    else:
        await sandbox.kill()
        records = json.loads((path := state / layout.IMAGE / layout.RECORDS).read_text())
        frozen_at = int.from_bytes((state / "work/clock").read_bytes(), "little")
        back = records["clocks"][0] - frozen_at + int(lead * 1e9)
        path.write_text(json.dumps(records | {"clocks": [each - back for each in records["clocks"]]}))

        def unpark(calls: Calls) -> None:
            _, whole, nano = Path(f"/proc/{calls._init}/timens_offsets").read_text().split()[:3]
            time.sleep(max((frozen_at - int(nano)) / 1e9 - int(whole) - time.monotonic(), 0))
            real(calls)

        real = Calls.unpark
        with mock.patch.object(Calls, "unpark", unpark):
            sandbox = await SnapshotRuntime().start(replace(launch, virtual_files=virtual_files))
    outcome = await sandbox.next_event()
    await sandbox.kill()
    return stdout.read_text().strip() or str(outcome)


if __name__ == "__main__":
    for name, lead in {"Resumed": None, "Restored": 0.0, "Restored with a lead of 6 s": 6.0}.items():
        with tempfile.TemporaryDirectory() as folder:
            print(f"{name}: {asyncio.run(run(Path(folder), lead))}", flush=True)
