"""Imitated hosts whose jobs use the vault, through the product's own client and spool.

A job downloads its inputs, prints a little before each save, and leaves a result. Both follow from its id,
so a reader can check them.
"""

import asyncio
import random
import shutil
import time
from collections.abc import Awaitable, Coroutine
from contextlib import closing
from pathlib import Path
from typing import Any, TypeVar

from blake3 import blake3

from drills.bench.imitation import PAUSE_SECONDS, ImitatedHost, Kind, Outfit
from tidepool.files import blobs
from tidepool.files.pack import pack_inputs
from tidepool.host.core import effects, events
from tidepool.host.instance.output import Spool
from tidepool.host.retry import with_retries
from tidepool.host.runtime.spool_file import SpoolFile
from tidepool.host.vault import VaultClient
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import Prepare
from tidepool.model.ids import Digest, JobId, Ticket
from tidepool.model.job import Cause, Ending, Outcome, Output, SegmentReceipt, Stream
from tidepool.net import tls
from tidepool.net.http import client_session

T = TypeVar("T")


SEGMENT_BYTES = (200, 1000)
RESULT_FILE, RESULT_BYTES = "result", 200_000
SIGNAL_FILE = "signal"  # in the pool's folder: the Unix time from which jobs count towards their ends
ENDLESS = ("print",)

_past_uploads = asyncio.Semaphore(4)  # in a process, so that warming up does not itself swamp the brokers


def ending_command(past_segments: int, end_after: float) -> tuple[str, ...]:
    """Of a job that first makes up for a long life, and ends that many seconds after the signal."""
    return (*ENDLESS, str(past_segments), str(end_after))


def output_of(job: JobId, length: int, start: int = 0) -> bytes:
    return blake3(job.encode()).digest(length, seek=start)


def result_of(job: JobId, output_bytes: int) -> bytes:
    return output_of(f"{job} after {output_bytes}", RESULT_BYTES)


class _BlobsInMemory(blobs.BlobFolder):
    def __init__(self) -> None:
        self._blobs: dict[Digest, bytes] = {}

    def get(self, digest: Digest) -> bytes:
        if digest not in self._blobs:
            raise TidepoolError(Code.NOT_FOUND, "The blob is not here.")
        return self._blobs[digest]

    def put(self, digest: Digest, blob: bytes) -> None:
        blobs.decode(digest, blob)
        self._blobs[digest] = blob


class _Instance:
    def __init__(self, order: Prepare, folder: Path, vault: VaultClient) -> None:
        folder.mkdir()
        self.job = order.job
        self.folder = folder
        self.spool = Spool(order.job, folder, order.record.output, vault)
        self.tasks: list[asyncio.Task[None]] = []
        self._printed = order.record.output.stdout.length

    async def print_and_upload(
        self, epoch: int, committed: Output
    ) -> tuple[Output, tuple[SegmentReceipt, ...]]:
        """Hold the spool's turn."""
        output = output_of(self.job, random.randint(*SEGMENT_BYTES), self._printed)
        self._printed += len(output)
        with closing(SpoolFile(self.spool.path(Stream.STDOUT))) as file:
            file.append(output)
            file.mark()
        return await self.spool.upload(epoch, self.spool.positions(), committed)


class PrintingHost(ImitatedHost):
    def __init__(self, outfit: Outfit) -> None:
        super().__init__(outfit)
        self._outfit = outfit
        self._vault = VaultClient(
            client_session(tls.vault_context(outfit.credentials), outfit.ip), self.link.brokers
        )
        self._instances: dict[Ticket, _Instance] = {}

    def _imitate(self, effect: effects.Effect) -> None:
        match effect:
            case effects.MakeCandidate(_, ticket, order):
                folder = self._outfit.folder / f"{self._core.name}-{time.time_ns()}"
                self._instances[ticket] = _Instance(order, folder, self._vault)
                self._spawn(ticket, self._prepare(effect))
            case effects.Capture():
                self._spawn(effect.ticket, self._save(effect))
            case effects.UploadEnd():
                self._spawn(effect.ticket, self._upload_end(effect))
            case effects.Remove() if instance := self._instances.pop(effect.ticket, None):
                for task in instance.tasks:
                    task.cancel()
                self._later(5, shutil.rmtree, instance.folder)  # a thread may still be reading it
            case _:
                super()._imitate(effect)

    def _spawn(self, ticket: Ticket, work: Coroutine[Any, Any, None]) -> None:
        tasks = self._instances[ticket].tasks
        tasks.append(self._outfit.tasks.create_task(work))
        tasks[-1].add_done_callback(tasks.remove)

    async def _prepare(self, effect: effects.MakeCandidate) -> None:
        job, inputs = effect.job, effect.order.spec.inputs
        if inputs and not effect.order.record.saved:
            download = with_retries(job, lambda: self._vault.download_inputs(job, inputs, _BlobsInMemory()))
            await self._timed("inputs", job, download)
        super()._imitate(effect)

    def _start(self, order: Prepare, ticket: Ticket, epoch: int) -> None:
        super()._start(order, ticket, epoch)
        if order.spec.command != ENDLESS:
            self._spawn(ticket, self._live(order, ticket, epoch))

    async def _live(self, order: Prepare, ticket: Ticket, epoch: int) -> None:
        instance, (_, past_segments, end_after) = self._instances[ticket], order.spec.command
        if not order.record.output.stdout.length:
            async with instance.spool.turn, _past_uploads:
                for _ in range(int(past_segments)):
                    await instance.print_and_upload(epoch, order.record.output)
        self._note("past", order.job, epoch, 0)
        signal = self._outfit.folder.parent / SIGNAL_FILE
        while not signal.exists():
            await asyncio.sleep(1)
        await asyncio.sleep(float(signal.read_text()) + float(end_after) - time.time())
        self._tell(events.Stopped(order.job, ticket, Outcome(Cause.EXITED, 0)))

    async def _save(self, order: effects.Capture) -> None:
        instance = self._instances[order.ticket]
        async with instance.spool.turn:
            await asyncio.sleep(PAUSE_SECONDS)
            upload = instance.print_and_upload(order.epoch, order.committed)
            output, receipts = await self._timed("output", order.job, upload)
        self._capture(order, output, receipts)

    async def _upload_end(self, order: effects.UploadEnd) -> None:
        job, instance = order.job, self._instances[order.ticket]
        async with instance.spool.turn:
            upload = instance.print_and_upload(order.epoch, order.committed)
            output, receipts = await self._timed("output", job, upload)
        (instance.folder / RESULT_FILE).write_bytes(result_of(job, output.stdout.length))
        packed = pack_inputs([(RESULT_FILE, instance.folder / RESULT_FILE)])
        sending = with_retries(
            job, lambda: self._vault.upload_results(job, order.epoch, packed, uploaded=output)
        )
        results = await self._timed("results", job, sending)
        self._tell(events.EndUploaded(job, order.ticket, Ending(order.outcome, output, receipts, results)))

    async def _timed(self, kind: Kind, job: JobId, work: Awaitable[T]) -> T:
        began = time.monotonic()
        result = await work
        self._note(kind, job, 0, 0, time.monotonic() - began)
        return result
