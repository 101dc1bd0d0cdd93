"""Measures the checkpoint data path on several patterns of change, or rsync and zstd on the same ones.

    python -m drills.bench.datapath [--mib 64] [--tools] [--scratch DIR] [PATTERN...]

A runner and a holder share one process and one disk, with a local socket between them. The restore is
checked against the working directory. It needs disk for six times the state, and rsync, zstd and tar.
"""

import argparse
import asyncio
import os
import re
import shutil
import socket
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from blake3 import blake3

from drills.bench.patterns import MIB, PATTERNS
from tidepool import process_tree
from tidepool.checkpoint import transfer
from tidepool.checkpoint.capture.held import Limits
from tidepool.checkpoint.capture.tracker import Capture, Tracker
from tidepool.checkpoint.store import CopyStore
from tidepool.host.lending import footprint
from tidepool.model.job import Checkpoint

__all__ = ["JOB", "MIB", "lend", "push"]

JOB = "1"
REPEATED_UP_TO_BYTES = 64 * MIB  # where a pause is the median of five; every other step runs once


@dataclass
class _End:
    inbox: asyncio.Queue[bytes]
    outbox: asyncio.Queue[bytes]
    frames: socket.socket
    bytes_sent: int = 0

    def write(self, head: bytes, content: memoryview) -> None:
        self.bytes_sent += len(head) + len(content)
        self.frames.sendall(head)
        self.frames.sendall(content)

    def read_into(self, buffer: memoryview) -> None:
        if buffer and self.frames.recv_into(buffer, flags=socket.MSG_WAITALL) < len(buffer):
            raise ConnectionResetError

    def abort(self) -> None:
        self.frames.shutdown(socket.SHUT_RDWR)

    async def send(self, message: bytes) -> None:
        self.bytes_sent += len(message)
        await self.outbox.put(message)

    async def receive(self) -> bytes:
        return await self.inbox.get()


def lend(runner: CopyStore, capture: Capture, number: int) -> Checkpoint:
    snapshot, sealed = capture.seal(1, number)
    runner.lend(JOB, snapshot)
    return sealed.checkpoint


async def push(source: CopyStore, target: CopyStore, checkpoint: Checkpoint) -> int:
    """Returns the bytes that went either way."""
    one, other = socket.socketpair()
    near = _End(asyncio.Queue(4), asyncio.Queue(4), one)
    far = _End(near.outbox, near.inbox, other)
    with one, other:
        await asyncio.gather(
            transfer.send(source, JOB, checkpoint, near), transfer.receive(target, JOB, checkpoint, far)
        )
    return near.bytes_sent + far.bytes_sent


@dataclass
class _Cost:
    seconds: float
    cpu_seconds: float
    written_bytes: int


class _Meter:
    def __init__(self) -> None:
        self._laps: defaultdict[str, list[_Cost]] = defaultdict(list)

    @contextmanager
    def __call__(self, step: str) -> Iterator[None]:
        before = self._now()
        yield
        after = self._now()
        self._laps[step].append(
            _Cost(
                after.seconds - before.seconds,
                after.cpu_seconds - before.cpu_seconds,
                after.written_bytes - before.written_bytes,
            )
        )

    def milliseconds(self, step: str) -> str:
        laps = self._laps[step]
        return f"{statistics.median(lap.seconds for lap in laps) * 1000:,.0f}" if laps else "-"

    def cpu_seconds(self, *steps: str) -> str:
        return f"{sum(self._laps[step][-1].cpu_seconds for step in steps):.2f}"

    def written(self, *steps: str) -> str:
        return _megabytes(sum(self._laps[step][-1].written_bytes for step in steps))

    def _now(self) -> _Cost:
        """Processes that have ended count too."""
        times = os.times()
        cpu = time.process_time() + times.children_user + times.children_system
        return _Cost(time.perf_counter(), cpu, int(process_tree.read_fields("/proc/self/io")["wchar"]))


