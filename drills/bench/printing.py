"""Imitated hosts whose jobs use the vault, through the product's own client.

A job downloads its inputs, prints a little before each save, and leaves a result. Both follow from its id,
so a reader can check them. It uses only what 0.4.0 has too, so that `drills.bench.against` can measure that.
"""

import asyncio
import functools
import random
import shutil
import struct
import time
import zlib
from collections.abc import Awaitable, Callable, Coroutine
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from blake3 import blake3

from drills.bench.imitation import PAUSE_SECONDS, ImitatedHost, Kind, Outfit
from tidepool.files import blobs, segments
from tidepool.files.pack import pack_inputs
from tidepool.host.core import effects, events
from tidepool.host.servers.vault import VaultClient
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import Prepare
from tidepool.model.ids import Digest, JobId, Ticket
from tidepool.model.job import Cause, Ending, Head, Outcome, Output, SegmentReceipt, Stream, beyond
from tidepool.net import tls
from tidepool.net.http import client_session
from tidepool.node.folder import Folder

T = TypeVar("T")


SEGMENT_BYTES = (200, 1000)
RESULT_FILE, RESULT_BYTES = "result", 200_000
SIGNAL_FILE = "signal"  # in the pool's folder: the Unix time from which jobs count towards their ends
ENDLESS = ("print",)
COPY_RATE = 1 << 30  # whatever was granted, so that links do not hold the saves back
PASSING_CODES = (Code.UNAVAILABLE, Code.OVERLOADED, Code.CONFLICT)
RETRY_SECONDS = 0.1


def ending_command(past_segments: int, end_after: float) -> tuple[str, ...]:
    """Of a job that has the output of a long life behind it, and ends that many seconds after the signal."""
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

    put_unsynced = put


@functools.cache
def _brokers_of(pool: Path) -> list[Folder]:
    return [Folder.load(path) for path in pool.glob("nodes/broker*")]


async def _patiently(call: Callable[[], Awaitable[T]], *also: Code) -> T:
    while True:
        try:
            return await call()
        except TidepoolError as error:
            if error.code not in (*PASSING_CODES, *also):
                raise
        await asyncio.sleep(RETRY_SECONDS)


class _Instance:
    def __init__(self, order: Prepare, folder: Path, vault: VaultClient) -> None:
        folder.mkdir()
        self.job = order.job
        self.folder = folder
        self.turn = asyncio.Lock()
        self.tasks: list[asyncio.Task[None]] = []
        self._vault = vault
        self._head = order.record.output.stdout
        self._receipts: tuple[SegmentReceipt, ...] = ()
        self._has_exited = False

    def plant_past(self, user: str, count: int, brokers: list[Folder]) -> None:
        """Writes that many segments straight into every vault, as docs/formats/vault.md describes them.

        Uploading them would take far longer than the measurement.
        """
        records = []
        for _ in range(count):
            self._head, blob = segments.extend(self._head, self._print())
            records.append(struct.pack("<4sII", b"\xf7TPb", len(blob), zlib.crc32(blob)) + blob)
        for broker in brokers:
            (folder := broker.data / f"vault/users/{user}/jobs/{self.job}").mkdir(parents=True, exist_ok=True)
            with (folder / "pack").open("ab") as pack:
                pack.write(b"".join(records))
        facts = msgspec.msgpack.encode(("segment", self.job, Stream.STDOUT, Head(), self._head))
        mac = blake3(facts, key=brokers[0].pool_keys().secret).hexdigest(16)
        self._receipts = (SegmentReceipt(Stream.STDOUT, Head(), self._head, mac),)

    async def print_and_upload(
        self, epoch: int, committed: Output, is_last: bool
    ) -> tuple[Output, tuple[SegmentReceipt, ...]]:
        """Hold `turn`. An end that is slow to upload is saved too, with the same output."""
        if self._has_exited:
            return Output(self._head), beyond(committed, self._receipts)
        with (spool := self.folder / "stdout").open("ab") as file:
            start, end = file.tell(), file.tell() + file.write(self._print())
        [receipt] = await _patiently(
            lambda: self._vault.upload_output(self.job, epoch, Stream.STDOUT, self._head, spool, start, end)
        )
        self._head, self._receipts = receipt.after, beyond(committed, (*self._receipts, receipt))
        self._has_exited = is_last
        return Output(self._head), self._receipts

    def _print(self) -> bytes:
        return output_of(self.job, random.randint(*SEGMENT_BYTES), self._head.length)


