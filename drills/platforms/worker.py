"""One host, which runs a job for a turn at each request on its standard input.

A test runs each release's own copy of this against today's, so keep the messages as they are.
"""

import asyncio
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import IO, TypeVar

import msgspec
import zstandard
from msgspec import Struct

from tidepool.checkpoint.virtual_files import VirtualFiles
from tidepool.drivers.interface import Declined, Frozen, Launch, SafePoint, Sandbox
from tidepool.drivers.snapshot.platform import this_platform
from tidepool.drivers.snapshot.proof import VirtualFilesInMemory
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.model.ids import JobId
from tidepool.model.platforms import Platform
from tidepool.model.spec import JobSpec

T = TypeVar("T")
MOST_DECLINES = 20


class Snapshot(Struct):
    folders: bytes  # a tar file of the state and the output
    sizes: dict[str, int]
    runs: dict[str, list[tuple[int, bytes]]]


class Turn(Struct):
    """The job makes the file `ready` whenever it may be saved, and ends once there is one called `stop`."""

    script: str
    inputs: dict[str, bytes]
    snapshot: Snapshot | None = None
    is_last: bool = False


class Answer(Struct):
    snapshot: Snapshot | None = None  # unless the job has ended
    declines: list[str] = []
    output: str = ""  # with any failure


class Host:
    """The other end."""

    def __init__(self, process: subprocess.Popen[bytes]) -> None:
        assert process.stdin and process.stdout
        self._to, self._from = process.stdin, process.stdout
        self.platform = receive(self._from, Platform)

    def run(self, turn: Turn) -> Answer:
        send(self._to, turn)
        return receive(self._from, Answer)


class _Stored(VirtualFiles):
    def __init__(self, snapshot: Snapshot) -> None:
        self.sizes, self._runs = snapshot.sizes, snapshot.runs

    def _runs_over(self, name: str, start: int, stop: int) -> Iterator[tuple[int, memoryview]]:
        return ((offset, memoryview(content)) for offset, content in self._runs[name])


def send(file: IO[bytes], message: Struct) -> None:
    packed = zstandard.compress(msgspec.msgpack.encode(message), -5)
    file.write(len(packed).to_bytes(8) + packed)
    file.flush()


def receive(file: IO[bytes], kind: type[T]) -> T:
    if not (length := file.read(8)):
        raise EOFError
    return msgspec.msgpack.decode(zstandard.decompress(file.read(int.from_bytes(length))), type=kind)


async def run(turn: Turn, folder: Path) -> Answer:
    state, scratch, stdout, stderr = (folder / name for name in ("state", "scratch", "stdout", "stderr"))
    (work := state / "work").mkdir(parents=True)
    if turn.snapshot:
        subprocess.run(["tar", "-xp"], input=turn.snapshot.folders, cwd=folder, check=True)
    else:
        for name, content in turn.inputs.items():
            (work / name).write_bytes(content)
    spec = JobSpec(("bash", "-c", turn.script), checkpoint="snapshot")
    virtual_files = _Stored(turn.snapshot) if turn.snapshot else None
    launch = Launch(
        JobId("j1"),
        0,
        1,
        0,
        spec,
        spec.needs,
        state,
        scratch,
        stdout,
        stderr,
        gives_way=False,
        virtual_files=virtual_files,
    )
    sandbox, answer = await SnapshotRuntime().start(launch), Answer()
    try:
        event = asyncio.create_task(sandbox.next_event())
        (work / "ready").unlink(missing_ok=True)
        while not (event.done() or (work / "ready").exists()):
            await asyncio.sleep(0.02)
        if turn.is_last:
            (work / "stop").touch()
        sandbox.set_due(not turn.is_last)
        await event
        while not answer.snapshot and len(answer.declines) < MOST_DECLINES:
            if not isinstance(outcome := await sandbox.next_event(), SafePoint):
                answer.output = (
                    stdout.read_text() + stderr.read_text() + ("" if outcome.is_success else str(outcome))
                )
                break
            try:
                answer.snapshot = await _save(sandbox, folder)
            except Declined as reason:
                answer.declines.append(str(reason))
            await sandbox.resume()
    finally:
        await sandbox.kill()
    return answer


async def _save(sandbox: Sandbox, folder: Path) -> Snapshot | None:
    if not isinstance(frozen := await sandbox.freeze(), Frozen):
        return None
    virtual_files = VirtualFilesInMemory(frozen.virtual_files)
    runs = {
        name: [(offset, bytes(content)) for offset, content in virtual_files.runs(name)]
        for name in virtual_files.sizes
    }
    folders = subprocess.check_output(["tar", "-c", "--posix", "state", "stdout", "stderr"], cwd=folder)
    return Snapshot(folders, dict(virtual_files.sizes), runs)


async def serve() -> None:
    send(sys.stdout.buffer, this_platform())
    while True:
        with tempfile.TemporaryDirectory() as folder:
            send(sys.stdout.buffer, await run(receive(sys.stdin.buffer, Turn), Path(folder)))


if __name__ == "__main__":
    with suppress(EOFError):
        asyncio.run(serve())