def measure_store(steps: Iterator[None], top: Path, repeats: int, limits: Limits) -> dict[str, str]:
    meter, work = _Meter(), top / "work"
    runner, holder = CopyStore(top / "runner", 2**50), CopyStore(top / "holder", 2**50)
    tracker = Tracker(JOB, work, top)
    base = lend(runner, tracker.capture(None, limits), 1)
    asyncio.run(push(runner, holder, base))
    runner.drop(JOB, base)
    list(steps)
    os.sync()
    for _ in range(repeats):
        with meter("Cold pause"):
            capture = tracker.capture(base, limits)
        tracker.held.kept = 2**40  # as after a save of the same kind
        capture.close()
        with meter("Pause"):
            capture = tracker.capture(base, limits)
        capture.close()
    capture = tracker.capture(base, limits)
    with meter("Seal"):
        checkpoint = lend(runner, capture, 2)
    expected = _digest_and_remove(work)
    with meter("Push"):
        wire_bytes = asyncio.run(push(runner, holder, checkpoint))
    runner.drop_job(JOB)
    tracker.close()
    with meter("Drop"):
        holder.drop(JOB, base)
    with meter("Restore"):
        holder.materialise(JOB, checkpoint, top / "restored")
    if _digest_and_remove(top / "restored") != expected:
        raise SystemExit("A restore is not the working directory.")
    return {
        **{f"{step} ms": meter.milliseconds(step) for step in ("Pause", "Cold pause", "Seal", "Push")},
        "Save CPU s": meter.cpu_seconds("Pause", "Seal"),
        "Push CPU s": meter.cpu_seconds("Push", "Drop"),
        "Wire MB": _megabytes(wire_bytes),
        "Runner MB": meter.written("Pause", "Seal"),
        "Holder MB": meter.written("Push", "Drop"),
        "Restore ms": meter.milliseconds("Restore"),
    }


def measure_tools(steps: Iterator[None], top: Path) -> dict[str, str]:
    meter, old, work = _Meter(), top / "old", top / "work"
    shutil.copytree(work, old)
    list(steps)
    row = {"zstd MB": "-", "zstd CPU s": "-"}
    if sum(path.stat().st_size for path in old.rglob("*")) < 2**31 - 2**25:  # it takes no larger reference
        for version in (old, work):
            _run("tar", "--sort=name", "-C", version, "-cf", version.with_suffix(".tar"), ".")
        with meter("zstd"):
            _run("zstd", "-1", "--patch-from", top / "old.tar", top / "work.tar", "-o", top / "patch")
        row = {"zstd MB": _megabytes((top / "patch").stat().st_size), "zstd CPU s": meter.cpu_seconds("zstd")}
    options = "-az --checksum --no-whole-file --fuzzy --delete-after --stats --no-human-readable"
    with meter("rsync"):
        report = _run("rsync", *options.split(), f"{work}/", old)
    size = sum(map(int, re.findall(r"Total bytes (?:sent|received): (\d+)", report)))
    return {"rsync MB": _megabytes(size), "rsync CPU s": meter.cpu_seconds("rsync"), **row}


def _digest_and_remove(directory: Path) -> list[tuple[Path, str]]:
    files = sorted(path for path in directory.rglob("*") if path.is_file())
    digests = [(path.relative_to(directory), blake3().update_mmap(path).hexdigest()) for path in files]
    shutil.rmtree(directory)
    return digests


def _run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def _megabytes(size: int) -> str:
    return f"{size / 1e6:,.{3 if size < 1e6 else 1 if size < 1e8 else 0}f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "patterns", nargs="*", metavar="PATTERN", help=f"of {', '.join(PATTERNS)}; default all"
    )
    parser.add_argument("--mib", type=int, default=64, help="the size of the state")
    parser.add_argument("--memory", type=int, help="MiB for the runner's held pages; default no limit")
    parser.add_argument("--tools", action="store_true", help="measure rsync and zstd instead")
    parser.add_argument("--scratch", help="a directory on the disk to be measured")
    options = parser.parse_args()
    if options.mib < 1 or not set(options.patterns) <= set(PATTERNS):
        parser.error(f"--mib must be at least 1, and the patterns are {', '.join(PATTERNS)}")
    footprint.use_one_heap()  # as the agent does
    size = options.mib * MIB
    limits = Limits() if options.memory is None else Limits(options.memory * MIB)
    repeats = 5 if size <= REPEATED_UP_TO_BYTES else 1
    for index, name in enumerate(options.patterns or PATTERNS):
        with tempfile.TemporaryDirectory(dir=options.scratch) as top:
            (work := Path(top, "work")).mkdir()
            steps = PATTERNS[name](work, size, np.random.default_rng(0))
            next(steps)
            row = (
                measure_tools(steps, Path(top))
                if options.tools
                else measure_store(steps, Path(top), repeats, limits)
            )
        if index == 0:
            print(f"| Pattern | {' | '.join(row)} |\n|---|{'--:|' * len(row)}")
        print(f"| {name} | {' | '.join(row.values())} |", flush=True)


if __name__ == "__main__":
    main()
