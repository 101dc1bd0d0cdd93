"""Taking in and sending out a blob, with bounds on its size and on how long the other end may stall."""

import asyncio

from aiohttp import web

from tidepool.broker.vault.service import Vault
from tidepool.files.blobs import MAX_BLOB_BYTES
from tidepool.model.errors import Code, TidepoolError
from tidepool.net.calls import Reach
from tidepool.net.http import peer_identity
from tidepool.net.pacer import PIECE_BYTES, Pacer, Pieces

STALL_SECONDS = 15.0
BODY_SECONDS = 300.0
LEAST_RATE = 8 << 10  # so that no download keeps its turn for ever
PACED_STALL_SECONDS = 60.0
PIECE_SECONDS, LARGEST_PIECE_BYTES = 0.02, 512 << 10  # within a campus, as each piece costs a wake


async def send_blob(
    vault: Reach[Vault], request: web.Request, blob: bytes, rate: int = 0
) -> web.StreamResponse:
    """`rate` is what the receiver's controller has granted."""
    pacer = Pacer(max(rate, LEAST_RATE)) if rate else None
    response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
    response.content_length, member = len(blob), peer_identity(request)

    async def admit(size: int) -> None:
        if pacer:
            await pacer.pay(size)
        if member:  # a user's campus is not known
            await vault(Vault.await_room_to_send, member.campus, size)

    piece_bytes = min(int(rate * PIECE_SECONDS), LARGEST_PIECE_BYTES)
    if piece_bytes < PIECE_BYTES or member is None or not await vault(Vault.is_near, member.campus):
        piece_bytes = PIECE_BYTES
    try:
        await response.prepare(request)
        async for piece in Pieces(blob, admit, piece_bytes):
            async with asyncio.timeout(STALL_SECONDS):
                await response.write(piece)
    except (ConnectionError, TimeoutError, TidepoolError):
        if request.transport:
            request.transport.abort()
    return response


def length_of(request: web.Request) -> int:
    if request.content_length is None:
        raise TidepoolError(Code.INVALID, "The request must have a body, and state its Content-Length.")
    if request.content_length > MAX_BLOB_BYTES:
        raise TidepoolError(Code.TOO_LARGE, f"A body may be at most {MAX_BLOB_BYTES:,} bytes.")
    return request.content_length


async def body_of(request: web.Request, *, paced: bool = False) -> bytes:
    """A member's may be `paced`, and then takes as long as the links make it."""
    chunks, left = [], length_of(request)
    try:
        if request.content.is_eof():  # as a small one is, and then it needs no timers
            return request.content.read_nowait()
        async with asyncio.timeout(None if paced else BODY_SECONDS):
            while left:
                async with asyncio.timeout(PACED_STALL_SECONDS if paced else STALL_SECONDS):
                    chunks.append(await request.content.readexactly(min(left, PIECE_BYTES)))
                left -= len(chunks[-1])
    except (ConnectionError, TimeoutError, asyncio.IncompleteReadError, web.RequestPayloadError):
        raise TidepoolError(Code.UNAVAILABLE, "The body stopped arriving. Send it again.") from None
    return b"".join(chunks)
