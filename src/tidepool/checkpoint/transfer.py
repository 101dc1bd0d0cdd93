"""Moves one version between two stores, over any pipe. `wire/messages.py` sets out the conversation.

Each end does its disk and CPU work on a thread of its own, one step at a time. So when it is cancelled,
its clean-up simply waits in line behind the step that is running. That thread also moves the frames.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, contextmanager, suppress
from math import inf
from typing import Protocol, TypeVar, TypeVarTuple

from tidepool.checkpoint.disk.room import full_disk_as_no_room
from tidepool.checkpoint.errors import BadCopy, NoBase, NoCopy, NoRoom, Outgrown, TransferError
from tidepool.checkpoint.exchange import Bounds, Receiver, Sender
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.wire import messages
from tidepool.checkpoint.wire.bulk import Bulk, read_frames, write_frames
from tidepool.checkpoint.wire.messages import Done, Have, Message, Offer, Refuse, Want
from tidepool.model.errors import TidepoolError
from tidepool.model.host_messages import TransferFault
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint

# Each message of the pipe wakes both ends' threads, which costs as much as encrypting 200 KiB.
MAX_MESSAGE_BYTES = 3400 * 1024
MIN_PIECE_BYTES = 4096
IDLE_SECONDS = 120.0  # for one message of the pipe
UNBOUNDED = Bounds()
_PARTING_SECONDS = 2.0
PIECE_SECONDS = 0.1  # of the granted rate: a piece leaves at once, and large ones would overrun a thin link
_MORE, _LAST = b"+", b"."

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")


class Pipe(Bulk, Protocol):
    """Ordered messages both ways, beside the frames. Raises `ConnectionError` once it is closed or broken."""

    async def send(self, message: bytes, /) -> None: ...

    async def receive(self) -> bytes: ...


async def send(
    store: CopyStore,
    job: JobId,
    checkpoint: Checkpoint,
    pipe: Pipe,
    rate: Callable[[], float] = lambda: inf,
) -> int:
    """Returns the bytes sent, once the other end lists the copy. Raises `TransferError`; may be cancelled."""
    sender = Sender(store, job, checkpoint)
    async with _conversation(pipe, lambda _: sender.close(), source_is_to_blame=NoCopy) as talk:
        try:
            have = await talk.hear()
            if not isinstance(have, Done):
                await _send_version(sender, _expect(have, Have), talk, rate)
        finally:
            sender.stop.set()
        return talk.bytes_sent


async def _send_version(sender: Sender, have: Have, talk: "_Conversation", rate: Callable[[], float]) -> None:
    talk.rate = rate
    await talk.say(await talk.work(sender.offer, have))
    frames = await talk.work(sender.frames, _expect(await talk.hear(), Want))
    with talk.listening() as answer:  # it may come early
        try:
            talk.bytes_sent += await talk.work_until(answer, write_frames, talk.pipe, frames) or 0
        except ConnectionError:
            if not await _comes_soon(answer):
                raise
        _expect(await asyncio.wait_for(answer, IDLE_SECONDS), Done)


async def _comes_soon(word: asyncio.Task[Message]) -> bool:
    """The other end's last word tells more than a closed connection does."""
    await asyncio.wait([word], timeout=_PARTING_SECONDS)
    return word.done()


async def receive(
    store: CopyStore,
    job: JobId,
    checkpoint: Checkpoint,
    pipe: Pipe,
    bounds: Bounds = UNBOUNDED,
) -> None:
    """Returns once `store` lists the copy. Raises `TransferError`; may be cancelled.

    It reserves room before any content is sent, and keeps what arrived for the next attempt.
    """
    receiver = Receiver(store, job, checkpoint, bounds)

    def close(fault: TransferFault | None) -> None:
        receiver.close(resumable=fault is not TransferFault.FULL)

    async with _conversation(pipe, close, source_is_to_blame=BadCopy) as talk:
        if have := await talk.work(receiver.have):
            await talk.say(have)
            await talk.say(
                await talk.work(receiver.want, _expect(await talk.hear(messages.MAX_OFFER_BYTES), Offer))
            )
            await _read_frames(talk, receiver)
            await talk.work(receiver.finish)
        with suppress(ConnectionError, TimeoutError):  # the copy is here, whether or not the sender hears
            await talk.say(Done())


async def _read_frames(talk: "_Conversation", receiver: Receiver) -> None:
    with talk.listening() as refusal:
        try:
            await talk.work_until(refusal, read_frames, talk.pipe, receiver.take)
        except ConnectionError:
            if not await _comes_soon(refusal):
                raise
        if refusal.done():
            _expect(refusal.result(), Refuse)


