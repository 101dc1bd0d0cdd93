"""Reads an HTTP request into its route's types, or refuses it."""

import asyncio
import re
import select
from collections.abc import Mapping
from urllib.parse import unquote

import msgspec
from aiohttp import web

from tidepool.broker.core.callers import ChangeId
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import Stamp
from tidepool.model.limits import check_job_id, name_in_path, user_name
from tidepool.model.routes import (
    ACT_AS_HEADER,
    CHANGE_FORM,
    CHANGE_HEADER,
    LINGER_HEADER,
    MAX_BODY_BYTES,
    MAX_WAIT_SECONDS,
    POSITION_HEADER,
    STAMP_FORM,
    STAMP_HEADER,
    A,
    Q,
    Route,
)

BODY_SECONDS = 30.0
UNREADABLE = (msgspec.DecodeError, UnicodeError, RecursionError)


def acting_as(request: web.Request) -> str | None:
    name = request.headers.get(ACT_AS_HEADER)
    return None if name is None else user_name(unquote(name))


def refuse_other_sites(request: web.Request) -> None:
    """Another site has no token to send, and may not read an answer. This holds even if it came by one."""
    site = request.headers.get("Sec-Fetch-Site", "unknown" if "Origin" in request.headers else "none")
    if site not in ("same-origin", "none"):
        raise TidepoolError(Code.FORBIDDEN, "A browser may ask this only from the pool's own page.")


def stamp_shown(request: web.Request) -> Stamp | None:
    parts = re.fullmatch(STAMP_FORM, request.headers.get(STAMP_HEADER, ""))
    return Stamp(int(parts[1]), parts[2], parts[3]) if parts else None


def revocation_shown(request: web.Request) -> int:
    parts = re.fullmatch(STAMP_FORM, request.headers.get(STAMP_HEADER, ""))
    return int(parts[4] or 0) if parts else 0


def position_shown(request: web.Request) -> int | None:
    if (position := request.headers.get(POSITION_HEADER)) is None:
        return None
    if not re.fullmatch("[0-9]{1,18}", position):
        raise TidepoolError(Code.INVALID, f"{POSITION_HEADER} must be one that a broker gave.")
    return int(position)


def change_id_of(request: web.Request) -> ChangeId | None:
    if CHANGE_HEADER not in request.headers:
        return None
    if not (parts := re.fullmatch(CHANGE_FORM, request.headers[CHANGE_HEADER])):
        raise TidepoolError(
            Code.INVALID, f"{CHANGE_HEADER} must be 16 to 64 random letters and digits, a slash and a number."
        )
    return ChangeId(parts[1], int(parts[2]), position_shown(request))


def refuse_if_abandoned(request: web.Request) -> None:
    """For a change with no name. A broker that has just woken may not yet have read the hang-up."""
    if request.method == "GET" or CHANGE_HEADER in request.headers:
        return
    if request.transport and not request.transport.is_closing():
        line = select.poll()
        line.register(request.transport.get_extra_info("socket"), select.POLLRDHUP)
        if not line.poll(0):
            return
    raise TidepoolError(Code.UNAVAILABLE, "The caller has hung up, so its request was dropped.")


def linger_of(request: web.Request) -> int:
    return min(_seconds(request.headers, LINGER_HEADER), MAX_WAIT_SECONDS)


def age_of(request: web.Request) -> int:
    return _seconds(request.query, "age")


def _seconds(fields: Mapping[str, str], name: str) -> int:
    if not re.fullmatch("[0-9]{1,9}", given := fields.get(name, "0")):
        raise TidepoolError(Code.INVALID, f"{name} must be a whole number of seconds.")
    return int(given)


def subject_of(request: web.Request) -> str:
    if (name := request.match_info.get("name")) is not None:
        return name_in_path(name)
    job = request.match_info.get("job", "")
    if job:
        check_job_id(job)
    return job


async def arguments_of(request: web.Request, route: Route[Q, A]) -> Q:
    try:
        if not route.has_body:
            return msgspec.convert(dict(request.query), route.request, strict=False)
        if request.query_string:
            raise TidepoolError(Code.INVALID, "A POST takes a JSON body, and no query parameters.")
        return msgspec.json.decode(await read_body(request) or b"{}", type=route.request)
    except UNREADABLE as error:
        raise refusal_to_read(error) from None


def refusal_to_read(error: Exception) -> TidepoolError:
    problem = ascii(str(error)[:300])[1:-1]
    return TidepoolError(Code.INVALID, f"{problem}. GET /v1/openapi.json describes the API.")


async def read_body(request: web.Request) -> bytes:
    body = bytearray()
    try:
        if request.content.is_eof() and request.content.total_bytes <= MAX_BODY_BYTES:
            return request.content.read_nowait()
        async with asyncio.timeout(BODY_SECONDS):
            while max(len(body), request.content_length or 0) <= MAX_BODY_BYTES:
                if request.content.at_eof():
                    return bytes(body)
                body += await request.content.readany()
    except (TimeoutError, ConnectionError, web.RequestPayloadError):
        raise TidepoolError(Code.INVALID, "The request's body did not arrive whole.") from None
    raise TidepoolError(Code.TOO_LARGE, f"A request may be at most {MAX_BODY_BYTES:,} bytes.")
