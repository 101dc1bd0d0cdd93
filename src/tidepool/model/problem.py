"""How an error travels over HTTP."""

import msgspec
from msgspec import Struct

from tidepool.model.errors import Code, TidepoolError

HTTP_STATUS = {
    Code.INVALID: 400,
    Code.UNKNOWN_FORMAT: 400,
    Code.UNAUTHENTICATED: 401,
    Code.FORBIDDEN: 403,
    Code.NOT_FOUND: 404,
    Code.CONFLICT: 409,
    Code.TOO_LARGE: 413,
    Code.OVERLOADED: 429,
    Code.UNFIT_MACHINE: 500,
    Code.UNAVAILABLE: 503,
    Code.OVER_QUOTA: 507,
}


class Problem(Struct, frozen=True, omit_defaults=True):
    """The JSON body of every error. Only `message` is for people, and may change."""

    code: Code
    message: str
    subcode: str = ""  # a `Subcode`, or one of a later release
    next_offset: int | None = None

    @classmethod
    def of(cls, error: TidepoolError) -> "Problem":
        return cls(error.code, error.message, error.subcode, error.next_offset)

    def error(self) -> TidepoolError:
        return TidepoolError(self.code, self.message, self.subcode, self.next_offset)


def error_in(status: int, body: bytes) -> TidepoolError:
    try:
        return msgspec.json.decode(body, type=Problem).error()
    except msgspec.DecodeError:
        code = Code.UNAVAILABLE if status >= 500 else Code.INVALID
        return TidepoolError(code, f"The broker answered with HTTP status {status}.")