def _expect(message: Message, kind: type[Result]) -> Result:
    if not isinstance(message, kind):
        raise BadCopy(f"The other end sent {type(message).__name__} in place of {kind.__name__}.")
    return message


def _dismiss(task: asyncio.Task[Result]) -> bool:
    """Says whether it had ended."""
    if task.cancel() or task.cancelled():
        return False
    task.exception()  # or asyncio would log it
    return True


class _Conversation:
    def __init__(self, pipe: Pipe) -> None:
        self.bytes_sent = 0
        self.rate: Callable[[], float] = lambda: inf  # at which the pipe is paced just now
        self.thread = ThreadPoolExecutor(1, "transfer")
        self.pipe = pipe

    async def work(self, step: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result:
        running = self.thread.submit(lambda: step(*arguments))
        with full_disk_as_no_room():
            return running.result() if running.done() else await asyncio.wrap_future(running)

    async def work_until(
        self,
        word: asyncio.Task[Message],
        step: Callable[[*Arguments], Result],
        *arguments: *Arguments,
    ) -> Result | None:
        """A step that moves frames. It is broken off if the other end speaks, or is found to have gone."""
        working = asyncio.ensure_future(self.work(step, *arguments))
        try:
            await asyncio.wait([working, word], return_when=asyncio.FIRST_COMPLETED)
            return working.result() if working.done() else None
        finally:
            if not _dismiss(working):
                self.pipe.abort()

    @contextmanager
    def listening(self) -> Iterator[asyncio.Task[Message]]:
        word = asyncio.ensure_future(self.hear(is_patient=True))
        try:
            yield word
        finally:
            _dismiss(word)

    async def say(self, message: Message) -> None:
        content, stop = messages.encode(message), 0
        longest = MAX_MESSAGE_BYTES - 1
        while (start := stop) < len(content):
            stop += int(min(max(self.rate() * PIECE_SECONDS, MIN_PIECE_BYTES), longest))
            piece = (_MORE if stop < len(content) else _LAST) + content[start:stop]
            async with asyncio.timeout(IDLE_SECONDS):
                await self.pipe.send(piece)
            self.bytes_sent += len(piece)
            if len(content) >= spill.LARGE_BYTES:
                spill.shed_now_and_then()

    async def hear(self, max_bytes: int = messages.MAX_FRAME_BYTES, *, is_patient: bool = False) -> Message:
        content = bytearray()
        while True:
            async with asyncio.timeout(None if is_patient else IDLE_SECONDS):
                piece = await self.pipe.receive()
            if content or not piece.startswith(_LAST):
                content += memoryview(piece)[1:]
            if len(content) > max_bytes:
                raise BadCopy("The other end sent too long a message.")
            if piece.startswith(_LAST):
                break
            if not piece.startswith(_MORE) or not MIN_PIECE_BYTES <= len(piece) <= MAX_MESSAGE_BYTES:
                raise BadCopy("The other end sent a malformed piece of a message.")
        message = messages.decode(content or memoryview(piece)[1:])
        if isinstance(message, Refuse):
            raise TransferError(message.fault, f"The other end refused: {message.reason}", message.needs)
        return message


@asynccontextmanager
async def _conversation(
    pipe: Pipe, close: Callable[[TransferFault | None], None], source_is_to_blame: type[Exception]
) -> AsyncIterator[_Conversation]:
    """Turns every failure into a `TransferError`, tells the other end, and cleans up."""
    talk = _Conversation(pipe)
    fault = None
    try:
        yield talk
    except TransferError:
        raise
    except (TidepoolError, OSError) as error:  # which include ConnectionError and TimeoutError
        faults: dict[type, TransferFault] = {
            NoRoom: TransferFault.FULL,
            NoBase: TransferFault.NO_BASE,
            source_is_to_blame: TransferFault.BAD_SOURCE,
        }
        fault = next((its for kind, its in faults.items() if isinstance(error, kind)), TransferFault.BROKEN)
        reason = str(error)[:1000] or "The other end fell silent or went away."
        needs = error.needs if isinstance(error, Outgrown) else 0
        with suppress(OSError):
            async with asyncio.timeout(_PARTING_SECONDS):
                await talk.say(Refuse(fault, reason, needs))
        raise TransferError(fault, reason, needs) from error
    finally:
        closed = asyncio.wrap_future(talk.thread.submit(close, fault))
        talk.thread.shutdown(wait=False)
        try:
            await asyncio.shield(closed)
        except asyncio.CancelledError:  # just now, rather than earlier
            await asyncio.shield(closed)
            raise
