"""Typed calls to the routes of `model.routes`."""

from collections.abc import Iterable, Iterator
from urllib.parse import urlencode

import msgspec

from tidepool.client.transport import Transport
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.limits import check_job_id, check_key, check_spec, name_in_path
from tidepool.model.routes import LINGER_HEADER, MAX_BATCH, MAX_BODY_BYTES, A, BatchRequest, Q, Route
from tidepool.model.views import Request, SubmitRequest

_HEADERS = {"Content-Type": "application/json"}
_BYTES = (bytes, bytearray, memoryview)


class Caller:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def __call__(
        self,
        route: Route[Q, A],
        request: Q,
        subject: str = "",
        *,
        patience: float | None = None,
        linger: int = 0,
    ) -> A:
        """`subject` is the job or the name in the route's path."""
        path, body = _path(route.path, subject), None
        if route.has_body:
            body = _encode(request)
        elif query := {
            key: value for key, value in msgspec.structs.asdict(request).items() if value is not None
        }:
            path += "?" + urlencode(query, errors="replace")
        if body and len(body) > MAX_BODY_BYTES:
            raise TidepoolError(Code.TOO_LARGE, f"A request may be at most {MAX_BODY_BYTES:,} bytes.")
        wait = getattr(request, "wait", 0.0)
        headers = _HEADERS | {LINGER_HEADER: str(linger)} if linger else _HEADERS
        response = self._transport.request(
            route.method,
            path,
            body,
            headers=headers,
            wait=wait,
            patience=patience,
            is_change=route.method != "GET",
        )
        try:
            return msgspec.json.decode(response.body, type=route.answer)
        except msgspec.DecodeError as error:
            raise TidepoolError(
                Code.UNKNOWN_FORMAT,
                f"The broker's answer makes no sense to this Tidepool ({error}). Install the pool's version.",
            ) from None


def batches(requests: Iterable[SubmitRequest]) -> Iterator[BatchRequest]:
    """As many at a time as the limits on a request allow."""
    batch: list[SubmitRequest] = []
    size = 0
    for request in requests:
        length = len(_encode(request))
        if batch and (len(batch) == MAX_BATCH or size + length > MAX_BODY_BYTES // 2):
            yield BatchRequest(tuple(batch))
            batch, size = [], 0
        batch.append(request)
        size += length
    if batch:
        yield BatchRequest(tuple(batch))


def why_unsendable(request: SubmitRequest) -> TidepoolError | None:
    """What would have a whole batch refused."""
    try:
        encoded = _encode(request)
        msgspec.json.decode(encoded, type=SubmitRequest)
        if len(encoded) > MAX_BODY_BYTES // 2:
            check_spec(request.spec)
            check_key(request.key or "")
    except TidepoolError as error:
        return error
    except (TypeError, ValueError, OverflowError, msgspec.MsgspecError) as error:
        return TidepoolError(Code.INVALID, f"{str(error)[:300]}.")
    return None


def _encode(request: Request) -> bytes:
    try:
        if isinstance(request, SubmitRequest):  # or bytes would go as base64, and pass for the text
            msgspec.convert(msgspec.to_builtins(request, builtin_types=_BYTES), SubmitRequest)
        return msgspec.json.encode(request)
    except (TypeError, msgspec.ValidationError) as error:
        raise TidepoolError(Code.INVALID, f"{str(error)[:300]}.") from None
    except UnicodeEncodeError as error:
        raise TidepoolError(Code.INVALID, f"{error.object[:80]!r} is not valid UTF-8.") from None


def _path(template: str, subject: str) -> str:
    if "{job}" in template:
        check_job_id(subject)
    if "{name}" in template:
        subject = name_in_path(subject)
    return template.format(job=subject, name=subject)
