"""How an error travels over HTTP."""

from msgspec import Struct

from tidepool.model.errors import Code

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


class Problem(Struct, frozen=True):
    """The JSON body of every error. `code` is stable; `message` is for people."""

    code: Code
    message: str
