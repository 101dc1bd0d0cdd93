"""Can a snapshot keep off the disk, by being sent from the frozen job? See journal/bugs/2570.

unshare --net python experiments/sending_in_the_pause.py

The link is idle, as if it had been booked beforehand.
"""

import asyncio
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from tidepool.drivers.interface import Frozen, Launch, Sandbox
from tidepool.drivers.snapshot.memory.index import spans_of
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.model.ids import JobId
from tidepool.model.spec import JobSpec

JOB = "import os, time; x = os.urandom(500 << 20); print(flush=True); time.sleep(999)"
PAGE, PIECE = 4096, 1 << 20


def copy(frozen: Frozen, write: Callable[[bytes], object]) -> None:
    for each in frozen.virtual_files.values():
        for start, stop in [(0, each.size)] if each.pages is None else (spans_of(each.pages) * PAGE).tolist():
            for at in range(start, stop, PIECE):
                write(os.pread(each.descriptor, min(PIECE, stop - at), each.start + at))


async def pause(sandbox: Sandbox, write: Callable[[bytes], object]) -> float:
    sandbox.set_due(True)
    await sandbox.next_event()
    began, frozen = time.monotonic(), await sandbox.freeze()
    assert isinstance(frozen, Frozen)
    await asyncio.to_thread(copy, frozen, write)
    sandbox.set_due(False)
    await sandbox.resume()
    return time.monotonic() - began


def drain(server: socket.socket) -> None:
    with server.accept()[0] as line:
        while line.recv(PIECE):
            pass


async def main(folder: Path) -> None:
    spec = JobSpec(("python3", "-c", JOB), checkpoint="snapshot")
    state, scratch, stdout, stderr = (folder / name for name in ("state", "scratch", "stdout", "stderr"))
    (state / "work").mkdir(parents=True)
    launch = Launch(JobId("1"), 0, 1, 0, spec, spec.needs, state, scratch, stdout, stderr, gives_way=False)
    sandbox = await SnapshotRuntime().start(launch)
    while not stdout.stat().st_size:
        await asyncio.sleep(0.1)
    with tempfile.TemporaryFile(dir=folder) as file:
        print(f"To a file: {await pause(sandbox, file.write):.1f} s")
    for rate in "1gbit", "100mbit":
        shaping = f"tc qdisc replace dev lo root tbf rate {rate} burst 1mb latency 50ms"
        await asyncio.to_thread(subprocess.check_call, shaping.split())
        with socket.create_server(("127.0.0.1", 0)) as server:
            draining = asyncio.create_task(asyncio.to_thread(drain, server))
            with socket.create_connection(server.getsockname()) as line:
                print(f"To a peer at {rate}: {await pause(sandbox, line.sendall):.1f} s")
            await draining
    await sandbox.kill()


if __name__ == "__main__":
    assert len(socket.if_nameindex()) == 1, "Run it in a network namespace of its own."
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(main(Path(name)))
