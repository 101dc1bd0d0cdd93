"""What if a job under snapshots could set any attribute, or use io_uring? See journal/bugs/4701.

python experiments/refused_calls.py FIRST_HOSTS_FOLDER NEXT_HOSTS_FOLDER...

In snapshot/init/, first take `io_uring_setup` out of refusals.py, and `ExtendedAttributes` out of parts.py.
"""

import asyncio
import os
import subprocess
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

from tidepool.drivers.interface import Declined, Frozen, Launch
from tidepool.drivers.snapshot.proof import VirtualFilesInMemory
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.model.ids import JobId
from tidepool.model.spec import JobSpec

WAIT = "print(flush=True); time.sleep(2)\n"
ATTRIBUTE = f"""open("f", "w").close(); os.setxattr("f", "user.a", bytes(%d))
{WAIT}print("kept", len(os.getxattr("f", "user.a")), "bytes")"""
# A read of an empty pipe is submitted, and its entry is used again, as a program may.
RING = f"""call, details = ctypes.CDLL(None).syscall, (ctypes.c_uint32 * 30)()
ring, buffer = call(425, 1, details), ctypes.create_string_buffer(77)
queues, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=0x10000000)
struct.pack_into("B3xiqQI", entries, 0, 22, os.pipe()[0], -1, ctypes.addressof(buffer), 77)
struct.pack_into("I", queues, details[11], 1); call(426, ring, 1, 0, 0, None, 0); entries[:] = bytes(64)
print("Linux shows of the read:", open(f"/proc/self/fdinfo/{{ring}}").read().split("PollList:")[1].split())
{WAIT}"""
JOBS = {"A small attribute": ATTRIBUTE % 9, "A large one": ATTRIBUTE % 9000, "A ring": RING}


async def move(program: str, first: Path, second: Path) -> str:
    spec = JobSpec(
        ("python3", "-c", f"import ctypes, mmap, os, struct, time\n{program}"), checkpoint="snapshot"
    )
    state, scratch, stdout, stderr = (first / name for name in ("state", "scratch", "stdout", "stderr"))
    (state / "work").mkdir(parents=True)
    launch = Launch(JobId("1"), 0, 1, 0, spec, spec.needs, state, scratch, stdout, stderr, gives_way=False)
    sandbox = await SnapshotRuntime().start(launch)
    try:
        while not (stdout.stat().st_size or stderr.stat().st_size):
            await asyncio.sleep(0.1)
        sandbox.set_due(True)
        await sandbox.next_event()
        if not isinstance(frozen := await sandbox.freeze(), Frozen):
            return stderr.read_text()
        launch = replace(
            launch, directory=second / "state", virtual_files=VirtualFilesInMemory(frozen.virtual_files)
        )
        await asyncio.to_thread(subprocess.check_call, ["cp", "-a", "--no-preserve=xattr", state, second])
        for path in state.rglob("*"):
            for name in os.listxattr(path, follow_symlinks=False):
                os.setxattr(second / path.relative_to(first), name, os.getxattr(path, name))
        await sandbox.kill()
        sandbox = await SnapshotRuntime().start(launch)
        await sandbox.next_event()
        return stdout.read_text().strip() + stderr.read_text()
    except Declined as reason:
        return f"declined: {reason} {stdout.read_text().strip()}"
    except OSError as error:
        return f"saved, but not restored: {error.strerror}"
    finally:
        await sandbox.kill()


if __name__ == "__main__":
    for host in sys.argv[2:]:
        for title, program in JOBS.items():
            with (
                tempfile.TemporaryDirectory(dir=sys.argv[1]) as a,
                tempfile.TemporaryDirectory(dir=host) as b,
            ):
                print(f"{title}, to {host}: {asyncio.run(move(program, Path(a), Path(b)))}", flush=True)
