"""One request from a member of the pool to one broker."""

import asyncio
import io

import aiohttp
import msgspec

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.model.problem import Problem


async def exchange(
    session: aiohttp.ClientSession,
    address: Address,
    server_name: str,
    method: str,
    path: str,
    body: bytes | None,
    seconds: float,
    most_bytes: int,
) -> bytes:
    """The answer's body. A refusal is raised as it came, and any other failure as UNAVAILABLE."""
    url, data = f"https://{address}{path}", io.BytesIO(body) if body else None
    try:
        async with (
            asyncio.timeout(seconds),
            session.request(method, url, data=data, server_hostname=server_name) as response,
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
