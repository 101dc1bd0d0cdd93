"""One request from a member of the pool to one broker."""

import asyncio
import io

import aiohttp
import msgspec

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.model.problem import Problem
from tidepool.net.pacer import Pieces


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

    With `asks_leave`, the body is not sent until the broker says that there is room for it.
    """
    url, data = (
        f"https://{address}{path}",
        io.BytesIO(body) if body and isinstance(body, bytes) else body or None,
    )
    headers = {"Content-Length": str(len(body))} if isinstance(body, Pieces) else None
    try:
        async with (
            asyncio.timeout(seconds),
            session.request(
                method, url, data=data, headers=headers, server_hostname=server_name, expect100=asks_leave
            ) as response,
        ):
            if response.content_length is None or response.content_length > most_bytes:
                raise aiohttp.ClientPayloadError("its answer is too long")
            answer = await response.read()
        if response.ok:
            return answer
        problem = msgspec.json.decode(answer, type=Problem)
    except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
        why = str(error) or type(error).__name__
        raise TidepoolError(Code.UNAVAILABLE, f"The broker at {address} did not answer: {why}.") from None
    raise TidepoolError(problem.code, problem.message)
