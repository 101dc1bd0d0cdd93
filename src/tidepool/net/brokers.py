"""One request from a member of the pool to one broker."""

import asyncio
import io
from collections.abc import Callable
from contextlib import suppress

import aiohttp
import msgspec

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.model.problem import Problem
from tidepool.net.pacer import PIECE_BYTES, Pieces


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
    With `asks_leave`, the body is not sent until the broker says that there is room for it.
    """
    url, deadline = f"https://{address}{path}", asyncio.timeout(seconds)

    def renew() -> None:
        with suppress(RuntimeError):  # the exchange is over
            deadline.reschedule(asyncio.get_running_loop().time() + seconds)

    data: Pieces | io.BytesIO | None
    if isinstance(body, Pieces):
        data, headers = body.telling(renew), {"Content-Length": str(len(body))}
    else:
        data, headers = io.BytesIO(body) if body else None, None
    try:
        async with (
            deadline,
            session.request(
                method, url, data=data, headers=headers, server_hostname=server_name, expect100=asks_leave
            ) as response,
        ):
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


async def _read_long(response: aiohttp.ClientResponse, moved: Callable[[], None]) -> bytes:
    pieces = []
    async for piece in response.content.iter_any():
        pieces.append(piece)
        moved()
    return b"".join(pieces)
