"""One request from a member of the pool to one broker."""

import asyncio
import io
from collections.abc import Callable
from contextlib import AsyncExitStack, suppress

import aiohttp
import msgspec

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.model.problem import Problem
from tidepool.net.pacer import PIECE_BYTES, Pieces

LEAVE_PATH = "/vault/leave"  # its answer is a byte for each piece, as the uplinks have room for it


async def exchange(
    session: aiohttp.ClientSession,
    address: Address,
    server_name: str,
    method: str,
    path: str,
    body: bytes | Pieces | None,
    seconds: float,
    most_bytes: int,
    *,
    asks_leave: bool = False,
) -> bytes:
    """The answer's body. A refusal is raised as it came, and any other failure as UNAVAILABLE.

    `seconds` begin anew with each piece of a paced body or a long answer, which may take any time in all.
    With `asks_leave`, neither a body nor a piece is sent until the broker says that there is room for it.
    """
    url, deadline = f"https://{address}{path}", asyncio.timeout(seconds)

    def renew() -> None:
        with suppress(RuntimeError):  # the exchange is over
            deadline.reschedule(asyncio.get_running_loop().time() + seconds)

    async def renew_for(size: int) -> None:
        renew()

    try:
        async with deadline, AsyncExitStack() as stack:
            data: Pieces | io.BytesIO | None
            if isinstance(body, Pieces):
                if asks_leave:
                    asking = f"https://{address}{LEAVE_PATH}?size={len(body)}"
                    leave = await stack.enter_async_context(session.get(asking, server_hostname=server_name))
                    body, asks_leave = await _with_leave(body, leave), False
                data, headers = body.then(renew_for), {"Content-Length": str(len(body))}
            else:
                data, headers = io.BytesIO(body) if body else None, None
            response = await stack.enter_async_context(
                session.request(
                    method, url, data=data, headers=headers, server_hostname=server_name, expect100=asks_leave
                )
            )
            if response.content_length is None or response.content_length > most_bytes:
                raise aiohttp.ClientPayloadError("its answer is too long")
            answer = await (
                _read_long(response, renew) if response.content_length > PIECE_BYTES else response.read()
            )
        if response.ok:
            return answer
        problem = msgspec.json.decode(answer, type=Problem)
    except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
        why = str(error) or type(error).__name__
        raise TidepoolError(Code.UNAVAILABLE, f"The broker at {address} did not answer: {why}.") from None
    raise problem.error()


async def _with_leave(body: Pieces, leave: aiohttp.ClientResponse) -> Pieces:
    """Returns once its first piece may go, so that no request is open while it waits its turn."""
    pieces = 0

    async def admit(size: int) -> None:
        nonlocal pieces
        pieces = pieces or len(await leave.content.readany())
        if not (pieces and leave.ok):
            raise aiohttp.ClientPayloadError("the uplinks have no room")
        pieces -= size > 0

    await admit(0)
    return body.then(admit)


async def _read_long(response: aiohttp.ClientResponse, moved: Callable[[], None]) -> bytes:
    pieces = []
    async for piece in response.content.iter_any():
        pieces.append(piece)
        moved()
    return b"".join(pieces)