class PrintingHost(ImitatedHost):
    def __init__(self, outfit: Outfit) -> None:
        super().__init__(outfit)
        self._outfit = outfit
        session = client_session(tls.vault_context(outfit.credentials), outfit.ip)
        self._vault = VaultClient(session, self.link.brokers, near=self.link.near_brokers)
        self._instances: dict[Ticket, _Instance] = {}

    def _imitate(self, effect: effects.Effect) -> None:
        match effect:
            case effects.MakeCandidate(_, ticket, order):
                folder = self._outfit.folder / f"{self._core.name}-{time.time_ns()}"
                self._instances[ticket] = _Instance(order, folder, self._vault)
                self._spawn(ticket, self._prepare(effect))
            case effects.SendCopy(copy) | effects.ReceiveCopy(copy):
                super()._imitate(type(effect)(msgspec.structs.replace(copy, rate=COPY_RATE)))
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
            # A new leader knows of no invitation, until a controller repeats it or discards the candidate.
            download = _patiently(
                lambda: self._vault.download_inputs(job, inputs, _BlobsInMemory()), Code.FORBIDDEN
            )
            await self._timed("inputs", job, download)
        super()._imitate(effect)

    def _start(self, order: Prepare, ticket: Ticket, epoch: int) -> None:
        super()._start(order, ticket, epoch)
        if order.spec.command != ENDLESS:
            self._spawn(ticket, self._live(order, ticket, epoch))

    async def _live(self, order: Prepare, ticket: Ticket, epoch: int) -> None:
        instance, (_, past_segments, end_after) = self._instances[ticket], order.spec.command
        if not order.record.output.stdout.length:
            instance.plant_past(
                order.record.user, int(past_segments), _brokers_of(self._outfit.folder.parent)
            )
        self._note("past", order.job, epoch, 0)
        signal = self._outfit.folder.parent / SIGNAL_FILE
        while not signal.exists():
            await asyncio.sleep(1)
        await asyncio.sleep(float(signal.read_text()) + float(end_after) - time.time())
        self._tell(events.Stopped(order.job, ticket, Outcome(Cause.EXITED, 0)))

    async def _save(self, order: effects.Capture) -> None:
        instance = self._instances[order.ticket]
        async with instance.turn:
            await asyncio.sleep(PAUSE_SECONDS)
            upload = instance.print_and_upload(order.epoch, order.committed, is_last=bool(order.end))
            output, receipts = await self._timed("output", order.job, upload)
        self._capture(order, output, receipts)

    async def _upload_end(self, order: effects.UploadEnd) -> None:
        job, instance = order.job, self._instances[order.ticket]
        async with instance.turn:
            upload = instance.print_and_upload(order.epoch, order.committed, is_last=True)
            output, receipts = await self._timed("output", job, upload)
        (instance.folder / RESULT_FILE).write_bytes(result_of(job, output.stdout.length))
        packed = pack_inputs([(RESULT_FILE, instance.folder / RESULT_FILE)])
        sending = _patiently(lambda: self._vault.upload_results(job, order.epoch, packed, uploaded=output))
        results = await self._timed("results", job, sending)
        self._tell(events.EndUploaded(job, order.ticket, Ending(order.outcome, output, receipts, results)))

    async def _timed(self, kind: Kind, job: JobId, work: Awaitable[T]) -> T:
        began = time.monotonic()
        result = await work
        self._note(kind, job, 0, 0, time.monotonic() - began)
        return result
