"""Every refusal leaves as JSON with a stable code."""

from aiohttp import web
from aiohttp.typedefs import Handler

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.problem import HTTP_STATUS, Problem
from tidepool.net.http import json_response

_CODES = {404: Code.NOT_FOUND, 413: Code.TOO_LARGE}


def refusal_for(error: TidepoolError) -> web.Response:
    return json_response(Problem.of(error), HTTP_STATUS[error.code])


@web.middleware
async def errors_as_json(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except TidepoolError as error:
        return refusal_for(error)
    except web.HTTPClientError as error:
        message = f"{error.reason}. GET /v1/openapi.json describes the API."
        return json_response(Problem(_CODES.get(error.status, Code.INVALID), message), error.status)
